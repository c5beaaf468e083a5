"""A satellite aggregator in a split constellation: the core's schedule, and whole jobs."""

import pickle
import re

import numpy as np
import pytest
from tests.protocol.harness import (
    WINDOW_S,
    create_context,
    create_ring_scenario,
    create_trial,
    run_job,
)
from tests.seeded import contact_plans, split_scenarios
from tests.seeded.promises import ViolationError, select_rows
from tests.seeded.trial import Trial

from orbitsplit import InputError
from orbitsplit.contacts.core_schedule import LOOKAHEAD_STEP_COUNT, choose_group
from orbitsplit.experiment.analysis.preview.job_limits import check_new_job
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.network import Network
from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

END_S, SATELLITE_COUNT = 15_000, 12
DRIFT_PERIOD_S = 4 * WINDOW_S


def create_split_scenario(directory, route, overrides=()):
    """Relay 0 sees the group of satellites 0 to 6. Relays 1 and 2 see only satellites 7 to 11."""
    rows = split_scenarios.format_group(range(7), 0, END_S, 2000)
    if route == "drift":
        rows = split_scenarios.format_drifting_group(range(12), DRIFT_PERIOD_S, END_S, 2000)
    elif route == "meetings":  # Five satellites are connected for two of every five windows.
        rows = [
            row
            for start_s in range(0, END_S, 5 * WINDOW_S)
            for row in split_scenarios.format_group(range(5), start_s, start_s + 2 * WINDOW_S, 2000)
        ]
    elif route == "connected":
        rows = contact_plans.format_ring(SATELLITE_COUNT, END_S, 2000)
    for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
        member, carrier, previous = index % 7, 7 + index % 5, 7 + (index - 1) % 5
        pairs = [(member, "relay-0"), (carrier, "relay-1"), (carrier, "relay-2")]
        if route in ("stations", "connected"):
            pairs += [(previous, "station-0"), (member, "station-1")]
        elif route in ("crosslinks", "meetings"):
            pairs += [(previous, f"satellite-{member % 5}")]
        for satellite, peer in pairs:
            kbit_s = 64 if peer.startswith("relay") else 2000
            period_s = (start_s, start_s + WINDOW_S)
            rows += contact_plans.format_contact(f"satellite-{satellite}", peer, *period_s, kbit_s)
    settings = {"round.max_staleness_versions": "auto"} | dict(overrides)
    scenario = create_ring_scenario(directory, overrides=settings)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


def count_merges(trial):
    rows = select_rows(trial.read_history(), events.ContributionAcknowledged)
    return [sum(row.relay == relay for row in rows) for relay in range(3)]


@pytest.mark.parametrize(("meets", "expected_first"), [(False, 0), (True, 5)])
def test_lasting_group_replaces_only_one_that_it_meets(meets, expected_first):
    labels = np.tile([0, 1, 2, 3, 4, 5, 5, 5, 5, 5], (LOOKAHEAD_STEP_COUNT, 1))
    labels[:8, : 10 if meets else 5] = 0
    expected = list(range(expected_first, expected_first + 5))
    assert choose_group(labels, np.arange(5)).tolist() == expected


def test_new_group_is_connected_to_the_old_one(tmp_path):
    plan = build_world(create_split_scenario(tmp_path, "drift")).plan
    schedule, change_count = plan.core_schedule, 0
    for time_us in range(schedule.step_us, END_S * SECOND_US // 2, schedule.step_us):
        old, new = (set(schedule.list_members(time_us - age_us)) for age_us in (1, 0))
        change_count += old != new
        connected = set(plan.find_components(time_us + WINDOW_S * SECOND_US // 4)[0])
        assert new | old <= connected
    assert change_count >= 4


@pytest.mark.parametrize("route", ["stations", "crosslinks", "drift"])
def test_every_relay_with_a_route_is_included(tmp_path, route):
    trial = run_job(create_split_scenario(tmp_path, route), 40 * WINDOW_S)
    assert trial.world.node_table.core_mode == "split"
    assert min(count_merges(trial)) >= 3
    assert any(row.cause == "handoff" for row in select_rows(trial.events, events.TermStarted))
    assert not select_rows(trial.events, events.ColdStarted)


def list_violations(trial, **options):
    try:
        trial.run(**options)
    except ViolationError as error:
        return error.args
    return ()


def test_replicas_that_only_meet_commit_before_they_part(tmp_path):
    """Nothing commits and no term begins without a quorum. The verdict may report only that."""
    trial = create_trial(create_split_scenario(tmp_path, "meetings"), 40 * WINDOW_S)
    expected = r"P4: rule [125]|handoff: a takeover|F1: satellite-\d+ set at [\d.]+ s while it held"
    assert all(re.match(expected, text) for text in list_violations(trial))
    assert min(count_merges(trial)) >= 3


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="no quorum between two meetings")
def test_replicas_that_only_meet_keep_every_promise(tmp_path):
    run_job(create_split_scenario(tmp_path, "meetings"), 40 * WINDOW_S)


def test_relay_without_a_route_is_refused(tmp_path):
    with pytest.raises(InputError, match="relay-1 ever reaches the core"):
        check_new_job(build_world(create_split_scenario(tmp_path, "none")))


@pytest.mark.parametrize("end_s", [6000, 7 * 86400])
@pytest.mark.parametrize(("gap_s", "core_mode"), [(WINDOW_S / 4, "connected"), (WINDOW_S, "split")])
def test_split_is_found_however_long_the_plan_is(tmp_path, end_s, gap_s, core_mode):
    """Satellite 5 has the relays' passes until 3000 s, and no crosslink for `gap_s` from 1000 s."""
    scenario = create_ring_scenario(tmp_path, overrides={"round.max_staleness_versions": "auto"})
    rows = split_scenarios.format_group(range(5), 0, end_s, 2000)
    for period_s in ((0, 1000), (1000 + gap_s, end_s)):
        rows += split_scenarios.format_crosslink(0, 5, *period_s, 2000)
    for start_s in range(0, end_s, WINDOW_S):
        satellite = f"satellite-{5 if start_s < 3000 else 1}"
        for relay in ("relay-0", "relay-1", "relay-2"):
            rows += contact_plans.format_contact(
                satellite, relay, start_s, start_s + WINDOW_S - 1, 64
            )
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    assert build_world(scenario).node_table.core_mode == core_mode


def test_connected_constellation_uses_no_carrier_and_no_station(tmp_path):
    trial = run_job(create_split_scenario(tmp_path, "connected"), 10 * WINDOW_S, "fault_free")
    assert trial.world.node_table.core_mode == "connected"
    assert not any(name.startswith("links/station") for name in trial._files.logs)


def test_replicas_and_archive_follow_a_group_that_drifts(tmp_path):
    trial = run_job(create_split_scenario(tmp_path, "drift"), 60 * WINDOW_S, "fault_free")
    changes = select_rows(trial.events, events.ReplicasChanged)
    assert {node for row in changes for node in row.satellites} == set(range(SATELLITE_COUNT))
    assert not trial.world.branch_counts["aggregator_lost_quorum"]
    connected = trial.world.plan.find_components(trial._simulation.now_us)[0]
    assert all(len(set(nodes).intersection(connected)) >= 3 for nodes in trial._list_holders())


@pytest.mark.parametrize(
    "fault",
    [
        {"targets": ["aggregator", "successor"], "trigger": "handoff_started", "disk": "empty"},
        {"targets": [f"satellite-{index}" for index in (7, 8)], "disk": "empty", "every_s": 470},
        {"targets": ["stations"], "disk": "old", "every_s": 470},
        {"targets": ["relays"], "disk": "old", "every_s": 1900},
        {"targets": ["station-0"], "kind": "link_outage", "duration_s": 1000},
    ],
)
def test_jobs_with_full_buffers_survive_faults(tmp_path, fault):
    faults = [{"at_s": 470, "duration_s": 5} | fault]
    settings = {"faults": faults, "constellation.buffer_bytes": 2000}
    trial = run_job(create_split_scenario(tmp_path, "stations", settings), 4000)
    assert min(count_merges(trial)) >= 2
    assert trial.world.branch_counts["grant_waits_for_space"]


def test_passing_satellite_replaces_no_silent_replica(tmp_path):
    world = build_world(create_split_scenario(tmp_path, "crosslinks"))
    context = create_context(world, 0, SECOND_US, {})
    monitor = PeerMonitor(context, Network(context))
    for satellite in range(3, 7):
        monitor.suspect_satellite(satellite)
    assert 11 in world.plan.find_component(0, SECOND_US)  # for the first window only
    assert sorted(monitor.fill_domains([0], range(5), 5)) == [0, 1, 2]


def test_schedule_depends_on_no_earlier_query_and_no_cache(tmp_path):
    scenario, times_us = create_split_scenario(tmp_path, "drift"), range(0, 10**10, 10**8)
    schedule = build_world(scenario).plan.core_schedule
    expected = [schedule.list_hosts(time_us) for time_us in times_us]
    for directory in (None, tmp_path / "cache", tmp_path / "cache"):
        other = pickle.loads(pickle.dumps(build_world(scenario, directory).plan, 5)).core_schedule
        assert [other.list_hosts(time_us) for time_us in reversed(times_us)] == expected[::-1]
    assert list((tmp_path / "cache").glob("contacts-*/core-*.bin"))


def test_drifting_group_keeps_its_copies_after_all_holders_are_lost():
    Trial(3649500044).run(compares_checkers=True)


def test_ring_that_two_losses_split_elects_when_a_quorum_is_connected_again():
    """Satellites 0 and 2 separate replica 1 from 8 and 9, so no term may begin without them."""
    trial = Trial(3649500172)
    assert all(
        text.startswith("takeover") for text in list_violations(trial, compares_checkers=True)
    )
    crash = select_rows(trial.events, events.FaultFired)[0]
    replicas = select_rows(trial.events, events.ReplicasChanged)[0].satellites
    assert (crash.nodes, replicas) == ([0, 2], [0, 1, 2, 8, 9])
    term = select_rows(trial.events, events.TermStarted)[1]
    assert 0 < term.time_us - crash.end_us < trial.world.timing.pass_window_us // 2


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="two losses split every quorum")
def test_ring_that_two_losses_split_elects_in_time():
    Trial(3649500172).run()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="its only holder has no crosslink")
def test_version_on_a_disconnected_satellite_is_repaired_in_time():
    Trial(3577000224).run()


def test_relay_gets_an_outcome_from_a_destroyed_version():
    Trial(3510000103).run()
