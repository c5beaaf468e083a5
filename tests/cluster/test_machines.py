"""Placement on machines, the choice among a node's disks, and the order of logs and stores."""

import json
import socket
import zlib
from types import SimpleNamespace

import pytest
from tests.cluster.loopback import wait_until

import orbitsplit
from orbitsplit.backends.frames import EnvelopeBatch
from orbitsplit.backends.recovery import read_discarded_digests, write_discarded_digests
from orbitsplit.backends.remote import frames, wire
from orbitsplit.backends.remote.archive import unpack_files
from orbitsplit.backends.remote.disks import ClusterDisks
from orbitsplit.backends.remote.handshake import Handshake
from orbitsplit.backends.remote.machine_placement import MachinePlacement, place_on_machines
from orbitsplit.backends.remote.root_link import RemoteFiles, RootLink
from orbitsplit.backends.remote.tcp_peers import TcpPeers
from orbitsplit.backends.transport import Poller, RequestStream
from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import get_domain
from orbitsplit.records.events import RelayAdopted
from orbitsplit.records.layout import CLUSTER_AGENTS_FILE
from orbitsplit.simulation.world import build_world
from orbitsplit.user_code.imports import list_source_files


@pytest.fixture
def world(scenario_path):
    return build_world(orbitsplit.load_scenario(scenario_path))


def count_most_domains(world, placement, machines):
    domains = {}
    for satellite in world.node_table.satellites:
        machine = machines[placement.node_hosts[satellite]]
        domains.setdefault(machine, set()).add(get_domain(satellite))
    return max(map(len, domains.values()))


@pytest.mark.parametrize("machine_count", [3, 4, 5, 8, 16])
def test_machine_has_at_most_two_domains_while_three_are_left(world, machine_count):
    for process_limit in (*range(3, 20), 1000):
        placement = place_on_machines(world, process_limit, [8] * machine_count)
        live = list(range(machine_count))
        assignment = MachinePlacement(world, placement, dict.fromkeys(live, 8))
        while len(live) >= 3:
            for host, machine in list(assignment.machines.items()):
                if machine not in live:
                    assignment.move_host(host, live)
            assert count_most_domains(world, placement, assignment.machines) <= 2
            del live[len(live) // 2]


def test_large_fleet_gets_a_ground_host_for_each_core(scenario_path):
    overrides = {"constellation.satellite_count": 500}
    world = build_world(orbitsplit.load_scenario(scenario_path, overrides))
    placement = place_on_machines(world, 1000, [1, 1, 1])
    machines = MachinePlacement(world, placement, {0: 1, 1: 1, 2: 1}).machines
    assert placement.host_count == 5 + 3
    assert sorted(machines[host] for host in set(placement.group_hosts)) == [0, 1, 2]
    assert count_most_domains(world, placement, machines) == 2


def create_disks(run_directory, archives):
    """Return disks whose machine 0 answers with `archives`, by agent id."""
    for name in ("relay-0", "relay-1", "satellite-0", "satellite-1"):
        (run_directory / "nodes" / name).mkdir(parents=True)
    replies = {
        0: [
            (
                agent_id,
                {
                    **dict.fromkeys(names),
                    **{f"{name}/data": zlib.compress(agent_id.encode()) for name in names},
                },
            )
            for agent_id, names in archives.items()
        ]
    }
    return ClusterDisks(run_directory, SimpleNamespace(call_all=lambda *_: replies))


def read_disks(run_directory):
    return {path.parent.name: path.read_text() for path in run_directory.glob("nodes/*/data")}


@pytest.mark.parametrize("order", [1, -1])
def test_resume_takes_from_a_fenced_machine_only_satellites_without_a_disk(tmp_path, order):
    archives = {
        "current": ["relay-0", "satellite-0"],
        "fenced": ["relay-0", "relay-1", "satellite-0", "satellite-1"],
    }
    disks = create_disks(tmp_path, dict(list(archives.items())[::order]))
    (tmp_path / CLUSTER_AGENTS_FILE).write_text(json.dumps(["current"]))
    (tmp_path / "nodes/relay-1/data").write_text("collected earlier")
    disks.collect_inherited()
    assert read_disks(tmp_path) == {
        "relay-0": "current",
        "satellite-0": "current",
        "satellite-1": "fenced",
    }


def test_collection_does_not_restore_an_erased_disk(tmp_path):
    disks = create_disks(tmp_path, {"current": ["satellite-0"]})
    (tmp_path / "nodes/satellite-1/data").write_text("collected earlier")
    disks.collect_current({"satellite-0": 0, "satellite-1": 0})
    assert read_disks(tmp_path) == {"satellite-0": "current"}


def raise_closed():
    raise ConnectionError("the root has gone")


def test_store_is_not_synced_before_the_root_has_the_history(world, tmp_path):
    host_end, root_end = socket.socketpair()
    with host_end, root_end:
        files = RemoteFiles(world, tmp_path, 0, RootLink(host_end, Poller(), raise_closed), 64)
        files.append_log("history/relay-0.log", [RelayAdopted(0, 0, 0, b"")])
        root_end.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionError):
            files.commit(40, 0, {"key": b"value"}, needs_sync=True)
        assert files.read(40, "key") is None


def test_frame_does_not_leave_before_the_root_has_the_history():
    host_end, root_end = socket.socketpair()
    poller, root = Poller(), RequestStream(root_end)
    link = RootLink(host_end, poller, raise_closed)
    with (
        host_end,
        root_end,
        wire.create_listener("127.0.0.1") as own,
        wire.create_listener("127.0.0.1") as peer,
    ):
        peers = TcpPeers(own, b"", None, link, poller, lambda *_: None, 4)
        link.endpoints[1] = frames.Endpoint(*peer.getsockname(), b"ticket", 0)
        link.append_rows("history/relay-0.log", [RelayAdopted(0, 0, 0, b"")], True)
        peers.send_frame(1, EnvelopeBatch(7, []))
        request = root.receive(frames.RootRequest)
        peer.setblocking(False)
        with pytest.raises(BlockingIOError):
            peer.accept()
        root.send(frames.LogsAppended(request.sequence))
        link.wait_for_acknowledgement()
        peer.setblocking(True)
        with peer.accept()[0] as stream:
            stream.setblocking(False)
            handshake = Handshake(stream, b"ticket", peer.getsockname(), is_listener=True)
            wait_until(lambda: poller.dispatch_events(0) or handshake.advance_exchange())
            stream.setblocking(True)
            assert RequestStream(stream).receive(frames.ChannelPosition).frame_index == 0
            assert RequestStream(stream).receive(EnvelopeBatch).token == 7
        peers.disconnect_host(1)


@pytest.mark.parametrize("name", ["../outside", "a/../../outside"])
def test_archive_cannot_write_outside_its_directory(tmp_path, name):
    (tmp_path / "inside/a").mkdir(parents=True)
    with pytest.raises(JobError, match="outside"):
        unpack_files(tmp_path / "inside", {name: zlib.compress(b"")})
    assert not (tmp_path / "outside").exists()


def test_only_imported_modules_travel(tmp_path):
    (tmp_path / "model.py").write_text("import os\ndef build():\n    from layers import Block\n")
    (tmp_path / "layers.py").write_text("import model\n")
    (tmp_path / "unrelated.py").write_text("")
    assert set(list_source_files(str(tmp_path / "model.py"))) == {
        "model.py",
        "layers.py",
    }


def test_collection_keeps_the_discarded_digests(tmp_path):
    (tmp_path / "nodes/satellite-0").mkdir(parents=True)
    write_discarded_digests(tmp_path, {bytes(32)})
    agents = SimpleNamespace(call_all=lambda *_: {0: []})
    ClusterDisks(tmp_path, agents).collect_current({"satellite-0": 0})
    assert read_discarded_digests(tmp_path) == {bytes(32)}
