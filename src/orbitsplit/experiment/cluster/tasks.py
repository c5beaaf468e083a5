"""What a Dask worker runs. Inputs arrive as bytes, because no file system is shared."""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import CancelledError
from functools import partial
from pathlib import Path
from typing import Any

import distributed
import msgspec

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.archive import pack_files
from orbitsplit.backends.cluster.tls import TlsSettings
from orbitsplit.experiment.capacity import measure_machine
from orbitsplit.experiment.cluster.session import Session, join_session
from orbitsplit.experiment.executor import Task, TaskResult
from orbitsplit.experiment.local_executor import SERVER_ENVIRONMENT
from orbitsplit.experiment.scheduler import POLL_INTERVAL_S
from orbitsplit.experiment.source_digest import compute_source_digest
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import METRICS_FILE, SCENARIO_FILE, STATUS_FILE

SCRATCH_NAME = "orbitsplit"
PROGRESS_TOPIC = "orbitsplit-progress"
PROGRESS_INTERVAL_S = 2.0
WORKER_LOSS_ERRORS = (OSError, KeyError, CancelledError, distributed.KilledWorker)
PROGRESS_FILE_NAMES = (STATUS_FILE, METRICS_FILE)


SOURCE_DIGEST = compute_source_digest()  # at import, so that it shows a worker that needs a restart


def measure_worker() -> tuple[str, tuple[float, ...]]:
    return SOURCE_DIGEST, tuple(measure_machine())


def hold_worker() -> None:
    """Run until the launcher cancels it. An adaptive cluster retires only workers without a task."""
    distributed.secede()
    while not _is_cancelled():
        time.sleep(POLL_INTERVAL_S)


def read_tls_settings(security: Any, role: str, address: str) -> TlsSettings | None:
    """Return the settings with which `role` connects to the scheduler at `address`, if it uses TLS."""
    if not address.startswith(("tls://", "wss://")):
        return None
    settings, max_version = security.get_tls_config_for_role(role), security.tls_max_version
    return TlsSettings(
        settings["ca_file"],
        settings["cert"],
        settings["key"],
        settings["ciphers"],
        int(security.tls_min_version),
        None if max_version is None else int(max_version),
    )


def run_remote_job(
    scenario_text: str,
    inputs: dict[str, bytes],
    encoded_task: bytes,
    verify: bool,
    session_id: str,
    attempt_id: str,
) -> bytes:
    """Run a whole job on this worker. Return its result and its run directory's archive, encoded."""
    distributed.secede()  # the launcher limits the jobs on a machine, not the worker's threads
    task = msgspec.msgpack.decode(encoded_task, type=Task)
    with (
        join_session(session_id, _get_scratch_directory()) as session,
        tempfile.TemporaryDirectory(dir=session.directory) as name,
    ):
        directory = Path(name)
        with session.lock:
            _write_inputs(directory, scenario_text, inputs)
        local_task = msgspec.structs.replace(
            task, directory=name, cache_directory=str(session.directory)
        )
        publish_progress = partial(_publish_progress, attempt_id, directory)
        result = _run_task(session, local_task, partial(publish_progress, is_computed=False))
        publish_progress(is_computed=True)
        if verify and result.outcome == "completed":
            verify_task = msgspec.structs.replace(local_task, kind="verify")
            _run_task(session, verify_task, partial(publish_progress, is_computed=True))
        names = set(os.listdir(directory)) - {SCENARIO_FILE}
        archive = pack_files(directory, names if result.outcome != "lost" else [])
    return msgspec.msgpack.encode((msgspec.structs.replace(result, task=task), archive))


def start_agent(
    scenario_text: str, inputs: dict[str, bytes], run_id: str, attempt_id: str, secret: bytes
) -> tuple[str, int]:
    """Start this machine's agent, listening on the worker's own address only."""
    from orbitsplit.backends.cluster.agent import AgentSettings

    worker = distributed.get_worker()
    directory = _get_scratch_directory() / run_id / attempt_id / uuid.uuid4().hex
    _write_inputs(directory / "scenario", scenario_text, inputs)
    tls = read_tls_settings(worker.security, "worker", worker.scheduler.address)
    with wire.create_listener(worker.ip) as listener:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "orbitsplit.backends.cluster.agent"],
            stdin=subprocess.PIPE,
            pass_fds=[listener.fileno()],
            env=os.environ
            | SERVER_ENVIRONMENT
            | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
        )
        settings = AgentSettings(
            str(directory),
            str(directory / "scenario" / SCENARIO_FILE),
            listener.fileno(),
            wire.Credentials(secret, tls),
        )
        threading.Thread(
            target=process.communicate, args=(msgspec.msgpack.encode(settings),), daemon=True
        ).start()
        address, port = listener.getsockname()[:2]
    return address, port


def _run_task(session: Session, task: Task, publish_progress: Callable[[], None]) -> TaskResult:
    """Run `task`, unless the launcher cancels it first."""
    published_s = time.monotonic()
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(contextlib.closing(session.take_executor(task.kind)))
        executor.start_task(task)
        while not (results := executor.wait_for_results(POLL_INTERVAL_S)):
            if _is_cancelled():
                return TaskResult(task=task, outcome="lost", reason="the launcher has gone")
            if time.monotonic() - published_s > PROGRESS_INTERVAL_S:
                published_s = time.monotonic()
                publish_progress()
        if results[0].outcome == "completed":
            stack.pop_all()
            session.return_executor(task.kind, executor)
    return results[0]


def _is_cancelled() -> bool:
    worker = distributed.get_worker()
    state = worker.state.tasks.get(worker.get_current_task())
    return state is None or state.state == "cancelled" or worker.status.name.startswith("clos")


def _publish_progress(attempt_id: str, directory: Path, is_computed: bool) -> None:
    """`is_computed` tells the launcher that the machine has room for the next job."""
    paths = [directory / name for name in PROGRESS_FILE_NAMES]
    files = {path.name: path.read_bytes() for path in paths if path.exists()}
    message = {"attempt_id": attempt_id, "files": files, "is_computed": is_computed}
    distributed.get_worker().log_event(PROGRESS_TOPIC, message)


def _get_scratch_directory() -> Path:
    """Return a directory beside the worker's own, which Dask deletes when the worker restarts."""
    directory = Path(distributed.get_worker().local_directory).parent / SCRATCH_NAME
    directory.mkdir(mode=0o700, exist_ok=True)
    return directory


def _write_inputs(directory: Path, scenario_text: str, inputs: dict[str, bytes]) -> None:
    """`inputs` has the files by the relative paths that `scenario_text` names."""
    for name, content in {**inputs, SCENARIO_FILE: scenario_text.encode()}.items():
        path = Path(os.path.normpath(directory / name))
        if not path.exists():  # jobs share an input, so that a fork server loads it once
            path.parent.mkdir(parents=True, exist_ok=True)
            write_atomically(path, content)
