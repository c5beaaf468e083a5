"""Pre-votes that wait for a crosslink must not end every term of a readmission."""

import pytest
from tests.protocol.harness import WINDOW_S, create_trial
from tests.protocol.test_readmission import create_restart, create_star_scenario

from orbitsplit.scenario import apply_overrides


@pytest.mark.parametrize("restart_s", [1500, 1528])
def test_commits_continue_after_a_restart_between_brief_meetings(tmp_path, restart_s):
    scenario = create_star_scenario(tmp_path, [create_restart(restart_s)], WINDOW_S // 3)
    trial = create_trial(apply_overrides(scenario, {"stop.max_commit_gap_s": 1500}), 2000)
    trial.simulate()
    assert trial.world.branch_counts["readmission_completed"] == 1
