"""The sensors' own rows of their moves, by sensor and time."""

from collections.abc import Sequence

import numpy as np

from orbitsplit.records.events import SensorMoved
from orbitsplit.records.row_tables import RowTable
from orbitsplit.units import NEVER_US
from orbitsplit.verify.links import IntArray

ABSENT = -1  # in place of a time or an index


class Moves:
    def __init__(self, tables: Sequence[RowTable[SensorMoved]]) -> None:
        def join_column(name: str) -> IntArray:
            """A move of no sensor comes first, so that every search has a result."""
            return np.concatenate(
                [np.array([ABSENT], np.int8), *(item.get_column(name) for item in tables)]
            )

        # NumPy orders complex numbers by real part, then imaginary part: by sensor, then time.
        keys = join_column("sensor") + 1j * join_column("time_us")
        order = np.argsort(keys, kind="stable")
        self._keys = keys[order]
        self._destinations = [join_column(name)[order] for name in ("relay", "attachment")]
        self.sensors = np.unique(join_column("sensor")[1:])

    def find_last_moves(self, sensors: IntArray, times_us: IntArray) -> list[IntArray]:
        """Return the time, relay and attachment of each sensor's last move by its time, or -1."""
        indices = np.zeros(len(sensors), np.int64)
        rows = np.flatnonzero(np.isin(sensors, self.sensors))
        found = np.searchsorted(self._keys, sensors[rows] + 1j * times_us[rows], "right") - 1
        indices[rows] = np.where(self._keys.real[found] == sensors[rows], found, 0)
        times_us = self._keys.imag[indices].astype(np.int64)
        return [times_us, *(column[indices] for column in self._destinations)]

    def count_moves(self, sensors: IntArray, times_us: IntArray) -> int:
        """Return the number of moves that each of `sensors` had made by its time, in all."""
        ends = np.searchsorted(self._keys, sensors + 1j * times_us, "right")
        return int((ends - np.searchsorted(self._keys, sensors - 1j * NEVER_US)).sum())
