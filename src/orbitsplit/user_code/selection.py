"""Chooses the entries of a snapshot. Its work is bounded, however large the directories are."""

import contextlib
import fnmatch
import itertools
import os
import stat
from collections import Counter
from collections.abc import Collection, Iterable
from pathlib import Path

from orbitsplit.records import layout
from orbitsplit.records.private_directory import format_prefix
from orbitsplit.user_code.artifacts import WORKSPACE_KIND
from orbitsplit.user_code.snapshot import STORE_KIND, WILDCARD

# Each task copies its snapshot, so these bound what unused files cost (journal/snapshot.md).
MAX_ENTRY_COUNT = 1000  # under one root
MAX_LISTED_ENTRY_COUNT = 20_000  # placeholders in a root that the code may list
MAX_BYTE_COUNT = 32 << 20
# Likewise, for the entries that a string literal names
MAX_QUOTED_ENTRY_COUNT = 5000
MAX_QUOTED_BYTE_COUNT = 1 << 30

OUTSIDE_REASON = "is outside the job's snapshot"
SIZE_REASON = "exceeds the snapshot's size limit"
UNREADABLE_REASON = "is no regular file or directory that the launcher could read"
_DATA_REASON = "is the data set, which a snapshot omits"
_RUN_REASON = "is the output of a run or sweep, which a snapshot omits"
_ENVIRONMENT_REASON = "is an environment, which a snapshot omits"
# By the names that identify a directory: why it is omitted.
MARKED_REASONS = {
    (layout.LOCK_FILE,): _RUN_REASON,
    (layout.RUN_FILE, layout.INPUTS_FILE): _RUN_REASON,
    (layout.SWEEP_FILE, layout.JOB_DIRECTORY): _RUN_REASON,
    ("pyvenv.cfg",): _ENVIRONMENT_REASON,
    ("conda-meta",): _ENVIRONMENT_REASON,
}


class Selection:
    """Call `add_root` for each root, then `add_quoted_entries`, and then `finish`."""

    def __init__(
        self,
        directory: str,
        exclude: Iterable[str],
        external: Collection[str],
        data_path: str | None,
    ) -> None:
        self.files: set[str] = set()
        self.directories: set[str] = set()  # of which every entry is selected or has a placeholder
        self.omitted: dict[str, str] = {}
        self.quoted_files: set[str] = set()
        self._directory, self.external, self._data_path = directory, external, data_path
        self._patterns = [os.path.normpath(pattern.removesuffix("/**")) for pattern in exclude]
        self._roots: list[str] = []
        self._byte_counts: dict[str, int] = {}  # of the candidates

    def add_root(self, root: str, may_be_listed: bool) -> None:
        """If it has too many entries, its most numerous suffixes get one placeholder each.

        If the code may list it, each of their entries gets one, so that the listing is right.
        """
        self._roots.append(root)
        try:
            paths = self._list_directory(root, None)
        except OSError:
            return
        counts = Counter(os.path.splitext(path)[1] for path in paths)
        has_placeholders = may_be_listed and len(paths) <= MAX_LISTED_ENTRY_COUNT
        for suffix, _ in counts.most_common() if len(paths) > MAX_ENTRY_COUNT else ():
            if counts.total() <= MAX_ENTRY_COUNT // 2:
                break
            if counts.pop(suffix) == 1:  # as with the numbered logs `job.o123`
                counts, suffix = Counter(), ""
            if not has_placeholders:
                self.omitted[os.path.join(root, WILDCARD + suffix)] = SIZE_REASON
        for path in paths if has_placeholders else ():
            if os.path.splitext(path)[1] not in counts:
                self.omitted[f"{path}/" if os.path.isdir(path) else path] = SIZE_REASON
        paths = [path for path in paths if os.path.splitext(path)[1] in counts]
        self._add_entries(root, paths, MAX_ENTRY_COUNT)

    def add_quoted_entries(self, literals: Collection[str], directories: Iterable[str]) -> None:
        """Add what `literals` name under a root, relative to `directories` or to each other."""
        names = {name for literal in literals if (name := convert_literal(literal))}
        pending = sorted({*self._roots, *directories})
        visited, entry_count = set(map(os.path.realpath, pending)), MAX_QUOTED_ENTRY_COUNT
        groups: list[tuple[int, str, list[str]]] = []  # A directory is quoted only as a whole.
        for directory, name in ((parent, name) for parent in pending for name in sorted(names)):
            path = os.path.normpath(os.path.join(directory, name))
            if not os.path.exists(path) or not self._is_reachable(path):
                continue
            if os.path.isfile(path):
                self.quoted_files.add(path)
                groups.append((self._byte_counts[path], path, [path]))
            elif os.path.realpath(path) not in visited:
                visited.add(os.path.realpath(path))
                pending.append(path)
                if (paths := self._list_tree(path, MAX_QUOTED_ENTRY_COUNT)) is not None:
                    groups.append(
                        (
                            sum(
                                self._byte_counts.get(item, 0)
                                for item in paths
                                if item != self._data_path
                            ),
                            path,
                            paths,
                        )
                    )
        byte_count = MAX_QUOTED_BYTE_COUNT
        for group_byte_count, path, paths in sorted(groups):
            if (
                path not in self.files
                and group_byte_count <= byte_count
                and len(paths) <= entry_count
            ):
                byte_count, entry_count = byte_count - group_byte_count, entry_count - len(paths)
                self.files |= self._byte_counts.keys() & (set(paths) - {self._data_path} | {path})
                if path not in self.files:
                    self._add_directory(path, len(paths))

    def finish(self, required_files: Iterable[str]) -> None:
        """Add `required_files` whatever their size, and the smallest of the other candidates."""
        self.files.update(required_files)
        candidates = [
            (byte_count, path)
            for path, byte_count in self._byte_counts.items()
            if path not in self.files and path in self.omitted
        ]
        total_byte_count = 0
        for byte_count, path in sorted(candidates):
            if path == self._data_path:
                self.omitted[path] = _DATA_REASON
            elif (total_byte_count := total_byte_count + byte_count) <= MAX_BYTE_COUNT:
                self.files.add(path)
        leaves = {*self.files, *self.external, *self.directories, f"{self._directory}/{WILDCARD}"}
        parents = {
            str(ancestor)
            for parent in map(Path, set(map(os.path.dirname, leaves)))
            for ancestor in (parent, *parent.parents)
        }
        for parent in parents - self.directories:
            reason = self.omitted.get(f"{parent}/", OUTSIDE_REASON)
            self.omitted[os.path.join(parent, WILDCARD)] = reason
        self.directories |= parents
        for path in (*self.files, *(f"{directory}/" for directory in self.directories)):
            self.omitted.pop(path, None)

    def _add_directory(self, directory: str, entry_count: int) -> None:
        try:
            paths = self._list_directory(directory, entry_count + 1)
        except OSError:
            self.omitted[f"{directory}/"] = UNREADABLE_REASON
            return
        if len(paths) > entry_count:
            self.omitted[f"{directory}/"] = SIZE_REASON
        else:
            self._add_entries(directory, paths, entry_count)

    def _add_entries(self, directory: str, paths: list[str], entry_count: int) -> None:
        """The smallest subdirectories are added whole, and the others share the remaining count."""
        self.directories.add(directory)
        entry_count -= len(paths)
        sizes = []
        for path in paths:
            if reason := self._find_reason(path):
                self.omitted[f"{path}/" if os.path.isdir(path) else path] = reason
            elif path in self._byte_counts:
                self.omitted[path] = SIZE_REASON  # until `finish` selects it
            else:
                tree = self._list_tree(path, entry_count)
                sizes.append((entry_count + 1 if tree is None else len(tree), path))
        for index, (size, path) in enumerate(sorted(sizes)):
            # A part of a large directory is rarely of use, except for the files near its top.
            share = size if size <= entry_count else entry_count // (len(sizes) - index) // 4
            self._add_directory(path, share)
            entry_count -= share

    def _list_tree(self, directory: str, max_entry_count: int) -> list[str] | None:
        """Return None if it has more entries."""
        tree, pending = [], [directory]
        while pending:
            with contextlib.suppress(OSError):
                paths = self._list_directory(pending.pop(), max_entry_count + 1)
                tree += paths
                if len(tree) > max_entry_count:
                    return None
                pending += (
                    path
                    for path in paths
                    if not self._find_reason(path) and path not in self._byte_counts
                )
        return tree

    def _list_directory(self, directory: str, max_entry_count: int | None) -> list[str]:
        with os.scandir(directory) as entries:
            paths = (
                entry.path
                for entry in entries
                if entry.name != "__pycache__" and entry.path not in self.external
            )
            return sorted(itertools.islice(paths, max_entry_count))

    def _is_reachable(self, path: str) -> bool:
        """Return whether it is under a root, and only a size limit could omit it."""
        if not any(path.startswith(os.path.join(root, "")) for root in self._roots):
            return False
        while path not in self._roots:
            if path in self.external or self._find_reason(path):
                return False
            path = os.path.dirname(path)
        return True

    def _find_reason(self, path: str) -> str:
        """Return why the entry is omitted whatever its size. Otherwise note a file's size."""
        name = os.path.basename(path)
        if name.startswith("."):
            return "is a hidden entry, which a snapshot omits"
        for pattern in self._patterns:
            text = os.path.relpath(path, self._directory) if "/" in pattern else name
            if (
                any(fnmatch.fnmatchcase(item, pattern) for item in (text, f"/{text}"))
                or path == pattern
            ):
                return f"matches {pattern!r} of files.exclude"
        try:
            status = os.stat(path)
        except OSError:
            return UNREADABLE_REASON
        if stat.S_ISREG(status.st_mode):
            self._byte_counts[path] = status.st_size
            return ""
        if not stat.S_ISDIR(status.st_mode):
            return UNREADABLE_REASON
        if path == self._data_path:
            return _DATA_REASON
        if os.path.islink(path) and any(
            parent.resolve().is_relative_to(os.path.realpath(path)) for parent in Path(path).parents
        ):
            return "is a symbolic link to a directory that contains it"
        if name.startswith(tuple(map(format_prefix, (WORKSPACE_KIND, STORE_KIND)))):
            return _RUN_REASON
        for names, reason in MARKED_REASONS.items():
            if all(os.path.exists(os.path.join(path, marker)) for marker in names):
                return reason
        return ""


def convert_literal(literal: str) -> str:
    """Return the relative path that a string may name, without a part that has a wildcard."""
    parts = itertools.takewhile(lambda part: set(part).isdisjoint("*?{%\0\n"), literal.split("/"))
    path = "/".join(parts).strip("/")
    return path if path.strip("./") and len(path) < 256 else ""
