"""What another machine's rounds have read and written is stored, even if that machine is lost."""

import contextlib
from types import SimpleNamespace

import pytest
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_for_version,
    wait_until,
)
from tests.experiment.interruptions import SCENARIO_PATH
from tests.experiment.studies import list_input_names, read_artifact_words, write_study

from orbitsplit import load_run
from orbitsplit.backends.remote.machines import ClusterSpawner
from orbitsplit.errors import MachinesLostError
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world
from orbitsplit.user_code import artifacts, remote_changes
from orbitsplit.user_code.snapshot import Snapshot
from orbitsplit.user_code.workspace import Workspace, WorkspacePlan, use_workspace

VERSION_COUNT = 12
ALGORITHM = """
    import os
    from pathlib import Path

    class Algorithm:
        def correct_change(self, change, context):
            name = f"{context.base_version}-{context.relay}.txt"
            scale = float(Path("scales", name).read_text())
            for path in ("rounds.log", "../shared/rounds.log"):
                with open(path, "a") as stream:
                    stream.write(f"{name}:{os.getpid()}\\n")  # A repetition has another line.
            return {key: value * scale for key, value in change.items()}
    """


def write_scale_study(directory):
    names = [f"{version}-{relay}.txt" for version in range(20) for relay in range(6)]
    files = {f"scales/{name}": f"0.9{index:03d}" for index, name in enumerate(names)}
    settings = 'training.algorithm_factory = "rule.py:Algorithm"\nfiles.external = ["../shared"]'
    files |= {"rule.py": ALGORITHM, "../shared/rounds.log": ""}
    return write_study(directory / "study", settings, files)


def assert_stored_files(run, directory, version):
    expected = {
        name
        for name in (directory / "shared/rounds.log").read_text().split()
        if int(name.partition("-")[0]) < version
    }
    assert expected and {line.partition(":")[0] for line in expected} <= set(list_input_names(run))
    assert expected <= set(read_artifact_words(run, "rounds.log"))


def test_files_of_merged_rounds_outlast_their_pools(cluster, version_gate, tmp_path):
    study = write_scale_study(tmp_path)
    version_gate.allow_versions(VERSION_COUNT - 2)
    launcher = cluster.start_command(
        *("run", "scenario.toml", "--output=out", "--processes=3"),
        f"--set=stop.max_versions={VERSION_COUNT}",
        cwd=study,
    )
    wait_for_version(study / "out", VERSION_COUNT - 2)
    for worker in cluster.workers:
        kill_tree(worker.pid)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    run = load_run(study / "out")
    assert any(count for name, count in run.summary["round_counts"].items() if name != "root")
    assert_stored_files(run, tmp_path, VERSION_COUNT - 6)


# Without probes, the root waits at version 5 until the test has deleted `MARKER_PATH`.
PAUSE = """
import os, time
from orbitsplit.backends.remote import agent_pool, machines
from orbitsplit.experiment.job import coordinator

def publish_version(self, published, publish_version=coordinator.Results.publish_version):
    if published.version.info.number == 5:
        open(MARKER_PATH, "w").close()
        while os.path.exists(MARKER_PATH):
            time.sleep(0.02)
    return publish_version(self, published)

coordinator.Results.publish_version, agent_pool.PROBE_INTERVAL_S = publish_version, 1e12
"""
# Without the collection that precedes each version, only those that follow the uploads are left.
BEFORE_COLLECTION = "machines.ClusterSpawner.collect_changes = lambda self: None"


@pytest.mark.parametrize("patch", ["", BEFORE_COLLECTION], ids=["published", "uploaded"])
def test_files_of_a_spread_job_outlast_a_machine(cluster, tmp_path, patch):
    study, marker_path = write_scale_study(tmp_path), tmp_path / "paused"
    source = f"MARKER_PATH = {str(marker_path)!r}{PAUSE}{patch}"
    launcher = cluster.start_command(
        *("run", "scenario.toml", "--output=out", "--processes=6", "--set=stop.max_versions=7"),
        cwd=study,
        placement="spread",
        env=cluster.environment | patch_environment(tmp_path / "patch", source),
    )
    wait_until(marker_path.exists)
    entries = read_json(study / "out/status.json")["processes"]
    (pid,) = [entry["pid"] for entry in entries if "relay-0" in entry["nodes"]]
    kill_tree(cluster.find_worker(pid).pid)
    marker_path.unlink()
    if launcher.wait(WAIT_TIMEOUT_S):
        pytest.fail("the job has failed")
    assert_stored_files(load_run(study / "out"), tmp_path, 5)


@pytest.mark.parametrize(("lost_host", "is_restarted"), [(10, False), (11, True)])
def test_only_the_loss_of_an_uploading_relays_host_restarts_the_job(
    create_workspace, tmp_path, lost_host, is_restarted
):
    """Relay 0 and satellite 0 have the same index, and different hosts."""
    spawner = object.__new__(ClusterSpawner)
    spawner._world = build_world(load_scenario(SCENARIO_PATH), tmp_path)
    relay_node = spawner._world.node_table.get_relay_node(0)
    spawner.placement = SimpleNamespace(node_hosts={0: 10, relay_node: 11})
    spawner._submissions, spawner._fenced_hosts = set(), set()
    spawner._agents = SimpleNamespace(
        collect_changes=lambda: spawner._fenced_hosts.add(lost_host), lost_count=1
    )
    progress = SimpleNamespace(relay_progress_us={0: 1}, relay_activities={0: "submitting"})
    expectation = pytest.raises(MachinesLostError) if is_restarted else contextlib.nullcontext()
    with use_workspace(create_workspace("root")), expectation:
        spawner.collect_round_files(progress)


@pytest.fixture
def create_workspace(tmp_path, request):
    def create(name):
        snapshot = Snapshot(
            directory="/study", directories=["/study"], import_directories=["/study"]
        )
        plan = WorkspacePlan(
            snapshot=snapshot, stores=[], destination=str(tmp_path / name), is_outbox=True
        )
        request.addfinalizer((workspace := Workspace(plan)).close)
        return workspace

    return create


def test_grown_shortened_and_rewritten_files_arrive(create_workspace, tmp_path, monkeypatch):
    monkeypatch.setattr(remote_changes, "MAX_PART_BYTE_COUNT", 4)
    root, pool = create_workspace("root"), create_workspace("pool")
    with use_workspace(pool):
        sender = remote_changes.create_change_sender()
    for content, byte_count in ((b"01234567", 8), (b"0123456789", 2), (b"01", 2), (b"abc", 3)):
        (pool.directory / "root/study/log").write_bytes(content)
        scan = [sender.take_changes()]
        while not scan[-1].is_last:
            scan.append(sender.take_changes())
        with use_workspace(root):
            list(map(remote_changes.receive_changes, scan))
        artifacts.save_artifacts(root.directory)
        stored = max(tmp_path.glob("root/*/artifacts/0/*/log")).read_bytes()
        assert stored == content
        assert sum(len(part.content) for changes in scan for part in changes.parts) == byte_count
