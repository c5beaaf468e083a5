"""What a Dask worker runs. Inputs arrive as bytes, because no file system is shared."""

import contextlib
import os
import shutil
import socket
import statistics
import subprocess
import sys
import threading
import time
import timeit
import uuid
import weakref
from collections.abc import Callable, Iterator, MutableMapping
from concurrent.futures import CancelledError, Future, wait
from functools import partial
from pathlib import Path
from typing import Any

import distributed
import msgspec

from orbitsplit.backends.build_identity import (
    NATIVE_DIGEST,
    SOURCE_DIGEST,
    compute_build_digest,
    compute_source_digest,
    describe_platform,
)
from orbitsplit.backends.instruction_sets import limit_instruction_set
from orbitsplit.backends.processes import read_cpu_name
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.archive import Archive, unpack_files
from orbitsplit.backends.remote.pool_list import POOL_ADDRESS_NAME, PoolAccess, format_list_name
from orbitsplit.backends.remote.tls import TlsSettings, convert_dask_security
from orbitsplit.errors import JobError, is_caused_by_full_disk
from orbitsplit.experiment.execution.capacity import Resources, measure_machine
from orbitsplit.experiment.execution.executor import Task, TaskResult
from orbitsplit.experiment.execution.local_executor import build_server_environment
from orbitsplit.experiment.execution.task_runner import POLL_INTERVAL_S
from orbitsplit.experiment.job.checkpoint_request import request_checkpoints
from orbitsplit.experiment.sweep.cluster import attempt_files, attempt_store
from orbitsplit.experiment.sweep.cluster.attempt_store import AttemptRecord, AttemptState
from orbitsplit.experiment.sweep.cluster.file_pieces import Piece, decode_contents, write_piece
from orbitsplit.experiment.sweep.cluster.job_key import JobKey
from orbitsplit.experiment.sweep.cluster.launcher_link import LINK_TOPIC, LauncherLink
from orbitsplit.experiment.sweep.cluster.scratch import ScratchError, prepare_scratch_directory
from orbitsplit.experiment.sweep.cluster.session import Session, remove_orphaned_sessions
from orbitsplit.records.checksums import RecordChecker, amend_summary, hash_bytes
from orbitsplit.records.files import link_or_copy_file, write_atomically
from orbitsplit.records.layout import (
    CHECKPOINT_COPY_DIRECTORY,
    CHECKPOINT_COPY_SUFFIX,
    DIVERGENCE_FILE,
    MACHINE_FILE,
    METRICS_FILE,
    SCENARIO_FILE,
    STATUS_FILE,
    WORKSPACE_PLAN_FILE,
    find_last_checkpoint,
)
from orbitsplit.records.machine import Platform
from orbitsplit.records.run import Run
from orbitsplit.user_code.snapshot import encode_json
from orbitsplit.user_code.task_workspace import decode_plan

HEARTBEAT_TOPIC = "orbitsplit-heartbeat"
HEARTBEAT_INTERVAL_S = 0.5
PROGRESS_TOPIC = "orbitsplit-progress"
PROGRESS_INTERVAL_S = 2.0
POOL_TOPIC = "orbitsplit-pool"
SESSION_POLL_INTERVAL_S = 0.01
CANCELLATION_TIMEOUT_S = 30.0
WORKER_LOSS_ERRORS = (OSError, KeyError, CancelledError, distributed.KilledWorker)
PROGRESS_FILE_NAMES = (STATUS_FILE, METRICS_FILE, MACHINE_FILE)

_sessions: dict[tuple[str, str], Session] = {}  # by worker address and session id
# The key of each session's latest `serve_session` task, and that task's link.
_callers: MutableMapping[Session, tuple[Any, LauncherLink | None]] = weakref.WeakKeyDictionary()
_session_lock = threading.Lock()


class MachineType(msgspec.Struct, frozen=True):
    platform: Platform  # with the widest instruction set
    native_digest: str

    def supports_set(self, instruction_set: str) -> bool:
        return instruction_set in ("", self._select_set(instruction_set))

    def get_rounding_key(self, instruction_set: str) -> tuple[str, str]:
        """Return the CPU's name and the build of a job that requests `instruction_set`."""
        return self.platform.cpu, compute_build_digest(
            self.native_digest, self._select_set(instruction_set)
        )

    def _select_set(self, instruction_set: str) -> str:
        return limit_instruction_set(self.platform.instruction_set, instruction_set)


class MachineProfile(msgspec.Struct):
    size: Resources
    machine_type: MachineType
    loop_time_s: float  # of fixed Python code, which predicts the speed of a job's hosts
    attempts: list[AttemptState]  # of any launcher, whose files are on this machine
    location: tuple[str, bytes] = ("", b"")  # its host and directory, which outlast its address
    former_entries: list[str] = []  # of its directory, from earlier releases
    free_disk_byte_count: int = 0  # in its directory; some network file systems report none


class JobRequest(msgspec.Struct):
    task: Task
    verify: bool
    session_id: str
    attempt_id: str
    lost_machine_count: int | None  # for the summary of a job that is in no sweep
    pool_secret: bytes = b""  # of a job that uses the other machines' pools
    key: JobKey = JobKey("", {}, "")
    start_checkpoint_name: str = ""  # the launcher's latest
    upload_name: str = ""  # of the directory in the session that has the job's records


class Progress(msgspec.Struct):
    attempt_id: str
    is_computed: bool = False  # only its verification and transfer are left
    time_s: float = 0.0  # simulated
    checkpoint_name: str = ""
    files: dict[str, bytes] = {}
    metrics_offset: int = 0  # Earlier events had that many bytes of metrics.csv.


def get_machine_type() -> MachineType:
    return MachineType(describe_platform(), NATIVE_DIGEST)


def prepare_worker(ended_run_ids: list[str]) -> tuple[str, bytes]:
    """Delete the files that no job needs. Return the source's digest and a `MachineProfile`."""
    scratch_directory = get_scratch_directory()
    remove_orphaned_sessions(scratch_directory)
    for name in set(os.listdir(scratch_directory)).intersection(ended_run_ids):
        shutil.rmtree(scratch_directory / name, ignore_errors=True)
    loop_time_s = statistics.median(
        timeit.repeat("sorted(map(str, range(10_000)))", number=5, repeat=7)
    )
    attempts = attempt_store.list_attempts(scratch_directory)
    location = socket.gethostname(), os.fsencode(scratch_directory)
    profile = MachineProfile(measure_machine(), get_machine_type(), loop_time_s, attempts, location)
    profile.former_entries = attempt_store.list_former_entries(scratch_directory)
    profile.free_disk_byte_count = shutil.disk_usage(scratch_directory).free
    is_unchanged = compute_source_digest() == SOURCE_DIGEST  # Jobs run in new interpreters.
    return SOURCE_DIGEST if is_unchanged else "", msgspec.msgpack.encode(profile)


def serve_session(session_id: str, secret: bytes) -> None:
    """Run the launcher's tasks and send it heartbeats, until it cancels this one.

    If the launcher is only cut off, the jobs continue, and its next call takes over the session.
    An adaptive cluster retires only workers without a task.
    """
    distributed.secede()
    worker, sent_s = distributed.get_worker(), 0.0

    def should_continue() -> bool:
        nonlocal sent_s
        if time.monotonic() - sent_s >= HEARTBEAT_INTERVAL_S:
            sent_s = time.monotonic()
            worker.log_event(HEARTBEAT_TOPIC, worker.address)
        with _session_lock:
            task_key, link = _callers[session]
            is_cut_off = link and link.is_open and not _is_closing()
            if is_task_cancelled(task_key) and not (is_cut_off and session.running_attempts):
                remove_session()  # The launcher may open it again while its jobs save checkpoints.
                return False
        return True

    def remove_session() -> None:
        if _sessions.get(key) is session:
            del _sessions[key]

    key = (worker.address, session_id or uuid.uuid4().hex)
    with contextlib.ExitStack() as stack:
        link = LauncherLink(worker.ip, create_credentials(secret)) if session_id else None
        if link:
            stack.callback(link.close)
            worker.log_event(LINK_TOPIC, (session_id, worker.address, link.address))
        with _session_lock:
            is_taken_over = key in _sessions
            session = _sessions[key] = _sessions.get(key) or Session(get_scratch_directory())
            _callers[session] = worker.get_current_task(), link
        if is_taken_over:
            while _sessions.get(key) is session:
                time.sleep(POLL_INTERVAL_S)
        else:
            stack.callback(remove_session)
            session.serve_tasks(should_continue)


def read_tls_settings(security: Any, role: str, address: str) -> TlsSettings | None:
    """Return the settings with which `role` connects to the scheduler at `address`, if it uses TLS."""
    return (
        convert_dask_security(security, role) if address.startswith(("tls://", "wss://")) else None
    )


def preload_inputs(
    scenario_text: str, inputs: dict[str, bytes], session_id: str, encoded_task: bytes
) -> None:
    """Start the session's fork server, and run an `inputs` task in it."""
    session = wait_for_session(session_id)
    directory = session.directory / f"preload-{uuid.uuid4().hex}"
    _write_inputs(directory, scenario_text, inputs)
    task = _relocate_task(msgspec.msgpack.decode(encoded_task, type=Task), session, directory)
    _run_task(session, task, lambda: None, is_task_cancelled)


def run_remote_job(
    scenario_text: str, inputs: dict[str, bytes], encoded_request: bytes, start_archive: bytes
) -> bytes:
    """Run a whole job from the request's upload and the files in `start_archive`. Return its `TaskResult`.

    The cancellation of this Dask task does not stop the job; `cancel_attempt` and its session's end do.
    """
    request = msgspec.msgpack.decode(encoded_request, type=JobRequest)
    session = wait_for_session(request.session_id)
    reply: Future[bytes] = Future()
    session.running_attempts[request.attempt_id] = reply
    try:
        reply.set_result(_run_attempt(session, request, scenario_text, inputs, start_archive))
    except Exception as error:
        reply.set_exception(error)
    finally:
        del session.running_attempts[request.attempt_id]
    return reply.result()


def await_remote_job(session_id: str, attempt_id: str) -> bytes:
    """Return the reply of a `run_remote_job` whose task was cancelled while its launcher was cut off."""
    reply: Future[bytes] | None = wait_for_session(session_id).running_attempts.get(attempt_id)
    if reply:
        return reply.result()
    if _has_result(attempt_store.find_attempt(get_scratch_directory(), attempt_id)):
        return b""
    raise FileNotFoundError(f"attempt {attempt_id} has ended without a result")


def cancel_attempt(session_id: str, attempt_id: str) -> None:
    if session := _sessions.get((distributed.get_worker().address, session_id)):
        session.cancelled_attempt_ids.add(attempt_id)


def _run_attempt(
    session: Session,
    request: JobRequest,
    scenario_text: str,
    inputs: dict[str, bytes],
    start_archive: bytes,
) -> bytes:
    def is_cancelled() -> bool:
        has_file = (directory / attempt_store.CANCELLATION_FILE).exists()
        return has_file or request.attempt_id in session.cancelled_attempt_ids or _is_closing()

    input_names = (SCENARIO_FILE, *(name for name in inputs if "/" not in name))
    record = AttemptRecord(
        request.attempt_id, request.key, request.start_checkpoint_name, input_names
    )
    directory = attempt_store.create_attempt(session.directory, record)
    is_in_sweep = request.lost_machine_count is None
    task = _relocate_task(request.task, session, directory, request.pool_secret, is_in_sweep)
    publish_progress = _ProgressPublisher(session, request.attempt_id, directory).publish_progress
    has_result = False
    try:
        if request.upload_name:
            for path in list((upload := session.directory / request.upload_name).iterdir()):
                path.rename(directory / path.name)
            upload.rmdir()
        _write_inputs(directory, scenario_text, inputs)
        unpack_files(directory, msgspec.msgpack.decode(start_archive, type=Archive))
        publish_status = partial(publish_progress, is_computed=False)
        result = _run_task(session, task, publish_status, is_cancelled)
        if result.outcome == "lost" and (directory / DIVERGENCE_FILE).exists():  # the cold start
            result = _run_task(session, task, publish_status, is_cancelled)
        if RecordChecker(directory).hash_record(SCENARIO_FILE) != hash_bytes(
            scenario_text.encode()
        ):
            result = TaskResult(task=task, outcome="lost", reason=f"{SCENARIO_FILE} was damaged")
        publish_progress(is_computed=True)
        if result.outcome == "completed" and request.lost_machine_count is not None:
            _summarize_machine(directory, request.lost_machine_count)
            result = msgspec.structs.replace(result, has_current_verdict=False)
        if result.outcome == "completed" and request.verify and not result.has_current_verdict:
            verify_task = msgspec.structs.replace(
                task, kind="verify", hosts_key="", is_verified=False
            )
            _run_task(session, verify_task, lambda: None, is_cancelled)
        has_result = result.outcome != "lost"
    finally:
        if has_result or attempt_store.has_new_work(directory):
            # On a full disk it stays in the session's directory.
            with contextlib.suppress(OSError):
                attempt_store.retain_attempt(directory)
        else:
            attempt_store.delete_attempt(directory)
    return msgspec.msgpack.encode(result)


def stop_attempt(attempt_id: str) -> bool:
    """Stop any launcher's attempt. Return whether it has a complete result."""
    return _has_result(_stop_attempt(attempt_id))


def read_attempt_files(
    attempt_id: str, function: Callable[[Path, bytes], bytes], message: bytes
) -> Any:
    """Return the reply of a function of `attempt_files`."""
    distributed.secede()
    if directory := attempt_store.find_attempt(get_scratch_directory(), attempt_id):
        # The launcher's client would copy `bytes`, with the interpreter's lock held.
        return memoryview(function(directory, message))
    raise FileNotFoundError(f"it has no files of attempt {attempt_id}")


def release_attempt(attempt_id: str, synced_name: str | None = None) -> bool:
    """Delete an attempt whose files, or later ones, the launcher has synced. Return whether it is gone.

    With `synced_name`, the launcher has only that checkpoint, so an attempt stays unless it is behind.
    """
    if directory := _stop_attempt(attempt_id):
        if synced_name is not None and not attempt_store.is_behind(directory, synced_name):
            return False
        attempt_store.delete_attempt(directory)
    states = attempt_store.list_attempts(get_scratch_directory())
    attempt_files.discard_states({state.record.attempt_id for state in states})
    return True


def link_upload(session_id: str, name: str, attempt_id: str, first_name: str) -> str:
    """Begin an upload with `link_checkpoint` of a stopped attempt. After an error, return no text."""
    from orbitsplit.experiment.job.continuation.checkpoint_copy import link_checkpoint

    directory = wait_for_session(session_id).directory / name
    try:
        source = attempt_store.find_attempt(get_scratch_directory(), attempt_id)
        return link_checkpoint(source, directory, first_name) if source else ""
    except (OSError, JobError):
        shutil.rmtree(directory, ignore_errors=True)
        return ""


def prepare_upload(session_id: str, name: str, encoded_directories: bytes, is_linked: bool) -> bool:
    """Create the upload's directory with those inside it. Return whether it existed."""
    is_existing = (directory := wait_for_session(session_id).directory / name).exists()
    if is_linked and not is_existing:
        raise FileNotFoundError("its session has restarted")
    for path in directory.glob(f"{CHECKPOINT_COPY_DIRECTORY}/*{CHECKPOINT_COPY_SUFFIX}"):
        if not is_linked:
            path.unlink()  # A repair of the copy replaces its state under the same name.
    with _decline_on_full_disk():
        for parent in ("", *msgspec.msgpack.decode(encoded_directories, type=list[str])):
            (directory / parent).mkdir(parents=bool(parent), exist_ok=True)
    return is_existing


def write_upload(session_id: str, name: str, encoded_pieces: bytes, message: bytes) -> None:
    directory = wait_for_session(session_id).directory / name
    pieces = msgspec.msgpack.decode(encoded_pieces, type=list[Piece])
    with _decline_on_full_disk():
        for piece, content in zip(pieces, decode_contents(pieces, message), strict=True):
            write_piece(directory, piece, content)


def delete_upload(session_id: str, name: str) -> None:
    if session := _sessions.get((distributed.get_worker().address, session_id)):
        shutil.rmtree(session.directory / name, ignore_errors=True)


def run_pool(
    scenario_text: str,
    inputs: dict[str, bytes],
    session_id: str,
    encoded_task: bytes,
    secret: bytes,
) -> bytes:
    """Compute rounds for a job on another machine, until the launcher cancels this task.

    The pool's address is published in `POOL_TOPIC`. Return the result of a pool that has ended.
    """
    session, worker = wait_for_session(session_id), distributed.get_worker()
    directory, published_address = session.directory / f"pool-{uuid.uuid4().hex}", b""
    task = msgspec.msgpack.decode(encoded_task, type=Task)
    task = _relocate_task(task, session, directory, secret, task.is_in_sweep)
    list_name = format_list_name(secret, task.is_in_sweep)

    def publish_address() -> None:
        nonlocal published_address
        path = directory / POOL_ADDRESS_NAME
        if path.exists() and (address := path.read_bytes()) != published_address:
            published_address = address
            worker.log_event(POOL_TOPIC, (session_id, list_name, worker.address, address))

    _write_inputs(directory, scenario_text, inputs)
    return msgspec.msgpack.encode(
        _run_task(session, task, publish_address, is_task_cancelled, interval_s=0)
    )


def write_pool_list(session_id: str, list_name: str, content: bytes) -> None:
    write_atomically(wait_for_session(session_id).directory / list_name, content)


def get_outbox(name: str) -> Path:
    return get_scratch_directory() / f"outbox-{name}"


def start_agent(
    scenario_text: str,
    inputs: dict[str, bytes],
    session_id: str,
    run_id: str,
    attempt_id: str,
    secret: bytes,
    instruction_set: str,
) -> tuple[str, int]:
    """Start this machine's agent, listening on the worker's own address only."""
    from orbitsplit.backends.remote.agent import AgentSettings

    worker = distributed.get_worker()
    directory = get_scratch_directory() / run_id / attempt_id / uuid.uuid4().hex
    wait_for_session(session_id)
    _write_inputs(directory / "scenario", scenario_text, inputs)
    with wire.create_listener(worker.ip) as listener:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "orbitsplit.backends.remote.agent"],
            stdin=subprocess.PIPE,
            pass_fds=[listener.fileno()],
            env=build_server_environment(instruction_set),
        )
        settings = AgentSettings(
            str(directory),
            str(directory / "scenario" / SCENARIO_FILE),
            listener.fileno(),
            create_credentials(secret),
            SOURCE_DIGEST,
        )
        threading.Thread(
            target=process.communicate, args=(msgspec.msgpack.encode(settings),), daemon=True
        ).start()
        address, port = listener.getsockname()[:2]
    return address, port


def create_credentials(secret: bytes) -> wire.Credentials:
    worker = distributed.get_worker()
    tls = read_tls_settings(worker.security, "worker", worker.scheduler.address)
    return wire.Credentials(secret, tls)


def _relocate_task(
    task: Task,
    session: Session,
    directory: Path,
    pool_secret: bytes = b"",
    is_in_sweep: bool = False,
) -> Task:
    """Return the launcher's `task` as it runs on this worker."""
    access = PoolAccess(create_credentials(pool_secret), distributed.get_worker().ip, is_in_sweep)
    return msgspec.structs.replace(
        task,
        directory=str(directory),
        cache_directory=str(session.directory),
        source_digest=SOURCE_DIGEST,
        encoded_pool_access=msgspec.msgpack.encode(access) if pool_secret else b"",
    )


def wait_for_session(session_id: str) -> Session:
    distributed.secede()  # the session limits the jobs on a machine, not the worker's threads
    while (session := _sessions.get((distributed.get_worker().address, session_id))) is None:
        if is_task_cancelled():
            raise OSError("the launcher has cancelled the task")
        time.sleep(SESSION_POLL_INTERVAL_S)
    return session


def _run_task(
    session: Session,
    task: Task,
    publish_progress: Callable[[], None],
    is_cancelled: Callable[[], bool],
    interval_s: float = PROGRESS_INTERVAL_S,
) -> TaskResult:
    """Raise OSError if `is_cancelled` returns True or the session ends first."""
    future, published_s = session.submit_task(task), time.monotonic()
    published_name, has_cancelled = "", False
    while not wait([future], POLL_INTERVAL_S).done and not session.is_closed:
        name = find_last_checkpoint(Path(task.directory))
        if is_cancelled():
            if task.kind == "job" and not has_cancelled:
                request_checkpoints(
                    [Path(task.directory)], lambda _: not (future.done() or session.is_closed)
                )
            has_cancelled = True
            session.cancel_task(task)
        elif name != published_name or time.monotonic() - published_s > interval_s:
            published_name, published_s = name, time.monotonic()
            publish_progress()
    if session.is_closed or is_cancelled():
        raise OSError("the task was cancelled, or its session has ended; see the worker's log")
    return future.result()


@contextlib.contextmanager
def _decline_on_full_disk() -> Iterator[None]:
    """The launcher takes an OSError for the loss of this worker, and would try it again."""
    try:
        yield
    except OSError as error:
        if is_caused_by_full_disk(error):
            raise ScratchError(f"a worker cannot store the job's records: {error}") from error
        raise


def _has_result(directory: Path | None) -> bool:
    return bool(
        directory and (state := attempt_store.read_attempt(directory)) and state.is_complete
    )


def _stop_attempt(attempt_id: str) -> Path | None:
    """Return the attempt's directory once its processes have ended, or None if it left no files."""
    distributed.secede()
    scratch_directory = get_scratch_directory()
    deadline_s = time.monotonic() + CANCELLATION_TIMEOUT_S
    while directory := attempt_store.find_attempt(scratch_directory, attempt_id):
        if attempt_store.is_retained(directory) or time.monotonic() > deadline_s:
            break
        if any(
            session.directory == directory.parent and attempt_id not in session.running_attempts
            for session in list(_sessions.values())
        ):  # It has ended, and a full or read-only disk has refused its rename, unless that just ran.
            return attempt_store.find_attempt(scratch_directory, attempt_id)
        if not (directory / attempt_store.RECORD_FILE).exists():
            return None  # It is being deleted, which a new CANCELLATION_FILE would prevent.
        with contextlib.suppress(OSError):
            (directory / attempt_store.CANCELLATION_FILE).touch()
        remove_orphaned_sessions(scratch_directory)
        time.sleep(POLL_INTERVAL_S)
    return directory


def add_machine_counts(summary: dict[str, Any], live_count: int, lost_count: int) -> dict[str, Any]:
    return summary | {
        "machine_count": summary.get("machine_count", 0) + live_count + lost_count,
        "lost_machine_count": summary.get("lost_machine_count", 0) + lost_count,
    }


def _summarize_machine(directory: Path, lost_machine_count: int) -> None:
    """Count the root's machines too. The job may have begun on another type."""
    run = Run(directory)
    summary = add_machine_counts(run.summary or {}, 1, lost_machine_count)
    cpu_names = sorted({read_cpu_name(), run.info["provenance"]["cpu"]})
    amend_summary(directory, summary | {"cpu_types": cpu_names})


def is_task_cancelled(task_key: Any = None) -> bool:
    """Without `task_key`, it is the Dask task of this thread."""
    worker = distributed.get_worker()
    state = worker.state.tasks.get(task_key or worker.get_current_task())
    return state is None or state.state == "cancelled" or _is_closing()


def _is_closing() -> bool:
    return bool(distributed.get_worker().status.name.startswith("clos"))


class _ProgressPublisher:
    """The scheduler retains its events, so each has only the new rows of metrics.csv."""

    def __init__(self, session: Session, attempt_id: str, directory: Path) -> None:
        self._session, self._attempt_id, self._directory = session, attempt_id, directory
        self._sent_metrics, self._caller_key, self._intact_machine = b"", None, b""

    def publish_progress(self, is_computed: bool) -> None:
        """`is_computed` tells the launcher that the machine has room for the next job."""
        directory = self._directory
        paths = [directory / name for name in PROGRESS_FILE_NAMES]
        files = {path.name: path.read_bytes() for path in paths if path.exists()}
        if (machine := files.get(MACHINE_FILE, self._intact_machine)) != self._intact_machine:
            if RecordChecker(directory).matches_checksum(MACHINE_FILE, hash_bytes(machine)):
                self._intact_machine = machine
            else:  # It would replace the launcher's.
                del files[MACHINE_FILE]
        metrics, caller_key = files.pop(METRICS_FILE, b""), _callers[self._session][0]
        # A launcher that was cut off has missed events, and calls `serve_session` again.
        is_appended = caller_key == self._caller_key and metrics.startswith(self._sent_metrics)
        offset = len(self._sent_metrics) * is_appended
        if metrics[offset:]:
            files[METRICS_FILE] = metrics[offset:]
        self._sent_metrics, self._caller_key = metrics, caller_key
        time_s = (Run(directory).status or {}).get("time_s", 0.0)
        name = find_last_checkpoint(directory)
        progress = Progress(self._attempt_id, is_computed, time_s, name, files, offset)
        distributed.get_worker().log_event(PROGRESS_TOPIC, msgspec.msgpack.encode(progress))


def get_scratch_directory() -> Path:
    """Return a directory beside the worker's own, which Dask deletes when the worker restarts."""
    return prepare_scratch_directory(Path(distributed.get_worker().local_directory).parent)


def _write_inputs(directory: Path, scenario_text: str, inputs: dict[str, Any]) -> None:
    """`inputs` has each file's content, or its path in the session, by its path in `directory`."""
    if WORKSPACE_PLAN_FILE in inputs:
        plan = decode_plan(inputs[WORKSPACE_PLAN_FILE])
        plan.destination = plan.destination and str(get_outbox(plan.destination))
        inputs = inputs | {WORKSPACE_PLAN_FILE: encode_json(plan)}
    for name, content in {**inputs, SCENARIO_FILE: scenario_text.encode()}.items():
        path = Path(os.path.normpath(directory / name))
        if path.exists():
            continue
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, bytes):
            write_atomically(path, content)
        else:  # An agent outlasts the session, whose tasks share the inputs.
            path.symlink_to(content) if os.path.isdir(content) else link_or_copy_file(content, path)
