"""The world of a cohort: its members' common timeline, with each one's own learner and merger."""

import dataclasses
import hashlib
import io
import pickle
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Any, TypeVar, cast

import numpy as np

from orbitsplit.backends.assignment import NodeLearner, select_node_attributes
from orbitsplit.data.datasets import Dataset
from orbitsplit.data.partition import Partition
from orbitsplit.errors import CohortSplitError, JobError
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.records.member_values import (
    MemberGroup,
    group_members,
    require_agreement,
    select_member,
    stack_members,
)
from orbitsplit.scenario.value_keys import encode_timeline_keys
from orbitsplit.simulation.world import World

# The others are compared as they are. A router has only what follows from the plan and the timing.
OWN_FIELDS = ("scenario", "learner", "dataset", "router", "branch_counts")
_Result = TypeVar("_Result")


def join_worlds(worlds: Sequence[World]) -> World:
    """Return the world that `worlds` share. Raise CohortSplitError if they differ beyond values.

    No node may have used any of them yet, because that fills their caches.
    """
    if len(worlds) == 1:
        return worlds[0]
    descriptions = list(map(_describe_timeline, worlds))
    for name in descriptions[0]:
        require_agreement([own[name] for own in descriptions], f"the digest of their {name}")
    return dataclasses.replace(worlds[0], learner=CohortLearner([own.learner for own in worlds]))


def _describe_timeline(world: World) -> dict[str, str]:
    """Return a digest of each part of `world` that the protocol or the link model can read."""
    learner, merger, blocks = world.learner, world.learner.merger, world.plan.blocks
    attributes = select_node_attributes(learner)
    parts = {field.name: getattr(world, field.name) for field in dataclasses.fields(world)}
    parts = {name: value for name, value in parts.items() if name not in OWN_FIELDS}
    parts |= {
        # Its other attributes are caches, which depend on the process that has computed a block.
        "plan": (blocks.source.digest, blocks.get_block(0).contacts, world.plan.pass_window_us),
        "scenario": encode_timeline_keys(world.scenario),
        "learner": attributes | {"version_format": learner.version_format.frozen_names},
        "merger": (len(merger.initial_state), merger.sum_byte_count, merger.keeps_payloads),
    }
    return {name: _hash_value(value) for name, value in parts.items()}


def _hash_value(value: object) -> str:
    pickler = _ValuePickler(stream := io.BytesIO())
    pickler.fast = (
        True  # Without a memo, the result does not depend on which equal objects are one.
    )
    pickler.dump(value)
    return hashlib.sha256(stream.getbuffer()).hexdigest()[:16]


class _ValuePickler(pickle.Pickler):
    def persistent_id(self, value: object) -> str | None:
        if isinstance(value, np.ndarray):  # Its flags depend on whether a cache supplied it.
            return f"{value.dtype} {value.shape} {hashlib.sha256(value.tobytes()).hexdigest()}"
        return None


class CohortLearner(MemberGroup, NodeLearner):
    """Nodes read the members' common numbers. A worker selects a member to train."""

    members: tuple[Learner, ...]

    def __init__(self, members: Sequence[Learner]) -> None:
        MemberGroup.__init__(self, members)
        vars(self).update(select_node_attributes(members[0]))

    def __reduce__(self) -> tuple[Any, ...]:
        return CohortLearner, (self.members,)

    def attach_inputs(self, dataset: Dataset, partition: Partition) -> None:
        for learner in self.members:
            learner.attach_inputs(dataset, partition)

    @cached_property
    def initial_version(self) -> bytes:
        return group_members([learner.initial_version for learner in self.members])

    @cached_property
    def merger(self) -> Merger:
        return cast(Merger, CohortMerger(learner.merger for learner in self.members))


class CohortMerger(MemberGroup):
    """The part of `Merger` that nodes use. The members must agree on every weight and refusal."""

    members: tuple[Merger, ...]

    @property
    def keeps_payloads(self) -> bool:
        return self.members[0].keeps_payloads

    @property
    def initial_state(self) -> bytes:
        return group_members([merger.initial_state for merger in self.members])

    def get_phase(self, base_version: int) -> "CohortMerger":
        return self  # No fork is a member.

    def delegate_plugins(self, create_proxy: Callable[..., Any]) -> "CohortMerger":
        return self  # Nor is a job with a plug-in.

    def get_weight(self, *arguments: object) -> int:
        return require_agreement(self._call_members(Merger.get_weight, *arguments), "a weight")

    def check_payload(self, payload: bytes) -> str | None:
        return require_agreement(self._call_members(Merger.check_payload, payload), "a refusal")

    def measure_norm(self, payload: bytes) -> Any:
        return group_members(self._call_members(Merger.measure_norm, payload))

    def create_sum(self) -> Any:
        return group_members(self._call_members(Merger.create_sum))

    def add_payload(self, *arguments: object) -> None:
        self._call_members(Merger.add_payload, *arguments)

    def aggregate_payloads(self, payloads: list[bytes]) -> Any:
        return group_members(self._call_members(Merger.aggregate_payloads, payloads))

    def commit(self, *arguments: object) -> Any:
        return stack_members(self._call_members(Merger.commit, *arguments))

    def _call_members(self, method: Callable[..., _Result], *arguments: object) -> list[_Result]:
        """A member whose call fails leaves the cohort, and then meets that failure alone."""
        results = []
        for index, merger in enumerate(self.members):
            try:
                results.append(method(merger, *select_member(arguments, index)))
            except JobError as error:
                labels = [int(other == index) for other in range(len(self.members))]
                raise CohortSplitError(f"a member has failed: {error}", labels) from error
        return results
