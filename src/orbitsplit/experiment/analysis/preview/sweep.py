"""The dry run of a sweep: one job of each setting, and the estimated total."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.text import (
    SIMULATION_TITLES,
    format_duration,
    list_simulation_cells,
)
from orbitsplit.experiment.execution.capacity import estimate_sweep_bytes, measure_machine
from orbitsplit.experiment.execution.size_prediction import get_dataset_key
from orbitsplit.experiment.sweep.launcher import PathLike, plan_scenarios
from orbitsplit.scenario import SEED_KEYS, Overrides, Scenario, SweepJob, load_sweep
from orbitsplit.scenario.keys import format_suggestion
from orbitsplit.system_limits import count_cores
from orbitsplit.units import format_bytes


def plan_sweep(
    path: PathLike,
    *,
    overrides: Overrides = (),
    process_limit: int | None = None,
    simulate_s: float | None = None,
) -> dict[str, Any]:
    """Return the dry run of the first job in each group of jobs that differ only in their seeds."""
    jobs = load_sweep(Path(path), overrides).jobs
    groups: dict[str, list[SweepJob]] = defaultdict(list)
    for job in jobs:
        groups[repr([item for item in job.settings.items() if item[0] not in SEED_KEYS])].append(
            job
        )
    machine = measure_machine()
    plans, sizes = plan_scenarios(
        {group[0].name: group[0].scenario for group in groups.values()}, process_limit, simulate_s
    )
    settings: list[dict[str, Any]] = [
        {"jobs": [job.name for job in group], "plan": plans[group[0].name]}
        for group in groups.values()
    ]
    costs = [
        setting["plan"]["costs"]
        for setting in settings
        for _ in setting["jobs"]
        if "costs" in setting["plan"]
    ]
    totals = {key: sum(cost[key] for cost in costs) for key in ("disk_byte_count", "wall_time_s")}
    concurrent = estimate_concurrent_costs(costs, count_cores())
    job_sizes = [
        replace(size, dataset_key=get_dataset_key(job.scenario))
        for group in groups.values()
        if (size := sizes[group[0].name])
        for job in group
    ]
    concurrent["memory_byte_count"] = estimate_sweep_bytes(job_sizes, process_limit, machine)
    return {"job_count": len(jobs), **totals, "concurrent": concurrent, "settings": settings}


def estimate_concurrent_costs(costs: Sequence[dict[str, Any]], core_count: int) -> dict[str, Any]:
    """Return the concurrency and wall time of the sweep, given the `costs` of each job that runs alone."""

    def compute_occupancy_s(cost: dict[str, Any]) -> float:
        """The time for which the job fills the machine: its cores, or the scheduler's capacity."""
        wall_s: float = cost["wall_time_s"] / cost["concurrent_job_count"]
        return max(wall_s, float(cost["cpu_time_s"]) / core_count)

    job_count = max((cost["concurrent_job_count"] for cost in costs), default=0)
    wall_times_s = [sum(map(compute_occupancy_s, costs)), *(cost["wall_time_s"] for cost in costs)]
    return {"job_count": min(job_count, len(costs)), "wall_time_s": round(max(wall_times_s), 1)}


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
    simulation_rows: list[tuple[str, ...]] = [("First job", *SIMULATION_TITLES)]
    names_by_warning: dict[str, list[str]] = defaultdict(list)
    for setting in preview["settings"]:
        name, plan = setting["jobs"][0], setting["plan"]
        if reason := plan.get("infeasible"):
            rows.append((name, f"{len(setting['jobs']):,}", "-", "-", "-", "-", "infeasible"))
            names_by_warning[reason].append(name)
            continue
        if simulation := plan.get("simulation"):
            simulation_rows.append((name, *list_simulation_cells(simulation)))
            if failure := simulation["failure"]:
                names_by_warning[failure].append(name)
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
    concurrent = preview["concurrent"]
    return "\n".join(
        [
            *_format_table(rows),
            *(["", *_format_table(simulation_rows)] if simulation_rows[1:] else []),
            "",
            "Costs are for one job that runs to its limit; --job NAME prints a job's whole plan.",
            f"Total for {preview['job_count']:,} jobs: {format_bytes(preview['disk_byte_count'])} "
            f"of disk. This machine runs up to {concurrent['job_count']:,} at once, in "
            f"{format_bytes(concurrent['memory_byte_count'])} of memory, and takes "
            f"{format_duration(concurrent['wall_time_s'])}.",
            *(
                f"Warning for {', '.join(names)}: {text}"
                for text, names in names_by_warning.items()
            ),
        ]
    )


def _format_table(rows: Sequence[Sequence[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
