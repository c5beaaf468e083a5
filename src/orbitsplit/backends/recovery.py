"""Reads the satellites' disks alone: for a cold start, and to rebuild the versions."""

import contextlib
import functools
import tempfile
from collections.abc import Container, Iterator
from pathlib import Path

from orbitsplit.backends.host_files import LogFiles
from orbitsplit.errors import InputError, JobError
from orbitsplit.protocol.consensus.record import REPLICA_COUNT, Record
from orbitsplit.protocol.stored import (
    Reader,
    StoredVersion,
    parse_version_keys,
    read_archived_info,
    read_record,
    read_version,
)
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import DISK_FILE, find_disk_file, open_disk
from orbitsplit.records.files import format_version_stem, write_atomically
from orbitsplit.records.formats import check_directory_format
from orbitsplit.records.layout import (
    CHECKPOINT_DIRECTORY,
    CLUSTER_AGENTS_FILE,
    FROZEN_PART_FILE,
    NODE_DIRECTORY,
    UNPACKED_COPY_FILE,
    find_record_root,
    list_core_directories,
)
from orbitsplit.records.partial_versions import (
    Buffer,
    complete_version,
    hash_blob,
    is_partial_version,
    split_file,
)
from orbitsplit.records.run import Run
from orbitsplit.simulation.state_files import StateReader
from orbitsplit.simulation.version_files import format_manifest


def list_satellite_disks(run_directory: Path) -> list[Reader]:
    """Return a reader of each satellite's disk. It holds no file open between reads."""
    return [
        functools.partial(_read_value, directory) for directory in _list_directories(run_directory)
    ]


def read_versions(disks: list[Reader], version_count: int = 1) -> Iterator[StoredVersion]:
    """Yield every version in order. Raise JobError after the last if one has no copy left.

    The search continues past a missing version up to the record's latest, or for `version_count`.
    """
    records = filter(None, map(read_record, disks))
    highest = max(records, key=Record.get_position, default=None)
    recorded = {info.number: info for info in (highest.round.versions if highest else ())}
    disks, number, missing = list(disks), 0, []
    while True:
        copies = (read_version(disk, recorded.get(number)) for disk in disks)
        version = _find_archived(disks, number) or next(filter(None, copies), None)
        if version:
            yield version
        elif number <= max((*recorded, version_count - 1)):
            missing.append(number)
        else:
            break
        number += 1
    if missing:
        raise JobError(f"no satellite's disk holds an intact copy of versions {missing}")


def write_version(directory: Path, version: StoredVersion, frozen_part: Buffer = b"") -> None:
    stem = format_version_stem(version.info.number)
    file = complete_version(version.file, frozen_part)
    write_atomically(directory / f"{stem}.safetensors", file, sync=True)
    write_atomically(directory / f"{stem}.json", format_manifest(version), sync=True)


def install_frozen_part(
    run_directory: Path, frozen_part: Buffer, down_names: Container[str] = ()
) -> None:
    """Keep `REPLICA_COUNT` intact copies of the frozen parameters in the satellites' directories.

    Every node has them, as it has the model's code, but a copy for each would fill the disk.
    The satellites `down_names` get one only if too few others are left.
    """
    if not frozen_part:
        return
    directories = list_core_directories(run_directory)
    paths = sorted(
        (directory / FROZEN_PART_FILE for directory in directories),
        key=lambda path: (
            path.parent.name in down_names,
            not find_disk_file(path.parent),
            not path.exists(),
            path,
        ),
    )
    for path in paths[:REPLICA_COUNT]:
        with contextlib.suppress(FileNotFoundError):  # A crash is erasing that directory.
            if not path.exists() or path.read_bytes() != frozen_part:
                write_atomically(path, bytes(frozen_part), sync=True)
    for path in paths[REPLICA_COUNT:]:
        path.unlink(missing_ok=True)


def recover_versions(run_directory: Path, output_directory: Path) -> int:
    """Write every version that the satellites' disks hold, and return their count."""
    check_directory_format(run_directory)
    run_directory = find_record_root(run_directory, NODE_DIRECTORY)
    if not (run_directory / NODE_DIRECTORY).is_dir():
        if (run_directory / UNPACKED_COPY_FILE).exists():
            with tempfile.TemporaryDirectory(prefix="orbitsplit-") as directory:
                extract_checkpoint_disks(run_directory, Path(directory))
                return recover_versions(Path(directory), output_directory)
        raise InputError(f"{run_directory} is not a run directory: it has no nodes/")
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        raise InputError(f"the output directory {output_directory} exists and is not empty")
    output_directory.mkdir(parents=True, exist_ok=True)
    # A replay's backup has no such file, because its disks were collected before the replay.
    if not (run_directory / CLUSTER_AGENTS_FILE).exists():
        return _write_versions(run_directory, output_directory)
    with contextlib.suppress(JobError):
        _write_versions(run_directory, output_directory)
    raise JobError(
        f"the current disks of {run_directory} are on a cluster's machines, so {output_directory} "
        f"has only the versions of the outdated disks in {NODE_DIRECTORY}/; "
        "`run --resume --cluster` collects the current ones"
    )


def extract_checkpoint_disks(run_directory: Path, directory: Path) -> None:
    """Write the nodes' disks in the run's only checkpoint to `nodes/` of `directory`."""
    files = LogFiles(run_directory, open_limit=0)
    (directory / NODE_DIRECTORY).mkdir()
    for path in run_directory.glob(f"{CHECKPOINT_DIRECTORY}/[0-9]*/"):
        reader = StateReader(files, f"{CHECKPOINT_DIRECTORY}/{path.name}", {})
        file_names = {entry.name: entry.name for entry in path.iterdir()} | reader.file_names
        for name in sorted(file_names, key=file_names.__getitem__):
            if not name.startswith(("satellite-", "server-", "relay-")):
                continue
            with contextlib.suppress(JobError):  # Other disks have a damaged one's versions.
                values = reader.read_disk_values(name)
                (target := directory / NODE_DIRECTORY / name).mkdir()
                (target / DISK_FILE).write_bytes(encode_disk(values))
    first = next(read_versions(list_satellite_disks(directory), 0), None)
    # No checkpoint has the frozen part, which each file begins with.
    if first and is_partial_version(first.file):
        file = Run(run_directory).get_version_path(first.info.number).read_bytes()
        install_frozen_part(directory, file[: len(file) - len(split_file(first.file)[1])])


def _write_versions(run_directory: Path, output_directory: Path) -> int:
    version_count, frozen_part = 0, b""
    last_archived = max(map(_find_last_archived, _list_directories(run_directory)), default=0)
    for version in read_versions(list_satellite_disks(run_directory), last_archived + 1):
        if is_partial_version(version.file) and not frozen_part:
            frozen_part = _find_frozen_part(run_directory, version)
        write_version(output_directory, version, frozen_part)
        version_count += 1
    return version_count


def _find_frozen_part(run_directory: Path, version: StoredVersion) -> bytes:
    for directory in list_core_directories(run_directory):
        with contextlib.suppress(OSError):
            frozen_part = (directory / FROZEN_PART_FILE).read_bytes()
            if hash_blob(complete_version(version.file, frozen_part)) == version.info.digest:
                return frozen_part
    raise JobError(f"no satellite's disk holds an intact copy of {FROZEN_PART_FILE}")


def _find_archived(disks: list[Reader], number: int) -> StoredVersion | None:
    """Search `disks`, and move the one that has the version to the front for the next search."""
    for index, disk in enumerate(disks):
        if version := read_version(disk, read_archived_info(disk, number)):
            disks.insert(0, disks.pop(index))
            return version
    return None


def _list_directories(run_directory: Path) -> list[Path]:
    return list(filter(find_disk_file, list_core_directories(run_directory)))


def _read_value(directory: Path, key: str) -> bytes | None:
    with open_disk(directory) as disk:
        return disk.read(key)


def _find_last_archived(directory: Path) -> int:
    """Return the highest version whose entry on the disk is intact, or 0."""
    with open_disk(directory) as disk:
        for number in sorted(parse_version_keys(disk.keys), reverse=True):
            if info := read_archived_info(disk.read, number):
                return info.number
    return 0
