"""Whole jobs under `buffer` and `all`, with weights by relay, and with long rounds.

`run_job` also judges every promise.
"""

import itertools

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial, run_job
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.errors import InputError
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.aggregation.aggregator import Aggregator
from orbitsplit.protocol.aggregation.long_rounds import PENDING
from orbitsplit.protocol.consensus.record import Outcome, decode_manifest
from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

LONG_ROUND_S = 10 * WINDOW_S


def list_manifests(trial):
    """Return the manifests from version 1 until training stopped."""
    stop_us = next(row.time_us for row in trial.events if isinstance(row, events.TrainingStopped))
    versions = [entry.version for entry in trial.versions[1:] if entry.time_us < stop_us]
    return [decode_manifest(version.manifest) for version in versions]


def list_gaps_s(trial):
    times_s = [entry.time_us / SECOND_US for entry in trial.versions]
    return [later - earlier for earlier, later in itertools.pairwise(times_s)]


@pytest.mark.parametrize("size", [1, 2, 5])
def test_a_version_holds_exactly_the_buffer_although_uploads_arrive_together(tmp_path, size):
    settings = {"round.commit_rule": "buffer", "round.buffer_size": size}
    trial = run_job(create_ring_scenario(tmp_path, relay_count=7, overrides=settings), 600)
    manifests = list_manifests(trial)
    assert len(manifests) > 600 / WINDOW_S
    assert {len(manifest) for manifest in manifests} == {size}
    assert trial.world.branch_counts["submission_deferred"]
    assert sum(getattr(row, "cause", "") == "handoff" for row in trial.events) >= 4


def test_a_crash_of_the_aggregator_loses_no_queued_contribution(tmp_path):
    fault = {"trigger": "commit_started", "occurrence": 3, "disk": "empty"}
    settings = {"round.commit_rule": "buffer", "round.buffer_size": 2, "faults": [fault]}
    trial = run_job(create_ring_scenario(tmp_path, relay_count=7, overrides=settings), 600)
    assert any(getattr(row, "cause", "") == "takeover" for row in trial.events)
    assert {len(manifest) for manifest in list_manifests(trial)} == {2}


def test_lost_copies_are_rebuilt_although_versions_commit_within_a_tick(tmp_path):
    settings = {
        "round.commit_rule": "buffer",
        "round.buffer_size": 1,
        "training.sensor_step_s": 0.1,
        "training.relay_step_s": 0.1,
        "faults": [{"at_s": 20, "targets": ["archive"], "disk": "empty"}],
    }
    trial = create_trial(create_ring_scenario(tmp_path, overrides=settings), 1)
    with trial._directory:
        trial._start_simulation(0)
        while trial._simulation.now_us < 0.8 * WINDOW_S * SECOND_US:  # before the first handoff
            trial._simulation.run_slot()
    assert max(list_gaps_s(trial)[1:]) < trial.world.timing.tick_us / SECOND_US
    assert trial.world.branch_counts["archive_holder_replaced"]


def test_all_waits_for_a_relay_that_the_timer_omits(tmp_path):
    outage = {"kind": "link_outage", "targets": ["relay-2"], "at_s": 1, "duration_s": 170}
    first_manifests = {}
    for rule in ("timer", "all"):
        settings = {"round.commit_rule": rule, "faults": [outage]}
        manifests = list_manifests(run_job(create_ring_scenario(tmp_path, overrides=settings), 900))
        first_manifests[rule] = [entry.relay for entry in manifests[0]]
    assert first_manifests == {"timer": [0, 1], "all": [0, 1, 2]}
    for number, manifest in enumerate(manifests):
        assert [(entry.relay, entry.base_version) for entry in manifest] == [
            (relay, number) for relay in range(3)
        ]


@pytest.mark.parametrize(
    "settings", [{"commit_rule": "all"}, {"commit_rule": "buffer", "buffer_size": 3}]
)
def test_a_dead_relay_delays_a_version_by_less_than_three_windows(tmp_path, settings):
    overrides = {f"round.{key}": value for key, value in settings.items()}
    overrides["faults"] = [{"targets": ["relay-2"]}]
    trial = run_job(create_ring_scenario(tmp_path, overrides=overrides), 900)
    assert {len(manifest) for manifest in list_manifests(trial)} == {2}
    assert all(WINDOW_S < gap_s < 3 * WINDOW_S for gap_s in list_gaps_s(trial))


def test_a_relay_that_is_late_for_all_fetches_the_version_and_trains_on_the_next(tmp_path):
    """Only relay-2 can receive version 1 in time, and its late work is already in round 2."""
    faults = [
        {"kind": "link_outage", "targets": ["relay-2"], "at_s": 5, "duration_s": 345},
        {"kind": "link_outage", "targets": ["relay-0", "relay-1"], "at_s": 200, "duration_s": 300},
    ]
    settings = {"round.commit_rule": "all", "faults": faults}
    trial = run_job(create_ring_scenario(tmp_path, overrides=settings), 700)
    rows = [row for row in trial.read_history() if getattr(row, "relay", None) == 2]
    assert [row.version for row in rows if isinstance(row, events.RelayAdopted)][:3] == [0, 1, 2]
    assert [row.base_version for row in rows if isinstance(row, events.TrainingStarted)][:2] == [
        0,
        2,
    ]


def test_a_buffer_that_cannot_fill_is_refused(tmp_path):
    scenario = create_ring_scenario(tmp_path, overrides={"round.commit_rule": "buffer"})
    with pytest.raises(InputError, match=r"round\.buffer_size = 10 exceeds the fleet's 3 relays"):
        build_world(scenario)


def test_a_weight_depends_on_the_relay_and_its_region(tmp_path):
    (tmp_path / "by_relay.py").write_text(
        "from orbitsplit.learning.strategies import FedAvg\n"
        "class Strategy(FedAvg):\n"
        "    def get_weight(self, clip_count, staleness, region_name, *, relay, region):\n"
        "        return (1 + relay) * {(0, 'near'): 1, (1, 'far'): 10}[region, region_name]\n"
        "def create_strategy():\n"
        "    return Strategy(1.0)\n"
    )
    regions = [
        {"name": name, "latitude_deg": 0, "longitude_deg": 0, "relay_count": count}
        for name, count in (("near", 2), ("far", 1))
    ]
    factory = f"{tmp_path / 'by_relay.py'}:create_strategy"
    settings = {"fleet.regions": regions, "strategy.factory": factory}
    manifest = list_manifests(run_job(create_ring_scenario(tmp_path, overrides=settings), 200))[0]
    assert [entry.weight / manifest[0].weight for entry in manifest] == [1, 2, 30]


def create_sparse_scenario(directory, common_start_s=None, overrides=()):
    """Each of five relays has every fifth pass. All of them have the one at `common_start_s`."""
    settings = {"round.duration_s": LONG_ROUND_S, **dict(overrides)}
    scenario = create_ring_scenario(directory, relay_count=5, overrides=settings)
    rows = contact_plans.format_ring(12, 20_000, 2000)
    for index, start_s in enumerate(range(0, 20_000, WINDOW_S)):
        for relay in range(5) if start_s == common_start_s else [index % 5]:
            names = (f"satellite-{index % 12}", f"relay-{relay}")
            rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S - 10, 64)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


@pytest.mark.parametrize("faults", [[], [{"at_s": 700, "disk": "empty"}]])
def test_a_long_round_is_kept_where_no_interval_is_eligible(tmp_path, faults):
    trial = run_job(create_sparse_scenario(tmp_path, overrides={"faults": faults}), 1300)
    assert list_gaps_s(trial)[:3] == pytest.approx([LONG_ROUND_S] * 3, abs=WINDOW_S)
    assert [len(manifest) for manifest in list_manifests(trial)[:2]] == [5, 5]


def test_pending_promises_nothing_so_the_relay_can_upload_again(tmp_path, monkeypatch):
    """The aggregator replies `pending` to the first upload of each relay, and discards it."""
    handle_upload_part, discarded = Aggregator.handle_upload_part, {}

    def discard_first_upload(aggregator, gateway, part):
        header = part.header
        if header.relay in discarded:
            handle_upload_part(aggregator, gateway, part)
            return
        discarded[header.relay] = header.payload_digest
        outcome = Outcome(header.relay, header.base_version, header.payload_digest, None, PENDING)
        aggregator.round._network.send(gateway, m.Replies((m.OutcomeReply(outcome, 0, 0),)))

    monkeypatch.setattr(Aggregator, "handle_upload_part", discard_first_upload)
    trial = run_job(create_sparse_scenario(tmp_path), 1300)
    assert {entry.relay: entry.payload_digest for entry in list_manifests(trial)[0]} == discarded
    acknowledgements = select_rows(trial.read_history(), events.ContributionAcknowledged)
    assert len(acknowledgements) >= len(discarded) == 5
    assert all(row.time_us >= trial.versions[row.version].time_us for row in acknowledgements)


def test_a_long_round_closes_in_time_for_an_eligible_interval(tmp_path):
    trial = run_job(create_sparse_scenario(tmp_path, common_start_s=15 * WINDOW_S), 2500)
    first_s, second_s, *_, last_s = list_gaps_s(trial)[:5]
    assert first_s + second_s < 17 * WINDOW_S
    assert [first_s, last_s] == pytest.approx([LONG_ROUND_S] * 2, abs=WINDOW_S)


def test_all_ends_a_long_round_when_the_last_relay_has_contributed(tmp_path):
    trial = run_job(create_sparse_scenario(tmp_path, overrides={"round.commit_rule": "all"}), 1300)
    assert {len(manifest) for manifest in list_manifests(trial)} == {5}
    assert 3 * WINDOW_S < list_gaps_s(trial)[0] < 6 * WINDOW_S


def test_a_long_round_is_shortened_where_intervals_are_eligible(tmp_path):
    scenario = create_ring_scenario(tmp_path, overrides={"round.duration_s": LONG_ROUND_S})
    assert build_world(scenario).timing.round_us < 3 * WINDOW_S * SECOND_US
