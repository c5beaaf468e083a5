"""A successor can share its aggregator's failure domain, which puts three replicas on one machine."""

import itertools

import pytest
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    read_json,
    wait_for_version,
    wait_until,
)

from orbitsplit import run_job

QUORUM = {0, 3, 5}
SCENARIO = """
strategy.optimizer = "fedavg"
stop = { target_macro_recall = 0, max_versions = 6 }
constellation = { kind = "contact_plan", format = "csv", path = "contacts.csv", satellite_count = 10 }
fleet = { sensors_per_relay = 3, regions = [{ name = "area", relay_count = 2 }] }
model.conv_channels = [8, 16]
data.clips_per_sensor = 4
data.synthetic = { train_clips_per_class = 4, test_clips_per_class = 1, image_shape = [16, 16] }

[training]
sensors_per_round = 2
steps_per_round = 2
batch_size = 1
sensor_step_s = 30
relay_step_s = 1
learning_rate = 0.005
"""
# It extends the version gate: relay 0's process is killed once, at a replay's first version.
KILL_IN_REPLAY = """
import os, signal


def install_gate(coordinator_type, install_limit=install_gate):
    install_limit(coordinator_type)
    publish_version = coordinator_type.publish_version

    def kill_and_publish(coordinator, published):
        if coordinator._replay and not (marker := Path(__file__).with_name("killed")).exists():
            marker.touch()
            for entry in coordinator._cluster.describe_processes():
                if "relay-0" in entry["nodes"]:
                    os.kill(entry["pid"], signal.SIGKILL)
        return publish_version(coordinator, published)

    coordinator_type.publish_version = kill_and_publish
"""


def write_scenario(directory):
    """Satellites 0 and 5 pass in turn, and only the links within `QUORUM` are fast."""
    rows = ["source,destination,start_s,end_s,kbit_s"]
    for pair in itertools.permutations(range(10), 2):
        kbit_s = 10_000 if QUORUM.issuperset(pair) else 100
        rows.append(f"satellite-{pair[0]},satellite-{pair[1]},0,20000,{kbit_s}")
    for index, relay in itertools.product(range(30), range(2)):
        names = f"satellite-{5 * (index % 2)}", f"relay-{relay}"
        for source, destination in (names, names[::-1]):
            rows.append(f"{source},{destination},{400 * index},{400 * index + 420},500")
    (directory / "contacts.csv").write_text("\n".join(rows))
    (directory / "scenario.toml").write_text(SCENARIO)
    return directory / "scenario.toml"


@pytest.mark.parametrize("has_fault_in_replay", [False, True])
def test_job_survives_the_loss_of_that_machine(
    cluster, version_gate, tmp_path, has_fault_in_replay
):
    if has_fault_in_replay:
        with version_gate.limit_path.with_name("sitecustomize.py").open("a") as stream:
            stream.write(KILL_IN_REPLAY)
    path, directory = write_scenario(tmp_path), tmp_path / "run"
    expected = run_job(path, tmp_path / "local", process_limit=1, report=False)
    commit_s = expected.training_metrics[3]["time_s"]
    version_gate.allow_versions(2)
    options = ["--processes=6", "--set=runtime.checkpoint_interval_s=1e6"]
    launcher = cluster.start_command(
        "run", path, "--output", directory, *options, placement="spread"
    )
    status = wait_for_version(directory, 2)
    (worker,) = {
        cluster.find_worker(entry["pid"])
        for entry in status["processes"]
        if {f"satellite-{index}" for index in QUORUM}.intersection(entry["nodes"])
    }
    # The gate blocks the slot that commits version 3, which only `QUORUM` has then.
    wait_until(lambda: read_json(directory / "status.json").get("time_s", 0) > commit_s - 0.05)
    kill_tree(worker.pid)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert version_gate.limit_path.with_name("killed").exists() == has_fault_in_replay
    summary = read_json(directory / "summary.json")
    assert (summary["final_digest"], summary["lost_machine_count"]) == (
        expected.summary["final_digest"],
        1,
    )
