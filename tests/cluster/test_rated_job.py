"""A job with `links.rate_factory` has the same results on a cluster, whose machines run its snapshot."""

import shutil

import orbitsplit


def test_job_with_a_link_budget_spans_workers(cluster, repository_directory, tmp_path):
    (study := tmp_path / "study").mkdir()
    shutil.copy(repository_directory / "examples/link_budget.py", study)
    path = shutil.copy(repository_directory / "tests/scenarios/tiny.toml", study)
    overrides = {"links.rate_factory": f"{study}/link_budget.py:LinkBudget", "stop.max_versions": 2}
    options = {"overrides": overrides, "report": False}
    local = orbitsplit.run_job(path, tmp_path / "local", process_limit=1, **options)
    remote = orbitsplit.run_job(path, tmp_path / "remote", cluster=cluster.address, **options)
    assert remote.verdict.passed, remote.verdict.format_text()
    assert remote.summary["final_digest"] == local.summary["final_digest"]
    contacts = {(tmp_path / name / "contacts.csv").read_bytes() for name in ("local", "remote")}
    assert len(contacts) == 1
