"""Messages between a relay and its sensors.

One object stands for the same message to or from several sensors, each on its own link. Its
tensor is computed later, from the round's plan, and no state machine reads it.
"""

from collections.abc import Iterable
from typing import NamedTuple

from orbitsplit.protocol.consensus.record import Value
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.messages import Message
from orbitsplit.protocol.timing import STEP_HEADER_BYTES
from orbitsplit.records.member_values import MemberBytes

UNKNOWN_ATTACHMENT = -1


class StepTag(Value, frozen=True):
    """With a sensor and its attachment, names one step. An unexpected tag is refused."""

    relay: int
    base_version: int
    invited_us: int
    step: int


class StepMessage(Message, frozen=True):
    # By sensor: the millisecond at which it attached, which is unique across restarts.
    attachments: dict[int, int]
    tag: StepTag


class Invitation(StepMessage, frozen=True):
    """Starts a round on a sensor. The tensor is the front layers, and its algorithm's state."""

    digest: MemberBytes
    confirmed_us: int  # no invited sensor can have adopted a later version by this time
    expires_us: int


class Gradient(StepMessage, frozen=True):
    """It is the last one of the round for all of its sensors, or for none."""

    is_early_last: bool = False  # It ends the round of stragglers, which return their layers.


class StepRefusal(StepMessage, frozen=True):
    reason: str


class RoundExtension(StepMessage, frozen=True):
    """Replaces the invitation's `expires_us`. The link layer carries it, without size or delay."""

    expires_us: int


class Activations(StepMessage, frozen=True):
    """The tensor is the activations and labels of one batch."""

    battery_levels: dict[int, float] | None = None  # also of invited sensors that are depleted


class FrontWeights(StepMessage, frozen=True):
    """The sensor's layers after its last step. `tag.step` is the number of steps."""

    battery_levels: dict[int, float] | None = None


ToSensor = Invitation | Gradient | StepRefusal | RoundExtension
FromSensor = Activations | FrontWeights
ArrivalTimes = dict[int, int]  # of one message, by sensor
RepeatedBytes = dict[int, dict[int, int]]  # of lost frames, by sensor and `get_message_index`


class ScheduledRound(StepMessage, frozen=True):
    """The messages that a round's links deliver to `attachments`. It is on no link, and has no size.

    An unknown attachment stands for the one that its sensor takes with the invitation.
    """

    deliveries: list[tuple[ToSensor, ArrivalTimes]]
    is_probe: bool  # A group only replies which sensors would accept these invitations.
    repeated_bytes: RepeatedBytes


class ScheduleReply(StepMessage, frozen=True):
    """`attachments` has the group's sensors that join a `ScheduledRound`, which may be none."""

    battery_levels: dict[int, dict[int, float]]  # by the index of the delivery that reports them


class MessageSizes(NamedTuple):
    """The bytes of each message of a round, on the link of one type of sensor."""

    invitation: int
    activations: int
    gradient: int
    front_weights: int


def create_reply(
    environment: Environment, request: Invitation | Gradient, receivers: Iterable[int]
) -> FromSensor:
    """Return the message with which `receivers` answer `request`, without its attachments."""
    tag = request.tag
    if isinstance(request, Invitation):
        return Activations({}, tag)
    tag = StepTag(tag.relay, tag.base_version, tag.invited_us, tag.step + 1)
    phase = environment.get_phase(tag.base_version)
    step_count = phase.get_step_count(next(iter(receivers), 0), tag.invited_us)
    return (FrontWeights if request.is_early_last or tag.step == step_count else Activations)(
        {}, tag
    )


def get_message_index(message: StepMessage, environment: Environment) -> int:
    """Message `2 * step` of a sensor is the request of that step, and the next is its reply.

    The front layers have the index of the longest round's last reply. The refusals follow that.
    """
    kind, tag = type(message), message.tag
    if kind is Invitation:
        return 0
    if kind is Gradient or kind is Activations:
        return 2 * tag.step + (2 if kind is Gradient else 1)
    step_count = environment.get_phase(tag.base_version).scenario.training.steps_per_round
    return 2 * step_count + (1 if kind is FrontWeights else 2 + tag.step)


def measure_request(message: Invitation | Gradient, phase: Environment) -> int:
    """Return the bytes that `message` occupies on the links of all its sensors."""
    costs, is_invitation = phase.learner.sensor_costs, isinstance(message, Invitation)
    sizes = [
        item.invitation_byte_count if is_invitation else item.activation_byte_count
        for item in costs
    ]
    if len(sizes) == 1:
        return len(message.attachments) * (STEP_HEADER_BYTES + sizes[0])
    type_indices = map(phase.sensors.type_index.item, message.attachments)
    return sum([STEP_HEADER_BYTES + sizes[index] for index in type_indices])


def measure_round_messages(environment: Environment, base_version: int) -> list[MessageSizes]:
    """Return the sizes by sensor type."""
    learner = environment.get_phase(base_version).learner
    return [
        MessageSizes(
            STEP_HEADER_BYTES + costs.invitation_byte_count,
            STEP_HEADER_BYTES + costs.activation_byte_count + learner.link_label_byte_count,
            STEP_HEADER_BYTES + costs.activation_byte_count,
            STEP_HEADER_BYTES + costs.front_byte_count,
        )
        for costs in learner.sensor_costs
    ]
