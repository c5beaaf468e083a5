"""A step that a job's end abandoned keeps that cause after a cold start has extended the job.

Release 5a3c2b2 wrote `open-steps` for its own scenario.toml. Its drain ended during two steps.
"""

import shutil

import pytest
from msgspec.structs import replace
from tests.experiment.releases import resume_run, unpack_directory

from orbitsplit import verify_run
from orbitsplit.records.events import StepAbandoned
from orbitsplit.records.log import encode_frame, read_rows


@pytest.fixture(scope="module")
def extended_run(tmp_path_factory):
    directory = unpack_directory(1, "open-steps", tmp_path_factory.mktemp("former") / "run")
    return resume_run(directory, {"stop.max_versions": 8}, directory / "scenario.toml")


def test_steps_of_the_former_end_are_no_violation(extended_run):
    rows = [row for row in extended_run.read_history() if isinstance(row, StepAbandoned)]
    stop_us = extended_run.read_stop_time_s() * 1e6
    assert any(row.reason == "job_ended" and row.time_us < stop_us for row in rows)
    assert extended_run.verdict.passed


def test_earlier_step_cannot_claim_the_former_end(extended_run, tmp_path):
    directory = shutil.copytree(extended_run.path, tmp_path / "run")
    rows = [row for row in extended_run.read_history() if isinstance(row, StepAbandoned)]
    first = min(rows, key=lambda row: row.time_us)
    assert first.reason != "job_ended"
    for path in directory.glob("history/sensors*.log"):
        rows = [
            replace(row, reason="job_ended") if row == first else row for row in read_rows(path)
        ]
        path.write_bytes(b"".join(encode_frame([row]) for row in rows))
    verdict = repr(verify_run(directory))
    assert f"abandoned as 'job_ended' at {first.time_us / 1e6:g} s" in verdict
