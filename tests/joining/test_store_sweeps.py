"""`sweep --store` and `worker`, on a store in a directory."""

import csv
import os
import shutil
import signal

import numpy as np
import pytest
from tests.cluster.loopback import patch_environment
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    format_strategy,
    list_artifacts,
    read_artifact_words,
    write_files,
)
from tests.experiment.test_checksums import flip_bit
from tests.experiment.test_former_inputs import ARRAYS, write_data_scenario
from tests.joining.conftest import read_digests
from tests.joining.test_commands import NO_CHECKPOINTS
from tests.joining.test_only_copy import FAILING_STRATEGY

from orbitsplit import InputError, load_run, read_status, run_job, run_worker, verify_run
from orbitsplit.errors import ClusterTimeoutError

NO_WORKER = "runtime.cluster_timeout_s=1"


def start_submitter(study, *options):
    return study.start_command(f"--store={study.store}", *options, join=False)


def install_results(study, name="output", **options):
    return study.run_sweep(name, join=False, store=study.store, **options)


def submit_jobs(study, **options):
    def interrupt_command(_):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        install_results(study, progress_callback=interrupt_command, **options)


def run_store_sweep(study, **options):
    submit_jobs(study, **options)
    run_worker(study.store)
    return install_results(study, **options)


def test_worker_needs_only_the_store_and_any_command_installs_the_results(study):
    directory = study.directory / "study"
    source = format_strategy('GAIN = float(Path("gain.txt").read_text()); Path("note.txt").touch()')
    write_files(directory, {"strategy.py": source, "gain.txt": "0.5"})
    np.savez(directory / "data.npz", **ARRAYS)
    scenario_name, study.path = write_data_scenario(directory).name, directory / "sweep.toml"
    study.path.write_text(
        f'base = "{scenario_name}"\nstop.max_versions = 2\ngrid.seed = [1, 2]\n{STRATEGY_SETTINGS}'
    )
    submit_jobs(study)
    assert read_status(study.store)["jobs"]["seed-1"]["waiting_for"] == "a worker; none is running"
    moved = directory.rename(study.directory / "moved")
    study.start_worker().expect_exit(0)
    status = read_status(str(study.store))
    assert (status["state"], status["jobs"]["seed-2"]["version"]) == ("finished", 2)
    study.path = moved / "sweep.toml"
    for name in ("other", "output"):
        assert install_results(study, name).verdict.passed
    job_directory = study.output / "jobs/seed-1"
    assert load_run(job_directory).settings["data"]["path"] == str(moved / "data.npz")
    assert list(job_directory.glob("artifacts/*/*/note.txt")) and verify_run(job_directory).passed
    assert [job.continuation.action for job in study.run_sweep(join=False).jobs] == ["keep"] * 2
    assert len(study.read_entries("claimed")) == 2
    assert (study.store / "private").stat().st_mode & 0o077 == 0
    study.assert_undisturbed_result()
    (moved / "gain.txt").write_text("1")
    with pytest.raises(InputError, match=r"gain\.txt"):
        install_results(study, "edited")


def test_job_continues_after_the_loss_of_its_worker_and_of_the_submitter(study, version_gate):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 30, STRATEGY_SETTINGS + NO_CHECKPOINTS)
    version_gate.allow_versions(3)
    worker = study.start_worker(environment=version_gate.environment)  # before the submission
    submitter = start_submitter(study)

    def read_job():
        is_started = (study.output / "sweep.json").exists()
        return read_status(study.output)["jobs"]["seed-1"] if is_started else {}

    submitter.wait_until(lambda: read_job().get("version") == 3)
    assert read_job()["state"] == "running" and read_job()["machines"]
    submitter.process.kill()
    version_gate.allow_versions(20)
    worker.process.send_signal(signal.SIGTERM)
    worker.expect_exit(130)
    job = read_status(study.store)["jobs"]["seed-1"]
    assert job["state"] == "interrupted" and job["version"] >= 3
    submitter, worker = start_submitter(study), study.start_worker()
    assert "Jobs: 1 finished" in submitter.expect_exit(0).stdout
    worker.expect_exit(0)
    words = read_artifact_words(study.output, "versions.log")
    assert set(words) >= set(map(str, range(1, 31)))
    paths = list_artifacts(study.output, "versions.log")
    assert ["2" in path.read_text().split() for path in paths] == [True, False]
    assert not study.list_checkpoints()
    study.assert_undisturbed_result()


def test_sweep_is_extended_from_the_output_directory_and_from_the_store(study):
    study.write_sweep([1], 2)
    study.run_sweep(join=False)
    (notes_path := study.output / "jobs/seed-1/notes.txt").write_text("mine")
    for seeds, version_count in (([1], 3), ([1, 2], 5)):
        study.write_sweep(seeds, version_count)
        result = run_store_sweep(study)
        assert [row["version_count"] for row in result.rows] == [version_count] * len(seeds)
    assert result.verdict.passed and notes_path.read_text() == "mine"
    study.assert_undisturbed_result()
    for setting in ("training.batch_size=2", "stop.max_versions=3"):
        with pytest.raises(
            InputError, match=rf"job seed-\d of .*store .*{setting.partition('=')[0]}"
        ):
            install_results(study, "other", overrides=[setting])
    assert read_status(study.store)["state"] == "finished"


def test_running_job_gets_another_limit_and_repeats_nothing(study, version_gate):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 20, STRATEGY_SETTINGS + NO_CHECKPOINTS)
    submit_jobs(study)
    version_gate.allow_versions(3)
    worker = study.start_worker(environment=version_gate.environment)
    worker.wait_until(version_gate.blocked_path.exists)
    study.write_sweep([1], 21, STRATEGY_SETTINGS + NO_CHECKPOINTS)
    submit_jobs(study)
    version_gate.advance_until(lambda: study.read_entries("released"), range(4, 20), 80)
    version_gate.allow_versions()
    assert install_results(study).rows[0]["version_count"] == 21
    worker.expect_exit(0)
    paths = list_artifacts(study.output, "versions.log")
    assert ["2" in path.read_text().split() for path in paths] == [True, False]
    study.assert_undisturbed_result()


def test_failure_stands_until_the_job_changes(study, monkeypatch):
    write_files(study.directory, {"strategy.py": FAILING_STRATEGY})
    study.write_sweep([1], 2, f"{STRATEGY_SETTINGS}grid.energy.transmit_nj_per_bit = [10, 20]\n")
    submit_jobs(study)
    study.start_worker(environment={"FAILING_VERSION": "2"}).expect_exit(0)
    for _ in range(2):
        assert "Jobs: 2 failed" in start_submitter(study).expect_exit(1).stdout
    assert "ZeroDivisionError" in (study.output / "results.csv").read_text()
    (study.directory / "strategy.py").write_text(format_strategy("", "1"))
    assert [row["status"] for row in run_store_sweep(study).rows] == ["finished"] * 2
    assert len(study.read_entries("published")) == 2


def test_incomplete_job_is_submitted_again_with_an_edited_file(study):
    source = format_strategy('GAIN = float(Path("gain.txt").read_text())')
    study.write_sweep([1], 1, STRATEGY_SETTINGS)
    for gain in ("0.5", "1"):
        write_files(study.directory, {"strategy.py": source, "gain.txt": gain})
        submit_jobs(study)
    assert run_store_sweep(study).verdict.passed and len(study.read_entries("limitchanged")) == 1
    study.assert_undisturbed_result()


def test_damaged_result_runs_again(study):
    study.write_sweep([1], 2)
    submit_jobs(study, verify=False)
    run_worker(study.store)
    flip_bit(max(study.store.glob("jobs/*/*/packs/*"), key=os.path.getsize))
    with pytest.raises(ClusterTimeoutError, match="no worker"):
        install_results(study, overrides=[NO_WORKER])
    assert not list(study.output.glob("jobs/*"))
    assert run_store_sweep(study).verdict.passed  # The worker has computed no verdict.
    digests = read_digests(study.output)
    shutil.rmtree(study.output / "jobs/seed-1")
    install_results(study)
    assert read_digests(study.output) == digests
    study.assert_undisturbed_result()


@pytest.mark.parametrize("pattern", ["submissions/*", "snapshots/*.packs/*"])
def test_damaged_input_is_submitted_again(study, pattern):
    write_files(study.directory, {"strategy.py": format_strategy("", "1")})
    study.write_sweep([1], 1, STRATEGY_SETTINGS)
    submit_jobs(study)
    next(study.store.glob(f"private/{pattern}")).unlink()
    worker = study.start_worker()
    worker.wait_until(lambda: study.read_entries("submissionrejected"))
    assert install_results(study).verdict.passed
    worker.expect_exit(0)


def test_submitter_without_a_worker_is_retryable(study):
    study.write_sweep([1], 1)
    assert (
        "has had no worker" in start_submitter(study, f"--set={NO_WORKER}").expect_exit(75).stderr
    )


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("output/store", "overlaps"),
        (".", "overlaps"),
        ("full", "not empty"),
        ("full/notes.txt", "not a directory"),
        ("open", "any user"),
    ],
)
def test_unsuitable_location_is_refused(study, name, message):
    study.write_sweep([1], 1)
    write_files(study.directory, {"full/notes.txt": "mine"})
    (study.directory / "open").mkdir()
    (study.directory / "open").chmod(0o777)
    study.store = study.directory / name
    with pytest.raises(InputError, match=message):
        install_results(study)
    assert not study.output.exists()
    with pytest.raises(InputError, match="not the store of a sweep"):
        run_worker(study.directory / "full")


@pytest.mark.parametrize(
    "arguments",
    [
        ["run", "scenario.toml"],
        ["sweep", "sweep.toml"],
        ["recover", "run"],
        ["export", "run"],
        ["predict", "run", "audio"],
        ["import-audio", "audio"],
        ["export-contacts", "scenario.toml"],
    ],
    ids=min,
)
def test_output_that_is_a_url_is_refused(start_command, arguments):
    assert "--store" in start_command(*arguments, "--output=s3://bucket/week").expect_exit(2).stderr


def test_python_refuses_an_output_that_is_a_url():
    with pytest.raises(InputError, match="--store"):
        run_job("scenario.toml", "gs://bucket/week")


def test_interrupted_local_sweep_has_no_running_row(study):
    def interrupt_command(jobs):
        if jobs[0].state == "running":
            raise KeyboardInterrupt

    study.write_sweep([1], 1000)
    with pytest.raises(KeyboardInterrupt):
        study.run_sweep(join=False, progress_callback=interrupt_command)
    with (study.output / "results.csv").open(newline="") as stream:
        assert [row["status"] for row in csv.DictReader(stream)] == ["interrupted"]


BLOCKED_STORE = """
import os, sys, time

def block_request(event, arguments):
    while event == "open" and str(arguments[0]).startswith({store!r}) and os.path.exists({flag!r}):
        time.sleep(0.05)

sys.addaudithook(block_request)
from orbitsplit.backends import termination
termination.TERMINATION_DELAY_S = 4
"""


def test_worker_exits_after_sigterm_although_its_store_never_answers(study, tmp_path):
    study.write_sweep([1], 5000)
    submit_jobs(study)
    source = BLOCKED_STORE.format(store=str(study.store), flag=str(tmp_path / "blocked"))
    worker = study.start_worker(environment=patch_environment(tmp_path / "patch", source))
    worker.wait_until(lambda: study.read_entries("claimed"))
    (tmp_path / "blocked").touch()
    worker.process.send_signal(signal.SIGTERM)
    worker.expect_exit(130)


@pytest.mark.xfail(strict=True, raises=ClusterTimeoutError, reason="no complete job is submitted")
def test_job_that_was_complete_at_the_submission_needs_no_worker_for_another_output(study):
    study.write_sweep([1], 1)
    study.run_sweep(join=False)
    install_results(study)
    install_results(study, "other", overrides=[NO_WORKER])
    assert read_digests(study.directory / "other") == read_digests(study.output)
