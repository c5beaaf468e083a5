"""The choices that a user can replace. A policy only ranks options, so it cannot break a promise.

The lowest priority value goes first; ties go to the lowest node index. A commit rule is called in
the same way, and its value is a time (`aggregation/commit_plugin.py`).
"""

import math
import random
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from orbitsplit.attributes import InlineAttributes
from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.learning.plugins.witness_pool import create_plugin
from orbitsplit.learning.seeding import save_generators
from orbitsplit.protocol.aggregation.commit_plugin import FuturePasses
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.base import Section
from orbitsplit.user_code.factories import Factory, find_factory
from orbitsplit.user_code.workspace import watch_call

SAMPLE_GROWTH = 1.25  # of the call count, between two checks of a policy by a new object


class AdmissionRequest(NamedTuple):
    """A relay that waits at a gateway."""

    relay: int
    region: int
    direction: str  # download or upload
    arrived_s: float  # at this gateway
    last_served_s: float  # when its last turn ended; -1 before the first
    kbit_s: float
    byte_count: int


class SensorCandidate(NamedTuple):
    """An attached sensor that is awake, holds clips, and is not known to be depleted."""

    sensor: int
    clip_count: int
    kbit_s: float
    step_s: float
    is_mobile: bool
    random_value: float  # uniform in [0, 1), from the relay's seeded stream
    battery_level: float = 1.0  # the remaining fraction, as last reported to this relay


class SuccessorCandidate(NamedTuple):
    """A satellite's pass over a region."""

    satellite: int
    region: int
    relay_count: int
    wait_s: float  # from the aggregator's setting until the candidate rises; 0 if it has risen
    duration_s: float  # of the pass that remains after that


class Policy(ABC):
    @abstractmethod
    def get_priority(self, option: Any) -> float:
        """Return the rank of `option`. It must depend on `option` alone."""

    def list_priorities(self, options: Sequence[Any]) -> list[float]:
        return list(map(self.get_priority, options))


class LongestUnserved(Policy):
    def get_priority(self, option: AdmissionRequest) -> float:
        return option.last_served_s


class FirstCome(Policy):
    def get_priority(self, option: AdmissionRequest) -> float:
        return option.arrived_s


class BestWindow(Policy):
    def get_priority(self, option: SuccessorCandidate) -> float:
        return -option.relay_count * (option.duration_s - option.wait_s)


class CheckedPolicy(Policy):
    """A user's policy. It is asked twice, so that state or randomness ends the job.

    A running maximum gives the same value twice, so a new object checks a sample of the values.
    Each call also repeats the first, whose value a deadline in wall time would change.
    """

    def __init__(self, factory: Factory, method_name: str) -> None:
        self._method_name = method_name
        self._factory, self._call_count, self._next_sample_count = factory, 0, 2.0
        self._policy = self._create_policy()
        self._first_call: tuple[Any, float] | None = None  # its option and value

    def get_priority(self, option: Any) -> float:
        self._call_count += 1
        is_sampled = self._call_count >= self._next_sample_count
        if is_sampled:
            self._next_sample_count = self._call_count * SAMPLE_GROWTH
        value = self._call_policy(option)
        self._call_policy(option, value, uses_new_object=is_sampled)
        self._first_call = self._first_call or (option, value)
        self._call_policy(*self._first_call)
        return value

    def _call_policy(
        self, option: Any, expected: float | None = None, uses_new_object: bool = False
    ) -> float:
        try:
            policy = self._create_policy() if uses_new_object else self._policy
            with watch_call():
                value = float(getattr(policy, self._method_name)(option))
        except (Exception, SystemExit) as error:
            raise self._describe_failure(option, f"raised {format_user_error(error)}") from error
        if expected not in (None, value):
            outcome = f"returned {expected} and then {value}; it must depend on the option alone"
            raise self._describe_failure(option, outcome)
        if math.isnan(value):
            raise self._describe_failure(option, "returned NaN")
        return value

    def _describe_failure(self, option: Any, outcome: str) -> JobError:
        return JobError(f"{type(self._policy).__name__}.{self._method_name}({option}) {outcome}")

    def _create_policy(self) -> Any:
        restore_generators = save_generators()
        try:
            policy = create_plugin(self._factory)
        finally:
            restore_generators()
        if not callable(getattr(policy, self._method_name, None)):
            description = self._factory.description
            raise InputError(f"{description} returned an object without {self._method_name}()")
        return policy


@dataclass(frozen=True)
class Policies(InlineAttributes):
    admission: Policy
    is_just_in_time: bool
    selector: Policy | None  # None: uniform
    successor: Policy
    commit_rule: Policy | None = None  # None: `round.commit_rule`
    future_passes: FuturePasses = field(default_factory=FuturePasses)  # for that rule


def rank_option(policy: Policy, option: tuple[Any, ...]) -> tuple[float, int]:
    """Return the sort key of `option`, whose first field is a node index."""
    return policy.get_priority(option), option[0]


def rank_options(policy: Policy, options: Sequence[tuple[Any, ...]]) -> list[tuple[float, int]]:
    """Like `rank_option` of each, but in one call of a policy that is in another process."""
    priorities = policy.list_priorities(options)
    return [(priority, option[0]) for priority, option in zip(priorities, options, strict=True)]


def create_generator(seed: int, purpose: str, *keys: int) -> random.Random:
    """Return the random stream of one purpose, independent of every other."""
    return random.Random(f"{seed}/{purpose}/{keys}")


def draw_sample(generator: random.Random, options: Sequence[int], count: int) -> list[int]:
    return sorted(generator.sample(options, min(count, len(options))))


def load_policies(scenario: Scenario) -> Policies:
    is_first_come = scenario.admission.policy == "first_come"
    admission = _load_policy(scenario.admission, "admission.")
    successor = _load_policy(scenario.round, "round.successor_")
    return Policies(
        admission=admission or (FirstCome() if is_first_come else LongestUnserved()),
        is_just_in_time=not is_first_come,
        selector=_load_policy(scenario.training, "training.selector_"),
        successor=successor or BestWindow(),
        commit_rule=_load_policy(scenario.round, "round.commit_", "get_close_time"),
    )


def _load_policy(
    section: Section, key_prefix: str, method_name: str = "get_priority"
) -> Policy | None:
    factory = find_factory(section, key_prefix)
    return CheckedPolicy(factory, method_name) if factory else None
