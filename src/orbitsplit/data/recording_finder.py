"""Finds a recording by the name that an annotation file gives it."""

import functools
import os
import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path, PureWindowsPath

from orbitsplit.data.annotations import get_name_order
from orbitsplit.data.decoding import has_audio
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_column

AUDIO_SUFFIXES = (".wav", ".flac", ".mp3", ".ogg", ".opus", ".m4a", ".aif", ".aiff")
_DATE = re.compile(r"(19|20)\d\d[01]\d[0-3]\d")
_NUMBER = re.compile(r"[0-9a-f]*[0-9][0-9a-f]*")  # Some recorders write a hexadecimal time.


class RecordingFinder:
    """Finds recordings among `paths` by name, whatever its case. All paths are below `root`.

    Recorders at different sites write equal names. So a recording in another directory than its
    annotation file is not used if another site's directory, or another annotation file of that
    recording's name, has more directory names in common with the other. A recording whose own
    name says which directory it belongs to is used anyway.
    """

    def __init__(self, root: Path, paths: Sequence[Path], annotation_paths: Sequence[Path]) -> None:
        self._root = root
        self._by_name: dict[str, list[Path]] = defaultdict(list)
        self._by_directory: dict[Path, list[Path]] = defaultdict(list)
        for path in paths:
            self._by_directory[path.parent].append(path)
            for name in {_fold_name(path.name), _fold_name(path.stem)}:
                self._by_name[name].append(path)
        self._series_patterns = {
            _get_name_pattern(path) for path in paths if path.suffix.lower() in AUDIO_SUFFIXES
        }
        self._list_names = functools.cache(self._list_directory_names)
        self._has_better_site = functools.cache(self._find_better_site)
        self._is_distinctive = functools.cache(self._identifies_directory)
        self._is_recording = functools.cache(_is_recording)
        self._annotation_directories: dict[str, set[Path]] = defaultdict(set)
        # By a recording's stem: the directories of an annotation file, and of the path that it gives
        self._references: dict[str, set[tuple[Path, tuple[str, ...]]]] = defaultdict(set)
        for path in annotation_paths:
            self._annotation_directories[stem := self._find_stem(path)].add(path.parent)
            self._references[stem].add((path.parent, ()))

    def add_references(self, annotation_path: Path, files: Iterable[str]) -> None:
        """Register the `files` that a table names. All tables must precede the first search."""
        for parts in map(_split_path, files):
            stem = PureWindowsPath(parts[-1]).stem
            self._references[stem].add((annotation_path.parent, parts[:-1]))

    def find_annotated(self, annotation_path: Path) -> Path | None:
        """Return `NAME.wav` for `NAME.txt`, `NAME.Table.1.selections.txt` or `NAME_labels.txt`."""
        paths = self._list_recordings(self._find_stem(annotation_path))
        return self._select_path(paths, annotation_path, ())

    def find_named(self, file: str, annotation_path: Path) -> Path | None:
        """Return the recording of a table's `file`, which may be a path on another machine."""
        parts = _split_path(file)
        namesakes = self._list_recordings(parts[-1])
        if os.path.isfile(path := annotation_path.parent / file.replace("\\", "/")):
            return next((other for other in namesakes if other.resolve() == path.resolve()), path)
        return self._select_path(namesakes, annotation_path, parts[:-1])

    def list_between(self, first: Path, last: Path) -> list[Path]:
        """Return the recordings in the directory of `first` whose names are between the two."""
        low, high = get_name_order(first.name), get_name_order(last.name)
        paths = self._by_directory.get(first.parent, [])
        return [p for p in paths if low < get_name_order(p.name) < high and self._is_recording(p)]

    def list_beyond(self, first: Path, last: Path) -> list[Path]:
        """Return the recordings after `first` and those before `last`, if their directories differ."""
        if first.parent == last.parent:
            return []
        low, high = get_name_order(first.name), get_name_order(last.name)
        paths = [
            p for p in self._by_directory.get(first.parent, []) if get_name_order(p.name) > low
        ]
        paths += [
            p for p in self._by_directory.get(last.parent, []) if get_name_order(p.name) < high
        ]
        return list(filter(self._is_recording, paths))

    def _list_recordings(self, name: str) -> list[Path]:
        return list(filter(self._is_recording, self._by_name.get(name, ())))

    def _find_stem(self, annotation_path: Path) -> str:
        stem = _fold_name(annotation_path.stem)
        stem = stem if self._list_recordings(stem) else stem.removesuffix("labels").rstrip("_- ")
        while stem and not self._list_recordings(stem):
            if "." in stem and _NUMBER.sub("#", stem) in self._series_patterns:
                return ""  # `NAME.2` is absent from a series with `NAME.1`, and is not `NAME`.
            stem = stem.rpartition(".")[0]
        return stem

    def _select_path(
        self, paths: list[Path], annotation_path: Path, parts: tuple[str, ...]
    ) -> Path | None:
        """`parts` are the directories in the path by which a table names the recording."""
        directory = annotation_path.parent

        def rank_path(path: Path) -> tuple[tuple[int, int], bool, bool]:
            rank = self._rank_directory(path.parent, directory, parts)
            return rank, path.parent == directory, path.parent.name == directory.name

        if not (ranked := sorted(paths, key=rank_path, reverse=True)):
            return None
        best = ranked[0]
        is_certain = functools.partial(self._names_directory, best, directory, parts)
        if (
            best.parent != directory
            and self._has_better_site(best.parent, _get_name_pattern(best), directory, parts)
            and not is_certain()
        ):
            return None
        if len(ranked) > 1 and rank_path(best) == rank_path(ranked[1]):
            raise InputError(
                f"{annotation_path}: it could annotate {ranked[0]} or {ranked[1]}; put it beside "
                "its recording, and name it after the recording's whole file name"
            )
        return None if self._is_taken(best, directory, parts) and not is_certain() else best

    def _is_taken(self, path: Path, annotation_directory: Path, parts: tuple[str, ...]) -> bool:
        """Return whether another annotation of that name shows that `path` may be another site's."""
        directory, names = path.parent, {_fold_name(path.stem), _fold_name(path.name)}
        references = {item for name in names for item in self._references.get(name, ())}
        own_parts = set(map(_fold_name, directory.absolute().parts))
        if any(_find_site_name(parts, other) not in {None, *own_parts} for _, other in references):
            return True
        is_above = (
            directory.is_relative_to(annotation_directory)
            and self._list_names(directory).issuperset(parts)
            and not any(map(self._is_recording, self._by_directory.get(annotation_directory, ())))
        )
        if is_above or directory == annotation_directory:
            return False
        common_count = self._rank_directory(directory, annotation_directory, parts)[1]
        return any(self._rank_directory(directory, *item)[1] > common_count for item in references)

    def _names_directory(
        self, path: Path, annotation_directory: Path, parts: tuple[str, ...] = ()
    ) -> bool:
        """Return whether the name of `path` has each directory name that the annotation's lacks.

        `north/north_0600.wav` is no other site's, and two dates' directories are not two sites.
        """
        own_names = self._list_names(path.parent)
        annotation_names = self._list_names(annotation_directory).union(parts)
        names, other_names = own_names - annotation_names, annotation_names - own_names
        has_date, has_only_dates = any(map(_is_date, names)), all(map(_is_date, other_names))
        return (
            bool(names)
            and (has_only_dates or not has_date)
            and all(_contains_name(path, name) and self._is_distinctive(name) for name in names)
            and not any(_contains_name(path, name) for name in other_names)
        )

    def _identifies_directory(self, name: str) -> bool:
        """Return whether `name` is a date, or a word in no name of a recording elsewhere."""
        if not any(map(str.isalpha, name)):  # Any other number can be in a file's name by chance.
            return _is_date(name)
        return not any(
            _contains_name(path, name) and self._is_recording(path)
            for directory, paths in self._by_directory.items()
            if name not in self._list_names(directory)
            for path in paths
        )

    def _find_better_site(
        self, directory: Path, pattern: str, annotation_directory: Path, parts: tuple[str, ...]
    ) -> bool:
        """Return whether a site that does not contain `directory` has a higher rank.

        A site has a recording whose name has `pattern`, or that `annotation_directory` annotates.
        """
        rank = self._rank_directory(directory, annotation_directory, parts)
        return any(
            self._is_recording(path)
            for other, paths in self._by_directory.items()
            if self._rank_directory(other, annotation_directory, parts) > rank
            and not directory.is_relative_to(other)
            for path in paths
            if _get_name_pattern(path) == pattern
            or annotation_directory in self._annotation_directories.get(_fold_name(path.stem), ())
        )

    def _rank_directory(
        self, directory: Path, annotation_directory: Path, parts: tuple[str, ...]
    ) -> tuple[int, int]:
        """Return the length of the common end with `parts`, and the number of common names."""
        pairs = zip(reversed(directory.parts), reversed(parts), strict=False)
        common_end_count = [*(_fold_name(own) == other for own, other in pairs), False].index(False)
        annotation_names = self._list_names(annotation_directory).union(parts)
        return common_end_count, len(self._list_names(directory) & annotation_names)

    def _list_directory_names(self, directory: Path) -> frozenset[str]:
        return frozenset(_fold_name(name) for name in directory.relative_to(self._root).parts)


def _split_path(file: str) -> tuple[str, ...]:
    return PureWindowsPath(_fold_name(file)).parts or ("",)


def _find_site_name(parts: tuple[str, ...], other_parts: tuple[str, ...]) -> str | None:
    """Return the one directory in which `parts` differ, unless it is a drive or a user's home."""
    if len(parts) != len(other_parts):
        return None
    indices = [index for index, name in enumerate(parts) if name != other_parts[index]]
    if len(indices) != 1 or PureWindowsPath(parts[indices[0]]).anchor:
        return None
    return None if parts[: indices[0]][-1:] in (("users",), ("home",)) else parts[indices[0]]


def _fold_name(name: str) -> str:
    """macOS writes an accent as a separate character, and other systems do not."""
    return unicodedata.normalize("NFC", name.casefold())


def _is_recording(path: Path) -> bool:
    return path.suffix.lower() in AUDIO_SUFFIXES or has_audio(path)


def _contains_name(path: Path, name: str) -> bool:
    """Return whether whole words of the file's name spell `name`, whatever their separators."""
    pattern = r"[\W_]*".join(map(re.escape, normalize_column(name)))
    return bool(re.search(rf"(?<![^\W_]){pattern}(?![^\W_])", _fold_name(path.stem)))


def _is_date(name: str) -> bool:
    return bool(_DATE.fullmatch(normalize_column(name)))


def _get_name_pattern(path: Path) -> str:
    """Return the name with # for each number. All names without a number have one pattern."""
    pattern, number_count = _NUMBER.subn("#", _fold_name(path.stem))
    return pattern if number_count else ""
