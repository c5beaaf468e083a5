"""A `round.step_timeout_s` within which no sensor can reply is refused, and `plan` says so."""

import pytest
from tests.experiment.releases import SCENARIO_PATH, resume_run, resume_sweep

from orbitsplit import InputError, plan_job

OPEN = pytest.mark.xfail(strict=True, reason="only the job finds that no step completes")
SHORT_TIMEOUT = {"training.sensor_step_s": 4, "round.step_timeout_s": 4}


@OPEN
def test_plan_names_the_timeout():
    promise = plan_job(SCENARIO_PATH, overrides=SHORT_TIMEOUT)["three_window_promise"]
    assert not promise["feasible"]
    assert any("round.step_timeout_s = 4" in reason for reason in promise["reasons"])


@OPEN
@pytest.mark.parametrize("start", [resume_run, resume_sweep])
def test_job_is_refused(start, tmp_path):
    with pytest.raises(InputError, match=r"round\.step_timeout_s = 4"):
        start(tmp_path / "output", SHORT_TIMEOUT)
    assert not (tmp_path / "output").exists()


def test_one_fast_sensor_suffices(tmp_path):
    (tmp_path / "sensors.csv").write_text("sensor,sensor_step_s\n0,1\n")
    overrides = SHORT_TIMEOUT | {"sensors.path": str(tmp_path / "sensors.csv")}
    assert resume_run(tmp_path / "run", overrides).summary["status"] == "finished"
