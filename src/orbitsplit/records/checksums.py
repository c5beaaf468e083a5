"""Checks a run's files against the checksums that their writers computed (journal/record-checksums.md).

`checksums.sha256` has a line for each write of a whole file: the SHA-256 of the bytes in the
writer's memory, and the file's path. The last line of a path applies. Logs and disks have CRCs of
their own while the job runs. At its end it checks those, and lists these files too.
"""

import contextlib
import errno
import glob
import hashlib
import json
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records import layout
from orbitsplit.records.files import (
    KnownDigests,
    add_path_to_errors,
    format_version_stem,
    hash_file,
    hash_unless_known,
    read_file,
    unshare_files,
    write_atomically,
)
from orbitsplit.records.log import has_intact_frames
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.record_reader import (
    LINE_PATTERN,
    MISMATCH_TEXT,
    PERSISTENT_PREFIXES,
    DamagedRecordError,
    check_records,
)
from orbitsplit.records.run import Run, read_complete_summary
from orbitsplit.records.watermark import read_final_watermark
from orbitsplit.threads import map_file_names

FIRST_FORMAT = 6  # that records checksums. An earlier format's files are hashed as they are found.
DAMAGED = "0" * 64  # in place of the SHA-256 of a file that is absent or fails its check

_VERSION_PREFIXES = (f"{layout.VERSION_DIRECTORY}/", f"{layout.AUDIT_DIRECTORY}/")
_NUMBERED_NAME = re.compile(r"\w+/(?:state-)?(\d+)\.\w+")  # of any file of a version
_ABSENCE_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EIO)


def hash_bytes(content: bytes | memoryview) -> str:
    return hashlib.sha256(content).hexdigest()


def format_checksums(checksums: Mapping[str, str]) -> bytes:
    return "".join(f"{digest}  {name}\n" for name, digest in checksums.items()).encode()


def read_checksums(run_directory: Path) -> dict[str, str]:
    """Return the SHA-256 by the file's path. A torn or damaged line is omitted."""
    with contextlib.suppress(FileNotFoundError):
        lines = LINE_PATTERN.findall(read_file(run_directory / layout.CHECKSUM_FILE))
        return {name.decode(): digest.decode() for digest, name in lines}
    return {}


def append_checksums(run_directory: Path, checksums: Mapping[str, str]) -> None:
    """Call it before those files are written, so that none lacks its line after a power loss."""
    unshare_files([path := run_directory / layout.CHECKSUM_FILE])
    with add_path_to_errors(path), path.open("ab") as stream:
        stream.write(format_checksums(checksums))
        stream.flush()
        os.fdatasync(stream.fileno())


def write_checksums(run_directory: Path, checksums: Mapping[str, str]) -> None:
    write_atomically(run_directory / layout.CHECKSUM_FILE, format_checksums(checksums), sync=True)


def write_record(run_directory: Path, name: str, content: bytes, mode: int = 0o666) -> None:
    """Write and sync the job's file `name` atomically, with its checksum."""
    append_checksums(run_directory, {name: hash_bytes(content)})
    write_atomically(run_directory / name, content, sync=True, mode=mode)


def replace_record(run_directory: Path, name: str, content: bytes) -> None:
    """Like `write_record`, but keep one line for `name`, so that `sha256sum -c` passes."""
    write_record(run_directory, name, content)
    write_checksums(run_directory, read_checksums(run_directory))


def amend_summary(run_directory: Path, summary: Mapping[str, object]) -> None:
    """Replace the summary that `summary` was derived from. A damaged one stays, to be noticed."""
    path, checksums = run_directory / layout.SUMMARY_FILE, read_checksums(run_directory)
    content = json.dumps(summary, indent=2).encode() + b"\n"
    if digest := checksums.get(layout.SUMMARY_FILE):
        if not path.exists() or hash_file(path) != digest:
            return
        write_checksums(run_directory, checksums | {layout.SUMMARY_FILE: hash_bytes(content)})
    write_atomically(path, content, sync=True)


def discard_final_checksums(run_directory: Path) -> None:
    """Keep only the lines of the files that a continued job does not change."""
    if checksums := read_checksums(run_directory):
        names = (name for name in checksums if name.startswith(PERSISTENT_PREFIXES))
        write_checksums(run_directory, {name: checksums[name] for name in names})


def describe_changed_files(run_directory: Path) -> list[str]:
    """Name each file that differs from its checksum. Disks and the clients' logs have CRCs instead."""

    def describe_file(name: str) -> str:
        try:
            with ignore_absence():
                check_records(run_directory, name)
        except DamagedRecordError:
            return f"{name} {MISMATCH_TEXT}" + f" in {layout.CHECKSUM_FILE}" * (name in listed)
        return ""

    listed = read_checksums(run_directory)
    names = [name for name in listed if "/" not in name or name.startswith(PERSISTENT_PREFIXES)]
    texts = map_file_names(describe_file, run_directory, [layout.SCENARIO_FILE, *names])
    return list(filter(None, texts))


def list_version_names(number: int) -> list[str]:
    """Return the paths of the version's manifest, model and sum."""
    stem = format_version_stem(number)
    return [
        f"{layout.VERSION_DIRECTORY}/{stem}.json",
        f"{layout.VERSION_DIRECTORY}/{stem}.safetensors",
        f"{layout.AUDIT_DIRECTORY}/{stem}.safetensors",
    ]


class RecordChecker:
    """Judges the files as they are at its first look at each. It writes nothing."""

    def __init__(self, run_directory: Path, known_digests: KnownDigests | None = None) -> None:
        self._run = Run(run_directory, is_checked=False)
        self._known_digests = known_digests or {}
        self._checksums = read_checksums(run_directory)
        self._format_history = self._run.format_history
        self._intact_version_count = 0
        self._intact_byte_counts: dict[str, set[int]] = {}  # by log: prefixes of whole frames

    def find_defect(self, log_byte_counts: Mapping[str, int], version_count: int) -> str | None:
        """Return the path of a damaged or absent file among those logs' prefixes and those versions."""
        for number in range(self._intact_version_count, version_count):
            for name in self.list_version_files(number):
                if self.hash_record(name) == DAMAGED:
                    return name
            self._intact_version_count = number + 1
        names = (item[0] for item in log_byte_counts.items() if not self._has_log_prefix(*item))
        return next(names, None)

    def list_defects(self) -> set[str]:
        """Return the paths for which `hash_records` gives `DAMAGED`."""
        return {name for name, digest in self.hash_records().items() if digest == DAMAGED}

    def hash_records(
        self, required_names: Iterable[str] = (), version_count: int = 0
    ) -> dict[str, str]:
        """Return `hash_record` of each file that the job has written, or that the arguments require.

        Checkpoints are omitted, because they are optional, and are checked when they are loaded.
        """
        names = sorted({*required_names, *self._list_record_names(version_count)})
        values = map_file_names(self.hash_record, self._run.path, names)
        digests = dict(zip(names, values, strict=True))
        if self._summary.get("format_version", 0) >= FIRST_FORMAT and not self._has_final_list():
            digests[layout.CHECKSUM_FILE] = DAMAGED
        return digests

    def hash_record(self, name: str) -> str:
        """Return the file's SHA-256, or `DAMAGED` unless it is as its writer left it."""
        with ignore_absence():
            path = self._run.find_record_path(name)
            if name not in self._checksums and name.endswith(".log"):
                content = path.read_bytes()
                return hash_bytes(content) if self._is_intact_log(name, content) else DAMAGED
            digest = hash_unless_known(path, self._known_digests.get(name))
            if self.matches_checksum(name, digest):
                is_checked = name in self._checksums or path.suffix != ".store"
                return digest if is_checked or _has_intact_extents(path) else DAMAGED
        return DAMAGED

    def matches_checksum(self, name: str, digest: str) -> bool:
        """Return whether the whole file `name` may have the SHA-256 `digest`."""
        if name in self._checksums:
            return digest == self._checksums[name]
        if not (name.startswith(_VERSION_PREFIXES) and (match := _NUMBERED_NAME.fullmatch(name))):
            is_recorded = self._format_history.initial_format >= FIRST_FORMAT
            return not (is_recorded and name.startswith(PERSISTENT_PREFIXES))
        if not self.is_earlier_version(number := int(match[1])):
            return False
        is_model = name == list_version_names(number)[1]
        return not is_model or digest == self._read_manifest(number).get("digest")

    def is_earlier_version(self, number: int) -> bool:
        """Return whether its release recorded no checksums. No replay can write its files again."""
        return self._format_history.get_formula_format(number) < FIRST_FORMAT

    def list_version_files(self, number: int) -> list[str]:
        """Return the version's paths, without that of a sum which it need not have."""
        *names, sum_name = list_version_names(number)
        has_sum = (self._run.path / sum_name).exists() or (
            not self.is_earlier_version(number) and self._read_manifest(number).get("contributions")
        )
        return [*names, sum_name] if has_sum else names

    @cached_property
    def _summary(self) -> dict[str, int]:
        """That of a complete job, or else nothing."""
        return read_complete_summary(self._run)

    @cached_property
    def _synced_byte_counts(self) -> dict[str, int]:
        with contextlib.suppress(InputError):  # The final one has a checksum.
            if watermark := self._run.read_watermark() or read_final_watermark(self._run.path):
                return watermark.byte_counts
        return {}

    def _list_record_names(self, version_count: int) -> Iterator[str]:
        """The lines of versions after the last are those of a discarded drain, or of a torn write."""
        run = self._run
        numbers = [int(path.stem) for path in run.list_manifest_paths()[-1:]]
        if self._summary:
            keys = ("version_count", "drain_version_count")
            numbers.append(sum(self._summary.get(key, 0) for key in keys))
        version_count = max(version_count, *(number + 1 for number in numbers), 0)
        for number in range(version_count):
            yield from self.list_version_files(number)
        for name in self._checksums:
            number = int(match[1]) if (match := _NUMBERED_NAME.fullmatch(name)) else -1
            # A damaged line can name a file that no replay writes. Only an earlier format's sums
            # are not listed above.
            is_listed = name.startswith(_VERSION_PREFIXES) and not (
                match and self.is_earlier_version(number)
            )
            if layout.SUMMARY_FILE in self._checksums or (number < version_count and not is_listed):
                yield name
        yield from self._synced_byte_counts
        for pattern in layout.LOG_PATTERNS:
            yield from glob.glob(pattern, root_dir=layout.find_record_root(run.path, pattern))
        root = layout.find_record_root(run.path, layout.NODE_DIRECTORY)
        for name in list_entries(root, layout.NODE_DIRECTORY).own:
            paths = glob.glob(f"{name}/*", root_dir=root)
            yield from (path for path in paths if not path.endswith(".damaged"))  # It is replaced.
        for parent in (layout.PAYLOAD_DIRECTORY, layout.TENSORBOARD_DIRECTORY):
            yield from (name for name in list_entries(run.path, parent).own if "/." not in name)
        for name in (layout.RUN_FILE, layout.ARRIVALS_FILE, layout.MIGRATED_SUM_FILE):
            if (run.path / name).exists():
                yield name

    def _has_final_list(self) -> bool:
        """The summary's line is the last, so a truncated list lacks it."""
        if layout.SUMMARY_FILE not in self._checksums:
            return False
        return not LINE_PATTERN.sub(b"", (self._run.path / layout.CHECKSUM_FILE).read_bytes())

    def _is_intact_log(self, name: str, content: bytes) -> bool:
        byte_count = self._synced_byte_counts.get(name, 0)
        # Before format 4, a synced length could divide a frame.
        has_frame_end = self._format_history.last_format >= 4
        return len(content) >= byte_count and has_intact_frames(content, byte_count * has_frame_end)

    def _has_log_prefix(self, name: str, byte_count: int) -> bool:
        ends = self._intact_byte_counts.setdefault(name, {0})
        start = max(end for end in ends if end <= byte_count)
        with ignore_absence(), self._run.find_record_path(name).open("rb") as stream:
            stream.seek(start)
            if has_intact_frames(stream.read(byte_count - start), byte_count - start):
                ends.add(byte_count)
                return True
        return False

    def _read_manifest(self, number: int) -> dict[str, object]:
        with contextlib.suppress(InputError):
            return self._run.read_manifest(number)
        return {}


def _has_intact_extents(path: Path) -> bool:
    """A kill can leave one root torn, and a scenario's fault can leave the file empty."""
    from orbitsplit.records.disk_format import is_intact, load_state  # It imports NumPy.

    with path.open("rb", buffering=0) as stream:
        if (state := load_state(stream.fileno())) is None:
            return not any(stream.read())
        return all(is_intact(stream.fileno(), extent) for extent in state.extents.values())


@contextlib.contextmanager
def ignore_absence() -> Iterator[None]:
    """Any other error, such as that of a lost file server, says nothing about the file."""
    try:
        yield
    except OSError as error:
        if error.errno not in _ABSENCE_ERRORS:
            raise
