"""The files that travel with a job: those that its scenario names, and the modules that they import."""

import hashlib
from pathlib import Path
from typing import Any

import tomli_w

from orbitsplit.experiment.inputs import FileStamp, read_file_stamp
from orbitsplit.scenario import Scenario, list_input_files, list_source_files
from orbitsplit.scenario.schema import convert_to_toml


def relocate_inputs(scenario: Scenario) -> tuple[str, dict[str, FileStamp]]:
    """Return `scenario` as TOML with relative paths, and the file for each of those paths."""
    named_paths = {str(path) for path in list_input_files(scenario).values()}
    files: dict[str, FileStamp] = {}

    def add_file(path: Path) -> str:
        source = path.resolve() if path.suffix == ".py" else path  # as `load_factory` does
        paths = list_source_files(str(source)) if path.suffix == ".py" else {source.name: source}
        stamps = {name: read_file_stamp(entry) for name, entry in sorted(paths.items())}
        # A worker keeps a file under its name, so a rewritten file gets another one.
        prefix = f"../inputs/{hashlib.sha256(repr(stamps).encode()).hexdigest()[:16]}"
        files.update({f"{prefix}/{name}": stamp for name, stamp in stamps.items()})
        return f"{prefix}/{source.name}"

    def relocate_value(key: str, value: Any) -> Any:
        if isinstance(value, dict):
            return {name: relocate_value(name, item) for name, item in value.items()}
        if isinstance(value, list):
            return [relocate_value(key, item) for item in value]
        if key.endswith("path") and value in named_paths:
            return add_file(Path(value))
        if key.endswith("factory") and isinstance(value, str):
            source, _, function = value.rpartition(":")
            # A module in the working directory is the launcher's own. Any other must be installed.
            path = Path(source if source in named_paths else f"{source}.py").absolute()
            if path.is_file():
                return f"{add_file(path)}:{function}"
        return value

    return tomli_w.dumps(relocate_value("", convert_to_toml(scenario))), files
