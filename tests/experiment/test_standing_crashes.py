"""What a scenario's crash kills on hosts that several jobs share."""

import contextlib
import gc
import json
import os
import signal
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH, export_history
from tests.cluster.loopback import wait_until

import orbitsplit
from orbitsplit.backends import host_migration
from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.backends.socket_directory import SocketDirectory
from orbitsplit.backends.standing_hosts import StandingSettings, run_standing_hosts
from orbitsplit.backends.workers.sizing import PoolSize
from orbitsplit.data.datasets import load_dataset
from orbitsplit.errors import HostsLostError
from orbitsplit.experiment.job.coordinator import execute_job
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.run import Run
from orbitsplit.simulation.drivers import Driver

HOST_COUNT = 52
FAULTS = {
    "timed": '{kind="crash", targets=["relay-1"], at_s=700, duration_s=100}',
    "drawn": '{kind="crash", targets=["relays"], count=1, at_s=700, trigger="acknowledged", '
    "duration_s=100}",
    "role": '{kind="crash", targets=["aggregator"], trigger="version_published", duration_s=100}',
}


def load_scenario(*overrides):
    return orbitsplit.load_scenario(TINY_SCENARIO_PATH, overrides)


def append_record(path, **fields):
    with path.open("a") as stream:
        stream.write(json.dumps(fields) + "\n")


def read_records(path):
    return [SimpleNamespace(**json.loads(line)) for line in path.read_text().splitlines()]


def run_shared_job(scenario, directory, hosts_directory):
    directory.mkdir()
    initialize_run_directory(directory, scenario, {})
    return execute_job(
        scenario,
        directory,
        choose_process_limit=lambda _: HOST_COUNT,
        resume=False,
        cache_directory=directory.parent / "cache",
        hosts_directory=hosts_directory,
    )


@contextlib.contextmanager
def start_shared_hosts(tmp_path):
    """Yield the directory of forked hosts that serve a long job, and that job."""
    scenario = load_scenario("stop.max_versions=5000", "seed=2")
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(contextlib.closing(SocketDirectory())).path
        settings = StandingSettings(directory, HOST_COUNT, PoolSize(2, False))
        for main in (
            partial(run_standing_hosts, settings, load_dataset(scenario)),
            partial(run_shared_job, scenario, tmp_path / "neighbor", directory),
        ):
            pid, stream = fork_child(lambda _, main=main: main())
            stack.enter_context(stream)
            stack.callback(kill_child, pid)
        wait_until(lambda: get_status(tmp_path / "neighbor").get("version"))
        yield directory, tmp_path / "neighbor"


def get_status(directory):
    return Run(directory).status or {}


def list_host_pids(directory):
    return [entry["pid"] for entry in get_status(directory)["processes"]]


def wait_for_next_versions(directory):
    version = get_status(directory)["version"]
    wait_until(lambda: get_status(directory)["version"] > version + 1)


@pytest.mark.parametrize("fault", FAULTS)
def test_crash_kills_the_process_that_ran_the_victim_and_no_other_node(
    tmp_path, monkeypatch, fault
):
    directory, run_slot = tmp_path / "crashed", Driver.run_slot
    close_descriptors = host_migration.close_descriptors

    def record_slot(driver, now_us, horizon):
        if driver._storage._run_directory == directory:
            name = driver.context.environment.node_table.format_name(driver.node)
            append_record(tmp_path / "slots", name=name, boot_us=driver._boot_us, pid=os.getpid())
        return run_slot(driver, now_us, horizon)

    def record_nodes(*arguments):
        drivers = [item for item in gc.get_objects() if isinstance(item, Driver)]
        directories = [str(driver._storage._run_directory) for driver in drivers]
        append_record(tmp_path / "nodes", directories=directories)
        close_descriptors(*arguments)

    def record_kill(pid, signal_number):
        targets = [str(path.readlink()) for path in Path(f"/proc/{pid}/fd").iterdir()]
        append_record(tmp_path / "kills", pid=pid, signal_number=signal_number, targets=targets)
        os.kill(pid, signal_number)

    monkeypatch.setattr(Driver, "run_slot", record_slot)
    monkeypatch.setattr(host_migration, "close_descriptors", record_nodes)
    monkeypatch.setattr(host_migration, "os", SimpleNamespace(**vars(os) | {"kill": record_kill}))
    scenario = load_scenario(f"faults=[{FAULTS[fault]}]", "stop.max_versions=6")
    with start_shared_hosts(tmp_path) as (hosts_directory, neighbor):
        former_pids = list_host_pids(neighbor)
        summary = run_shared_job(scenario, directory, hosts_directory)
        wait_for_next_versions(neighbor)
        current_pids = list_host_pids(neighbor)
        assert all(map(psutil.pid_exists, current_pids))
        (kill,) = read_records(tmp_path / "kills")
        assert (kill.signal_number, psutil.pid_exists(kill.pid)) == (signal.SIGKILL, False)
    assert set(former_pids) - set(current_pids) == {kill.pid}
    slots = read_records(tmp_path / "slots")
    (victim,) = {slot.name for slot in slots if slot.boot_us}
    assert {slot.pid for slot in slots if slot.name == victim and not slot.boot_us} == {kill.pid}
    assert {slot.name for slot in slots if slot.pid == kill.pid} == {victim}
    assert {slot.pid for slot in slots if slot.boot_us} == set(current_pids) - set(former_pids)
    assert read_records(tmp_path / "nodes")[0].directories == [str(directory)]
    own_targets = [target for target in kill.targets if target.startswith(f"{directory}/")]
    assert f"{directory}/nodes/{victim}/node.store" in own_targets
    assert len(kill.targets) == len(own_targets) + 4  # the standard streams and the successor
    monkeypatch.undo()
    expected = orbitsplit.run_job(scenario, tmp_path / "alone", process_limit=1, report=False)
    assert summary["final_digest"] == expected.summary["final_digest"]
    assert export_history(directory) == export_history(tmp_path / "alone")


def test_crash_without_a_successor_loses_only_its_own_job(tmp_path, monkeypatch):
    def refuse_fork():
        raise BlockingIOError

    monkeypatch.setattr(host_migration, "os", SimpleNamespace(**vars(os) | {"fork": refuse_fork}))
    with start_shared_hosts(tmp_path) as (hosts_directory, neighbor):
        former_pids = list_host_pids(neighbor)
        with pytest.raises(HostsLostError):
            scenario = load_scenario(f"faults=[{FAULTS['timed']}]")
            run_shared_job(scenario, tmp_path / "crashed", hosts_directory)
        wait_for_next_versions(neighbor)
        assert list_host_pids(neighbor) == former_pids


def test_unplanned_death_of_a_successor_ends_all_hosts(tmp_path):
    with start_shared_hosts(tmp_path) as (hosts_directory, neighbor):
        former_pids = list_host_pids(neighbor)
        scenario = load_scenario(f"faults=[{FAULTS['timed']}]")
        run_shared_job(scenario, tmp_path / "crashed", hosts_directory)
        wait_for_next_versions(neighbor)
        (successor_pid,) = set(list_host_pids(neighbor)) - set(former_pids)
        parent = (successor := psutil.Process(successor_pid)).parent()
        successor.kill()
        wait_until(lambda: parent.status() == psutil.STATUS_ZOMBIE)
