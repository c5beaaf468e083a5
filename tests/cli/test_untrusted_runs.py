"""The commands that only read a run execute no file that it names."""

import os
import shutil
import subprocess
import sys

import pytest

from orbitsplit import run_sweep

MARKER = 'import os\nif "MARKER_PATH" in os.environ:\n    open(os.environ["MARKER_PATH"], "w")\n'
FACTORIES = {
    "model.factory": "model.py:create_model",
    "strategy.factory": "strategy.py:FedAdagrad",
    "training.algorithm_factory": "scaffold.py:Scaffold",
    "training.update_codec_factory": "top_k.py:TopK",
}


@pytest.fixture(scope="module")
def sweep_directory(repository_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("untrusted")
    for factory in FACTORIES.values():
        name = factory.partition(":")[0]
        text = (repository_directory / "examples" / name).read_text()
        (directory / name).write_text(f"{text}\n{MARKER}")
    base_path = repository_directory / "tests/scenarios/tiny.toml"
    settings = "".join(f'{key} = "{value}"\n' for key, value in FACTORIES.items())
    (directory / "scenario.toml").write_text(f'base = "{base_path}"\n{settings}')
    (directory / "sweep.toml").write_text('base = "scenario.toml"\n[grid]\nseed = [1]\n')
    overrides = {"stop.max_versions": 2, "training.update_codec_arguments.fraction": 0.5}
    options = {"process_limit": 1, "report": False, "overrides": overrides}
    return run_sweep(directory / "sweep.toml", directory / "sweep", **options).path


def executes_code(sweep_directory, directory, *arguments):
    shutil.copytree(sweep_directory, directory, dirs_exist_ok=True)
    (directory / "jobs/seed-1/verdict.json").unlink()
    subprocess.run(
        [sys.executable, "-m", "orbitsplit", *arguments],
        cwd=directory,
        env=os.environ | {"MARKER_PATH": str(directory / "marker")},
        check=True,
        stdout=subprocess.DEVNULL,
    )
    return (directory / "marker").exists()


@pytest.mark.parametrize("path", [".", "jobs/seed-1"])
def test_report_executes_no_code_and_says_what_it_omits(sweep_directory, tmp_path, path):
    assert not executes_code(sweep_directory, tmp_path, "report", path)
    assert "partly checked" in (tmp_path / path / "report.html").read_text()


@pytest.mark.parametrize(
    "command", ["status .", "history jobs/seed-1", "recover jobs/seed-1 --output recovered"]
)
def test_reading_command_executes_no_code(sweep_directory, tmp_path, command):
    assert not executes_code(sweep_directory, tmp_path, *command.split())


def test_verify_executes_the_strategy(sweep_directory, tmp_path):
    assert executes_code(sweep_directory, tmp_path, "verify", "jobs/seed-1")
