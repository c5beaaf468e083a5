"""Parts of a version on a downlink: segments, the end of a contact, and losses."""

import pytest
from msgspec.structs import replace
from tests.protocol.harness import WINDOW_S, create_ring_scenario
from tests.seeded.scenarios import COMMON_SETTINGS

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.protocol.messages import VersionPart
from orbitsplit.records.events import Transmission, TransmissionLost
from orbitsplit.records.shared_blobs import compute_digest
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import Delivery, Undelivered
from orbitsplit.simulation.links import SatelliteLinks
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US

DATA = bytes(range(200)) * 100  # 20 s at 8 kbit/s


def send_version(directory, starts_s, kbit_s=8, loss_fraction=0.0):
    """Send DATA at each of `starts_s`. Return the links, the deliveries and the undelivered parts."""
    overrides = {"links.loss_fraction": loss_fraction}
    world = build_world(create_ring_scenario(directory, ground_kbit_s=kbit_s, overrides=overrides))
    relay, conditions = world.node_table.get_relay_node(0), Conditions(world)
    conditions.states[0] = conditions.states[relay] = RUNNING
    links = SatelliteLinks(world, conditions, 0, 0)
    info = replace(create_first_write(world).record.round.versions[0], digest=compute_digest(DATA))
    part = VersionPart(0, info, len(DATA), 0, DATA, 0)
    for start_s in starts_s:
        links.receive_offers(start_s * SECOND_US, [])
        links.transmit_messages(start_s * SECOND_US, [(relay, part, "version")])
    while (wake_us := links.get_wake_us()) < NEVER_US:
        links.transmit_messages(wake_us, [])
    deliveries = [item for item in links.envelopes if isinstance(item, Delivery)]
    return links, deliveries, [item for item in links.envelopes if isinstance(item, Undelivered)]


def join_data(envelopes):
    return b"".join(envelope.message.data for envelope in envelopes)


def count_link_bytes(links):
    return sum(row.byte_count for row in links.log if isinstance(row, Transmission))


@pytest.mark.parametrize(("loss_fraction", "min_byte_count"), [(0, 9_700), (0.2, 5_000)])
def test_the_bytes_that_crossed_before_the_contact_ended_are_delivered(
    tmp_path, loss_fraction, min_byte_count
):
    links, deliveries, undelivered = send_version(tmp_path, [WINDOW_S - 10], 8, loss_fraction)
    lost_us = sum(
        row.end_us - row.time_us for row in links.log if isinstance(row, TransmissionLost)
    )
    assert min_byte_count < len(join_data(deliveries)) < 10_000 - lost_us / 1000
    assert join_data(deliveries) + join_data(undelivered) == DATA
    assert undelivered[0].message.offset == len(join_data(deliveries))


@pytest.mark.parametrize(("kbit_s", "segment_count"), [(8, 6), (1000, 1)])
def test_only_a_long_transfer_arrives_in_segments_and_they_share_a_header(
    tmp_path, kbit_s, segment_count
):
    links, deliveries, _ = send_version(tmp_path, [0], kbit_s)
    assert len({delivery.arrival_us for delivery in deliveries}) == segment_count
    assert len(DATA) < count_link_bytes(links) < len(DATA) + 200


def test_a_loss_repeats_only_its_frame(tmp_path):
    links, deliveries, undelivered = send_version(tmp_path, [0], loss_fraction=0.2)
    durations_us = [
        row.end_us - row.time_us for row in links.log if isinstance(row, TransmissionLost)
    ]
    assert (join_data(deliveries), undelivered) == (DATA, [])
    assert 0 < max(durations_us) < WINDOW_S * SECOND_US / 64
    assert count_link_bytes(links) == pytest.approx(len(DATA) + sum(durations_us) / 1000, abs=200)


def test_a_new_download_replaces_the_running_one(tmp_path):
    _, deliveries, undelivered = send_version(tmp_path, [0, 5])
    assert join_data(deliveries).endswith(DATA)
    assert deliveries[-1].arrival_us < 26 * SECOND_US
    assert not undelivered


def test_transfer_across_a_full_hour_follows_the_next_draw_of_its_crosslink():
    settings = {"links.contact_failure_fraction": 0.5, "links.crosslink_kbit_s": 8}
    world = build_world(load_scenario(None, COMMON_SETTINGS | settings))
    conditions, start_us = Conditions(world), BLOCK_US - 10 * SECOND_US
    conditions.states[:] = [RUNNING] * len(conditions.states)
    info = create_first_write(world).record.round.versions[0]
    part, outcomes = VersionPart(0, info, len(DATA), 0, DATA, 0), set()
    for rows in world.plan.iterate_contacts(BLOCK_US, real=True):
        for source, destination, open_us, end_us, *_ in rows.tolist():
            is_crosslink = world.node_table.is_crosslink(source, destination)
            if not (is_crosslink and open_us <= start_us and end_us >= BLOCK_US):
                continue
            links = SatelliteLinks(world, conditions, source, 0)
            links.transmit_messages(start_us, [(destination, part, "version")])
            while (wake_us := links.get_wake_us()) < NEVER_US:
                links.transmit_messages(wake_us, [])
            finish_us = max(row.end_us for row in links.log if isinstance(row, Transmission))
            assert finish_us == pytest.approx(min(end_us, start_us + 20 * SECOND_US), abs=500_000)
            outcomes.add(finish_us > BLOCK_US)
    assert outcomes == {False, True}
