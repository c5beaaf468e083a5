"""A training that really takes long gives no false violation."""

import json

import pytest
from tests.verify.test_inclusion_waits import list_late_waits, starved  # noqa: F401

import orbitsplit
from orbitsplit.records import events
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run


def add_slow_attempt(builder, explained_s):
    """Relay 1's first step lasts from 210 s until its work is stale, and again until the stop."""
    computed = []
    for start_s, end_s, version in ((210, 1500, 1), (1510, 2800, 7)):
        builder.history += [
            events.TrainingStarted(start_s * SECOND_US, 1, version, 2),
            events.TrainingFinished(end_s * SECOND_US, 1, version, 0, 900, 0),
        ]
        computed.append(
            events.TrainingComputed(end_s * SECOND_US, 1, version, b"", 0, explained_s * SECOND_US)
        )
    (builder.write_files() / "history/relay-1.log").write_bytes(encode_frame(computed))


@pytest.mark.xfail(strict=True, reason="only completed trainings prolong the bound")
def test_relay_whose_first_step_outlasts_the_staleness_limit_has_no_bound(starved):  # noqa: F811
    add_slow_attempt(starved, 5000)
    assert not list_late_waits(starved)


def test_attempt_that_no_transfer_explains_does_not_prolong_the_bound(starved):  # noqa: F811
    add_slow_attempt(starved, 40)
    assert list_late_waits(starved)


@pytest.mark.xfail(strict=True, reason="run.json keeps the training time of the first release")
def test_continued_job_is_judged_by_its_own_training_time(repository_directory, tmp_path):
    """An earlier release counted fewer FLOPs, and so planned a shorter training."""
    scenario, directory = repository_directory / "tests/scenarios/tiny.toml", tmp_path / "run"
    options = {"process_limit": 1, "report": False}
    overrides = {"training.sensor_step_s": 1800, "stop.max_versions": 1}
    run = orbitsplit.run_job(scenario, directory, overrides=overrides, **options)
    duration_s, path = run.info["training_duration_s"], directory / "run.json"
    path.write_text(json.dumps(run.info | {"training_duration_s": 5.0}))
    overrides["stop.max_versions"] = 3
    orbitsplit.run_job(scenario, directory, overrides=overrides, resume=True, **options)
    info = json.loads(path.read_text())
    assert info["training_duration_s"] == duration_s
    ((end_s, former_s),) = info["former_training_durations_s"]
    assert former_s == 5
    violations = verify_run(directory).get_check("P4").violations
    assert all(float(text.split(" from ")[1].split()[0]) < end_s for text in violations)
