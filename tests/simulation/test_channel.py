import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbitsplit.protocol.messages import CancelRequest
from orbitsplit.simulation.channel import Channel, Transfer
from orbitsplit.units import NEVER_US, SECOND_US

LINK_KBIT_S = [24.0, 256.0, 256.0, 1000.0]


def create_transfer(source, byte_count, priority=4, close_us=NEVER_US):
    kbit_s = LINK_KBIT_S[source]
    return Transfer(
        source, 9, CancelRequest(), "upload", priority, byte_count, kbit_s, kbit_s, close_us, 0
    )


@settings(derandomize=True)
@given(
    st.sampled_from([100.0, 300.0, 2000.0]),
    st.lists(
        st.tuples(
            st.integers(0, 20), st.integers(0, 3), st.integers(1, 300_000), st.integers(0, 5)
        ),
        min_size=1,
        max_size=20,
    ),
)
def test_no_link_or_budget_is_exceeded(budget_kbit_s, requests):
    log, completions = [], []
    channel = Channel(budget_kbit_s, log)
    for second, source, byte_count, priority in sorted(requests):
        completions += channel.advance_time(second * SECOND_US)
        channel.add_transfer(second * SECOND_US, create_transfer(source, byte_count, priority))
    completions += channel.advance_time(NEVER_US - 1)
    assert [is_complete for _, _, is_complete in completions] == [True] * len(requests)
    assert sum(row.byte_count for row in log) == pytest.approx(sum(entry[2] for entry in requests))
    for start_us, _ in itertools.pairwise(
        sorted({time_us for row in log for time_us in (row.time_us, row.end_us)})
    ):
        rates = [0.0] * len(LINK_KBIT_S)
        for row in log:
            if row.time_us <= start_us < row.end_us:
                rates[row.source_node] += row.byte_count * 8000 / (row.end_us - row.time_us)
        assert sum(rates) <= budget_kbit_s * (1 + 1e-9)
        assert all(
            rate <= limit * (1 + 1e-9) for rate, limit in zip(rates, LINK_KBIT_S, strict=True)
        )


def test_control_preempts_an_upload():
    channel = Channel(256.0, [])
    upload, request = create_transfer(1, 320_000), create_transfer(2, 32_000, priority=0)
    channel.add_transfer(0, upload)
    channel.advance_time(SECOND_US)
    channel.add_transfer(SECOND_US, request)
    assert channel.advance_time(20 * SECOND_US) == [
        (request, 2 * SECOND_US, True),
        (upload, 11 * SECOND_US, True),
    ]


def test_transfer_fails_when_its_contact_ends():
    log = []
    channel = Channel(256.0, log)
    upload = create_transfer(1, 320_000, close_us=3 * SECOND_US)
    channel.add_transfer(0, upload)
    assert channel.advance_time(20 * SECOND_US) == [(upload, 3 * SECOND_US, False)]
    assert [row.byte_count for row in log] == [96_000]


def enter_next_second(transfer):
    transfer.close_us += SECOND_US
    return True


def test_queued_transfer_skips_the_rows_that_ended_meanwhile():
    channel = Channel(256.0, [])
    first, second = (create_transfer(source, 320_000, close_us=SECOND_US) for source in (1, 2))
    channel.add_transfer(0, first)
    channel.add_transfer(0, second)
    assert channel.advance_time(30 * SECOND_US, enter_next_second) == [
        (first, 10 * SECOND_US, True),
        (second, 20 * SECOND_US, True),
    ]


def test_link_that_is_cut_at_a_row_boundary_stays_closed():
    channel = Channel(256.0, [])
    upload = create_transfer(1, 320_000, close_us=SECOND_US)
    channel.add_transfer(0, upload)
    channel.advance_time(SECOND_US, enter_next_second)
    channel.update_rates(SECOND_US, lambda *_: 0.0)
    assert channel.advance_time(30 * SECOND_US, enter_next_second) == [(upload, SECOND_US, False)]
