"""The arithmetic of a round, on the memory that a relay shares with its sensors.

Each sensor of a round has one slot: a header for its labels, then its tensor. The slot carries all
of that sensor's messages in turn, and each side overwrites it with its reply.
"""

import functools
from collections.abc import Iterable, Mapping
from typing import Any

from orbitsplit.learning.layout import Array, Buffer
from orbitsplit.learning.learner import Learner, Update
from orbitsplit.learning.memory import MAX_RETAINED_BYTE_COUNT, HeapLimit
from orbitsplit.learning.training.fused import FusedBack, FusedFronts
from orbitsplit.learning.training.sessions import FrontSession, TrainingSetup
from orbitsplit.units import round_up

SLOT_ALIGNMENT = 64
Slots = Mapping[int, memoryview]  # by sensor


class SlotLayout:
    def __init__(self, learner: Learner) -> None:
        label_byte_count = learner.label_byte_count
        self.header_byte_count = start = round_up(label_byte_count, SLOT_ALIGNMENT)
        self.labels = slice(0, label_byte_count)
        self.activations = slice(start, start + learner.activation_byte_count)
        self.front = slice(start, start + learner.front_byte_count)
        self.byte_count = round_up(max(self.activations.stop, self.front.stop), SLOT_ALIGNMENT)


class StagedFronts:
    """The operations of `FusedFronts`, for any model, optimiser and codec."""

    def __init__(self, setup: TrainingSetup, layout: SlotLayout) -> None:
        self._setup, self._layout = setup, layout

    def start_fronts(self, starts: list[tuple[Array, int, memoryview]]) -> list[Any]:
        sessions = []
        for clip_indices, seed, slot in starts:
            sessions.append(FrontSession(self._setup, slot[self._layout.front], clip_indices, seed))
            self._write_activations(sessions[-1], slot)
        return sessions

    def step_fronts(self, pairs: list[tuple[Any, memoryview]], is_last: bool) -> None:
        for session, slot in pairs:
            session.backward(slot[self._layout.activations])
            if is_last:
                slot[self._layout.front] = session.get_weights()
            else:
                self._write_activations(session, slot)

    def _write_activations(self, session: FrontSession, slot: memoryview) -> None:
        slot[self._layout.activations], slot[self._layout.labels] = session.forward()


class SensorRounds:
    """The front layers of every sensor of one process that is in a round."""

    def __init__(self, learner: Learner) -> None:
        self._learner = learner
        self._fronts: dict[int, Any] = {}

    @functools.cached_property
    def _trainer(self) -> FusedFronts | StagedFronts:
        learner, layout = self._learner, SlotLayout(self._learner)
        if learner.fused_front is None:
            return StagedFronts(learner.setup, layout)
        return FusedFronts(
            learner.fused_front, *learner.train_clips, learner.batch_size, layout.header_byte_count
        )

    def start_fronts(self, seeds: Mapping[int, int], slots: Slots) -> None:
        """Replace the front layers in the slot of each sensor of `seeds` by its first activations."""
        get_clip_indices = self._learner.partition.get_clip_indices
        starts = [(get_clip_indices(sensor), seed, slots[sensor]) for sensor, seed in seeds.items()]
        self._fronts.update(zip(seeds, self._trainer.start_fronts(starts), strict=True))

    def step_fronts(self, sensors: Iterable[int], slots: Slots, is_last: bool) -> None:
        """Replace each gradient by the next activations or, if `is_last`, by the front layers."""
        get_front = self._fronts.pop if is_last else self._fronts.__getitem__
        self._trainer.step_fronts(
            [(get_front(sensor), slots[sensor]) for sensor in sensors], is_last
        )

    def drop_front(self, sensor: int) -> None:
        self._fronts.pop(sensor, None)


class RelayRound:
    """A relay's back layers, from a base version to its contribution."""

    def __init__(self, learner: Learner, version_file: Buffer, seed: int, slots: Slots) -> None:
        """Write the front layers into each of `slots`."""
        self._layout = layout = SlotLayout(learner)
        self._slots = slots
        plan = learner.back_plan
        is_small = plan and plan.max_byte_count < MAX_RETAINED_BYTE_COUNT
        self._heap_limit = None if is_small else HeapLimit()
        self._session = (
            FusedBack(plan, version_file) if plan else learner.start_back(version_file, seed)
        )
        for slot in slots.values():
            slot[layout.front] = self._session.front

    def step_back(self, sensors: list[int]) -> None:
        """Step on the activations of `sensors`, and replace them by their gradients."""
        layout, slots = self._layout, self._slots
        if isinstance(self._session, FusedBack):
            self._session.step_in_place(
                [slots[sensor][layout.activations] for sensor in sensors],
                b"".join([slots[sensor][layout.labels] for sensor in sensors]),
            )
            return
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
        update = self._session.finish_round(
            [
                (sensor, self._slots[sensor][front] if has_fronts else base, clip_count)
                for sensor, clip_count in clip_counts.items()
            ]
        )
        if self._heap_limit:
            del self._session, base
            self._heap_limit.release_growth()
        return update
