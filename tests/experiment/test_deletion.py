"""A command deletes only files that orbitsplit wrote, and none after a job has started."""

import errno
import shutil

import pytest
from tests.experiment.releases import OPTIONS, SCENARIO_PATH, resume_run, resume_sweep
from tests.experiment.test_scheduler import ScriptedExecutor

from orbitsplit import InputError, run_job, run_sweep
from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep import job_reuse, launcher
from orbitsplit.records.ownership import list_entries

USER_FILE_NAMES = (
    ".git/HEAD",
    ".git/.index.1.tmp",
    ".notes.md.12.tmp",
    "notes.md",
    "checkpoints/fine-tuned.pt",
    "checkpoints/best/model.pt",
    "history/export.jsonl",
    "nodes/README",
    "figures/own.png",
    "versions/000001.onnx",
)


def write_files(directory, names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(name)


def list_missing_files(directory, names):
    return [name for name in names if not (directory / name).is_file()]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_failed_copy_of_a_job_keeps_the_sweep(tmp_path, monkeypatch):
    def fail_sync(directory):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(job_reuse, "sync_tree", fail_sync)
    tables = '[grid]\n"energy.battery_wh" = [5, 6]\n'
    with pytest.raises(JobError, match="No space left"):
        resume_sweep(tmp_path / "sweep", tables=tables)
    assert len(list(tmp_path.glob("sweep/jobs/*/summary.json"))) == 1
    monkeypatch.undo()
    assert resume_sweep(tmp_path / "sweep", tables=tables).verdict.passed


@pytest.mark.parametrize("is_sweep", [False, True])
def test_input_error_of_a_callback_keeps_the_results(tmp_path, is_sweep):
    def raise_at_the_end(jobs):
        if jobs[0].state == "ended":
            raise InputError("from the callback")

    sweep_path = tmp_path / "sweep.toml"
    sweep_path.write_text(f'base = "{SCENARIO_PATH}"\n[grid]\nseed = [1]\n')
    launch, path = (run_sweep, sweep_path) if is_sweep else (run_job, SCENARIO_PATH)
    with pytest.raises(InputError, match="from the callback"):
        launch(path, tmp_path / "output", progress_callback=raise_at_the_end, **OPTIONS)
    assert len(list(tmp_path.glob("output/**/summary.json"))) == 1


@pytest.mark.parametrize("name", ["versions/000001.json", "checkpoints/copy/000000000000001.state"])
def test_refusal_by_a_later_worker_keeps_the_run(tmp_path, monkeypatch, name):
    def execute_task(task, directory, task_count):
        write_files(directory, [name])
        return "invalid_input"

    executor = ScriptedExecutor(execute_task)
    monkeypatch.setattr(launcher, "enter_executor", lambda *_: executor)
    assert run_job(SCENARIO_PATH, tmp_path / "run", **OPTIONS).summary["status"] == "failed"
    assert (tmp_path / "run" / name).exists()


def test_refusal_keeps_a_file_that_appeared_in_the_new_directory(tmp_path):
    source = f"open({str(tmp_path / 'run/factory.log')!r}, 'w').close()\n"
    (tmp_path / "model.py").write_text(source)
    with pytest.raises(InputError, match="missing"):
        resume_run(tmp_path / "run", {"model.factory": f"{tmp_path}/model.py:missing"})
    assert [path.name for path in (tmp_path / "run").iterdir()] == ["factory.log"]


@pytest.mark.parametrize("content", ['{"sample_rate_hz": 48000}', "", "[]"])
def test_inputs_of_another_program_do_not_make_a_run(tmp_path, content):
    write_files(tmp_path, ["notes.md", "metrics.csv"])
    (tmp_path / "inputs.json").write_text(content)
    files = read_files(tmp_path)
    with pytest.raises(InputError, match="it is not a run directory"):
        resume_run(tmp_path)
    assert read_files(tmp_path) == files


def test_copied_inputs_do_not_make_a_run(tmp_path):
    write_files(tmp_path / "analysis", ["scenario.toml", "metrics.csv"])
    shutil.copy(resume_run(tmp_path / "run").path / "inputs.json", tmp_path / "analysis")
    files = read_files(tmp_path / "analysis")
    with pytest.raises(InputError, match="it is not a run directory"):
        resume_run(tmp_path / "analysis")
    assert read_files(tmp_path / "analysis") == files


def test_sweep_file_of_another_program_does_not_make_a_sweep(tmp_path):
    write_files(tmp_path / "sweep", ["results.csv"])
    (tmp_path / "sweep/sweep.json").write_text('{"jobs": {}}')
    files = read_files(tmp_path / "sweep")
    with pytest.raises(InputError, match="it is not a sweep"):
        resume_sweep(tmp_path / "sweep")
    assert read_files(tmp_path / "sweep") == files


def test_extension_keeps_the_users_files(tmp_path):
    directory = resume_run(tmp_path / "run").path
    write_files(directory, USER_FILE_NAMES)
    assert resume_run(directory, {"stop.max_versions": 6}).verdict.passed
    assert list_missing_files(directory, USER_FILE_NAMES) == []


def test_job_that_starts_again_keeps_the_users_files(tmp_path):
    directory = tmp_path / "sweep/jobs/seed-1"
    resume_sweep(tmp_path / "sweep")
    shutil.rmtree(directory)
    write_files(directory, USER_FILE_NAMES)
    assert resume_sweep(tmp_path / "sweep").verdict.passed
    assert list_missing_files(directory, USER_FILE_NAMES) == []


@pytest.mark.parametrize("has_versions", [True, False])
def test_changed_job_moves_its_records_or_their_copy_to_superseded(tmp_path, has_versions):
    directory = resume_sweep(tmp_path / "sweep").jobs[0].directory
    (directory / "summary.json").unlink()
    name = "versions/000001.json" if has_versions else "checkpoints/copy/000000000000001.state"
    if not has_versions:
        for parent in ("versions", "audit"):
            shutil.rmtree(directory / parent)
        write_files(directory, [name])
    write_files(directory, ["notes.md"])
    assert resume_sweep(tmp_path / "sweep", {"training.learning_rate": 0.01}).verdict.passed
    assert list_missing_files(directory, ["notes.md", f"superseded/1/{name}"]) == []


def test_every_file_of_a_job_is_known_as_its_own(tmp_path):
    fault = {"at_s": 300, "targets": ["aggregator"], "disk": "old", "duration_s": 60}
    overrides = {"record.payloads": True, "runtime.checkpoint_interval_s": 0.01, "faults": [fault]}
    run = run_job(SCENARIO_PATH, tmp_path, overrides=overrides, process_limit=1)
    expected_names = [".orbitsplit-lock", "inputs.json", "scenario.toml"]
    assert sorted(list_entries(run.path).foreign) == expected_names
