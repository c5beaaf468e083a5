"""The checkers use the value that `"auto"` had in the job, also if `run.json` omits it."""

import json
import re

import pytest
from tests.protocol.harness import (
    WINDOW_S,
    create_ground_scenario,
    create_ring_scenario,
    create_trial,
)
from tests.seeded.agreement import list_checker_violations

from orbitsplit import InputError, load_run
from orbitsplit.verify import verify_run
from orbitsplit.verify.run_records import RunRecords

AUTO = {"round.max_staleness_versions": "auto"}


def remove_limit(directory):
    """A trial stores the resolved scenario, and a job the user's."""
    path = directory / "scenario.toml"
    path.write_text(re.sub(r"(max_staleness_versions =) \d+", r'\1 "auto"', path.read_text()))
    info = json.loads((directory / "run.json").read_text())
    info.pop("max_staleness_versions", None)
    (directory / "run.json").write_text(json.dumps(info))


def test_connected_job_has_the_default_limit(tmp_path):
    settings = AUTO | {"round.commit_rule": "buffer", "round.buffer_size": 1}
    trial = create_trial(create_ring_scenario(tmp_path, overrides=settings), 4 * WINDOW_S)
    trial.run(directory := tmp_path / "run")
    remove_limit(directory)
    records = RunRecords(load_run(directory))
    assert any((bases < number - 1).any() for _, number, bases in records.iterate_inclusions(99))
    assert records.scenario.round == trial.world.scenario.round
    assert verify_run(directory).passed
    assert not list_checker_violations(directory)


def test_limit_of_a_job_with_carriers_has_no_default(tmp_path):
    create_trial(create_ground_scenario(tmp_path), 6 * WINDOW_S).run(tmp_path / "run")
    remove_limit(tmp_path / "run")
    with pytest.raises(InputError, match="lacks max_staleness_versions"):
        verify_run(tmp_path / "run")
