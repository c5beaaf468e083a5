"""Which versions belong to which shard, and where the record says that they are."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from orbitsplit.protocol.consensus.record import ARCHIVE_COPY_COUNT, Archive
from orbitsplit.units import compute_transmission_us

if TYPE_CHECKING:  # `recover` needs no model.
    from orbitsplit.protocol.context import Environment

MAX_SHARD_COUNT = 32  # bounds the record's size
# Each holder is polled twice in every W, so fast crosslinks get only the shards that repairs need:
# in a job of `SHARDED_VERSION_COUNT` versions, one crosslink carries a shard within W.
MIN_SHARD_COUNT, SHARDED_VERSION_COUNT = 4, 10_000
MAX_STRIPE_LENGTH = 32  # a job with fewer versions involves only three holders
MIN_BACKLOG_LIMIT, MAX_BACKLOG_LIMIT = 2, 8
# In each W, the holders together read this much of each of the archive's three copies.
SCRUB_BYTE_COUNT = 8 << 20
MIN_SCRUB_VERSION_COUNT, MAX_SCRUB_VERSION_COUNT = 32, 128


def compute_hop_us(environment: "Environment") -> int:
    """Return the time that one version takes to cross one crosslink."""
    byte_count = environment.learner.version_byte_count
    return max(compute_transmission_us(byte_count, environment.timing.crosslink_kbit_s), 1)


def compute_backlog_limit(environment: "Environment") -> int:
    """Return how many unarchived versions the record holds before commits wait for the archive.

    Every write names them, and each new replica receives them, in at most W / 16 on one crosslink.
    """
    count = environment.timing.pass_window_us // (16 * compute_hop_us(environment))
    return min(max(count, MIN_BACKLOG_LIMIT), MAX_BACKLOG_LIMIT)


def compute_scrub_period_us(environment: "Environment", version_count: int) -> int:
    """Return the time after which a holder reads a version again: W, unless the archive is large."""
    budget = SCRUB_BYTE_COUNT // environment.learner.version_byte_count
    budget = min(max(budget, MIN_SCRUB_VERSION_COUNT), MAX_SCRUB_VERSION_COUNT)
    return environment.timing.pass_window_us * max(version_count, budget) // budget


def create_archive(environment: "Environment") -> Archive:
    """Return an archive without shards, whose stripes cross a crosslink within half a window."""
    window_us, hop_us = environment.timing.pass_window_us, compute_hop_us(environment)
    shard_count = min(
        max(-(-SHARDED_VERSION_COUNT * hop_us // window_us), MIN_SHARD_COUNT),
        len(environment.node_table.core_nodes) // ARCHIVE_COPY_COUNT,
        MAX_SHARD_COUNT,
    )
    length = min(max(window_us // (2 * hop_us), 1), MAX_STRIPE_LENGTH)
    return Archive(length, max(shard_count, 1), ())


def get_shard_index(archive: Archive, number: int) -> int:
    return number // archive.stripe_length % archive.max_shard_count


def is_archived(archive: Archive, number: int) -> bool:
    """Return whether a holder has reported version `number` and the earlier ones of its shard."""
    if not archive.stripe_length or (index := get_shard_index(archive, number)) >= len(
        archive.shards
    ):
        return False
    return any(holder.version_count > number for holder in archive.shards[index].holders)


def iterate_shard_versions(archive: Archive, shard_index: int, start: int = 0) -> Iterator[int]:
    """Yield the version numbers of a shard from `start` on, in ascending order, without end."""
    cycle_length = archive.max_shard_count * archive.stripe_length
    first = start // cycle_length * cycle_length + shard_index * archive.stripe_length
    while True:
        yield from range(max(first, start), first + archive.stripe_length)
        first += cycle_length


def list_sources(archive: Archive, number: int) -> list[int]:
    """Return the satellites that may have version `number`, the likeliest first.

    The holders of shard 0 come last: in a job that began in format 1, they had every version.
    """
    index = get_shard_index(archive, number)
    sources: list[int] = []
    for shard in (*archive.shards[index : index + 1], *archive.shards[:1]):
        sources += [holder.satellite for holder in shard.holders]
        sources += reversed(shard.former_holders)
    return list(dict.fromkeys(sources))
