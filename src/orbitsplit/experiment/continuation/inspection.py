"""Compares a stored job with the world of the request, in a task's process. It writes nothing."""

from pathlib import Path

from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.experiment.executor import Inspection
from orbitsplit.experiment.job.checkpoints import CheckpointStore
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.records.layout import NODE_DIRECTORY, find_record_root
from orbitsplit.records.partial_versions import complete_version
from orbitsplit.records.run import Run
from orbitsplit.simulation.cold_start import find_highest_record
from orbitsplit.simulation.world import World


def inspect_job(world: World, run_directory: Path) -> Inspection:
    return Inspection(
        model_difference=find_model_difference(world, run_directory),
        has_saved_state=world.scenario.training.scheme == "central"  # its versions are its state
        or _has_record(run_directory)
        or _has_checkpoint(run_directory),
    )


def find_model_difference(world: World, run_directory: Path) -> str:
    """Return how the model differs from version 0, or no text.

    The values of trainable tensors do not count: a continued job takes them from its records.
    """
    run, version_format = Run(run_directory), world.learner.version_format
    if not run.list_manifest_paths():
        return ""
    stored = run.load_version(0)
    file = complete_version(world.learner.initial_version, version_format.frozen_part.data)
    current = parse_tensors(file)
    for name in sorted(stored.keys() | current.keys()):
        stored_type, current_type = (
            f"{tensors[name].dtype}{list(tensors[name].shape)}" if name in tensors else "absent"
            for tensors in (stored, current)
        )
        if stored_type != current_type:
            return f"the tensor {name} is {stored_type} in version 0 and is now {current_type}"
    for name in version_format.frozen_names:
        if stored[name].tobytes() != current[name].tobytes():
            return f"the frozen parameter {name} differs from version 0's"
    return ""


def _has_record(run_directory: Path) -> bool:
    disks = list_satellite_disks(find_record_root(run_directory, NODE_DIRECTORY))
    return find_highest_record(disks) is not None


def _has_checkpoint(run_directory: Path) -> bool:
    store = CheckpointStore(run_directory)
    store.load_checkpoints()
    return bool(store.checkpoints)
