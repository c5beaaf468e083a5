"""Every contribution and version equals the manual's formulas, for each pair of learning features.

`ORACLE_SEED=7 ORACLE_VERSIONS=40 pytest tests/oracle` runs other and longer jobs.
"""

import os

import pytest
from tests.oracle.jobs import Job, compare_run, list_choices

from orbitsplit.verify import verify_run

SEED = int(os.environ.get("ORACLE_SEED", 0))
VERSION_COUNT = int(os.environ.get("ORACLE_VERSIONS", 8))
CHOICES = list_choices(SEED)


@pytest.mark.parametrize("index", range(len(CHOICES)))
def test_job_follows_the_manual(tmp_path, index):
    job = Job(CHOICES[index], 100 * SEED + index)
    run = job.run_job(tmp_path, VERSION_COUNT)
    assert run.summary["version_count"] == VERSION_COUNT and verify_run(run.path).passed
    assert any(row["mean_staleness"] for row in run.metrics)
    differences = compare_run(job, run)[0]
    assert not differences, f"{differences[:4]} with {job.tables}"


def test_converged_model_follows_the_manual(tmp_path):
    job = Job(dict.fromkeys(CHOICES[0], 0), SEED)
    differences, server = compare_run(job, job.run_job(tmp_path, 30))
    assert not differences
    assert server.strategy.max_divisor > 4
