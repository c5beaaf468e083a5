"""Keeps the user's code out of the processes that jobs share (journal/job-isolation.md).

A disposable child calls `model.factory` and sends back a copy of the learner. If that copy needs
none of the user's code, no process of the job ever runs any, whether it is alone or in a sweep.
Otherwise the job builds its learner itself, and needs workers of its own.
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
from orbitsplit.learning.models.portability import (
    calls_user_code,
    imports_library,
    require_portability,
)
from orbitsplit.learning.process_settings import read_process_settings
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.simulation.world import World, build_world
from orbitsplit.user_code.input_check import check_reads


@check_reads()
def build_isolated_world(scenario: Scenario, cache_directory: Path | None) -> World:
    """Like `build_world`. The caller must have no other threads."""
    create_learner = _build_isolated_learner if _can_isolate(scenario) else build_learner
    return build_world(scenario, cache_directory, create_learner)


def runs_user_code(world: World) -> bool:
    """Return whether `build_isolated_world` had to call a factory in this process."""
    return bool(list_factories(world.scenario)) and not world.learner.is_copy


def _can_isolate(scenario: Scenario) -> bool:
    """A child that imported a library such as `timm` would take seconds, and almost never succeed."""
    factories = list_factories(scenario)
    is_candidate = list(factories) == ["model.factory"] and not scenario.before_fork
    return is_candidate and not imports_library(factories["model.factory"])


def _build_isolated_learner(scenario: Scenario, dataset: Dataset, partition: Partition) -> Learner:
    learner = _copy_learner(scenario, dataset, partition)
    return learner or build_learner(scenario, dataset, partition)


def _copy_learner(scenario: Scenario, dataset: Dataset, partition: Partition) -> Learner | None:
    """Return a child's learner, or None after any error or if that copy cannot train."""

    def send_learner(stream: socket.socket) -> None:
        # After any error the job builds the learner, and so reports the error itself.
        with contextlib.suppress(Exception, SystemExit):
            require_portability()
            settings = read_process_settings()
            learner = build_learner(scenario, dataset, partition)
            if read_process_settings() == settings and not calls_user_code(learner.check_training):
                learner.include_model()
                reply = pickle.dumps((learner, learner.check_training()), pickle.HIGHEST_PROTOCOL)
                sys.stdout.flush()
                stream.sendall(reply)
        sys.stdout.flush()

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
    return None
