"""A job with sensor types has the same results on a cluster."""

import orbitsplit


def test_job_with_mixed_cuts_and_a_codec_spans_workers(cluster, repository_directory, tmp_path):
    path = repository_directory / "tests/scenarios/sensor_types.toml"
    options = {"overrides": {"training.activation_bits": 8}, "report": False}
    local = orbitsplit.run_job(path, tmp_path / "local", process_limit=1, **options)
    remote = orbitsplit.run_job(path, tmp_path / "remote", cluster=cluster.address, **options)
    assert remote.verdict.passed, remote.verdict.format_text()
    for key in ("final_digest", "sensor_types"):
        assert remote.summary[key] == local.summary[key]
