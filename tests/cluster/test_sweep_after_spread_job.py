"""A sweep completes a job on one worker, after an interrupted attempt that was spread."""

from tests.cluster.loopback import WAIT_TIMEOUT_S

from orbitsplit import run_sweep
from orbitsplit.records.layout import CLUSTER_AGENTS_FILE, CLUSTER_ID_FILE


def test_complete_job_needs_no_cluster(start_cluster, scenario_path, tmp_path):
    sweep_path, directory = tmp_path / "sweep.toml", tmp_path / "sweep"
    sweep_path.write_text(f'base = "{scenario_path}"\ngrid.seed = [1]\n')
    options = {"process_limit": 1, "report": False}
    runtime = {"runtime.span_machines": "always"}
    run_sweep(sweep_path, directory, overrides=runtime | {"stop.max_versions": 2}, **options)
    (directory / "jobs/seed-1" / CLUSTER_ID_FILE).write_text("id")
    (directory / "jobs/seed-1" / CLUSTER_AGENTS_FILE).write_text('["machine"]')
    arguments = ["sweep", sweep_path, "--output", directory, "--set=stop.max_versions=4"]
    assert start_cluster().start_command(*arguments, "--processes=1").wait(WAIT_TIMEOUT_S) == 0
    result = run_sweep(sweep_path, directory, overrides={"stop.max_versions": 4}, **options)
    assert result.jobs[0].summary["version_count"] == 4
