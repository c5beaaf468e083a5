"""Moves the nodes' disks between the run directory and the machines.

`cluster-agents.json` lists the agents whose disks are current, while any are on the machines. An
agent leaves that list before its nodes restart elsewhere, which fences its disks.
"""

import hashlib
import json
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from orbitsplit.backends.node_disk import erase_disk, migrate_sqlite_file
from orbitsplit.backends.recovery import read_discarded_digests, write_discarded_digests
from orbitsplit.backends.remote import frames
from orbitsplit.backends.remote.agent_pool import AgentPool
from orbitsplit.backends.remote.archive import Archive, pack_files, unpack_files
from orbitsplit.backends.remote.run_identity import read_identity
from orbitsplit.protocol.consensus.record import NO_POSITION, Position
from orbitsplit.protocol.stored import (
    StoredVersion,
    encode_archived_version,
    list_archived_infos,
    read_archived_info,
    read_record,
    read_version,
)
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import DISK_FILE, open_disk
from orbitsplit.records.files import (
    format_version_stem,
    sync_directory,
    sync_paths,
    sync_tree,
    write_atomically,
)
from orbitsplit.records.layout import (
    CLUSTER_AGENTS_FILE,
    INTERRUPTED_DISK_DIRECTORY,
    NODE_DIRECTORY,
    VERSION_DIRECTORY,
    find_record_root,
)
from orbitsplit.records.ownership import list_entries
from orbitsplit.simulation.version_files import format_manifest


class ClusterDisks:
    def __init__(self, run_directory: Path, agents: AgentPool) -> None:
        self._run_directory = run_directory
        self._nodes_directory = run_directory / NODE_DIRECTORY
        self._agents_path = run_directory / CLUSTER_AGENTS_FILE
        self._agents = agents
        self._recorded_machines: list[int] = []

    def collect_inherited(self) -> None:
        """Copy the disks that an earlier attempt left on the machines into the run directory.

        A relay gets its current disk or none, because its history has closed what a fenced one
        holds. A satellite may boot from any old disk, so it gets the highest record and the
        archived versions of all its disks.
        """
        current_ids = []
        if self._agents_path.exists():
            current_ids = json.loads(self._agents_path.read_bytes())
            self._erase_disks(self._nodes_directory.glob("relay-*"))
        identity = read_identity(self._run_directory)
        if identity and identity.source_ids:
            for agent_id, source in self._iterate_disks(
                frames.ReadSourceDisks(identity.source_ids)
            ):
                if agent_id in current_ids:
                    self._merge_disk(source, is_current=True)
                else:  # The original may have continued, so its records are not this run's.
                    self._add_archive(source)
            for directory in identity.source_directories:
                self._merge_kept_disks(Path(os.fsdecode(directory)), current_ids)
        requests: list[object] = [frames.ReadDisks(True)]
        if identity and identity.shared_id:
            requests.append(frames.ReadSourceDisks([identity.shared_id]))
        for request in requests:
            for agent_id, source in self._iterate_disks(request):
                self._merge_disk(source, agent_id in current_ids)
        sync_directory(self._nodes_directory)  # the machines delete their copies next
        if current_ids:
            self._keep_disks(current_ids)
        self._agents_path.unlink(missing_ok=True)

    def distribute_disks(self, machines_by_node: Mapping[str, int]) -> None:
        names: dict[int, list[str]] = {machine: [] for machine in self._agents.list_live_machines()}
        for name, machine in machines_by_node.items():
            if machine in names and os.listdir(self._nodes_directory / name):
                names[machine].append(name)
        requests = {
            machine: frames.ReplaceDisks(pack_files(self._nodes_directory, names[machine]))
            for machine in names
        }
        self._agents.call_agents(requests, None)

    def record_owners(self) -> None:
        """Call it before hosts start."""
        if (machines := self._agents.list_live_machines()) != self._recorded_machines:
            ids = [self._agents.descriptions[machine].agent_id for machine in machines]
            write_atomically(self._agents_path, json.dumps(ids).encode(), sync=True)
            self._recorded_machines = machines

    def collect_current(self, machines_by_node: Mapping[str, int]) -> bool:
        """Copy the live machines' disks into the run directory. Return whether all answered."""
        replies = self._agents.call_all(frames.ReadDisks(False), list[tuple[str, Archive]])
        discarded_digests = read_discarded_digests(self._run_directory)  # Only the root has them.
        self._erase_disks(
            self._nodes_directory / name
            for name, machine in machines_by_node.items()
            if machine in replies
        )
        for _, archive in (entry for entries in replies.values() for entry in entries):
            unpack_files(self._nodes_directory, archive, sync=True)
        write_discarded_digests(self._run_directory, discarded_digests)
        sync_directory(self._nodes_directory)
        return sorted(replies) == self._recorded_machines

    def release_machines(self, machines_by_node: Mapping[str, int]) -> bool:
        """Collect the disks. If every machine answers, delete them there and return True."""
        if not (self._recorded_machines and self.collect_current(machines_by_node)):
            return False
        self._agents_path.unlink()
        sync_directory(self._run_directory)  # With that file, a resume erases the relays' disks.
        self._agents.call_all(frames.RemoveFiles(), None)
        return True

    def _keep_disks(self, agent_ids: list[str]) -> None:
        """Keep the collected disks for a copy of the interrupted run, whose cold start needs them."""
        if not (target := _get_kept_directory(self._run_directory, agent_ids)).exists():
            shutil.rmtree(staging := target.with_name("incomplete"), ignore_errors=True)
            staging.mkdir(parents=True)
            for name in list_entries(self._run_directory, NODE_DIRECTORY).own:
                shutil.copytree(self._run_directory / name, staging / Path(name).name)
            sync_tree(staging)
            staging.rename(target)
            sync_paths([target.parent, self._run_directory])

    def _merge_kept_disks(self, original_directory: Path, agent_ids: list[str]) -> None:
        """Read the disks of `agent_ids`, if the original's resume has taken them from the machines."""
        # The name is unique, so it also finds an original that was renamed, or moved beside this run.
        name = _get_kept_directory(Path(), agent_ids)
        parents = (original_directory.parent, self._run_directory.parent)
        paths = [
            original_directory / name,
            *(path for parent in parents for path in parent.glob(f"*/{name}")),
        ]
        for kept in next(filter(Path.exists, paths), paths[0]).glob("*"):
            with tempfile.TemporaryDirectory(dir=self._run_directory) as staging:
                source = Path(shutil.copytree(kept, Path(staging, kept.name)))
                sync_tree(source)
                self._merge_disk(source, is_current=True)

    def _iterate_disks(self, request: object) -> Iterator[tuple[str, Path]]:
        """Yield the agent's id and a temporary copy of each disk in the replies to `request`."""
        replies = self._agents.call_all(request, list[tuple[str, Archive]])
        for agent_id, archive in (entry for entries in replies.values() for entry in entries):
            with tempfile.TemporaryDirectory(dir=self._run_directory) as staging:
                unpack_files(Path(staging), archive, sync=True)
                for source in list(Path(staging).iterdir()):
                    yield agent_id, source

    def _merge_disk(self, source: Path, is_current: bool) -> None:
        target = self._nodes_directory / source.name
        migrate_sqlite_file(source)  # A DISK_FILE in `target` would hide it.
        if source.name.startswith(("satellite-", "server-")):
            self._add_archive(source)
            if (*_rank_disk(source), is_current) > (*_rank_disk(target), False):
                self._copy_archive(target, source)
                _move_files(source, target)
        elif is_current:
            _move_files(source, target)

    def _add_archive(self, source: Path) -> None:
        """An interrupted replay's disks are discarded next, so its backup gets the versions."""
        record_root = find_record_root(self._run_directory, NODE_DIRECTORY)
        self._copy_archive(source, record_root / NODE_DIRECTORY / source.name)

    def _copy_archive(self, source: Path, target: Path) -> None:
        """Add the archived versions that the disk in `target` lacks, if they are the job's.

        A fenced disk can hold versions that an extension has since discarded with the drain.
        """
        with open_disk(source) as source_disk, open_disk(target) as target_disk:
            added: dict[str, bytes] = {}
            for info in list_archived_infos(source_disk.read, source_disk.keys):
                if read_version(
                    target_disk.read, read_archived_info(target_disk.read, info.number)
                ):
                    continue
                version = read_version(source_disk.read, info)
                if version and self._is_saved_version(version):
                    added |= encode_archived_version(version)
            if not added:
                return
            content = encode_disk(target_disk.read_all() | added)
        target.mkdir(exist_ok=True)
        write_atomically(target / DISK_FILE, content, sync=True)
        sync_directory(target.parent)

    def _is_saved_version(self, version: StoredVersion) -> bool:
        stem = format_version_stem(version.info.number)
        path = self._run_directory / VERSION_DIRECTORY / f"{stem}.json"
        return path.exists() and path.read_bytes() == format_manifest(version)

    def _erase_disks(self, directories: Iterable[Path]) -> None:
        for directory in filter(os.listdir, list(directories)):
            erase_disk(directory)


def _get_kept_directory(run_directory: Path, agent_ids: list[str]) -> Path:
    name = hashlib.sha256(json.dumps(agent_ids).encode()).hexdigest()[:16]
    return run_directory / INTERRUPTED_DISK_DIRECTORY / name


def _move_files(source: Path, target: Path) -> None:
    """Replace each file atomically, so that an interruption leaves `target` a whole disk."""
    target.mkdir(exist_ok=True)
    for path in list(source.iterdir()):
        path.replace(target / path.name)
    sync_directory(target)


def _rank_disk(directory: Path) -> tuple[Position, bool]:
    with open_disk(directory) as disk:
        record = read_record(disk.read)
    return record.get_position() if record else NO_POSITION, bool(os.listdir(directory))
