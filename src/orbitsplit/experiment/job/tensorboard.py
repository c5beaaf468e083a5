"""Copies the rows of `metrics.csv` to TensorBoard's event format."""

import importlib.util
import time
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records.layout import TENSORBOARD_DIRECTORY


def check_tensorboard() -> None:
    """Raise InputError if the `tensorboard` extra is not installed."""
    if importlib.util.find_spec("tensorboard") is None:
        raise InputError(
            "record.tensorboard = true needs the tensorboard package: "
            "pip install 'orbitsplit[tensorboard]'"
        )


class MetricWriter:
    """Writes one event for each row, with the version as its step.

    TensorBoard's own `EventFileWriter` starts a thread, which a process that forks must not have.
    """

    def __init__(self, directory: Path) -> None:
        from tensorboard.compat.proto.event_pb2 import Event
        from tensorboard.summary.writer.record_writer import RecordWriter

        directory.mkdir(parents=True, exist_ok=True)
        for old_path in directory.glob("events.out.tfevents.*.orbitsplit"):
            old_path.unlink()
        path = directory / f"events.out.tfevents.{time.time_ns()}.orbitsplit"
        self._event_type = Event
        self._records = RecordWriter(path.open("wb", buffering=0))
        header = Event(wall_time=time.time(), file_version="brain.Event:2")
        self._records.write(header.SerializeToString())

    def write(self, row: Mapping[str, object]) -> None:
        """Write the numeric cells of one row of `metrics.csv`."""
        event = self._event_type(wall_time=time.time(), step=row["version"])
        for column, value in row.items():
            if column != "version" and isinstance(value, int | float):
                tag = "/".join(column.rsplit("_", 1)) if column[-1].isdigit() else column
                event.summary.value.add(tag=tag, simple_value=value)
        self._records.write(event.SerializeToString())

    def close(self) -> None:
        self._records.close()


def open_metric_writer(run_directory: Path) -> MetricWriter:
    """Replace the event file in `tensorboard/`: a resumed job writes all of its rows again."""
    check_tensorboard()
    return MetricWriter(run_directory / TENSORBOARD_DIRECTORY)
