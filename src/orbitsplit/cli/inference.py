"""The commands that use a trained version."""

import json
import sys
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from orbitsplit.cli.parameters import JsonFlag, OutputDirectory, RunPath, refuse_url
from orbitsplit.cli.streams import divert_standard_output
from orbitsplit.data.clip_settings import DEFAULT_MIN_SCORE

Version = Annotated[
    int | None, typer.Option("--version", metavar="K", min=0, show_default="the final version")
]
Factory = Annotated[
    str | None,
    typer.Option(metavar="FILE.py:FUNCTION", help="Replaces the run's model.factory."),
]
Relay = Annotated[
    int | None, typer.Option(metavar="N", min=0, help="Use this relay's tensors of model.local.")
]
_CLASS_METRICS = ("recall", "average_precision", "auroc")


class SplitName(StrEnum):
    TEST = "test"
    VALIDATION = "validation"
    TRAIN = "train"


def print_evaluation(
    run: RunPath,
    data_path: Annotated[
        Path | None, typer.Option("--data", metavar="DATA.npz", show_default="the run's data set")
    ] = None,
    version: Version = None,
    split: SplitName = SplitName.TEST,
    factory: Factory = None,
    relay: Relay = None,
    as_json: JsonFlag = False,
) -> None:
    """Print a version's metrics on a data set."""
    from orbitsplit.inference.evaluation import evaluate_run
    from orbitsplit.records.run import load_run

    with divert_standard_output(as_json):
        metrics = evaluate_run(
            run, data_path, version=version, split=split.value, factory=factory, relay=relay
        )
    print(json.dumps(metrics, indent=2) if as_json else _format_evaluation(metrics))
    if relay is None and load_run(run).info["model"].get("local_names"):
        print(
            "Warning: this is the shared version, in which the local tensors are untrained "
            "(model.local); choose a relay's model with --relay",
            file=sys.stderr,
        )


def _format_evaluation(metrics: dict[str, Any]) -> str:
    names = ["class_names", "label_counts", *_CLASS_METRICS]
    rows = [
        *zip(*(metrics[name] for name in names), strict=True),
        ("macro mean", "", *(metrics[f"macro_{name}"] for name in _CLASS_METRICS)),
    ]
    width = max(len(row[0]) for row in rows)
    lines = [
        f"Version {metrics['version']} on {metrics['clip_count']} {metrics['split']} clips: "
        f"accuracy {metrics['accuracy']:.3f}",
        f"{'class':{width}}    clips   recall       AP    AUROC",
    ]
    for name, clip_count, *values in rows:
        cells = [clip_count, *("-" if value is None else f"{value:.3f}" for value in values)]
        lines.append(name.ljust(width) + "".join(f"{cell:>9}" for cell in cells))
    if (recall := metrics.get("own_macro_recall")) is not None:
        count = len(metrics["own_classes"])
        lines.append(
            f"Macro recall of relay-{metrics['relay']} on its own {count} classes: {recall:.3f}"
        )
    return "\n".join(lines)


def write_detections(
    run: RunPath,
    audio_paths: Annotated[
        list[Path], typer.Argument(metavar="AUDIO...", help="Recordings, or directories of them.")
    ],
    output_path: Annotated[
        Path,
        typer.Option(
            "--output", metavar="DETECTIONS.csv", callback=refuse_url, help="Never overwritten."
        ),
    ],
    raven_path: Annotated[
        Path | None,
        typer.Option("--raven", metavar="TABLE.txt", help="Also write a Raven selection table."),
    ] = None,
    min_score: Annotated[
        float, typer.Option(help="Lowest score of a detection; 0 writes every score.")
    ] = DEFAULT_MIN_SCORE,
    version: Version = None,
    factory: Factory = None,
    relay: Relay = None,
) -> None:
    """Detect species in recordings."""
    from orbitsplit.cli.progress import show_file_progress
    from orbitsplit.inference.detection import predict_audio

    with show_file_progress() as progress_callback:
        report = predict_audio(
            run,
            audio_paths,
            output_path,
            progress_callback,
            version=version,
            min_score=min_score,
            raven_path=raven_path,
            factory=factory,
            relay=relay,
        )
    for file, reason in report.skipped:
        print(f"Skipped {file}: {reason}")
    print(
        f"Read {report.duration_s:.1f} s of audio in {report.file_count} files\n"
        f"Wrote {output_path}: {report.detection_count} detections by version {report.version}, "
        f"with --min-score {min_score:g}"
    )
    if raven_path is not None:
        print(f"Wrote {raven_path}")
    for warning in report.warnings:
        print(f"Warning: {warning}")


def export_model(
    run: RunPath,
    output_directory: OutputDirectory,
    version: Version = None,
    factory: Factory = None,
    relay: Relay = None,
) -> None:
    """Write a version as ONNX, whole and in halves."""
    from orbitsplit.inference.export import export_run

    for path in export_run(run, output_directory, version=version, factory=factory, relay=relay):
        print(f"Wrote {path}")
