"""A host's descriptors and temporary files are bounded, and no lack of them changes a result."""

import resource
import subprocess
import sys

import orbitsplit

SCENARIO = """
fleet.sensors_per_relay = 2
fleet.regions = [
  { name = "north", latitude_deg = 30, longitude_deg = 10, relay_count = 8 },
  { name = "south", latitude_deg = -30, longitude_deg = 150, relay_count = 8 },
]
constellation = { satellite_count = 24, plane_count = 3, altitude_km = 1400 }
mobility.mobile_fraction = 0
model = { conv_channels = [4, 4], hidden_units = [16000] }
strategy.optimizer = "fedavg"
stop = { target_macro_recall = 0, max_versions = 3 }

[links]
crosslink_range_km = 7000
contact_failure_fraction = 0.3
contact_early_end_fraction = 0.3
relay_uplink_kbit_s = 2000
relay_downlink_kbit_s = 8000
satellite_uplink_kbit_s = 8000
satellite_downlink_kbit_s = 30000
crosslink_kbit_s = 50000

[training]
sensors_per_round = 1
steps_per_round = 1
batch_size = 1
sensor_step_s = 8
relay_step_s = 1

[data]
clips_per_sensor = 4
synthetic = { class_count = 6, train_clips_per_class = 8, test_clips_per_class = 1, image_shape = [8, 8] }
"""
JOB = """
import sys
from pathlib import Path
from orbitsplit import load_scenario
from orbitsplit.experiment.job.coordinator import execute_job

{}
execute_job(
    load_scenario("scenario.toml", sys.argv[1:]), Path.cwd(), choose_process_limit=lambda _: 10,
    resume=False, cache_directory=None,
)
"""
NO_DESCRIPTOR = """
import errno, os
from orbitsplit.backends.peers import UnixPeers

def accept_stream(self, stream, accept_stream=UnixPeers._accept_stream):
    if not os.path.exists("failed"):
        Path("failed").touch()
        raise OSError(errno.EMFILE, "Too many open files")
    accept_stream(self, stream)

UnixPeers._accept_stream = accept_stream
"""
LOW_SPILL_LIMIT = """
from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.experiment.job import checkpointer

def receive_body(self, frame, receive_body=DetachedBodies.receive_body):
    receive_body(self, frame)
    with open("sizes", "a") as stream:
        print(self._spill_file.tell() if self._spill_file else 0, file=stream)

DetachedBodies.receive_body = receive_body
checkpointer.MAX_SPILLED_BYTE_COUNT, checkpointer.MAX_SPILLED_VERSION_COUNT = {}, 0
"""


def run_patched_job(directory, patch, *overrides):
    directory.mkdir(exist_ok=True)
    (directory / "scenario.toml").write_text(SCENARIO)
    command = [sys.executable, "-c", JOB.format(patch), *overrides]
    subprocess.run(command, cwd=directory, check=False, timeout=120)
    return orbitsplit.load_run(directory).summary


def test_lowest_accepted_descriptor_limits_give_the_same_digest(tmp_path):
    def run_command(limit):
        command = [sys.executable, "-m", "orbitsplit", "run", "scenario.toml", "--processes=10"]
        subprocess.run(
            [*command, f"--output={limit}", "--no-report", "--no-verify"],
            cwd=tmp_path,
            check=True,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit)),
        )
        return orbitsplit.load_run(tmp_path / str(limit)).summary

    (tmp_path / "scenario.toml").write_text(SCENARIO)
    actual, expected = map(run_command, (54, 1024))
    assert (actual["status"], actual["unplanned_faults"]) == ("finished", [])
    assert actual["final_digest"] == expected["final_digest"]


def test_host_without_a_descriptor_fails_the_job_instead_of_crashing(tmp_path):
    summary = run_patched_job(tmp_path, NO_DESCRIPTOR)
    assert (summary["status"], summary["unplanned_faults"]) == ("failed", [])
    assert "Too many open files" in summary["reason"]


def test_spilled_bodies_are_bounded_whatever_the_checkpoint_interval(tmp_path):
    overrides, digests, peaks = (
        ["runtime.checkpoint_interval_s=3600", "stop.max_versions=8"],
        [],
        [],
    )
    for limit in (1 << 20, 1 << 40):
        directory = tmp_path / str(limit)
        summary = run_patched_job(directory, LOW_SPILL_LIMIT.format(limit), *overrides)
        digests.append(summary["final_digest"])
        peaks.append(max(map(int, (directory / "sizes").read_text().split())))
    assert digests[0] == digests[1]
    assert peaks[0] < peaks[1] / 2, peaks
