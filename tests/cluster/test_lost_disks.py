"""The archive of a spread job whose machines are lost, and the collection of its disks."""

import json
import os
import signal
import sqlite3
import zlib
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_for_version,
)
from tests.simulation.test_archive_disks import start_trial

import orbitsplit
from orbitsplit.backends.recovery import list_satellite_disks, read_versions
from orbitsplit.backends.remote.disks import ClusterDisks
from orbitsplit.errors import RestartError
from orbitsplit.protocol.consensus.record import (
    RECORD_KEY,
    VersionInfo,
    compute_digest,
    encode,
    prefix_digest,
)
from orbitsplit.protocol.stored import (
    StoredVersion,
    format_blob_key,
    format_version_key,
    parse_version_keys,
    read_record,
)
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.layout import BACKUP_DIRECTORY, CLUSTER_AGENTS_FILE
from orbitsplit.simulation import control
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.version_files import format_manifest
from orbitsplit.simulation.world import build_world


def create_version(number, label=b"weights"):
    file, manifest = label + b" %d" % number, encode([])
    info = VersionInfo(number, compute_digest(file), b"", compute_digest(manifest), 0)
    return StoredVersion(info, file, manifest)


def encode_archive(versions, record=None):
    values = {RECORD_KEY: prefix_digest(encode(record))} if record else {}
    for version in versions:
        values[format_version_key(version.info.number)] = prefix_digest(encode(version.info))
        values[format_blob_key(version.info.digest)] = version.file
        values[format_blob_key(version.info.manifest_digest)] = version.manifest
    return encode_disk(values)


def create_disks(run_directory, contents, name="satellite-0", file_name="node.store"):
    """Return disks whose machine answers with one disk of `name` for each agent id."""
    (run_directory / "nodes" / name).mkdir(parents=True)
    (run_directory / "versions").mkdir()
    for number in range(4):
        path = run_directory / f"versions/{number:06d}.json"
        path.write_bytes(format_manifest(create_version(number)))
    (run_directory / CLUSTER_AGENTS_FILE).write_text(json.dumps(["current"]))
    entries = [
        (agent_id, {name: None, f"{name}/{file_name}": zlib.compress(content)})
        for agent_id, content in contents
    ]
    return ClusterDisks(run_directory, SimpleNamespace(call_all=lambda *_: {0: entries}))


def read_archive(directory):
    with open_disk(directory / "nodes/satellite-0") as disk:
        return sorted(parse_version_keys(disk.keys)), read_record(disk.read)


@pytest.mark.parametrize("order", [1, -1])
def test_resume_keeps_the_archived_versions_of_every_disk(tmp_path, scenario_path, order):
    record = create_first_write(build_world(orbitsplit.load_scenario(scenario_path))).record
    record = replace(record, sequence=7)
    contents = [
        ("current", encode_archive([create_version(1), create_version(2)])),
        ("fenced", encode_archive([create_version(0)], record)),
        ("discarded drain", encode_archive([create_version(3, b"other weights")])),
    ]
    create_disks(tmp_path, contents[::order]).collect_inherited()
    assert read_archive(tmp_path) == ([0, 1, 2], record)
    versions = read_versions(list_satellite_disks(tmp_path))
    assert list(versions) == [create_version(number) for number in range(3)]


def test_resume_adds_a_fenced_disks_versions_to_the_backup_of_a_replay(tmp_path):
    disks = create_disks(tmp_path, [("fenced", encode_archive([create_version(0)]))])
    (directory := tmp_path / BACKUP_DIRECTORY / "nodes/satellite-0").mkdir(parents=True)
    (directory / "node.store").write_bytes(encode_archive([create_version(1)]))
    disks.collect_inherited()
    assert read_archive(tmp_path / BACKUP_DIRECTORY) == ([0, 1], None)


def test_collected_relay_disk_is_synced(tmp_path, monkeypatch):
    disks, synced_inodes = create_disks(tmp_path, [("current", b"data")], "relay-0"), set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor)[1]))
    disks.collect_current({"relay-0": 0})
    assert (tmp_path / "nodes/relay-0/node.store").stat().st_ino in synced_inodes


def test_job_restarts_if_a_machine_is_lost_while_its_files_close():
    simulation = start_trial(2)._simulation
    backend, dead_hosts = simulation.backend, []
    apply_commands = backend.apply_commands

    def lose_machine_at_the_end(time_us, commands):
        if control.EndJob() not in commands:
            apply_commands(time_us, commands)
        elif not simulation.supervisor.down_until_us:
            dead_hosts.append(([(0, 2)], "empty"))

    backend.apply_commands = lose_machine_at_the_end
    backend.replace_dead_hosts = lambda _: [dead_hosts.pop()] if dead_hosts else []
    simulation.request_stop("max_versions")
    with pytest.raises(RestartError):
        simulation.run()


def test_job_has_all_copies_if_an_agent_dies_before_its_disks_are_collected(
    start_cluster, scenario_path, tmp_path
):
    # The first agent that is asked for its current disks exits.
    source = f"""
import os, sys
if "orbitsplit.backends.remote.agent" in sys.orig_argv:
    from orbitsplit.backends.remote import archive
    pack_files = archive.pack_files

    def exit_once(*arguments):
        try:
            os.mkdir({str(tmp_path / "exited")!r})
        except FileExistsError:
            return pack_files(*arguments)
        os._exit(1)

    archive.pack_files = exit_once
"""
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", source))
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=6"]
    assert cluster.start_command(*arguments, placement="spread").wait(WAIT_TIMEOUT_S) == 0
    assert (tmp_path / "exited").exists()
    assert not (tmp_path / "run" / CLUSTER_AGENTS_FILE).exists()
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["unplanned_faults"], summary["lost_machine_count"]) == ([], 1)


def test_job_that_loses_all_holders_fails_and_resumes_with_their_machines(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(45)
    run = tmp_path / "run"
    arguments = ["run", scenario_path, "--output", run, "--processes=6"]
    arguments += ["--set=stop.max_versions=50", "--set=runtime.checkpoint_interval_s=3600"]
    launcher = cluster.start_command(*arguments, placement="spread")
    status = wait_for_version(run, 42)
    holders = {"satellite-3", "satellite-4", "satellite-5"}  # of versions 32 to 63
    victims = {
        cluster.find_worker(entry["pid"])
        for entry in status["processes"]
        if holders.intersection(entry["nodes"])
    }
    assert len(victims) == 2
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for victim in victims:
            kill_tree(victim.pid, signal_number)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 1
    summary = read_json(run / "summary.json")
    assert summary["status"] == "failed"
    assert "intact copy of versions [32, " in summary["reason"]

    for victim in victims:
        cluster.restart_worker(victim)
    cluster.start_command(*arguments, "--resume", placement="spread").wait(WAIT_TIMEOUT_S)
    assert read_json(run / "summary.json")["status"] == "finished"
    assert len(list(read_versions(list_satellite_disks(run)))) > 50


def test_resume_keeps_the_record_of_a_format_1_disk(tmp_path, scenario_path):
    record = create_first_write(build_world(orbitsplit.load_scenario(scenario_path))).record
    (tmp_path / "node.store").write_bytes(encode_archive([create_version(1)], record))
    path = tmp_path / "node.sqlite"
    with open_disk(tmp_path) as disk, closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB)")
        connection.executemany("INSERT INTO entries VALUES (?, ?)", disk.read_all().items())
    contents = [("current", path.read_bytes())]
    create_disks(tmp_path, contents, file_name=path.name).collect_inherited()
    assert read_archive(tmp_path) == ([1], record)
