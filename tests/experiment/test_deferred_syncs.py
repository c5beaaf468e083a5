"""A standing host serves other jobs during a sync, and holds back what depends on it."""

import subprocess
import sys

from benchmarks.campaigns.harness import TINY_SCENARIO_PATH

import orbitsplit

# Each sync counts as running at its first poll. A host fails the job if it breaks the order.
TRACED_JOB = """
import os, signal, sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.backends.frames import EnvelopeBatch, Report
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.peers import Peers
from orbitsplit.backends.standing_hosts import StandingSettings, run_standing_hosts
from orbitsplit.backends.transport import Connection
from orbitsplit.backends.workers.sizing import PoolSize
from orbitsplit.data.datasets import load_dataset
from orbitsplit.experiment.job.coordinator import execute_job
from orbitsplit.experiment.job.output_directory import write_scenario
from orbitsplit.records.sync_queue import SyncQueue

scenario, directory, hosts_directory = load_scenario(sys.argv[1]), *map(Path, sys.argv[2:])
unfinished, unpolled = set(), set()

def start_sync(queue, *arguments, start=SyncQueue.start_sync, **options):
    sync = start(queue, *arguments, **options)
    unfinished.add(sync)
    unpolled.add(sync)
    return sync

def has_completed(queue, syncs, poll=SyncQueue.has_completed):
    if unpolled.isdisjoint(syncs):
        return poll(queue, syncs)
    unpolled.difference_update(syncs)
    os.eventfd_write(queue.event_descriptor, 1)
    os.write(1, b"held ")
    return False

def wait_for_syncs(queue, syncs, wait=SyncQueue.wait_for_syncs):
    wait(queue, syncs)
    unfinished.difference_update(syncs)

def send_frame(peers, host, frame, *arguments, send=Peers.send_frame):
    assert not (unfinished and isinstance(frame, EnvelopeBatch)), "a send preceded a sync"
    send(peers, host, frame, *arguments)

def send_report(connection, frame, *arguments, send=Connection.send_frame):
    if isinstance(frame, Report) and any(batch for _, _, batch in frame.batches):
        assert not unfinished, "a reported batch preceded a sync"
        os.write(1, b"reported ")
    send(connection, frame, *arguments)

def append_log(files, name, rows, append=RunFiles.append_log):
    assert not (unfinished and name.startswith("links/")), "a link log's row preceded a sync"
    append(files, name, rows)

directory.mkdir()
write_scenario(directory, scenario)
if (pid := os.fork()) == 0:
    SyncQueue.start_sync, SyncQueue.has_completed = start_sync, has_completed
    SyncQueue.wait_for_syncs = wait_for_syncs
    Peers.send_frame, RunFiles.append_log = send_frame, append_log
    Connection.send_frame = send_report
    settings = StandingSettings(hosts_directory, 16, PoolSize(2, True))
    run_standing_hosts(settings, load_dataset(scenario))
    os._exit(1)
try:
    execute_job(
        scenario, directory, choose_process_limit=lambda world: 16, resume=False,
        cache_directory=None, hosts_directory=hosts_directory,
    )
finally:
    os.kill(pid, signal.SIGKILL)
"""


def test_sends_and_link_logs_follow_their_syncs(tmp_path):
    (hosts_directory := tmp_path / "hosts").mkdir()
    command = [sys.executable, "-c", TRACED_JOB, TINY_SCENARIO_PATH, tmp_path / "run"]
    output = subprocess.check_output([*command, hosts_directory], text=True, timeout=300)
    summary = orbitsplit.load_run(tmp_path / "run").summary
    assert summary["status"] == "finished", summary["reason"]
    assert output.count("held") > 20
    assert output.count("reported") > 20
    scenario = orbitsplit.load_scenario(TINY_SCENARIO_PATH)
    expected = orbitsplit.run_job(scenario, tmp_path / "alone", process_limit=1, report=False)
    assert summary["final_digest"] == expected.summary["final_digest"]
