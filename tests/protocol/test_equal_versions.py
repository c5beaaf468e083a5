"""Versions with equal bytes share one blob on a satellite's disk."""

import pytest
from msgspec.structs import replace
from tests.protocol.harness import create_context, create_ring_scenario
from tests.protocol.test_archive import create_version

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.consensus.record import Archive, Holder, Shard, compute_digest, encode
from orbitsplit.protocol.satellite import Satellite
from orbitsplit.protocol.stored import StoredVersion, read_archived_info, read_blob, read_version
from orbitsplit.simulation.cold_start import assign_epoch, create_first_write
from orbitsplit.simulation.world import build_world

SHARED_FILE = b"equal weights"


def create_distinct_version(number, file=None):
    """Return a version with a manifest of its own."""
    version, manifest = create_version(number, file), encode([number])
    info = replace(version.info, manifest_digest=compute_digest(manifest))
    return StoredVersion(info, version.file, manifest)


def create_write(first, version):
    record, info = first.record, version.info
    record = replace(record, sequence=info.number, round=replace(record.round, versions=(info,)))
    blobs = {info.digest: version.file, info.manifest_digest: version.manifest}
    return m.Write(record, first.blobs | blobs)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_replica_keeps_the_blob_of_an_archived_version_with_another_number(tmp_path, has_restarted):
    world, disk = build_world(create_ring_scenario(tmp_path)), {}
    first = assign_epoch(world, create_first_write(world), 0, list(range(12)))
    node = first.record.members[-1].satellite
    context = create_context(world, node, disk=disk)
    satellite = Satellite(context, None)
    archived = create_distinct_version(0, SHARED_FILE)
    shard = Shard(tuple(Holder((node + offset) % 12, 0, 0) for offset in range(3)), ())
    satellite._dispatch_message(0, m.ArchivePoll(Archive(1, 2, (shard,)), 1, 0, archived))
    if has_restarted:
        disk.update(context.take_effects().stores)
        satellite = Satellite(context, None)

    equal, unarchived, latest = (
        create_distinct_version(number, file)
        for number, file in [(1, SHARED_FILE), (3, None), (5, None)]
    )
    for version in (equal, unarchived, latest):
        satellite._dispatch_message(0, create_write(first, version))

    assert read_version(context.read, latest.info) == latest
    assert read_blob(context.read, unarchived.info.digest) is None
    assert read_blob(context.read, equal.info.manifest_digest) is None
    assert read_version(context.read, read_archived_info(context.read, 0)) == archived
