"""Messages between a relay and its sensors. A tensor travels beside its message, as a buffer."""

from orbitsplit.protocol.consensus.record import Value
from orbitsplit.protocol.messages import Message
from orbitsplit.protocol.timing import LABEL_BYTES, STEP_HEADER_BYTES

Buffer = bytes | bytearray | memoryview


class StepTag(Value, frozen=True):
    """Names one step. A message whose tag the receiver does not expect is refused."""

    sensor: int
    attachment: int  # the millisecond at which the sensor attached, so unique across restarts
    relay: int
    base_version: int
    invited_us: int
    step: int


class Invitation(Message, frozen=True):
    """Starts a round on a sensor. The buffer is the front layers."""

    relay: int
    version: int
    digest: bytes
    confirmed_us: int  # no later version had been committed by this time
    invited_us: int
    expires_us: int


class Gradient(Message, frozen=True):
    tag: StepTag


class StepRefusal(Message, frozen=True):
    tag: StepTag
    reason: str


class Activations(Message, frozen=True):
    tag: StepTag
    labels: bytes


class FrontWeights(Message, frozen=True):
    """The sensor's layers after its last step. `tag.step` is the number of steps."""

    tag: StepTag


ToSensor = Invitation | Gradient | StepRefusal
FromSensor = Activations | FrontWeights


def measure_step_message(message: ToSensor | FromSensor, buffer: Buffer, batch_size: int) -> int:
    label_bytes = batch_size * LABEL_BYTES if isinstance(message, Activations) else 0
    return STEP_HEADER_BYTES + label_bytes + len(buffer)
