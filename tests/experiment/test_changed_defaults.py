"""A default that changes must not make a stored job look edited."""

import json
from pathlib import Path

import pytest

from orbitsplit import Scenario
from orbitsplit.experiment.job.inputs import describe_settings
from orbitsplit.experiment.job.migration.settings import apply_kept_defaults
from orbitsplit.records.earlier_settings import list_earlier_defaults


@pytest.mark.parametrize("format_version", [3, 4])
def test_stored_job_keeps_every_default_of_its_format(format_version):
    """If this fails, add the former value to `records/earlier_settings.py`; do not edit the file."""
    tables = json.loads(Path(__file__).with_name("defaults.json").read_text())
    expected = tables["3"] | tables[str(format_version)]
    scenario = apply_kept_defaults(Scenario(), list_earlier_defaults(format_version), ())
    del expected["strategy.revision"]
    assert expected.items() <= describe_settings(scenario).items()
