"""Compares the files that a stored job's factories have read with a new snapshot of the study."""

import fnmatch
import os
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.opened_files import list_opened_files
from orbitsplit.scenario.relocation import iterate_copies
from orbitsplit.user_code.snapshot import (
    ABSENT,
    LISTED,
    Snapshot,
    read_inputs,
    read_snapshot,
)


@dataclass(frozen=True)
class StoredFiles:
    directory: Path
    description: Mapping[str, str]  # the job's inputs.json
    snapshot: Snapshot | None
    inputs: dict[str, str]  # see `read_inputs`

    def translate_inputs(self, current: Snapshot) -> dict[str, str]:
        """Return the inputs by the paths that they have in `current`."""
        if self.snapshot:
            return {self.translate_path(path, current): item for path, item in self.inputs.items()}
        inputs = {}
        for file in list_opened_files(self.description):  # of format 4
            path = Path(os.path.normpath(Path(current.directory, file.path)))
            if os.path.isabs(file.path):
                directories = [Path(current.directory), self.directory]
                path = next(iterate_copies(path, file.digest, directories), path)
            inputs[str(path)] = file.digest
        return inputs

    def list_changed_inputs(self, current: Snapshot) -> Iterator[str]:
        for path, digest in sorted(self.translate_inputs(current).items()):
            entry = current.files.get(path)
            if digest == ABSENT:
                if entry or path in current.omitted:
                    yield f"the file {path}, which a factory looks for, is new"
            elif digest not in (LISTED, entry.sha256 if entry else hash_if_readable(Path(path))):
                yield f"the file {path}, which the job has read, is absent or has changed"

    def list_differences(self, current: Snapshot) -> Iterator[str]:
        """Also yield the new and absent files that the code has listed, or that its source names."""
        yield from self.list_changed_inputs(current)
        if stored := self.snapshot:
            for path, digest in stored.external_digests.items():
                if current.external_digests.get(path, digest) != digest:
                    yield f"the external file {path} has changed"
            names = [_list_names(snapshot) for snapshot in (stored, current)]
            names[0] = {self.translate_path(path, current) for path in names[0]}
            quoted = {self.translate_path(path, current) for path in stored.quoted_files}
            if stored.named_files.keys() == current.named_files.keys():  # unlike a fork's
                quoted.update(current.quoted_files)
            inputs = self.translate_inputs(current)
            for path in sorted((names[0] ^ names[1]) - inputs.keys()):
                if path in quoted or _is_listed(path, inputs, stored.patterns):
                    change = "new" if path in names[1] else "absent"
                    yield f"the file {path}, which a factory looks for, is {change}"

    def translate_path(self, path: str, current: Snapshot) -> str:
        """A file has moved with the innermost of the study and the factories' directories."""
        stored = self.snapshot
        if not stored or not os.path.isabs(path) or has_same_paths(stored, current):
            return path
        moves = {stored.directory: current.directory}
        for key in stored.named_files.keys() & current.named_files.keys():
            before, after = (snapshot.named_files[key] for snapshot in (stored, current))
            if before in current.named_files.values():  # A fork has it under another key.
                continue
            before, after = stored.links.get(before, before), current.links.get(after, after)
            if stored.named_files.keys() == current.named_files.keys() or key.startswith("model."):
                moves[before] = after
                if key.endswith("factory"):
                    moves.setdefault(os.path.dirname(before), os.path.dirname(after))
        candidates = [
            os.path.normpath(os.path.join(moves[before], os.path.relpath(path, before)))
            for before in sorted(moves, key=len, reverse=True)
            if f"{path}/".startswith(f"{before}/") or before == stored.directory
        ]
        candidates.insert(len(candidates) - (not path.startswith(stored.directory)), path)
        is_present = current.files.keys() | current.directories
        return next((item for item in candidates if item in is_present), candidates[0])


def read_stored_files(run_directory: Path, description: Mapping[str, str]) -> StoredFiles:
    snapshot = read_snapshot(run_directory)
    inputs = read_inputs(run_directory, snapshot.record_id) if snapshot else {}
    return StoredFiles(run_directory, description, snapshot, inputs)


def has_same_paths(stored: Snapshot, current: Snapshot) -> bool:
    return (stored.directory, stored.named_files) == (current.directory, current.named_files)


def _list_names(snapshot: Snapshot) -> set[str]:
    omitted = (path.rstrip("/") for path in snapshot.omitted)
    return {*snapshot.files, *snapshot.directories, *snapshot.external, *omitted}


def _is_listed(path: str, inputs: Mapping[str, str], patterns: list[str]) -> bool:
    """A listing's filter is unknown. `patterns` and the suffixes of the files read there stand for it."""
    directory, name = os.path.split(path)
    if inputs.get(directory) != LISTED or name.startswith("."):
        return False
    if any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns):
        return True
    suffixes = {
        os.path.splitext(other)[1]
        for other, digest in inputs.items()
        if os.path.dirname(other) == directory and digest != ABSENT
    }
    return not suffixes or os.path.splitext(name)[1] in suffixes - {".py"}
