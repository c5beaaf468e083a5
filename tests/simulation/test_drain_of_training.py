"""A training that outlasts the drain's timeout still gets an outcome (P5)."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario
from tests.protocol.test_starvation import create_regions
from tests.simulation.test_drain import start_trial

from orbitsplit.records.events import ContributionAcknowledged, ContributionLost, GradientsSent
from orbitsplit.units import SECOND_US


def run_slow_training(directory, settings):
    overrides = settings | {"stop.max_time_s": 10, "stop.max_commit_gap_s": 3 * WINDOW_S}
    trial, simulation = start_trial(create_ring_scenario(directory, 5, 1, overrides=overrides))
    simulation.run()
    assert simulation.now_us < 8 * WINDOW_S * SECOND_US
    return list(trial.read_history())


@pytest.mark.parametrize("has_lookahead", [True, False])
def test_completed_steps_are_merged(tmp_path, has_lookahead):
    settings = {
        "training.sensor_step_s": 100,
        "training.steps_per_round": 40,
        "runtime.cell_lookahead": has_lookahead,
    }
    rows = run_slow_training(tmp_path, settings)
    assert 0 < sum(isinstance(row, GradientsSent) for row in rows) < 40
    outcomes = [row for row in rows if isinstance(row, ContributionAcknowledged | ContributionLost)]
    assert list(map(type, outcomes)) == [ContributionAcknowledged]


def test_step_that_never_completes_does_not_extend_the_drain(tmp_path):
    regions = create_regions(slow=1)
    regions[0]["sensor_kbit_s"] = 0.001
    rows = run_slow_training(tmp_path, {"fleet.regions": regions})
    assert not any(isinstance(row, GradientsSent | ContributionLost) for row in rows)
