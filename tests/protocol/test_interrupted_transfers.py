"""Transfers on a ground link whose satellite is paused, crashes or is slowed."""

from itertools import pairwise

import pytest
from msgspec.structs import replace
from tests.protocol.harness import WINDOW_S, create_header, create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.protocol.messages import UploadPart
from orbitsplit.records import events
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import Delivery, UplinkOffer
from orbitsplit.simulation.links import SatelliteLinks
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US


def read_rows(directory, fault, row_type, ground_kbit_s):
    """Return the rows of `row_type` of a job with one relay, and `fault` of its first gateway."""
    overrides = {"faults": [fault | {"targets": ["satellite-0"], "duration_s": 2}]}
    scenario = create_ring_scenario(
        directory, 6, 1, overrides=overrides, ground_kbit_s=ground_kbit_s
    )
    return select_rows(run_job(scenario, WINDOW_S).read_history(), row_type)


@pytest.mark.parametrize(("ground_kbit_s", "at_s"), [(0.36, 15), (0.36, 36), (2, 6)])
def test_download_resumes_after_a_pause_of_its_gateway(tmp_path, ground_kbit_s, at_s):
    """The pause costs its 2 s, the interrupted segment of W/32, and the header of the rest."""
    undisturbed, paused = (
        read_rows(tmp_path, {"kind": "pause", "at_s": time_s}, events.RelayAdopted, ground_kbit_s)
        for time_s in (WINDOW_S, at_s)
    )
    max_delay_s = 2 + WINDOW_S / 32 + 192 / (125 * ground_kbit_s)
    assert 0 < paused[0].time_us - undisturbed[0].time_us <= max_delay_s * SECOND_US


@pytest.mark.parametrize("at_s", [60, 70])
@pytest.mark.parametrize(("kind", "max_delay_s"), [("pause", 8), ("crash", 24)])
def test_upload_resumes_after_a_fault_of_its_gateway(tmp_path, kind, max_delay_s, at_s):
    """The upload starts at 55 s, and takes about 30 s. After a crash, it waits for a takeover."""
    first, second = read_rows(tmp_path, {"kind": kind, "at_s": at_s}, events.UploadSent, 0.36)[:2]
    assert second.payload_digest == first.payload_digest
    assert second.time_us < (at_s + max_delay_s) * SECOND_US
    assert (second.offset > 0) == (at_s > 60)


@pytest.mark.parametrize("is_slowed_later", [False, True])
def test_upload_reaches_a_slowed_gateway_as_it_crosses(tmp_path, is_slowed_later):
    byte_count = 20_000
    world = build_world(create_ring_scenario(tmp_path, ground_kbit_s=200))
    relay, conditions = world.node_table.get_relay_node(0), Conditions(world)
    conditions.states[0] = conditions.states[relay] = RUNNING
    links, slot_us = SatelliteLinks(world, conditions, 0, 0), world.timing.slot_us
    part = UploadPart(create_header(0, bytes(byte_count)), 0, bytes(byte_count))
    offer = UplinkOffer(
        slot_us, relay, 0, 1, 0, relay, part, "upload", 1 if is_slowed_later else 0.01
    )
    links.receive_offers(slot_us, [offer])
    if is_slowed_later:
        conditions.get_rate_factor = lambda source, destination: 0.01
        links.update_rates(slot_us)
    while (wake_us := links.get_wake_us()) < NEVER_US:
        repeat = replace(offer, arrival_us=wake_us, rate_factor=0.01)  # No byte may cross twice.
        links.receive_offers(wake_us, [repeat] if wake_us < 20 * SECOND_US else [])
    times_us = [item.arrival_us for item in links.envelopes if isinstance(item, Delivery)]
    gaps_us = [second - first for first, second in pairwise([0, *times_us])]
    assert max(gaps_us) <= (WINDOW_S / 32 + 1) * SECOND_US
    assert sum(len(item.message.data) for item in links.envelopes) == byte_count
    rows = [row for row in links.log if isinstance(row, events.Transmission)]
    for item in links.envelopes:
        sent_count = sum(row.byte_count for row in rows if row.end_us <= item.arrival_us)
        assert item.message.offset + len(item.message.data) < sent_count
