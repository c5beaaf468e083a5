"""A job that runs whole on a worker, in one or more copies, of which the first to end counts."""

import contextlib
import logging
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.backends.remote.archive import pack_files
from orbitsplit.backends.remote.pool_list import PoolList
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.execution.executor import Task, TaskOutcome, TaskResult
from orbitsplit.experiment.job.output_directory import require_own_directory
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.attempt_store import RETAINED_PREFIX
from orbitsplit.experiment.sweep.cluster.calls import WorkerCalls
from orbitsplit.experiment.sweep.cluster.job_key import has_read_other_content
from orbitsplit.experiment.sweep.cluster.pools import PoolGroup
from orbitsplit.experiment.sweep.cluster.retained_attempts import RetainedAttempt
from orbitsplit.experiment.sweep.cluster.scratch import ScratchError
from orbitsplit.experiment.sweep.cluster.transfer_priority import MAX_CHECKPOINT_DELAY_S
from orbitsplit.experiment.sweep.cluster.transfers import (
    Channel,
    Download,
    Upload,
    report_storage_error,
)
from orbitsplit.records.files import write_volatile
from orbitsplit.records.layout import (
    CACHE_DIRECTORY,
    CHECKPOINT_COPY_DIRECTORY,
    FORMER_SUMMARY_FILE,
    MACHINE_FILE,
    METRICS_FILE,
    PROGRESS_DIRECTORY,
    RUN_FILE,
    SCENARIO_FILE,
    STAGING_DIRECTORY,
    STATUS_FILE,
)
from orbitsplit.records.machine import MachineIdentity
from orbitsplit.records.ownership import remove_entries
from orbitsplit.units import to_seconds
from orbitsplit.user_code.task_workspace import read_plan

EMPTY_POOL_LIST = msgspec.json.encode(PoolList())
REPEAT_DELAY_S = 0.5
DEPARTURE_CAUSE = "was lost: it has left the cluster, or is silent"

_logger = logging.getLogger(__name__)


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
    deferral_deadline_s: float | None = None  # of a checkpoint that waits for urgent transfers
    has_inputs: bool = False
    pool_list: bytes = EMPTY_POOL_LIST  # the last one that its worker has stored
    # The worker's metrics.csv, as far as it has arrived. It is replaced if that file is.
    metrics: bytearray = field(default_factory=bytearray)

    def accept_progress(self, progress: tasks.Progress) -> None:
        """Complete its files, of which the launcher may not have stored the last ones."""
        rows = progress.files.pop(METRICS_FILE, b"")
        if rows and not progress.metrics_offset:
            self.metrics = bytearray(rows)
        elif progress.metrics_offset == len(self.metrics):
            self.metrics += rows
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
        former: "RemoteJob | None" = None,
    ) -> None:
        """`attempts` lists those of all jobs by id, while their threads run. `former` was lost."""
        from orbitsplit.experiment.sweep.cluster.record_copy import RecordCopy  # It imports NumPy.

        self.task = request.task
        self.result: TaskResult | None = None
        self.result_attempt_id = ""  # whose files are in the job's staging directory, if any are
        self._result_worker = ""
        self.is_repaired = False  # once the thread of `start_repair` has succeeded
        self.former_attempts: Sequence[RetainedAttempt] = ()  # whose workers still have their files
        self.released_ids: set[str] = set()  # of those that have been deleted since
        self.source_ids: set[str] = set()  # of the retained attempts that it has tried to collect
        self.loss = self._create_failure("lost", "")  # the result if every attempt ends without one
        self.request = request
        self._calls = calls
        self.pools = pools
        self._all_attempts = attempts
        self._attempts: list[Attempt] = []
        self._directory = Path(request.task.directory)
        self._lock = threading.RLock()  # of the directory
        self._copy: RecordCopy = RecordCopy(self._directory, former._copy if former else None)
        self._downloader: Attempt | None = None  # the only one that may write to the copy
        self._absent_paths: set[str] = set()  # that have ended a transfer since the last checkpoint
        self._uploads: dict[str, Upload] = {}  # by worker, until an attempt takes one
        self._stored_metrics: tuple[bytearray, int] | None = None  # whose prefix is in the file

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
            name > self._copy.name
            and all(to_seconds(int(name)) > attempt.progress.time_s for attempt in attempts)
        )

    def take_declined_attempts(self) -> list[Attempt]:
        """Forget the attempts that their workers have declined, which are no losses."""
        if declined := [attempt for attempt in self._attempts if attempt.is_declined]:
            with self._lock:
                self._attempts = [attempt for attempt in self._attempts if attempt not in declined]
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
                if attempt is self._downloader and not self.result_attempt_id:
                    with contextlib.suppress(OSError, JobError):  # The next transfer deletes it.
                        require_own_directory(self._directory)
                        remove_entries(self._directory, [STAGING_DIRECTORY])

    def send_records_ahead(self, worker: str) -> threading.Thread:
        """Give `worker` the job's copy while the job runs, so that a move there sends only the rest."""

        def send_records() -> None:
            with contextlib.suppress(
                JobError, *tasks.WORKER_LOSS_ERRORS
            ):  # The attempt repeats it.
                upload.send_records(channel)

        upload = self._get_upload(worker)
        channel = self._open_channel(
            worker, lambda: worker in self._uploads and self._calls.is_timely(worker)
        )
        (thread := threading.Thread(target=send_records, daemon=True)).start()
        return thread

    def delete_uploads(self) -> None:
        """Have the workers delete the records that no attempt has taken, or is about to take."""
        for worker in self._uploads.keys() - {attempt.worker for attempt in self.list_attempts()}:
            self._delete_upload(worker)

    def collect_checkpoints(self, sources: Sequence[RetainedAttempt]) -> threading.Thread:
        """Stop `sources` and store their last checkpoints, in an attempt that computes nothing."""

        def collect_sources() -> None:
            with contextlib.suppress(JobError):  # The workers retain them.
                self._collect_sources(attempt)

        self._attempts.append(attempt := Attempt("", sources=sources))
        (thread := threading.Thread(target=collect_sources, daemon=True)).start()
        return thread

    def start_repair(self) -> threading.Thread | None:
        """Check the installed files that a backlog has left unread. The worker must keep its own."""

        def repair_result() -> None:
            worker = self._result_worker
            channel = self._open_channel(worker, lambda: not self._calls.is_lost(worker, self.task))
            try:
                self._copy.repair_result(
                    Download(channel, self.result_attempt_id, contextlib.nullcontext)
                )
                self.is_repaired = True
            except tasks.WORKER_LOSS_ERRORS as error:
                _logger.warning(
                    "%s: a damaged file cannot be replaced: %s. Worker %s keeps its copy, in %s.",
                    *(self._directory, error, worker, RETAINED_PREFIX + self.result_attempt_id),
                )

        if not self._copy.unread_files:
            return None
        (thread := threading.Thread(target=repair_result, daemon=True)).start()
        return thread

    def handle_lost_worker(self, attempt: Attempt, cause: str) -> None:
        loss = self._create_failure("lost", f"worker {attempt.worker} {cause}")
        self.end_attempt(attempt, msgspec.structs.replace(loss, is_machine_lost=True))

    def _run_attempt(self, attempt: Attempt) -> None:
        try:
            if not self._collect_sources(attempt):
                self._accept_result(attempt, self._call_worker(attempt))
        except tasks.WORKER_LOSS_ERRORS as error:
            # The text of Dask's own errors names only its tasks.
            cause = f"was lost: {error}" if isinstance(error, OSError) else DEPARTURE_CAUSE
            self.handle_lost_worker(attempt, cause)
        except InputError as error:  # An input file was deleted.
            self._finish_job(attempt, self._create_failure("invalid_input", str(error)))
        except JobError as error:
            if isinstance(error, ScratchError) and attempt.has_alternative:
                attempt.is_declined = True
            else:
                self._finish_job(attempt, self._create_failure("failed", str(error)))
        except Exception as error:
            self._finish_job(attempt, self._create_failure("failed", repr(error)))
        finally:
            del self._all_attempts[attempt.progress.attempt_id]

    def _accept_result(self, attempt: Attempt, result: TaskResult) -> None:
        worker, attempt_id = attempt.worker, attempt.progress.attempt_id
        result = msgspec.structs.replace(result, task=self.task)
        is_refused = result.outcome == "invalid_input" or result.is_system_error
        is_refused |= result.is_disk_full
        names = (CHECKPOINT_COPY_DIRECTORY, FORMER_SUMMARY_FILE)
        has_records = any((self._directory / name).exists() for name in names)
        if result.is_declined or (is_refused and attempt.has_alternative):
            self._calls.start_call(worker, tasks.release_attempt, attempt_id, "")
            attempt.is_mismatched = result.is_declined
            attempt.is_declined = True  # It lasts until the executor has replaced it.
        elif result.outcome == "lost":
            self.end_attempt(attempt, result)
        elif has_records and result.outcome == "invalid_input":
            # A worker that refuses a job has at most unpacked those records, which must stay.
            self._calls.start_call(worker, tasks.release_attempt, attempt_id, "")
            self._finish_job(attempt, result)
        else:
            channel = self._open_channel(worker, lambda: not attempt.is_ended)
            self._receive_result(attempt, channel, attempt_id, result)

    def _collect_sources(self, attempt: Attempt) -> bool:
        """Return whether one of them had the job's result. Otherwise store their checkpoints."""
        for source in attempt.sources:
            with contextlib.suppress(ScratchError, *tasks.WORKER_LOSS_ERRORS):  # Its files stay.
                if self._collect_source(attempt, source):
                    return True
        return False

    def _collect_source(self, attempt: Attempt, source: RetainedAttempt) -> bool:
        channel = self._open_channel(
            source.worker,
            lambda: not (attempt.is_ended or self._calls.is_lost(source.worker, self.task)),
        )
        has_result = self._stop_source(channel, source.attempt_id)
        plan = read_plan(self._directory)
        if plan and has_read_other_content(self._directory, plan.snapshot):
            return False
        if has_result:
            self._collect_outboxes(channel, self.task.is_in_sweep or not self.pools)
            result = TaskResult(task=self.task, outcome="completed")
            self._receive_result(attempt, channel, source.attempt_id, result)
        elif source.worker != attempt.worker or not self._link_source(channel, source.attempt_id):
            self._copy_checkpoint(attempt, channel, source.attempt_id)
        return has_result

    def _link_source(self, channel: Channel, attempt_id: str) -> bool:
        """Return whether the worker continues from its own files. The copy then catches up later."""
        first_name = max(self._copy.name, self._get_linked_name(channel.worker))
        upload = Upload(self._directory, self.request.session_id)
        upload.linked_name = channel.call_task(
            tasks.link_upload, self.request.session_id, upload.name, attempt_id, first_name
        )
        if upload.linked_name:
            self._delete_upload(channel.worker)
            self._uploads[channel.worker] = upload
        return bool(self._get_linked_name(channel.worker))

    def _get_linked_name(self, worker: str) -> str:
        return upload.linked_name if (upload := self._uploads.get(worker)) else ""

    def _delete_upload(self, worker: str) -> None:
        if upload := self._uploads.pop(worker, None):
            arguments = (self.request.session_id, upload.name)
            self._calls.start_call(worker, tasks.delete_upload, *arguments)

    def _stop_source(self, channel: Channel, attempt_id: str) -> bool:
        """Collect its artifacts and the names of its inputs. Return whether it has a result."""
        has_result = channel.call_task(tasks.stop_attempt, attempt_id)
        if plan := read_plan(self._directory):
            outboxes = self._calls.outboxes
            outboxes.add_outbox(channel.worker, self._directory, list(map(Path, plan.stores)))
            outboxes.collect_outbox(channel.worker, self._directory, channel.should_wait)
        return has_result

    def _release_former_attempts(self, attempt: Attempt) -> None:
        """Have the workers delete those that the checkpoint, which has just been synced, supersedes."""

        def should_wait(worker: str) -> bool:  # The job's result must not wait for this.
            return self._calls.is_timely(worker) and not attempt.progress.is_computed

        for source in self.former_attempts:
            if source.attempt_id in self.released_ids or source.state.is_complete:
                continue
            channel = self._open_channel(source.worker, partial(should_wait, source.worker))
            channel.deferral_deadline_s = 0.0  # Its short calls neither wait nor delay others.
            with contextlib.suppress(ScratchError, *tasks.WORKER_LOSS_ERRORS):
                if attempt.is_ended or self._stop_source(channel, source.attempt_id):
                    continue
                if channel.call_task(tasks.release_attempt, source.attempt_id, self._copy.name):
                    self.released_ids.add(source.attempt_id)

    def _call_worker(self, attempt: Attempt) -> TaskResult:
        calls, worker = self._calls, attempt.worker
        channel = self._open_channel(worker, lambda: not attempt.is_ended)
        with self._lock:
            if attempt.is_ended or self.result:
                raise OSError("the attempt was cancelled")
            if "" < self._get_linked_name(worker) < self._copy.name:  # Another source was later.
                self._delete_upload(worker)
            resume = self.task.resume or (self._directory / CHECKPOINT_COPY_DIRECTORY).exists()
            resume |= bool(self._get_linked_name(worker))
            with report_storage_error():
                names = tasks.PROGRESS_FILE_NAMES if resume else (MACHINE_FILE,)
                present_names = [name for name in names if (self._directory / name).exists()]
                archive = msgspec.msgpack.encode(pack_files(self._directory, present_names))
        # Like a sweep's job, it returns to a checkpoint after an unplanned fault.
        task = msgspec.structs.replace(
            self.task, resume=resume, is_in_sweep=True, required_machine=attempt.required_machine
        )
        request = msgspec.structs.replace(
            self.request, task=task, attempt_id=attempt.progress.attempt_id
        )
        if request.lost_machine_count is not None:
            request.lost_machine_count += self._attempts.index(attempt)
        inputs = calls.send_inputs(worker, task)
        request.start_checkpoint_name = self._copy.name
        if resume:
            # Unless a former attempt has just repaired the copy, its last checkpoint may be damaged.
            (upload := self._get_upload(worker)).send_records(channel, not attempt.sources)
            self._uploads.pop(worker, None)
            request.upload_name = upload.name
        encoded_result = calls.run_job(
            worker,
            request.attempt_id,
            lambda: self._save_progress(attempt),
            *inputs,
            msgspec.msgpack.encode(request),
            calls.send_bytes(worker, archive) if resume else archive,
        )
        self._collect_outboxes(channel, self.task.is_in_sweep or not self.pools)
        if not encoded_result:  # It was completed while the launcher was cut off.
            return TaskResult(task=self.task, outcome="completed")
        return msgspec.msgpack.decode(encoded_result, type=TaskResult)

    def _get_upload(self, worker: str) -> Upload:
        return self._uploads.setdefault(worker, Upload(self._directory, self.request.session_id))

    def _open_channel(self, worker: str, should_wait: Callable[[], bool]) -> Channel:
        return Channel(self._calls, worker, should_wait, self._all_attempts)

    def _start_download(
        self, attempt: Attempt, channel: Channel, attempt_id: str, subject: str
    ) -> Download:
        """It interrupts any other, whose worker may be silent. `attempt` is this thread's."""

        @contextlib.contextmanager
        def lock_directory() -> Iterator[None]:
            with self._lock:
                if attempt.is_ended or self.result or self._downloader is not attempt:
                    raise InterruptedError("another transfer of the job has begun")
                require_own_directory(self._directory)
                with report_storage_error(f"the job's {subject} cannot be stored"):
                    try:
                        yield
                        return
                    except FileNotFoundError as error:  # The next transfer replaces the file.
                        if error.filename in self._absent_paths:
                            raise
                        self._absent_paths.add(error.filename)
                raise InterruptedError("a file of the job's copy was deleted")

        with self._lock:
            if not (attempt.is_ended or self.result):
                self._downloader = attempt
        return Download(channel, attempt_id, lock_directory)

    def _receive_result(
        self, attempt: Attempt, channel: Channel, attempt_id: str, result: TaskResult
    ) -> None:
        while not (attempt.is_ended or self.result):
            download = self._start_download(attempt, channel, attempt_id, "result")
            try:
                self._copy.stage_result(download)
                with download.lock_directory():
                    self._result_worker = channel.worker
                    self._finish_job(attempt, result, attempt_id)
            except InterruptedError:  # A file was deleted, or one of two attempts will be ended.
                time.sleep(REPEAT_DELAY_S)

    def _save_progress(self, attempt: Attempt) -> bool:
        """Return whether the attempt should go on."""
        progress = attempt.progress
        files, progress.files = progress.files, {}
        with self._lock:
            if attempt.is_ended or self.result:
                return False
            require_own_directory(self._directory)
            with report_storage_error("the job's progress cannot be stored"):
                metrics_directory = self._directory
                if (self._directory / RUN_FILE).exists():
                    files, metrics_directory = _separate_from_records(files, self.task)
                self._store_metrics(attempt.metrics, metrics_directory)
                for name in files.keys() & tasks.PROGRESS_FILE_NAMES:
                    write_volatile(self._directory / name, files[name])
        attempt.has_inputs = True
        with contextlib.suppress(*tasks.WORKER_LOSS_ERRORS):  # The next call repeats it.
            self._send_pool_list(attempt)
        saved_name = max(self._copy.name, attempt.requested_checkpoint_name)
        if progress.checkpoint_name > saved_name and not progress.is_computed:
            deadline_s = attempt.deferral_deadline_s or time.monotonic() + MAX_CHECKPOINT_DELAY_S
            if self._calls.priority.should_defer(deadline_s):  # Its progress is stored meanwhile.
                attempt.deferral_deadline_s = deadline_s
                return True
            attempt.deferral_deadline_s = None
            attempt.requested_checkpoint_name = progress.checkpoint_name
            channel = self._open_channel(
                attempt.worker, lambda: not (attempt.is_ended or attempt.progress.is_computed)
            )
            channel.deferral_deadline_s = deadline_s
            with contextlib.suppress(*tasks.WORKER_LOSS_ERRORS):  # The previous copy stays.
                if self._copy_checkpoint(attempt, channel, progress.attempt_id):
                    self._absent_paths.clear()
                    self._release_former_attempts(attempt)
        return True

    def _store_metrics(self, metrics: bytearray, directory: Path) -> None:
        """Append the new rows, unless the file has another attempt's."""
        former, count = self._stored_metrics or (None, 0)
        path, rows = directory / METRICS_FILE, bytes(metrics[count * (former is metrics) :])
        if not rows:
            return
        if former is metrics and path.exists() and path.stat().st_size == count:
            with path.open("ab") as stream:
                stream.write(rows)
            self._stored_metrics = metrics, count + len(rows)
            return
        if directory != self._directory:
            directory.mkdir(parents=True, exist_ok=True)
            write_volatile(
                directory / SCENARIO_FILE, (self._directory / SCENARIO_FILE).read_bytes()
            )
        write_volatile(path, content := bytes(metrics))
        self._stored_metrics = metrics, len(content)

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

    def _copy_checkpoint(self, attempt: Attempt, channel: Channel, attempt_id: str) -> bool:
        """Store the last checkpoint of `attempt_id`. Return whether it is later than the copy's."""
        download = self._start_download(attempt, channel, attempt_id, "checkpoint")
        collect_outboxes = partial(self._collect_outboxes, channel, False)
        is_last = attempt_id != attempt.progress.attempt_id
        return self._copy.receive_checkpoint(download, collect_outboxes, is_last)

    def _collect_outboxes(self, channel: Channel, is_last: bool) -> None:
        """The outboxes of a single job's pools are collected when the command ends."""
        outboxes, root = self._calls.outboxes, channel.worker
        outboxes.collect_outbox(root, self._directory, channel.should_wait, is_last)
        if self.pools and is_last:
            for worker in self.pools.list_used_workers() - {root}:
                outboxes.collect_if_timely(worker, self._directory)

    def _finish_job(self, attempt: Attempt, result: TaskResult, staged_id: str = "") -> None:
        with self._lock:
            if not (attempt.is_ended or self.result):
                self.result_attempt_id, self.result = staged_id, result
                self.end_attempts()
            attempt.is_ended = True

    def _create_failure(self, outcome: TaskOutcome, reason: str) -> TaskResult:
        return TaskResult(task=self.task, outcome=outcome, reason=reason)


def _separate_from_records(files: dict[str, bytes], task: Task) -> tuple[dict[str, bytes], Path]:
    """Return the progress of a job whose earlier records are here, which the worker has overtaken.

    Its metrics go to the returned directory, which is in the cache.
    """
    files, relative_path = dict(files), f"{PROGRESS_DIRECTORY}/{Path(task.directory).name}"
    with contextlib.suppress(KeyError, msgspec.DecodeError):  # A power loss may have emptied it.
        status = msgspec.json.decode(files[STATUS_FILE])
        status["progress_directory"] = f"{CACHE_DIRECTORY}/{relative_path}"
        files[STATUS_FILE] = msgspec.json.encode(status | {"is_ahead_of_records": True})
    return files, Path(task.cache_directory, relative_path)
