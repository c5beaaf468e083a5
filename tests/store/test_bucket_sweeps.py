"""`sweep --store` and `worker` on an S3 server."""

import subprocess
import sys

import pytest
from benchmarks.campaigns.s3_server import create_environment
from tests.faults.conftest import run_campaign  # noqa: F401
from tests.faults.test_campaigns import can_mount_tmpfs
from tests.store.servers import set_environment, skip_without_bucket_tools


@pytest.mark.parametrize("command", ["sweep", "worker", "status"])
def test_wrong_credentials_exit_with_2(
    s3_server, monkeypatch, repository_directory, tmp_path, command
):
    set_environment(monkeypatch, create_environment(s3_server.port))
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-value")
    scenario_path = repository_directory / "tests/scenarios/tiny.toml"
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\ngrid.seed = [1]\n')
    options = ["sweep.toml", "--output=out", "--store"] if command == "sweep" else []
    arguments = [sys.executable, "-m", "orbitsplit", command, *options, s3_server.create_url()]
    result = subprocess.run(arguments, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2
    assert "SignatureDoesNotMatch" in result.stderr and "wrong-value" not in result.stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.skipif(not can_mount_tmpfs(), reason="unshare cannot mount a tmpfs here")
def test_campaign_has_the_undisturbed_results(run_campaign):  # noqa: F811
    skip_without_bucket_tools()
    *_, total = run_campaign("bucket_sweeps", "--seeds=1")
    assert total["passed_count"] == 1
