"""The choices that a user can replace. A policy only ranks options, so it cannot break a promise.

The lowest priority value goes first; ties go to the lowest node index.
"""

import math
import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.scenario import Scenario, load_factory


class AdmissionRequest(NamedTuple):
    """A relay that waits at a gateway."""

    relay: int
    region: int
    direction: str  # download or upload
    arrived_s: float  # at this gateway
    last_served_s: float  # its last acknowledgement; -1 before the first
    kbit_s: float
    byte_count: int


class SensorCandidate(NamedTuple):
    """An attached sensor that is awake and holds clips."""

    sensor: int
    clip_count: int
    kbit_s: float
    step_s: float
    is_mobile: bool
    random_value: float  # uniform in [0, 1), from the relay's seeded stream


class SuccessorCandidate(NamedTuple):
    """A satellite's pass over a region."""

    satellite: int
    region: int
    relay_count: int
    wait_s: float  # from the aggregator's setting until the candidate rises; 0 if it has risen
    duration_s: float  # of the pass that remains after that


class Policy(Protocol):
    def get_priority(self, option: Any) -> float:
        """Return the rank of `option`. It must depend on `option` alone."""


class LongestUnserved:
    def get_priority(self, option: AdmissionRequest) -> float:
        return option.last_served_s


class FirstCome:
    def get_priority(self, option: AdmissionRequest) -> float:
        return option.arrived_s


class BestWindow:
    def get_priority(self, option: SuccessorCandidate) -> float:
        return -option.relay_count * (option.duration_s - option.wait_s)


@dataclass(frozen=True)
class Policies:
    admission: Policy
    is_just_in_time: bool
    selector: Policy | None  # None: uniform
    successor: Policy


def rank_option(policy: Policy, option: tuple[Any, ...]) -> tuple[float, int]:
    """Return the sort key of `option`, whose first field is a node index."""
    try:
        priority = float(policy.get_priority(option))
    except Exception as error:
        raise JobError(
            f"{type(policy).__name__}.get_priority({option}) raised {format_user_error(error)}"
        ) from error
    if math.isnan(priority):
        raise JobError(f"{type(policy).__name__}.get_priority({option}) returned NaN")
    return priority, option[0]


def create_generator(seed: int, purpose: str, *keys: int) -> random.Random:
    """Return the random stream of one purpose, independent of every other."""
    return random.Random(f"{seed}/{purpose}/{keys}")


def draw_sample(generator: random.Random, options: Sequence[int], count: int) -> list[int]:
    return sorted(generator.sample(options, min(count, len(options))))


def load_policies(scenario: Scenario) -> Policies:
    is_first_come = scenario.admission.policy == "first_come"
    admission = _load_policy("admission.factory", scenario.admission.factory)
    successor = _load_policy("round.successor_factory", scenario.round.successor_factory)
    return Policies(
        admission=admission or (FirstCome() if is_first_come else LongestUnserved()),
        is_just_in_time=not is_first_come,
        selector=_load_policy("training.selector_factory", scenario.training.selector_factory),
        successor=successor or BestWindow(),
    )


def _load_policy(key: str, factory: str | None) -> Policy | None:
    if factory is None:
        return None
    create_policy = load_factory(factory)
    try:
        policy: Policy = create_policy()
    except Exception as error:
        raise InputError(f"{key} = {factory!r} raised {format_user_error(error)}") from error
    if not callable(getattr(policy, "get_priority", None)):
        raise InputError(f"{key} = {factory!r} returned an object without get_priority()")
    return policy
