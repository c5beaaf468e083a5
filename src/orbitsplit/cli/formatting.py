"""Statuses, summaries and verdicts as plain text."""

from collections.abc import Mapping
from typing import Any

MAX_LISTED_VIOLATION_COUNT = 5


def format_duration(time_s: float) -> str:
    """Return `time_s` as hours:minutes:seconds."""
    minutes, seconds = divmod(int(time_s), 60)
    return f"{minutes // 60}:{minutes % 60:02d}:{seconds:02d}"


def list_status_cells(status: Mapping[str, Any]) -> list[str]:
    """Return simulated time, version, recall, aggregator and the cause of the wait."""
    version, recall = status.get("version"), status.get("macro_recall")
    return [
        format_duration(status.get("time_s") or 0),
        "-" if version is None else str(version),
        "-" if recall is None else f"{recall:.3f}",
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
    lines = [f"State: {status['state']}"]
    if "jobs" in status:
        for name, job in status["jobs"].items():
            details = "" if job["state"] == "pending" else f"; {describe_status(job)}"
            lines.append(f"{name}: {job['state']}{details}")
        return "\n".join(lines)
    if status.get("reason"):
        lines.append(f"Reason: {status['reason']}")
    if status["state"] == "interrupted":
        lines.append("Its launcher is gone. Repeat the command with --resume to continue.")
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
    else:
        outcome = "finished" if summary["status"] == "finished" else "did not reach the target"
    return (
        f"{outcome}; {summary['version_count']} versions in "
        f"{format_duration(summary['simulated_time_s'])} simulated, "
        f"{summary['wall_time_s']:.1f} s wall time"
    )


def format_verdict(verdict: Mapping[str, Any], include_passed: bool) -> str:
    """Return one line per check, with its first violations, and then the overall result."""
    lines = []
    for check in verdict["checks"]:
        if check["passed"] and not include_passed:
            continue
        result = "passed" if check["passed"] else "VIOLATED"
        lines.append(f"{check['promise']:<3} {result:<8} {check['title']}: {check['detail']}")
        lines += [f"      {text}" for text in check["violations"][:MAX_LISTED_VIOLATION_COUNT]]
    violated = list(dict.fromkeys(c["promise"] for c in verdict["checks"] if not c["passed"]))
    if "error" in verdict:
        lines.append(f"Verdict: the run could not be verified: {verdict['error']}")
    elif verdict["passed"]:
        lines.append(f"Verdict: passed, no violation in {len(verdict['checks'])} checks")
    else:
        lines.append(f"Verdict: VIOLATED {', '.join(violated)}")
    return "\n".join(lines)


def format_sweep_verdict(verdicts: Mapping[str, Mapping[str, Any]], job_count: int) -> str:
    """Return the violations of a sweep's jobs, and then the overall result."""
    violated = {name: verdict for name, verdict in verdicts.items() if not verdict["passed"]}
    lines = [f"{name}:\n{format_verdict(verdict, False)}" for name, verdict in violated.items()]
    scope = f"{len(verdicts)} verified jobs of {job_count}"
    if violated:
        lines.append(f"Verdict: VIOLATED in {len(violated)} of the {scope}")
    elif verdicts:
        lines.append(f"Verdict: passed, no violation in {scope}")
    else:
        lines.append("Verdict: none, because no job could be verified")
    return "\n".join(lines)
