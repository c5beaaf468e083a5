"""Sends checkpoints and results between two local directories, as a worker does to its launcher."""

import contextlib
import shutil
from collections import Counter

import msgspec

from orbitsplit.backends.remote.archive import compress_content
from orbitsplit.experiment.job.continuation.checkpoint_copy import SavedState, read_update
from orbitsplit.experiment.job.transfer import Epoch, restore_checkpoint, upload_checkpoint
from orbitsplit.experiment.store import MemoryStore
from orbitsplit.experiment.sweep.cluster import attempt_files
from orbitsplit.experiment.sweep.cluster.attempt_store import RECORD_FILE, AttemptRecord
from orbitsplit.experiment.sweep.cluster.file_pieces import decode_contents
from orbitsplit.experiment.sweep.cluster.job_key import JobKey
from orbitsplit.experiment.sweep.cluster.record_copy import RecordCopy
from orbitsplit.experiment.sweep.remote_result import install_result
from orbitsplit.records.checksums import format_checksums

SETTINGS_NAMES = ("inputs.json", "scenario.toml", ".orbitsplit-lock")
BATCH_LENGTH = 8


class LocalSource:
    def __init__(self, directory, attempt_id="attempt"):
        self.directory, self.attempt_id = directory, attempt_id
        self.byte_counts = Counter()  # that were sent, by file

    def call_function(self, function, request):
        record = AttemptRecord(self.attempt_id, JobKey("", {}, ""), "", SETTINGS_NAMES)
        (path := self.directory / RECORD_FILE).write_bytes(msgspec.json.encode(record))
        try:
            return function(self.directory, msgspec.msgpack.encode(request))
        finally:
            path.unlink()

    def read_pieces(self, pieces):
        for start in range(0, len(pieces), BATCH_LENGTH):
            batch = pieces[start : start + BATCH_LENGTH]
            message = attempt_files.read_pieces(self.directory, msgspec.msgpack.encode(batch))
            for piece in batch:
                self.byte_counts[piece.name] += piece.byte_count
            yield zip(batch, decode_contents(batch, message), strict=True)

    def lock_directory(self):
        return contextlib.nullcontext()


def create_launcher_directory(source, parent):
    """Return the launcher's directory of the job in `source`, when that has begun on a worker."""
    (directory := parent / "launcher").mkdir()
    for name in SETTINGS_NAMES:
        shutil.copy(source / name, directory)
    return directory


def send_result(source, directory):
    RecordCopy(directory).stage_result(LocalSource(source))
    install_result(directory)


def send_checkpoint(source, directory):
    assert RecordCopy(directory).receive_checkpoint(LocalSource(source), lambda: None)


def send_increment(source, directory):
    """Store the checkpoint as a joined command did up to format 6, and a launcher up to format 5."""
    update = read_update(source, {}, "", lambda _, __, content: compress_content(content))
    lines = {"checksums.sha256": compress_content(format_checksums(update.checksums))}
    (parent := directory / "checkpoints/copy").mkdir(parents=True, exist_ok=True)
    (parent / "increment").write_bytes(msgspec.msgpack.encode(update.additions | lines))
    saved = SavedState(["increment"], update.state, update.byte_counts)
    (parent / f"{update.name}.state").write_bytes(saved.encode())


def store_checkpoint(source, store=None):
    return upload_checkpoint(store or MemoryStore(), Epoch("job", 1, ""), source)


def move_checkpoint(source, directory):
    """Give `directory` the records of the checkpoint through a store."""
    key = store_checkpoint(source, store := MemoryStore())
    assert key and restore_checkpoint(store, Epoch("job", 2, ""), directory) == key
