"""A relay's outstanding contribution, and its copy on the relay's disk.

The relay state that results from a contribution, of the user's algorithm and the local tensors, is stored in the same commit. The
commit that deletes an acknowledged contribution makes that state the current one.
"""

from orbitsplit.protocol.consensus.record import (
    Value,
    compute_digest,
    create_decoder,
    encode,
    prefix_digest,
    strip_digest,
)
from orbitsplit.protocol.context import AdoptedVersion, Environment, NodeContext
from orbitsplit.protocol.messages import ContributionHeader
from orbitsplit.protocol.stored import Reader
from orbitsplit.protocol.training.trainer import TrainingResult

CONTRIBUTION_KEY = "contribution"
PAYLOAD_KEY = "payload"
RELAY_STATE_KEY = "relay_state"


class Contribution(Value, frozen=True):
    header: ContributionHeader
    checksums: tuple[int, ...]
    base_closed_us: int
    relay_state: bytes = b""
    loss: float | None = None  # for the observer alone
    attempt: int = 0
    incarnation: int = 0  # that trained it


def compute_attempt_digest(
    payload_digest: bytes, defect: str | None, attempt: int, incarnation: int
) -> bytes:
    """Return the digest that identifies a result in its header and in the history.

    A payload with a defect is never uploaded, and most hold only zeros. Its digest also covers the
    defect, the attempt and the incarnation that numbered it, so no other result on that base has it.
    """
    fields = payload_digest, defect, attempt, incarnation
    return compute_digest(encode(fields)) if defect else payload_digest


def create_contribution(
    relay: int, incarnation: int, base: AdoptedVersion, result: TrainingResult
) -> Contribution:
    update = result.update
    header = ContributionHeader(
        relay,
        base.info.number,
        result.payload_digest,
        len(update.payload),
        result.clip_count,
        update.defect,
    )
    return Contribution(
        header,
        update.checksums,
        base.info.closed_us,
        update.relay_state,
        update.loss,
        base.attempt,
        incarnation,
    )


def encode_contribution(contribution: Contribution, payload: bytes) -> dict[str, bytes]:
    """Return the values that the relay's disk holds, by key."""
    return {PAYLOAD_KEY: payload, CONTRIBUTION_KEY: prefix_digest(encode(contribution))}


def store_contribution(context: NodeContext, contribution: Contribution, payload: bytes) -> None:
    for key, value in encode_contribution(contribution, payload).items():
        context.store_value(key, value)


def read_contribution(read: Reader) -> tuple[Contribution | None, bytes]:
    """Return the stored contribution and its payload, unless either is absent or corrupt."""
    data = strip_digest(read(CONTRIBUTION_KEY))
    if data is None:
        return None, b""
    contribution = create_decoder(Contribution)(data)
    payload = read(PAYLOAD_KEY) or b""
    header, digest = contribution.header, compute_digest(payload)
    attempt_digest = compute_attempt_digest(
        digest, header.defect, contribution.attempt, contribution.incarnation
    )
    is_intact = header.payload_digest in (attempt_digest, digest)  # the latter before format 6
    return (contribution, payload) if is_intact else (None, b"")


def has_relay_state(environment: Environment) -> bool:
    phases = environment.scenario.list_phases()
    has_algorithm = any(phase.training.algorithm_factory for phase in phases)
    return has_algorithm or environment.learner.local_byte_count > 0


def load_relay_state(context: NodeContext) -> bytes:
    """Return the state after the last acknowledgement, or no bytes if the disk has lost it."""
    return strip_digest(context.read(RELAY_STATE_KEY)) or b""


def promote_relay_state(context: NodeContext, contribution: Contribution) -> None:
    if contribution.relay_state:
        context.store_value(RELAY_STATE_KEY, prefix_digest(contribution.relay_state))


def delete_contribution(context: NodeContext) -> None:
    context.delete_value(CONTRIBUTION_KEY)
    context.delete_value(PAYLOAD_KEY)
