"""What a job's root and the pools of other machines exchange, beside `workers/frames.py`."""

from orbitsplit.backends.build_identity import BUILD_DIGEST, read_package_versions
from orbitsplit.backends.machine_identity import compute_step_digest
from orbitsplit.backends.processes import read_cpu_name
from orbitsplit.learning import kernels
from orbitsplit.scenario import list_factories
from orbitsplit.simulation.control import Frame
from orbitsplit.simulation.world import World
from orbitsplit.user_code.remote_changes import WorkspaceChanges

POLL_INTERVAL_S = 0.02
HEARTBEAT_INTERVAL_S = 0.25


class PoolDescription(Frame):
    """A pool's first frame."""

    worker_count: int
    identity: dict[str, str]


class PoolHeartbeat(Frame):
    step_time_ns: int  # of its last training step


class PoolFiles(Frame):
    """It precedes the results of the rounds that have read or written them."""

    changes: WorkspaceChanges


def describe_identity(world: World) -> dict[str, str]:
    """Return all that is known to change a round's result from one machine to another."""
    may_use_pytorch = list_factories(world.scenario) or not kernels.is_available()
    names = ("numpy", "torch") if may_use_pytorch else ("numpy",)
    return {
        "CPU": read_cpu_name(),
        "build": BUILD_DIGEST[:16],
        **{name: read_package_versions(*names).get(name, "") for name in names},
        "digest of a training step": compute_step_digest(world.learner),
    }
