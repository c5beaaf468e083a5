"""A relay's outstanding contribution, and its copy on the relay's disk."""

import msgspec

from orbitsplit.protocol.consensus.record import (
    Value,
    compute_digest,
    encode,
    prefix_digest,
    strip_digest,
)
from orbitsplit.protocol.context import NodeContext, TrainingJob
from orbitsplit.protocol.messages import ContributionHeader
from orbitsplit.protocol.training.trainer import TrainingResult

CONTRIBUTION_KEY = "contribution"
PAYLOAD_KEY = "payload"


class Contribution(Value, frozen=True):
    header: ContributionHeader
    checksums: tuple[int, ...]
    base_closed_us: int


def create_contribution(relay: int, job: TrainingJob, result: TrainingResult) -> Contribution:
    update = result.update
    header = ContributionHeader(
        relay,
        job.info.number,
        result.payload_digest,
        len(update.payload),
        result.clip_count,
        update.defect,
    )
    return Contribution(header, update.checksums, job.info.closed_us)


def encode_contribution(contribution: Contribution, payload: bytes) -> dict[str, bytes]:
    """Return the values that the relay's disk holds, by key."""
    return {PAYLOAD_KEY: payload, CONTRIBUTION_KEY: prefix_digest(encode(contribution))}


def store_contribution(context: NodeContext, contribution: Contribution, payload: bytes) -> None:
    for key, value in encode_contribution(contribution, payload).items():
        context.store_value(key, value)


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
