"""The files that travel with a job: those that its scenario names, and the modules that they import."""

import hashlib
import tomllib
from pathlib import Path
from typing import Any

import tomli_w

from orbitsplit.scenario import Scenario, format_scenario, list_imported_files, list_input_files


def relocate_inputs(scenario: Scenario) -> tuple[str, dict[str, Path]]:
    """Return `scenario` as TOML with relative paths, and the file for each of those paths."""
    named_paths = {str(path) for path in list_input_files(scenario).values()}
    files: dict[str, Path] = {}

    def add_file(path: Path) -> str:
        source = path.resolve() if path.suffix == ".py" else path  # as `load_factory` does
        prefix = f"../inputs/{hashlib.sha256(bytes(source.parent)).hexdigest()[:16]}"
        for entry in list_imported_files(source) if path.suffix == ".py" else [source]:
            files[f"{prefix}/{entry.relative_to(source.parent)}"] = entry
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

    return tomli_w.dumps(relocate_value("", tomllib.loads(format_scenario(scenario)))), files
