"""Continuations of a job that ended exactly at a limit, or by a timeout."""

from tests.experiment.releases import resume_run


def test_version_that_committed_at_the_time_limit_can_be_forked(tmp_path):
    reference = resume_run(tmp_path / "reference")
    source = resume_run(tmp_path / "source", {"stop.max_time_s": reference.metrics[2]["time_s"]})
    assert source.final_version == 2
    fork = resume_run(tmp_path / "fork", fork=source.path, at_version=2)
    assert fork.summary["final_digest"] == reference.summary["final_digest"]


def test_raised_commit_gap_extends_a_drain_that_timed_out(tmp_path):
    outage = {"kind": "link_outage", "targets": ["relay-0"], "at_s": 1000}
    overrides = {"faults": [outage], "stop.max_commit_gap_s": 2000}
    first_summary = resume_run(tmp_path / "run", overrides).summary
    overrides["stop.max_commit_gap_s"] = 20_000
    summary = resume_run(tmp_path / "run", overrides).summary
    expected = resume_run(tmp_path / "reference", overrides).summary
    assert first_summary["simulated_time_s"] < expected["simulated_time_s"]
    assert summary["simulated_time_s"] == expected["simulated_time_s"]
