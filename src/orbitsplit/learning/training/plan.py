"""The plan of a round: all that its arithmetic depends on, beside its base version."""

import itertools
from collections import Counter

import msgspec


class _MeanCount(float):
    def __index__(self) -> int:  # An algorithm may pass a step count to `range`.
        return round(self)


class RoundPlan(msgspec.Struct, array_like=True, frozen=True):
    """A relay's timeline produces it, and any process of any machine can compute it."""

    relay: int
    invited_us: int
    base_version: int
    back_seed: int
    front_seeds: dict[int, int]  # by sensor of the first step
    steps: list[list[int]]  # the sensors of each step, which all took the previous one
    clip_counts: dict[int, int]  # by sensor: the weight of its front layers
    has_fronts: bool  # if not, no sensor returned its layers, and the front is unchanged
    relay_state: bytes = b""  # of the user's algorithm; empty for the initial one
    change_scale: float = 1.0  # of `corrupt_update` faults
    flipped_sensors: tuple[int, ...] = ()  # of `label_flip` faults

    def count_sensor_steps(self) -> Counter[int]:
        return Counter(itertools.chain(*self.steps))

    def compute_mean_step_count(self) -> float:
        """Return that of the sensors whose layers are averaged, with the weights of that average."""
        counts = self.count_sensor_steps()
        total = sum(weight * counts[sensor] for sensor, weight in self.clip_counts.items())
        total_weight = sum(self.clip_counts.values())
        return _MeanCount(total / total_weight) if total % total_weight else total // total_weight

    def list_returning_sensors(self, step_index: int) -> list[int]:
        """Return the sensors whose last step that is, and whose layers then reach the relay."""
        later = self.steps[step_index + 1] if step_index + 1 < len(self.steps) else []
        if not self.has_fronts or len(later) == len(self.steps[step_index]):
            return []
        return sorted((self.clip_counts.keys() & self.steps[step_index]).difference(later))
