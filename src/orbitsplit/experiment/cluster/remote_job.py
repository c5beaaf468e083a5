"""A job that runs whole on a worker, in one or more copies, of which the first to end counts."""

import contextlib
import shutil
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from orbitsplit.backends.cluster.archive import pack_files
from orbitsplit.backends.cluster.pool_list import PoolList
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.cluster import tasks
from orbitsplit.experiment.cluster.calls import WorkerCalls
from orbitsplit.experiment.cluster.job_key import has_read_other_content
from orbitsplit.experiment.cluster.pools import PoolGroup
from orbitsplit.experiment.cluster.retained_attempts import RetainedAttempt
from orbitsplit.experiment.cluster.scratch import ScratchError
from orbitsplit.experiment.executor import Task, TaskOutcome, TaskResult
from orbitsplit.experiment.output_directory import require_own_directory
from orbitsplit.experiment.pooling.remaining_time import RemainingTime
from orbitsplit.records.files import write_volatile
from orbitsplit.records.layout import (
    CACHE_DIRECTORY,
    CHECKPOINT_COPY_DIRECTORY,
    MACHINE_FILE,
    METRICS_FILE,
    PROGRESS_DIRECTORY,
    RUN_FILE,
    SCENARIO_FILE,
    STATUS_FILE,
)
from orbitsplit.records.machine import MachineIdentity
from orbitsplit.records.ownership import list_entries
from orbitsplit.units import to_seconds
from orbitsplit.user_code.task_workspace import read_plan

EMPTY_POOL_LIST = msgspec.json.encode(PoolList())
MAX_TRANSFER_COUNT = 8  # of one result's parts at once, which the worker compresses in parallel


@dataclass(eq=False)
class Attempt:
    """One copy of a job."""

    worker: str
    required_machine: MachineIdentity | None = None
    has_alternative: bool = False  # another worker can take the job if this one cannot run it
    sources: Sequence[RetainedAttempt] = ()  # which it collects before it runs
    progress: tasks.Progress = field(default_factory=lambda: tasks.Progress(uuid.uuid4().hex))
    is_ended: bool = False  # from then on, it writes nothing
    is_machine_lost: bool = False
    is_declined: bool = False  # its worker cannot run it, or is not the `required_machine`
    is_mismatched: bool = False  # the latter
    requested_checkpoint_name: str = ""
    has_inputs: bool = False
    pool_list: bytes = EMPTY_POOL_LIST  # the last one that its worker has stored
    metrics: bytes = b""  # the worker's metrics.csv, as far as it has arrived

    def accept_progress(self, progress: tasks.Progress) -> None:
        """Complete its files, of which the launcher may not have stored the last ones."""
        rows = progress.files.pop(METRICS_FILE, b"")
        if rows and progress.metrics_offset in (0, len(self.metrics)):
            self.metrics = progress.files[METRICS_FILE] = (
                self.metrics[: progress.metrics_offset] + rows
            )
        progress.files = self.progress.files | progress.files
        self.progress = progress

    def get_rank(self) -> tuple[bool, float]:
        return self.progress.is_computed, self.progress.time_s


class RemoteJob:
    """Each attempt has a thread. Once `result` is set, none of them changes the job's directory."""

    def __init__(
        self,
        request: tasks.JobRequest,
        calls: WorkerCalls,
        attempts: dict[str, Attempt],
        pools: PoolGroup | None,
    ) -> None:
        """`attempts` lists those of all jobs by id, while their threads run."""
        from orbitsplit.experiment.continuation.checkpoint_copy import (
            CheckpointCopy,  # It imports NumPy.
        )

        self.task = request.task
        self.result: TaskResult | None = None
        self.archive_directory: Path | None = None  # with the parts of the result's files
        self.result_attempt_id = ""  # whose files those are
        self.source_ids: set[str] = set()  # of the retained attempts that it has tried to collect
        self.loss = self._create_failure("lost", "")  # the result if every attempt ends without one
        self.request = request
        self._calls = calls
        self.pools = pools
        self._all_attempts = attempts
        self._attempts: list[Attempt] = []
        self._directory = Path(request.task.directory)
        self.remaining_time = RemainingTime(self._directory)
        self._lock = threading.Lock()  # of the directory
        self._checkpoint = CheckpointCopy(self._directory)

    def list_attempts(self) -> list[Attempt]:
        return [attempt for attempt in self._attempts if not attempt.is_ended]

    def list_computing_workers(self) -> list[str]:
        return [
            attempt.worker for attempt in self.list_attempts() if not attempt.progress.is_computed
        ]

    def list_lost_workers(self) -> set[str]:
        return {attempt.worker for attempt in self._attempts if attempt.is_machine_lost}

    def is_behind(self, source: RetainedAttempt) -> bool:
        """Return whether collecting `source` saves work, although the running attempts then end."""
        attempts, name = self.list_attempts(), source.state.checkpoint_name
        if any(attempt.progress.is_computed for attempt in attempts):
            return False
        return source.state.is_complete or (
            name > self._checkpoint.name
            and all(to_seconds(int(name)) > attempt.progress.time_s for attempt in attempts)
        )

    def take_declined_attempts(self) -> list[Attempt]:
        """Forget the attempts that their workers have declined, which are no losses."""
        with self._lock:
            declined = [attempt for attempt in self._attempts if attempt.is_declined]
            self._attempts = [attempt for attempt in self._attempts if not attempt.is_declined]
        return declined

    def start_attempt(
        self,
        worker: str,
        required_machine: MachineIdentity | None,
        has_alternative: bool,
        sources: Sequence[RetainedAttempt],
    ) -> Attempt:
        self._attempts.append(
            attempt := Attempt(worker, required_machine, has_alternative, sources)
        )
        self.source_ids.update(source.attempt_id for source in sources)
        self._all_attempts[attempt.progress.attempt_id] = attempt
        threading.Thread(target=self._run_attempt, args=(attempt,), daemon=True).start()
        return attempt

    def end_attempts(self) -> None:
        for attempt in self.list_attempts():
            self.end_attempt(attempt)

    def end_attempt(self, attempt: Attempt, loss: TaskResult | None = None) -> None:
        """Its thread may be blocked in a transfer, but it will discard whatever arrives."""
        with self._lock:
            if not attempt.is_ended:
                self.loss = loss or self.loss
                attempt.is_machine_lost = loss is not None and loss.is_machine_lost
                attempt.is_ended = True

    def collect_checkpoints(self, sources: Sequence[RetainedAttempt]) -> threading.Thread:
        """Stop `sources` and store their last checkpoints, in an attempt that computes nothing."""

        def collect_sources() -> None:
            with contextlib.suppress(JobError):  # The workers retain them.
                self._collect_sources(
                    attempt, Path(self.task.cache_directory, attempt.progress.attempt_id)
                )

        self._attempts.append(attempt := Attempt("", sources=sources))
        (thread := threading.Thread(target=collect_sources, daemon=True)).start()
        return thread

    def handle_lost_worker(self, attempt: Attempt, cause: str) -> None:
        loss = self._create_failure("lost", f"worker {attempt.worker} {cause}")
        self.end_attempt(attempt, msgspec.structs.replace(loss, is_machine_lost=True))

    def _run_attempt(self, attempt: Attempt) -> None:
        archive = Path(self.task.cache_directory, attempt.progress.attempt_id)
        try:
            if source := self._collect_sources(attempt, archive):
                result = TaskResult(task=self.task, outcome="completed")
                self._finish_job(attempt, result, archive, source.attempt_id)
                return
            result = self._call_worker(attempt, archive)
        except tasks.WORKER_LOSS_ERRORS as error:
            self.handle_lost_worker(attempt, f"was lost: {error}")
        except InputError as error:  # An input file was deleted.
            self._finish_job(attempt, self._create_failure("invalid_input", str(error)), None)
        except JobError as error:
            if isinstance(error, ScratchError) and attempt.has_alternative:
                attempt.is_declined = True
            else:
                self._finish_job(attempt, self._create_failure("failed", str(error)), None)
        except Exception as error:
            self._finish_job(attempt, self._create_failure("failed", repr(error)), None)
        else:
            is_refused = result.outcome == "invalid_input" or result.is_system_error
            is_refused |= result.is_disk_full
            if result.is_declined or (is_refused and attempt.has_alternative):
                attempt.is_mismatched = result.is_declined
                attempt.is_declined = True  # It lasts until the executor has replaced it.
            elif result.outcome == "lost":
                loss = self._create_failure("lost", result.reason)
                self.end_attempt(
                    attempt, msgspec.structs.replace(loss, is_preempted=result.is_preempted)
                )
            else:
                # A worker that refuses a job has at most unpacked the copy, which must stay.
                has_copy = (self._directory / CHECKPOINT_COPY_DIRECTORY).exists()
                is_ignored = has_copy and result.outcome == "invalid_input"
                result = msgspec.structs.replace(result, task=self.task)
                self._finish_job(
                    attempt, result, None if is_ignored else archive, attempt.progress.attempt_id
                )
        finally:
            del self._all_attempts[attempt.progress.attempt_id]
            if archive != self.archive_directory:
                shutil.rmtree(archive, ignore_errors=True)

    def _collect_sources(self, attempt: Attempt, archive_directory: Path) -> RetainedAttempt | None:
        """Return the source whose result is in `archive_directory`, or store their checkpoints."""
        for source in attempt.sources:
            try:
                if self._collect_source(attempt, source, archive_directory):
                    return source
            except tasks.WORKER_LOSS_ERRORS:  # Its files stay there.
                shutil.rmtree(archive_directory, ignore_errors=True)
        return None

    def _collect_source(
        self, attempt: Attempt, source: RetainedAttempt, archive_directory: Path
    ) -> bool:
        worker, attempt_id = source.worker, source.attempt_id

        def should_wait() -> bool:
            return not (attempt.is_ended or self._calls.is_lost(worker, self.task))

        parts = self._calls.call_function(worker, should_wait, tasks.collect_result, attempt_id)
        if plan := read_plan(self._directory):  # The outbox names the files that the attempt read.
            outboxes = self._calls.outboxes
            outboxes.add_outbox(worker, self._directory, list(map(Path, plan.stores)))
            outboxes.collect_outbox(worker, self._directory, should_wait)
            if has_read_other_content(self._directory, plan.snapshot):
                return False
        if parts:
            self._receive_parts(worker, attempt_id, should_wait, archive_directory, *parts)
        else:
            self._copy_checkpoint(worker, attempt_id, attempt, should_wait)
        return bool(parts)

    def _call_worker(self, attempt: Attempt, archive_directory: Path) -> TaskResult:
        calls, worker = self._calls, attempt.worker
        with self._lock:
            if attempt.is_ended or self.result:
                raise OSError("the attempt was cancelled")
            resume = self.task.resume or (self._directory / CHECKPOINT_COPY_DIRECTORY).exists()
            with _report_storage_error("the job's records cannot be read"):
                names = [
                    name
                    for name in list_entries(self._directory).own
                    if resume or name == MACHINE_FILE
                ]
                visible_names = [name for name in names if not name.startswith(".")]
                archive = msgspec.msgpack.encode(pack_files(self._directory, visible_names))
        # Like a sweep's job, it returns to a checkpoint after an unplanned fault.
        task = msgspec.structs.replace(
            self.task, resume=resume, is_in_sweep=True, required_machine=attempt.required_machine
        )
        request = msgspec.structs.replace(
            self.request,
            task=task,
            attempt_id=attempt.progress.attempt_id,
            start_checkpoint_name=self._checkpoint.name,
        )
        if request.lost_machine_count is not None:
            request.lost_machine_count += self._attempts.index(attempt)
        encoded_result, first_part, part_names = calls.run_job(
            worker,
            request.attempt_id,
            lambda: self._save_progress(attempt),
            *calls.send_inputs(worker, task),
            msgspec.msgpack.encode(request),
            calls.send_bytes(worker, archive) if resume else archive,
        )
        self._receive_parts(
            worker,
            request.attempt_id,
            lambda: not attempt.is_ended,
            archive_directory,
            first_part,
            part_names,
        )
        if not encoded_result:  # It was completed while the launcher was cut off.
            return TaskResult(task=self.task, outcome="completed")
        return msgspec.msgpack.decode(encoded_result, type=TaskResult)

    def _receive_parts(
        self,
        worker: str,
        attempt_id: str,
        should_wait: Callable[[], bool],
        directory: Path,
        first_part: memoryview,
        part_names: list[bytes],
    ) -> None:
        def receive_part(encoded_names: bytes) -> None:
            arguments = (tasks.read_result_files, attempt_id, encoded_names)
            _write_part(directory, self._calls.call_function(worker, should_wait, *arguments))

        _write_part(directory, first_part)
        self._collect_outboxes(worker, should_wait, self.task.is_in_sweep or not self.pools)
        with ThreadPoolExecutor(MAX_TRANSFER_COUNT) as threads:
            list(threads.map(receive_part, part_names))

    def _save_progress(self, attempt: Attempt) -> bool:
        """Return whether the attempt should go on."""
        progress = attempt.progress
        files, progress.files = progress.files, {}
        with self._lock:
            if attempt.is_ended or self.result:
                return False
            require_own_directory(self._directory)
            with _report_storage_error("the job's progress cannot be stored"):
                if (self._directory / RUN_FILE).exists():
                    files = _separate_from_records(files, self.task)
                for name in files.keys() & tasks.PROGRESS_FILE_NAMES:
                    write_volatile(self._directory / name, files[name])
        attempt.has_inputs = True
        with contextlib.suppress(*tasks.WORKER_LOSS_ERRORS):  # The next call repeats it.
            self._send_pool_list(attempt)
        saved_name = max(self._checkpoint.name, attempt.requested_checkpoint_name)
        if progress.checkpoint_name > saved_name and not progress.is_computed:
            attempt.requested_checkpoint_name = progress.checkpoint_name
            with contextlib.suppress(*tasks.WORKER_LOSS_ERRORS):  # The previous copy stays.
                self._copy_checkpoint(
                    attempt.worker,
                    progress.attempt_id,
                    attempt,
                    lambda: not (attempt.is_ended or attempt.progress.is_computed),
                )
        return True

    def _send_pool_list(self, attempt: Attempt) -> None:
        if self.pools and (content := self.pools.encode_list()) != attempt.pool_list:
            arguments = (
                tasks.write_pool_list,
                self.request.session_id,
                self.pools.list_name,
                content,
            )
            self._calls.call_function(attempt.worker, lambda: not attempt.is_ended, *arguments)
            attempt.pool_list = content

    def _copy_checkpoint(
        self, worker: str, attempt_id: str, attempt: Attempt, should_wait: Callable[[], bool]
    ) -> None:
        """Store the last checkpoint of `attempt_id`, unless this thread's `attempt` has ended."""
        from orbitsplit.experiment.continuation.checkpoint_copy import CheckpointUpdate

        byte_counts = self._checkpoint.get_byte_counts(attempt_id)
        encoded = self._calls.call_function(
            worker,
            should_wait,
            tasks.read_checkpoint,
            attempt_id,
            self._checkpoint.name,
            msgspec.msgpack.encode(byte_counts),
        )
        update = msgspec.msgpack.decode(encoded, type=CheckpointUpdate | None)
        self._collect_outboxes(worker, should_wait, is_last=False)
        with self._lock, _report_storage_error("the job's checkpoint cannot be stored"):
            if update and not (attempt.is_ended or self.result):
                require_own_directory(self._directory)
                self._checkpoint.save_update(attempt_id, byte_counts, update)

    def _collect_outboxes(self, root: str, should_wait: Callable[[], bool], is_last: bool) -> None:
        """The outboxes of a single job's pools are collected when the command ends."""
        outboxes = self._calls.outboxes
        outboxes.collect_outbox(root, self._directory, should_wait, is_last)
        if self.pools and is_last:
            for worker in self.pools.list_used_workers() - {root}:
                outboxes.collect_if_timely(worker, self._directory)

    def _finish_job(
        self, attempt: Attempt, result: TaskResult, archive: Path | None, attempt_id: str = ""
    ) -> None:
        with self._lock:
            if attempt.is_ended or self.result:
                attempt.is_ended = True
                return
            self.archive_directory, self.result_attempt_id = archive, attempt_id
            self.result = result
            for other in self._attempts:
                other.is_ended = True

    def _create_failure(self, outcome: TaskOutcome, reason: str) -> TaskResult:
        return TaskResult(task=self.task, outcome=outcome, reason=reason)


def _separate_from_records(files: dict[str, bytes], task: Task) -> dict[str, bytes]:
    """Return the progress of a job whose earlier records are here, which the worker has overtaken.

    Its metrics go to the cache directory instead.
    """
    files, relative_path = dict(files), f"{PROGRESS_DIRECTORY}/{Path(task.directory).name}"
    if metrics := files.pop(METRICS_FILE, None):
        (directory := Path(task.cache_directory, relative_path)).mkdir(parents=True, exist_ok=True)
        write_volatile(directory / SCENARIO_FILE, Path(task.directory, SCENARIO_FILE).read_bytes())
        write_volatile(directory / METRICS_FILE, metrics)
    with contextlib.suppress(KeyError, msgspec.DecodeError):  # A power loss may have emptied it.
        status = msgspec.json.decode(files[STATUS_FILE])
        status["progress_directory"] = f"{CACHE_DIRECTORY}/{relative_path}"
        files[STATUS_FILE] = msgspec.json.encode(status | {"is_ahead_of_records": True})
    return files


def _write_part(directory: Path, content: memoryview) -> None:
    with _report_storage_error("the job's result cannot be stored"):
        directory.mkdir(mode=0o700, exist_ok=True)  # A result may have private files.
        (directory / uuid.uuid4().hex).write_bytes(content)


@contextlib.contextmanager
def _report_storage_error(message: str) -> Iterator[None]:
    """An OSError of the launcher's own files must not be mistaken for the loss of the worker."""
    try:
        yield
    except OSError as error:
        raise JobError(f"{message}: {error}") from error
