"""Placement, signals and killed simulator processes."""

import json
import os
import signal
import subprocess
import sys

from orbitsplit import load_run, read_status, run_job

QUICK_OPTIONS = ("--no-verify", "--no-report")


def test_pinned_concurrent_runs_match_the_default_placement(
    reference_run, start_command, tiny_scenario_path, read_digests, tmp_path
):
    cores = sorted(os.sched_getaffinity(0))
    commands = {}
    for process_limit, core in ((1, cores[0]), (1000, cores[-1])):
        directory = tmp_path / str(process_limit)
        arguments = ("run", tiny_scenario_path, "--output", directory, *QUICK_OPTIONS)
        commands[directory] = start_command(
            *arguments,
            *("--processes", process_limit),
            environment={"PYTHONHASHSEED": str(process_limit + 1)},
            shell_prefix=f"ulimit -n 1024 && exec taskset -c {core}",
        )
    for directory, command in commands.items():
        command.expect_exit(0)
        assert read_digests(directory) == read_digests(reference_run[0])
    assert len(set(read_digests(reference_run[0]))) >= 5
    assert load_run(tmp_path / "1000").summary["process_count"] >= 46


def test_processes_keep_the_launchers_affinity(start_command, tiny_scenario_path, tmp_path):
    core = max(os.sched_getaffinity(0))
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path, "--processes=1000"),
        "--set=stop.max_versions=5000",  # The job must not end during the checks.
        shell_prefix=f"exec taskset -c {core}",
    )
    command.wait_for_version(tmp_path, 1)
    descendants = command.list_descendants()
    assert len(descendants) > 46
    assert {core for process in descendants for core in process.cpu_affinity()} == {core}


def test_interrupted_launchers_leave_no_process_and_resume(
    start_command, tiny_scenario_path, read_digests, wait_for_exit, version_gate, tmp_path
):
    directory, temporary_directory = tmp_path / "run", tmp_path / "temporary"
    temporary_directory.mkdir()
    arguments = ("run", tiny_scenario_path, "--output", directory, "--resume", "--no-report")
    arguments += ("--set", "stop.max_versions=16")
    for signal_number, exit_status in ((signal.SIGKILL, -signal.SIGKILL), (signal.SIGINT, 130)):
        environment = version_gate.environment | {"TMPDIR": str(temporary_directory)}
        command = start_command(*arguments, environment=environment)
        version_gate.wait_for_version(command, directory, len(read_digests(directory)) + 1)
        command.get_coordinator().suspend()  # The job must not end during the checks.
        descendants = command.list_descendants()
        assert len(descendants) > 46
        assert read_status(directory)["processes"]
        assert "another launcher" in start_command(*arguments).expect_exit(2).stderr
        command.process.send_signal(signal_number)
        command.expect_exit(exit_status)
        wait_for_exit(descendants)
        assert read_status(directory)["state"] == "interrupted"
        assert list(temporary_directory.iterdir()) == []
    digests = read_digests(directory)
    assert "Verdict: no violation" in start_command(*arguments).expect_exit(0).stdout
    assert read_digests(directory)[: len(digests)] == digests
    assert len(read_digests(directory)) > 16


def test_run_resumes_after_its_coordinator_or_fork_server_fails(
    start_command,
    tiny_scenario_path,
    read_digests,
    wait_for_exit,
    version_gate,
    tmp_path,
    tmp_path_factory,
):
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path, "--no-report", "--processes", 4),
        *("--set", "stop.max_versions=24", "--set", "runtime.hang_timeout_s=2"),
        environment=version_gate.environment,
    )
    for inject_fault in (
        lambda: command.get_coordinator().kill(),
        lambda: command.get_coordinator().suspend(),
        lambda: command.get_fork_server().kill(),
    ):
        version_gate.wait_for_version(command, tmp_path, len(read_digests(tmp_path)) + 1)
        fleet = [command.get_coordinator(), *command.get_coordinator().children()]
        inject_fault()
        wait_for_exit(fleet)
    version_gate.allow_versions()
    assert "Verdict: no violation" in command.expect_exit(0).stdout
    assert command.stderr.count("restarting") == 3
    assert "runtime.hang_timeout_s = 2" in command.stderr
    assert load_run(tmp_path).summary["unplanned_faults"] == []
    expected = run_job(
        tmp_path / "scenario.toml",
        tmp_path_factory.mktemp("uninterrupted"),
        process_limit=1,
        report=False,
    )
    assert read_digests(tmp_path) == read_digests(expected.path)


def test_api_runs_in_a_thread_of_a_script_without_main_guard(tiny_scenario_path, tmp_path):
    (tmp_path / "modules").mkdir()
    (tmp_path / "modules" / "user_model.py").write_text(
        "from torch import nn\n"
        "def build_model(shape, class_count):\n"
        "    size = shape[0] * shape[1] * shape[2]\n"
        "    return nn.Sequential(nn.Sequential(nn.Flatten(), nn.Linear(size, 8)),"
        " nn.Linear(8, class_count))\n"
    )
    (tmp_path / "script.py").write_text(
        "import concurrent.futures, json, sys, orbitsplit\n"
        "sys.path.append('modules')\n"
        "overrides = {'model.factory': 'user_model:build_model', 'stop.max_versions': 2}\n"
        "scenario = orbitsplit.load_scenario(sys.argv[1], overrides)\n"
        "run = concurrent.futures.ThreadPoolExecutor().submit(\n"
        "    orbitsplit.run_job, scenario, 'run', process_limit=2, report=False).result()\n"
        "print(json.dumps([run.summary['status'], run.verdict.passed,"
        " sorted(run.load_version(1))]))\n"
    )
    output = subprocess.check_output(
        [sys.executable, "script.py", tiny_scenario_path], cwd=tmp_path
    )
    assert json.loads(output) == [
        "finished",
        True,
        ["0.1.bias", "0.1.weight", "1.bias", "1.weight"],
    ]
