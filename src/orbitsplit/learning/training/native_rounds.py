"""A brief round of a fused model, whose halves each take all their turns in one native call.

A step evicts the interpreter from the caches, so each of its turns in `rounds.py` runs cold
(journal/round-loop.md). The results equal those of that module, which computes every other round.
"""

import itertools
import weakref
from typing import Any

import numpy as np

from orbitsplit.learning.kernels import native
from orbitsplit.learning.layout import Buffer, view_bytes
from orbitsplit.learning.learner import Learner, Update
from orbitsplit.learning.training.fused import BackPlan, FusedBack, FusedFronts
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.rounds import BufferLayout, create_front_trainer

MAX_ROUND_FLOP_COUNT = 20e9  # about 50 ms. The watchdog learns of no single step of such a round.
Descriptors = tuple[int, int]  # of the pipes from and to the other half


class NativeRounds:
    """What the rounds of one learner have in common. It holds no reference to that learner."""

    def __init__(self, learner: Learner, back_plan: BackPlan, settings: tuple[Any, ...]) -> None:
        self._back_plan, self._front_settings = back_plan, settings
        self._layout, self._partition = BufferLayout(learner), learner.partition
        self._clip_bytes = view_bytes(np.ascontiguousarray(learner.partition.clip_indices, "i4"))
        model = learner.describe_model()
        clip_flop_count = model["front_flops_per_clip"] + model["back_flops_per_clip"]
        self._step_flop_count = learner.batch_size * clip_flop_count

    def can_compute(self, plan: RoundPlan) -> bool:
        is_brief = sum(map(len, plan.steps)) * self._step_flop_count <= MAX_ROUND_FLOP_COUNT
        return is_brief and plan.change_scale == 1 and not plan.flipped_sensors

    def measure_memory(self, plan: RoundPlan) -> int:
        return len(plan.front_seeds) * self._layout.byte_count

    def serve_fronts(
        self, learner: Learner, plan: RoundPlan, memory: memoryview, descriptors: Descriptors
    ) -> None:
        """Run the sensors' half, until the first byte of a message from the relay's half."""
        chain, *others = self._front_settings
        settings, fronts = ((*chain[:2], learner.get_learning_rate(plan)), *others), []
        for sensor, seed in plan.front_seeds.items():
            held = self._partition.get_held_range(sensor, plan.invited_us)
            clips = self._clip_bytes[4 * held.start : 4 * held.stop]
            fronts.append(native.create_front(settings, clips, seed))
        turns = [[], list(plan.front_seeds)]
        for index, sensors in enumerate([*plan.steps[1:], []]):
            turns += plan.list_returning_sensors(index), sensors
        native.serve_fronts(self._describe_round(plan, memory, turns, descriptors), fronts)

    def compute_round(
        self,
        learner: Learner,
        version_file: Buffer,
        plan: RoundPlan,
        memory: memoryview,
        descriptors: Descriptors,
        request: bytes,
    ) -> Update | None:
        """Send `request` to the sensors' half, and run the relay's.

        Return None at the first byte of a message from that half, or at the pipe's end.
        """
        back = FusedBack(self._back_plan, version_file, learner.get_learning_rate(plan))
        layout, header_byte_count = self._layout, self._layout.header_byte_count
        for start in range(header_byte_count, self.measure_memory(plan), layout.byte_count):
            memory[start : start + len(back.invitation)] = back.invitation
        description = self._describe_round(plan, memory, plan.steps, descriptors)
        clip_count = learner.batch_size * sum(map(len, plan.steps))
        if not back.take_steps(
            description, request, header_byte_count, plan.has_fronts, clip_count
        ):
            return None
        fronts, indices = [], description[2]
        for sensor, weight in plan.clip_counts.items():
            front = memory[indices[sensor] * layout.byte_count :][layout.front]
            fronts.append((sensor, front if plan.has_fronts else back.front, weight))
        update = back.finish_round(fronts)
        return learner.merger.get_phase(plan.base_version).flag_large_update(update)

    def _describe_round(
        self, plan: RoundPlan, memory: memoryview, lists: list[list[int]], descriptors: Descriptors
    ) -> tuple[Any, ...]:
        """Return the argument of `parse_round` in turns.h."""
        indices = dict(zip(plan.front_seeds, itertools.count()))
        return memory, self._layout.byte_count, indices, lists, descriptors


_instances = weakref.WeakKeyDictionary[Learner, NativeRounds | None]()


def find_native_rounds(learner: Learner, plan: RoundPlan) -> NativeRounds | None:
    """Return None if `rounds.py` must compute `plan`."""
    try:
        rounds = _instances[learner]
    except KeyError:
        rounds = _instances[learner] = _create_native_rounds(learner)
    return rounds if rounds and rounds.can_compute(plan) else None


def _create_native_rounds(learner: Learner) -> NativeRounds | None:
    if learner.back_plan is None or learner.trial:
        return None
    fronts = create_front_trainer(learner, None)
    settings = fronts.settings if isinstance(fronts, FusedFronts) else None
    return NativeRounds(learner, learner.back_plan, settings) if settings else None
