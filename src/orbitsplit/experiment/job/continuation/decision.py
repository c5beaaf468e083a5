"""Decides how a stored job continues under a request, or refuses. It performs no I/O."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

import msgspec

from orbitsplit.experiment.job.continuation.stored_job import StoredJob, is_label_key
from orbitsplit.experiment.job.inputs import (
    LIMIT_KEYS,
    PLATEAU_KEY,
    TARGET_KEYS,
    format_conflicts,
    has_target,
    list_raised_limits,
    read_limit,
)

_VERSION_LIMIT_KEY = "stop.max_versions"
_GAP_LIMIT_KEY = "stop.max_commit_gap_s"
_KEYS_BY_STOP_REASON = {
    "max_versions": _VERSION_LIMIT_KEY,
    "max_time": "stop.max_time_s",
    "plateau": PLATEAU_KEY,
}


class Inspection(msgspec.Struct, frozen=True):
    """What only a process with the job's model can tell about a stored job."""

    model_difference: str = ""  # from version 0, in its tensors or in the function that it computes
    has_saved_state: bool = True  # a checkpoint of this build, or disks for a cold start
    migration_obstacle: str = ""  # a sentence without its subject, which is the job


@dataclass(frozen=True)
class Request:
    inputs: Mapping[str, str]  # from `describe_inputs`
    is_in_sweep: bool = False
    has_cluster: bool = False
    file_differences: str = ""  # between the study and what the job's factories have read


@dataclass(frozen=True)
class Continuation:
    """Where a job starts.

    | Action | Meaning |
    |---|---|
    | `start` | It runs from time 0. Earlier versions, if any, move to `superseded/`. |
    | `keep` | It is complete, and nothing runs. |
    | `relabel` | As `keep`, with new limits that it has not reached, paths or settings of reports. |
    | `resume` | It replays up to its last record, and continues. |
    | `extend` | It replays up to its stop, and continues in place of its drain. |
    """

    action: Literal["start", "keep", "relabel", "resume", "extend"]

    @property
    def is_replayed(self) -> bool:
        return self.action in ("resume", "extend")


@dataclass(frozen=True)
class Refusal:
    reason: str  # a sentence without its subject, which is the job
    remedy: str = "Restore them"


def decide_continuation(
    stored: StoredJob, request: Request, inspection: Inspection | None = None
) -> Continuation | Refusal:
    """Return where the job starts, or why it cannot.

    `inspection` needs the job's model, so it is made only for a job that is replayed without it.
    It can turn that result into a refusal, and changes no other.
    """
    if stored.has_disks_on_cluster and not request.has_cluster:
        return Refusal("has its disks on a cluster's machines", "Give --cluster")
    is_complete = stored.summary is not None and not (
        request.is_in_sweep and is_rerun_required(stored.summary)
    )
    # A sweep's job that has no result yet may be corrected.
    has_result = is_complete if stored.summary else stored.has_complete_summary
    is_replaceable = request.is_in_sweep and not has_result
    if stored.damage:
        if is_replaceable:
            return Continuation("start")
        cause, _, remedy = stored.damage.rpartition(". ")
        return Refusal(f"has a damaged file: {cause}", remedy)
    if stored.inputs is None:
        if is_replaceable or not (is_complete or stored.has_begun):
            return Continuation("start")
        return Refusal(f"has no readable inputs: {stored.inputs_error}")
    recorded = dict(stored.inputs)
    if int(request.inputs[_VERSION_LIMIT_KEY]) >= stored.version_count:
        recorded[_VERSION_LIMIT_KEY] = request.inputs[_VERSION_LIMIT_KEY]  # It may fall this far.
    if conflicts := format_conflicts(recorded, request.inputs) or request.file_differences:
        if is_replaceable:
            return Continuation("start")
        reason = f"was started with other settings or input files: {conflicts}"
        if stored.scenario_damage:  # A fork's earlier settings come from that file.
            reason += f"; also, {stored.scenario_damage.rpartition('. ')[0]}"
        if request.file_differences and stored.has_snapshot:
            return Refusal(reason, "Restore them, continue with the stored ones (--use-snapshot)")
        return Refusal(reason)
    stop_keys = {_KEYS_BY_STOP_REASON.get(stored.stop_reason or "")}
    # A target that stays out of reach changes nothing. A removed one changes the status.
    if (stored.summary or {}).get("reached_target", True) or not has_target(request.inputs):
        stop_keys.update(TARGET_KEYS)
    if _has_drain_reached_timeout(stored.summary, stored.inputs):
        stop_keys.add(_GAP_LIMIT_KEY)
    is_extended = stored.stop_reason is not None and not stop_keys.isdisjoint(
        list_raised_limits(stored.inputs, request.inputs)
    )
    if stored.summary is None and stored.stop_reason == "max_versions":
        # A copy can have an extension's limit without its rewind.
        is_extended |= stored.version_count <= read_limit(stored.inputs, _VERSION_LIMIT_KEY)
    if is_complete and not is_extended:
        has_same_labels = all(
            stored.inputs.get(key) == request.inputs.get(key)
            for key in {*LIMIT_KEYS, *request.inputs}
            if is_label_key(key, request.inputs)
        )
        is_current = has_same_labels and not stored.has_stale_scenario
        return Continuation("keep" if is_current else "relabel")
    if not stored.has_begun or (stored.rewind and stored.rewind.version_count == 0):
        return Continuation("start")
    if stored.needs_migration and stored.version_count == 0:
        return Continuation("start")
    if stored.needs_migration and stored.rewind and stored.rewind.version_count is not None:
        if is_replaceable:
            return Continuation("start")
        return Refusal(
            "is in a replay that only its own release can complete", "Finish it with that release"
        )
    if inspection and (refusal := _check_inspection(stored, inspection, is_replaceable)):
        return refusal
    return Continuation("extend" if is_extended else "resume")


def is_rerun_required(summary: Mapping[str, Any]) -> bool:
    """Return whether a sweep's job must return to the time before its first unplanned fault.

    After a cold start on a resume, no replay leads back to the seed's own result.
    """
    kinds = [fault.get("kind") for fault in summary.get("unplanned_faults") or ()]
    return bool(kinds) and "resume" not in kinds


def _has_drain_reached_timeout(
    summary: Mapping[str, Any] | None, inputs: Mapping[str, str]
) -> bool:
    """Return whether a complete job's drain lasted long enough to depend on the gap's limit."""
    if summary is None or summary.get("stop_time_s") is None:
        return False
    drain_s = float(summary["simulated_time_s"] - summary["stop_time_s"])
    return drain_s >= read_limit(inputs, _GAP_LIMIT_KEY)


def _check_inspection(
    stored: StoredJob, inspection: Inspection, is_replaceable: bool
) -> Refusal | None:
    if inspection.model_difference:
        return Refusal(
            f"was started with another model: {inspection.model_difference}",
            "Restore the code and the files that the model is built from",
        )
    if inspection.migration_obstacle:
        return Refusal(inspection.migration_obstacle, "Finish it with its own release")
    if is_replaceable and not stored.needs_migration:
        return None  # It replays from the start. If that fails, the sweep's other jobs continue.
    is_fork = stored.rewind is not None and stored.rewind.fork_source is not None
    if not (inspection.has_saved_state or stored.has_disks_on_cluster or is_fork):
        return Refusal(
            "has no checkpoint of this build, and no disk in nodes/ holds its last record",
            "Restore nodes/",
        )
    return None
