"""What a job has synced when it advances its watermark and when it writes its summary."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.records import events
from orbitsplit.records.log import decode_rows, encode_frame, read_rows

TINY_SCENARIO_PATH = Path(__file__).resolve().parents[1] / "scenarios" / "tiny.toml"
# Prints each file's size and synced size whenever the job replaces watermark.json or summary.json.
TRACED_JOB = """
import json, os, sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.experiment.job import durability
from orbitsplit.experiment.job.coordinator import execute_job
from orbitsplit.experiment.job.output_directory import write_scenario
from orbitsplit.records.sync_queue import SyncQueue

directory, synced_sizes, fsync, replace = Path(sys.argv[2]), {}, os.fsync, Path.replace

def trace_fsync(descriptor):
    status = os.fstat(descriptor)
    synced_sizes[status.st_ino] = status.st_size
    fsync(descriptor)

def trace_start(queue, descriptor, start_sync=SyncQueue.start_sync):
    status, sync = os.fstat(descriptor), start_sync(queue, descriptor)
    sync.status = status
    return sync

def trace_wait(queue, syncs, wait_for_syncs=SyncQueue.wait_for_syncs):
    wait_for_syncs(queue, syncs)
    synced_sizes.update((sync.status.st_ino, sync.status.st_size) for sync in syncs)

def trace_replace(source, target):
    if target.name in ("watermark.json", "summary.json"):
        sizes = {
            str(path.relative_to(directory)): (path.stat().st_size, synced_sizes.get(path.stat().st_ino))
            for path in directory.rglob("[!.]*")
            if path.is_file() and "nodes" not in path.parts
        }
        print(json.dumps([target.name, json.loads(source.read_bytes()), sizes]), flush=True)
    return replace(source, target)

os.fsync, Path.replace = trace_fsync, trace_replace
SyncQueue.start_sync, SyncQueue.wait_for_syncs = trace_start, trace_wait
durability.MIN_SYNC_INTERVAL_S = durability.SYNC_INTERVAL_FACTOR = 0
write_scenario(directory, scenario := load_scenario(sys.argv[1], ["record.payloads=true"]))
execute_job(
    scenario, directory,
    choose_process_limit=lambda world: 1, resume=False, cache_directory=None,
)
"""


def test_watermark_and_summary_follow_the_syncs_of_what_they_cover(tmp_path):
    command = [sys.executable, "-c", TRACED_JOB, TINY_SCENARIO_PATH, tmp_path]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    *watermarks, (last_name, _, final_sizes) = map(json.loads, lines)
    assert last_name == "summary.json"
    assert {"contacts.csv", "metrics.csv", "history/relay-0.log"} <= final_sizes.keys()
    assert [name for name, (size, synced) in final_sizes.items() if size != synced] == []
    assert "watermark.json" not in final_sizes
    assert len(watermarks) > 4
    for _, watermark, sizes in watermarks:
        for name in filter(lambda name: name.endswith(".log"), final_sizes):
            byte_count = watermark["byte_counts"].get(name, 0)
            assert byte_count == 0 or sizes[name][1] >= byte_count
            synced_count = len(list(read_prefix(tmp_path / name, byte_count)))
            later_rows = list(read_rows(tmp_path / name))[synced_count:]
            older_types = {type(row) for row in later_rows if row.time_us < watermark["time_us"]}
            assert older_types <= {events.SensorMoved, events.StepAbandoned}, name


def read_prefix(path, byte_count):
    return decode_rows(path, path.read_bytes()[:byte_count])


ROWS = [events.ReaderAdopted(number, number, b"\1" * 32) for number in range(4)]
FRAMES = [encode_frame([row]) for row in ROWS]


@pytest.fixture
def log_path(tmp_path):
    """Return a log whose first two frames are under the watermark."""
    path = tmp_path / "history" / "reader.log"
    path.parent.mkdir()
    path.write_bytes(b"".join(FRAMES[:2]))
    LogSyncer(tmp_path, 5)
    return path


def test_zeroed_frame_beyond_the_watermark_ends_the_log(tmp_path, log_path):
    log_path.write_bytes(b"".join([*FRAMES[:2], bytes(len(FRAMES[2])), FRAMES[3]]))
    LogSyncer(tmp_path, 9)
    assert list(read_rows(log_path)) == ROWS[:2]
    assert list(read_rows(tmp_path / "events.log")) == [events.LogsInterrupted(9, 5, True)]


def test_zeroed_frame_under_the_watermark_is_an_error(tmp_path, log_path):
    log_path.write_bytes(b"".join([bytes(len(FRAMES[0])), *FRAMES[1:]]))
    with pytest.raises(InputError, match="byte 0 fails its CRC-32"):
        LogSyncer(tmp_path, 9)
