"""Gives a fork those checkpoints of its source on which the new settings can have had no effect."""

import contextlib
import shutil
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.experiment.job.checkpoint_retention import select_start_points
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.records import layout
from orbitsplit.records.events import FaultFired
from orbitsplit.records.log import encode_frame, read_frame_range
from orbitsplit.records.run import Run
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.faults import list_fault_spans
from orbitsplit.units import NEVER_US, to_microseconds


def copy_checkpoints(
    source: Run, original: Scenario, directory: Path, scenario: Scenario, version: int
) -> bool:
    """Return whether there is one. `original` is the source's scenario.

    The earlier checkpoints serve forks of the fork.
    """
    if scenario.record.payloads or original.record.payloads:  # They are saved from the start.
        return False
    end_us = NEVER_US
    if any(phase.faults != original.faults for phase in (*original.list_phases(), scenario)):
        # A cell runs ahead by up to W, and an `old` disk has the state of up to two rounds ago.
        margin_s = 2 * (source.info["pass_window_s"] + source.info["round_duration_s"])
        end_us = to_microseconds(source.read_commit_times_s()[version] - margin_s)
    store = CheckpointStore(source.path)
    # Once the version before `version` is published, the round after `version` may have opened.
    store.load_checkpoints(lambda entry: entry.version_count < version and entry.time_us < end_us)
    if not (checkpoints := select_start_points(store.checkpoints)):
        return False
    byte_count = checkpoints[-1].log_byte_counts[layout.EVENT_LOG]
    events = _renumber_faults(source, byte_count, original, scenario)
    if len(events) != byte_count:  # An index above 127 has another length.
        return False
    copy_files(source, directory, {name for entry in checkpoints for name in entry.list_paths()})
    (directory / layout.EVENT_LOG).write_bytes(events)
    for name in (layout.PARTIAL_CONTACTS_FILE, layout.CONTACTS_FILE):
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(source.path / name, directory / layout.PARTIAL_CONTACTS_FILE)
    return True


def copy_files(source: Run, directory: Path, names: Iterable[str]) -> None:
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(source.find_record_path(name), directory / name)


def _renumber_faults(source: Run, byte_count: int, original: Scenario, scenario: Scenario) -> bytes:
    """Return the start of the source's events, with the indices that the fork's faults have."""
    pairs = zip(list_fault_spans(original), list_fault_spans(scenario), strict=False)
    indices = {former.row_index: span.row_index for former, span in pairs}
    path = source.find_record_path(layout.EVENT_LOG)
    if all(former == index for former, index in indices.items()):
        return path.read_bytes()[:byte_count]  # An earlier format's rows would get another length.
    frames = []
    batches = read_frame_range(path, 0, byte_count)
    for rows in (rows for batch in batches for rows in batch.frames):
        renumbered = [
            replace(row, fault_index=indices.get(row.fault_index, row.fault_index))
            if isinstance(row, FaultFired)
            else row
            for row in rows
        ]
        frames.append(encode_frame(renumbered))
    return b"".join(frames)
