"""Fixtures for all test packages."""

from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent


@pytest.fixture(scope="session")
def repository_directory() -> Path:
    return REPOSITORY_DIRECTORY


@pytest.fixture(scope="session")
def shared_directory() -> Path:
    """Return `../shared`, which holds `data/` and `scenarios/`; skip the test if it is absent."""
    directory = REPOSITORY_DIRECTORY.parent / "shared"
    if not (directory / "data").is_dir():
        pytest.skip(f"{directory / 'data'} does not exist")
    return directory
