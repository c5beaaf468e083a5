"""What a job's root and the pools of other machines exchange, beside `workers/frames.py`."""

import sys

from orbitsplit.backends.build_identity import BUILD_DIGEST
from orbitsplit.backends.machine_identity import compute_step_digest
from orbitsplit.backends.processes import read_cpu_name
from orbitsplit.simulation.control import Frame
from orbitsplit.simulation.world import World

POLL_INTERVAL_S = 0.02
HEARTBEAT_INTERVAL_S = 0.25
_LIBRARIES = ("numpy", "torch")


class PoolDescription(Frame):
    """A pool's first frame."""

    worker_count: int
    identity: dict[str, str]


class PoolHeartbeat(Frame):
    step_time_ns: int  # of its last training step


def describe_identity(world: World) -> dict[str, str]:
    """Return all that is known to change a round's result from one machine to another."""
    step_digest = compute_step_digest(world.learner)  # It may import PyTorch.
    return {
        "CPU": read_cpu_name(),
        "build": BUILD_DIGEST[:16],
        **{name: str(getattr(sys.modules.get(name), "__version__", "")) for name in _LIBRARIES},
        "digest of a training step": step_digest,
    }
