"""The verdict on each promise, for one job or for all jobs of a sweep."""

import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.page import MISSING_TEXT, Cell, Table, format_number
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.job.saved_verdict import load_or_compute_verdict, load_saved_verdict
from orbitsplit.records.layout import VERDICT_FILE
from orbitsplit.system_limits import count_workers

MAX_SHOWN_COUNT = 3
MAX_THREAD_COUNT = 4

Verdict = Mapping[str, Any]  # the result of `Verdict.to_dict`


def obtain_verdict(run: os.PathLike[str]) -> Verdict:
    """Return the verdict that the launcher saved if it is still current, or else verify the run."""
    try:
        return load_or_compute_verdict(run)
    except InputError as error:
        return {"passed": False, "checks": [], "error": str(error)}


def read_verdict(run_directory: Path) -> Verdict:
    """Return the saved one, which the caller knows to be current."""
    return read_json(run_directory / VERDICT_FILE, dict[str, Any])


def obtain_verdicts(run_directories: list[Path], are_current: bool) -> dict[str, Verdict]:
    """Return each run's verdict by its directory's name. The saved ones are hashed in parallel."""
    if are_current:
        return {directory.name: read_verdict(directory) for directory in run_directories}
    with ThreadPoolExecutor(min(MAX_THREAD_COUNT, count_workers())) as executor:
        saved_verdicts = list(executor.map(load_saved_verdict, run_directories))
    return {
        directory.name: verdict or obtain_verdict(directory)
        for directory, verdict in zip(run_directories, saved_verdicts, strict=True)
    }


def format_verdict(verdict: Verdict | None) -> Cell:
    if verdict is None:
        return Cell(MISSING_TEXT)
    if verdict["passed"] and any(check["omissions"] for check in verdict["checks"]):
        return Cell("kept where checked", style="warning")
    if verdict["passed"]:
        results = [_format_result([check]).text for check in verdict["checks"]]
        if (kept_count := results.count("kept")) == len(results):
            return Cell("all kept", style="good")
        return Cell(
            f"{kept_count} kept, {len(results) - kept_count} did not fully apply", style="good"
        )
    violated = dict.fromkeys(check["promise"] for check in verdict["checks"] if not check["passed"])
    return Cell(f"violated: {', '.join(violated)}" if violated else "not checkable", style="bad")


def build_job_verdict_table(verdict: Verdict) -> Table:
    rows = [
        {
            "Promise": Cell(check["promise"]),
            "Check": Cell(check["title"]),
            "Verdict": _format_result([check]),
            "Detail": Cell("; ".join(_list_details(check))),
        }
        for check in verdict["checks"]
    ]
    caption = "Judged from what the clients sent and received, and from the satellites' disks."
    if "error" in verdict:
        caption = f"The run could not be checked: {verdict['error']}"
    return Table("promises", "Promises", caption, rows)


def _list_details(check: Mapping[str, Any]) -> list[str]:
    details = [check["detail"]]
    for label, texts, count in (
        ("", check["violations"], check["violation_count"]),
        ("excused: ", excuses := check.get("excuses", ()), len(excuses)),
    ):
        details += [label + text for text in texts[:MAX_SHOWN_COUNT]]
        if count > MAX_SHOWN_COUNT:
            details.append(f"{label}and {count - MAX_SHOWN_COUNT:,} more (see orbitsplit verify)")
    return details


def build_sweep_verdict_table(verdicts: Mapping[str, Verdict], job_count: int) -> Table:
    results: dict[tuple[str, str], dict[str, Any]] = {}
    for name, verdict in verdicts.items():
        for check in verdict["checks"]:
            results.setdefault((check["promise"], check["title"]), {})[name] = check
    rows = []
    for (promise, title), checks in results.items():
        violating_names = [name for name, check in checks.items() if not check["passed"]]
        rows.append(
            {
                "Promise": Cell(promise),
                "Check": Cell(title),
                "Verdict": _format_result(list(checks.values())),
                "Jobs checked": format_number(len(checks)),
                "Violating jobs": format_number(len(violating_names)),
                "First of them": Cell(", ".join(violating_names[:MAX_SHOWN_COUNT])),
            }
        )
    checked_count = sum("error" not in verdict for verdict in verdicts.values())
    caption = (
        f"{checked_count} of {job_count} jobs were checked. A job is checked once it has ended."
    )
    return Table("promises", "Promises", caption, rows)


def _format_result(checks: list[dict[str, Any]]) -> Cell:
    if not all(check["passed"] for check in checks):
        return Cell("violated", style="bad")
    if any(check["omissions"] for check in checks):
        return Cell("partly checked", style="warning")
    applied = [check for check in checks if check.get("result") != "not_applicable"]
    if not applied:
        return Cell("not applicable")
    # P4's own words are rules 1 and 2. Its other rules apply whatever the coverage.
    deadline_count = sum(
        check["measures"].get("rule_results", {}).get("2") != "not_applicable" for check in applied
    )
    if not deadline_count:
        return Cell("not applicable, except rules 3 and 4")
    if deadline_count < len(checks):
        return Cell(f"kept in the {deadline_count} jobs where it applied", style="good")
    return Cell("kept", style="good")
