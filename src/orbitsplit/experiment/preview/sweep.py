"""The dry run of a sweep: one job of each setting, and the estimated total."""

from collections import defaultdict
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.launcher import PathLike, plan_scenarios
from orbitsplit.experiment.preview.text import format_duration
from orbitsplit.scenario import SEED_KEYS, Overrides, Scenario, SweepJob, load_sweep
from orbitsplit.scenario.keys import format_suggestion
from orbitsplit.units import format_bytes


def plan_sweep(
    path: PathLike, *, overrides: Overrides = (), process_limit: int | None = None
) -> dict[str, Any]:
    """Return the dry run of the first job in each group of jobs that differ only in their seeds."""
    jobs = load_sweep(Path(path), overrides).jobs
    groups: dict[str, list[SweepJob]] = defaultdict(list)
    for job in jobs:
        groups[repr([item for item in job.settings.items() if item[0] not in SEED_KEYS])].append(
            job
        )
    plans = plan_scenarios(
        {group[0].name: group[0].scenario for group in groups.values()}, process_limit
    )
    settings: list[dict[str, Any]] = [
        {"jobs": [job.name for job in group], "plan": plans[group[0].name]}
        for group in groups.values()
    ]
    totals = {
        key: sum(len(setting["jobs"]) * setting["plan"]["costs"][key] for setting in settings)
        for key in ("disk_byte_count", "wall_time_s")
    }
    return {"job_count": len(jobs), **totals, "settings": settings}


def load_job_scenario(path: Path, job_name: str, overrides: Overrides) -> Scenario:
    """Return the scenario of the job `job_name` of the sweep at `path`."""
    scenarios = {job.name: job.scenario for job in load_sweep(path, overrides).jobs}
    if job_name not in scenarios:
        raise InputError(
            f"--job {job_name}: {path} has no such job; "
            f"{format_suggestion(job_name, list(scenarios))}"
        )
    return scenarios[job_name]


def format_sweep_preview(preview: dict[str, Any]) -> str:
    """Return the result of `plan_sweep` as a table, followed by each distinct warning."""
    rows = [("First job", "Jobs", "Versions", "Memory", "Disk", "Wall time", "P4")]
    names_by_warning: dict[str, list[str]] = defaultdict(list)
    for setting in preview["settings"]:
        name, plan = setting["jobs"][0], setting["plan"]
        costs, promise = plan["costs"], plan["three_window_promise"]
        rows.append(
            (
                name,
                f"{len(setting['jobs']):,}",
                f"{costs['version_count']:,}",
                format_bytes(costs["memory_byte_count"]),
                format_bytes(costs["disk_byte_count"]),
                format_duration(costs["wall_time_s"]),
                "feasible" if promise["feasible"] else "NOT feasible",
            )
        )
        for warning in (*promise["reasons"], *plan["warnings"]):
            names_by_warning[warning].append(name)
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(
        [
            *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows),
            "",
            "Costs are for one job that runs to its limit; --job NAME prints a job's whole plan.",
            f"Total for {preview['job_count']:,} jobs: {format_bytes(preview['disk_byte_count'])} "
            f"of disk, and {format_duration(preview['wall_time_s'])} if they run one at a time.",
            *(
                f"Warning for {', '.join(names)}: {text}"
                for text, names in names_by_warning.items()
            ),
        ]
    )
