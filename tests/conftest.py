"""Fixtures for all test packages."""

import os
from pathlib import Path

import pytest
from benchmarks.campaigns.version_gate import VersionGate
from hypothesis import HealthCheck, settings

pytest_plugins = ["tests.core_groups", "tests.quick_tier"]

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent

os.environ["ORT_DISABLE_TELEMETRY"] = "1"  # ONNX Runtime would contact its maker.

# By default, Hypothesis fails a test whose examples are slow, which depends on the machine's load.
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


@pytest.fixture(scope="session")
def repository_directory() -> Path:
    return REPOSITORY_DIRECTORY


@pytest.fixture(scope="session")
def shared_directory() -> Path:
    """Return the optional directory of external `data/` and `scenarios/`, or skip the test."""
    directory = REPOSITORY_DIRECTORY.parent / "shared"
    if not (directory / "data").is_dir():
        pytest.skip(f"{directory / 'data'} does not exist")
    return directory


@pytest.fixture
def version_gate(tmp_path_factory):
    return VersionGate(tmp_path_factory.mktemp("gate"))
