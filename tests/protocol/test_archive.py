"""Shards, their repair, and the records of format 1."""

import itertools
from collections import Counter
from functools import partial

import pytest
from msgspec.structs import astuple, replace
from tests.protocol.harness import (
    WINDOW_S,
    RecordingNetwork,
    advance_time,
    create_context,
    create_ring_scenario,
    run_job,
)
from tests.seeded.fakes import MemoryFiles

from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import JobError
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.archive import layout
from orbitsplit.protocol.archive.holder import ArchiveHolder
from orbitsplit.protocol.archive.index import ArchiveIndex
from orbitsplit.protocol.archive.layout import get_shard_index, iterate_shard_versions
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import (
    Archive,
    Holder,
    Shard,
    VersionInfo,
    compute_digest,
    decode_record,
    encode,
    get_domain,
)
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.stored import StoredVersion, format_blob_key
from orbitsplit.records.events import FaultFired
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world

AGGREGATOR = 9
VERSION_COUNT = 200


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ring")
    return build_world(create_ring_scenario(directory, satellite_count=80))


def create_version(number, file=None):
    file, manifest = file or b"weights %d" % number, encode([])
    info = VersionInfo(number, compute_digest(file), b"", compute_digest(manifest), 0)
    return StoredVersion(info, file, manifest)


def create_poll(version_count, latest=None, source_count=VERSION_COUNT):
    """Satellite 0 is a new holder of the only shard, beside 1 and 2."""
    holders = (Holder(1, 0, source_count), Holder(2, 0, source_count), Holder(0, -1, 0))
    return m.ArchivePoll(
        Archive(32, 1, (Shard(holders, ()),)), version_count, VERSION_COUNT, latest
    )


def create_holder(world):
    context, network = create_context(world, 0), RecordingNetwork()
    return ArchiveHolder(context, network, lambda number: None), context, network


def answer_queries(holder, network, sources):
    """Answer as the satellites `sources` until no query is left. Return what each was asked."""
    requested = Counter()
    while queries := network.take_sent(m.ArchiveQuery):
        for source, query in queries:
            for number in query.numbers if source in sources else ():
                requested[source, number] += 1
                holder.handle_message(source, m.ArchiveCopy(create_version(number)))
    return requested


def get_version_count(holder, network, version_count=VERSION_COUNT):
    holder.handle_message(AGGREGATOR, create_poll(version_count))
    return network.take_sent(m.ArchiveStatus)[-1][1].version_counts[0][1]


def test_every_version_is_in_exactly_one_shard():
    archive = Archive(7, 5, ())
    shards = [list(itertools.islice(iterate_shard_versions(archive, i), 21)) for i in range(5)]
    assert sorted(itertools.chain(*shards)) == list(range(105))
    assert all(get_shard_index(archive, n) == i for i, shard in enumerate(shards) for n in shard)


@pytest.mark.parametrize("version_count", [1000, 100_000])
def test_a_long_job_is_spread_over_the_constellation_in_a_small_record(tmp_path, version_count):
    world = build_world(create_ring_scenario(tmp_path, satellite_count=80, crosslink_kbit_s=100))
    context, network = create_context(world, 0), RecordingNetwork()
    record = create_first_write(world).record
    index = ArchiveIndex(context, network, PeerMonitor(context, network), record)
    index.add_shards(version_count - 1)
    shards = [[holder.satellite for holder in shard.holders] for shard in index.archive.shards]
    assert all(len(set(map(get_domain, shard))) == 3 for shard in shards)
    loads = Counter(
        satellite
        for number in range(version_count)
        for satellite in shards[get_shard_index(index.archive, number)]
    )
    assert max(loads.values()) < version_count / 10
    assert len(encode(index.archive)) < 1000


@pytest.mark.parametrize("crosslink_kbit_s", [2000, 10_000, 1e6])
def test_fast_crosslinks_get_only_the_shards_that_a_repair_needs(tmp_path, crosslink_kbit_s):
    scenario = create_ring_scenario(tmp_path, satellite_count=80, crosslink_kbit_s=crosslink_kbit_s)
    world = build_world(scenario)
    shard_count = layout.create_archive(world).max_shard_count
    archive_us = layout.SHARDED_VERSION_COUNT * layout.compute_hop_us(world)
    assert archive_us / shard_count <= world.timing.pass_window_us
    assert shard_count == layout.MIN_SHARD_COUNT or (
        archive_us / (shard_count - 1) > world.timing.pass_window_us
    )


def test_a_version_stays_in_the_record_once_a_holder_is_known_to_have_restarted(world):
    context, network = create_context(world, 0), RecordingNetwork()
    holders = tuple(Holder(satellite, 0, 1) for satellite in (1, 2, 3))
    record = replace(
        create_first_write(world).record, archive=Archive(32, 1, (Shard(holders, ()),))
    )
    monitor = PeerMonitor(context, network)
    index = ArchiveIndex(context, network, monitor, record)
    assert index.count_archived(record.round.versions) == 1
    monitor.record_reply(2, incarnation=500)
    assert index.count_archived(record.round.versions) == 0
    index.handle_status(2, m.ArchiveStatus(500, ((0, 1),), ()))
    assert index.count_archived(record.round.versions) == 1


def test_a_repair_draws_each_version_once_from_both_holders(world):
    holder, _, network = create_holder(world)
    holder.handle_message(AGGREGATOR, create_poll(VERSION_COUNT))
    requested = answer_queries(holder, network, sources=(1, 2))
    assert sorted(number for _, number in requested.elements()) == list(range(VERSION_COUNT))
    assert min(Counter(source for source, _ in requested).values()) > VERSION_COUNT / 4
    assert get_version_count(holder, network) == VERSION_COUNT


def test_a_repair_continues_without_a_silent_source(world):
    holder, context, network = create_holder(world)
    holder.handle_message(AGGREGATOR, create_poll(VERSION_COUNT))
    for _ in range(WINDOW_S // 2):
        answer_queries(holder, network, sources=(2,))
        advance_time(context, 1)
    assert get_version_count(holder, network) == VERSION_COUNT


def test_a_repair_asks_its_only_holder_again_after_a_timeout(world):
    holder, context, network = create_holder(world)
    poll = create_poll(VERSION_COUNT)
    holder.handle_message(AGGREGATOR, poll)
    for second in range(2 * WINDOW_S):
        answer_queries(holder, network, sources=(2,) if second > WINDOW_S // 2 else ())
        advance_time(context, 1)
        if second % 10 == 0:
            holder.handle_message(AGGREGATOR, poll)
    assert get_version_count(holder, network) == VERSION_COUNT


def list_query_times_s(world, answers_probes):
    """Return when the only known holder is queried in 12 windows, if no copy arrives."""
    holder, context, network = create_holder(world)
    holders = (Holder(40, 0, 1), Holder(2, 0, 0), Holder(0, -1, 0))
    poll, times_s = m.ArchivePoll(Archive(32, 1, (Shard(holders, ()),)), 1, 1, None), []
    for second in range(12 * WINDOW_S):
        holder.handle_message(AGGREGATOR, poll)
        while queries := network.take_sent(m.ArchiveQuery):
            for source, query in queries:
                if source != 40:
                    holder.handle_message(source, m.ArchiveMiss(query.numbers))
                elif query.numbers:
                    times_s.append(second)
                elif answers_probes:
                    holder.handle_message(source, m.ArchiveMiss(()))
        advance_time(context, 1)
    return times_s


def test_only_a_source_that_answers_its_probe_gets_a_longer_timeout(world):
    silent_gaps_s, busy_gaps_s = (
        [end - start for start, end in itertools.pairwise(list_query_times_s(world, flag))]
        for flag in (False, True)
    )
    assert max(silent_gaps_s) < 1.5 * WINDOW_S < 3 * WINDOW_S < max(busy_gaps_s)


def test_a_holder_answers_a_probe(world):
    holder, _, network = create_holder(world)
    holder.handle_message(1, m.ArchiveQuery(()))
    assert network.take_sent(m.ArchiveMiss) == [(1, m.ArchiveMiss(()))]


def test_a_version_is_found_on_a_satellite_that_the_record_does_not_name(world):
    holder, _, network = create_holder(world)
    for _ in range(20):
        holder.handle_message(AGGREGATOR, create_poll(1, source_count=0))
        while queries := network.take_sent(m.ArchiveQuery):
            for source, query in queries:
                copy = m.ArchiveCopy(create_version(0))
                holder.handle_message(
                    source, copy if source == 57 else m.ArchiveMiss(query.numbers)
                )
    assert get_version_count(holder, network, 1) == 1


@pytest.mark.parametrize("is_final_check", [False, True])
def test_a_corrupt_copy_is_reported_as_missing(world, is_final_check):
    """A holder reads every copy within one pass window, and again before the job ends."""
    files, network = MemoryFiles(None), RecordingNetwork()
    context = create_context(world, 0)
    context.device.read = partial(files.read, 0)
    context.device.has_value = partial(files.has_value, 0)
    holder = ArchiveHolder(context, network, lambda number: None)
    versions = [create_version(number) for number in range(5)]
    for version in versions:
        holder.handle_message(1, m.ArchiveCopy(version))
    files.commit(0, 0, context.take_effects().stores, True)
    assert get_version_count(holder, network, 5) == 5
    assert holder.confirm_copies()
    files.corrupt_value(0, format_blob_key(versions[3].info.digest))
    if is_final_check:
        assert not holder.confirm_copies()
    else:
        advance_time(context, WINDOW_S)
    assert get_version_count(holder, network, 5) == 3


def test_two_versions_under_one_number_violate_an_invariant(world):
    holder, _, _ = create_holder(world)
    holder.handle_message(AGGREGATOR, create_poll(1, create_version(0)))
    with pytest.raises(InvariantError, match="one number"):
        holder.handle_message(1, m.ArchiveCopy(create_version(0, b"other weights")))


def test_recover_writes_a_later_shard_from_a_disk_without_a_record(world, tmp_path):
    holder, context, _ = create_holder(world)
    for number in (2, 3, 6):
        holder.handle_message(1, m.ArchiveCopy(create_version(number)))
    node_disk = NodeDisk(tmp_path / "nodes" / "satellite-0")
    node_disk.commit(context.take_effects().stores, needs_sync=True)
    node_disk.release_descriptors()
    with pytest.raises(JobError, match=r"versions \[0, 1, 4, 5\]"):
        recover_versions(tmp_path, tmp_path / "recovered")
    files = [path.read_bytes() for path in sorted(tmp_path.glob("recovered/*.safetensors"))]
    assert files == [b"weights 2", b"weights 3", b"weights 6"]


def test_the_holders_in_a_record_of_format_1_become_shard_0(world):
    record = create_first_write(world).record
    holders = (Holder(1, 0, 90), Holder(2, 0, 90), Holder(3, 500, 12))
    decoded = decode_record(encode([*astuple(record)[:6], holders, (4,)]))
    assert decoded == replace(record, archive=Archive(0, 0, (Shard(holders, (4,)),)))


def test_repair_outruns_the_loss_of_two_holders_in_every_three_windows(tmp_path):
    """A copy of the whole archive would take over 3W on these crosslinks."""
    fault = {
        "at_s": 3600,
        "every_s": 3.2 * WINDOW_S,
        "targets": ["archive", "archive"],
        "disk": "empty",
        "duration_s": WINDOW_S,
    }
    overrides = {"faults": [fault], "round.duration_s": 40, "model.conv_channels": [16, 64]}
    scenario = create_ring_scenario(
        tmp_path,
        satellite_count=24,
        relay_count=2,
        crosslink_kbit_s=80,
        end_s=9000,
        overrides=overrides,
    )
    trial = run_job(scenario, 5600)
    archive_s = sum(len(entry.version.file) for entry in trial.versions) * 8 / 80_000
    assert archive_s > 3 * WINDOW_S
    assert sum(isinstance(row, FaultFired) for row in trial.events) >= 5
