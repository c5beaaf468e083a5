"""Whether a job's directory can be continued with the current settings, and how it is prepared."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.inputs import (
    TARGET_KEYS,
    format_conflicts,
    list_raised_limits,
    read_recorded_inputs,
)
from orbitsplit.experiment.output_directory import read_json, write_json, write_scenario
from orbitsplit.experiment.rewind import request_extension
from orbitsplit.records import layout
from orbitsplit.scenario import Scenario

_KEYS_BY_STOP_REASON = {"max_versions": "stop.max_versions", "max_time": "stop.max_time_s"}
# The summary is first, because it marks the job as complete.
_END_FILES = (layout.SUMMARY_FILE, layout.VERDICT_FILE, layout.MEASURES_FILE, layout.REPORT_FILE)


def can_continue_job(directory: Path, inputs: Mapping[str, str]) -> bool:
    try:
        return not format_conflicts(read_recorded_inputs(directory), inputs)
    except InputError:
        return False


def is_job_extended(directory: Path, inputs: Mapping[str, str], summary: Mapping[str, Any]) -> bool:
    """Return whether `inputs` raise the target, or the limit at which a complete job stopped."""
    if not can_continue_job(directory, inputs):
        return False
    keys = (_KEYS_BY_STOP_REASON.get(summary.get("reason", "")), *TARGET_KEYS)
    return any(key in keys for key in list_raised_limits(read_recorded_inputs(directory), inputs))


def find_last_checkpoint(directory: Path) -> str:
    """Return the name of the latest complete checkpoint, which may be damaged, or no text."""
    paths = directory.glob(f"{layout.CHECKPOINT_DIRECTORY}/*/{layout.CHECKPOINT_MANIFEST_FILE}")
    copies = directory.glob(f"{layout.CHECKPOINT_COPY_DIRECTORY}/*{layout.CHECKPOINT_COPY_SUFFIX}")
    try:
        names = [*(path.parent.name for path in paths), *(path.stem for path in copies)]
    except FileNotFoundError:  # A running job has just deleted the directory.
        return ""
    return max(names, default="")


def prepare_continuation(directory: Path, scenario: Scenario, inputs: Mapping[str, str]) -> None:
    for name in _END_FILES:
        (directory / name).unlink(missing_ok=True)
    if list_raised_limits(read_recorded_inputs(directory), inputs):
        request_extension(directory)
    update_settings(directory, scenario, inputs)


def update_settings(directory: Path, scenario: Scenario, inputs: Mapping[str, str]) -> None:
    """Record a raised limit, or the new path of an input file that has moved."""
    if read_json(directory / layout.INPUTS_FILE, dict[str, str]) != inputs:
        write_scenario(directory, scenario)
        write_json(directory / layout.INPUTS_FILE, inputs)
