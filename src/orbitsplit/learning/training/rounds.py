"""The arithmetic of a round, on the memory that a relay shares with its sensors.

Each sensor of a round has one buffer: a header for its labels and a norm, then its tensor. The buffer carries all
of that sensor's messages in turn, and each side overwrites it with its reply.
"""

import functools
import struct
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from orbitsplit.learning.layout import Buffer, list_slices
from orbitsplit.learning.learner import Learner, Update
from orbitsplit.learning.plugins.recordings import declare_earlier_rounds
from orbitsplit.learning.training.fused import (
    FrontStart,
    FusedBack,
    FusedFronts,
    replace_learning_rate,
)
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.sessions import FrontSession
from orbitsplit.units import NEVER_US, round_up

BUFFER_ALIGNMENT = 64
GROUP_BYTE_COUNT = 1 << 20  # of the fronts whose gradients exist at once
_NORM = struct.Struct("<f")
SensorBuffers = Mapping[int, memoryview]  # by sensor


class BufferLayout:
    def __init__(self, learner: Learner) -> None:
        label_byte_count, norm_byte_count = learner.label_byte_count, learner.norm_byte_count
        start = round_up(label_byte_count + _NORM.size + 1, BUFFER_ALIGNMENT)
        self.header_byte_count = start
        # The relay clears this byte if it has no gradient.
        self.gradient_flag_index = start - 1
        self.has_norm = norm_byte_count > 0
        self.labels = slice(0, label_byte_count)
        self.activations = slice(start, start + learner.activation_byte_count - norm_byte_count)
        self.front = slice(start, start + learner.front_byte_count - norm_byte_count)
        self.invitation = slice(start, start + learner.invitation_byte_count)
        end = max(self.activations.stop, self.invitation.stop)
        self.byte_count = round_up(end, BUFFER_ALIGNMENT)

    def read_norm(self, buffer: memoryview) -> float:
        """Return that of the gradient of the sender's parameters, which only clipping needs."""
        return float(_NORM.unpack_from(buffer, self.labels.stop)[0]) if self.has_norm else 0.0

    def write_norm(self, buffer: memoryview, norm: float) -> None:
        _NORM.pack_into(buffer, self.labels.stop, norm)


class StagedFronts:
    """The operations of `FusedFronts`, for any model, optimiser, algorithm and codec."""

    def __init__(self, learner: Learner, layout: BufferLayout, plan: RoundPlan | None) -> None:
        self._learner, self._layout, self._plan = learner, layout, plan
        self._group_size = max(GROUP_BYTE_COUNT // max(learner.front_byte_count, 1), 1)

    def start_fronts(self, starts: list[FrontStart]) -> list[Any]:
        layout, pairs = self._layout, []
        for clip_indices, seed, buffer, step_count, type_index in starts:
            invitation = buffer[layout.invitation]
            session = self._learner.create_front(
                invitation, clip_indices, seed, self._plan, step_count or 1, type_index
            )
            session.undrawn_step_count = step_count or 0
            session.offer_buffer(buffer[layout.activations])
            pairs.append((session, buffer))
        self._write_activations(pairs)
        return [session for session, _ in pairs]

    def step_fronts(self, pairs: list[tuple[Any, memoryview]], is_last: bool) -> None:
        layout = self._layout
        for part in list_slices(len(pairs), self._group_size):
            for session, buffer in (group := pairs[part]):
                has_gradient = buffer[layout.gradient_flag_index]
                session.propagate_gradient(buffer[layout.activations] if has_gradient else None)
            for session, buffer in group:
                layout.write_norm(buffer, session.take_step(layout.read_norm(buffer)))
                if is_last:
                    buffer[layout.front] = session.get_weights()
            if not is_last:
                self._write_activations(group)

    def _write_activations(self, pairs: list[tuple[FrontSession, memoryview]]) -> None:
        layout = self._layout
        for session, _ in pairs:
            session.queue_batches()
        for session, buffer in pairs:
            buffer[layout.activations], buffer[layout.labels] = session.forward()
            buffer[layout.gradient_flag_index] = 1


def create_front_trainer(learner: Learner, plan: RoundPlan | None) -> FusedFronts | StagedFronts:
    layout = BufferLayout(learner)
    if learner.fused_front is None:
        return StagedFronts(learner, layout, plan)
    chain = replace_learning_rate(learner.fused_front, learner.get_learning_rate(plan))
    images, labels = learner.train_clips
    return FusedFronts(chain, images, labels, learner.batch_size, layout.header_byte_count)


class SensorRounds:
    """The front layers of a round's sensors."""

    def __init__(self, learner: Learner, plan: RoundPlan | None = None) -> None:
        """Only the user's algorithm, a learning-rate schedule and arriving clips need the `plan`."""
        self._learner, self._plan = learner, plan
        self._fronts: dict[int, Any] = {}

    @functools.cached_property
    def _trainer(self) -> FusedFronts | StagedFronts:
        return create_front_trainer(self._learner, self._plan)

    def start_fronts(self, seeds: Mapping[int, int], buffers: SensorBuffers) -> None:
        """Replace the front layers in the buffer of each sensor of `seeds` by its first activations."""
        get_clip_indices = self._learner.partition.get_clip_indices
        step_counts = self._plan.count_sensor_steps() if self._plan else dict[int, int]()
        time_us = self._plan.invited_us if self._plan else NEVER_US
        type_indices = self._learner.crossing_types
        starts = [
            FrontStart(
                get_clip_indices(sensor, time_us),
                seed,
                buffers[sensor],
                step_counts.get(sensor),
                0 if type_indices is None else type_indices.item(sensor),
            )
            for sensor, seed in seeds.items()
        ]
        self._fronts.update(zip(seeds, self._trainer.start_fronts(starts), strict=True))

    def step_fronts(self, sensors: Iterable[int], buffers: SensorBuffers, is_last: bool) -> None:
        """Replace each gradient by the next activations or, if `is_last`, by the front layers."""
        get_front = self._fronts.pop if is_last else self._fronts.__getitem__
        self._trainer.step_fronts(
            [(get_front(sensor), buffers[sensor]) for sensor in sensors], is_last
        )


class RelayRound:
    """A relay's back layers, from a base version to its contribution."""

    def __init__(
        self,
        learner: Learner,
        version_file: Buffer,
        seed: int,
        buffers: SensorBuffers,
        plan: RoundPlan | None = None,
    ) -> None:
        """Write the invitation into each of `buffers`."""
        self._layout = layout = BufferLayout(learner)
        self._buffers, self._flip_labels = buffers, learner.flip_labels
        self._flipped_sensors = plan.flipped_sensors if plan else ()
        self._session = (
            FusedBack(learner.back_plan, version_file, learner.get_learning_rate(plan))
            if learner.back_plan and (plan is None or plan.change_scale == 1)
            else learner.start_back(version_file, seed, plan)
        )
        self._activations, self._labels = dict[int, memoryview](), dict[int, memoryview]()
        for sensor, buffer in buffers.items():
            buffer[layout.invitation] = self._session.invitation
            self._activations[sensor] = buffer[layout.activations]
            self._labels[sensor] = buffer[layout.labels]

    def step_back(self, sensors: list[int], returned: Iterable[int] = ()) -> None:
        """Step on the activations of `sensors`, and replace them by their gradients.

        The sensors of `returned` have answered the previous step with their layers.
        """
        layout, buffers = self._layout, self._buffers
        for sensor in self._flipped_sensors:
            if sensor in sensors:
                buffers[sensor][layout.labels] = self._flip_labels(buffers[sensor][layout.labels])
        if isinstance(self._session, FusedBack):
            self._session.step_in_place(
                list(map(self._activations.__getitem__, sensors)),
                b"".join(map(self._labels.__getitem__, sensors)),
            )
            return
        self._clip_last_step([*sensors, *returned])
        batches = [
            (sensor, self._activations[sensor], self._labels[sensor].tobytes())
            for sensor in sensors
        ]
        gradients = self._session.step(batches)
        for (sensor, activations, _), gradient in zip(batches, gradients, strict=True):
            if gradient is None:  # `FusedFronts` reads no flag, and takes no step on zeros.
                buffers[sensor][layout.gradient_flag_index] = 0
                activations[:] = bytes(len(activations))
            elif gradient is not activations:
                activations[:] = gradient
        for sensor in sensors if layout.has_norm else ():
            layout.write_norm(buffers[sensor], self._session.gradient_norms[sensor])

    def finish_round(self, clip_counts: Mapping[int, int], has_fronts: bool) -> Update:
        """Return the model's change. Without `has_fronts`, the front layers are unchanged."""
        self._clip_last_step(clip_counts if has_fronts else ())
        base, front = self._session.front, self._layout.front
        return self._session.finish_round(
            [
                (sensor, self._buffers[sensor][front] if has_fronts else base, clip_count)
                for sensor, clip_count in clip_counts.items()
            ]
        )

    def _clip_last_step(self, sensors: Iterable[int]) -> None:
        """The replies of `sensors` carry their fronts' norms, so clipping adds no round trip."""
        if self._layout.has_norm and not isinstance(self._session, FusedBack):
            read_norm = self._layout.read_norm
            self._session.clip_steps(
                {sensor: read_norm(self._buffers[sensor]) for sensor in sensors}
            )


def measure_memory(learner: Learner, plan: RoundPlan) -> int:
    """Return the bytes that the buffers of the round's sensors occupy."""
    return len(plan.front_seeds) * BufferLayout(learner).byte_count


def divide_memory(memory: memoryview, learner: Learner, plan: RoundPlan) -> SensorBuffers:
    stride = BufferLayout(learner).byte_count
    return {
        sensor: memory[index * stride : (index + 1) * stride]
        for index, sensor in enumerate(plan.front_seeds)
    }


def iterate_fronts(learner: Learner, plan: RoundPlan, buffers: SensorBuffers) -> Iterator[None]:
    """Run the sensors' half of `plan`, and yield whenever `buffers` hold their next messages."""
    rounds = SensorRounds(learner, plan)
    with declare_earlier_rounds(plan.base_version):
        rounds.start_fronts(plan.front_seeds, buffers)
    yield
    for index, sensors in enumerate([*plan.steps[1:], []]):
        if returning := plan.list_returning_sensors(index):
            rounds.step_fronts(returning, buffers, is_last=True)
        if sensors:
            rounds.step_fronts(sensors, buffers, is_last=False)
        yield


def compute_round(
    learner: Learner,
    version_file: Buffer,
    plan: RoundPlan,
    buffers: SensorBuffers,
    fronts: Iterator[None],
) -> Update:
    """Run the relay's half of `plan`, in turn with `fronts`, which acts as `iterate_fronts`."""
    with declare_earlier_rounds(plan.base_version):  # Each version has merged at least one.
        relay_round = RelayRound(learner, version_file, plan.back_seed, buffers, plan)
        for index, sensors in enumerate(plan.steps):
            next(fronts)
            relay_round.step_back(sensors, plan.list_returning_sensors(index - 1) if index else ())
        if plan.has_fronts:
            next(fronts)
        update = relay_round.finish_round(plan.clip_counts, plan.has_fronts)
    if learner.trial:
        del relay_round  # Its witnesses now serve the trial.
        learner.trial.repeat_if_due()
    return learner.merger.get_phase(plan.base_version).flag_large_update(update)
