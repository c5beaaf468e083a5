"""Versions and uploads while a gateway is known to be slow."""

from tests.protocol.harness import (
    WINDOW_S,
    RecordingNetwork,
    create_context,
    create_ring_scenario,
    run_job,
)
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.aggregation.version_sender import send_version
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

RELAY_COUNT = 8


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


def test_relays_leave_a_slow_gateway_for_another_in_view(tmp_path):
    """Satellite 0 and one other are always in view, and the relays could fill their uplinks."""
    fault = {"kind": "link_outage", "at_s": 5, "targets": ["satellite-0"], "rate_factor": 0.01}
    overrides = {
        "faults": [fault | {"duration_s": 600}],
        "links.satellite_uplink_kbit_s": 64,
        "model.conv_channels": [16, 64],
    }
    scenario = create_ring_scenario(tmp_path, relay_count=RELAY_COUNT, overrides=overrides)
    rows = contact_plans.format_ring(12, 6000, 2000)
    for index, start_s in enumerate(range(0, 6000, WINDOW_S)):
        for relay in range(RELAY_COUNT):
            for satellite in ("satellite-0", f"satellite-{1 + index % 11}"):
                names = (satellite, f"relay-{relay}")
                rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S - 1, 640)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    trial = run_job(scenario, 3 * WINDOW_S)
    takeover_us = next(
        row.time_us
        for row in select_rows(trial.events, events.TermStarted)
        if row.cause == "takeover"
    )
    gateways = [
        row.satellite
        for row in select_rows(trial.read_history(), events.UploadSent)
        if 0 < row.time_us - takeover_us - 10 * SECOND_US < 2 * WINDOW_S * SECOND_US
    ]
    assert len(gateways) >= RELAY_COUNT
    assert 0 not in gateways
