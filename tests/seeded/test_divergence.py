"""A job fails as diverged only if no relay has a finite contribution to make."""

from dataclasses import replace

import pytest
from tests.seeded.trial import Trial

from orbitsplit.errors import JobError
from orbitsplit.protocol.relay import Relay
from orbitsplit.units import NEVER_US, SECOND_US

SEED = 0


def start_trial(monkeypatch, is_defective):
    """Return a trial without faults, whose relays with `is_defective(index)` diverge."""
    finish_training = Relay.finish_training

    def inject_defect(relay, result, lacks_sensors):
        if result and is_defective(relay._relay):
            update = replace(result.update, defect="non_finite")
            result = result._replace(update=update, is_stored=False)
        finish_training(relay, result, lacks_sensors)

    monkeypatch.setattr(Relay, "finish_training", inject_defect)
    trial = Trial(SEED)
    trial._crash_fraction = 0
    trial._start_simulation(0)
    trial._simulation.faults.cancel_faults()
    return trial


def disconnect_other_relays(trial, end_us):
    node_table = trial.world.node_table
    nodes = list(node_table.relays[1:])
    trial._simulation.supervisor.start_link_fault(0, "link_outage", nodes, 0, end_us)


def test_one_non_finite_contribution_is_no_divergence_while_the_others_are_idle(monkeypatch):
    trial = start_trial(monkeypatch, lambda relay: relay == 0)
    disconnect_other_relays(trial, 1000 * SECOND_US)
    trial._run_recovery()
    assert trial.world.branch_counts["refused_non_finite"]
    assert trial.versions[1].time_us > 1000 * SECOND_US


def test_job_diverges_once_every_relay_is_refused(monkeypatch):
    trial = start_trial(monkeypatch, lambda relay: True)
    with pytest.raises(JobError, match=f"diverged: all {trial.world.node_table.relay_count} "):
        trial._run_recovery()
    assert trial._simulation.now_us < trial.world.scenario.stop.max_commit_gap_s * SECOND_US


def test_job_diverges_at_the_commit_timeout_if_the_other_relays_stay_unreachable(monkeypatch):
    trial = start_trial(monkeypatch, lambda relay: True)
    disconnect_other_relays(trial, NEVER_US)
    with pytest.raises(JobError, match="diverged: all 1 "):
        trial._run_recovery()
    assert trial._simulation.now_us > trial.world.scenario.stop.max_commit_gap_s * SECOND_US


def test_commit_timeout_after_one_refusal_is_no_divergence(monkeypatch):
    """Relay 0 makes no further attempt, and the others are cut off."""
    trial = start_trial(monkeypatch, lambda relay: True)
    disconnect_other_relays(trial, NEVER_US)
    monkeypatch.setattr(Relay, "_schedule_next_attempt", lambda *_: None)
    with pytest.raises(JobError, match=r"^no version committed .* outage: .* all 1 contributions"):
        trial._run_recovery()
