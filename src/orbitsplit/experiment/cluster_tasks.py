"""What a Dask worker runs. Inputs arrive as bytes, because no file system is shared."""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import distributed
import msgspec

from orbitsplit.experiment.capacity import measure_machine
from orbitsplit.experiment.executor import Task, TaskResult
from orbitsplit.experiment.local_executor import SERVER_ENVIRONMENT, LocalExecutor
from orbitsplit.experiment.output_directory import SCENARIO_FILE_NAME
from orbitsplit.experiment.scheduler import POLL_INTERVAL_S
from orbitsplit.records.files import write_atomically
from orbitsplit.runtime.cluster import wire

SCRATCH_NAME = "orbitsplit"


def measure_worker() -> tuple[int, float, int]:
    process_count, core_count, memory_byte_count = measure_machine()
    return process_count, core_count, memory_byte_count


def run_remote_job(
    scenario_text: str, inputs: dict[str, bytes], encoded_task: bytes, verify: bool
) -> tuple[bytes, bytes]:
    """Run a whole job on this worker. Return its encoded result and its run directory's archive."""
    distributed.secede()  # the launcher limits the jobs on a machine, not the worker's threads
    task = msgspec.msgpack.decode(encoded_task, type=Task)
    with (
        contextlib.closing(LocalExecutor()) as executor,
        tempfile.TemporaryDirectory(dir=_get_scratch_directory()) as parent,
    ):
        directory = Path(parent) / "run"
        _write_inputs(directory, scenario_text, inputs)
        local_task = msgspec.structs.replace(task, directory=str(directory), cache_directory=parent)
        result = _run_task(executor, local_task)
        if verify and result.outcome == "completed":
            _run_task(executor, msgspec.structs.replace(local_task, kind="verify"))
        paths = [
            path
            for path in directory.iterdir()
            if path.name not in (SCENARIO_FILE_NAME, "inputs", "sockets")
        ]
        archive = wire.pack_files(directory, paths if result.outcome != "lost" else [])
    return msgspec.msgpack.encode(msgspec.structs.replace(result, task=task)), archive


def start_agent(
    scenario_text: str, inputs: dict[str, bytes], run_id: str, secret: bytes
) -> tuple[str, int]:
    """Start this machine's agent, listening on the worker's own address only."""
    from orbitsplit.runtime.cluster.agent import AgentSettings

    directory = _get_scratch_directory() / run_id
    _write_inputs(directory, scenario_text, inputs)
    with wire.create_listener(distributed.get_worker().ip) as listener:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "orbitsplit.runtime.cluster.agent"],
            stdin=subprocess.PIPE,
            pass_fds=[listener.fileno()],
            env=os.environ
            | SERVER_ENVIRONMENT
            | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
        )
        settings = msgspec.msgpack.encode(AgentSettings(str(directory), listener.fileno(), secret))
        threading.Thread(target=process.communicate, args=(settings,), daemon=True).start()
        address, port = listener.getsockname()[:2]
    return address, port


def _run_task(executor: LocalExecutor, task: Task) -> TaskResult:
    """Run `task`, unless the launcher gives it up first."""
    worker = distributed.get_worker()
    key = worker.get_current_task()
    executor.start_task(task)
    while not (results := executor.wait_for_results(POLL_INTERVAL_S)):
        state = worker.state.tasks.get(key)
        if state is None or state.state == "cancelled":
            return TaskResult(task=task, outcome="lost", reason="the launcher has gone")
    return results[0]


def _get_scratch_directory() -> Path:
    """Return a directory beside the worker's own, which Dask deletes when the worker restarts."""
    directory = Path(distributed.get_worker().local_directory).parent / SCRATCH_NAME
    directory.mkdir(mode=0o700, exist_ok=True)
    return directory


def _write_inputs(directory: Path, scenario_text: str, inputs: dict[str, bytes]) -> None:
    """`inputs` has the files by the relative paths that `scenario_text` names."""
    for name, content in {**inputs, SCENARIO_FILE_NAME: scenario_text.encode()}.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        write_atomically(directory / name, content)
