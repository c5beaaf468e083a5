"""A relay's outstanding contribution, and its copy on the relay's disk."""

import msgspec

from orbitsplit.protocol.consensus.record import (
    Value,
    compute_digest,
    encode,
    prefix_digest,
    strip_digest,
)
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ContributionHeader

CONTRIBUTION_KEY = "contribution"
PAYLOAD_KEY = "payload"


class Contribution(Value, frozen=True):
    header: ContributionHeader
    checksums: tuple[int, ...]
    base_closed_us: int


def store_contribution(context: NodeContext, contribution: Contribution, payload: bytes) -> None:
    context.store_value(PAYLOAD_KEY, payload)
    context.store_value(CONTRIBUTION_KEY, prefix_digest(encode(contribution)))


def load_contribution(context: NodeContext) -> tuple[Contribution | None, bytes]:
    """Return the stored contribution and its payload, unless either is absent or corrupt."""
    data = strip_digest(context.read(CONTRIBUTION_KEY))
    if data is None:
        return None, b""
    contribution = msgspec.msgpack.decode(data, type=Contribution)
    payload = context.read(PAYLOAD_KEY) or b""
    is_intact = compute_digest(payload) == contribution.header.payload_digest
    return (contribution, payload) if is_intact else (None, b"")


def delete_contribution(context: NodeContext) -> None:
    context.delete_value(CONTRIBUTION_KEY)
    context.delete_value(PAYLOAD_KEY)
