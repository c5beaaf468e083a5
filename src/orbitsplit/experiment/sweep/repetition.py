"""Runs a stored job's own `scenario.toml` in another directory, with the files that it ran on."""

import logging
import os
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.inputs import describe_settings, format_differences
from orbitsplit.experiment.job.migration.settings import read_recorded_inputs
from orbitsplit.experiment.job.output_directory import is_run_directory
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import SCENARIO_FILE
from orbitsplit.records.record_reader import DamagedRecordError, check_records
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.files import list_factories

_logger = logging.getLogger(__name__)


def find_repeated_run(scenario_path: Path | None, output_directory: Path) -> Path | None:
    """Return the run whose `scenario.toml` is at `scenario_path`, unless that is the output."""
    if scenario_path is None or scenario_path.name != SCENARIO_FILE:
        return None
    directory = scenario_path.parent.absolute()
    is_output = os.path.realpath(directory) == os.path.realpath(output_directory)
    if is_output or not is_run_directory(directory):
        return None
    try:
        check_records(directory, SCENARIO_FILE)
    except DamagedRecordError:  # An edit is valid input, and looks the same as damage.
        _logger.warning(
            "%s has changed since its job wrote it, so the new job differs", scenario_path
        )
    return directory


def require_repeated_inputs(job: ScheduledJob, source_directory: Path) -> None:
    """Raise InputError if a file that both jobs name has changed, and no snapshot has replaced it."""
    recorded = read_recorded_inputs(source_directory)

    def select_files(inputs: dict[str, str]) -> dict[str, str]:
        keys = {
            key: key.removeprefix("sha256(").removesuffix(")").partition(":")[0] for key in inputs
        }
        return {
            key: inputs[key]
            for key, setting in keys.items()
            if f"sha256({setting})" in recorded and recorded[setting] == job.inputs.get(setting)
        }

    differences = format_differences(select_files(recorded), select_files(job.inputs))
    if job.snapshot and not differences and has_run_factories(job.scenario, source_directory):
        job.snapshot.compare_files(source_directory, recorded)
        differences = job.snapshot.differences
    if differences:
        raise InputError(
            f"{source_directory / SCENARIO_FILE} would not repeat its job: {differences}. "
            "Restore the files, or run the study's own scenario."
        )


def has_run_factories(scenario: Scenario, source_directory: Path) -> bool:
    """Return whether that run ran each factory. Its snapshot may have an outdated copy of another."""
    recorded, settings = read_recorded_inputs(source_directory), describe_settings(scenario)
    return all(recorded.get(key) == settings[key] for key in list_factories(scenario))
