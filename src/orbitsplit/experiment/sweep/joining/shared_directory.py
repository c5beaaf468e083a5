"""The output directory of `--join`, in which several commands replace files and install results.

A command writes a file as a draft, checks that the log has not grown, and renames the draft. One that
pauses after that check finds its drafts deleted by the next writer, so it replaces no later file.
"""

import contextlib
import os
import shutil
from collections.abc import Container, Iterable, Iterator
from pathlib import Path

from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.transfer import ResultDefectError, delete_job_objects, stage_result
from orbitsplit.experiment.job.transfer.keys import (
    list_checkpoint_keys,
    list_result_keys,
    parse_job_key,
)
from orbitsplit.experiment.store import DamagedObjectError, DirectoryStore, Manifest, read_manifest
from orbitsplit.experiment.store.download import update_directory
from orbitsplit.experiment.sweep.joining import former_leases
from orbitsplit.experiment.sweep.joining.results import (
    RESULT_NAME,
    create_epoch_directory,
    install_result,
    remove_staged_results,
)
from orbitsplit.experiment.sweep.log.entries import REPORT_LEASE, Published, ResultRejected
from orbitsplit.experiment.sweep.log.membership import RejoinError
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.replacement import finish_replacements, rename_once
from orbitsplit.records import layout
from orbitsplit.records.files import move_entry, sync_directory, write_atomically
from orbitsplit.records.permissions import create_shared_directory

COMMAND_DIRECTORY = f"{layout.LEASE_DIRECTORY}/commands"  # It has a directory for each worker's id.
DRAFT_NAME, TRASH_NAME = "drafts", ".trash"
_INPUT_PREFIXES = (layout.INPUTS_FILE, f"{layout.CODE_SNAPSHOT_DIRECTORY}/")


def open_leases(sweep_directory: Path) -> SweepLog:
    """Return the sweep's log, and complete the installations that earlier commands have begun."""
    create_shared_directory(directory := sweep_directory / layout.LEASE_DIRECTORY)
    sync_directory(sweep_directory)
    finish_replacements(sweep_directory)
    former_leases.close_former_journal(sweep_directory)
    return SweepLog(DirectoryStore(directory))


class SharedDirectory:
    def __init__(self, path: Path, log: SweepLog, worker_id: str) -> None:
        self.path, self.log, self.worker_id = path, log, worker_id
        self.command_directory = path / COMMAND_DIRECTORY / worker_id
        self.draft_directory = self.command_directory / DRAFT_NAME  # It mirrors the sweep's paths.
        self._installed_results: dict[str, Published] = {}

    def install_result(self, result: Published) -> None:
        if (
            result.job_name != REPORT_LEASE
            and self._installed_results.get(result.job_name) != result
        ):
            if result.manifest_key and not self._stage_stored_result(result):
                return
            install_result(self.path, result)
            if result.manifest_key and not result.failure:  # No other command may stage it again.
                self.log.store.delete_object(result.manifest_key)
            self._installed_results[result.job_name] = result

    def install_results(self) -> None:
        for result in list(self.log.state.results.values()):
            self.install_result(result)

    def _stage_stored_result(self, result: Published) -> bool:
        """Stage what a command with `--cluster` has left uninstalled. Return False if it is damaged."""
        store, name = self.log.store, result.job_name
        if result.failure or result.manifest_key not in list_result_keys(store, name, result.epoch):
            return True
        directory = create_epoch_directory(self.path, result)
        create_shared_directory((stored := self.path / layout.JOB_DIRECTORY / name).parent)
        try:
            stage_result(store, result.manifest_key, staging := directory / self.worker_id, stored)
        except (DamagedObjectError, ResultDefectError):
            shutil.rmtree(staging, ignore_errors=True)
            if result.manifest_key not in list_result_keys(store, name, result.epoch):
                return True  # Another command has installed it.
            self.log.append_entry(ResultRejected(name, result.epoch))
            return False
        rename_once(staging, directory / RESULT_NAME)
        return True

    def remove_superseded_files(self, result: Published) -> None:
        """`result` is installed. The checkpoints of a failed job stay for a later command."""
        remove_staged_results(self.path, result)
        if not result.failure:
            self.delete_checkpoints(result.job_name, result.epoch)

    def remove_all_superseded_files(self) -> None:
        """A command may have been killed between a publication and that deletion."""
        for result in self._installed_results.values():
            self.remove_superseded_files(result)

    def delete_checkpoints(self, job_name: str, last_epoch: int) -> None:
        former_leases.delete_former_checkpoints(self.path, job_name)
        delete_job_objects(self.log.store, job_name, last_epoch)

    def unpack_checkpoint_inputs(self, directory: Path) -> dict[str, Path]:
        """Return, by job, a directory with the inputs.json and the snapshot of its last checkpoint."""
        paths, store = former_leases.list_former_checkpoints(self.path), self.log.store
        for name in {parse_job_key(key)[0] for key in store.list_keys("jobs/")} - {""}:
            for key in list_checkpoint_keys(store, name, self.log.state.get_first_epoch(name)):
                with contextlib.suppress(DamagedObjectError):
                    files = read_manifest(store, key).files
                    files = {
                        item: files[item] for item in files if item.startswith(_INPUT_PREFIXES)
                    }
                    update_directory(store, Manifest("", files), directory / name)
                    paths[name] = directory / name
                    break
        return paths

    @contextlib.contextmanager
    def read_without_leases(self) -> Iterator[None]:
        """Turn a refusal into RejoinError if the body may have read a job while it was replaced."""
        self.install_results()
        results, job_directory = dict(self.log.state.results), self.path / layout.JOB_DIRECTORY
        names = os.listdir(job_directory) if job_directory.is_dir() else []
        try:
            yield
        except (InputError, JobError) as error:
            self.log.read_entries()
            if any(self.log.state.results.get(name) != results.get(name) for name in names):
                raise RejoinError from error
            raise

    def create_draft_directory(self) -> Path:
        for path in (self.command_directory.parent, self.command_directory, self.draft_directory):
            create_shared_directory(path)
        return self.draft_directory

    def publish_file(self, name: str, content: bytes, sync: bool = True) -> bool:
        """Replace a file of the sweep, unless the log has grown since `content` was derived."""
        write_atomically(self.create_draft_directory() / name, content, sync)
        if (is_published := self.publish_drafts([name])) and sync:
            sync_directory(self.path)
        return is_published

    def publish_drafts(self, names: Iterable[str]) -> bool:
        """Move them into the sweep, unless the log has grown since this command last read it."""
        if not self._is_log_unchanged():
            return False
        try:
            for name in names:
                move_entry(self.draft_directory / name, self.path / name)
        except FileNotFoundError:
            return False
        return True

    def remove_files(self, names: Iterable[str]) -> bool:
        """Delete files of the sweep, under the condition of `publish_drafts`."""
        trash_path = self.create_draft_directory() / TRASH_NAME
        if is_current := self._is_log_unchanged():
            for name in names:
                rename_once(self.path / name, trash_path)
            trash_path.unlink(missing_ok=True)
        return is_current

    def remove_drafts(self, kept_ids: Container[str] = ()) -> None:
        """Delete those of all workers except `kept_ids`, and all files of the workers that have left."""
        for directory in self.command_directory.parent.glob("*"):
            if directory.name not in self.log.state.workers:
                shutil.rmtree(directory, ignore_errors=True)
            elif directory.name not in kept_ids:
                shutil.rmtree(directory / DRAFT_NAME, ignore_errors=True)

    def close(self) -> None:
        shutil.rmtree(self.command_directory, ignore_errors=True)

    def _is_log_unchanged(self) -> bool:
        commit_count = self.log.commit_count
        self.log.read_entries()
        return self.log.commit_count == commit_count
