"""The check of a job's own files at its end, which completes `checksums.sha256`."""

import os
from pathlib import Path

from orbitsplit.errors import JobError, RestartError
from orbitsplit.experiment.job.summary import record_arrivals
from orbitsplit.records import layout
from orbitsplit.records.checksums import (
    DAMAGED,
    RecordChecker,
    hash_bytes,
    read_checksums,
    write_record,
)
from orbitsplit.records.disk_reader import DISK_FILE
from orbitsplit.records.log import measure_valid_frames
from orbitsplit.records.record_reader import MISMATCH_TEXT
from orbitsplit.simulation.world import World

# Every attempt writes these from their beginning.
_REWRITTEN_PREFIXES = (
    *(layout.METRICS_FILE, layout.PROBE_LOGITS_FILE, layout.PROBE_CLIPS_FILE),
    *(layout.CONTACTS_FILE, layout.MACHINE_FILE, layout.CLOCK_FILE),
)
_REPLAYED_PREFIXES = (*layout.REPLAYED_ENTRIES, layout.VERSION_DIRECTORY, layout.AUDIT_DIRECTORY)


def read_fixed_files(run_directory: Path) -> dict[str, bytes]:
    """Return run.json and machine.json, by name, if their checksums show that they are intact."""
    checker, names = RecordChecker(run_directory), (layout.RUN_FILE, layout.MACHINE_FILE)
    intact_names = (name for name in names if checker.hash_record(name) != DAMAGED)
    return {name: (run_directory / name).read_bytes() for name in intact_names}


def restore_fixed_files(world: World, run_directory: Path, contents: dict[str, bytes]) -> None:
    """Repair the files that no later attempt would write. `contents` is from this one's start."""
    checker = RecordChecker(run_directory)
    for name, content in contents.items():
        if checker.hash_record(name) != hash_bytes(content):
            write_record(run_directory, name, content)
    if checker.hash_record(layout.ARRIVALS_FILE) == DAMAGED:
        (run_directory / layout.ARRIVALS_FILE).unlink(missing_ok=True)
        record_arrivals(world, run_directory)


def check_final_records(
    world: World, run_directory: Path, version_count: int, is_replayable: bool
) -> dict[str, str]:
    """Return the checksums of all files. Raise RestartError if another attempt can repair one.

    Raise JobError for run.json, on which every result depends. Any other damaged file keeps its
    writer's checksum, or gets `DAMAGED` if it has lost that, so it replaces no intact copy.
    """
    node_table = world.node_table
    disks = (
        f"{layout.NODE_DIRECTORY}/{node_table.format_name(node)}" for node in node_table.disk_nodes
    )
    lost_names = [f"{name}/{DISK_FILE}" for name in disks if not (run_directory / name).is_dir()]
    checksums = RecordChecker(run_directory).hash_records(lost_names, version_count)
    prefixes = (*_REWRITTEN_PREFIXES, *(_REPLAYED_PREFIXES if is_replayable else ()))
    damaged_names = (name for name, digest in checksums.items() if digest == DAMAGED)
    if not (names := [name for name in damaged_names if name.startswith(prefixes)]):
        if checksums.get(layout.RUN_FILE) == DAMAGED:
            raise JobError(f"{layout.RUN_FILE} {MISMATCH_TEXT} in {layout.CHECKSUM_FILE}")
        recorded = read_checksums(run_directory)
        return {name: recorded.get(name, digest) for name, digest in checksums.items()}
    # A replay cannot read past a damaged frame, but it writes the rows that a short log lacks.
    for path in (run_directory / name for name in names if name.endswith(".log")):
        if path.exists():
            os.truncate(path, measure_valid_frames(path.read_bytes()))
    raise RestartError(f"{names[0]} was damaged or deleted while the job ran")
