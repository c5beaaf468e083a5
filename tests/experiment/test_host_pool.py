"""Jobs that follow each other on the same host processes."""

import contextlib
import os
import signal
from pathlib import Path

import psutil
import pytest
from sgp4.exporter import export_tle
from sgp4.io import fix_checksum

import orbitsplit
from orbitsplit.experiment.executor import Task
from orbitsplit.experiment.local_executor import LocalExecutor
from orbitsplit.experiment.output_directory import initialize_run_directory
from orbitsplit.orbits.constellation import build_orbits
from orbitsplit.records.run import Run
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
TINY_SCENARIO_PATH = REPOSITORY_DIRECTORY / "tests" / "scenarios" / "tiny.toml"
CRASH = 'faults=[{kind="crash", targets=["aggregator"], at_s=300, disk="empty", duration_s=200}]'


class JobRunner:
    def __init__(self, executor, directory):
        self._executor, self._directory, self._job_count = executor, directory, 0

    def run_job(self, overrides, process_limit=None):
        result = self.wait_for_result(self.start_job(overrides, process_limit))
        assert result.outcome == "completed", result.reason
        assert orbitsplit.verify_run(result.task.directory).passed
        return Run(Path(result.task.directory)).summary

    def start_job(self, overrides, process_limit=None, hang_timeout_s=60):
        self._job_count += 1
        directory = self._directory / str(self._job_count)
        directory.mkdir()
        initialize_run_directory(directory, load_scenario(overrides), {})
        task = Task(
            kind="job",
            directory=str(directory),
            cache_directory=str(self._directory / "cache"),
            hang_timeout_s=hang_timeout_s,
            process_limit=process_limit,
        )
        self._executor.start_task(task)
        return task

    def wait_for_result(self, task):
        while not (results := self._executor.wait_for_results(1)):
            pass
        assert results[0].task == task
        return results[0]


@pytest.fixture
def runner(tmp_path):
    with contextlib.closing(LocalExecutor()) as executor:
        yield JobRunner(executor, tmp_path)


def load_scenario(overrides):
    return orbitsplit.load_scenario(TINY_SCENARIO_PATH, overrides)


def run_separate_job(overrides, directory):
    orbitsplit.run_job(load_scenario(overrides), directory, process_limit=1, report=False)
    return Run(directory).summary["final_digest"]


def list_idle_hosts(runner):
    coordinators = psutil.Process(runner._executor._server.pid).children()
    return {host for coordinator in coordinators for host in coordinator.children()}


def test_reused_hosts_give_the_digests_of_new_ones(runner, tmp_path):
    runner.run_job([])
    first_hosts = list_idle_hosts(runner)
    descriptor_counts = {host: host.num_fds() for host in first_hosts}
    variants = (
        ["seed=2", "mobility.mobile_fraction=0.5", "mobility.mean_dwell_s=200"],
        ["model.cut=2", "constellation.plane_count=4", "training.learning_rate=0.01"],
        ["seed=3", CRASH],
        ["links.always_connected=true", "training.activation_bits=8"],
    )
    for index, overrides in enumerate(variants):
        summary = runner.run_job(overrides)
        assert summary["final_digest"] == run_separate_job(
            overrides, tmp_path / f"separate-{index}"
        )
        assert summary["unplanned_faults"] == []
    survivors = first_hosts & list_idle_hosts(runner)
    assert len(survivors) == len(first_hosts) - 1  # all but the crashed aggregator's
    # Each mapped block of the contact plan or of the moves holds a descriptor.
    assert all(host.num_fds() <= descriptor_counts[host] + 4 for host in survivors)


@pytest.mark.parametrize(
    ("overrides", "process_limit"),
    [
        (["data.synthetic.noise_level=0.5"], None),
        (["training.batch_size=16"], None),
        ([f"strategy.factory='{REPOSITORY_DIRECTORY}/examples/strategy.py:FedAdagrad'"], None),
        (["training.scheme=central"], None),
        ([], 3),
        ([], 1),
    ],
)
def test_hosts_incompatible_with_the_next_job_are_killed(runner, overrides, process_limit):
    runner.run_job([])
    hosts = list_idle_hosts(runner)
    assert runner.run_job(overrides, process_limit)["status"] == "finished"
    assert hosts
    assert not any(host.is_running() for host in hosts)


def test_host_that_died_while_idle_is_replaced_and_listed(runner):
    runner.run_job([])
    os.kill(next(iter(list_idle_hosts(runner))).pid, signal.SIGKILL)
    summary = runner.run_job(["seed=2"])
    assert summary["status"] == "finished"
    assert len(summary["unplanned_faults"]) == 1


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["host", "coordinator", "server"])
def test_signal_between_two_jobs_leaves_no_process_and_no_hang(runner, victim, signal_number):
    overrides = ["runtime.hang_timeout_s=2"]
    expected_digest = runner.run_job(overrides, 3)["final_digest"]
    host = next(iter(list_idle_hosts(runner)))
    server = host.parent().parent()
    processes = [server, *server.children(recursive=True)]
    {"host": host, "coordinator": host.parent(), "server": server}[victim].send_signal(
        signal_number
    )
    result = runner.wait_for_result(runner.start_job(overrides, 3, hang_timeout_s=2))
    assert result.outcome in ("completed", "lost")
    assert runner.run_job(overrides, 3)["final_digest"] == expected_digest
    runner._executor.close()
    assert not psutil.wait_procs(filter(is_alive, processes), timeout=60)[1]


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def test_smaller_job_starts_only_after_the_idle_hosts_have_exited(runner):
    """The launcher counts only the new job's processes from the moment that it starts."""
    runner.run_job([])
    hosts = list_idle_hosts(runner)
    coordinator = next(iter(hosts)).parent()
    coordinator.suspend()  # as if it were building a large world
    runner.start_job([], process_limit=2)
    while not any(task.pid for task in runner._executor._running.values()):
        if runner._executor.wait_for_results(0.01):
            break
    assert not any(host.is_running() for host in hosts)


def test_coordinator_keeps_no_descriptor_of_an_earlier_job(runner):
    descriptor_counts = []
    for seed in range(8):
        runner.run_job([f"seed={seed}", "stop.max_versions=1"], 3)
        (coordinator,) = psutil.Process(runner._executor._server.pid).children()
        descriptor_counts.append(coordinator.num_fds())
    assert max(descriptor_counts[2:]) <= descriptor_counts[1]


def test_every_kind_of_input_file_reaches_reused_hosts(runner, tmp_path):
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
    runner.run_job([])
    hosts = list_idle_hosts(runner)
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
    for index, overrides in enumerate(variants):
        expected_digest = run_separate_job(overrides, tmp_path / f"separate-{index}")
        assert runner.run_job(overrides)["final_digest"] == expected_digest
    assert list_idle_hosts(runner) == hosts
