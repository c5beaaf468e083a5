"""Divides a run's rows into windows, of which the checks hold one in memory at a time.

A row belongs to the window of its base version, or else of the version that it names. So a window
has all rows of each of its contributions and steps, however late they were written. Any other row
belongs to the window whose versions were the latest at its time.
"""

from collections.abc import Mapping, Sequence
from operator import attrgetter
from typing import Any

import numpy as np

from orbitsplit.records.events import Row
from orbitsplit.records.log import ROW_TYPES
from orbitsplit.scenario import Scenario
from orbitsplit.units import to_microseconds
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.manifests import ManifestHeader

WINDOW_ROW_COUNT = 320_000  # It takes about 40 MB to judge them.
MAX_WINDOW_VERSION_COUNT = 256  # The satellites' traffic does not shrink with the fleet.
_RELAY_ROWS_PER_ROUND = 20  # with its transmissions, and weighted by their size

_KEY_FIELDS = {
    row_type: next(
        name
        for name in ("base_version", "version", "time_us")
        if name in row_type.__struct_fields__
    )
    for row_type in ROW_TYPES
}


def count_window_versions(scenario: Scenario, relay_count: int) -> int:
    step_count = max(
        phase.training.sensors_per_round * phase.training.steps_per_round
        for phase in scenario.list_phases()
    )
    row_count = max(relay_count, 1) * (2 * step_count + _RELAY_ROWS_PER_ROUND)
    return max(1, min(WINDOW_ROW_COUNT // row_count, MAX_WINDOW_VERSION_COUNT))


class WindowPlan:
    def __init__(self, manifests: Mapping[int, ManifestHeader], version_count: int) -> None:
        self.version_count = version_count  # of a window
        windows, starts_us = [0], list[int]()
        for number, manifest in manifests.items():
            if number // version_count > windows[-1]:
                windows.append(number // version_count)
                starts_us.append(max([to_microseconds(manifest.time_s), *starts_us[-1:]]))
        self._windows, self._starts_us = np.array(windows), np.array(starts_us, np.int64)

    def locate_times(self, times_us: IntArray | int) -> Any:
        return self._windows[np.searchsorted(self._starts_us, times_us, side="right")]

    def locate_rows(self, row_type: type[Row], rows: Sequence[Row]) -> IntArray:
        """Return the window of each of `rows`, which all have `row_type`."""
        return self._locate_keys(row_type, read_column(rows, _KEY_FIELDS[row_type]))

    def locate_matrix(self, row_type: type[Row], matrix: IntArray) -> IntArray:
        """Like `locate_rows`, for a result of `tabulate_integers`."""
        column = row_type.__struct_fields__.index(_KEY_FIELDS[row_type])
        return self._locate_keys(row_type, matrix[:, column])

    def _locate_keys(self, row_type: type[Row], keys: IntArray) -> IntArray:
        is_time = _KEY_FIELDS[row_type] == "time_us"
        windows: IntArray = self.locate_times(keys) if is_time else keys // self.version_count
        return windows

    def list_windows(self, start_us: int, end_us: int) -> list[int]:
        """Return the windows of the times in the closed range."""
        first, last = np.searchsorted(self._starts_us, [start_us, end_us], side="right")
        return [int(window) for window in self._windows[first : last + 1]]


def read_column(rows: Sequence[Row], field: str) -> IntArray:
    return np.fromiter(map(attrgetter(field), rows), np.int64, len(rows))
