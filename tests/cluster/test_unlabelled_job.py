"""A job with unlabelled clips and views has the same results on a cluster."""

from tests.experiment.test_unlabelled_jobs import FIXMATCH, TINY

import orbitsplit


def test_job_with_fixmatch_spans_workers(cluster, tmp_path):
    options = {"overrides": FIXMATCH | {"stop.max_versions": 2}, "report": False}
    local = orbitsplit.run_job(TINY, tmp_path / "local", process_limit=1, **options)
    remote = orbitsplit.run_job(TINY, tmp_path / "remote", cluster=cluster.address, **options)
    assert remote.verdict.passed, remote.verdict.format_text()
    assert remote.summary["final_digest"] == local.summary["final_digest"]
