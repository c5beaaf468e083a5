"""The reader learns of a commit from a host's report, which must follow the copies' syncs (P3)."""

import random
from types import SimpleNamespace

from tests.protocol.harness import create_ring_scenario
from tests.seeded.fakes import MemoryFiles
from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_log_order import Observer

from orbitsplit.backends import frames
from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.hosted_job import HostedJob, JobInputs
from orbitsplit.backends.remote.root_link import RemoteFiles, RootLink
from orbitsplit.backends.workers.clients import InlineClient
from orbitsplit.protocol.observations import VersionPublished
from orbitsplit.protocol.stored import format_blob_key
from orbitsplit.records.events import DiskChanged
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.world import build_world


class DeferredFiles(MemoryFiles):
    """A sync completes at the second poll, as on a standing host."""

    def __init__(self):
        super().__init__(random.Random(0))
        self.synced_disks, self._is_syncing = {}, False

    def commit(self, node, time_us, stores, needs_sync):
        super().commit(node, time_us, stores, needs_sync)
        self._is_syncing = True

    def poll_syncs(self):
        if self._is_syncing:
            self._is_syncing = False
            return False
        self.synced_disks = dict(self.disks)
        return True


class HostedBackend:
    """Runs one `HostedJob` as its coordinator, and counts each version's copies at its report."""

    backlog = ()

    def __init__(self, world, directory):
        self._files, self.copy_counts = DeferredFiles(), []
        assignment = Assignment(world, place_nodes(world, 1), directory)
        rounds = InlineClient(world.get_learner, lambda *frame: self._job.inbox.append(frame))
        peers = SimpleNamespace(has_backlog=lambda: False)
        self._job = HostedJob(
            frames.StartJob(),
            JobInputs(assignment, lambda: self._files, []),
            self,
            peers,
            0,
            rounds,
            kill_process=None,
        )

    def send_frame(self, report):
        self._report = report
        for _, item in report.observations:
            if isinstance(item, VersionPublished) and item.version.info.number:
                self.copy_counts.append(self._count_copies(item.version.info.digest))

    def _count_copies(self, digest):
        """Return the numbers of synced and of logged copies."""
        rows = [row for log in self._files.logs.values() for row in log]
        return (
            sum(format_blob_key(digest) in disk for disk in self._files.synced_disks.values()),
            sum(isinstance(row, DiskChanged) and digest in row.stored_digests for row in rows),
        )

    def _serve_requests(self):
        while self._job.inbox or self._job.requests:
            self._job.serve_requests()

    def get_wake_us(self):
        return self._report.wake_us

    def run_slot(self, time_us, horizon):
        self._job.requests.append(self._job.serve_grant(frames.Grant(time_us, horizon, [], [])))
        self._serve_requests()
        return self._report.observations

    def apply_commands(self, time_us, commands):
        self._job.inbox.append((frames.CommandBatch(time_us, commands), b""))
        self._serve_requests()

    def replace_dead_hosts(self, time_us):
        return []


def test_version_has_three_synced_and_logged_copies_at_its_report(tmp_path):
    """Two replicas are neighbors of the aggregator, so its own copy completes each quorum."""
    overrides = COMMON_SETTINGS | {
        "constellation.satellite_count": 12,
        "constellation.plane_count": 1,
        "constellation.phasing": 0,
        "constellation.altitude_km": 1500,
        "links.always_connected": True,
        "links.crosslink_range_km": 4500,
        "fleet.regions": [
            {"name": "r0", "latitude_deg": 45, "longitude_deg": 10, "relay_count": 2}
        ],
        "model.conv_channels": [4, 6],
        "round.duration_s": 100,
    }
    world = build_world(load_scenario(None, overrides))
    backend = HostedBackend(world, tmp_path)
    simulation = Simulation(world, backend, Observer())
    simulation.start(0, [])
    simulation.run()
    assert len(backend.copy_counts) >= 3
    assert min(map(min, backend.copy_counts)) >= 3


def test_remote_host_waits_until_the_root_has_logged_a_copy(tmp_path, monkeypatch):
    sent_frames, acknowledged_frames = [], []

    def acknowledge_frames():
        acknowledged_frames[:] = sent_frames
        root._acknowledged_sequence = sent_frames[-1].sequence

    connection = SimpleNamespace(send_frame=sent_frames.append, wait_for_input=acknowledge_frames)
    monkeypatch.setattr("orbitsplit.backends.remote.root_link.Connection", lambda *_: connection)
    root = RootLink(None, None, None)
    files = RemoteFiles(build_world(create_ring_scenario(tmp_path)), tmp_path, 0, root, 10)
    files.append_log("links/satellite-0.log", [DiskChanged(0, 0, [b"digest"], [])])
    assert len(acknowledged_frames) == 1
