"""A cold start: the coordinator installs a record under a new epoch while no node runs.

Nodes never do this themselves, because a retired replica set that did would fork the history.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from operator import attrgetter

from msgspec.structs import replace

from orbitsplit.errors import JobError
from orbitsplit.protocol.aggregation.ledger import (
    DUPLICATE,
    STALE,
    create_first_round,
    get_closed_base,
)
from orbitsplit.protocol.archive.chain import find_chain
from orbitsplit.protocol.consensus.record import (
    NO_ARCHIVE,
    NO_TERM,
    QUORUM_SIZE,
    REPLICA_COUNT,
    Member,
    Record,
    Term,
    decode_outcomes,
    get_domain,
)
from orbitsplit.protocol.consensus.succession import NO_REGION, rank_passes
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.stored import Reader, StoredVersion, read_blob
from orbitsplit.records.events import (
    DEFECTS,
    ContributionAcknowledged,
    ContributionRefused,
    ReaderAdopted,
    RelayAdopted,
    Row,
)
from orbitsplit.records.names import format_contribution_id
from orbitsplit.simulation.world import World

UNRECORDED_MESSAGE = "a client saw {}, which no surviving satellite's disk records"
_CHECKED_ROWS = (ReaderAdopted, RelayAdopted, ContributionAcknowledged, ContributionRefused)


def find_highest_record(disks: list[Reader], history: Iterable[Row] = ()) -> Write | None:
    """Return the highest record of the current chain whose blobs all survive, with those blobs.

    It need not be known to be committed: two losses can leave a committed one on a single disk.
    """
    seen_digests = {row.version: row.digest for row in history if isinstance(row, ReaderAdopted)}
    records = find_chain(disks, seen_digests).records
    for record, disk in records:
        variants = [record]
        if record.round.versions[-1].number not in seen_digests:
            variants[:0] = _restore_merged_payloads(record, (other for other, _ in records))
        for variant in variants:
            if write := _read_write(variant, (disk, *disks)):
                return write
    return None


def _restore_merged_payloads(record: Record, others: Iterable[Record]) -> Iterator[Record]:
    """Yield `record` with the payloads of its latest version, if it has dropped them and `others` not.

    An aggregator drops them in the slot of the commit, before the reader has saved them.
    """
    for other in () if record.round.merged_payload_blobs else others:
        digests = other.round.merged_payload_blobs
        if digests and other.round.versions[-1] == record.round.versions[-1]:
            yield replace(record, round=replace(record.round, merged_payload_blobs=digests))


def _read_write(record: Record, disks: Sequence[Reader]) -> Write | None:
    blobs = {}
    for digest in record.list_blob_digests():
        copies = (read_blob(disk, digest) for disk in disks)
        if (blob := next((copy for copy in copies if copy is not None), None)) is None:
            return None
        blobs[digest] = blob
    return Write(record, blobs)


def create_first_write(world: World) -> Write:
    state, blobs = create_first_round(
        world.learner.initial_version, world.learner.merger.get_phase(-1).initial_state
    )
    return Write(Record(NO_TERM, 0, (), (), NO_REGION, state, NO_ARCHIVE), blobs)


def rank_first_replicas(world: World, now_us: int, satellites: list[int]) -> list[int]:
    """Return the first aggregator among `satellites`, and those that it reaches, nearest first.

    A split core starts on its hosts if a quorum of them is running, even while they are apart.
    """
    hosts = sorted(set(world.plan.list_core_hosts(now_us)).intersection(satellites))
    if len(hosts) < QUORUM_SIZE:
        return _rank_connected(world, now_us, satellites)
    components = world.plan.find_components(now_us)
    connected = max(([node for node in item if node in hosts] for item in components), key=len)
    return list(dict.fromkeys([*_rank_connected(world, now_us, connected), *hosts]))


def _rank_connected(world: World, now_us: int, satellites: list[int]) -> list[int]:
    available = set(satellites)
    risen = [
        entry.satellite for entry in rank_passes(world, now_us) if entry.satellite in available
    ]
    nearest: list[int] = []
    # A satellite that sets before it could hand off is the last choice, whatever pass follows.
    passes = sorted(world.plan.list_region_passes(now_us, now_us + 1), key=attrgetter("end_us"))
    ends_us = {entry.satellite: entry.end_us for entry in passes}
    limit_us = now_us + world.timing.handoff_lead_us
    setting = {satellite for satellite, end_us in ends_us.items() if end_us <= limit_us}
    for candidate in sorted(dict.fromkeys(risen + satellites), key=setting.__contains__):
        routes = world.router.find_routes(candidate, available - {candidate}, now_us, 0)
        if len(routes) >= len(nearest):
            nearest = [candidate, *sorted(routes, key=lambda node: (routes[node].arrival_us, node))]
        if len(nearest) >= REPLICA_COUNT:
            break
    return nearest


def assign_epoch(world: World, write: Write, now_us: int, satellites: list[int]) -> Write:
    """Return `write` for a new replica set with a quorum among `satellites`, which boot at `now_us`."""
    nearest = rank_first_replicas(world, now_us, satellites)
    if len(nearest) < QUORUM_SIZE:
        raise JobError(
            f"no {QUORUM_SIZE} running satellites can reach each other over crosslinks, so no "
            "round can be replicated; `orbitsplit plan` shows the crosslinks' reach"
        )
    first = nearest[0]
    # A quorum needs links at one time, so a domain of its own counts only among those connected now.
    connected = world.plan.find_component(first, now_us)
    by_domain = {get_domain(node): node for node in reversed(nearest) if node in connected}
    # A member that is down counts as a lost one, which the aggregator replaces or readmits.
    others = [*world.plan.list_core_hosts(now_us), *satellites, *world.node_table.core_nodes]
    chosen = list(dict.fromkeys([*by_domain.values(), *nearest, *others]))[:REPLICA_COUNT]
    incarnation = now_us // 1000
    record = replace(
        write.record,
        term=Term(incarnation, 0, first, incarnation),
        sequence=0,
        members=tuple(Member(satellite, incarnation) for satellite in sorted(chosen)),
        old_members=(),
    )
    return Write(record, write.blobs)


def check_against_history(
    record: Record, history: Iterable[Row], carried_staleness: float = math.inf
) -> None:
    """Raise JobError if `record` lacks a version or an outcome that a client has seen.

    A header's defect needs no record. With carriers, one implies the refusals beyond the staleness limit `carried_staleness`.
    """
    latest = record.round.versions[-1]
    outcomes = {outcome.relay: outcome for outcome in decode_outcomes(record.round.outcomes)}
    history = [row for row in history if isinstance(row, _CHECKED_ROWS)]
    for row in history:
        if isinstance(row, ReaderAdopted | RelayAdopted):
            if row.version > latest.number:
                raise JobError(_describe_lost_record(row.version, history))
            if row.version < latest.number or (row.version, row.digest) == (
                latest.number,
                latest.digest,
            ):
                continue
            subject = f"version {row.version}"
        elif isinstance(row, ContributionAcknowledged) or (
            isinstance(row, ContributionRefused) and row.reason not in (DUPLICATE, *DEFECTS)
        ):
            outcome = outcomes.get(row.relay)
            is_stale = latest.number - row.base_version > carried_staleness
            is_unrecorded = get_closed_base(outcome) < row.base_version
            if is_stale and is_unrecorded and isinstance(row, ContributionRefused):
                continue
            seen = (row.base_version, row.payload_digest, getattr(row, "version", None))
            if outcome and (
                outcome.base_version > row.base_version
                or (outcome.base_version, outcome.payload_digest, outcome.version) == seen
                # Another payload under a stale id is stale too, and has no entry of its own.
                or (
                    outcome.base_version == row.base_version
                    and outcome.reason == getattr(row, "reason", None) == STALE
                )
            ):
                continue
            subject = f"the outcome of {format_contribution_id(row.relay, row.base_version)}"
        else:
            continue
        raise JobError(UNRECORDED_MESSAGE.format(subject))


def _describe_lost_record(seen_version: int, history: Iterable[Row]) -> str:
    """No surviving record has reached `seen_version`. The archives may still hold every version."""
    acknowledged: set[tuple[int, int, int]] = set()
    for row in history:
        if isinstance(row, ReaderAdopted | RelayAdopted):
            seen_version = max(seen_version, row.version)
        elif isinstance(row, ContributionAcknowledged):
            acknowledged.add((row.version, row.relay, row.base_version))
    text = (
        f"a client saw version {seen_version}, but the record of the round that follows it is on no "
        "surviving satellite's disk"
    )
    if lost := sorted(key[1:] for key in acknowledged if key[0] > seen_version):
        text += (
            f", with {len(lost):,} acknowledged contributions, "
            f"such as {format_contribution_id(*lost[0])}"
        )
    return f"{text}; `orbitsplit recover` rebuilds the versions that the disks hold"


def check_latest_version(write: Write, is_conflicting: Callable[[StoredVersion], bool]) -> None:
    """Raise JobError if the latest version of `write` lost its number to another commit.

    A deposed aggregator's unconfirmed version can have the same weights as the committed one.
    """
    info = write.record.round.versions[-1]
    if is_conflicting(
        StoredVersion(info, write.blobs[info.digest], write.blobs[info.manifest_digest])
    ):
        raise JobError(UNRECORDED_MESSAGE.format(f"version {info.number}"))
