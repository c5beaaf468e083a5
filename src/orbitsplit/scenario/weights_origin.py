"""Copies into a scenario what its initial weights were trained on, which their file does not say.

So a worker and a resume need only that file, and not its run.
"""

import json
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.records.file_digests import hash_input
from orbitsplit.records.layout import RUN_FILE, VERSION_DIRECTORY
from orbitsplit.records.record_reader import check_records
from orbitsplit.records.run import Run
from orbitsplit.scenario.keys import create_value_error
from orbitsplit.scenario.schema import Scenario, convert_to_toml
from orbitsplit.scenario.sections.data import Data
from orbitsplit.scenario.sections.learning import WeightsOrigin

_KEY_PREFIX = "model.initial_origin."


def add_weights_origin(scenario: Scenario) -> Scenario:
    """Return `scenario` with the keys of `model.initial_origin` that its user has not set."""
    model = scenario.model
    if model.initial_weights_path is None or not model.match_initial_weights:
        return scenario
    path = Path(os.path.realpath(model.initial_weights_path))
    digest, table = hash_input(path), convert_to_toml(model.initial_origin or WeightsOrigin())
    if table.get("sha256") == digest:
        return scenario
    if "sha256" in table:  # A run's scenario.toml is reused with another file.
        table = {}
    run = Run(path.parent.parent)
    if path.parent.name == VERSION_DIRECTORY:
        check_records(run.path, f"{VERSION_DIRECTORY}/{path.name}")
    try:
        if path.parent.name == VERSION_DIRECTORY and (run.path / RUN_FILE).is_file():
            table = _read_origin(run, scenario.data) | table
        origin = msgspec.convert(table | {"sha256": digest}, WeightsOrigin) if table else None
    except (InputError, LookupError, TypeError, ValueError) as error:
        cause = f"its run's {RUN_FILE} is damaged: {error}"
        raise create_value_error(("model", "initial_weights_path"), str(path), cause) from None
    return replace(scenario, model=replace(model, initial_origin=origin))


def restore_weights_origin(
    scenario: Scenario, stored_inputs: Iterable[Mapping[str, str]]
) -> Scenario:
    """Return `scenario` with the origin that its weights' file had in the stored jobs, if they agree.

    The file may since have been moved out of its run. `stored_inputs` are from `describe_inputs`.
    """
    model = scenario.model
    if model.initial_weights_path is None or not model.match_initial_weights:
        return scenario
    digest = json.dumps(hash_input(Path(os.path.realpath(model.initial_weights_path))))
    origins = {
        frozenset(item for item in inputs.items() if item[0].startswith(_KEY_PREFIX))
        for inputs in stored_inputs
        if inputs.get(f"{_KEY_PREFIX}sha256") == digest
    }
    if len(origins) != 1:
        return scenario
    table: dict[str, Any] = {}
    for key, text in sorted(*origins):
        name, _, setting = key.removeprefix(_KEY_PREFIX).partition(".")
        value = json.loads(text)
        table[name] = table.get(name, {}) | {setting: value} if setting else value
    table |= convert_to_toml(model.initial_origin or WeightsOrigin())
    origin = msgspec.convert(table, WeightsOrigin)
    return replace(scenario, model=replace(model, initial_origin=origin))


def _read_origin(run: Run, data: Data) -> dict[str, Any]:
    run_data = msgspec.convert(run.settings["data"], Data)
    table = {"class_names": run.info["class_names"], "standardize": run_data.standardize}
    if not (preprocessing := run.info.get("preprocessing")):  # formats 1 and 2
        digest = data.path and hash_input(Path(data.path))
        run_digest = run.info["provenance"]["input_sha256"].get("data.path")
        has_same_clips = (digest, data.synthetic) == (run_digest, run_data.synthetic)
        if has_same_clips and not data.factory and data.standardize == run_data.standardize:
            del table["standardize"]  # The job computes the run's values again.
        return table
    if run_data.standardize:
        table |= {key: preprocessing[key] for key in ("mean", "standard_deviation")}
    elif moments := preprocessing.get("training_moments"):
        table["mean"], table["standard_deviation"] = moments
    if spectrogram := preprocessing["spectrogram"]:
        table["spectrogram"] = dict(spectrogram["settings"])
        table["spectrogram"].pop("max_clips_per_recording", None)  # It changes no clip.
    return table
