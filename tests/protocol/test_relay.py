"""A relay's outcomes after a rollback of its disk, and the versions that it adopts."""

import itertools
import statistics
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace
from tests.protocol.harness import (
    WINDOW_S,
    create_header,
    create_ring_scenario,
    create_trial,
    run_job,
)
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows
from tests.seeded.split_scenarios import format_group

from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.consensus.record import Outcome
from orbitsplit.records import events
from orbitsplit.scenario import apply_overrides
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


def test_a_rolled_back_relay_learns_its_acknowledgement_again(tmp_path):
    fault = {"at_s": 900, "every_s": 200, "targets": ["relay-0"], "disk": "old", "duration_s": 5}
    trial = run_job(create_ring_scenario(tmp_path, overrides={"faults": [fault]}), 3000)
    history, versions = trial.read_history(), defaultdict(list)
    for row in select_rows(history, events.ContributionAcknowledged):
        versions[row.relay, row.base_version].append(row.version)
    assert trial.world.branch_counts["outcome_from_archive"] >= 3
    assert sum(len(numbers) > 1 for numbers in versions.values()) >= 3
    assert all(len(set(numbers)) == 1 for numbers in versions.values())
    assert not select_rows(history, events.ContributionSuperseded)


def simulate_late_query(directory, holder_faults):
    """Relay 0 restarts at 7,950 s with an old disk, whose contribution an early version has merged."""
    faults = [
        {"kind": "link_outage", "targets": ["relay-0"], "at_s": 1445, "duration_s": 480},
        {"targets": ["relay-0"], "at_s": 2450, "duration_s": 5500, "disk": "old"},
        *holder_faults,
    ]
    settings = {"faults": faults, "round.duration_s": 480}
    scenario = create_ring_scenario(directory, relay_count=4, overrides=settings)
    rows = format_group(range(15), 0, 40_000, 10_000)
    for (index, start_s), relay in itertools.product(enumerate(range(0, 40_000, 300)), range(4)):
        names = f"satellite-{5 + index % 5 if index else 0}", f"relay-{relay}"
        rows += contact_plans.format_contact(*names, start_s, start_s + 300, 64)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    trial = create_trial(apply_overrides(scenario, {"stop.max_commit_gap_s": 3000}), 10_000)
    trial.simulate()
    return trial


def test_outcome_waits_for_paused_holders_although_six_successors_were_replaced(tmp_path):
    """Only the first three holders have the version that merged the rolled-back relay's work."""
    pauses = [
        {"kind": "pause", "targets": ["archive"] * 2, "at_s": at_s, "duration_s": 1500}
        for at_s in (4400, 4900, 5400)
    ]
    first = {"kind": "pause", "targets": ["archive"] * 3, "at_s": 4000, "duration_s": 5000}
    trial = simulate_late_query(tmp_path, [first, *pauses])
    assert trial.world.branch_counts["archive_holder_replaced"] >= 9
    assert trial.world.branch_counts["outcome_from_archive"]
    assert not select_rows(trial.read_history(), events.ContributionSuperseded)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a lost holder looks like a paused one"
)
def test_rolled_back_relay_trains_again_after_the_loss_of_all_holders(tmp_path):
    trial = simulate_late_query(tmp_path, [{"targets": ["archive"] * 3, "at_s": 4000}])
    starts = select_rows(trial.read_history(), events.TrainingStarted)
    assert any(row.relay == 0 and row.time_us > 7950 * SECOND_US for row in starts)


@pytest.mark.parametrize(
    ("merged_payload", "defect", "base_version", "has_lost_version", "expected"),
    [
        (b"payload", None, 0, False, (7, None)),
        (b"another", None, 0, False, (None, "duplicate")),
        (None, "non_finite", 0, False, (None, "non_finite")),
        (None, None, 0, False, (None, "stale")),
        (None, None, 0, True, (None, "superseded")),
        (None, None, 8, False, (None, "superseded")),
    ],
)
def test_the_outcome_of_a_replaced_base_follows_from_the_manifests(
    tmp_path, merged_payload, defect, base_version, has_lost_version, expected
):
    world = build_world(create_ring_scenario(tmp_path))
    first = create_first_write(world)
    state = first.record.round
    state = replace(state, versions=(replace(state.versions[0], number=10),))
    ledger = Ledger(state, first.blobs, world.learner.merger, max_staleness=4, relays=world.relays)
    header = replace(create_header(0, b"payload", base_version), defect=defect)
    merged = merged_payload and Outcome(
        0, 0, create_header(0, merged_payload).payload_digest, 7, None
    )
    outcome = ledger.derive_outcome(header, merged, has_lost_version)
    assert (outcome.version, outcome.reason) == expected
    assert ledger.list_archived_merges(header) == range(base_version + 1, min(base_version + 6, 10))


def test_a_relay_trains_again_on_the_version_that_it_holds(tmp_path):
    fault = {"kind": "link_outage", "at_s": 0, "targets": ["sensors"], "duration_s": 2 * WINDOW_S}
    history = run_job(
        create_ring_scenario(tmp_path, overrides={"faults": [fault]}), 400
    ).read_history()
    starts = select_rows(history, events.TrainingStarted)
    assert sum(row.relay == row.base_version == 0 for row in starts) >= 3
    adoptions = Counter(
        (row.relay, row.version) for row in select_rows(history, events.RelayAdopted)
    )
    assert set(adoptions.values()) == {1}


@pytest.mark.parametrize("kind", ["link_outage", "crash"])
def test_a_relay_asks_silent_sensors_again_without_waiting_for_a_tick(tmp_path, kind):
    fault = {"kind": kind, "at_s": 0, "targets": ["sensors"], "duration_s": 2 * WINDOW_S}
    overrides = {"faults": [fault], "training.sensor_step_s": 1}
    trial = run_job(create_ring_scenario(tmp_path, overrides=overrides), 400)
    rows = select_rows(trial.read_history(), events.TrainingStarted)
    starts_us = [row.time_us for row in rows if row.relay == row.base_version == 0]
    gaps_us = [second - first for first, second in itertools.pairwise(starts_us)]
    assert statistics.median(gaps_us) < trial.world.timing.tick_us


def test_every_version_reaches_a_relay_while_all_of_them_train(tmp_path):
    overrides = {"training.sensor_step_s": 1.2 * WINDOW_S}
    trial = run_job(create_ring_scenario(tmp_path, overrides=overrides), 1200)
    adoptions = select_rows(trial.read_history(), events.RelayAdopted)
    assert trial.world.branch_counts["version_prefetched"]
    for published in trial.versions[:-1]:
        number = published.version.info.number
        first_us = min(row.time_us for row in adoptions if row.version >= number)
        assert first_us - published.time_us < WINDOW_S * SECOND_US


@pytest.mark.parametrize(("satellite_kbit_s", "is_direct"), [(768, True), (0.2, False)])
def test_an_upload_needs_a_grant_only_if_the_relays_can_fill_the_uplink(
    tmp_path, satellite_kbit_s, is_direct
):
    overrides = {"links.satellite_uplink_kbit_s": satellite_kbit_s, "training.sensor_step_s": 6}
    scenario = create_ring_scenario(
        tmp_path, relay_count=1, overrides=overrides, ground_kbit_s=0.25
    )
    trial = run_job(scenario, 1500)
    parts = select_rows(trial.read_history(), events.UploadSent)
    assert bool(trial.world.branch_counts["upload_without_grant"]) == is_direct
    assert any(part.offset for part in parts)
    byte_count = trial.world.learner.update_byte_count
    sent_counts = Counter()
    for part in parts:
        sent_counts[part.base_version] += part.byte_count
    if is_direct:  # No part missed the end of its pass.
        assert set(sent_counts.values()) == {byte_count}
    else:  # A full uplink delays a part beyond its pass, and only its rest is repeated.
        assert max(sent_counts.values()) < 1.25 * byte_count


def test_a_relay_abandons_a_training_that_has_gone_stale(tmp_path):
    overrides = {
        "training.sensor_step_s": 0.4 * WINDOW_S,
        "sensors.step_time_sigma": 0.8,
        "round.max_staleness_versions": 0,
    }
    histories = []
    for has_lookahead in (True, False):
        settings = overrides | {"runtime.cell_lookahead": has_lookahead}
        trial = run_job(create_ring_scenario(tmp_path, overrides=settings), 1500)
        histories.append(select_rows(trial.read_history(), events.TrainingFinished))
    assert sorted(histories[0], key=repr) == sorted(histories[1], key=repr)
    adoptions = select_rows(trial.read_history(), events.RelayAdopted)
    assert trial.world.branch_counts["stale_training_abandoned"]
    for row in histories[0]:
        later = [item for item in adoptions if item.relay == row.relay]
        later_us = [item.time_us for item in later if item.version > row.base_version]
        assert row.time_us <= min(later_us, default=row.time_us) + SECOND_US


@pytest.mark.parametrize("kind", ["pause", "crash"])
@pytest.mark.parametrize("duration_s", [100, 102, 104, 106])
def test_a_relay_trains_as_soon_as_its_sensors_return(tmp_path, kind, duration_s):
    fault = {"kind": kind, "at_s": 0, "targets": ["sensors"], "duration_s": duration_s}
    scenario = create_ring_scenario(tmp_path, relay_count=1, overrides={"faults": [fault]})
    history = run_job(scenario, 150).read_history()
    step_us = select_rows(history, events.GradientsSent)[0].time_us
    starts_us = [row.time_us for row in select_rows(history, events.TrainingStarted)]
    start_us = max(time_us for time_us in starts_us if time_us < step_us)
    assert start_us <= (duration_s + 0.5) * SECOND_US


def test_an_upload_survives_the_loss_of_an_aggregator_that_was_its_gateway(tmp_path):
    fault = {"at_s": 105, "targets": ["satellite-0"], "disk": "empty", "duration_s": 500}
    scenario = create_ring_scenario(
        tmp_path, relay_count=1, overrides={"faults": [fault]}, ground_kbit_s=0.25
    )
    trial = run_job(scenario, 300)
    parts = select_rows(trial.read_history(), events.UploadSent)
    offsets = [part.offset for part in parts if part.base_version == 0 and part.satellite != 0]
    assert parts[0].satellite == 0
    assert min(offsets) > trial.world.learner.update_byte_count / 3
