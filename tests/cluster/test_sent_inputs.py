"""A worker runs the launcher's code and files, and none of its own."""

import json

import pytest
from tests.experiment.studies import format_strategy, run_study, write_files, write_study

from orbitsplit import InputError, load_run, load_scenario
from orbitsplit.experiment.inputs import describe_inputs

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


def test_edited_file_is_sent_with_its_recorded_content_or_not_at_all(tmp_path):
    from orbitsplit.experiment.cluster.inputs import read_input, relocate_inputs

    write_study(tmp_path, 'data.path = "calls.npz"', {"calls.npz": "first"})
    scenario = load_scenario(tmp_path / "scenario.toml")
    (file,) = relocate_inputs(scenario, describe_inputs(scenario)).files.values()
    assert read_input(file, tmp_path) == b"first"
    write_files(tmp_path, {"calls.npz": "second"})
    assert read_input(file, tmp_path) == b"first"
    with pytest.raises(InputError, match=r"calls\.npz is absent or has changed"):
        read_input(file, tmp_path / "another-command")
