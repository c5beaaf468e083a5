"""A submission: the objects from which a worker builds jobs without the study or the output directory."""

import tomllib
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import DiskSize, JobSize
from orbitsplit.experiment.job.continuation.job_snapshot import JobSnapshot, SnapshotStore
from orbitsplit.experiment.store import (
    PRIVATE_PREFIX,
    DamagedObjectError,
    ObjectNotFoundError,
    Store,
    download_directory,
    upload_directory,
)
from orbitsplit.experiment.sweep.log.encoding import decode_object, encode_object
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.file_digests import hash_input
from orbitsplit.records.machine import Platform
from orbitsplit.scenario import Scenario, format_scenario
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.files import list_data_files, replace_files
from orbitsplit.user_code.input_check import format_change
from orbitsplit.user_code.snapshot import Snapshot


class JobDefinition(msgspec.Struct):
    scenario_text: str  # with the submitter's paths
    settings: dict[str, Any]
    inputs: dict[str, str]
    snapshot_key: str = ""  # in `Submission.snapshots`
    size: JobSize | None = None  # Without one, a worker checks the job.
    disk_size: DiskSize = DiskSize()
    expected_platform: Platform | None = None  # Without one, that of the first worker applies.

    def load_scenario(self) -> Scenario:
        return convert_scenario(tomllib.loads(self.scenario_text))


class Submission(msgspec.Struct):
    jobs: dict[str, JobDefinition]
    verify: bool
    process_limit: int | None
    data_keys: dict[str, str]  # the manifest of each data file, by `format_data_name`
    snapshots: dict[str, tuple[Snapshot, dict[str, str]]] = {}  # with the digests of the code
    snapshot_files_key: str = ""  # of a manifest
    uses_stored_files: bool = False  # for `--use-snapshot`


def format_data_name(path: Path, digest: str) -> str:
    """A file's suffix selects its reader, so equal content under another name is another input."""
    return f"{digest}/{path.name}"


def create_private_key(kind: str) -> str:
    return f"{PRIVATE_PREFIX}{kind}/{uuid.uuid4().hex}"


def read_submission(store: Store, submission_id: str) -> Submission:
    """Raise DamagedObjectError if it is absent or damaged."""
    try:
        return decode_object(store.read_object(submission_id), Submission, submission_id)
    except ObjectNotFoundError as error:
        raise DamagedObjectError(str(error)) from error


def upload_submission(
    store: Store,
    jobs: Sequence[ScheduledJob],
    verify: bool,
    process_limit: int | None,
    snapshots: SnapshotStore,
    data_keys: dict[str, str],
) -> str:
    """Return its id, which is its key. `data_keys` has the data files in the store, and gains the others."""
    submission = Submission({}, verify, process_limit, {})
    for job in jobs:
        for key, path in list_data_files(job.scenario).items():
            name = format_data_name(path, digest := job.inputs[f"sha256({key})"])
            if name not in data_keys:
                upload_directory(
                    store, data_key := create_private_key("data"), path.parent, [path.name]
                )
                if hash_input(path) != digest:
                    raise InputError(format_change(key, path))
                data_keys[name] = data_key
            submission.data_keys[name] = data_keys[name]
        definition = JobDefinition(format_scenario(job.scenario), job.settings, job.inputs)
        definition.expected_platform = job.expected_platform
        definition.size, definition.disk_size = job.size, job.disk_size
        if job.snapshot:
            definition.snapshot_key = job.snapshot.key
            submission.snapshots[job.snapshot.key] = (
                job.snapshot.get_current(),
                job.snapshot.digests,
            )
        submission.jobs[job.name] = definition
    if submission.snapshots:
        submission.snapshot_files_key = create_private_key("snapshots")
        submission.uses_stored_files = snapshots.uses_stored_files
        upload_directory(store, submission.snapshot_files_key, snapshots.path)
    store.create_object(
        submission_id := create_private_key("submissions"), encode_object(submission)
    )
    return submission_id


class JobLoader:
    """Builds a worker's jobs. Each input is downloaded once, so that a fork server loads it once."""

    def __init__(self, store: Store, input_directory: Path) -> None:
        self._store, self._input_directory = store, input_directory
        self._submissions: dict[str, Submission] = {}
        self._snapshots: dict[str, SnapshotStore] = {}  # by the submission's id
        self._data_paths: dict[str, Path] = {}

    def read_submission(self, submission_id: str) -> Submission:
        if submission_id not in self._submissions:
            self._submissions[submission_id] = read_submission(self._store, submission_id)
        return self._submissions[submission_id]

    def load_job(self, submission_id: str, name: str, directory: Path) -> ScheduledJob:
        """Its scenario has this machine's paths to the data, and its inputs have the submitter's."""
        submission = self.read_submission(submission_id)
        definition = submission.jobs[name]
        scenario = definition.load_scenario()
        paths = {
            key: self._download_data(
                submission.data_keys, path, definition.inputs[f"sha256({key})"]
            )
            for key, path in list_data_files(scenario).items()
        }
        scenario = replace_files(scenario, paths) if paths else scenario
        job = ScheduledJob(name, scenario, directory, definition.settings)
        job.expected_platform = definition.expected_platform
        job.size, job.disk_size = definition.size, definition.disk_size
        job.inputs, job.is_checked = dict(definition.inputs), definition.size is not None
        if key := definition.snapshot_key:
            snapshots = self._download_snapshots(submission_id)
            job.snapshot = JobSnapshot(snapshots, scenario, key, *submission.snapshots[key])
        return job

    def close(self) -> None:
        for snapshots in self._snapshots.values():
            snapshots.close()

    def _download_data(self, data_keys: Mapping[str, str], path: Path, digest: str) -> Path:
        if (name := format_data_name(path, digest)) not in self._data_paths:
            directory = self._input_directory / str(len(self._data_paths))
            download_directory(self._store, data_keys[name], directory)
            self._data_paths[name] = directory / path.name
        return self._data_paths[name]

    def _download_snapshots(self, submission_id: str) -> SnapshotStore:
        if submission_id not in self._snapshots:
            submission = self._submissions[submission_id]
            snapshots = SnapshotStore(() if submission.uses_stored_files else None)
            try:
                download_directory(self._store, submission.snapshot_files_key, snapshots.path)
            except BaseException:
                snapshots.close()
                raise
            self._snapshots[submission_id] = snapshots
        return self._snapshots[submission_id]
