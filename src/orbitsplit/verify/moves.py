"""The sensors' own rows of their moves, by sensor and time."""

from collections.abc import Sequence

import numpy as np

from orbitsplit.records.row_tables import narrow_integers
from orbitsplit.verify.links import IntArray

ABSENT = -1  # in place of a time or an index


class Moves:
    def __init__(self, parts: Sequence[IntArray]) -> None:
        """Each part has the rows time_us, sensor, relay and attachment."""
        # A move of no sensor comes first, so that every search has a result.
        moves = np.hstack((np.full((4, 1), ABSENT), *parts))
        moves = moves[:, np.lexsort((moves[0], moves[1]))]
        # NumPy orders complex numbers by real part, then imaginary part: by sensor, then time.
        self._keys = moves[1] + 1j * moves[0]
        self._destinations = narrow_integers(moves[2:]).copy()
        self.sensors = np.unique(moves[1, 1:])

    def find_last_moves(self, sensors: IntArray, times_us: IntArray) -> list[IntArray]:
        """Return the time, relay and attachment of each sensor's last move by its time, or -1."""
        indices = np.zeros(len(sensors), np.int64)
        rows = np.flatnonzero(np.isin(sensors, self.sensors))
        found = np.searchsorted(self._keys, sensors[rows] + 1j * times_us[rows], "right") - 1
        indices[rows] = np.where(self._keys.real[found] == sensors[rows], found, 0)
        return [self._keys.imag[indices].astype(np.int64), *self._destinations[:, indices]]
