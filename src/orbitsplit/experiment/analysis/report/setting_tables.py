"""The tables that compare a sweep's settings: results, differences, costs and species."""

import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial

from orbitsplit.experiment.analysis.report.charts import HOUR_S
from orbitsplit.experiment.analysis.report.comparisons import (
    Comparison,
    Difference,
    collect_values,
    compare_recalls,
    compare_target_times,
    compute_deviation,
    has_one_stop_time,
    select_recall_column,
)
from orbitsplit.experiment.analysis.report.job_overview import QUANTITY_COLUMNS, format_quantities
from orbitsplit.experiment.analysis.report.page import (
    MISSING_TEXT,
    Cell,
    Table,
    format_number,
    format_recall,
    join_names,
)
from orbitsplit.experiment.analysis.report.species_table import describe_regions
from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup
from orbitsplit.experiment.analysis.report.verdicts import Verdict
from orbitsplit.experiment.sweep.central_reference import (
    CentralReference,
    average_recalls,
    find_weakest_classes,
    is_central,
)

MAX_PAIRED_GROUP_COUNT = 40  # Up to this, every pair of settings is compared.


def build_result_table(groups: Sequence[JobGroup], has_target: bool) -> Table:
    rows, column = [], select_recall_column(*groups)
    label = column.replace("_", " ")
    for group in groups:
        counts = Counter(job.state for job in group.jobs)
        unfinished_count = sum(not job.is_complete for job in group.jobs) - counts["failed"]
        row = _start_row(group) | {
            "Jobs": format_number(len(group.jobs)),
            "Failed": format_number(counts["failed"]),
            "Unfinished": format_number(unfinished_count),
        }
        if has_target:
            times_s = list(collect_values(group, lambda job: job.target_time_s).values())
            row |= {
                "Reached": format_number(counts["reached"]),
                "Not reached": format_number(counts["target not reached"]),
                "Median time to target (h)": format_hours(group.compute_median_target_time_s()),
                "SD of time to target (h)": format_hours(_compute_spread(times_s)),
                "Fastest (h)": format_hours(min(times_s, default=None)),
                "Slowest (h)": format_hours(max(times_s, default=None)),
            }
        recalls, versions = (_list_final_metrics(group, key) for key in (column, "version"))
        stop_times_s = list(collect_values(group, lambda job: job.stop_time_s).values())
        row |= {
            "Mean stop time (h)": format_hours(_compute_mean(stop_times_s)),
            "Mean versions": format_number(_compute_mean(versions), "{:,.1f}"),
            f"Final {label}": format_recall(_compute_mean(recalls)),
            f"SD of final {label}": format_recall(_compute_spread(recalls)),
        }
        rows.append(row)
    caption = (
        "Statistics are over the complete jobs of a setting, and SD is their standard deviation. "
    )
    caption += "The spread of the times is that of the jobs that reached the target. " * has_target
    return Table("settings", "Results by setting", caption + "Select a header to sort.", rows)


def build_difference_table(groups: Sequence[JobGroup], has_target: bool) -> Table:
    column = select_recall_column(*groups)
    label, compare_column = column.replace("_", " "), partial(compare_recalls, column=column)
    measures: list[tuple[str, Comparison, str, float, tuple[str, str]]] = [
        (f"final {label}", compare_column, "{:+.3f}", 1.0, ("lower", "higher"))
    ]
    if has_target:
        time = (
            "time to target (h)",
            compare_target_times,
            "{:+,.2f}",
            HOUR_S,
            ("faster", "slower"),
        )
        measures.insert(0, time)
    rows = []
    for group in groups:
        row = _start_row(group)
        for name, compare, template, scale, directions in measures:
            difference = "baseline" if group is groups[0] else compare(group, groups[0])
            row[f"Difference in {name}"] = _format_difference(difference, template, scale)
            row[f"Finding for {name.removesuffix(' (h)')}"] = _format_finding(
                difference, directions
            )
        if len(groups) <= MAX_PAIRED_GROUP_COUNT:
            row["Cannot be told apart from"] = _list_unresolved(group, groups, measures[0][1])
        rows.append(row)
    caption = (
        "The mean difference from setting 1, with its 95% confidence interval, paired by seed "
        "where both have the same seeds. One comparison in 20 exceeds its interval by chance."
    )
    if not has_one_stop_time(*groups):
        caption += (
            " The final recalls are not all at one simulated time: see each setting's mean stop time. "
            "Settings that stopped at different times are compared only if they have the same limits and target."
        )
    if len(groups) <= MAX_PAIRED_GROUP_COUNT:
        caption += f" The last column compares all pairs by {measures[0][0].removesuffix(' (h)')}."
    return Table("differences", "Can the settings be told apart?", caption, rows)


def build_cost_table(groups: Sequence[JobGroup], verdicts: Mapping[str, Verdict]) -> Table:
    rows = []
    has_stations = any(
        "station_byte_count" in item.get("quantities", {}) for item in verdicts.values()
    )
    for group in groups:
        jobs = [job for job in group.jobs if job.is_complete and job.name in verdicts]
        quantities = [verdicts[job.name].get("quantities", {}) for job in jobs]
        means = {
            column: _compute_mean(
                [item[column] for item in quantities if item.get(column) is not None]
            )
            for column in QUANTITY_COLUMNS
        }
        if any(quantities):
            rows.append(_start_row(group) | format_quantities(means, has_stations))
    caption = "Means over the complete jobs, until training stopped. results.csv has each job's."
    return Table("costs", "Costs and fairness", caption, rows)


def build_weakest_species_table(groups: Sequence[JobGroup], reference: CentralReference) -> Table:
    rows = []
    for group in groups:
        jobs = [job for job in group.jobs if job.is_complete and job.run and job.metrics]
        recalls = average_recalls([job.list_final_recalls() for job in jobs])
        central_recalls = average_recalls([reference.get_recalls(job.inputs) for job in jobs])
        worst, furthest = find_weakest_classes(recalls, central_recalls)
        if is_central(group.jobs[0].inputs):
            furthest = None
        if worst is None or (run := jobs[0].run) is None:
            continue
        for measure, label in (("lowest recall", worst), ("furthest below central", furthest)):
            if label is not None:
                central_recall = central_recalls[label] if central_recalls else None
                rows.append(
                    _start_row(group)
                    | {
                        "Criterion": Cell(measure),
                        "Species": Cell(run.info["class_names"][label]),
                        "Recall": format_recall(recalls[label]),
                        "Central training": format_recall(central_recall),
                        "Held in": Cell(
                            describe_regions([job.run.info for job in jobs if job.run], label)
                        ),
                    }
                )
    caption = (
        "Recalls are means over the complete jobs, and the regions' shares are of all their clips. "
        "A job's page lists every species with its relays."
    )
    if all(row["Central training"].number is None for row in rows):
        caption += (
            " Some species no training learns: add a variant with training.scheme = central to see "
            "what each can reach."
        )
    return Table("species", "Weakest species", caption, rows)


def format_hours(time_s: float | None) -> Cell:
    return format_number(time_s, "{:,.2f}", HOUR_S)


def _start_row(group: JobGroup) -> dict[str, Cell]:
    return {"No.": format_number(group.number), "Setting": Cell(group.label, rank=group.rank)}


def _list_final_metrics(group: JobGroup, column: str) -> list[float]:
    return list(collect_values(group, lambda job: job.get_final_metric(column)).values())


def _compute_mean(values: Sequence[float]) -> float | None:
    return statistics.fmean(values) if values else None


def _compute_spread(values: Sequence[float]) -> float | None:
    return compute_deviation(values) if len(values) > 1 else None


def _format_difference(difference: Difference | str, template: str, scale: float) -> Cell:
    if isinstance(difference, str):
        return Cell(MISSING_TEXT)
    text = template.format(difference.mean / scale)
    if difference.margin is not None:
        text += f" ± {template.replace('+', '').format(difference.margin / scale)}"
    return Cell(text, difference.mean)


def _format_finding(difference: Difference | str, directions: tuple[str, str]) -> Cell:
    if isinstance(difference, str):
        return Cell(difference)
    if difference.is_resolved():
        return Cell(directions[difference.mean > 0], style="strong")
    if abs(difference.mean) < difference.resolution:
        return Cell("less than one round", style="warning")
    if difference.margin is None:
        return Cell("unknown with one seed", style="warning")
    return Cell(f"not resolved with {difference.seed_count} seeds", style="warning")


def _list_unresolved(
    group: JobGroup,
    groups: Sequence[JobGroup],
    compare: Comparison,
) -> Cell:
    differences = {
        str(other.number): compare(group, other) for other in groups if other is not group
    }
    unresolved = [
        key
        for key, item in differences.items()
        if isinstance(item, Difference) and not item.is_resolved()
    ]
    missing = [key for key, item in differences.items() if isinstance(item, str)]
    parts = [join_names(unresolved, len(unresolved))] if unresolved else []
    parts += [f"not compared: {join_names(missing, len(missing))}"] if missing else []
    return Cell("; ".join(parts) or "none")
