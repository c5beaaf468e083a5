"""The worker that a Dask worker starts. It gets its request, with the secret, through a pipe.

It saves its jobs and exits when that pipe closes, or when the command's machine refuses a connection.
During a partition its jobs continue.
"""

import contextlib
import logging
import os
import pickle
import signal
import sys
import threading
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from orbitsplit.backends.remote import wire
from orbitsplit.backends.termination import raise_on_termination
from orbitsplit.errors import describe_failure
from orbitsplit.experiment.job.continuation.decision import Continuation
from orbitsplit.experiment.job.transfer import list_defects
from orbitsplit.experiment.job.transfer.keys import list_result_keys
from orbitsplit.experiment.store import (
    DamagedObjectError,
    StoreDeniedError,
    download_directory,
    read_manifest,
)
from orbitsplit.experiment.store.http_store import HttpStore, ServerAddress
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.serving.scratch_jobs import (
    LeaseRecord,
    open_worker_directory,
    write_lease_record,
)
from orbitsplit.experiment.sweep.submission.store_worker import StoreWorker, run_store_session
from orbitsplit.experiment.sweep.worker.checkpoints import decide_stored_continuation
from orbitsplit.experiment.sweep.worker.held_job import HeldJob
from orbitsplit.experiment.sweep.worker.restarts import Session, WorkerSupervisor
from orbitsplit.records.ownership import remove_entries

# Heartbeats have their own server process, so they are timelier than on a file server.
MAX_LEASE_TIMEOUT_S = 10.0
_COMPLETE_DECISIONS = (Continuation("keep"), Continuation("relabel"), Continuation("extend"))


class WorkerRequest(NamedTuple):
    address: ServerAddress
    credentials: wire.Credentials
    output_id: str
    log_id: str
    scratch_directory: Path
    host: str


class _CommandExitedError(StoreDeniedError):
    """No later command has the server's port and secret, so this is no outage."""


class _CommandStore(HttpStore):
    refusal_error_class = _CommandExitedError


@dataclass(kw_only=True)
class _ClusterWorker(StoreWorker):
    log_id: str

    def _start_fetch(self, held: HeldJob) -> None:
        """A job whose result was stored after its lease had ended is not computed again."""
        directory, store = self._prepare_local_directory(held), self.log.store
        first_epoch = self.log.state.get_first_epoch(held.job.name)

        def download_result() -> bool:
            for key in list_result_keys(store, held.job.name, first_epoch):
                with contextlib.suppress(DamagedObjectError):
                    if read_manifest(store, key).identity != held.epoch.identity:
                        continue
                    download_directory(store, key, directory)
                    if decide_stored_continuation(held.job, directory) in _COMPLETE_DECISIONS:
                        held.manifest_key, held.known_defects = key, list_defects(directory)
                        return True
                remove_entries(directory, os.listdir(directory))
            return False

        def continue_fetch(has_result: bool) -> None:
            self._open_local_job(held) if has_result else StoreWorker._start_fetch(self, held)

        held.start_transfer(download_result, continue_fetch)

    def _prepare_attempt(self, job: ScheduledJob) -> None:
        held = self._held[job.name]
        record = LeaseRecord(held.epoch, self.log_id, sorted(held.known_defects))
        write_lease_record(self.local_directory, record)
        super()._prepare_attempt(job)


@dataclass(kw_only=True)
class _ClusterSupervisor(WorkerSupervisor):
    request: WorkerRequest

    def create_membership(self, session: Session, log: SweepLog) -> Membership:
        self.lease_timeout_s = min(self.lease_timeout_s, MAX_LEASE_TIMEOUT_S)
        return super().create_membership(session, log)

    def _create_local_directory(self, stack: contextlib.ExitStack) -> Path:
        request = self.request
        return stack.enter_context(
            open_worker_directory(request.scratch_directory, request.output_id)
        )


def run_worker_process() -> None:
    """Write the cause of a failure to the standard output, which no job inherits."""
    replies = os.fdopen(os.dup(1), "w", errors="replace")
    os.dup2(2, 1)
    logging.basicConfig(format="orbitsplit worker: %(message)s")
    request: WorkerRequest = pickle.load(sys.stdin.buffer)
    raise_on_termination()
    threading.Thread(target=_terminate_after_hangup, daemon=True).start()
    store = _CommandStore(request.address, request.credentials)
    supervisor = _ClusterSupervisor(request.host, request=request)
    create_worker = partial(_ClusterWorker, log_id=request.log_id)
    try:
        supervisor.run_sessions(partial(run_store_session, supervisor, store, create_worker))
    except (KeyboardInterrupt, _CommandExitedError):
        pass
    except Exception as error:
        with replies:
            replies.write(describe_failure(error))
        sys.exit(1)


def _terminate_after_hangup() -> None:
    while os.read(0, 1):
        pass
    os.kill(os.getpid(), signal.SIGTERM)
