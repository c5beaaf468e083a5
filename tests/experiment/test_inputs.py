"""The description of a job's inputs, which a rerun must match."""

import json
import os

import pytest
from tests.record_edits import read_embedded_json

from orbitsplit import InputError, load_scenario, run_job, run_sweep
from orbitsplit.experiment.job.inputs import describe_inputs, require_same_inputs
from orbitsplit.user_code.imports import list_source_files


def test_change_in_an_imported_module_is_detected(tmp_path):
    (tmp_path / "model.py").write_text("import numpy\nfrom layers import create_model\n")
    (tmp_path / "layers.py").write_text("WIDTH = 8\n")
    (tmp_path / "numpy").mkdir()  # The installed package shadows this directory.
    scenario = load_scenario(None, {"model.factory": f"{tmp_path}/model.py:create_model"})
    recorded = describe_inputs(scenario)
    for name in ("unused.py", "numpy/setup.py"):
        (tmp_path / name).write_text("")
    assert describe_inputs(scenario) == recorded

    (tmp_path / "layers.py").write_text("WIDTH = 16\n")
    with pytest.raises(InputError, match=r"the module layers\.py of model\.factory = .* changed"):
        require_same_inputs(recorded, describe_inputs(scenario), "run")


RELAYS_CSV = "relay,region,latitude_deg,longitude_deg\n0,north,35,20\n1,north,35.1,20\n"
SELECTOR_SOURCE = "import lab_helpers\n\ndef create_selector():\n    pass\n"


@pytest.mark.parametrize(
    ("source", "changed_name"),
    [
        ("lab_selector", "lab_selector.py"),
        ("lab_selector", "library/lab_helpers/weights.py"),
        ("lab_selector.py", "library/lab_helpers/weights.py"),
        ("lab_helpers.weights", "library/lab_helpers/__init__.py"),
    ],
)
def test_change_in_code_on_the_import_path_is_detected(tmp_path, monkeypatch, source, changed_name):
    (tmp_path / "library/lab_helpers").mkdir(parents=True)
    for name in ("__init__.py", "weights.py"):
        (tmp_path / "library/lab_helpers" / name).write_text("")
    (tmp_path / "lab_selector.py").write_text(SELECTOR_SOURCE)
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path / "library")
    scenario = load_scenario(None, {"training.selector_factory": f"{source}:create_selector"})
    recorded = describe_inputs(scenario)
    with (tmp_path / changed_name).open("a") as stream:
        stream.write("SCALE = 2\n")
    with pytest.raises(InputError, match=rf"{os.path.basename(changed_name)} of .* has changed"):
        require_same_inputs(recorded, describe_inputs(scenario), "run")


def test_installed_library_outside_site_packages_is_not_an_input(tmp_path, monkeypatch):
    installed_names = ["lab_package/__init__.py", "lab_namespace/layers.py", "lab_module.py"]
    for name in [*installed_names, "lab_weights.py", "lab-1.0.dist-info/RECORD"]:
        (tmp_path / "target" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "target" / name).touch()
    record = "".join(f"{name},sha256=,0\n" for name in installed_names)
    (tmp_path / "target/lab-1.0.dist-info/RECORD").write_text(record)
    (tmp_path / "model.py").write_text("import lab_package, lab_namespace, lab_module, lab_weights")
    monkeypatch.syspath_prepend(tmp_path / "target")
    assert set(list_source_files(str(tmp_path / "model.py"))) == {"model.py", "lab_weights.py"}


def test_moved_factory_is_the_same_input_but_another_function_is_not(tmp_path):
    def describe_factory(directory_name, function_name):
        (tmp_path / directory_name).mkdir(exist_ok=True)
        (tmp_path / directory_name / "model.py").write_text("")
        factory = f"{tmp_path}/{directory_name}/model.py:{function_name}"
        return describe_inputs(load_scenario(None, {"model.factory": factory}))

    require_same_inputs(describe_factory("old", "small"), describe_factory("new", "small"), "run")
    with pytest.raises(InputError, match=r"model\.factory was .*small.* and is now .*large"):
        require_same_inputs(describe_factory("old", "small"), describe_factory("old", "large"), "")


@pytest.fixture
def study_directory(tmp_path, repository_directory):
    directory = tmp_path / "study"
    directory.mkdir()
    (directory / "relays.csv").write_text(RELAYS_CSV)
    (directory / "scenario.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n'
        'fleet.relays_path = "relays.csv"\nstop.max_versions = 1\n'
        'fleet.regions = [{name = "north", latitude_deg = 35, longitude_deg = 20}]\n'
    )
    (directory / "sweep.toml").write_text('base = "scenario.toml"\ngrid.seed = [1, 2]\n')
    return directory


def run_study(directory, **options):
    return run_sweep(directory / "sweep.toml", directory / "out", process_limit=1, **options)


def test_renamed_study_continues(study_directory):
    run_study(study_directory, report=False)
    summary_time_ns = (study_directory / "out/jobs/seed-1/summary.json").stat().st_mtime_ns
    directory = study_directory.rename(study_directory.with_name("renamed"))
    result = run_study(directory, overrides=["grid.seed=[1, 2, 3]"])
    assert [row["status"] for row in result.rows] == ["finished"] * 3
    assert result.verdict.passed
    assert (directory / "out/jobs/seed-1/summary.json").stat().st_mtime_ns == summary_time_ns


def test_renamed_run_resumes_although_it_predates_a_key(study_directory):
    run_job(study_directory / "scenario.toml", study_directory / "run", report=False)
    (study_directory / "run/summary.json").unlink()
    inputs = read_embedded_json(study_directory / "run/inputs.json")
    del inputs["runtime.hang_timeout_s"]
    (study_directory / "run/inputs.json").write_text(json.dumps(inputs))
    directory = study_directory.rename(study_directory.with_name("renamed"))
    run = run_job(directory / "scenario.toml", directory / "run", resume=True, report=False)
    assert run.summary["status"] == "finished"


def test_input_rewritten_during_a_sweep_is_in_no_result(study_directory):
    relays_path = study_directory / "relays.csv"
    options = {"overrides": [f"grid.seed={list(range(4))}"], "report": False}
    rewrites = []

    def rewrite_relays(jobs):
        if not rewrites and any(job.state == "running" for job in jobs):
            rewrites.append(relays_path.write_text(RELAYS_CSV + "2,north,35.2,20\n"))

    result = run_study(study_directory, progress_callback=rewrite_relays, **options)
    assert [row["status"] for row in result.rows] == ["failed"] * 4
    assert all("fleet.relays_path" in row["reason"] for row in result.rows)

    relays_path.write_text(RELAYS_CSV)
    result = run_study(study_directory, **options)
    assert [row["status"] for row in result.rows] == ["finished"] * 4
    for job in result.jobs:
        assert json.loads((job.directory / "run.json").read_text())["relay_count"] == 2
