"""A run's record of when each sensor gets each clip (docs/reference/run-directory.md)."""

from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from orbitsplit.records.checksums import write_record
from orbitsplit.records.layout import ARRIVALS_FILE
from orbitsplit.records.row_tables import narrow_integers
from orbitsplit.units import SECOND_US


class ArrivalTable(NamedTuple):
    """The entries of sensor `s` are those from `offsets[s]` to before `offsets[s + 1]`, by time."""

    offsets: NDArray[np.int64]
    times_us: NDArray[np.int64]


def write_arrivals(run_directory: Path, table: ArrivalTable, clip_indices: NDArray[Any]) -> None:
    if (table.times_us % SECOND_US).any():
        times_s = table.times_us / SECOND_US
    else:
        times_s = narrow_integers(table.times_us // SECOND_US)
    tensors = {
        "offsets": table.offsets,
        "time_s": times_s,
        "clip_index": narrow_integers(clip_indices),
    }
    write_record(run_directory, ARRIVALS_FILE, safetensors.numpy.save(tensors))


def read_arrivals(run_directory: Path, sensor_count: int) -> ArrivalTable | None:
    """Return None if the file is absent or damaged."""
    try:
        with safetensors.safe_open(run_directory / ARRIVALS_FILE, "numpy") as file:
            offsets, times_s = file.get_tensor("offsets"), file.get_tensor("time_s")
    except (OSError, safetensors.SafetensorError):
        return None
    if offsets.shape != (sensor_count + 1,) or times_s.shape != (offsets[-1],) or offsets[0]:
        return None
    if not len(times_s) or (np.diff(offsets) < 0).any():
        return None
    times_us = np.multiply(times_s, SECOND_US, dtype=np.result_type(times_s, np.int64))
    if times_us.dtype.kind == "f":
        times_us = np.rint(times_us, out=times_us).astype(np.int64)
    return ArrivalTable(offsets.astype(np.int64), times_us)
