"""A job that can be long is verified as it runs, on a cluster too."""

import pytest
from tests.experiment.studies import write_study

from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.verify import verify_run


@pytest.mark.parametrize(
    ("arguments", "job_path"),
    [
        (("sweep", "sweep.toml", "--processes=1"), "out/jobs/seed-1"),
        (("run", "scenario.toml", "--processes=3"), "out"),
    ],
    ids=["sweep", "pools"],
)
def test_saved_verdict_is_that_of_verify(cluster, tmp_path, arguments, job_path):
    files = {"sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]'}
    study = write_study(tmp_path / "study", "", files)
    limits = ("--set=stop.max_versions=1000", "--set=stop.target_macro_recall=0.1")
    assert cluster.start_command(*arguments, *limits, "--output=out", cwd=study).wait() == 0
    expected = verify_run(study / job_path).to_dict()["checks"]
    assert load_saved_verdict(study / job_path)["checks"] == expected
    if arguments[0] == "sweep":  # The launcher has not repeated the worker's verification.
        assert str(cluster.directory) in load_saved_verdict(study / job_path)["path"]
