"""Jobs at the limits of the kernel and PyTorch."""

import json
import os
import resource
import shutil

import pytest

from orbitsplit import load_run, run_job
from orbitsplit.backends.forking import fork_children
from orbitsplit.errors import JobError

THREADED_MODEL_SOURCE = """
import torch
from torch import nn

torch.set_num_threads(4)

def create_model(input_shape, class_count):
    torch.set_num_threads(4)
    torch.randn(600, 600).exp().sum()  # starts OpenMP's threads, if there are several
    return nn.Sequential(
        nn.Conv2d(input_shape[0], 32, 3, padding=1),
        nn.Conv2d(32, 64, 3, padding=1),
        nn.Tanh(),
        nn.Flatten(),
        nn.Linear(64 * input_shape[1] * input_shape[2], class_count),
    )
"""


def test_factory_that_raises_the_thread_count(start_command, tiny_scenario_path, tmp_path):
    model_path = tmp_path / "model.py"
    model_path.write_text(THREADED_MODEL_SOURCE)
    start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--processes=3", "--no-report"),
        *(f"--set=model.factory={model_path}:create_model", "--set=stop.max_versions=1"),
    ).expect_exit(0)
    assert json.loads((tmp_path / "run/summary.json").read_text())["unplanned_faults"] == []


def test_output_directory_longer_than_a_socket_path(start_command, tiny_scenario_path, tmp_path):
    directory = tmp_path / ("a" * 200) / "r u?n#%41"
    start_command(
        "run", tiny_scenario_path, "--output", directory, "--processes=3", "--no-report"
    ).expect_exit(0)


def test_output_directory_of_over_500_bytes(start_command, tiny_scenario_path, tmp_path):
    directory = tmp_path / ("a" * 250) / ("b" * 250)
    start_command(
        "run", tiny_scenario_path, "--output", directory, "--processes=3", "--no-report"
    ).expect_exit(0)


@pytest.mark.parametrize(("verb", "limit"), [("run", 50), ("run", 80), ("sweep", 80)])
def test_descriptor_limit_reduces_the_processes(
    start_command, tiny_scenario_path, tmp_path, verb, limit
):
    sweep_path = tmp_path / "sweep.toml"
    sweep_path.write_text(f'base = "{tiny_scenario_path}"\ngrid.seed = [1, 2]\n')
    path = sweep_path if verb == "sweep" else tiny_scenario_path
    start_command(
        *(verb, path, "--output", tmp_path / "run", "--no-report"),
        shell_prefix=f"ulimit -n {limit} && exec",
    ).expect_exit(0)
    run = load_run(tmp_path / ("run/jobs/seed-1" if verb == "sweep" else "run"))
    overrides = {"seed": run.settings["seed"]}
    expected = run_job(
        tiny_scenario_path, tmp_path / "one", overrides=overrides, process_limit=1, report=False
    )
    assert run.summary["final_digest"] == expected.summary["final_digest"]
    assert not run.summary["unplanned_faults"]


def test_fork_beyond_the_descriptor_limit_names_it(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (50, 50))
    with pytest.raises(JobError, match="ulimit -n is 50"):
        fork_children(range(50), lambda index, stream: None)


def test_failed_write_in_one_process_is_reported(start_command, tiny_scenario_path, tmp_path):
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--processes=1", "--no-report"),
        # Python would install a .pyc file that the limit has truncated, and later imports would fail.
        environment={"PYTHONDONTWRITEBYTECODE": "1"},
        shell_prefix="ulimit -f 60 && exec",
    ).expect_exit(1)
    assert "node.store: File too large" in (tmp_path / "run/summary.json").read_text(), (
        command.stderr
    )


@pytest.fixture
def run_with_startup_code(start_command, tiny_scenario_path, tmp_path):
    """Return a function that starts a job whose interpreters all execute `source` first."""

    def start_job(source):
        (tmp_path / "sitecustomize.py").write_text(source)
        module_path = os.pathsep.join([str(tmp_path), os.environ.get("PYTHONPATH", str(tmp_path))])
        return start_command(
            *("run", tiny_scenario_path, "--output", tmp_path / "run", "--processes=3"),
            "--no-report",
            environment={"PYTHONPATH": module_path},
        )

    return start_job


def test_interpreter_without_memfd_create(run_with_startup_code):
    run_with_startup_code("import os\nvars(os).pop('memfd_create', None)\n").expect_exit(0)


def test_exception_outside_a_task_reaches_the_user(run_with_startup_code):
    command = run_with_startup_code(
        "from orbitsplit.backends import spawner\ndel spawner.WorkerPool\n"
    ).expect_exit(1)
    assert "NameError: name 'WorkerPool'" in command.stdout
    assert "Traceback" in command.stderr


def test_sockets_are_outside_the_output_and_are_removed(
    start_command, tiny_scenario_path, tmp_path
):
    temporary_directory = tmp_path / ("t" * 150)
    temporary_directory.mkdir()
    arguments = ["run", tiny_scenario_path, "--processes=3", "--no-report", "--output"]
    options = {"environment": {"TMPDIR": str(temporary_directory)}}
    command = start_command(
        *arguments, tmp_path / "long", "--set=stop.max_versions=5000", **options
    )
    command.wait_for_version(tmp_path / "long", 1)
    start_command(*arguments, tmp_path / "short", **options).expect_exit(0)
    (socket_directory,) = temporary_directory.iterdir()
    assert socket_directory.stat().st_mode & 0o777 == 0o700
    entries = {path.name: path.is_socket() for path in socket_directory.iterdir()}
    assert entries == {"0": True, "1": True, "2": True, "rounds": True}
    assert not any(path.is_socket() for path in (tmp_path / "long").rglob("*"))
    command.process.terminate()
    command.expect_exit(130)
    assert not list(temporary_directory.iterdir())


def test_paths_in_latin_1(start_command, reference_run, tiny_scenario_path, tmp_path):
    directory = tmp_path / os.fsdecode("étude".encode("latin-1"))
    shutil.copytree(reference_run[0], directory / "moved")
    (directory / "moves.csv").write_text("time_s,sensor,relay\n10,0,1\n")
    for arguments in (
        ("run", tiny_scenario_path, "--output", directory / "run"),
        ("sweep", tiny_scenario_path, "--output", directory / "sweep"),
        ("plan", tiny_scenario_path, "--set=mobility.trace_path=moves.csv"),
    ):
        command = start_command(*arguments, directory=directory).expect_exit(2)
        assert "is not valid UTF-8" in command.stderr
    for name in ("verify", "status", "report"):
        start_command(name, directory / "moved").expect_exit(0)
