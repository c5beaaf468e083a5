"""The files that `orbitsplit init` writes."""

import os
from importlib import resources
from pathlib import Path

from orbitsplit.errors import InputError

TEMPLATE_NAMES = ("scenario.toml", "sweep.toml", "study.toml")


def write_templates(directory: Path | str) -> list[Path]:
    """Write a scenario, a sweep and a study into `directory`, or nothing if one of them exists."""
    paths = [Path(directory, name) for name in TEMPLATE_NAMES]
    for path in paths:
        if os.path.lexists(path):
            raise InputError(f"{path} already exists; remove it or choose another directory")
    try:
        Path(directory).mkdir(parents=True, exist_ok=True)
        for path in paths:
            with path.open("xb") as stream:
                stream.write(resources.files(__name__).joinpath(path.name).read_bytes())
    except OSError as error:
        raise InputError(f"cannot write to directory {directory}: {error.strerror}") from None
    return paths
