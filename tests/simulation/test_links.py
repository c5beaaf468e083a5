"""A part that is in transit when its contact ends."""

from msgspec.structs import replace
from tests.protocol.harness import WINDOW_S, create_ring_scenario

from orbitsplit.protocol.messages import VersionPart
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import Delivery, Undelivered
from orbitsplit.simulation.links import SatelliteLinks
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US


def test_the_bytes_that_crossed_before_the_contact_ended_are_delivered(tmp_path):
    world = build_world(create_ring_scenario(tmp_path, ground_kbit_s=8))
    relay, conditions = world.names.satellite_count, Conditions(world)
    conditions.states[0] = conditions.states[relay] = RUNNING
    links = SatelliteLinks(world, conditions, 0, 0)
    data = bytes(range(200)) * 100  # 20 s at 8 kbit/s
    part = VersionPart(create_first_write(world).record.round.versions[0], len(data), 0, data, 0)

    links.transmit_messages((WINDOW_S - 10) * SECOND_US, [(relay, part, "version")])
    while (wake_us := links.get_wake_us()) < NEVER_US:
        links.transmit_messages(wake_us, [])

    messages = {type(envelope): envelope.message for envelope in links.envelopes}
    byte_count = len(messages[Delivery].data)
    assert 9_000 < byte_count < 10_000
    assert messages == {
        Delivery: replace(part, data=data[:byte_count]),
        Undelivered: replace(part, offset=byte_count, data=data[byte_count:]),
    }
