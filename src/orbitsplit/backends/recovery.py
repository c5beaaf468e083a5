"""Reads the satellites' disks alone: for a cold start, and to rebuild the versions."""

import contextlib
import functools
import os
import tempfile
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from orbitsplit.errors import InputError, JobError
from orbitsplit.protocol.archive.chain import (
    ANY_DIGEST,
    Candidate,
    Chain,
    compute_identity,
    find_chain,
)
from orbitsplit.protocol.consensus.record import RECORD_KEY, REPLICA_COUNT
from orbitsplit.protocol.stored import Reader, StoredVersion, parse_version_keys, read_version
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import DISK_FILE, ClosedDisk, find_disk_file
from orbitsplit.records.events import ReaderAdopted
from orbitsplit.records.files import format_version_stem, write_atomically
from orbitsplit.records.formats import check_directory_format
from orbitsplit.records.layout import (
    CHECKPOINT_DIRECTORY,
    CLUSTER_AGENTS_FILE,
    DISCARDED_DIGESTS_FILE,
    DRAIN_DIRECTORY,
    FROZEN_PART_FILE,
    NODE_DIRECTORY,
    READER_LOG,
    REWOUND_DIRECTORY,
    UNPACKED_COPY_FILE,
    VERSION_DIRECTORY,
    find_record_root,
    list_core_directories,
)
from orbitsplit.records.log import read_rows
from orbitsplit.records.partial_versions import (
    Buffer,
    complete_version,
    hash_blob,
    is_partial_version,
    split_file,
)
from orbitsplit.records.run import Run
from orbitsplit.simulation.version_files import format_manifest, read_manifest_file

UNCONFIRMED_DIRECTORY = "unconfirmed"
MISSING_MESSAGE = "no satellite's disk holds an intact copy of versions {}"
MAX_ERROR_COUNT = 5  # of the disks that a message names


def list_satellite_disks(run_directory: Path) -> list[Reader]:
    """Return a reader of each satellite's disk as it is now. It holds no file open between reads."""
    return [disk.read for disk in _open_disks(run_directory)]


def read_versions(disks: list[Reader], version_count: int = 1) -> Iterator[StoredVersion]:
    """Yield the chain's versions in order. Raise JobError after the last if one has no copy.

    The first `version_count` are known to be committed. A later one may be unconfirmed.
    """
    chain, missing = find_chain(disks, {}, version_count), []
    for number, candidate in _enumerate_versions(chain, version_count):
        if candidate and (version := _read_copy(candidate)):
            yield version
        else:
            missing.append(number)
    if missing:
        raise JobError(MISSING_MESSAGE.format(missing))


def read_seen_digests(run_directory: Path) -> dict[int, bytes]:
    """Return, by number, the digests in as much of the reader's log as is there and intact.

    A version that a rewind has discarded, and that the job has not yet replaced, gets no bytes.
    """
    drain = run_directory / REWOUND_DIRECTORY / DRAIN_DIRECTORY / VERSION_DIRECTORY
    digests = {int(path.stem): b"" for path in drain.glob("[0-9]*.json")}
    with contextlib.suppress(InputError, OSError):
        for row in read_rows(find_record_root(run_directory, READER_LOG) / READER_LOG, 0):
            if isinstance(row, ReaderAdopted):
                digests[row.version] = row.digest
    return digests


def read_chain(
    run_directory: Path, seen_digests: Mapping[int, bytes], disks: Sequence[ClosedDisk] = ()
) -> Chain:
    """Return the chain among all versions that the satellites' disks name. `disks` may have them open."""
    disks = disks or _open_disks(run_directory)
    end = max((number + 1 for disk in disks for number in parse_version_keys(disk.keys)), default=0)
    discarded_digests = read_discarded_digests(run_directory)
    return find_chain([disk.read for disk in disks], seen_digests, end, discarded_digests)


def read_discarded_digests(run_directory: Path) -> set[bytes]:
    """Return the digests and identities of the versions that a rewind has discarded, from every intact list.

    If there are lists but none is intact, any version may have been discarded.
    """
    paths = [path / DISCARDED_DIGESTS_FILE for path in list_core_directories(run_directory)]
    lists = []
    for path in paths:
        with contextlib.suppress(OSError, ValueError):
            *digests, checksum = map(bytes.fromhex, path.read_text().split())
            lists += [digests] if checksum == hash_blob(b"".join(digests)) else []
    if not lists and any(map(os.path.lexists, paths)):
        return {ANY_DIGEST}
    return set().union(*lists)


def read_saved_identities(run_directory: Path, numbers: Iterable[int]) -> set[bytes]:
    """Return the identities of those versions, from each manifest in `versions/` that is readable."""
    from orbitsplit.backends.host_files import LogFiles  # It imports the whole simulation.

    files, identities = LogFiles(run_directory, open_limit=0), set()
    for number in numbers:
        with contextlib.suppress(JobError, OSError):
            identities.add(compute_identity(read_manifest_file(files, number).info))
    return identities


def write_discarded_digests(run_directory: Path, digests: set[bytes]) -> None:
    """The last line is the checksum of the others."""
    lines = [*sorted(digests), hash_blob(b"".join(sorted(digests)))]
    content = "".join(f"{digest.hex()}\n" for digest in lines).encode()
    for directory in list_core_directories(run_directory)[:REPLICA_COUNT]:
        with contextlib.suppress(FileNotFoundError):  # Also if a crash is erasing that directory.
            if digests:
                write_atomically(directory / DISCARDED_DIGESTS_FILE, content, sync=True)
            else:
                (directory / DISCARDED_DIGESTS_FILE).unlink()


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
            if not _has_content(path, frozen_part):
                write_atomically(path, bytes(frozen_part), sync=True)
    for path in paths[REPLICA_COUNT:]:
        path.unlink(missing_ok=True)


def recover_versions(run_directory: Path, output_directory: Path) -> int:
    """Write every version that the satellites' disks hold, and return the count of the committed.

    One whose commit nothing proves goes to `UNCONFIRMED_DIRECTORY`.
    """
    check_directory_format(run_directory)
    seen_digests = read_seen_digests(run_directory)
    run_directory = find_record_root(run_directory, NODE_DIRECTORY)
    has_disks = (run_directory / NODE_DIRECTORY).is_dir()
    if not has_disks and not (run_directory / UNPACKED_COPY_FILE).exists():
        raise InputError(f"{run_directory} is not a run directory: it has no nodes/")
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        raise InputError(f"the output directory {output_directory} exists and is not empty")
    output_directory.mkdir(parents=True, exist_ok=True)
    if not has_disks:
        with tempfile.TemporaryDirectory(prefix="orbitsplit-") as directory:
            extract_checkpoint_disks(run_directory, Path(directory))
            return _write_versions(Path(directory), output_directory, seen_digests)
    # A replay's backup has no such file, because its disks were collected before the replay.
    if not (run_directory / CLUSTER_AGENTS_FILE).exists():
        return _write_versions(run_directory, output_directory, seen_digests)
    with contextlib.suppress(JobError):
        _write_versions(run_directory, output_directory, seen_digests)
    raise JobError(
        f"the current disks of {run_directory} are on a cluster's machines, so {output_directory} "
        f"has only the versions of the outdated disks in {NODE_DIRECTORY}/; "
        "`run --resume --cluster` collects the current ones"
    )


def describe_unconfirmed(output_directory: Path) -> list[str]:
    """Return a sentence if `recover_versions` has written such versions there."""
    directory = output_directory / UNCONFIRMED_DIRECTORY
    numbers = sorted(int(path.stem) for path in directory.glob("*.json"))
    text = (
        f"Versions {numbers} are in {directory}: the disks do not prove that they were committed, "
        "so a resumed job can have others under those numbers"
    )
    return [text] if numbers else []


def extract_checkpoint_disks(run_directory: Path, directory: Path) -> None:
    """Write the nodes' disks in the run's last checkpoint to `nodes/` of `directory`."""
    # These import the whole simulation, which would double the time of a small run's recovery.
    from orbitsplit.backends.host_files import LogFiles
    from orbitsplit.simulation.state_files import StateReader

    files = LogFiles(run_directory, open_limit=0)
    (directory / NODE_DIRECTORY).mkdir()
    for path in sorted(run_directory.glob(f"{CHECKPOINT_DIRECTORY}/[0-9]*/"))[-1:]:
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


def _write_versions(
    run_directory: Path, output_directory: Path, seen_digests: Mapping[int, bytes]
) -> int:
    disks = _open_disks(run_directory)
    chain = read_chain(run_directory, seen_digests, disks)
    # A live job moves a version from the records to the archives meanwhile.
    list_later_disks = functools.cache(functools.partial(list_satellite_disks, run_directory))
    version_count, frozen_part, missing = 0, b"", []
    last_seen = max((number for number, digest in seen_digests.items() if digest), default=0)
    for number, candidate in _enumerate_versions(chain, last_seen + 1):
        version = candidate and (_read_copy(candidate) or _read_copy(candidate, list_later_disks()))
        if not (candidate and version):
            missing.append(number)
            continue
        if is_partial_version(version.file) and not frozen_part:
            frozen_part = _find_frozen_part(run_directory, version)
        directory = output_directory
        if candidate.is_committed:
            version_count += 1
        else:
            (directory := output_directory / UNCONFIRMED_DIRECTORY).mkdir(exist_ok=True)
        write_version(directory, version, frozen_part)
    if missing:
        notes = [f"{disk.path}: {disk.error}" for disk in disks if disk.error][:MAX_ERROR_COUNT]
        notes += describe_unconfirmed(output_directory)
        raise JobError("; ".join([MISSING_MESSAGE.format(missing), *notes]))
    return version_count


def _enumerate_versions(chain: Chain, version_count: int) -> Iterator[tuple[int, Candidate | None]]:
    return enumerate(chain.versions + [None] * (version_count - len(chain.versions)))


def _read_copy(candidate: Candidate, disks: list[Reader] | None = None) -> StoredVersion | None:
    copies = (read_version(disk, candidate.info) for disk in disks or candidate.disks)
    return next(filter(None, copies), None)


def _has_content(path: Path, content: Buffer) -> bool:
    try:
        return path.read_bytes() == content
    except OSError:
        return False


def _find_frozen_part(run_directory: Path, version: StoredVersion) -> bytes:
    for directory in list_core_directories(run_directory):
        with contextlib.suppress(OSError):
            frozen_part = (directory / FROZEN_PART_FILE).read_bytes()
            if hash_blob(complete_version(version.file, frozen_part)) == version.info.digest:
                return frozen_part
    raise JobError(f"no satellite's disk holds an intact copy of {FROZEN_PART_FILE}")


def _open_disks(run_directory: Path) -> list[ClosedDisk]:
    paths = filter(None, map(find_disk_file, list_core_directories(run_directory)))
    return [ClosedDisk(path, [RECORD_KEY]) for path in paths]
