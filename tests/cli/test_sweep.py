"""Sweeps with real processes."""

import csv
import json
import os
import shutil

import pytest

from orbitsplit import InputError, load_run, read_status, run_sweep
from orbitsplit.records.layout import DIVERGENCE_FILE


@pytest.fixture
def write_sweep(tiny_scenario_path, tmp_path):
    def write_grid(grid):
        path = tmp_path / "sweep.toml"
        path.write_text(f"base = {json.dumps(str(tiny_scenario_path))}\n[grid]\n{grid}\n")
        return path

    return write_grid


def read_results(directory):
    with (directory / "results.csv").open(newline="") as stream:
        return list(csv.DictReader(stream))


def test_failed_job_does_not_stop_the_others(
    start_command, write_sweep, reference_run, read_digests, tmp_path
):
    directory = tmp_path / "output"
    sweep_path = write_sweep('"training.learning_rate" = [1e30, 0.05]')
    command = start_command("sweep", sweep_path, "--output", directory, "--processes", 2)
    assert command.expect_exit(1).stdout.endswith(f"Report: {directory / 'report.html'}\n")
    failed, finished = read_results(directory)
    assert (failed["status"], finished["status"]) == ("failed", "finished")
    assert "diverged" in failed["reason"]
    assert finished["training.learning_rate"] == "0.05"
    assert finished["verified"] == "true"
    assert finished["final_digest"] == read_digests(reference_run[0])[-1]
    assert read_status(directory)["state"] == "finished"
    verdict = json.loads(start_command("verify", directory, "--json").expect_exit(0).stdout)
    assert verdict["passed"]


def test_rerun_skips_finished_jobs_and_refuses_changed_settings(
    start_command, write_sweep, reference_run, read_digests, wait_for_exit, version_gate, tmp_path
):
    directory = tmp_path / "output"
    arguments = ("sweep", write_sweep("seed = [2, 1]"), "--output", directory, "--no-report")
    arguments += ("--no-verify",)
    version_gate.allow_versions(seed=2)
    command = start_command(
        *arguments,
        "--processes",
        1,
        environment=version_gate.environment,
        shell_prefix=pin_to_one_core(),
    )
    command.wait_until((directory / "results.csv").exists)
    first, second = (directory / "jobs" / row["job"] for row in read_results(directory))
    command.wait_until((first / "summary.json").exists)
    version_gate.wait_for_version(command, second, 1)
    descendants = command.list_descendants()
    command.process.kill()
    command.expect_exit(-9)
    wait_for_exit(descendants)
    status = read_status(directory)
    assert status["state"] == status["jobs"][second.name]["state"] == "interrupted"
    first_summary = (first / "summary.json").read_bytes()

    refused = start_command(*arguments, "--set", "stop.max_versions=3").expect_exit(2)
    assert "stop.max_versions was 4 and is now 3" in refused.stderr
    start_command(*arguments, "--processes", 2).expect_exit(0)
    assert (first / "summary.json").read_bytes() == first_summary
    assert read_digests(second) == read_digests(reference_run[0])
    assert [row["status"] for row in read_results(directory)] == ["finished", "finished"]


def test_sweep_names_jobs_with_a_cold_start_or_an_unfired_fault(
    start_command, write_sweep, wait_for_exit, version_gate, tmp_path
):
    directory = tmp_path / "output"
    job_directory = directory / "jobs" / "seed-1"
    arguments = ("sweep", write_sweep("seed = [1]"), "--output", directory, "--no-report")
    arguments += ("--processes=1", "--set=stop.max_versions=12")
    arguments += ("--set=faults=[{kind = 'pause', targets = ['relay-0'], at_s = 1e6}]",)
    command = start_command(
        *arguments, environment=version_gate.environment, shell_prefix=pin_to_one_core()
    )
    version_gate.wait_for_version(command, job_directory, 1)
    descendants = command.list_descendants()
    command.process.kill()
    command.expect_exit(-9)
    wait_for_exit(descendants)
    (job_directory / DIVERGENCE_FILE).parent.mkdir(exist_ok=True)
    (job_directory / DIVERGENCE_FILE).write_text("the replay failed")
    output = start_command(*arguments).expect_exit(0).stdout
    assert "Warning: summary.json lists unplanned_faults in seed-1;" in output
    assert "Warning: summary.json lists unfired_faults in seed-1;" in output


def test_rerun_accepts_added_jobs_and_corrected_failed_jobs(write_sweep, tmp_path):
    directory, strategy_path = tmp_path / "output", tmp_path / "strategy.py"
    source = (
        "class Strategy:\n"
        "    def create_state(self, parameters): return {{}}\n"
        "    def update_parameters(self, parameters, change, state, summary): return {}, state\n"
    )

    def run_seeds(seeds):
        variants = (
            '[variants.default]\n[variants.custom]\nstrategy.factory = "strategy.py:Strategy"'
        )
        path = write_sweep(f"seed = {seeds}\n{variants}")
        options = {"process_limit": 1, "verify": False, "report": False}
        result = run_sweep(path, directory, overrides={"stop.max_versions": 1}, **options)
        return {row["job"]: row["status"] for row in result.rows}

    strategy_path.write_text(source.format("1 / 0"))
    assert run_seeds([1]) == {"default_seed-1": "finished", "custom_seed-1": "failed"}
    summary_path = directory / "jobs" / "default_seed-1" / "summary.json"
    modification_time_ns = summary_path.stat().st_mtime_ns

    strategy_path.write_text(source.format("parameters"))
    assert list(run_seeds([1, 2]).values()) == ["finished"] * 4
    assert summary_path.stat().st_mtime_ns == modification_time_ns

    with pytest.raises(InputError, match="job default_seed-2, which the sweep no longer defines"):
        run_seeds([1])
    for name in ("default_seed-2", "custom_seed-2"):
        shutil.rmtree(directory / "jobs" / name)
    strategy_path.write_text(source.format("dict(parameters)"))
    with pytest.raises(InputError, match=r'Strategy" has changed.*delete jobs/custom_seed-1'):
        run_seeds([1])
    shutil.rmtree(directory / "jobs" / "custom_seed-1")
    assert list(run_seeds([1]).values()) == ["finished"] * 2
    assert len(read_results(directory)) == 2


def test_job_with_unplanned_fault_runs_again(
    start_command, write_sweep, reference_run, read_digests, version_gate, tmp_path
):
    directory = tmp_path / "output"
    command = start_command(
        *("sweep", write_sweep("seed = [1]"), "--output", directory, "--no-report", "--no-verify"),
        environment=version_gate.environment,
    )
    command.wait_until((directory / "results.csv").exists)
    job_directory = directory / "jobs" / read_results(directory)[0]["job"]
    command.wait_until(lambda: job_directory.is_dir() and read_status(job_directory)["processes"])
    coordinator = command.get_coordinator()
    coordinator.suspend()
    entries = read_status(job_directory)["processes"]
    (pid,) = (entry["pid"] for entry in entries if "relay-0" in entry["nodes"])
    next(process for process in coordinator.children() if process.pid == pid).kill()
    version_gate.allow_versions()
    coordinator.resume()
    assert "unplanned faults" in command.expect_exit(0).stderr
    assert load_run(job_directory).summary["unplanned_faults"] == []
    assert read_digests(job_directory) == read_digests(reference_run[0])


def test_invalid_job_is_refused_before_any_job_starts(start_command, write_sweep, tmp_path):
    sweep_path = write_sweep('"data.species_per_relay" = [3, 5]')
    command = start_command("sweep", sweep_path, "--output", tmp_path / "output").expect_exit(2)
    assert "species_per_relay = 5" in command.stderr
    assert not (tmp_path / "output").exists()


def test_plan_covers_each_setting_of_a_sweep(start_command, write_sweep):
    path = write_sweep('"stop.max_versions" = [2, 4]\nseed = [1, 2, 3]')
    text, content, job, misspelt = (
        start_command("plan", path, *options)
        for options in (
            (),
            ("--json",),
            ("--json", "--job", "max_versions-4_seed-1"),
            ("--job", "max_version-4_seed-1"),
        )
    )
    assert "Total for 6 jobs" in text.expect_exit(0).stdout
    preview = json.loads(content.expect_exit(0).stdout)
    costs = [setting["plan"]["costs"] for setting in preview["settings"]]
    assert [cost["version_count"] for cost in costs] == [2, 4]
    assert preview["disk_byte_count"] == 3 * sum(cost["disk_byte_count"] for cost in costs)
    assert json.loads(job.expect_exit(0).stdout) == preview["settings"][1]["plan"]
    assert "did you mean max_versions-4_seed-1" in misspelt.expect_exit(2).stderr


def test_plan_names_the_invalid_job(start_command, write_sweep):
    command = start_command("plan", write_sweep('"data.species_per_relay" = [3, 5]'))
    assert "job species_per_relay-5: " in command.expect_exit(2).stderr


def pin_to_one_core():
    return f"exec taskset -c {max(os.sched_getaffinity(0))}"
