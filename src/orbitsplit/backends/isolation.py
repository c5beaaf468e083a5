"""Keeps the user's code out of the processes that jobs share (journal/job-isolation.md).

A disposable child calls `model.factory` and sends back a copy of the learner. If that copy needs
none of the user's code, no process of the job ever runs any, whether it is alone or in a sweep.
Otherwise the job builds its learner itself, and needs hosts of its own.
"""

import contextlib
import pickle
import socket
import sys
from pathlib import Path

from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.data.datasets import Dataset
from orbitsplit.data.partition import Partition
from orbitsplit.learning.learner import Learner, build_learner
from orbitsplit.learning.models.portability import calls_user_code
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.simulation.world import World, build_world


def build_isolated_world(scenario: Scenario, cache_directory: Path | None) -> World:
    """Like `build_world`. The caller must have no other threads."""
    if list(list_factories(scenario)) == ["model.factory"] and not scenario.before_fork:
        return build_world(scenario, cache_directory, _build_isolated_learner)
    return build_world(scenario, cache_directory)


def runs_user_code(world: World) -> bool:
    """Return whether `build_isolated_world` had to call a factory in this process."""
    return bool(list_factories(world.scenario)) and not world.learner.is_copy


def _build_isolated_learner(scenario: Scenario, dataset: Dataset, partition: Partition) -> Learner:
    def send_learner(stream: socket.socket) -> None:
        # After any error the parent builds the learner, and so reports the error itself.
        with contextlib.suppress(Exception, SystemExit):
            learner = build_learner(scenario, dataset, partition)
            if not calls_user_code(learner.check_training):
                reply = pickle.dumps((learner, learner.check_training()), pickle.HIGHEST_PROTOCOL)
                sys.stdout.flush()
                stream.sendall(reply)

    sys.stdout.flush()
    pid, stream = fork_child(send_learner)
    try:
        # The copy fails or differs if the factory has changed a setting that it depends on.
        with stream, stream.makefile("rb") as reader, contextlib.suppress(Exception):
            reply: tuple[Learner, bytes] = pickle.load(reader)
            learner, expected_digest = reply
            learner.attach_inputs(dataset, partition)
            if learner.check_training() == expected_digest:
                return learner
    finally:
        kill_child(pid)
    return build_learner(scenario, dataset, partition)
