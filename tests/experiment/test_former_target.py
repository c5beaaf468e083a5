"""An extension does not move an earlier release's stop back to a version that it had passed."""

import json
import tomllib

import tomli_w
from tests.experiment.releases import resume_run, unpack_directory

TARGET = 0.5 + 1e-15  # Each stored version's recall of 0.5 misses it, as if by rounding.


def test_passed_version_that_missed_the_target_by_rounding_is_not_final(tmp_path):
    directory = unpack_directory(1, "finished", tmp_path / "run")
    settings = tomllib.loads((directory / "scenario.toml").read_text())
    settings["stop"]["target_macro_recall"] = TARGET
    (directory / "scenario.toml").write_text(tomli_w.dumps(settings))
    inputs = json.loads((directory / "inputs.json").read_text())
    inputs["stop.target_macro_recall"] = json.dumps(TARGET)
    (directory / "inputs.json").write_text(json.dumps(inputs))
    run = resume_run(directory, {"stop.target_macro_recall": TARGET, "stop.max_versions": 6})
    assert run.final_version == 4 and run.verdict.passed  # A new job stops at version 2.
