"""An admission policy sees an upload's real size, not the bound that a codec declares."""

from tests.protocol.harness import create_ring_scenario
from tests.protocol.test_gateway import GatewayFixture

from orbitsplit.protocol.access import budget
from orbitsplit.simulation.world import build_world


def test_policy_gets_the_size_of_the_payload(tmp_path, monkeypatch):
    byte_counts = []

    def record_option(_, option):
        byte_counts.append(option.byte_count)
        return 0.0, 0

    monkeypatch.setattr(budget, "rank_option", record_option)
    fixture = GatewayFixture(build_world(create_ring_scenario(tmp_path)))
    fixture.announce_version(0)
    fixture.request_upload(0, 123)
    assert set(byte_counts) == {123}
