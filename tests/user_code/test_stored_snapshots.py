"""Every later use of a run has the files that the run had."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    extend_study,
    format_model,
    format_strategy,
    get_digest,
    get_loss,
    get_merge_result,
    list_input_names,
    run_study,
    sweep_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, evaluate_run, export_run, run_job, verify_run
from orbitsplit.records.files import hash_file

GAIN = "float(Path('gain.txt').read_text())"
FILES = {
    "strategy.py": format_strategy(f"from scales import SCALE\nGAIN = SCALE * {GAIN}"),
    "scales.py": "SCALE = 0.9",
    "gain.txt": "1.1",
    "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]',
}
EDITS = {"strategy.py": format_strategy(gain="2"), "scales.py": "SCALE = 2", "gain.txt": "2"}
LONGER = {"stop.max_versions": 3}
FORKED = LONGER | {"training.learning_rate": 0.01}


@pytest.fixture
def study(tmp_path):
    return write_study(tmp_path / "study", STRATEGY_SETTINGS, FILES)


@pytest.fixture(scope="module")
def expected_digest(tmp_path_factory):
    study = write_study(tmp_path_factory.mktemp("reference"), STRATEGY_SETTINGS, FILES)
    return get_digest(run_study(study, overrides=LONGER))


def test_run_extends_and_verifies_after_its_study_is_deleted(study, tmp_path, expected_digest):
    run = run_study(study, tmp_path / "run")
    shutil.rmtree(study)
    options = {"overrides": LONGER, "resume": True, "process_limit": 1, "report": False}
    with pytest.raises(InputError, match="no such file"):
        run_job(run.path / "scenario.toml", run, **options)
    run = run_job(run.path / "scenario.toml", run, use_snapshot=True, **options)
    assert get_digest(run) == expected_digest
    assert get_merge_result(verify_run(run)) == "kept"


def test_run_that_was_moved_with_its_data_alone_extends(study, tmp_path):
    images, labels = np.random.default_rng(0).random((160, 12, 12)), np.arange(160) % 4
    arrays = {"images": images, "labels": labels}
    np.savez(
        study / "calls.npz",
        **{f"{split}_{name}": arrays[name] for split in ("train", "test") for name in arrays},
    )
    write_study(study, f'{STRATEGY_SETTINGS}data.path = "calls.npz"', {})
    expected = get_digest(run_study(study, "reference", overrides=LONGER))
    run_study(study)
    for name in ("run", "calls.npz"):
        os.renames(study / name, tmp_path / "archive" / name)
    shutil.rmtree(study)
    run, options = tmp_path / "archive/run", {"resume": True, "process_limit": 1, "report": False}
    run = run_job(run / "scenario.toml", run, overrides=LONGER, use_snapshot=True, **options)
    assert get_digest(run) == expected


@pytest.mark.parametrize("name", EDITS)
def test_edit_in_a_moved_study_is_named(study, name, expected_digest):
    run_study(study)
    study = write_files(study.rename(study.with_name("moved")), {name: EDITS[name]})
    with pytest.raises(InputError, match=name):
        extend_study(study)
    assert get_digest(extend_study(study, use_snapshot=True)) == expected_digest
    write_files(study, FILES)
    run = extend_study(study, max_versions=4)
    assert get_merge_result(run.verdict) == "kept" and run.summary["external_files"] == []


def test_own_scenario_of_a_run_names_its_moved_study(study, expected_digest):
    run_study(study, overrides=LONGER)
    study = study.rename(study.with_name("moved"))
    run = run_job(study / "run/scenario.toml", study / "again", process_limit=1, report=False)
    assert get_digest(run) == expected_digest


def test_own_scenario_extends_after_a_move_and_an_edit_of_one_factory(study):
    source = "class Algorithm:\n    def correct_change(self, change, context): return change"
    write_files(study, {"algorithm.py": source})
    run_study(study, overrides={"training.algorithm_factory": f"{study}/algorithm.py:Algorithm"})
    run = write_files(study.rename(study.with_name("moved")), {"algorithm.py": ""}) / "run"
    options = {"overrides": LONGER, "resume": True, "process_limit": 1, "report": False}
    assert get_digest(run_job(run / "scenario.toml", run, use_snapshot=True, **options))


@pytest.mark.parametrize("deleted_name", ["strategy.py", "first.py"])
def test_moved_fork_extends_without_the_file_of_an_earlier_phase(study, deleted_name):
    source = "class Algorithm:\n    def correct_change(self, change, context): return change"
    write_files(study, {"first.py": source, "second.py": source + " # second"})
    first, second = (
        {"training.algorithm_factory": f"{study}/{name}.py:Algorithm"}
        for name in ("first", "second")
    )
    run_study(study, "fork", fork=run_study(study, overrides=first), at_version=1, overrides=second)
    run = study.rename(study.with_name("moved")) / "fork"
    (run.parent / deleted_name).unlink()
    options = {"overrides": LONGER, "resume": True, "process_limit": 1, "report": False}
    assert get_digest(run_job(run / "scenario.toml", run, use_snapshot=True, **options))


@pytest.mark.parametrize("name", EDITS)
def test_fork_has_the_files_of_its_source(study, name):
    options = {"fork": run_study(study), "at_version": 1, "overrides": FORKED}
    expected = get_digest(run_study(study, "reference", **options))
    write_files(study, {name: EDITS[name]})
    with pytest.raises(InputError, match=name):
        run_study(study, "fork", **options)
    run = run_study(study, "fork", use_snapshot=True, **options)
    shutil.rmtree(study / "run")
    assert get_digest(run) == expected and get_merge_result(verify_run(run)) == "kept"


@pytest.mark.parametrize("name", EDITS)
def test_added_job_of_a_sweep_gets_the_stored_files(study, name):
    options = {"overrides": ["grid.seed=[1, 2]"]}
    expected = [row["final_digest"] for row in sweep_study(study, "reference", **options).rows]
    sweep_study(study)
    write_files(study, {name: EDITS[name]})
    with pytest.raises(InputError, match=name):
        sweep_study(study, **options)
    result = sweep_study(study, use_snapshot=True, **options)
    assert [row["final_digest"] for row in result.rows] == expected


def test_file_that_only_an_extension_opens_must_have_its_hash(study):
    write_files(study, {"strategy.py": format_strategy(gain=f"(summary.version < 5 or {GAIN})")})
    for name in ("run", "unedited"):
        assert list_input_names(run_study(study, name)) == ["strategy.py"]
    assert "gain.txt" in list_input_names(extend_study(study, "unedited", max_versions=6))
    write_files(study, {"gain.txt": "2"})
    summary = extend_study(study, max_versions=6).summary
    assert summary["status"] == "failed" and "gain.txt" in summary["reason"]
    expected = get_digest(run_study(study, "reference", overrides={"stop.max_versions": 6}))
    assert get_digest(extend_study(study, max_versions=6)) == expected


def test_run_is_extended_from_within_its_directory(study, monkeypatch, expected_digest):
    (study / "run").mkdir()
    monkeypatch.chdir(study / "run")
    header = "try:\n    import absent_module\nexcept ImportError:\n    pass\n"
    run_study(write_files(study, {"strategy.py": header + FILES["strategy.py"]}))
    assert get_digest(extend_study(study)) == expected_digest


def test_run_is_verified_by_a_relative_path(study, monkeypatch):
    monkeypatch.chdir(run_study(study).path.parent)
    assert get_merge_result(verify_run("run")) == "kept"


def test_input_that_a_new_snapshot_would_omit_is_taken_from_the_run(study, expected_digest):
    run, exclusion = run_study(study), {"files.exclude": ["gain.txt"]}
    assert get_digest(
        run_study(study, "fork", fork=run, at_version=1, overrides=FORKED | exclusion)
    )
    assert get_digest(extend_study(study, overrides=exclusion)) == expected_digest


def test_linked_copy_keeps_its_record_of_inputs(study):
    write_files(study, {"strategy.py": format_strategy(gain=f"(summary.version < 5 or {GAIN})")})
    backup = shutil.copytree(run_study(study), study / "backup", copy_function=os.link)
    assert "gain.txt" in list_input_names(extend_study(study, max_versions=6))
    assert list_input_names(backup) == ["strategy.py"]


def test_model_is_used_without_its_study_and_other_threads_keep_their_directory(tmp_path):
    header = "import orbitsplit\nreport = lambda: getattr(orbitsplit, 'report_call', int)()"
    files = {"model.py": format_model(header, "report()", GAIN), "gain.txt": "2"}
    run = run_study(write_study(tmp_path / "study", MODEL_SETTINGS, files), tmp_path / "run")
    shutil.rmtree(tmp_path / "study")
    directories = set()
    with ThreadPoolExecutor(1) as threads, pytest.MonkeyPatch.context() as patch:
        threads.submit(int).result()

        def report_call():
            directories.add(threads.submit(os.getcwd).result())

        patch.setattr("orbitsplit.report_call", report_call, raising=False)
        assert evaluate_run(run)["loss"] == pytest.approx(get_loss(run), abs=1e-5)
    assert directories == {os.getcwd()}
    assert export_run(run, tmp_path / "onnx")


def test_run_without_a_snapshot_uses_the_study_and_gains_one(study, expected_digest):
    """Its records are those of format 4."""
    run = run_study(study)
    shutil.rmtree(run.path / "snapshot")
    row = {"key": "opened(strategy.factory:gain.txt)", "sha256": hash_file(study / "gain.txt")}
    (run.path / "opened-files.jsonl").write_text(json.dumps(row))
    assert get_merge_result(verify_run(run)) == "kept"
    write_files(study, {"gain.txt": "2"})
    assert get_merge_result(verify_run(run)) == "partial"
    with pytest.raises(InputError, match=r"gain\.txt"):
        extend_study(study, use_snapshot=True)
    write_files(study, FILES)
    assert get_digest(extend_study(study)) == expected_digest
    write_files(study, EDITS)
    assert get_merge_result(verify_run(run)) == "kept"
