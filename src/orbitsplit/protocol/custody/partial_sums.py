"""Partial sums: a carrier adds payloads of one base version and clip count, and sends only their sum.

Those payloads have one weight, so the round's integer sum is the same as without the carrier's. The
ledger merges a sum whole or not at all. An entry that it has decided makes the other entries' relays
upload again, so only a bundle that has never been copied is summable. See journal/partial-sums.md.
"""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from orbitsplit.learning.layout import view_bytes
from orbitsplit.protocol.access.parts import Parts
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.messages import Bundle, BundleKey, ContributionHeader
from orbitsplit.records.shared_blobs import create_blob

Operand = tuple[ContributionHeader, bytes, list[BundleKey]]  # a whole payload or sum


def iterate_sums(
    environment: Environment, bundles: Iterable[Bundle]
) -> Iterator[tuple[list[BundleKey], list[Bundle]]]:
    """Yield the keys of summable `bundles` with the bundles of their sum, where that is smaller."""
    merger = environment.learner.merger
    for group in _group_operands(bundles):
        if sum(len(data) for _, data, _ in group) <= merger.sum_byte_count:
            continue
        operands = [item for item in group if _is_intact(environment, *item[:2])]
        if sum(len(data) for _, data, _ in operands) <= merger.sum_byte_count:
            continue
        total = merger.create_sum()
        for header, data, _ in operands:
            (merger.add_partial_sum if header.entries else merger.add_payload)(total, data, 1)
        entries = [entry for header, _, _ in operands for entry in header.list_entries()]
        data = create_blob(view_bytes(total))
        header = replace(
            entries[0],
            payload_digest=compute_digest(data),
            byte_count=len(data),
            entries=tuple((entry.relay, entry.payload_digest) for entry in entries),
        )
        keys = [key for _, _, own_keys in operands for key in own_keys]
        yield keys, split_payload(environment, header, 0, data, is_summable=True)


def split_payload(
    environment: Environment, header: ContributionHeader, start: int, data: bytes, is_summable: bool
) -> list[Bundle]:
    """Return the bundles of `data`, which begins at byte `start` of its payload or sum."""
    size = environment.get_routes().byte_counts["up"]
    return [
        Bundle(header, start + offset, data[offset : offset + size], is_summable=is_summable)
        for offset in range(0, len(data), size)
    ]


def _group_operands(bundles: Iterable[Bundle]) -> Iterator[list[Operand]]:
    """Yield the complete payloads and sums of each base version and clip count, of distinct relays."""
    by_header: dict[ContributionHeader, list[Bundle]] = {}
    for bundle in bundles:
        by_header.setdefault(bundle.header, []).append(bundle)
    groups: dict[tuple[int, int], list[ContributionHeader]] = {}
    for header, own in by_header.items():
        if sum(len(bundle.data) for bundle in own) == header.byte_count:
            groups.setdefault((header.base_version, header.clip_count), []).append(header)
    for headers in groups.values():
        operands, relays = [], set[int]()
        for header in headers if headers[1:] else ():
            own_relays = {entry.relay for entry in header.list_entries()}
            if relays.isdisjoint(own_relays):
                relays |= own_relays
                own = by_header[header]
                operands.append((header, _join_bundles(own), [item.get_key() for item in own]))
        yield operands


def _join_bundles(bundles: list[Bundle]) -> bytes:
    parts = Parts()
    for bundle in bundles:
        parts.add_part(bundle.offset, bundle.data)
    return parts.get_prefix()


def _is_intact(environment: Environment, header: ContributionHeader, data: bytes) -> bool:
    """The core cannot check an entry, so a payload that it would drop or refuse is not summed."""
    return compute_digest(data) == header.payload_digest and (
        bool(header.entries) or environment.learner.merger.check_payload(data) is None
    )
