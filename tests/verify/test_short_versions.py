"""`buffer` and `all` commit with too few contributions only when a deadline needs it. W = 100 s."""

import pytest
from tests.protocol.harness import create_trial
from tests.protocol.test_attempts import SMALL_JOB_SETTINGS
from tests.seeded.promises import ViolationError, select_rows

from orbitsplit.protocol.aggregation.commit_rules import CommitRule
from orbitsplit.records import events
from orbitsplit.scenario import load_scenario


@pytest.fixture
def short(create_builder):
    """Each version holds two contributions, and the second round lasts 70 s."""
    builder = create_builder(round_starts_s=(0, 250, 320, 570))
    builder.settings = {"round": {"commit_rule": "buffer", "buffer_size": 6}}
    builder.facts["round_duration_s"] = 250.0
    return builder


def test_short_version_of_a_short_round_violates_p2(short):
    short.assert_violation("P2", "version 2 holds 2 contributions")


def test_short_version_long_before_a_brief_coverage_gap_violates_p2(short):
    short.contacts = [row for row in short.contacts if row[2] != 250]
    for relay in (0, 1):
        short.add_ground_contact(relay, 1, 250, 700)
        short.add_ground_contact(relay, 1, 701, 3000)
    short.assert_violation("P2", "version 2 holds 2 contributions")


def test_gap_that_no_cycle_can_bridge_may_need_a_short_version(short):
    short.contacts = [row for row in short.contacts if row[2] != 250]
    for relay in (0, 1):
        short.add_ground_contact(relay, 1, 250, 400)
        short.add_ground_contact(relay, 1, 550, 3000)
    assert short.verify_files().get_check("P2").passed


@pytest.mark.parametrize("settings", [{"buffer_size": 2}, {"handoff": False}])
def test_full_version_or_a_rotation_needs_no_long_round(short, settings):
    short.settings["round"] |= settings
    assert short.verify_files().get_check("P2").passed


def test_drain_needs_no_long_round(short):
    short.events[3].time_us = 300 * 10**6
    assert short.verify_files().get_check("P2").passed


@pytest.mark.parametrize(
    ("gap_s", "is_kept"), [((330, 380), True), ((260, 270), True), ((400, 450), False)]
)
def test_only_a_nearby_quorum_gap_of_a_split_core_needs_a_short_version(short, gap_s, is_kept):
    short.facts |= {"core_mode": "split", "region_names": ["r0"]}
    for row in [row for row in short.contacts if row[4] == 10000]:
        short.contacts.remove(row)
        short.contacts += [(*row[:3], gap_s[0], row[4]), (*row[:2], gap_s[1], *row[3:])]
    assert short.verify_files().get_check("P2").passed == is_kept


def create_synchronous_trial(*faults):
    """The core refuses or merges relay 2's first result hours before a carrier can report that."""
    regions = [
        {"name": "north", "latitude_deg": 45, "longitude_deg": 10, "relay_count": 2},
        {"name": "south", "latitude_deg": -35, "longitude_deg": 150, "relay_count": 2},
    ]
    settings = SMALL_JOB_SETTINGS | {
        "fleet.regions": regions,
        "constellation": {"satellite_count": 24, "plane_count": 3, "altitude_km": 1400},
        "ground.stations": [{"name": "bremen", "latitude_deg": 53.1, "longitude_deg": 8.8}],
        "links.crosslink_topology": "none",
        "training.sensor_step_s": 60,
        "round": {"commit_rule": "all", "commit_deadline": False, "aggregator_site": "ground"},
        "round.max_staleness_versions": "auto",
        "stop": {"target_macro_recall": 0, "max_versions": 2, "max_commit_gap_s": 40_000},
        "faults": list(faults),
    }
    return create_trial(load_scenario(None, settings), 8000)


def create_corruption(relay):
    return {"kind": "corrupt_update", "targets": [relay], "scale": 1e12, "duration_s": 3000}


DISK_LOSS = {"targets": ["relay-2"], "disk": "empty", "at_s": 6000, "duration_s": 30}


def test_refusal_that_its_relay_never_learns_explains_a_short_version():
    (trial := create_synchronous_trial(create_corruption("relay-2"), DISK_LOSS)).run()
    history = trial.read_history()
    assert select_rows(history, events.ContributionLost)
    assert not select_rows(history, events.ContributionRefused)


@pytest.mark.parametrize(
    ("faults", "merged_count"),
    [
        ([DISK_LOSS | {"at_s": 2800}, DISK_LOSS | {"at_s": 2800, "targets": ["relay-3"]}], 2),
        ([create_corruption("relay-2"), DISK_LOSS], 2),
        ([create_corruption("relay-0") | {"duration_s": 100}], 3),
    ],
    ids=["lost_without_a_defect", "one_defect_for_two_relays", "refused_and_then_merged"],
)
def test_version_that_omits_a_valid_result_violates_p2(monkeypatch, faults, merged_count):
    def is_round_complete(rule):
        return len(rule._ledger.manifest) >= merged_count

    monkeypatch.setattr(CommitRule, "is_round_complete", is_round_complete)
    with pytest.raises(ViolationError, match=f"version 1 holds {merged_count} contributions"):
        create_synchronous_trial(*faults).run()


def test_defective_results_sent_after_the_close_explain_no_short_version(monkeypatch):
    """Relays 2 and 3 train on version 4, and send their results long after version 5 has closed."""
    monkeypatch.setattr(
        CommitRule, "is_round_complete", lambda rule: len(rule._ledger.manifest) >= 2
    )
    trial = create_synchronous_trial(create_corruption("relay-2"), create_corruption("relay-3"))
    with pytest.raises(ViolationError, match="version 5 holds 2 contributions"):
        trial.run()
    refusals = select_rows(trial.read_history(), events.ContributionRefused)
    assert {(row.relay, row.base_version) for row in refusals} == {(2, 4), (3, 4)}
