"""A run's `checkpoints/`: which are complete and intact, and which are kept.

A checkpoint's manifest is written last, after its files and the logs that it covers are synced.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import BUILD_DIGEST
from orbitsplit.backends.host_files import LogFiles
from orbitsplit.contacts.contact_file import ContactPosition
from orbitsplit.errors import JobError
from orbitsplit.experiment.job.checkpoint_retention import select_retained
from orbitsplit.learning.metrics import Evaluation
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.records.checksums import RecordChecker
from orbitsplit.records.files import sync_paths, write_atomically
from orbitsplit.records.layout import (
    CHECKPOINT_BLOB_DIRECTORY,
    CHECKPOINT_DIRECTORY,
    CHECKPOINT_MANIFEST_FILE,
)
from orbitsplit.records.ownership import remove_own_entries
from orbitsplit.records.run import Run
from orbitsplit.simulation.state_files import (
    encode_blob_file,
    encode_version_reference,
    format_blob_name,
    has_valid_checksum,
    read_blob_file,
    read_checked,
    write_checked,
)
from orbitsplit.simulation.version_files import extend_manifest_chain

EVALUATION_CHUNK_LENGTH = 32


class Checkpoint(msgspec.Struct, kw_only=True):
    time_us: int
    version_count: int
    is_stopped: bool  # training has, so no extension can start here
    has_unplanned_faults: bool
    log_byte_counts: dict[str, int]
    blob_digests: list[bytes]
    file_names: list[str] = []
    source_digest: str = ""
    manifest_chain: bytes = b""  # of its versions, whose files it refers to
    # Blobs with the evaluations, in chunks. Checkpoints share all but the last.
    evaluation_digests: list[bytes] = []
    contact_position: ContactPosition = ContactPosition()
    # It is from the slot of a commit at which only some members of a cohort stop. A restore decides.
    is_stop_undecided: bool = False

    def list_paths(self) -> list[str]:
        """Return its files, its blobs and the logs that it covers, relative to the run."""
        directory = format_checkpoint_name(self.time_us)
        return [
            *(f"{directory}/{name}" for name in (*self.file_names, CHECKPOINT_MANIFEST_FILE)),
            *self.list_blob_names(),
            *self.log_byte_counts,
        ]

    def list_blob_names(self) -> list[str]:
        return list(map(format_blob_name, (*self.blob_digests, *self.evaluation_digests)))


def format_checkpoint_name(time_us: int) -> str:
    """Return the checkpoint's directory, relative to the run's."""
    return f"{CHECKPOINT_DIRECTORY}/{time_us:015d}"


class CheckpointStore:
    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory
        self.files = LogFiles(run_directory, open_limit=0)
        self.checkpoints: list[Checkpoint] = []  # the intact ones, oldest first

    def load_checkpoints(self, is_selected: Callable[[Checkpoint], bool] = lambda _: True) -> None:
        """Find the selected checkpoints that this release can restore. It changes no file."""
        self.checkpoints = []
        intact_digests: set[bytes] = set()
        checker = RecordChecker(self._directory)
        chains, chain_iterator = [b""], _iterate_manifest_chains(Run(self._directory))
        for name in sorted(self._list_entries(CHECKPOINT_DIRECTORY)):
            with contextlib.suppress(JobError, OSError, msgspec.DecodeError):
                checkpoint: Checkpoint = read_checked(
                    self.files, f"{name}/{CHECKPOINT_MANIFEST_FILE}", Checkpoint
                )
                if checkpoint.source_digest != BUILD_DIGEST or not is_selected(checkpoint):
                    continue
                count = checkpoint.version_count
                chains += itertools.islice(chain_iterator, max(count + 1 - len(chains), 0))
                has_versions = chains[count : count + 1] == [checkpoint.manifest_chain]
                if not has_versions or checker.find_defect(checkpoint.log_byte_counts, count):
                    continue
                if self._has_intact_files(checkpoint, intact_digests):
                    self.checkpoints.append(checkpoint)

    def write_evaluations(self, evaluations: Sequence[Evaluation]) -> list[bytes]:
        """Store those that the last checkpoint lacks, and return `evaluation_digests`."""
        digests = self.checkpoints[-1].evaluation_digests[:-1] if self.checkpoints else []
        length = EVALUATION_CHUNK_LENGTH
        digests = digests[: len(evaluations) // length]
        for start in range(len(digests) * length, len(evaluations), length):
            chunk = msgspec.msgpack.encode(evaluations[start : start + length])
            digests.append(compute_digest(chunk))
            self.files.write_file(format_blob_name(digests[-1]), encode_blob_file(chunk))
        return digests

    def read_evaluations(self, checkpoint: Checkpoint) -> list[Evaluation]:
        decode = msgspec.msgpack.Decoder(list[Evaluation]).decode
        chunks = (read_blob_file(self.files, digest) for digest in checkpoint.evaluation_digests)
        return [evaluation for chunk in chunks for evaluation in decode(chunk)]

    def create_directory(self, time_us: int) -> str:
        name = format_checkpoint_name(time_us)
        shutil.rmtree(self._directory / name, ignore_errors=True)
        for directory in (name, CHECKPOINT_BLOB_DIRECTORY):
            (self._directory / directory).mkdir(parents=True, exist_ok=True)
        return name

    def commit_checkpoint(self, checkpoint: Checkpoint, numbers: Mapping[bytes, int]) -> None:
        """Complete `checkpoint`, whose units are written, and delete those that it supersedes.

        `numbers` has the versions, by digest, whose files can stand for a blob.
        """
        name, root = format_checkpoint_name(checkpoint.time_us), self._directory
        # An earlier checkpoint's blobs are synced, and may be versions that it must not refer to.
        kept_names = {blob for entry in self.checkpoints for blob in entry.list_blob_names()}
        for digest in numbers.keys() & checkpoint.blob_digests:
            if (blob_name := format_blob_name(digest)) not in kept_names:
                write_atomically(root / blob_name, encode_version_reference(numbers[digest]))
        checkpoint.file_names = sorted(os.listdir(root / name))
        checkpoint.source_digest = BUILD_DIGEST
        manifest_path = root / name / CHECKPOINT_MANIFEST_FILE
        paths = [root / path for path in checkpoint.list_paths() if path not in kept_names]
        paths.remove(manifest_path)
        sync_paths([*paths, *{path.parent for path in paths}, root / CHECKPOINT_DIRECTORY, root])
        write_checked(self.files, f"{name}/{CHECKPOINT_MANIFEST_FILE}", checkpoint)
        sync_paths([manifest_path, manifest_path.parent])
        self.add_checkpoint(checkpoint)
        self.retain_checkpoints(self.checkpoints)

    def add_checkpoint(self, checkpoint: Checkpoint) -> None:
        """List `checkpoint` in place of those that it supersedes. It changes no file."""
        self.checkpoints = select_retained([*self.checkpoints, checkpoint])

    def retain_checkpoints(self, retained: Collection[Checkpoint]) -> None:
        """Delete every other checkpoint, complete or not, and the blobs that only those use."""
        self.checkpoints = [entry for entry in self.checkpoints if entry in retained]
        kept_names = {CHECKPOINT_BLOB_DIRECTORY} if self.checkpoints else set()
        for checkpoint in self.checkpoints:
            kept_names.add(format_checkpoint_name(checkpoint.time_us))
            kept_names.update(checkpoint.list_blob_names())
        remove_own_entries(self._directory, CHECKPOINT_DIRECTORY, kept_names)
        for name in self._list_entries(CHECKPOINT_BLOB_DIRECTORY):
            if name not in kept_names:
                (self._directory / name).unlink()

    def _list_entries(self, parent: str) -> Iterator[str]:
        with contextlib.suppress(FileNotFoundError):
            yield from (f"{parent}/{name}" for name in os.listdir(self._directory / parent))

    def _has_intact_files(self, checkpoint: Checkpoint, intact_digests: set[bytes]) -> bool:
        """Raise JobError or OSError if a blob is damaged."""
        directory, read_file = format_checkpoint_name(checkpoint.time_us), self.files.read_file
        for digest in {*checkpoint.blob_digests, *checkpoint.evaluation_digests} - intact_digests:
            if not has_valid_checksum(read_file(format_blob_name(digest))):
                read_blob_file(self.files, digest)  # A large blob has no CRC-32.
            intact_digests.add(digest)
        return all(
            has_valid_checksum(read_file(f"{directory}/{name}")) for name in checkpoint.file_names
        )


def _iterate_manifest_chains(run: Run) -> Iterator[bytes]:
    """Yield `manifest_chain` after each version, up to the first whose manifest is absent."""
    chain = b""
    paths = (run.get_version_path(number).with_suffix(".json") for number in itertools.count())
    for path in itertools.takewhile(Path.exists, paths):
        yield (chain := extend_manifest_chain(chain, path.read_bytes()))
