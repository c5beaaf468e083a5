"""Two clips and each version's logits for them, which identify what a user's model computes."""

import base64
import contextlib
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.records.checksums import write_record
from orbitsplit.records.files import hash_file
from orbitsplit.records.layout import PROBE_CLIPS_FILE, PROBE_LOGITS_FILE
from orbitsplit.records.record_reader import check_records
from orbitsplit.records.run import Run


class Probe(NamedTuple):
    version: int
    clips: NDArray[np.float32]  # standardised, N x C x H x W
    logits: NDArray[np.float32]


def write_probe_clips(run_directory: Path, clips: NDArray[np.float32]) -> None:
    """The file is private until the launcher, which can see the data's permissions, ends the job."""
    write_record(run_directory, PROBE_CLIPS_FILE, safetensors.numpy.save({"clips": clips}), 0o600)


def format_probe_row(version: int, digest: str, logits: bytes) -> dict[str, object]:
    return {"version": version, "digest": digest, "logits": base64.b64encode(logits).decode()}


def read_probe(run: Run, version: int | None = None) -> Probe | None:
    """Return that of `version`, or else of the last version whose row and file are intact.

    A version that is not yet evaluated has no row, and a power loss may damage the last rows.
    A damaged file can thus still confirm a model. Call `check_probe_files` before refusing one.
    """
    try:
        clips = safetensors.numpy.load_file(run.path / PROBE_CLIPS_FILE)["clips"]
        lines = (run.path / PROBE_LOGITS_FILE).read_bytes().splitlines()[:0:-1]
    except (OSError, KeyError, safetensors.SafetensorError):
        return None
    prefix = f"{version},".encode()
    for line in sorted(lines, key=lambda line: not line.startswith(prefix)):
        with contextlib.suppress(InputError, OSError, ValueError):
            number, digest, text = line.decode().split(",")
            logits = np.frombuffer(base64.b64decode(text, validate=True), np.float32)
            logits = logits.reshape(len(clips), len(run.info["class_names"]))
            if hash_file(run.get_version_path(int(number))) == digest:
                return Probe(int(number), clips, logits)
    return None


def check_probe_files(run: Run) -> None:
    """Raise InputError if damage to those files may be why a model gives other logits."""
    check_records(run.path, PROBE_CLIPS_FILE, PROBE_LOGITS_FILE)
