"""The arithmetic of a round, on the memory that a relay shares with its sensors.

Each sensor of a round has one slot: a header for its labels, then its tensor. The slot carries all
of that sensor's messages in turn, and each side overwrites it with its reply.
"""

from collections.abc import Iterable, Mapping

from orbitsplit.learning.layout import Buffer
from orbitsplit.learning.learner import Learner, Update
from orbitsplit.learning.sessions import FrontSession
from orbitsplit.units import round_up

SLOT_ALIGNMENT = 64
Slots = Mapping[int, memoryview]  # by sensor


class SlotLayout:
    def __init__(self, learner: Learner) -> None:
        setup = learner.setup
        label_byte_count = setup.settings.batch_size * setup.labels.itemsize
        self.header_byte_count = start = round_up(label_byte_count, SLOT_ALIGNMENT)
        self.labels = slice(0, label_byte_count)
        self.activations = slice(start, start + learner.activation_byte_count)
        self.front = slice(start, start + learner.front_byte_count)
        self.byte_count = round_up(max(self.activations.stop, self.front.stop), SLOT_ALIGNMENT)


class SensorRounds:
    """The front layers of every sensor of one process that is in a round."""

    def __init__(self, learner: Learner) -> None:
        self._learner = learner
        self._layout = SlotLayout(learner)
        self._sessions: dict[int, FrontSession] = {}

    def start_fronts(self, seeds: Mapping[int, int], slots: Slots) -> None:
        """Replace the front layers in the slot of each sensor of `seeds` by its first activations."""
        for sensor, seed in seeds.items():
            slot = slots[sensor]
            session = self._learner.start_front(slot[self._layout.front], sensor, seed)
            self._sessions[sensor] = session
            self._write_activations(session, slot)

    def step_fronts(self, sensors: Iterable[int], slots: Slots, is_last: bool) -> None:
        """Replace each gradient by the next activations or, if `is_last`, by the front layers."""
        for sensor in sensors:
            session, slot = self._sessions[sensor], slots[sensor]
            session.backward(slot[self._layout.activations])
            if is_last:
                slot[self._layout.front] = self._sessions.pop(sensor).get_weights()
            else:
                self._write_activations(session, slot)

    def drop_front(self, sensor: int) -> None:
        self._sessions.pop(sensor, None)

    def _write_activations(self, session: FrontSession, slot: memoryview) -> None:
        slot[self._layout.activations], slot[self._layout.labels] = session.forward()


class RelayRound:
    """A relay's back layers, from a base version to its contribution."""

    def __init__(self, learner: Learner, version_file: Buffer, seed: int, slots: Slots) -> None:
        """Write the front layers into each of `slots`."""
        self._layout = layout = SlotLayout(learner)
        self._slots = slots
        self._session = learner.start_back(version_file, seed)
        for slot in slots.values():
            slot[layout.front] = self._session.front

    def step_back(self, sensors: list[int]) -> None:
        """Step on the activations of `sensors`, and replace them by their gradients."""
        layout, slots = self._layout, self._slots
        batches = [
            (sensor, slots[sensor][layout.activations], slots[sensor][layout.labels].tobytes())
            for sensor in sensors
        ]
        for (_, activations, _), gradient in zip(batches, self._session.step(batches), strict=True):
            if gradient is not activations:
                activations[:] = gradient

    def finish_round(self, clip_counts: Mapping[int, int], has_fronts: bool) -> Update:
        """Return the model's change. Without `has_fronts`, the front layers are unchanged."""
        base, front = self._session.front, self._layout.front
        return self._session.finish_round(
            [
                (sensor, self._slots[sensor][front] if has_fronts else base, clip_count)
                for sensor, clip_count in clip_counts.items()
            ]
        )
