"""Scenarios and sweeps: schema, loading, overrides and validation."""

from orbitsplit.scenario.files import list_factories, list_input_files
from orbitsplit.scenario.loading import apply_overrides, format_scenario, load_scenario
from orbitsplit.scenario.overrides import Overrides
from orbitsplit.scenario.schema import Scenario
from orbitsplit.scenario.sweep import SEED_KEYS, Sweep, SweepJob, is_sweep_file, load_sweep

__all__ = [
    "SEED_KEYS",
    "Overrides",
    "Scenario",
    "Sweep",
    "SweepJob",
    "apply_overrides",
    "format_scenario",
    "is_sweep_file",
    "list_factories",
    "list_input_files",
    "load_scenario",
    "load_sweep",
]
