"""Jobs that share one set of host processes."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest
from benchmarks.campaigns.harness import (
    REPOSITORY_DIRECTORY,
    TINY_SCENARIO_PATH,
    export_history,
    is_alive,
)
from msgspec.structs import replace
from sgp4.exporter import export_tle
from sgp4.io import fix_checksum

import orbitsplit
from orbitsplit.backends.assignment import Assignment, AssignmentReader, write_assignment
from orbitsplit.backends.host_process import JOBS_PER_COLLECTION
from orbitsplit.backends.job_directories import has_open_host
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.job.output_directory import initialize_run_directory, write_scenario
from orbitsplit.orbits.constellation import build_orbits
from orbitsplit.records.run import Run
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

HOST_COUNT = 52
EXIT_TIMEOUT_S = 20
CRASH_SETTINGS = [
    "stop.max_versions=8",
    "model.hidden_units=[256]",  # Its payloads are detached bodies.
    """faults=[
        {kind="move", targets=["sensor-3"], at_s=50},
        {kind="crash", targets=["region:north"], at_s=20, every_s=700, duration_s=30},
        {kind="crash", targets=["aggregator"], at_s=400, trigger="acknowledged", duration_s=1},
        {kind="crash", targets=["relay-4", "replica"], at_s=1200, disk="old", duration_s=60},
        {kind="crash", targets=["aggregator", "successor"], at_s=2400, disk="empty"},
    ]""",
]
CUSTOM_MODEL = """
import os
from torch import nn


class Square(nn.Module):
    def forward(self, inputs):
        with open(os.path.join(os.path.dirname(__file__), "pids"), "a") as stream:
            print(os.getpid(), file=stream)
        return inputs * inputs


def create_model(shape, class_count):
    linear = nn.Linear(shape[0] * shape[1] * shape[2], class_count)
    return nn.Sequential(nn.Flatten(), Square(), linear)
"""
PLUGIN_KEYS = {
    "Strategy": "strategy.factory",
    "Algorithm": "training.algorithm_factory",
    "Codec": "training.update_codec_factory",
    "Admission": "admission.factory",
    "Selector": "training.selector_factory",
    "Successor": "round.successor_factory",
    "Blocking": "training.selector_factory",
    "Failing": "admission.factory",
}
PLUGINS = """
import math
import os
import time

import numpy as np


def record_call(name):
    with open(os.path.join(os.path.dirname(__file__), "calls"), "a") as stream:
        stream.write(f"{os.getpid()} {name}\\n")


record_call("module")


class Strategy:
    def create_state(self, parameters):
        return {"count": np.zeros(1)}

    def update_parameters(self, parameters, mean_change, state, summary):
        record_call("Strategy")
        state = {"count": state["count"] + 1}
        rate = 1 / state["count"][0]
        return {name: value + rate * mean_change[name] for name, value in parameters.items()}, state

    def get_weight(self, clip_count, staleness, relay):
        return clip_count / (1 + relay)


class Algorithm:
    def create_broadcast(self, parameters):
        return {"scale": np.ones(1, np.float32)}

    def correct_change(self, change, context):
        return {name: value * context.broadcast["scale"][0] for name, value in change.items()}

    def update_broadcast(self, broadcast, mean_extras, summary):
        record_call("Algorithm")
        return {"scale": 0.9 * broadcast["scale"]}


class Codec:
    def count_bytes(self, shape):
        return 2 * math.prod(shape)

    def encode_tensor(self, tensor):
        return tensor.astype(np.float16).tobytes()

    def decode_tensor(self, data, shape):
        record_call("Codec")
        return np.frombuffer(data, np.float16).reshape(shape)


class Admission:
    def get_priority(self, option):
        record_call("Admission")
        return -option.relay


class Selector:
    def get_priority(self, option):
        record_call("Selector")
        return option.random_value * option.sensor


class Successor:
    def get_priority(self, option):
        record_call("Successor")
        return option.wait_s - option.duration_s


class Blocking:
    def get_priority(self, option):
        record_call("Blocking")
        time.sleep(3600)


class Failing:
    def get_priority(self, option):
        return 1 / 0
"""


class JobRunner:
    def __init__(self, executor, directory):
        self.executor, self._directory, self._job_count = executor, directory, 0

    def run_jobs(self, *variants, **options):
        """Run the jobs at once, and return their summaries."""
        tasks = [self.start_job(overrides, **options) for overrides in variants]
        results = self.wait_for_results(tasks)
        assert [result.outcome for result in results] == ["completed"] * len(tasks), results
        return [Run(Path(task.directory)).summary for task in tasks]

    def start_job(
        self, overrides, hosts_key="shared", hang_timeout_s=60, invalid_disk=None, has_pool=False
    ):
        self._job_count += 1
        directory = self._directory / str(self._job_count)
        directory.mkdir()
        initialize_run_directory(directory, load_scenario(overrides), {})
        if invalid_disk:  # Its host cannot open that node's file.
            (directory / "nodes" / invalid_disk / "node.store").mkdir(parents=True)
        task = Task(
            kind="job",
            directory=str(directory),
            cache_directory=str(self._directory / "cache"),
            hang_timeout_s=hang_timeout_s,
            size=JobSize(40, 6, 4000, HOST_COUNT, runs_user_code=has_pool),
            hosts_key=hosts_key,
        )
        self.executor.start_task(task)
        return task

    def wait_for_results(self, tasks):
        results = {}
        while not results.keys() >= set(tasks):
            results |= {result.task: result for result in self.executor.wait_for_results(0.1)}
        return [results[task] for task in tasks]

    def wait_for_hosts(self, task):
        """Return the processes of a running job, once it has committed a version."""
        while not (status := Run(Path(task.directory)).status or {}).get("version"):
            assert not self.executor.wait_for_results(0.05)
        hosts = [psutil.Process(entry["pid"]) for entry in status["processes"]]
        return psutil.Process(status["coordinator_pid"]), hosts

    def list_hosts(self):
        """The dispatcher is the only one of their siblings that has children."""
        parents = psutil.Process(self.executor._server.pid).children()
        return {host for parent in parents for host in parent.children() if not host.children()}


@pytest.fixture
def runner(tmp_path):
    with contextlib.closing(LocalExecutor()) as executor:
        yield JobRunner(executor, tmp_path)


def load_scenario(overrides):
    return orbitsplit.load_scenario(TINY_SCENARIO_PATH, overrides)


def run_separate_job(overrides, directory):
    run = orbitsplit.run_job(load_scenario(overrides), directory, process_limit=1, report=False)
    return run.summary["final_digest"]


def test_jobs_on_shared_hosts_give_the_digests_of_separate_ones(runner, tmp_path):
    variants = (
        [],
        ["seed=2", "mobility.mobile_fraction=0.5", "mobility.mean_dwell_s=200"],
        ["model.cut=2", "constellation.plane_count=4", "training.learning_rate=0.01"],
        ["seed=3", 'faults=[{kind="pause", targets=["relay-1"], at_s=10, duration_s=200}]'],
        ["links.always_connected=true", "training.activation_bits=8", "training.batch_size=64"],
    )
    summaries = runner.run_jobs(*variants)
    assert len(runner.list_hosts()) == HOST_COUNT
    for index, (overrides, summary) in enumerate(zip(variants, summaries, strict=True)):
        assert summary["final_digest"] == run_separate_job(overrides, tmp_path / f"alone-{index}")
        assert (summary["process_count"], summary["unplanned_faults"]) == (HOST_COUNT, [])
        assert orbitsplit.verify_run(tmp_path / str(index + 1)).passed


def test_crashes_on_shared_hosts_give_the_history_of_one_process(runner, tmp_path):
    variants = [[*CRASH_SETTINGS, f"seed={seed}"] for seed in (1, 2, 3)]
    summaries = runner.run_jobs(*variants)
    assert len(runner.list_hosts()) == HOST_COUNT
    for index, (overrides, summary) in enumerate(zip(variants, summaries, strict=True)):
        directory, expected_directory = tmp_path / str(index + 1), tmp_path / f"alone-{index}"
        assert summary["final_digest"] == run_separate_job(overrides, expected_directory)
        assert export_history(directory) == export_history(expected_directory)
        assert summary["unplanned_faults"] == []
        assert orbitsplit.verify_run(directory).passed


def test_jobs_at_different_times_keep_their_own_blocks_and_forced_moves(tmp_path):
    world = build_world(load_scenario(["mobility.mobile_fraction=0.5"]), tmp_path)
    write_assignment(
        path := tmp_path / "job", Assignment(world, place_nodes(world, 8), path), False
    )
    reader = AssignmentReader()
    early, late = (reader.read_assignment(path, None).world for _ in range(2))
    contact_block, attachment = (
        early.plan.blocks.get_block(9),
        early.mobility.get_attachment(0, 10**9),
    )
    attachment_block = early.mobility._blocks.get_block(10**10)
    late.mobility.force_moves([0], 10**9)
    for index in range(10, 30):
        late.plan.blocks.get_block(index)
        late.mobility.list_attached(0, index * 10**10)
    assert early.plan.blocks.get_block(9) is contact_block
    assert early.mobility._blocks.get_block(10**10) is attachment_block
    assert early.mobility.get_attachment(0, 10**9) == attachment
    assert late.mobility.get_attachment(0, 10**9) != attachment
    assert early.partition is late.partition


def test_jobs_share_only_their_equal_sections(tmp_path):
    reader, scenarios = AssignmentReader(), []
    for learning_rate in (0.01, 0.02):
        world = build_world(load_scenario([f"training.learning_rate={learning_rate}"]), tmp_path)
        path = tmp_path / f"job-{learning_rate}"
        write_assignment(path, Assignment(world, place_nodes(world, 8), path), False)
        scenarios.append(reader.read_assignment(path, None).world.scenario)
        assert scenarios[-1] == world.scenario
    assert scenarios[0].fleet is scenarios[1].fleet


def test_hosts_keep_no_descriptor_of_an_earlier_job(runner):
    descriptor_counts = []
    for _ in range(3 * JOBS_PER_COLLECTION):  # the first period fills the caches
        runner.run_jobs(["stop.max_versions=1"])
        descriptor_counts.append(sum(host.num_fds() for host in runner.list_hosts()))
    second, third = (
        descriptor_counts[JOBS_PER_COLLECTION:-JOBS_PER_COLLECTION],
        descriptor_counts[-JOBS_PER_COLLECTION:],
    )
    assert all(later <= earlier for earlier, later in zip(second, third, strict=True))


def test_exception_in_a_host_does_not_disturb_another_job(runner, tmp_path):
    failing_task = runner.start_job([], invalid_disk="relay-0")
    tasks = [failing_task, runner.start_job([])]
    runner.wait_for_results(tasks)
    failed, finished = (Run(Path(task.directory)).summary for task in tasks)
    assert "node.store: Is a directory" in failed["reason"]
    assert finished["unplanned_faults"] == []
    assert finished["final_digest"] == run_separate_job([], tmp_path / "alone")


def test_failure_of_one_job_does_not_disturb_another(runner, tmp_path):
    failed, finished = runner.run_jobs(["training.learning_rate=1e30"], [])
    assert "training diverged" in failed["reason"]
    assert finished["final_digest"] == run_separate_job([], tmp_path / "alone")


def test_diverged_replay_leaves_the_shared_hosts_running(runner):
    runner.wait_for_results([task := runner.start_job([])])
    hosts, directory = runner.list_hosts(), Path(task.directory)
    (directory / "summary.json").unlink()
    write_scenario(directory, load_scenario(["training.learning_rate=0.01"]))
    runner.executor.start_task(task := replace(task, resume=True))
    (result,) = runner.wait_for_results([task])
    assert result.outcome == "lost"
    assert "did not reproduce version 1" in result.reason
    assert len(hosts) >= HOST_COUNT
    assert runner.list_hosts() == hosts


def test_user_code_never_runs_on_shared_workers(runner, tmp_path):
    (tmp_path / "policy.py").write_text("class Policy:\n    get_priority = id\n")
    runner.run_jobs([])
    task = runner.start_job([f"admission.factory='{tmp_path}/policy.py:Policy'"])
    (result,) = runner.wait_for_results([task])
    assert (result.outcome, Run(Path(task.directory)).summary) == ("lost", None)
    assert "cannot run on hosts that other jobs share" in result.reason


def write_plugins(directory, *class_names):
    (directory / "plugins.py").write_text(PLUGINS)
    return [f"{PLUGIN_KEYS[name]}='{directory}/plugins.py:{name}'" for name in class_names]


def test_plugins_run_only_in_their_jobs_own_processes(runner, tmp_path):
    variants = [write_plugins(tmp_path, name) for name in ("Strategy", "Algorithm", "Codec")]
    variants.append(write_plugins(tmp_path, "Admission", "Selector", "Successor"))
    variants.append([*write_plugins(tmp_path, *PLUGIN_KEYS)[:6], *CRASH_SETTINGS[::2]])
    summaries = runner.run_jobs(*variants, has_pool=True)
    standing = psutil.Process(runner.executor._server.pid).children(recursive=True)
    calls = [line.split() for line in (tmp_path / "calls").read_text().splitlines()]
    assert len(standing) > HOST_COUNT
    assert not {int(pid) for pid, _ in calls} & {process.pid for process in standing}
    assert {name for _, name in calls} >= {"module", *PLUGIN_KEYS.keys() - {"Blocking", "Failing"}}
    for index, (overrides, summary) in enumerate(zip(variants, summaries, strict=True)):
        directory, expected_directory = tmp_path / str(index + 1), tmp_path / f"alone-{index}"
        assert summary["final_digest"] == run_separate_job(overrides, expected_directory)
        assert export_history(directory) == export_history(expected_directory)


def test_failing_policy_gives_the_reason_of_a_separate_job(runner, tmp_path):
    overrides = write_plugins(tmp_path, "Failing")
    (summary,) = runner.run_jobs(overrides, has_pool=True)
    assert re.match(r"Failing.get_priority\(Admission.*ZeroDivisionError", summary["reason"])


def test_blocked_policy_and_its_kill_disturb_no_other_job(runner, tmp_path):
    blocked = runner.start_job(write_plugins(tmp_path, "Blocking"), has_pool=True)
    while "Blocking" not in (path.read_text() if (path := tmp_path / "calls").exists() else ""):
        assert not runner.executor.wait_for_results(0.05)
    overrides = write_plugins(tmp_path, "Selector")
    (summary,) = runner.run_jobs(overrides, has_pool=True)
    assert summary["final_digest"] == run_separate_job(overrides, tmp_path / "alone")
    _, hosts = runner.wait_for_hosts(runner.start_job(["stop.max_versions=5000"]))
    os.kill(runner.executor._running[blocked].pid, signal.SIGKILL)
    assert runner.wait_for_results([blocked])[0].outcome == "lost"
    assert all(map(is_alive, hosts))
    open_paths = [Path(file.path) for host in hosts for file in host.open_files()]
    assert not [path for path in open_paths if path.is_relative_to(blocked.directory)]


def write_custom_model(directory):
    (directory / "model.py").write_text(CUSTOM_MODEL)
    return [f"model.factory='{directory}/model.py:create_model'", "model.cut=1"]


def test_custom_layers_run_only_in_their_jobs_own_processes(runner, tmp_path):
    overrides = write_custom_model(tmp_path)
    summaries = runner.run_jobs(overrides, [*overrides, "seed=2"], has_pool=True)
    assert len(runner.list_hosts()) == HOST_COUNT + 1  # the dispatcher, which forked no worker
    standing = psutil.Process(runner.executor._server.pid).children(recursive=True)
    pids = set(map(int, (tmp_path / "pids").read_text().split()))
    assert not pids & {process.pid for process in standing}
    assert summaries[0]["final_digest"] == run_separate_job(overrides, tmp_path / "alone")


@pytest.mark.parametrize("event", ["cancellation", "dispatcher_death"])
def test_standing_hosts_never_wait_for_a_jobs_own_pool(runner, tmp_path, event):
    overrides = write_custom_model(tmp_path)
    task = runner.start_job([*overrides, "stop.max_versions=5000"], has_pool=True)
    coordinator, hosts = runner.wait_for_hosts(task)
    if event == "cancellation":
        runner.executor.cancel_task(task)
    else:
        (dispatcher,) = [child for child in coordinator.children() if child.children()]
        dispatcher.kill()
    (result,) = runner.wait_for_results([task])
    assert result.outcome == ("failed" if event == "cancellation" else "lost")
    assert all(map(is_alive, hosts))
    (summary,) = runner.run_jobs(overrides, has_pool=True)
    assert summary["final_digest"] == run_separate_job(overrides, tmp_path / "alone")


def test_hosts_keep_an_idle_scheduling_policy(runner):
    os.sched_setscheduler(runner.executor._server.pid, os.SCHED_IDLE, os.sched_param(0))
    runner.run_jobs(["stop.max_versions=1"])
    assert {os.sched_getscheduler(host.pid) for host in runner.list_hosts()} == {os.SCHED_IDLE}


def test_hang_timeout_may_exceed_the_range_of_poll(runner):
    overrides = ["runtime.hang_timeout_s=1e7", "runtime.checkpoint_interval_s=0.001"]
    (summary,) = runner.run_jobs(overrides, hang_timeout_s=1e7)
    assert summary["checkpoint_count"] > 0


def test_idle_hosts_exit_before_other_ones_start(runner):
    runner.run_jobs([])
    hosts = runner.list_hosts()
    runner.executor.wait_for_results(0)
    runner.run_jobs([], hosts_key="other")
    assert len(hosts) == HOST_COUNT
    assert not any(map(is_alive, hosts))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["host", "parent", "server"])
def test_signal_loses_the_jobs_and_leaves_no_process(runner, tmp_path, victim, signal_number):
    tasks = [runner.start_job(["stop.max_versions=5000"], hang_timeout_s=2) for _ in range(2)]
    coordinator, hosts = runner.wait_for_hosts(tasks[0])
    victims = {
        "host": hosts[0],
        "parent": hosts[0].parent(),
        "server": coordinator.parent(),
    }
    victims[victim].send_signal(signal_number)
    assert [result.outcome for result in runner.wait_for_results(tasks)] == ["lost", "lost"]
    assert not any(map(is_alive, [coordinator, *hosts]))
    assert runner.run_jobs([])[0]["final_digest"] == run_separate_job([], tmp_path / "alone")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("is_host_stopped", [False, True])
def test_lost_coordinator_takes_only_hosts_that_keep_its_files(
    runner, tmp_path, signal_number, is_host_stopped
):
    timeout_s = 60 if signal_number == signal.SIGKILL else 2
    tasks = [runner.start_job(["stop.max_versions=5000"], hang_timeout_s=timeout_s) for _ in "ab"]
    coordinator, hosts = runner.wait_for_hosts(tasks[0])
    if is_host_stopped:
        hosts[0].suspend()
    coordinator.send_signal(signal_number)
    assert runner.wait_for_results(tasks[:1])[0].outcome == "lost"
    assert {is_alive(host) for host in hosts} == {not is_host_stopped}
    assert runner.run_jobs([])[0]["final_digest"] == run_separate_job([], tmp_path / "alone")
    assert (tasks[1] in runner.executor._running) == (not is_host_stopped)


def test_job_that_starts_after_its_hosts_directory_is_removed_is_lost(tmp_path, monkeypatch):
    (temporary_directory := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    with contextlib.closing(LocalExecutor()) as executor:
        runner = JobRunner(executor, tmp_path)
        (expected,) = runner.run_jobs([])
        shutil.rmtree(*temporary_directory.iterdir())
        (result,) = runner.wait_for_results([task := runner.start_job([])])
        assert (result.outcome, Run(Path(task.directory)).summary) == ("lost", None)
        assert runner.run_jobs([])[0]["final_digest"] == expected["final_digest"]


@pytest.mark.parametrize("is_server_stopped", [False, True])
def test_killed_launcher_leaves_no_process_and_no_socket(tmp_path, monkeypatch, is_server_stopped):
    (temporary_directory := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    path = tmp_path / "sweep.toml"
    path.write_text(f"base = '{TINY_SCENARIO_PATH}'\ngrid.seed = [1, 2]\nstop.max_versions = 5000")
    command = [sys.executable, "-m", "orbitsplit", "sweep", path, f"--output={tmp_path}/out"]
    with subprocess.Popen([*command, "--processes=16"]) as launcher:
        while not (Run(tmp_path / "out/jobs/seed-1").status or {}).get("version"):
            assert launcher.poll() is None
            time.sleep(0.05)
        (server,) = psutil.Process(launcher.pid).children()
        processes = [server, *server.children(recursive=True)]
        if is_server_stopped:
            server.suspend()
        launcher.kill()
    deadline_s = time.monotonic() + EXIT_TIMEOUT_S
    while (survivors := list(filter(is_alive, processes))) and time.monotonic() < deadline_s:
        time.sleep(0.05)
    if survivors:
        server.kill()
    assert (survivors, list(temporary_directory.iterdir())) == ([], [])


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["host", "parent", "server"])
def test_signal_between_two_jobs_leaves_no_process_and_no_hang(runner, victim, signal_number):
    expected_digest = runner.run_jobs([])[0]["final_digest"]
    host = min(runner.list_hosts(), key=lambda process: process.pid)
    server = host.parent().parent()
    processes = [server, *server.children(recursive=True)]
    {"host": host, "parent": host.parent(), "server": server}[victim].send_signal(signal_number)
    task = runner.start_job([], hang_timeout_s=2)
    (result,) = runner.wait_for_results([task])
    if result.outcome != "lost":  # The server can notice a death before the job starts.
        assert Run(Path(task.directory)).summary["final_digest"] == expected_digest
    assert runner.run_jobs([])[0]["final_digest"] == expected_digest
    runner.executor.close()
    assert not psutil.wait_procs(filter(is_alive, processes), timeout=60)[1]


@pytest.mark.parametrize(
    "grid",
    [
        '"data.synthetic.noise_level" = [0.2, 0.5]',
        '"data.standardize" = [true, false]',
        '"training.batch_size" = [4, 16]',
        '"training.scheme" = ["splitfed_v2", "central"]',
        '"strategy.factory" = ["first.py:Strategy", "second.py:Strategy"]',
    ],
    ids=["data", "standardization", "batch_size", "scheme", "strategy"],
)
def test_jobs_of_a_sweep_inherit_no_setting_from_each_other(tmp_path, grid):
    source = (REPOSITORY_DIRECTORY / "examples/strategy.py").read_text()
    for name, learning_rate in (("first", 0.01), ("second", 0.02)):
        (tmp_path / f"{name}.py").write_text(
            f"{source}\nStrategy = lambda: FedAdagrad(learning_rate={learning_rate})\n"
        )
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO_PATH}"\n[grid]\n{grid}\n')
    digests, expected_digests = (
        [
            job.summary["final_digest"]
            for job in orbitsplit.run_sweep(
                path, tmp_path / name, process_limit=process_limit, report=False
            ).jobs
        ]
        for name, process_limit in (("shared", None), ("separate", 2))
    )
    assert digests == expected_digests
    assert len(set(digests)) == 2


def test_jobs_of_one_process_share_a_pool_and_give_their_own_results(tmp_path):
    def record_workers(jobs):
        for job in jobs:
            status = Run(job.directory).status if job.state == "running" else None
            with contextlib.suppress(psutil.Error):
                if status and status.get("version") and not killed_workers:
                    siblings = psutil.Process(status["coordinator_pid"]).parent().children()
                    children = [child for sibling in siblings for child in sibling.children()]
                    killed_workers.extend(
                        worker for child in children for worker in child.children()
                    )
                    for worker in killed_workers:
                        worker.kill()

    killed_workers, path = [], tmp_path / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO_PATH}"\ngrid.seed = [1, 2]\n')
    overrides = [*CRASH_SETTINGS, "stop.max_versions=40", "runtime.checkpoint_interval_s=0.5"]
    sweep = orbitsplit.run_sweep(
        path,
        tmp_path / "sweep",
        overrides=overrides,
        process_limit=1,
        report=False,
        progress_callback=record_workers,
    )
    assert killed_workers
    assert sweep.verdict.passed
    for seed, job in enumerate(sweep.jobs, 1):
        directory = tmp_path / f"alone-{seed}"
        expected_digest = run_separate_job([*overrides, f"seed={seed}"], directory)
        assert (job.summary["final_digest"], job.restart_reasons) == (expected_digest, [])
        assert export_history(job.directory) == export_history(directory)


@pytest.mark.parametrize("process_limit", [1, 16])
def test_large_and_small_models_share_one_set_of_hosts(tmp_path, monkeypatch, process_limit):
    def start_task(executor, task, start=LocalExecutor.start_task):
        tasks.append(task)
        start(executor, task)

    tasks, path = [], tmp_path / "sweep.toml"
    selector = write_plugins(tmp_path, "Selector")[0]
    path.write_text(
        f'base = "{TINY_SCENARIO_PATH}"\nstop.max_versions = 2\n[variants.small]\n'
        f"[variants.own_pool]\n{selector}\n[variants.large]\nmodel.hidden_units = [4096]\n"
    )
    monkeypatch.setattr(LocalExecutor, "start_task", start_task)
    sweep = orbitsplit.run_sweep(
        path, tmp_path / "sweep", process_limit=process_limit, report=False
    )
    keys = [task.hosts_key for task in tasks if task.kind == "job" and task.hosts_key]
    assert keys == keys[:1] * (2 if process_limit == 1 else 3)
    assert [job.size.shares_blobs for job in sweep.jobs] == [False, False, True]
    for job in sweep.jobs:
        alone = orbitsplit.run_job(job.scenario, tmp_path / job.name, process_limit=1, report=False)
        assert job.summary["final_digest"] == alone.summary["final_digest"]


def test_every_kind_of_input_file_reaches_standing_hosts(runner, tmp_path):
    scenario = load_scenario([])
    build_world(scenario).plan.export_contacts(tmp_path / "plan.csv", "csv", 4 * 3600 * SECOND_US)
    elements = build_orbits(scenario.constellation).elements
    lines = [
        fix_checksum(f"{line[:2]}{number:05d}{line[7:]}")
        for number, element in enumerate(elements, 1)
        for line in export_tle(element.create_propagator())
    ]
    (tmp_path / "orbits.tle").write_text("\n".join(lines))
    (tmp_path / "trace.csv").write_text("time_s,sensor,relay\n20,0,1\n500,9,0\n")
    (tmp_path / "path.csv").write_text(
        "time_s,relay,latitude_deg,longitude_deg\n0,0,35,20\n2000,0,36,22\n"
    )
    runner.run_jobs([])
    variants = (
        ["constellation.kind=tle", f"constellation.path='{tmp_path}/orbits.tle'"],
        [
            "constellation.kind=contact_plan",
            "constellation.format=csv",
            f"constellation.path='{tmp_path}/plan.csv'",
        ],
        [
            f"mobility.trace_path='{tmp_path}/trace.csv'",
            f"fleet.trajectory_path='{tmp_path}/path.csv'",
        ],
    )
    for index, summary in enumerate(runner.run_jobs(*variants)):
        assert summary["final_digest"] == run_separate_job(
            variants[index], tmp_path / f"alone-{index}"
        )


def test_flags_that_vanish_during_their_check_show_no_open_host(tmp_path, monkeypatch):
    """The fork server deletes the directory of lost hosts while their jobs close."""
    monkeypatch.setattr(Path, "exists", lambda _: True)
    assert not has_open_host(tmp_path / "deleted")
