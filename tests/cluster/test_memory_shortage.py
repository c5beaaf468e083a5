"""A job on a worker continues with fewer processes when that machine runs out of memory."""

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import WAIT_TIMEOUT_S, patch_environment, read_json
from tests.experiment.test_memory_watch import SITE_SOURCE

from orbitsplit import run_job


@pytest.mark.parametrize("command", ["run", "sweep"])
def test_remote_job_continues_with_fewer_processes(start_cluster, scenario_path, tmp_path, command):
    condition = "version_count > 2 and process_count > 30"
    source = SITE_SOURCE.format(directory=str(tmp_path), condition=condition, own_fraction=0)
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", source))
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\ngrid.seed = [1, 2]\n')
    path = scenario_path if command == "run" else tmp_path / "sweep.toml"
    options = ["--output", tmp_path / "out", "--set=stop.max_versions=12"]
    assert cluster.start_command(command, path, *options).wait(WAIT_TIMEOUT_S) == 0
    directory = tmp_path / ("out" if command == "run" else "out/jobs/seed-1")
    summary = read_json(directory / "summary.json")
    overrides = {"stop.max_versions": 12}
    expected = run_job(
        scenario_path, tmp_path / "local", overrides=overrides, process_limit=1, report=False
    )
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert summary["process_count"] < 30
