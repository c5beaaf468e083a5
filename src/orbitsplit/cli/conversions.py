"""The commands that convert between orbitsplit's files and other tools' formats."""

import os
import shutil
import sys
import tempfile
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from orbitsplit.cli.parameters import Overrides, ScenarioPath, refuse_url
from orbitsplit.data.clip_settings import (
    DEFAULT_TEST_FRACTION,
    DEFAULT_VALIDATION_FRACTION,
    ClipSettings,
)
from orbitsplit.errors import InputError

MAX_EXPORT_DURATION_S = 366 * 86400


class ContactFormat(StrEnum):
    CSV = "csv"
    ION = "ion"
    HDTN = "hdtn"


def import_recordings(
    source: Annotated[
        Path,
        typer.Argument(
            metavar="SOURCE",
            help="A directory with Raven or Audacity files, or with one subdirectory per species; "
            "a Raven table; or a CSV of file, species and optionally sensor, start_s, end_s and split.",
        ),
    ],
    output_path: Annotated[
        Path,
        typer.Option(
            "--output",
            metavar="DATA.npz",
            callback=refuse_url,
            help="Never overwritten. Without a suffix: a directory of .npy files, for data larger than memory.",
        ),
    ],
    layout: Annotated[
        str | None,
        typer.Option(
            metavar="TEMPLATE",
            help="What each directory level means, as in '{site}/{species}'. The fields are "
            "species, split and sensor; a level with another name is ignored.",
        ),
    ] = None,
    unlabelled: Annotated[
        Path | None,
        typer.Option(
            metavar="DIRECTORY", help="Recordings without labels, which join the training split."
        ),
    ] = None,
    clip_duration_s: Annotated[
        float, typer.Option(help="Length of a clip.")
    ] = ClipSettings.clip_duration_s,
    band_count: Annotated[
        int, typer.Option(help="Height of a spectrogram.")
    ] = ClipSettings.band_count,
    frame_count: Annotated[
        int, typer.Option(help="Width of a spectrogram.")
    ] = ClipSettings.frame_count,
    min_frequency_hz: Annotated[
        float, typer.Option(help="Lowest frequency.")
    ] = ClipSettings.min_frequency_hz,
    max_frequency_hz: Annotated[
        float, typer.Option(help="Highest frequency.")
    ] = ClipSettings.max_frequency_hz,
    max_clips_per_recording: Annotated[
        int, typer.Option(help="The most active clips are kept.")
    ] = ClipSettings.max_clips_per_recording,
    test_fraction: Annotated[
        float | None,
        typer.Option(
            help="Of each species' files, without a split column. Overrides split directories.",
            show_default=str(DEFAULT_TEST_FRACTION),
        ),
    ] = None,
    validation_fraction: Annotated[
        float | None,
        typer.Option(
            help="Likewise; 0 gives no validation split.",
            show_default=str(DEFAULT_VALIDATION_FRACTION),
        ),
    ] = None,
    seed: Annotated[
        int | None, typer.Option(min=0, help="Selects the splits' files.", show_default="0")
    ] = None,
    no_call_class: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="Every call is annotated, and all other time is this class."
        ),
    ] = None,
    label_column: Annotated[
        str | None, typer.Option(metavar="NAME", help="The species' column in Raven tables.")
    ] = None,
    ignore_annotations: Annotated[
        bool, typer.Option("--ignore-annotations", help="Label files by their subdirectory alone.")
    ] = False,
) -> None:
    """Convert audio recordings into a data set."""
    from orbitsplit.cli.progress import show_file_progress
    from orbitsplit.data.audio import import_audio

    settings = ClipSettings(
        clip_duration_s=clip_duration_s,
        band_count=band_count,
        frame_count=frame_count,
        min_frequency_hz=min_frequency_hz,
        max_frequency_hz=max_frequency_hz,
        max_clips_per_recording=max_clips_per_recording,
    )
    with show_file_progress() as progress_callback:
        report = import_audio(
            source,
            output_path,
            progress_callback,
            settings=settings,
            layout=layout,
            unlabelled=unlabelled,
            test_fraction=test_fraction,
            validation_fraction=validation_fraction,
            seed=seed,
            label_column=label_column,
            no_call_class=no_call_class,
            ignore_annotations=ignore_annotations,
        )
    for file, reason in report.skipped:
        print(f"Skipped {file}: {reason}")
    unit = "segments" if report.has_segments else "files"
    validation_count = report.validation_clip_count
    print(
        f"Found {report.found_count} {unit}: {report.loaded_count} loaded, "
        f"{len(report.skipped)} skipped\n"
        f"Read {report.loaded_duration_s:.1f} s of audio\n"
        f"Wrote {output_path}: {len(report.class_names)} species, "
        f"{report.train_clip_count} training clips, {report.test_clip_count} test clips"
        + (f", {validation_count} validation clips" if validation_count else "")
    )
    for name, count in zip(report.class_names, report.class_train_clip_counts, strict=True):
        print(f"  {name}: {count} training clips")
    if report.unlabelled_clip_count:
        print(f"  without a label: {report.unlabelled_clip_count} training clips")
    if report.multilabel_clip_count:
        print(
            f"{report.multilabel_clip_count} clips hold several species, so the data set is multi-label"
        )
    if (duration_s := report.suggested_clip_duration_s) is not None:
        print(f"Most calls are shorter than a clip; consider --clip-duration-s {duration_s:g}")
    if report.has_segments and no_call_class is None:
        print(
            "If every call is annotated, add --no-call-class NAME: it teaches the model to reject other sounds"
        )
    if report.partition_path is not None:
        print(f"Wrote {report.partition_path}, for data.partition_path")
    for warning in report.warnings:
        print(f"Warning: {warning}")


def export_contacts(
    scenario_path: ScenarioPath,
    contact_format: Annotated[ContactFormat, typer.Option("--format")] = ContactFormat.CSV,
    output_path: Annotated[
        Path | None,
        typer.Option(
            "--output", metavar="FILE", callback=refuse_url, help="Absent: standard output."
        ),
    ] = None,
    duration_s: Annotated[float, typer.Option(help="Contacts that start by this time.")] = 86400,
    overrides: Overrides = None,
) -> None:
    """Write the planned contacts as CSV, or for ION or HDTN."""
    from orbitsplit.contacts.onboard import resolve_relay_site
    from orbitsplit.contacts.plan import build_contact_plan
    from orbitsplit.fleet.relays import build_relays
    from orbitsplit.records.files import rename_exclusively
    from orbitsplit.scenario import load_scenario
    from orbitsplit.units import SECOND_US

    if not 0 < duration_s <= MAX_EXPORT_DURATION_S:
        raise InputError(
            f"--duration-s {duration_s}: expected more than 0 and at most {MAX_EXPORT_DURATION_S}"
        )
    if output_path is not None and os.path.lexists(output_path):
        raise InputError(f"--output {output_path} already exists")
    if output_path is not None and not output_path.parent.is_dir():
        raise InputError(f"--output {output_path}: {output_path.parent} is not a directory")
    scenario = resolve_relay_site(load_scenario(scenario_path, overrides or ()))
    plan = build_contact_plan(scenario, build_relays(scenario))
    # An interrupted export must not leave a plan that looks complete.
    with tempfile.TemporaryDirectory(dir=output_path.parent if output_path else None) as directory:
        path = Path(directory, "contacts")
        plan.export_contacts(path, contact_format.value, round(duration_s * SECOND_US))
        if output_path is not None:
            rename_exclusively(path, output_path)
            print(f"Wrote {output_path}")
        else:
            with path.open("rb") as stream:
                shutil.copyfileobj(stream, sys.stdout.buffer)
