"""Steps that are stored as columns are read as they were written."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import astuple, replace

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.packed_steps import PACKED_TYPES, pack_steps
from orbitsplit.records.row_tables import RowGroups
from orbitsplit.records.step_columns import unpack_frames

NUMBERS = st.integers(0, 3) | st.integers(-(2**40), 2**40)
ROWS = st.one_of(
    st.builds(row_type, *[NUMBERS] * len(row_type.__struct_fields__))
    for row_type in (*PACKED_TYPES, events.SensorMoved)
)
FRAMES = st.lists(st.lists(ROWS, max_size=3) | st.lists(ROWS, min_size=30, max_size=40), max_size=4)
ROUND = [events.StepSent(500_000 * index, index % 4, 7, 0, 3, index // 4) for index in range(20)]


@given(FRAMES)
def test_frames_are_restored_as_rows_and_as_matrices(frames):
    stored = [list(pack_steps(rows)) for rows in frames]
    assert unpack_frames(stored) == frames
    matrices = RowGroups([row for rows in stored for row in rows]).matrices
    for row_type in PACKED_TYPES:
        expected = [list(astuple(row)) for rows in frames for row in rows if type(row) is row_type]
        assert (matrices[row_type][1].tolist() if row_type in matrices else []) == expected


def test_round_is_one_row_with_its_last_time():
    (pack,) = pack_steps(ROUND)
    assert (pack.time_us, pack.unit_us) == (ROUND[-1].time_us, 500_000)


@pytest.mark.parametrize("changes", [{"minima": [0]}, {"widths": b""}, {"excesses": b"1"}])
def test_inconsistent_columns_are_an_input_error(changes):
    with pytest.raises(InputError, match="invalid packed steps"):
        unpack_frames([[replace(*pack_steps(ROUND), **changes)]])
