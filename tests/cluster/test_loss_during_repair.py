"""One machine has two of a shard's three holders, and is lost while the third repairs its disk."""

import itertools

from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    read_json,
    wait_for_version,
    wait_until,
)
from tests.cluster.test_quorum_on_one_machine import SCENARIO

from orbitsplit import run_job

# Satellite 2 is still downloading the older versions when version 4 commits.
FAULTS = """
[[faults]]
targets = ["satellite-2"]
disk = "empty"
at_s = 1750
duration_s = 1

[[faults]]
kind = "link_outage"
targets = ["satellite-2"]
rate_factor = 0.05
at_s = 1750
duration_s = 200
"""


def write_scenario(directory):
    """Without a link between satellites 1 and 3, the holders are satellites 1, 2 and 4."""
    rows = ["source,destination,start_s,end_s,kbit_s"]
    for pair in itertools.permutations(range(10), 2):
        if set(pair) != {1, 3}:
            rows.append(f"satellite-{pair[0]},satellite-{pair[1]},0,20000,100")
    for index, relay in itertools.product(range(30), range(2)):
        names = f"satellite-{2 * (index % 2)}", f"relay-{relay}"
        for source, destination in (names, names[::-1]):
            rows.append(f"{source},{destination},{400 * index},{400 * index + 420},500")
    (directory / "contacts.csv").write_text("\n".join(rows))
    (directory / "scenario.toml").write_text(SCENARIO + FAULTS)
    return directory / "scenario.toml"


def test_job_keeps_its_archived_versions(cluster, version_gate, tmp_path):
    path, directory = write_scenario(tmp_path), tmp_path / "run"
    expected = run_job(path, tmp_path / "local", process_limit=1, report=False)
    commit_s = expected.training_metrics[4]["time_s"]
    version_gate.allow_versions(3)
    options = ["--processes=6", "--set=runtime.checkpoint_interval_s=1e6"]
    launcher = cluster.start_command(
        "run", path, "--output", directory, *options, placement="spread"
    )
    (worker,) = {
        cluster.find_worker(entry["pid"])
        for entry in wait_for_version(directory, 3)["processes"]
        if {"satellite-1", "satellite-4"}.intersection(entry["nodes"])
    }
    wait_until(lambda: read_json(directory / "status.json").get("time_s", 0) > commit_s - 0.05)
    kill_tree(worker.pid)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(directory / "summary.json")
    assert summary["lost_machine_count"] == 1
    assert summary["final_digest"] == expected.summary["final_digest"]
