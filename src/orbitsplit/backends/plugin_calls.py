"""Calls of the user's plug-ins from nodes on standing hosts, which never run the user's code.

Such a node has copies of its job's merger and policies. Each method of theirs that would reach the
user's code is a pure function of its arguments, so the job's coordinator computes it instead.
See journal/shared-jobs.md.
"""

import io
import operator
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from orbitsplit.errors import JobError, describe_failure
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.protocol.policies import CheckedPolicy, Policies, Policy
from orbitsplit.simulation.world import World

# Takes a method's path from the world and its pickled arguments. Returns its pickled result.
PluginCaller = Callable[[str, bytes], bytes]


@dataclass
class RemoteMethod:
    """The method at `path` from the coordinator's world."""

    path: str
    call_plugin: PluginCaller | None = None  # A host sets it when it unpickles this object.

    def __call__(self, *arguments: object) -> Any:
        if self.call_plugin is None:
            raise JobError(f"{self.path} has no connection to the job's coordinator")
        _ArgumentPickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(arguments)
        return pickle.loads(self.call_plugin(self.path, stream.getvalue()))


@dataclass
class RemotePolicy(Policy):
    _get_priorities: RemoteMethod

    def get_priority(self, option: Any) -> float:
        return self.list_priorities([option])[0]

    def list_priorities(self, options: Sequence[Any]) -> list[float]:
        return self._get_priorities(options) if options else []


class _ArgumentPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        return (bytes, (bytes(value),)) if type(value) is memoryview else NotImplemented


def delegate_merger(world: World) -> Merger:
    """Return a copy of the merger of `world` that holds none of the user's code."""
    return world.learner.merger.delegate_plugins(
        lambda name: RemoteMethod(f"learner.merger.{name}")
    )


def delegate_policies(world: World) -> Policies:
    """Return a copy of the policies of `world` that holds none of the user's code."""
    remote_policies: dict[str, Any] = {
        name: RemotePolicy(RemoteMethod(f"policies.{name}.list_priorities"))
        for name, policy in vars(world.policies).items()
        if isinstance(policy, CheckedPolicy)
    }
    return replace(world.policies, **remote_policies)


def answer_call(world: World, path: str, arguments: memoryview) -> bytes:
    """Return the pickled result of a `RemoteMethod`. Raise JobError as its host would have."""
    try:
        result = operator.attrgetter(path)(world)(*pickle.loads(arguments))
    except (Exception, SystemExit) as error:
        raise JobError(describe_failure(error)) from error
    return pickle.dumps(result, pickle.HIGHEST_PROTOCOL)
