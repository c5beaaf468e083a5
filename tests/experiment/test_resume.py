"""An interrupted or extended job ends as an uninterrupted one does."""

import shutil

import pytest
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    list_checkpoint_paths,
    read_versions,
    run_until_killed,
)

from orbitsplit import InputError, load_run, run_job, run_sweep, verify_run
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.experiment.job import checkpoint_store
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.records.events import GradientsSent, TrainingStopped

FREQUENT_CHECKPOINTS = {"runtime.checkpoint_interval_s": 0.1}


def resume_job(directory, overrides=(), process_limit=1):
    run = run_job(
        SCENARIO_PATH,
        directory,
        overrides=overrides,
        process_limit=process_limit,
        resume=True,
        report=False,
    )
    assert run.verdict.passed, run.verdict.format_text()
    return run


@pytest.fixture(scope="module")
def expected_directory(tmp_path_factory):
    run = resume_job(
        tmp_path_factory.mktemp("expected") / "run", {"runtime.checkpoint_interval_s": 1e9}
    )
    assert run.summary["unfired_faults"] == []
    assert not (run.path / "checkpoints").exists()
    return run.path


@pytest.fixture(scope="module")
def interrupted_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("interrupted") / "run"
    run_until_killed(directory, 2200, [500, 1100, 1600], process_limit=3)
    assert len(list_checkpoint_paths(directory)) == 2
    return directory


@pytest.fixture
def directory(interrupted_directory, tmp_path):
    return shutil.copytree(interrupted_directory, tmp_path / "run")


def test_checkpoints_do_not_change_a_job(expected_directory, tmp_path):
    run = resume_job(tmp_path / "run", FREQUENT_CHECKPOINTS, process_limit=4)
    assert run.summary["checkpoint_count"] > 0
    assert len(list_checkpoint_paths(run.path)) == 1
    assert_same_record(run.path, expected_directory)


def test_job_resumes_exactly_on_other_placements(expected_directory, tmp_path):
    directory = tmp_path / "run"
    run_until_killed(directory, 300)
    for process_limit, kill_s in ((4, 560), (1000, 1080), (9, 1500), (2, 2000)):
        run_until_killed(directory, kill_s, [kill_s - 50], process_limit=process_limit)
        assert int(list_checkpoint_paths(directory)[-1].name) >= (kill_s - 50) * 10**6
    resume_job(directory)
    assert_same_record(directory, expected_directory)


@pytest.mark.parametrize("time_s", [0, 481])
def test_checkpoint_holds_the_messages_to_idle_hosts(expected_directory, tmp_path, time_s):
    run_until_killed(tmp_path / "run", time_s + 1, [time_s], process_limit=1000)
    assert len(list_checkpoint_paths(tmp_path / "run")) == 1
    resume_job(tmp_path / "run")
    assert_same_record(tmp_path / "run", expected_directory)


def test_packets_with_detached_bodies_are_restored(expected_directory, tmp_path):
    directory = tmp_path / "run"
    pattern = "checkpoints/*/body-*"
    run_until_killed(directory, 1000, [480] * 100, process_limit=3, kill_pattern=pattern)
    assert any(list_checkpoint_paths(directory)[-1].glob("body-*"))
    resume_job(directory, process_limit=2)
    assert_same_record(directory, expected_directory)


def test_requests_that_await_the_end_of_an_outage_are_restored(tmp_path):
    fault = {"kind": "link_outage", "targets": ["relays"], "fraction": 1.0}
    overrides = {"faults": [fault | {"at_s": 490, "duration_s": 3000}], "stop.max_versions": 2}
    expected = resume_job(tmp_path / "expected", overrides)
    run_until_killed(tmp_path / "run", 3600, [3480], process_limit=9, overrides=overrides)
    assert list_checkpoint_paths(tmp_path / "run")
    resume_job(tmp_path / "run", overrides, process_limit=2)
    assert_same_record(tmp_path / "run", expected.path)


def test_open_rounds_of_a_pytorch_model_are_computed_again(tmp_path):
    (tmp_path / "model.py").write_text(
        "from torch import nn\n"
        "def build(shape, count):\n"
        "    front = nn.Sequential(nn.Conv2d(shape[0], 2, 3), nn.BatchNorm2d(2), nn.Dropout(0.2))\n"
        "    return nn.Sequential(front, nn.Flatten(), nn.Dropout(0.2), nn.LazyLinear(count))\n"
    )
    overrides = {
        "model.factory": f"{tmp_path / 'model.py'}:build",
        "training.optimizer": "adam",
        "training.learning_rate": 0.001,
        "training.steps_per_round": 8,
        "runtime.cell_lookahead": False,  # so every round is open for its whole duration
        "stop.max_versions": 1,
    }
    expected = resume_job(tmp_path / "expected", overrides)
    rows = [row for row in expected.read_history() if isinstance(row, GradientsSent)]
    time_s = next(row.time_us for row in rows if row.step == 3) / 10**6
    run_until_killed(tmp_path / "run", time_s + 30, [time_s], process_limit=9, overrides=overrides)
    assert list_checkpoint_paths(tmp_path / "run")
    resume_job(tmp_path / "run", overrides, process_limit=12)
    assert_same_record(tmp_path / "run", expected.path)


def test_job_that_is_killed_during_its_replay_loses_nothing(
    directory, expected_directory, tmp_path
):
    history, versions = list(load_run(directory).read_history()), read_versions(directory)
    run_until_killed(directory, 1700)
    assert (directory / "before-replay").exists()
    assert list(load_run(directory).read_history()) == history
    assert verify_run(directory).passed
    recover_versions(directory, tmp_path / "versions")
    assert read_versions(tmp_path) == read_versions(directory) == versions
    resume_job(directory)
    assert not (directory / "before-replay").exists()
    assert_same_record(directory, expected_directory)


@pytest.mark.parametrize("drain_fraction", [0.01, 0.5, None], ids=["start", "middle", "summary"])
def test_job_that_is_killed_after_its_training_stops(directory, expected_directory, drain_fraction):
    expected = load_run(expected_directory)
    (stop,) = (row for row in expected.read_events() if isinstance(row, TrainingStopped))
    if drain_fraction is None:  # The summary is the last file that a job writes.
        resume_job(directory)
        for name in ("summary.json", "verdict.json"):
            (directory / name).unlink()
    else:
        stop_s, end_s = stop.time_us / 10**6, expected.summary["simulated_time_s"]
        run_until_killed(directory, stop_s + drain_fraction * (end_s - stop_s), [stop_s])
    assert verify_run(directory).passed
    resume_job(directory)
    assert_same_record(directory, expected_directory)


def flip_last_bit(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


@pytest.mark.parametrize(
    "damage",
    [
        lambda path: (path / "manifest").unlink(),
        lambda path: (path / "manifest").write_bytes(b""),
        lambda path: (path / "index").unlink(),
        lambda path: (path / "satellite-0").unlink(),
        lambda path: flip_last_bit(path / "satellite-0"),
    ],
)
def test_damaged_checkpoint_is_passed_over(directory, damage):
    older_path, newer_path = list_checkpoint_paths(directory)
    damage(newer_path)
    store = CheckpointStore(directory)
    store.load_checkpoints()
    assert [entry.time_us for entry in store.checkpoints] == [int(older_path.name)]


def test_checkpoint_of_another_release_is_passed_over(directory, monkeypatch):
    monkeypatch.setattr(checkpoint_store, "BUILD_DIGEST", "another")
    store = CheckpointStore(directory)
    store.load_checkpoints()
    assert store.checkpoints == []


def test_job_with_corrupt_blobs_replays_from_the_start(directory, expected_directory):
    for path in directory.glob("checkpoints/blobs/*"):
        flip_last_bit(path)
    resume_job(directory)
    assert_same_record(directory, expected_directory)


def test_versions_after_an_unplanned_fault_are_kept_by_a_cold_start(tmp_path):
    directory = tmp_path / "run"
    run_until_killed(directory, 2000, [300], crash_s=450)
    versions = read_versions(directory)
    summary = resume_job(directory).summary
    assert versions.items() < read_versions(directory).items()
    assert [fault["kind"] for fault in summary["unplanned_faults"]] == ["crash", "resume"]
    assert summary["replay_failure"].startswith("the replay did not reproduce version")


def test_checkpoint_after_an_unplanned_fault_needs_no_cold_start(tmp_path):
    directory = tmp_path / "run"
    run_until_killed(directory, 2000, [600], crash_s=450)
    summary = resume_job(directory).summary
    assert [fault["kind"] for fault in summary["unplanned_faults"]] == ["crash"]


@pytest.mark.parametrize(
    "overrides",
    [
        {"stop.max_versions": 2},
        {"stop.max_versions": 4} | FREQUENT_CHECKPOINTS,
        {"stop.max_time_s": 1500} | FREQUENT_CHECKPOINTS,
        {"stop.target_macro_recall": 0.01},
    ],
)
def test_extended_job_equals_a_longer_one(expected_directory, tmp_path, overrides):
    assert resume_job(tmp_path / "run", overrides).summary["version_count"] < 6
    resume_job(tmp_path / "run")
    assert_same_record(tmp_path / "run", expected_directory)


def test_central_training_is_extended(tmp_path):
    overrides = {"training.scheme": "central"}
    expected = resume_job(tmp_path / "expected", overrides)
    resume_job(tmp_path / "run", overrides | {"stop.max_versions": 2})
    resume_job(tmp_path / "run", overrides)
    assert_same_record(tmp_path / "run", expected.path)


def test_job_that_cannot_be_replayed_is_extended_after_its_drain(tmp_path):
    directory, overrides = tmp_path / "run", {"stop.max_versions": 3}
    run_until_killed(directory, 1100, crash_s=450, overrides=overrides)
    resume_job(directory, overrides)
    versions = read_versions(directory)
    replayed = resume_job(shutil.copytree(directory, tmp_path / "copy"))
    assert replayed.summary["cold_start_count"] == 1 and replayed.verdict.passed
    shutil.rmtree(directory / "checkpoints")  # The one after the cold start allows that replay.
    summary = resume_job(directory).summary
    assert versions.items() < read_versions(directory).items()
    assert (summary["version_count"], summary["cold_start_count"]) == (6, 2)


def test_limit_can_fall_only_to_a_version_that_the_job_has_not_reached(directory, tmp_path):
    latest = len(load_run(directory).manifests) - 1
    with pytest.raises(InputError, match=rf"stop.max_versions was 6 and is now {latest}"):
        resume_job(directory, {"stop.max_versions": latest})
    assert latest + 1 < 6
    for path in (directory, tmp_path / "expected"):
        resume_job(path, {"stop.max_versions": latest + 1})
    assert_same_record(directory, tmp_path / "expected")


def run_single_job_sweep(directory, overrides=()):
    path = directory.parent / "sweep.toml"
    path.write_text(f'base = "{SCENARIO_PATH}"\n[grid]\nseed = [1]\n')
    result = run_sweep(path, directory, overrides=overrides, process_limit=1, report=False)
    assert result.verdict.passed
    return result.jobs[0].directory


def test_sweep_is_extended_and_its_job_returns_to_an_undisturbed_checkpoint(
    expected_directory, tmp_path
):
    job_directory = run_single_job_sweep(tmp_path / "sweep", {"stop.max_versions": 2})
    run_single_job_sweep(tmp_path / "sweep")
    assert_same_record(job_directory, expected_directory)

    shutil.rmtree(job_directory)
    run_until_killed(job_directory, 2000, [1000, 1800], crash_s=1400)
    stamp = (job_directory / "versions/000001.json").stat().st_mtime_ns
    run_single_job_sweep(tmp_path / "sweep")
    assert (job_directory / "versions/000001.json").stat().st_mtime_ns == stamp
    assert_same_record(job_directory, expected_directory)


def test_jobs_on_standing_hosts_are_extended_from_their_checkpoints(tmp_path):
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{SCENARIO_PATH}"\nfaults = []\n[grid]\nseed = [1, 2]\n')
    expected = run_sweep(path, tmp_path / "expected", process_limit=1, report=False)
    assert not any(tmp_path.glob("expected/jobs/*/checkpoints"))
    for overrides in (FREQUENT_CHECKPOINTS | {"stop.max_versions": 4}, {}):
        result = run_sweep(path, tmp_path / "sweep", overrides=overrides, report=False)
        assert all(list_checkpoint_paths(job.directory) for job in result.jobs)
    for job, expected_job in zip(result.jobs, expected.jobs, strict=True):
        assert_same_record(job.directory, expected_job.directory)


def test_limit_that_a_job_did_not_reach_runs_nothing(expected_directory, tmp_path):
    overrides = {"stop.max_time_s": 1500}
    summary = resume_job(tmp_path / "run", overrides).summary
    run = resume_job(tmp_path / "run", overrides | {"stop.max_versions": 9})
    assert (run.summary, run.settings["stop"]["max_versions"]) == (summary, 9)
