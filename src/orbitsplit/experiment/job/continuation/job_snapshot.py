"""Gives each job with a factory the snapshot that all its tasks run: a new one, or its stored one."""

import json
import uuid
from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.stored_job import StoredJob
from orbitsplit.experiment.job.inputs import (
    MAX_LISTED_DIFFERENCE_COUNT,
    describe_code,
    format_conflicts,
    list_code_digests,
)
from orbitsplit.records import layout
from orbitsplit.records.opened_files import is_opened_key, read_input_digests
from orbitsplit.records.ownership import remove_entries
from orbitsplit.records.private_directory import PrivateDirectory
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.scenario.files import is_code_key, list_argument_strings, list_code_files
from orbitsplit.user_code.artifacts import choose_attempt_number, remove_orphaned_workspaces
from orbitsplit.user_code.capture import capture_snapshot
from orbitsplit.user_code.comparison import StoredFiles, has_same_paths, read_stored_files
from orbitsplit.user_code.external_changes import ExternalState, copy_outputs, retract_outputs
from orbitsplit.user_code.snapshot import (
    ABSENT,
    LISTED,
    STORE_KIND,
    FileEntry,
    Snapshot,
    restore_file,
    write_snapshot,
)
from orbitsplit.user_code.task_workspace import write_plan
from orbitsplit.user_code.workspace import WorkspacePlan

_OUTPUT_LOG_NAME = "outputs.jsonl"  # in the store: what the checks before the jobs have written


class SnapshotStore:
    """The files of one command. Each is read once, so all its jobs get the same bytes."""

    def __init__(self, stored_directories: Iterable[Path] | None = None) -> None:
        """With `--use-snapshot`, the inputs of those jobs replace the study's files."""
        self.uses_stored_files = stored_directories is not None
        self.external_state = ExternalState()
        self._directory: PrivateDirectory | None = None
        self._entries: dict[str, FileEntry] = {}
        self._snapshots: dict[str, tuple[Snapshot, dict[str, str]]] = {}
        records = (
            read_stored_files(path, read_input_digests(path)) for path in stored_directories or ()
        )
        self._stored_files = [record for record in records if record.snapshot]

    @property
    def path(self) -> Path:
        if self._directory is None:  # A command without factories needs none.
            remove_orphaned_workspaces()
            self._directory = PrivateDirectory(STORE_KIND)
        return self._directory.path

    def create_job_snapshot(self, scenario: Scenario) -> "JobSnapshot | None":
        if not (factories := list_factories(scenario)):
            return None
        key = repr(
            (scenario.files, factories, list_code_files(scenario), scenario.data.get_source_path())
        )
        key += repr(list_argument_strings(scenario))
        if key not in self._snapshots:
            digests = describe_code(scenario)
            snapshot = capture_snapshot(scenario, self.path, self._entries)
            for stored in self._stored_files:
                snapshot, digests = self.apply_stored_files(scenario, snapshot, digests, stored)
            for name, path in list_code_files(scenario).items():
                if f"sha256({name})" not in digests:
                    raise InputError(f"{name}: cannot read {path}, and no stored snapshot has it")
            self._snapshots[key] = snapshot, digests
        return JobSnapshot(self, scenario, key, *self._snapshots[key])

    def apply_stored_files(
        self, scenario: Scenario, snapshot: Snapshot, digests: dict[str, str], stored: StoredFiles
    ) -> tuple[Snapshot, dict[str, str]]:
        """Return `snapshot` and the `digests` of its code with the inputs of `stored`."""
        assert stored.snapshot
        stored_keys = {
            stored.translate_path(_read_source(key, value), snapshot): key
            for key, value in stored.description.items()
            if is_code_key(key) and list_code_digests(stored.description, key)
        }
        for key, value in (list_factories(scenario) | snapshot.named_files).items():
            if stored_key := stored_keys.get(value):
                digests = dict(digests.items() - list_code_digests(digests, key).items()) | {
                    name.replace(stored_key, key, 1): digest
                    for name, digest in list_code_digests(stored.description, stored_key).items()
                }
        if has_same_paths(stored.snapshot, snapshot):
            snapshot = replace(stored.snapshot, external=snapshot.external)
        return self.add_stored_inputs(snapshot, stored), digests

    def add_stored_inputs(self, snapshot: Snapshot, stored: StoredFiles) -> Snapshot:
        """A new snapshot may lack even an unchanged one, if the study has outgrown the size limit."""
        if stored.snapshot is None:
            return snapshot
        files = {}
        for path, digest in stored.inputs.items():
            copy, source = self.path / digest, stored.directory / layout.SNAPSHOT_STORE / digest
            if digest not in (LISTED, ABSENT) and (
                copy.exists() or restore_file([source], digest, copy)
            ):
                entry = stored.snapshot.files.get(path, FileEntry(digest, 0))
                files[stored.translate_path(path, snapshot)] = replace(
                    entry, sha256=digest, byte_count=copy.stat().st_size
                )
        omitted = {path: reason for path, reason in snapshot.omitted.items() if path not in files}
        return replace(snapshot, files=snapshot.files | files, omitted=omitted)

    def close(self) -> None:
        if self._directory:
            self._directory.close()


class JobSnapshot:
    def __init__(
        self,
        store: SnapshotStore,
        scenario: Scenario,
        key: str,
        current: Snapshot,
        digests: dict[str, str],
    ) -> None:
        self.key = key  # New jobs with one key see the same files.
        self.digests = digests  # the items of the job's inputs that describe its code
        self.differences = ""  # between the study and the files that the stored job has read
        self._store, self._scenario = store, scenario
        self._current = current
        self._continued: tuple[Snapshot, dict[str, str]] | None = None  # with the inputs so far
        self._is_replaced = False  # if the job starts again

    def get_current(self) -> Snapshot:
        """Return the study as this command has found it."""
        return self._current

    def compare_files(self, run_directory: Path, description: Mapping[str, str]) -> StoredFiles:
        """Set `differences`, given the `description` of that run's inputs."""
        stored = read_stored_files(run_directory, description)
        if self._store.uses_stored_files and stored.snapshot:
            self._current, self.digests = self._store.apply_stored_files(
                self._scenario, self._current, self.digests, stored
            )
        differences = list(stored.list_differences(self._current))
        if stored.snapshot and not self._store.uses_stored_files:
            differences += self._store.external_state.list_changes(
                run_directory, stored.snapshot, self._scenario.files.exclude
            )
        self.differences = "; ".join(differences[:MAX_LISTED_DIFFERENCE_COUNT])
        return stored

    def attach_stored_job(self, directory: Path, job: StoredJob, inputs: dict[str, str]) -> None:
        """Prepare the continuation of `job`, and update the requested `inputs` for it."""
        if job.inputs is None:
            return
        for key in self.digests:
            del inputs[key]
        stored = self.compare_files(directory, job.inputs)
        inputs |= self.digests
        # The user may have added or corrected the file for lack of which the job failed.
        has_failed = job.summary is None and (directory / layout.SUMMARY_FILE).exists()
        self._is_replaced = has_failed or bool(
            self.differences or format_conflicts(job.inputs, inputs)
        )
        snapshot, files = self._current, stored.translate_inputs(self._current)
        # Format 4 has its record in inputs.json, and read any file.
        inputs |= {key: job.inputs[key] for key in filter(is_opened_key, job.inputs)}
        if stored.snapshot and has_same_paths(stored.snapshot, snapshot) and not has_failed:
            has_new_link = not set(snapshot.external).issubset(stored.snapshot.external)
            snapshot = snapshot if has_new_link else stored.snapshot
            if not job.has_begun:
                # Only a worker knows its inputs, and `end_attempt` compares them.
                entries = snapshot.files.items()
                snapshot = replace(
                    snapshot,
                    files={path: self._current.files.get(path, entry) for path, entry in entries},
                )
        snapshot = self._store.add_stored_inputs(snapshot, stored)
        # An input that no snapshot holds is read in place. It has just been compared.
        other_paths = {path for path, digest in files.items() if digest != ABSENT}
        other_paths -= {*snapshot.files, *snapshot.directories}
        external = sorted({*self._current.external, *other_paths})
        is_moved = files.keys() != stored.inputs.keys()
        record_id = (
            stored.snapshot.record_id if stored.snapshot and not is_moved else uuid.uuid4().hex
        )
        self._continued = replace(snapshot, record_id=record_id, external=external), files

    def create_plan(self, is_start: bool) -> WorkspacePlan:
        """Return that of a task which keeps no files."""
        store = self._store.path
        return WorkspacePlan(
            snapshot=self._select(is_start)[0],
            stores=[str(store)],
            output_log=str(store / _OUTPUT_LOG_NAME),
        )

    def write_fork_record(self, directory: Path, source_directory: Path) -> None:
        source = read_stored_files(source_directory, read_input_digests(source_directory))
        snapshot, inputs = self._select(is_start=True)[0], source.translate_inputs(self._current)
        write_snapshot(
            directory,
            snapshot,
            inputs,
            [self._store.path, source_directory / layout.SNAPSHOT_STORE],
        )

    def begin_attempt(self, directory: Path, is_start: bool) -> None:
        """Record the snapshot in the job's directory. Every later attempt runs it too."""
        selected = self._select(is_start)
        if selected is not self._continued:
            remove_entries(directory, [layout.CODE_SNAPSHOT_DIRECTORY])
        self._continued, self._is_replaced, self.differences = selected, False, ""
        write_snapshot(directory, *selected, [self._store.path])
        self._store.external_state.write_listings(directory, selected[0])
        copy_outputs(self._store.path / _OUTPUT_LOG_NAME, directory, selected[0])
        plan = self.create_plan(is_start)
        plan.destination, plan.attempt_number = str(directory), choose_attempt_number(directory)
        write_plan(directory, plan)

    def end_attempt(self, directory: Path) -> str:
        """Return how its inputs differ from the study, as can those of a result that a worker kept."""
        remove_entries(directory, [layout.WORKSPACE_PLAN_FILE])
        stored = read_stored_files(directory, {})
        if stored.snapshot and stored.snapshot.external:
            retract_outputs(directory, stored.snapshot)
        return next(stored.list_differences(self._current), "")

    def _select(self, is_start: bool) -> tuple[Snapshot, dict[str, str]]:
        if self._continued and not (is_start and self._is_replaced):
            return self._continued
        return replace(self._current, record_id=uuid.uuid4().hex), {}


def _read_source(key: str, value: str) -> str:
    """Return the file or module of a setting in inputs.json."""
    text: str = json.loads(value)
    return text.rpartition(":")[0] if key.endswith("factory") else text
