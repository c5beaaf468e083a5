"""How long a fault keeps a relay down, and when it restarts the timeout of a commit."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.simulation.test_drain import start_trial
from tests.simulation.test_idle_disks import run_windows

from orbitsplit.errors import JobError
from orbitsplit.records.events import FaultFired
from orbitsplit.units import SECOND_US


@pytest.mark.parametrize("victim", ["relay", "replicas"])
def test_relay_restarts_within_a_pass_window_whatever_the_step_timeout(tmp_path, victim):
    overrides = {"round.step_timeout_s": 3600, "training.sensor_step_s": 80}
    trial, simulation = start_trial(create_ring_scenario(tmp_path, 12, 1, overrides=overrides))
    run_windows(simulation, 2)
    version_count = len(trial.versions)
    simulation.crash_unplanned([12] if victim == "relay" else simulation.progress.list_replicas())
    run_windows(simulation, 7)
    assert len(trial.versions) > version_count + 1


def test_no_cell_has_run_ahead_to_the_restart_of_its_relay(tmp_path):
    overrides = {"round.step_timeout_s": 3600, "training.sensor_step_s": 150}
    trial, simulation = start_trial(create_ring_scenario(tmp_path, 12, 1, overrides=overrides))
    run_windows(simulation, 0.2)
    simulation.crash_unplanned([12])
    boot_us = simulation.supervisor.down_until_us[12]
    assert max(row.time_us for row in trial.read_history()) < boot_us
    assert boot_us - simulation.now_us < (WINDOW_S + 5) * SECOND_US


def create_outage_scenario(directory, **fault):
    overrides = {
        "stop.max_commit_gap_s": 3 * WINDOW_S,
        "faults": [{"kind": "link_outage", "targets": ["relays"], **fault}],
    }
    return create_ring_scenario(directory, 12, 1, overrides=overrides)


def test_job_survives_each_occurrence_of_a_long_outage(tmp_path):
    scenario = create_outage_scenario(tmp_path, at_s=200, duration_s=1000, every_s=1400)
    trial, simulation = start_trial(scenario)
    run_windows(simulation, 36)
    assert trial.versions[-1].time_us > 4000 * SECOND_US


def test_job_under_an_outage_that_repeats_without_a_break_times_out(tmp_path):
    scenario = create_outage_scenario(tmp_path, at_s=200, duration_s=100, every_s=100)
    with pytest.raises(JobError, match="max_commit_gap_s"):
        run_windows(start_trial(scenario)[1], 36)


def test_resume_during_a_long_outage_waits_for_its_end(tmp_path):
    trial = create_trial(create_outage_scenario(tmp_path, at_s=0, duration_s=2000), 0)
    trial.events.append(FaultFired(0, 0, "link_outage", [12], "intact", 2000 * SECOND_US, 0.0))
    trial._start_simulation(60 * SECOND_US)
    trial._run_recovery()
    assert trial.versions[1].time_us > 2000 * SECOND_US
