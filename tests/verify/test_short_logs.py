"""The verdict of a complete run names a log that has lost rows since the job ended."""

import os

from tests.experiment.releases import resume_run

from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.verify.checker import verify_run


def test_short_log_is_named_and_no_promise_is_kept(tmp_path):
    directory = resume_run(tmp_path / "run").path
    assert {check.result for check in verify_run(directory).checks} == {"kept"}
    path = directory / "history/relay-0.log"
    os.truncate(path, path.stat().st_size - 1)
    verdict = verify_run(directory)
    assert "kept" not in {check.result for check in verdict.checks}
    assert "history/relay-0.log" in verdict.format_text()


def test_availability_log_that_is_longer_than_the_jobs_own_is_an_omission(tmp_path):
    directory = resume_run(tmp_path / "run").path
    path = directory / AVAILABILITY_LOG
    path.write_bytes(2 * path.read_bytes())
    verdict = verify_run(directory)
    assert [check.promise for check in verdict.checks if check.result != "kept"] == ["P4", "F2"]
    assert f"{AVAILABILITY_LOG} is not the one that the job wrote" in verdict.format_text()
