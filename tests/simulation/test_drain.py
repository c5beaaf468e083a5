"""The drain's timeouts: a long repair, a long round, and a long gap in coverage."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.seeded import contact_plans
from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_archive_disks import list_holders

import orbitsplit
from orbitsplit.protocol.archive.holder import ArchiveHolder
from orbitsplit.records.events import ContributionAcknowledged, ContributionLost
from orbitsplit.units import SECOND_US


def start_trial(scenario):
    trial = create_trial(scenario, 0)
    trial._start_simulation(0)
    return trial, trial._simulation


def test_drain_waits_while_a_repair_makes_progress(tmp_path):
    version_count = 100
    overrides = {"stop.max_commit_gap_s": 3 * WINDOW_S}  # It does not limit the repair.
    scenario = create_ring_scenario(tmp_path, 5, 1, end_s=40_000, overrides=overrides)
    trial, simulation = start_trial(scenario)
    while len(trial.versions) < version_count:
        simulation.run_slot()
    simulation.request_stop("max_versions")
    simulation.run_slot()
    aggregator = simulation.progress.get_aggregator()
    victim = next(node for node in list_holders(trial, 0) if node != aggregator)
    simulation.crash_unplanned([victim], "empty")
    loss_us = simulation.now_us
    # The victim's disk accepts a tenth of the versions in each pass window.
    store_version = ArchiveHolder.store_version

    def store_slowly(holder, version):
        elapsed_window_count = (holder._context.now_us - loss_us) / (WINDOW_S * SECOND_US)
        if not 10 * elapsed_window_count < version.info.number < version_count - 1:
            store_version(holder, version)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ArchiveHolder, "store_version", store_slowly)
        simulation.run()
    assert simulation.now_us - loss_us > 9 * WINDOW_S * SECOND_US
    assert all(len(list_holders(trial, number)) >= 3 for number in range(len(trial.versions)))


def test_relays_learn_of_a_long_round_that_commits_after_the_drains_timeout(tmp_path):
    regions = [
        {"name": "alps", "latitude_deg": 46, "longitude_deg": 10, "relay_count": 2},
        {"name": "andes", "latitude_deg": -13, "longitude_deg": -72, "relay_count": 2},
        {"name": "svalbard", "latitude_deg": 78, "longitude_deg": 16, "relay_count": 5},
    ]
    overrides = COMMON_SETTINGS | {
        "stop.target_macro_recall": 0,
        "stop.max_time_s": 30_000,
        "round.duration_s": 28_800,
        "fleet.regions": regions,
        "constellation.satellite_count": 12,
        "constellation.plane_count": 1,
        "constellation.phasing": 0,
        "constellation.altitude_km": 800,
        "mobility.mobile_fraction": 0,
    }
    trial, simulation = start_trial(orbitsplit.load_scenario(None, overrides))
    simulation.run()
    history = trial.read_history()
    assert len(trial.versions) > 2
    assert [row for row in history if isinstance(row, ContributionLost)] == []


def test_drain_waits_for_a_contact_that_the_plan_has_after_three_days(tmp_path):
    return_s, overrides = 3 * 86_400, {"stop.max_time_s": 20, "round.duration_s": 1000}
    scenario = create_ring_scenario(tmp_path, satellite_count=5, relay_count=1, overrides=overrides)
    rows = contact_plans.format_ring(5, return_s + 20_000, 2000)
    for start_s, duration_s in [(0, 5), (return_s, 5000), (return_s + 6000, 5000)]:
        rows += contact_plans.format_contact(
            "satellite-0", "relay-0", start_s, start_s + duration_s, 64
        )
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    trial, simulation = start_trial(scenario)
    simulation.run()
    outcome_types = ContributionAcknowledged | ContributionLost
    outcomes = [type(row) for row in trial.read_history() if isinstance(row, outcome_types)]
    assert outcomes == [ContributionAcknowledged]


def test_drain_waits_for_an_upload_that_takes_over_three_windows(tmp_path):
    overrides = {"stop.max_time_s": 20, "stop.max_commit_gap_s": 3 * WINDOW_S}
    scenario = create_ring_scenario(tmp_path, satellite_count=5, relay_count=1, overrides=overrides)
    rows = contact_plans.format_ring(5, 30_000, 2000)
    rows += contact_plans.format_contact("satellite-0", "relay-0", 0, 5, 64)
    for start_s in range(WINDOW_S, 30_000, 25 * WINDOW_S):
        rows += contact_plans.format_contact(
            "satellite-0", "relay-0", start_s, start_s + WINDOW_S, 0.025
        )
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    trial, simulation = start_trial(scenario)
    simulation.run()
    outcome_types = ContributionAcknowledged | ContributionLost
    outcomes = [type(row) for row in trial.read_history() if isinstance(row, outcome_types)]
    assert outcomes == [ContributionAcknowledged]
