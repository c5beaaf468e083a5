"""Compares a stored job with the world of the request, in a task's process. It writes nothing."""

import json
import math
from pathlib import Path

import msgspec
import numpy as np

from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.data.split_samples import check_samples, sample_splits
from orbitsplit.errors import ChangedJobError, InputError, JobError
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.experiment.job.continuation.checkpoint_copy import count_copied_versions
from orbitsplit.experiment.job.continuation.decision import Inspection
from orbitsplit.experiment.job.continuation.mixed_records import (
    check_complete_records,
    check_logs,
    read_intact_rows,
)
from orbitsplit.experiment.job.continuation.rewind import count_seen_versions, read_source_info
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.migration.disks import find_migration_obstacle
from orbitsplit.experiment.job.resolved_inputs import find_input_difference
from orbitsplit.experiment.job.summary import describe_run
from orbitsplit.records.checksums import FIRST_FORMAT, read_checksums
from orbitsplit.records.layout import (
    CHECKSUM_FILE,
    EVENT_LOG,
    NODE_DIRECTORY,
    READER_LOG,
    RELAY_LOG_PATTERN,
    RUN_FILE,
    find_record_root,
)
from orbitsplit.records.probes import Probe, check_probe_files, read_probe
from orbitsplit.records.run import Run
from orbitsplit.simulation.cold_start import check_against_history, find_highest_record
from orbitsplit.simulation.world import World


def inspect_job(world: World, run_directory: Path) -> Inspection:
    check_resolved_inputs(world, run_directory)
    if is_complete := read_stored_job(run_directory).summary is not None:
        check_logs(Run(run_directory), [EVENT_LOG])  # before the continuation deletes the summary
    return Inspection(
        model_difference=find_model_difference(world, run_directory),
        migration_obstacle=find_migration_obstacle(world, Run(run_directory)),
        has_saved_state=world.scenario.training.scheme == "central"  # its versions are its state
        or _has_checkpoint(run_directory)
        or _has_record(run_directory, is_complete)
        or count_copied_versions(run_directory) > 0,
    )


def check_resolved_inputs(world: World, run_directory: Path) -> None:
    """Raise InputError unless `world` has the fleet, data and contacts that the job began with."""
    has_info = (run_directory / RUN_FILE).exists()
    if not (stored := Run(run_directory).info if has_info else read_source_info(run_directory)):
        return
    if world.scenario.data.factory:
        check_samples(sample_splits(world.dataset), stored)
    if difference := find_input_difference(stored, current := describe_run(world)):
        raise ChangedJobError(
            f"{run_directory}: the job's input files now give other values than at its start: "
            f"{difference}. Continue it with its own release and libraries"
        )
    if has_lost_run_checksum(run_directory) and stored != json.loads(msgspec.json.encode(current)):
        raise InputError(
            f"{run_directory / RUN_FILE} has lost its line in {CHECKSUM_FILE}, and this build "
            f"writes another one. If it is intact, run `sha256sum {RUN_FILE} >> {CHECKSUM_FILE}` "
            "in its directory"
        )


def has_lost_run_checksum(run_directory: Path) -> bool:
    """Return whether run.json lacks the line that its format gave it."""
    return (
        (run_directory / RUN_FILE).exists()
        and Run(run_directory).format_history.initial_format >= FIRST_FORMAT
        and RUN_FILE not in read_checksums(run_directory)
    )


def find_model_difference(world: World, run_directory: Path) -> str:
    """Return how the model differs from the first intact version, or no text.

    The values of trainable tensors do not count: a continued job takes them from its records.
    """
    run, version_format = Run(run_directory), world.learner.version_format
    numbers = (int(path.stem) for path in run.list_manifest_paths())
    # All versions have the same tensors. A damaged one is written again only after this check.
    if (number := next(filter(run.has_intact_version, numbers), None)) is None:
        return ""
    stored = run.load_version(number)
    current = world.learner.parse_initial_tensors()
    for name in sorted(stored.keys() | current.keys()):
        stored_type, current_type = (
            f"{tensors[name].dtype}{list(tensors[name].shape)}" if name in tensors else "absent"
            for tensors in (stored, current)
        )
        # Formats 1 to 3 stored a float64 tensor as float32, and each version has its parent's types.
        if stored_type not in (current_type, current_type.replace("float64", "float32")):
            return (
                f"the tensor {name} is {stored_type} in version {number} and is now {current_type}"
            )
    for name in version_format.frozen_names:
        if stored[name].tobytes() != current[name].tobytes():
            return f"the frozen parameter {name} differs from version {number}'s"
    if world.scenario.model.factory and (run_directory / RUN_FILE).exists():
        from orbitsplit.learning.models.logit_comparison import has_same_logits  # of PyTorch

        if (
            probe := read_probe(run) or _read_checkpoint_probe(world, run_directory)
        ) and not has_same_logits(
            world.learner.compute_logits, run.load_version(probe.version), probe.clips, probe.logits
        ):
            check_probe_files(run)
            return "it now computes other logits from the same parameters"
    return ""


def _read_checkpoint_probe(world: World, run_directory: Path) -> Probe | None:
    """A checkpoint's copy from another machine has no probe files, but its evaluations have the logits."""
    store = CheckpointStore(run_directory)
    store.load_checkpoints()
    evaluations = store.read_evaluations(store.checkpoints[-1]) if store.checkpoints else []
    if not (evaluations and (logits := evaluations[-1].probe_logits)):
        return None
    clips = world.learner.select_probe_clips()
    return Probe(
        len(evaluations) - 1, clips, np.frombuffer(logits, np.float32).reshape(len(clips), -1)
    )


def _has_record(run_directory: Path, is_complete: bool) -> bool:
    """A complete job's record must also allow a cold start, so that the job cannot become failed."""
    disks = list_satellite_disks(find_record_root(run_directory, NODE_DIRECTORY))
    write = find_highest_record(disks)
    if write and is_complete:
        run = Run(run_directory)
        if write.record.round.versions[-1].number + 1 < count_seen_versions(run):
            return False  # The manifests show this even if the clients' logs are damaged.
        paths = [*run_directory.glob(RELAY_LOG_PATTERN), run_directory / READER_LOG]
        try:
            limit = run.info["max_staleness_versions"] if run.node_table.has_carriers else math.inf
            check_against_history(write.record, read_intact_rows(paths), limit)
        except JobError:
            return False
        if run.format_history.has_earlier_part():  # No replay can write its records again.
            check_complete_records(run)
    return write is not None


def _has_checkpoint(run_directory: Path) -> bool:
    store = CheckpointStore(run_directory)
    store.load_checkpoints()
    return bool(store.checkpoints)
