"""A carrier's partial sum gives the version of its payloads, and is merged whole or not at all."""

import numpy as np
import pytest
from msgspec.structs import replace
from tests.protocol.harness import WINDOW_S, create_ground_scenario, create_header, run_job
from tests.protocol.test_carriers import Node
from tests.seeded.promises import select_rows

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.custody.carrier import SatelliteCarrier
from orbitsplit.protocol.custody.partial_sums import iterate_sums
from orbitsplit.records import events
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world

SETTINGS = {"round.partial_sums": True, "round.max_staleness_versions": 1}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return build_world(create_ground_scenario(tmp_path_factory.mktemp("plan"), overrides=SETTINGS))


def create_bundle(world, relay, base_version=0):
    """The values are so large that their sum needs 64 bits."""
    merger = world.learner.merger
    values = np.random.default_rng(relay).integers(2**30, 2**31 - 1, merger.word_count, np.int32)
    payload = merger.codec.encode_values(values)
    return m.Bundle(create_header(relay, payload, base_version), 0, payload, is_summable=True)


def create_sum(world):
    ((_, (bundle,)),) = [
        (keys, [replace(parts[0], data=b"".join(part.data for part in parts))])
        for keys, parts in iterate_sums(world, [create_bundle(world, relay) for relay in range(3)])
    ]
    return bundle


def create_ledger(world):
    first = create_first_write(world)
    return Ledger(first.record.round, first.blobs, world.learner.merger, 1, world.relays)


def submit_bundle(ledger, bundle):
    return ledger.apply_submission(m.Submission(bundle.header, bundle.data))


def test_sum_gives_the_version_and_the_outcomes_of_its_payloads(world):
    summed, separate = create_ledger(world), create_ledger(world)
    assert submit_bundle(summed, create_sum(world))
    for relay in range(3):
        submit_bundle(separate, create_bundle(world, relay))
    for ledger in (summed, separate):
        ledger.close_round(0)
    assert summed.export_state() == separate.export_state()


@pytest.mark.parametrize("conflict", ["repeat", "decided", "stale", "relay_twice", "weights"])
def test_sum_with_one_conflict_changes_nothing(world, conflict, monkeypatch):
    ledger, bundle = create_ledger(world), create_sum(world)
    if conflict == "repeat":
        submit_bundle(ledger, bundle)
    elif conflict == "decided":
        submit_bundle(ledger, create_bundle(world, 2))
    elif conflict == "stale":
        entries = bundle.header.entries[:2]
        bundle = replace(bundle, header=replace(bundle.header, entries=entries))
        for base_version in range(2):
            submit_bundle(ledger, create_bundle(world, 2, base_version))
            ledger.close_round(0)
    elif conflict == "relay_twice":
        entries = bundle.header.entries[:2] + bundle.header.entries[1:2]
        bundle = replace(bundle, header=replace(bundle.header, entries=entries))
    else:
        monkeypatch.setattr(ledger, "_compute_weight", lambda header: 1 + header.relay // 2)
    state = ledger.export_state()
    assert not submit_bundle(ledger, bundle)
    assert ledger.export_state() == state


@pytest.mark.parametrize("difference", ["base", "clips", "damage", "part"])
def test_only_whole_intact_payloads_of_one_weight_are_summed(world, difference):
    *bundles, last = (create_bundle(world, relay) for relay in range(4))
    last = {
        "base": replace(last, header=replace(last.header, base_version=1)),
        "clips": replace(last, header=replace(last.header, clip_count=9)),
        "damage": replace(last, data=bytes(len(last.data))),
        "part": replace(last, data=last.data[:-4]),
    }[difference]
    ((keys, _),) = iterate_sums(world, [*bundles, last])
    assert keys == [bundle.get_key() for bundle in bundles]
    assert not list(iterate_sums(world, [*bundles[:2], last]))  # That sum would save nothing.


@pytest.mark.parametrize(
    ("event", "entry_count"), [("none", 3), ("restart", 0), ("lost_receipt", 0)]
)
def test_bundle_that_may_have_a_copy_is_not_summed(world, event, entry_count):
    """Satellite 0 is over station 0 in the second window."""
    carrier, station = Node(world, 0, SatelliteCarrier), world.node_table.stations[0]
    bundles = tuple(create_bundle(world, relay) for relay in range(3))
    carrier.deliver_message(1, m.CustodyTransfer(bundles[:2]))
    if event == "restart":
        carrier = Node(world, 0, SatelliteCarrier, 1, carrier.disk)
    elif event == "lost_receipt":
        (transfer,) = carrier.run_for(WINDOW_S + 1, m.CustodyTransfer)
        carrier.program.handle_undelivered(station, transfer)
    transfers = carrier.deliver_message(1, m.CustodyTransfer(bundles[2:]), m.CustodyTransfer)
    transfers += carrier.run_for(1.2 * WINDOW_S, m.CustodyTransfer)
    assert {len(item.header.entries) for each in transfers for item in each.bundles} == {
        entry_count
    }


def count_station_bytes(trial):
    rows = [row for name, log in trial._files.logs.items() if "links/sat" in name for row in log]
    return sum(
        row.byte_count for row in select_rows(rows, events.Transmission) if row.kind == "upload"
    )


def test_job_has_the_same_versions_and_fewer_bytes(tmp_path):
    plain, summed = (
        run_job(create_ground_scenario(tmp_path, overrides={"round.partial_sums": value}), 2000)
        for value in (False, True)
    )
    assert [item.version.file for item in summed.versions] == [
        item.version.file for item in plain.versions
    ]
    assert count_station_bytes(summed) < 0.9 * count_station_bytes(plain)


@pytest.mark.parametrize("crosslinks", ["none", "intermittent"])
def test_lost_and_duplicated_sums_are_merged_once(tmp_path, crosslinks):
    fault = {"targets": ["satellites"], "disk": "old", "duration_s": 5, "at_s": 470, "every_s": 470}
    settings = {"round.partial_sums": True, "faults": [fault], "links.duplicate_fraction": 0.3}
    trial = run_job(create_ground_scenario(tmp_path, crosslinks, settings), 3000)
    counts = trial.world.branch_counts
    assert counts["partial_sum_merged"] and counts["duplicate_bundle_dropped"]
