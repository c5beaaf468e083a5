"""Each frame on a sensor's link, and each repeat of it, is lost with the link's `loss_fraction`."""

from collections import Counter

import pytest
from tests.protocol.harness import create_ring_scenario

from orbitsplit.protocol.messages import FRAME_OVERHEAD_BYTES
from orbitsplit.protocol.training.steps import StepTag, measure_round_messages
from orbitsplit.simulation.sensor_losses import SENSOR_FRAME_BYTE_COUNT, RoundLosses
from orbitsplit.simulation.world import build_world

SENSOR_COUNT = 20_000
TAG = StepTag(0, 0, 500_000, 0)


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    overrides = {"training.batch_size": 20}
    return build_world(create_ring_scenario(tmp_path_factory.mktemp("plan"), overrides=overrides))


@pytest.mark.parametrize("loss_fraction", [0.02, 0.5])
def test_losses_of_each_frame_are_geometric(world, loss_fraction):
    losses, size = (
        RoundLosses(world, loss_fraction, TAG),
        measure_round_messages(world, 0)[0].gradient,
    )
    offsets = range(0, size, SENSOR_FRAME_BYTE_COUNT)
    lost_counts, repeated_counts = Counter(), Counter()
    for sensor in range(SENSOR_COUNT):
        if lost := losses.draw_offsets(sensor).get(2):  # the first gradient
            sizes = [min(SENSOR_FRAME_BYTE_COUNT, size - offset) for offset in lost]
            byte_count = sum(sizes) + len(sizes) * FRAME_OVERHEAD_BYTES
            assert losses.count_repeated_bytes([sensor])[sensor][2] == byte_count
            assert losses.get_transfers(sensor, 100.0)[0][2][1] == byte_count
            lost_counts.update(set(lost))
            repeated_counts.update(lost)
    assert len(offsets) > 2 and sorted(lost_counts) == list(offsets)
    expected_count = SENSOR_COUNT * loss_fraction
    for offset in offsets:
        assert lost_counts[offset] == pytest.approx(expected_count, abs=4 * expected_count**0.5)
        mean_count = repeated_counts[offset] / lost_counts[offset]
        assert mean_count == pytest.approx(1 / (1 - loss_fraction), rel=0.04)


def test_losses_differ_between_rounds_and_vanish_with_their_fraction(world):
    def list_losses(loss_fraction, invited_us):
        losses = RoundLosses(world, loss_fraction, StepTag(0, 0, invited_us, 0))
        return [losses.draw_offsets(sensor) for sensor in range(100)]

    assert list_losses(0.1, 0) == list_losses(0.1, 0) != list_losses(0.1, 500_000)
    assert not any(list_losses(5e-324, 0))
