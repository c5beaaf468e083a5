"""Versions and uploads while a gateway is known to be slow."""

from tests.protocol.harness import (
    RecordingNetwork,
    create_context,
    create_ring_scenario,
)

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.aggregation.version_sender import send_version
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.simulation.world import build_world


def test_slow_gateway_gets_a_version_in_small_parts(tmp_path):
    context = create_context(build_world(create_ring_scenario(tmp_path)), 0)
    network, file = RecordingNetwork(), bytes(range(256)) * 1000
    network.list_slow_satellites = lambda: (6,)
    reply = m.VersionReply(VersionInfo(1, b"digest", b"", b"", 0), None, 0)
    send_version(context, network, reply, file, [5, 6])
    parts = {5: [], 6: []}
    for gateway, part in network.take_sent():
        parts[gateway].append(part.file)
    assert b"".join(parts[5]) == b"".join(parts[6]) == file
    assert (len(parts[5]), len(parts[6])) == (3, 32)
