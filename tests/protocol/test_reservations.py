"""F2 where a reservation's plan is wrong: on a slowed or lossy link, or across rotations."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.protocol.test_commit_rules import list_manifests
from tests.protocol.test_starvation import (
    create_idle_scenario,
    create_regions,
    measure_longest_wait,
)

from orbitsplit.scenario import apply_overrides

RULES = {
    "timer": {"round.duration_s": 20},
    "buffer": {"round.commit_rule": "buffer", "round.buffer_size": 3},
    "all": {"round.commit_rule": "all"},
}


def count_inclusions(trial, relay):
    return sum(entry.relay == relay for manifest in list_manifests(trial) for entry in manifest)


def create_slowed_scenario(directory, rule, rate_factor):
    """At a `rate_factor` of 0.001, the last relay needs over W for each transfer."""
    outage = {"kind": "link_outage", "targets": ["region:slow"], "rate_factor": rate_factor}
    settings = RULES[rule] | {
        "fleet.regions": create_regions(fast=3, slow=1),
        "round.max_staleness_versions": 6,
        "faults": [outage | {"at_s": 1, "duration_s": 40 * WINDOW_S}],
    }
    return create_ring_scenario(directory, relay_count=4, end_s=12_000, overrides=settings)


@pytest.mark.parametrize("rule", ["timer", "buffer"])
def test_relay_on_a_slowed_link_is_included(tmp_path, rule):
    trial = run_job(create_slowed_scenario(tmp_path, rule, 0.001), 36 * WINDOW_S)
    assert count_inclusions(trial, 3) >= 2


@pytest.mark.parametrize("rule", RULES)
def test_slow_relay_is_included_although_rotations_are_frequent(tmp_path, rule):
    """Its training takes about 4W, so `max_staleness_versions` + 1 terms end during it."""
    regions = create_regions(fast=3, slow=1)
    regions[1]["sensor_kbit_s"] = 0.045
    settings = RULES[rule] | {
        "fleet.regions": regions,
        "round.handoff": False,
        "round.max_staleness_versions": 2,
    }
    scenario = create_ring_scenario(tmp_path, relay_count=4, overrides=settings)
    assert count_inclusions(run_job(scenario, 36 * WINDOW_S), 3) >= 2


@pytest.mark.parametrize("has_deadline", [True, False])
def test_slow_relay_is_included_although_a_plugin_commits_each_contribution(tmp_path, has_deadline):
    (tmp_path / "rule.py").write_text(
        "class Immediate:\n    def get_close_time(self, open_round):\n        return 0\n"
    )
    regions = create_regions(fast=3, slow=1)
    regions[1]["sensor_kbit_s"] = 0.2
    settings = {
        "fleet.regions": regions,
        "round.commit_factory": f"{tmp_path}/rule.py:Immediate",
        "round.commit_deadline": has_deadline,
        "round.max_staleness_versions": 2,
    }
    scenario = create_ring_scenario(tmp_path, relay_count=4, overrides=settings)
    assert count_inclusions(run_job(scenario, 20 * WINDOW_S), 3) >= 2


@pytest.mark.parametrize("period_s", [60, WINDOW_S])
def test_idle_relays_gain_no_turn_from_rolled_back_disks(tmp_path, period_s):
    scenario = create_idle_scenario(tmp_path)
    restart = {"targets": ["region:idle"], "at_s": 100, "every_s": period_s, "duration_s": 2}
    faults = [{"targets": ["sensors:idle"], "at_s": 0}, restart | {"disk": "old"}]
    trial = run_job(apply_overrides(scenario, {"faults": faults}), 30 * WINDOW_S)
    assert measure_longest_wait(trial, range(7, 15)) <= 5
