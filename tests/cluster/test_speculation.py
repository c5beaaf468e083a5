"""The dry run, the speculative versions and the cache, against a simulation that really trains."""

import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from orbitsplit import load_scenario
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.speculation import control, speculator
from orbitsplit.backends.speculation.control import Origin, SpeculationControl
from orbitsplit.backends.speculation.dry_run import ExpectedManifest, simulate_timeline
from orbitsplit.backends.speculation.round_cache import RoundCache
from orbitsplit.backends.speculation.speculator import VersionChain, can_speculate
from orbitsplit.backends.transport import RequestStream
from orbitsplit.backends.workers.clients import InlineClient
from orbitsplit.backends.workers.dispatcher import PendingRound
from orbitsplit.backends.workers.frames import RoundRequest
from orbitsplit.backends.workers.halves import JoinedHalves
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.experiment.job.coordinator import _create_directories
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.simulation.checkpoint import save_simulation
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world

VERSION_COUNT = 8
DISTURBANCES = {
    "links.loss_fraction": 0.02,
    "mobility.mobile_fraction": 0.3,
    "mobility.mean_dwell_s": 300,
    "faults": [{"at_s": 700, "every_s": 900, "targets": ["aggregator"], "duration_s": 60}],
}


def create_world(scenario_path, overrides=None):
    settings = {"stop.max_versions": VERSION_COUNT} | (overrides or {})
    return build_world(load_scenario(scenario_path, settings))


def simulate_job(world, directory, checkpoint_version=None):
    """Return the job's requests and published versions, from its checkpoint if it saves one."""
    job = SimpleNamespace(requests=[], versions={}, store=CheckpointStore(directory), checkpoint="")

    class RecordingClient(InlineClient):
        def submit_round(self, request, version_file):
            job.requests.append(request)
            super().submit_round(request, version_file)

    def publish_version(published):
        job.versions.setdefault(published.version.info.number, published)

    _create_directories(world, directory)
    files = RunFiles(world, directory, 500)
    backend = InProcessBackend(
        world, files, lambda handle: RecordingClient(world.get_learner, handle)
    )
    simulation = Simulation(world, backend, Mock(publish_version=publish_version))
    simulation.start(0, [])
    while VERSION_COUNT not in job.versions:
        simulation.run_slot()
        if checkpoint_version in job.versions and not job.checkpoint:
            job.checkpoint = job.store.create_directory(simulation.now_us)
            save_simulation(simulation, job.store.files, job.checkpoint)
            job.requests.clear()
            job.versions.clear()
    backend.close()
    return job


def list_dry_frames(world, job):
    frames, (own_end, other_end) = [], socket.socketpair()
    with own_end, other_end, ThreadPoolExecutor(1) as thread:
        (stream := RequestStream(own_end)).send(VERSION_COUNT)
        dry_run = thread.submit(
            simulate_timeline, world, job.store.files, job.checkpoint, other_end
        )
        dry_run.add_done_callback(lambda _: other_end.shutdown(socket.SHUT_WR))
        with pytest.raises(ConnectionError):
            while True:
                frames.append(stream.receive(RoundRequest | ExpectedManifest))
        dry_run.result()
    return frames


def speculate_job(world, job, frames):
    """Return the chain, and the requests that it made before their base version committed."""
    halves, pending, early_requests = JoinedHalves(world.get_learner), [], []
    chain = VersionChain(world, lambda *arguments: pending.append(arguments))
    for frame in frames:
        (chain.add_request if isinstance(frame, RoundRequest) else chain.add_manifest)(frame)
    for number, published in job.versions.items():
        chain.add_committed_version(published)
        chain.advance_chain()
        while pending:
            request, file = pending.pop()
            early_requests += [request] if request.plan.base_version > number else []
            chain.add_result(*halves.compute_request(request, file))
            chain.advance_chain()
    return chain, early_requests


@pytest.mark.parametrize(
    ("overrides", "checkpoint_version", "first_version"),
    [({}, None, 1), (DISTURBANCES, None, 1), ({}, 2, 3)],
    ids=["plain", "disturbed", "resumed"],
)
def test_each_round_is_requested_before_its_base_version_commits(
    scenario_path, tmp_path, overrides, checkpoint_version, first_version
):
    job = simulate_job(create_world(scenario_path, overrides), tmp_path, checkpoint_version)
    world = create_world(scenario_path, overrides)
    chain, requests = speculate_job(world, job, list_dry_frames(world, job))
    expected = [request for request in job.requests if request.plan.base_version >= first_version]
    assert chain.is_useful
    assert len(expected) > 15
    assert set(map(msgspec.msgpack.encode, requests)) == set(map(msgspec.msgpack.encode, expected))


def change_weight(frame):
    if isinstance(frame, ExpectedManifest) and frame.number == 3:
        first, *others = frame.entries
        return replace(frame, entries=[replace(first, weight=first.weight + 1), *others])
    return frame


def change_plan(frame):
    if isinstance(frame, RoundRequest):
        return replace(frame, plan=replace(frame.plan, steps=frame.plan.steps[:1]))
    return None if frame.number < VERSION_COUNT else frame


@pytest.mark.parametrize("change_frame", [change_weight, change_plan, lambda frame: None])
def test_speculation_ends_if_the_dry_run_is_wrong_or_late(scenario_path, tmp_path, change_frame):
    job, world = simulate_job(create_world(scenario_path), tmp_path), create_world(scenario_path)
    frames = filter(None, map(change_frame, list_dry_frames(world, job)))
    assert not speculate_job(world, job, frames)[0].is_useful


def test_users_strategy_is_never_run_speculatively(scenario_path):
    world = create_world(scenario_path)
    assert can_speculate(world)
    strategy = replace(world.scenario.strategy, factory="module:create_strategy")
    scenario = replace(world.scenario, strategy=strategy)
    assert not can_speculate(SimpleNamespace(**vars(world) | {"scenario": scenario}))


def test_distant_version_limit_does_not_prevent_speculation(scenario_path):
    overrides = {"stop.max_versions": 999_999_999, "stop.max_time_s": 3600}
    assert can_speculate(create_world(scenario_path, overrides))


def test_speculation_ends_before_the_archive_exceeds_its_memory(
    scenario_path, tmp_path, monkeypatch
):
    job, world = simulate_job(create_world(scenario_path), tmp_path), create_world(scenario_path)
    model_count = speculator.CACHED_VERSION_COUNT * world.node_table.relay_count + 5
    byte_count = model_count * len(world.learner.initial_version) / speculator.MAX_MEMORY_FRACTION
    monkeypatch.setattr(speculator, "read_memory_allowance", lambda: Mock(amount=byte_count))
    assert can_speculate(world, 3)
    assert not can_speculate(world, 4)
    assert not speculate_job(world, job, list_dry_frames(world, job))[0].is_useful


def create_round(digest=b"a", back_seed=0, **fields):
    plan = RoundPlan(0, 0, 0, back_seed, {}, [[0]], {}, True)
    return PendingRound(Mock(is_closed=False), RoundRequest(0, digest, plan, True, **fields))


def test_only_equal_requests_share_a_result():
    cache = RoundCache((routed := []).append, max_round_count=4)
    first, waiting, late = create_round(is_speculative=True), create_round(due_us=5), create_round()
    others = [create_round(digest=b"b"), create_round(back_seed=1)]
    for entry in (first, waiting, late, *others):
        cache.add_round(entry)
    routed[0].client.send_frame("result", [b"payload"])
    routed[1].client.send_frame("again", [b"payload"])
    cache.add_round(last := create_round())
    for entry, header in ((first, "result"), (waiting, "result"), (late, "again"), (last, "again")):
        entry.client.send_frame.assert_called_once_with(header, [b"payload"])
    assert len(routed) == 4
    assert not any(entry.client.send_frame.called for entry in others)


def test_round_of_a_closed_client_is_requested_again():
    cache = RoundCache((routed := []).append, max_round_count=4)
    cache.add_round(create_round(digest=b"b", is_speculative=True))
    cache.add_round(first := create_round())
    first.client.is_closed = True
    cache.add_round(create_round())
    assert [entry.client.is_closed for entry in routed] == [False, True, False]


def test_cache_holds_no_result_without_a_speculator():
    cache = RoundCache((routed := []).append, max_round_count=4)
    cache.add_round(before := create_round())
    cache.add_round(speculative := create_round(is_speculative=True))
    routed[1].client.send_frame("result", [b"payload"])
    speculative.client.is_closed = True
    cache.add_round(after := create_round())
    assert (routed[0], routed[2], cache.hit_count) == (before, after, 0)


def test_sweeps_job_speculates_from_a_recent_checkpoint_while_it_has_spare_cores(
    scenario_path, monkeypatch
):
    machine = SimpleNamespace(core_share=7, origin=Origin("", 0))
    monkeypatch.setattr(control, "Speculator", create_speculator := Mock())
    monkeypatch.setattr(control, "count_core_share", lambda: machine.core_share)
    subject = SpeculationControl(create_world(scenario_path), True, 0, 0, lambda: machine.origin)
    (process := create_speculator.return_value).has_ended = False

    def count_starts_and_stops(version_count, **changes):
        vars(machine).update(changes)
        subject.update_speculator(version_count)
        return create_speculator.call_count, process.close.call_count

    assert count_starts_and_stops(0) == (0, 0)
    assert count_starts_and_stops(2, core_share=8) == (0, 0)  # Its start is too old.
    assert count_starts_and_stops(3, origin=Origin("saved", 2)) == (1, 0)
    assert create_speculator.call_args.args[-1] == "saved"
    assert count_starts_and_stops(4, core_share=2) == (1, 1)
    assert count_starts_and_stops(5, core_share=8, origin=Origin("later", 5)) == (2, 1)
    process.has_ended = True
    assert count_starts_and_stops(6, core_share=2) == (2, 1)
    assert count_starts_and_stops(6, core_share=8) == (2, 1)
