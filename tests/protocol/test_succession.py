"""When a handoff begins, for a pass that ends at 1,000, a lead of 40 and W = 400."""

from types import SimpleNamespace

import pytest

from orbitsplit.protocol.consensus.succession import find_handoff_us


@pytest.mark.parametrize(
    ("partition_us", "now_us", "expected_us"),
    [
        (range(0), 0, 960),
        (range(900, 955), 0, 960),
        (range(965, 985), 0, 920),
        (range(905, 1100), 0, 860),
        (range(905, 1100), 880, 960),
        (range(700, 1100), 0, 650),
        (range(1100), 0, 960),
    ],
)
def test_handoff_precedes_a_planned_partition(partition_us, now_us, expected_us):
    environment = SimpleNamespace(
        timing=SimpleNamespace(handoff_lead_us=40, pass_window_us=400),
        plan=SimpleNamespace(
            core_schedule=None, is_connected=lambda time_us: time_us not in partition_us
        ),
    )
    assert find_handoff_us(environment, now_us, 1000) == expected_us
