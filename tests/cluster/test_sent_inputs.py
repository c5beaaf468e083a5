"""A worker runs the launcher's code and files, and none of its own."""

import json
import os
from pathlib import Path

import pytest
from tests.cluster.test_data_directories import create_sender
from tests.experiment.studies import format_strategy, run_study, write_files, write_study

from orbitsplit import InputError, load_run, load_scenario
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.sweep.cluster.inputs import InputFile, relocate_inputs
from orbitsplit.records.files import hash_file

HEADER = """
    import importlib, os, sys
    from . import constants
    import scales
    sys.path.insert(0, "{shared}")
    try:
        from local_settings import OFFSET
    except ImportError:
        OFFSET = 0
    GAIN = (
        OFFSET
        + constants.GAIN * scales.GAIN
        * importlib.import_module("vend" + "ored").GAIN
        * float(Path(__file__).with_name("gain.txt").read_text())
        * float(open("gain.txt").read())
        * (float(open("{shared}/gain.txt").read()) if os.path.exists("{shared}/gain.txt") else 1)
    )
    """


def test_worker_gets_every_file_that_a_factory_reads(cluster, tmp_path, monkeypatch):
    shared = write_files(tmp_path / "shared", {"gain.txt": "0.9", "vendored.py": "GAIN = 0.8"})
    files = {
        "library/__init__.py": "",
        "library/rules.py": format_strategy(HEADER.format(shared=shared)),
        "library/constants.py": "GAIN = 0.7",
        "library/gain.txt": "1.1",
        "scales.py": "GAIN = 1.2",
        "gain.txt": "1.3",
        "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]',
    }
    settings = 'strategy.factory = "library.rules:Strategy"\nfiles.external = ["../shared"]'
    study = write_study(tmp_path / "study", settings, files)
    monkeypatch.chdir(study)
    expected = run_study(study).summary["final_digest"]
    stale_files = {"scales.py": "GAIN = 5", "local_settings.py": "OFFSET = 1", "gain.txt": "5"}
    write_files(cluster.directory, stale_files)  # the workers' working directory
    launcher = cluster.start_command("sweep", "sweep.toml", "--output=out", "--processes=1")
    assert launcher.wait() == 0
    run = load_run(study / "out/jobs/seed-1")
    assert run.summary["final_digest"] == expected
    checks = json.loads((run.path / "verdict.json").read_text())["checks"]
    assert [check["omissions"] for check in checks if check["promise"] == "P2"] == [[]]


def test_linked_module_finds_the_files_beside_its_target(cluster, tmp_path):
    module = "import pathlib\nGAIN = float(pathlib.Path(__file__).resolve().with_name('gain').read_text())"
    shared = write_files(tmp_path / "shared", {"gains.py": module, "gain": "0.5"})
    files = {
        "strategy.py": format_strategy("from gains import GAIN"),
        "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]',
    }
    study = write_study(tmp_path / "study", 'strategy.factory = "strategy.py:Strategy"', files)
    (study / "gains.py").symlink_to(shared / "gains.py")
    launcher = cluster.start_command(
        "sweep", "sweep.toml", "--output=out", "--processes=1", cwd=study
    )
    assert launcher.wait() == 0
    assert (
        load_run(study / "out/jobs/seed-1").summary["final_digest"]
        == run_study(study).summary["final_digest"]
    )


def test_edited_file_is_sent_with_its_recorded_content_or_not_at_all(tmp_path, monkeypatch):
    def send_file(worker_name, cache_directory):
        sender, _ = create_sender(tmp_path / worker_name, monkeypatch)
        (path,) = sender.send_files(files, cache_directory).values()
        return Path(path).read_bytes()

    write_study(tmp_path, 'data.path = "calls.npz"', {"calls.npz": "first"})
    scenario = load_scenario(tmp_path / "scenario.toml")
    files = relocate_inputs(scenario, describe_inputs(scenario)).files
    assert send_file("worker-1", tmp_path) == b"first"
    write_files(tmp_path, {"calls.npz": "second"})
    assert send_file("worker-2", tmp_path) == b"first"
    with pytest.raises(InputError, match=r"calls\.npz is absent or has changed"):
        send_file("worker-3", tmp_path / "another-command")
    write_files(tmp_path, {"calls.npz": "first"})
    next(tmp_path.glob("inputs/*")).write_text("a damaged copy")
    assert send_file("worker-4", tmp_path) == b"first"


@pytest.mark.parametrize("key", ["data.path", ""])
def test_blocks_of_all_workers_fit_one_limit(tmp_path, monkeypatch, key):
    (path := tmp_path / "weights").write_bytes(content := os.urandom(5 << 20))
    sender, blocks = create_sender(tmp_path / "worker", monkeypatch, worker_count=32)
    sender.send_files({"../inputs/weights": InputFile(key, path, hash_file(path))}, tmp_path)
    assert b"".join(blocks) == content
    assert 32 * max(map(len, blocks)) <= 64 << 20
