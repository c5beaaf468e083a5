"""Finds the recording of each annotation."""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path, PureWindowsPath

from orbitsplit.data.annotations import Annotation, Format, read_audacity_labels, read_raven_table
from orbitsplit.errors import InputError


class RecordingFinder:
    """Finds recordings among `paths` by name, whatever its case."""

    def __init__(self, paths: Sequence[Path]) -> None:
        self._by_name: dict[str, list[Path]] = defaultdict(list)
        for path in paths:
            for name in {path.name.casefold(), path.stem.casefold()}:
                self._by_name[name].append(path)

    def find_annotated(self, annotation_path: Path) -> Path | None:
        """Return `NAME.wav` for `NAME.txt`, `NAME.Table.1.selections.txt` or `NAME_labels.txt`."""
        stem = annotation_path.stem.casefold()
        stem = stem if stem in self._by_name else stem.removesuffix("labels").rstrip("_- ")
        while stem and stem not in self._by_name:
            stem = stem.rpartition(".")[0]
        return self._select_path(self._by_name.get(stem, []), annotation_path, ())

    def find_named(self, file: str, annotation_path: Path) -> Path | None:
        """Return the recording of a table's `file`, which may be a path on another machine."""
        parts = PureWindowsPath(file.casefold()).parts or ("",)
        namesakes = self._by_name.get(parts[-1], [])
        if os.path.isfile(path := annotation_path.parent / file.replace("\\", "/")):
            return next((other for other in namesakes if other.resolve() == path.resolve()), path)
        return self._select_path(namesakes, annotation_path, parts)

    def _select_path(
        self, paths: list[Path], annotation_path: Path, parts: Sequence[str]
    ) -> Path | None:
        """Prefer the longest common end with `parts`, then the annotation's own directory."""

        def rank_path(path: Path) -> tuple[int, bool, bool]:
            pairs = zip(reversed(path.parts), reversed(parts), strict=False)
            is_equal = [own.casefold() == other for own, other in pairs]
            return (
                [*is_equal, False].index(False),
                path.parent == annotation_path.parent,
                path.parent.name == annotation_path.parent.name,
            )

        ranked = sorted(paths, key=rank_path, reverse=True)
        if len(ranked) > 1 and rank_path(ranked[0]) == rank_path(ranked[1]):
            raise InputError(
                f"{annotation_path}: it could annotate {ranked[0]} or {ranked[1]}; put it beside "
                "its recording, and name it after the recording's whole file name"
            )
        return ranked[0] if ranked else None


def read_annotations(
    path: Path, file_format: Format, finder: RecordingFinder, label_column: str | None
) -> Iterator[tuple[Path | None, Annotation | None]]:
    """Yield each annotation after its recording. A file without any yields its recording alone."""
    is_raven = file_format == "raven"
    annotations = read_raven_table(path, label_column) if is_raven else read_audacity_labels(path)
    if not annotations:
        yield finder.find_annotated(path), None
    recordings = {
        file: finder.find_named(file, path) if file else finder.find_annotated(path)
        for file in dict.fromkeys(annotation.file for annotation in annotations)
    }
    yield from ((recordings[annotation.file], annotation) for annotation in annotations)
