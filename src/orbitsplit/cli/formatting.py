"""Statuses and summaries as plain text."""

from collections.abc import Mapping
from typing import Any

from orbitsplit.records.events import BATTERIES_DEPLETED

# By key of summary.json, what it means for the results if that list has an entry.
SUMMARY_WARNINGS = {
    "unplanned_faults": (
        "after a killed process or a cold start, the results can differ from an uninterrupted run "
        "with this seed"
    ),
    "unfired_faults": "these [[faults]] never fired, so the results do not show their effect",
    "unmerged_relays": "the final model has learned nothing from these relays' sensors",
}


def format_duration(time_s: float) -> str:
    """Return `time_s` as hours:minutes:seconds."""
    minutes, seconds = divmod(int(time_s), 60)
    return f"{minutes // 60}:{minutes % 60:02d}:{seconds:02d}"


def list_status_cells(status: Mapping[str, Any]) -> list[str]:
    """Return simulated time, version, recall, aggregator and the cause of the wait."""
    version, recall = status.get("version"), status.get("macro_recall")
    evaluated_version = status.get("evaluated_version")
    suffix = "" if evaluated_version in (None, version) else f" at version {evaluated_version}"
    return [
        format_duration(status.get("time_s") or 0),
        "-" if version is None else str(version),
        "-" if recall is None else f"{recall:.3f}{suffix}",
        str(status.get("aggregator") or "-"),
        str(status.get("waiting_for") or "-"),
    ]


def describe_status(status: Mapping[str, Any]) -> str:
    time, version, recall, aggregator, waiting_for = list_status_cells(status)
    text = f"simulated {time}, version {version}, recall {recall}, aggregator {aggregator}"
    is_waiting = status.get("waiting_for") and status.get("processes")
    return f"{text}, waiting for {waiting_for}" if is_waiting else text


def format_status(status: Mapping[str, Any]) -> str:
    """Return the text of `orbitsplit status`, for a run or a sweep."""
    from orbitsplit.experiment.sweep.status import (
        describe_pending_job,  # `--help` does not need it.
    )

    lines = [f"State: {status['state']}"]
    if launcher := status.get("launcher"):
        lines.append(
            f"Launcher: process {launcher['pid']} on {launcher['host']}, "
            f"last heartbeat {launcher['heartbeat_age_s']:.0f} s ago"
        )
        if launcher["waiting_for"]:
            lines.append(f"Waiting for: {launcher['waiting_for']}")
        if launcher["lost_workers"]:
            lines.append(f"Lost workers: {', '.join(launcher['lost_workers'])}")
    for command in status.get("commands", ()):
        held = f", with {', '.join(command['jobs'])}" if command["jobs"] else ""
        lines.append(f"Process {command['pid']} on {command['host']}: {command['state']}{held}")
    if "jobs" in status:
        for name, job in status["jobs"].items():
            details = "" if job["state"] == "pending" else f"; {describe_status(job)}"
            if job["machines"]:
                details += f"; on {', '.join(job['machines'])}"
            elif "commands" in status and job["waiting_for"]:
                details += f"; waiting for {job['waiting_for']}"
            elif launcher and job["state"] == "pending":
                details = f"; waiting for {describe_pending_job(status)}"
            lines.append(f"{name}: {job['state']}{details}")
        return "\n".join(lines)
    if status.get("reason"):
        lines.append(f"Reason: {status['reason']}")
    if status["state"] == "interrupted":
        lines.append("Its launcher is gone. Repeat the command with --resume to continue.")
    if status["machines"]:
        lines.append(f"Machines: {', '.join(status['machines'])}")
    lines.append(f"Progress: {describe_status(status)}")
    lines.append(f"Replicas: {', '.join(map(str, status['replicas'])) or '-'}")
    lines.append(f"Processes: {len(status['processes'])}")
    return "\n".join(lines)


def describe_outcome(summary: Mapping[str, Any]) -> str:
    """Return one line on how a job ended."""
    if summary["status"] == "failed":
        return f"failed: {summary.get('reason')}"
    if summary.get("reached_target"):
        outcome = (
            f"reached the target at version {summary['target_version']}, "
            f"simulated {format_duration(summary['target_time_s'])}"
        )
    elif summary.get("reason") == BATTERIES_DEPLETED:
        outcome = f"stopped at version {summary['version_count']}: every live sensor's battery is depleted"
    elif summary["status"] == "finished":
        outcome = "finished"
    else:
        outcome = "did not reach the target"
    if summary.get("reason") == "plateau":
        outcome += f"; stopped on a plateau at version {summary['version_count']}"
    # A job that began before format 6 can stop on the shared model, despite local tensors.
    shared_recall = summary.get("final_shared_min_class_recall")
    uses_relay_models = "final_local_macro_auroc" in summary and shared_recall is None
    prefix = "final_local_" if uses_relay_models else "final_"
    if (
        summary.get("has_local_tensors")
        and (recall := summary.get("final_local_macro_recall")) is not None
    ):
        outcome += f"; macro recall of the relays' own models {recall:.3f}"
    if prefix == "final_" and (recall := summary.get("final_macro_recall")) is not None:
        outcome += f"; final macro recall {recall:.3f}"
    recall = summary.get("final_min_class_recall") if shared_recall is None else shared_recall
    if recall is not None:
        outcome += f", worst species {recall:.3f}"
    if (precision := summary.get(f"{prefix}macro_average_precision")) is not None:
        outcome += f", macro average precision {precision:.3f}"
    if (recall := summary.get(f"{prefix}validation_macro_recall")) is not None:
        outcome += f", validation macro recall {recall:.3f}"
    if summary.get("digests_may_differ"):
        differences = summary.get("machine_differences") or "mixed CPUs or builds"
        outcome += f"; digests may differ from one machine's ({differences})"
    for worker, reason in summary.get("excluded_machines", {}).items():
        outcome += f"; {worker} was excluded: {reason}"
    for note in filter(
        None, map(summary.get, ("round_duration_note", "slow_sensor_note", "privacy_note"))
    ):
        outcome += f"; {note}"
    if forks := summary.get("forks"):
        outcome += f"; forked at version {', '.join(str(fork['version']) for fork in forks)}"
    # Format 1 has no `final_time_s`, and counts the drain's versions.
    time_s = summary.get("final_time_s", summary["simulated_time_s"])
    return (
        f"{outcome}; {summary['version_count']} versions in "
        f"{format_duration(time_s)} simulated, "
        f"{summary['wall_time_s']:.1f} s wall time"
    )
