"""A worker's life cycle: its local directory, its departure, and its restarts after a disk's error."""

import concurrent.futures
import contextlib
import errno
import logging
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from orbitsplit.backends.termination import TERMINATION_DELAY_S, TerminationRequest
from orbitsplit.errors import InputError, JobError, StorageUnavailableError, is_caused_by_storage
from orbitsplit.experiment.execution.capacity import measure_machine
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.sweep.background import start_call
from orbitsplit.experiment.sweep.log.entries import Departure
from orbitsplit.experiment.sweep.log.membership import Membership, RejoinError
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.pooling.executor import PoolingExecutor
from orbitsplit.experiment.sweep.worker.worker import Worker
from orbitsplit.records import layout
from orbitsplit.records.private_directory import PrivateDirectory, remove_orphans
from orbitsplit.scenario.sections.control import Runtime

_logger = logging.getLogger(__name__)
_Result = TypeVar("_Result")

LOCAL_KIND = "jobs"  # of the `PrivateDirectory` in which the jobs run
MAX_RESTART_COUNT = 7  # without a result in between. The last waits for a lease's timeout.
EXIT_TIME_S = 1.0  # that is left of `TERMINATION_DELAY_S` after the departure
DEPARTURE_TIME_S = 1.0  # after the last upload


@dataclass
class Session:
    """What one start of a worker owns. The caller sets `worker` once it has joined."""

    local_directory: Path
    executor: PoolingExecutor
    stack: contextlib.ExitStack  # It is closed after the departure.
    membership: Membership | None = None
    worker: Worker | None = None


@dataclass
class WorkerSupervisor:
    host: str | None  # the address at which its pools listen
    lease_timeout_s: float = Runtime().lease_timeout_s
    restart_count: int = 0
    worker_id: str = field(default_factory=lambda: uuid.uuid4().hex[:16])

    def run_sessions(
        self,
        run_session: Callable[[Session], _Result],
        is_transient: Callable[[Exception], bool] = lambda _: False,
    ) -> _Result:
        """After a disk's error the worker gives up its jobs and its files, and starts again."""
        while True:
            try:
                with self._open_session() as session:
                    return run_session(session)
            except RejoinError:
                continue
            except StorageUnavailableError:
                raise
            except (OSError, InputError, JobError) as error:
                is_system_error = isinstance(error, OSError) and not isinstance(
                    error, PermissionError
                )
                if not (is_system_error or is_caused_by_storage(error) or is_transient(error)):
                    raise
                if self.restart_count == MAX_RESTART_COUNT:
                    raise StorageUnavailableError(
                        f"{self.restart_count + 1} attempts have failed; the last: {error}"
                    ) from error
                self.restart_count += 1
                delay_s = self.lease_timeout_s / 2 ** (MAX_RESTART_COUNT - self.restart_count)
                _logger.warning("Joining again in %.0f s, after an error: %s", delay_s, error)
                time.sleep(delay_s)

    def create_membership(self, session: Session, log: SweepLog) -> Membership:
        core_count = measure_machine().core_count
        session.membership = Membership(log, self.worker_id, core_count, self.lease_timeout_s)
        return session.membership

    def _create_local_directory(self, stack: contextlib.ExitStack) -> Path:
        return stack.enter_context(contextlib.closing(PrivateDirectory(LOCAL_KIND))).path

    @contextlib.contextmanager
    def _open_session(self) -> Iterator[Session]:
        remove_orphans(LOCAL_KIND)
        with contextlib.ExitStack() as stack:
            directory = self._create_local_directory(stack)
            (directory / layout.CACHE_DIRECTORY).mkdir()
            executor_stack = stack.enter_context(contextlib.ExitStack())
            local_executor = executor_stack.enter_context(contextlib.closing(LocalExecutor()))
            session = Session(directory, PoolingExecutor(local_executor, self.host), stack)
            departure: Departure = "failed"
            deadline_s = None
            try:
                yield session
                departure = "finished"
            except KeyboardInterrupt as request:
                departure = "interrupted"
                deadline_s = request.deadline_s if isinstance(request, TerminationRequest) else None
                raise
            except (OSError, InputError, JobError) as error:
                local_executor.save_checkpoints()
                if error.__cause__ and str(error).startswith(
                    f"{directory / layout.JOB_DIRECTORY}/"
                ):
                    raise OSError(
                        errno.EIO, str(error)
                    ) from error  # The local disk has damaged it.
                raise
            finally:
                try:
                    executor_stack.close()
                finally:
                    deadline_s = deadline_s or time.monotonic() + TERMINATION_DELAY_S
                    self._leave_sweep(session, departure, deadline_s - EXIT_TIME_S)

    def _leave_sweep(self, session: Session, departure: Departure, deadline_s: float) -> None:
        """It returns at `deadline_s` even if a request blocks. The leases then expire."""

        def save_and_leave() -> None:
            try:
                if session.worker:
                    session.worker.save_jobs(deadline_s - DEPARTURE_TIME_S)
                    self.restart_count *= not session.worker.has_published
            finally:
                if session.membership:
                    session.membership.leave_generation(departure)
            if session.worker and departure != "finished":
                with contextlib.suppress(OSError, InputError, JobError, RejoinError):
                    session.worker.finish_departure()

        future = start_call(save_and_leave)
        if concurrent.futures.wait([future], max(deadline_s - time.monotonic(), 0)).done:
            future.result()
        elif session.membership:
            session.membership.heartbeat.close()
