"""Verdicts of whole sweeps, and their output."""

import json

import pytest

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.verify import verify_path, verify_sweep


@pytest.mark.parametrize("process_limit", [1, 2])
def test_sweep_judges_every_job(create_builder, tmp_path, process_limit):
    create_builder("jobs/clean").write_files()
    violating = create_builder("jobs/violating")
    violating.pop_row(events.StepApplied)
    violating.write_files()
    (create_builder("jobs/unreadable").write_files() / "run.json").write_text("{")
    (tmp_path / "jobs/queued").mkdir()
    verdict = verify_sweep(tmp_path, process_limit)
    assert not verdict.passed
    assert verdict.format_result() == "1 violation in 1 of 2 jobs; 1 unreadable; 1 not started"
    assert "P5 VIOLATED" in verdict.format_text()
    jobs = json.loads(json.dumps(verdict.to_dict()))["jobs"]
    assert {name: job["passed"] for name, job in jobs.items()} == {
        "clean": True,
        "violating": False,
    }


def test_sweep_without_records_does_not_pass(tmp_path):
    (tmp_path / "jobs/queued").mkdir(parents=True)
    with pytest.raises(InputError, match="nothing to verify"):
        verify_path(tmp_path)


def test_violation_list_is_bounded(builder):
    for index in range(50):
        builder.add_transmission(6, 2, index, index + 1, 10)
    check = builder.verify_files().get_check("F2")
    assert (check.violation_count, len(check.violations)) == (50, 20)
    assert check.format_lines()[-1].strip() == "and 45 more"
