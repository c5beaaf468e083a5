"""The delays after a peer's consecutive timeouts."""

import pytest
from tests.protocol.harness import WINDOW_S, advance_time, create_context, create_ring_scenario

from orbitsplit.protocol.backoff import Backoff
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


@pytest.fixture
def context(tmp_path):
    return create_context(build_world(create_ring_scenario(tmp_path)), 0)


def test_the_delay_doubles_up_to_a_limit_and_simultaneous_timeouts_count_once(context):
    backoff, delays_s = Backoff(context, SECOND_US), []
    for _ in range(5):
        backoff.record_timeout(1)
        backoff.record_timeout(1)
        assert backoff.list_delayed() == [1]
        delays_s.append((backoff.get_retry_us(1) - context.now_us) / SECOND_US)
        advance_time(context, delays_s[-1])
        assert not backoff.is_delayed(1)
    assert delays_s == [1, 2, 4, 8, 8]


def test_a_reply_or_three_quiet_windows_reset_the_delay(context):
    backoff = Backoff(context, SECOND_US)
    for peer in (1, 2):
        backoff.record_timeout(peer)
    backoff.record_reply(1)
    assert [backoff.get_factor(peer) for peer in (1, 2)] == [1, 2]
    advance_time(context, 3 * WINDOW_S + 1)
    assert backoff.get_factor(2) == 1
