"""The keys of a job's objects. A lease writes only below its own epoch, so it needs no fence.

    jobs/JOB/EPOCH/packs/ID                      records, which any later manifest may name
    jobs/JOB/EPOCH/checkpoints/TIME/manifest     a checkpoint, and everything that it covers
    jobs/JOB/EPOCH/checkpoints/TIME/ID           state that a later checkpoint supersedes
    jobs/JOB/EPOCH/artifacts/WRITER/N/manifest   the artifacts of one directory, and their packs
    jobs/JOB/EPOCH/result                        a manifest

An epoch deletes its superseded checkpoints and artifacts, so no other epoch names their packs.
"""

import contextlib
import re
from collections.abc import Iterable
from typing import NamedTuple

from orbitsplit.experiment.store import DamagedObjectError, Manifest, Store, read_manifest
from orbitsplit.experiment.store.manifest import FileEntry

MANIFEST_NAME = "manifest"
_JOB_KEY = re.compile(r"jobs/([^/]+)/(\d+)/(.+)")
_CHECKPOINT_KEY = re.compile(rf"jobs/[^/]+/(\d+)/checkpoints/(\d+)/{MANIFEST_NAME}")
_TRANSIENT_KEY = re.compile(r"jobs/[^/]+/\d+/(checkpoints|artifacts)/")


class Epoch(NamedTuple):
    job_name: str
    number: int
    identity: str  # the digest of the job's settings, inputs and build

    @property
    def prefix(self) -> str:
        return f"{format_job_prefix(self.job_name)}{self.number:09d}/"

    @property
    def pack_prefix(self) -> str:
        return f"{self.prefix}packs/"

    @property
    def checkpoint_prefix(self) -> str:
        return f"{self.prefix}checkpoints/"


def format_job_prefix(job_name: str) -> str:
    return f"jobs/{job_name}/"


def format_result_key(job_name: str, epoch_number: int) -> str:
    return f"{Epoch(job_name, epoch_number, '').prefix}result"


def parse_job_key(key: str) -> tuple[str, int]:
    """Return the job's name and the epoch's number, which is -1 for any other key."""
    return (match[1], int(match[2])) if (match := _JOB_KEY.fullmatch(key)) else ("", -1)


def is_manifest_key(key: str) -> bool:
    return key.endswith((f"/{MANIFEST_NAME}", "/result"))


def get_checkpoint_name(key: str) -> str:
    """Return the name in `checkpoints/` of manifest `key`, or "" if that is no checkpoint's."""
    return match[2] if (match := _CHECKPOINT_KEY.fullmatch(key)) else ""


def list_checkpoint_keys(store: Store, job_name: str, first_epoch: int = 0) -> list[str]:
    """Return the keys of the manifests, beginning with that of the latest simulated time."""
    matches = filter(
        None, map(_CHECKPOINT_KEY.fullmatch, store.list_keys(format_job_prefix(job_name)))
    )
    ranks = [(int(match[2]), int(match[1]), match[0]) for match in matches]
    return [key for _, number, key in sorted(ranks, reverse=True) if number >= first_epoch]


def list_result_keys(store: Store, job_name: str, first_epoch: int = 0) -> list[str]:
    """Return those of the results' manifests, the latest first. The log need not have them."""
    keys = set(store.list_keys(format_job_prefix(job_name)))
    numbers = sorted({parse_job_key(key)[1] for key in keys}, reverse=True)
    result_keys = (
        format_result_key(job_name, number) for number in numbers if number >= first_epoch
    )
    return [key for key in result_keys if key in keys]


def find_last_checkpoint_key(store: Store, job_name: str, first_epoch: int = 0) -> str | None:
    return next(iter(list_checkpoint_keys(store, job_name, first_epoch)), None)


def read_optional_manifest(store: Store, key: str) -> Manifest:
    """Return an empty manifest in place of an absent or damaged one."""
    with contextlib.suppress(DamagedObjectError):
        if key:
            return read_manifest(store, key)
    return Manifest()


def select_reusable_entries(manifest: Manifest, epoch: Epoch | None = None) -> dict[str, FileEntry]:
    """Omit the files in packs that their epoch may delete, unless that is `epoch`."""
    excluded_keys = {
        key
        for key in manifest.list_pack_keys()
        if _TRANSIENT_KEY.match(key) and not (epoch and key.startswith(epoch.prefix))
    }
    return {
        name: entry
        for name, entry in manifest.files.items()
        if not any(extent.key in excluded_keys for extent in entry.extents)
    }


def select_manifest_keys(keys: Iterable[str]) -> list[str]:
    """Return them in the order of their times or numbers."""
    return sorted(filter(is_manifest_key, keys))
