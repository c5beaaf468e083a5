"""`plan`'s epsilon is near the job's, also if a round can close early."""

import pytest
from tests.experiment.test_wrong_forecasts import TINY_SCENARIO_PATH, run_finished_job

from orbitsplit import plan_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts a release for each step")
def test_forecast_epsilon_without_handoffs_respects_the_time_limit(tmp_path):
    settings = {
        "privacy.clip_norm": 0.01,
        "privacy.noise_multiplier": 2,
        "round.handoff": False,
        "stop.max_time_s": 3000,
        "stop.max_versions": 10_000,
    }
    forecast_epsilon = plan_job(TINY_SCENARIO_PATH, overrides=settings)["privacy"]["epsilon"]
    spent_epsilon = run_finished_job(TINY_SCENARIO_PATH, tmp_path / "run", settings).summary[
        "epsilon"
    ]
    if not 0 < spent_epsilon <= forecast_epsilon:
        pytest.fail(f"the job's epsilon {spent_epsilon} is not in (0, {forecast_epsilon}]")
    assert forecast_epsilon <= 3 * spent_epsilon
