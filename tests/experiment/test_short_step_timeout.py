"""A `round.step_timeout_s` within which no sensor can reply is refused, and `plan` says so."""

import re

import pytest
from tests.experiment.releases import SCENARIO_PATH, resume_run, resume_sweep

from orbitsplit import InputError, plan_job

SHORT_TIMEOUT = {"training.sensor_step_s": 4, "round.step_timeout_s": 4}


def test_plan_names_the_timeout():
    promise = plan_job(SCENARIO_PATH, overrides=SHORT_TIMEOUT)["three_window_promise"]
    assert not promise["feasible"]
    assert any("round.step_timeout_s = 4" in reason for reason in promise["reasons"])


@pytest.mark.parametrize("start", [resume_run, resume_sweep])
def test_job_is_refused(start, tmp_path):
    with pytest.raises(InputError, match=r"round\.step_timeout_s = 4"):
        start(tmp_path / "output", SHORT_TIMEOUT)
    assert not (tmp_path / "output").exists()


def test_one_fast_sensor_suffices(tmp_path):
    (tmp_path / "sensors.csv").write_text("sensor,sensor_step_s\n0,1\n")
    overrides = SHORT_TIMEOUT | {"sensors.path": str(tmp_path / "sensors.csv")}
    assert resume_run(tmp_path / "run", overrides).summary["status"] == "finished"


def test_limit_is_exact(tmp_path):
    """The shortest timeout that is accepted completes steps."""
    promise = plan_job(SCENARIO_PATH, overrides=SHORT_TIMEOUT)["three_window_promise"]
    reply_s = float(re.search(r"first reply takes (\S+) s", str(promise["reasons"]))[1])
    overrides = SHORT_TIMEOUT | {"round.step_timeout_s": reply_s}
    run = resume_run(tmp_path / "run", overrides | {"training.steps_per_round": 1})
    assert run.summary["status"] == "finished"


def test_overridden_latency_does_not_count(tmp_path):
    impairments = [{"tier": "sensor", "latency_s": latency_s} for latency_s in (200, 0)]
    overrides = {"round.step_timeout_s": 100, "links.impairments": impairments}
    assert resume_run(tmp_path / "run", overrides).summary["status"] == "finished"


def test_latency_of_all_regions_counts(tmp_path):
    impairments = [{"tier": "sensor", "latency_s": 200}]
    with pytest.raises(InputError, match="step_timeout_s = 100"):
        resume_run(
            tmp_path / "run", {"round.step_timeout_s": 100, "links.impairments": impairments}
        )
