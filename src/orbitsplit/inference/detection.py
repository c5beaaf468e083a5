"""Detects species in recordings of any length, and writes the detections as they are found."""

import contextlib
import csv
import os
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, TextIO

import numpy as np
from threadpoolctl import threadpool_limits

from orbitsplit.data.clip_settings import DEFAULT_MIN_SCORE, ClipOrigin
from orbitsplit.data.directory_layout import list_files
from orbitsplit.data.recording import TEXT_SUFFIXES
from orbitsplit.data.spectrogram import FrameReader
from orbitsplit.data.splits import Skip
from orbitsplit.errors import InputError, JobError
from orbitsplit.inference.loading import BATCH_SIZE, Classifier, load_classifier, require_relay
from orbitsplit.inference.outputs import stage_output
from orbitsplit.inference.sample_rates import TrainedFrequencies
from orbitsplit.learning.metrics import compute_log_scores
from orbitsplit.records.run import load_run
from orbitsplit.tables.writer import format_cell

RAVEN_COLUMNS = (
    "Selection", "View", "Channel", "Begin Time (s)", "End Time (s)", "Low Freq (Hz)",
    "High Freq (Hz)", "Begin Path", "File Offset (s)", "Species", "Score",
)  # fmt: skip
_LISTED_SKIP_COUNT = 20


class Detection(NamedTuple):
    file: str
    start_s: float
    end_s: float
    species: str
    score: float


@dataclass
class PredictionReport:
    version: int
    file_count: int = 0  # that were read to their end
    duration_s: float = 0.0
    detection_count: int = 0
    skipped: list[Skip] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)


def predict_audio(
    run: str | os.PathLike[str],
    audio_paths: Path | str | Iterable[Path | str],
    output_path: Path | str,
    progress_callback: Callable[[int, int], None] | None = None,
    *,
    version: int | None = None,
    min_score: float = DEFAULT_MIN_SCORE,
    raven_path: Path | str | None = None,
    factory: str | None = None,
    relay: int | None = None,
) -> PredictionReport:
    """Write a row for each clip and species with at least `min_score` to a new `output_path`.

    `audio_paths` are files or directories. A file that cannot be read to its end has no rows.
    """
    if not 0 <= min_score <= 1:
        raise InputError(f"min_score = {min_score} must be from 0 to 1")
    if raven_path is not None and Path(raven_path).resolve() == Path(output_path).resolve():
        raise InputError(f"{output_path} cannot be both the CSV file and the Raven table")
    run, paths = load_run(run), _list_files(audio_paths)
    if not (run.info.get("preprocessing") or {}).get("spectrogram"):
        raise InputError(
            f"{run.path} has no spectrogram settings, so its clips cannot be made from audio; "
            "train on a data set from this release's import-audio, with its clips unedited"
        )
    require_relay(run, relay)
    classifier = load_classifier(run, version, factory, relay=relay)
    origin, report = classifier.preprocessing.spectrogram, PredictionReport(classifier.version)
    assert origin is not None
    if classifier.input_shape != origin.settings.get_clip_shape():
        raise InputError(
            f"{run.path} takes clips of shape {classifier.input_shape}, but its spectrogram "
            f"settings give {origin.settings.get_clip_shape()}; train on unedited clips"
        )
    if run.info["model"].get("has_probability_output"):
        report.warnings.append(
            "the model ends in Softmax or Sigmoid, but its outputs are taken as logits, so the "
            "scores are compressed; remove that layer and train again"
        )
    with contextlib.ExitStack() as stack:
        stack.enter_context(threadpool_limits(1, "blas"))  # A block is too small to share.
        streams: list[TextIO] = []
        for path in filter(None, (output_path, raven_path)):
            staged_path = stack.enter_context(stage_output(Path(path)))
            stream = staged_path.open("w", encoding="utf-8", errors="surrogateescape", newline="")
            streams.append(stack.enter_context(stream))
        writer = _DetectionWriter(streams, origin, report)
        frequencies = TrainedFrequencies(run, origin)
        for finished_count, path in enumerate(paths, 1):
            try:
                with writer.discard_on_error():
                    reader = FrameReader(path, origin.settings)
                    frequencies.restrict_reader(reader)
                    detections = _detect_species(path, reader, classifier, origin, min_score)
                    writer.write_file(
                        path, reader, _check_rates(path, reader, frequencies, detections, report)
                    )
            except InputError as error:
                report.skipped.append(Skip(str(path), str(error)))
            if progress_callback is not None:
                progress_callback(finished_count, len(paths))
        if not report.file_count:
            lines = [
                f"\n  {file}: {reason}" for file, reason in report.skipped[:_LISTED_SKIP_COUNT]
            ]
            raise InputError(f"none of the {len(paths)} audio files can be read{''.join(lines)}")
    return report


def _list_files(audio_paths: Path | str | Iterable[Path | str]) -> list[Path]:
    paths = []
    for path in map(Path, [audio_paths] if isinstance(audio_paths, Path | str) else audio_paths):
        if path.is_dir():
            files = list_files(path)
            paths += [file for file in files if file.suffix.lower() not in TEXT_SUFFIXES]
        elif not path.exists():
            raise InputError(f"{path}: no such file or directory")
        else:
            paths.append(path)
    return list(dict.fromkeys(paths))


def _check_rates(
    path: Path,
    reader: FrameReader,
    frequencies: TrainedFrequencies,
    detections: Iterator[Detection],
    report: PredictionReport,
) -> Iterator[Detection]:
    """Yield `detections`. The rate of an Opus file or a joined one is known only after them."""
    frequencies.check_reader(reader)
    yield from detections
    if warning := frequencies.check_reader(reader):
        report.warnings.append(f"{path}: {warning}")


def _detect_species(
    path: Path, reader: FrameReader, classifier: Classifier, origin: ClipOrigin, min_score: float
) -> Iterator[Detection]:
    for images, starts_s in reader.read_clips(BATCH_SIZE // 2):
        logits = classifier.compute_logits(images)
        if not np.isfinite(logits).all():
            raise JobError(f"version {classifier.version} gives non-finite scores for {path}")
        scores = np.exp(compute_log_scores(logits, classifier.preprocessing.is_multilabel))
        for clip, label in np.argwhere(scores >= min_score).tolist():
            if (species := classifier.class_names[label]) != origin.no_call_class:
                start_s = float(starts_s[clip])
                end_s = min(start_s + origin.settings.clip_duration_s, reader.duration_s)
                score = float(f"{scores[clip, label]:.7g}")
                yield Detection(str(path), round(start_s, 6), round(end_s, 6), species, score)


class _DetectionWriter:
    """Writes CSV to the first of `streams`, and a Raven table to the second, if there is one."""

    def __init__(self, streams: list[TextIO], origin: ClipOrigin, report: PredictionReport) -> None:
        self._streams, self._settings, self._report = streams, origin.settings, report
        self._csv_writer = csv.writer(streams[0])
        self._csv_writer.writerow(Detection._fields)
        self._write_raven_row(RAVEN_COLUMNS)
        self._sequence_s = 0.0  # Raven joins the files that a table names, in their order.

    def write_file(self, path: Path, reader: FrameReader, detections: Iterable[Detection]) -> None:
        report, settings, raven_path = self._report, self._settings, path.absolute()
        band_hz = (
            settings.min_frequency_hz,
            min(settings.max_frequency_hz, reader.sample_rate_hz / 2),
        )
        count = report.detection_count
        for count, detection in enumerate(detections, report.detection_count + 1):
            self._csv_writer.writerow(map(format_cell, detection))
            _, start_s, end_s, species, score = detection
            times_s = (f"{self._sequence_s + time_s:.6f}" for time_s in (start_s, end_s))
            self._write_raven_row(
                (
                    count,
                    "Spectrogram 1",
                    1,
                    *times_s,
                    *band_hz,
                    raven_path,
                    f"{start_s:.6f}",
                    species,
                    score,
                )
            )
        if count > report.detection_count:
            self._sequence_s += reader.duration_s
        report.detection_count = count
        report.file_count += 1
        report.duration_s += reader.duration_s
        report.warnings += [f"{path}: {text}" for text in reader.timeline.list_warnings()]

    @contextlib.contextmanager
    def discard_on_error(self) -> Iterator[None]:
        positions = [stream.tell() for stream in self._streams]
        try:
            yield
        except InputError:
            for stream, position in zip(self._streams, positions, strict=True):
                stream.seek(position)
                stream.truncate()
            raise

    def _write_raven_row(self, cells: Iterable[object]) -> None:
        """Raven has no quoting, so a cell cannot hold a tab or a line break."""
        for stream in self._streams[1:]:
            texts = (re.sub(r"[\t\r\n]", " ", str(format_cell(cell))) for cell in cells)
            stream.write("\t".join(texts) + "\n")
