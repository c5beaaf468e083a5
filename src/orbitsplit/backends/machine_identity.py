"""Measures what decides whether two machines compute the same digests."""

import hashlib

from orbitsplit.backends.build_identity import BUILD_DIGEST, describe_platform
from orbitsplit.learning.learner import Learner
from orbitsplit.records.machine import MachineIdentity
from orbitsplit.simulation.world import World


def compute_step_digest(learner: Learner) -> str:
    return hashlib.sha256(learner.initial_version + learner.check_training()).hexdigest()[:16]


def describe_machine(world: World) -> MachineIdentity:
    """The step has the job's first settings, so a fork and its source have one identity."""
    learner = (world.phases[0] if world.phases else world).learner
    platform = describe_platform()
    return MachineIdentity(
        platform.cpu,
        BUILD_DIGEST,
        compute_step_digest(learner),
        platform.instruction_set,
        platform.libraries,
    )
