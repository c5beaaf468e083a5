"""Runs the study of docs/study.md, prints its tables and draws its figure.

python examples/study/run.py wildlife30.npz runs/study

Finished jobs are reused, so a second call only prints and draws.
"""

import argparse
import statistics
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import orbitsplit
from orbitsplit.experiment.analysis.report.charts import create_figure, get_color, use_report_style
from orbitsplit.experiment.analysis.report.comparisons import estimate_difference
from orbitsplit.experiment.analysis.report.legends import add_legend

SWEEP_PATH = Path(__file__).with_name("sweep.toml")
# The target that the time is measured to, in the mean of this many successive versions. The time is
# that of the middle one, so that short rounds have no advantage.
TARGET_RECALL, SMOOTHED_VERSION_COUNT = 0.45, 3
# What a mechanism changes: the variant that has it, and the one that lacks it.
MECHANISMS = {
    "Handoff": ("reference", "no_handoff"),
    "Handoff, at equal version size": ("small_buffer", "no_handoff"),
    "Fair admission, ridges in the east": ("reference", "first_come"),
    "Fair admission, ridges in the west": ("west_reference", "west_first_come"),
}

Row = dict[str, Any]  # of results.csv, with `measure_learning`


def find_reached_time_s(times_s: list[float], recalls: list[float], target: float) -> float | None:
    count = SMOOTHED_VERSION_COUNT
    reached_times_s = (
        times_s[end - 1 - count // 2]
        for end in range(count, len(recalls) + 1)
        if statistics.fmean(recalls[end - count : end]) >= target
    )
    return next(reached_times_s, None)


def measure_learning(run: orbitsplit.Run) -> Row:
    """Return the rare species' recall by version and in the last versions, and a time to target."""
    labels = run.settings["fleet"]["regions"][1]["exclusive_species"]
    metrics = run.training_metrics
    rare_recalls = [statistics.fmean(row[f"recall_{label}"] for label in labels) for row in metrics]
    macro_recalls = [row["macro_recall"] for row in metrics]
    count = SMOOTHED_VERSION_COUNT
    times_s = [row["time_s"] for row in metrics]
    return {
        "times_s": times_s,
        "rare_recalls": rare_recalls,
        "rare_recall": statistics.fmean(rare_recalls[-count:]),
        "macro_recall": statistics.fmean(macro_recalls[-count:]),
        "reached_s": find_reached_time_s(times_s, macro_recalls, TARGET_RECALL),
    }


# Each measure's title, number format and value, which is None if the job missed the target.
MEASURES: dict[str, tuple[str, Callable[[Row], float | None]]] = {
    "Rare species' recall": (".3f", lambda row: row["rare_recall"]),
    "Macro recall": (".3f", lambda row: row["macro_recall"]),
    f"Minutes to {TARGET_RECALL}": (".0f", lambda row: row["reached_s"] and row["reached_s"] / 60),
    "Versions": (".1f", lambda row: row["version_count"]),
    "Relays never included": (".1f", lambda row: row["starved_relay_count"]),
    "Sensor links (MB)": (
        ",.0f",
        lambda row: (row["sensor_uplink_byte_count"] + row["sensor_downlink_byte_count"]) / 1e6,
    ),
    "Relay links (MB)": (
        ",.0f",
        lambda row: (row["relay_uplink_byte_count"] + row["relay_downlink_byte_count"]) / 1e6,
    ),
    "Crosslinks (MB)": (",.0f", lambda row: row["crosslink_byte_count"] / 1e6),
    "Sensor energy (kJ)": (".1f", lambda row: row["sensor_energy_j"] / 1e3),
}
CENTRAL_MEASURE_COUNT = 2  # Central training has no time axis and no links.


def print_table(columns: dict[str, list[str]]) -> None:
    print(f"\n| | {' | '.join(columns)} |\n{'|---' * (len(columns) + 1)}|")
    for title, *cells in zip(MEASURES, *columns.values(), strict=True):
        print(f"| {title} | {' | '.join(cells)} |")


def describe_misses(rows: list[Row], get_value: Callable[[Row], float | None]) -> str:
    """A mean without the jobs that missed the target, or with their stop times, would be too low."""
    missed_count = sum(get_value(row) is None for row in rows)
    return f"{missed_count} of {len(rows)} jobs missed it" if missed_count else ""


def format_means(rows: list[Row]) -> list[str]:
    count = CENTRAL_MEASURE_COUNT if rows[0]["variant"] == "central" else len(MEASURES)
    return [
        describe_misses(rows, get_value) or format(statistics.fmean(map(get_value, rows)), template)
        if index < count
        else ""
        for index, (template, get_value) in enumerate(MEASURES.values())
    ]


def format_differences(rows: list[Row], baseline_rows: list[Row]) -> list[str]:
    """Return the mean differences by seed, in bold if their 95% interval excludes 0."""
    cells = []
    for template, get_value in MEASURES.values():
        if misses := describe_misses(rows + baseline_rows, get_value):
            cells.append(misses)
            continue
        difference = estimate_difference(
            {row["seed"]: get_value(row) for row in rows},
            {row["seed"]: get_value(row) for row in baseline_rows},
        )
        text = f"{difference.mean:+{template}} ± {difference.margin or 0:{template}}"
        cells.append(f"**{text}**" if difference.is_resolved() else text)
    return cells


def draw_figure(variants: dict[str, list[Row]], path: Path) -> None:
    hours = np.linspace(0, next(iter(variants.values()))[0]["stop_time_s"] / 3600, 100)
    with use_report_style():
        figure = create_figure(3.0)
        axes = figure.subplots()
        entries = []
        for index, (name, rows) in enumerate(variants.items()):
            curves = [np.interp(3600 * hours, row["times_s"], row["rare_recalls"]) for row in rows]
            if name == "central":
                curves = [np.full(len(hours), row["rare_recall"]) for row in rows]
            style = ":" if name == "central" else "--" if name.startswith("west") else "-"
            (line,) = axes.plot(hours, np.mean(curves, axis=0), style, color=get_color(index))
            entries.append((line, name))
        axes.set(xlabel="Simulated time (h)", ylabel="Mean recall of the rare species")
        axes.set(xlim=(0, hours[-1]), ylim=(0, None))
        axes.grid(axis="y")
        add_legend(figure, entries)
        figure.savefig(path)


def run_study(path: Path, description: str) -> tuple[orbitsplit.SweepResult, dict[str, list[Row]]]:
    """Run the sweep at `path` with the command line's arguments. Return it, and its rows by variant."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("data_path")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    overrides = [f"data.path={arguments.data_path}", *arguments.set]
    print(f"For the progress, run: orbitsplit status {arguments.output_directory}", file=sys.stderr)
    result = orbitsplit.run_sweep(
        path, arguments.output_directory, overrides=overrides, process_limit=1
    )
    if any(row["status"] != "finished" for row in result.rows):
        sys.exit(f"a job did not finish; see {result.report_path}")
    variants: dict[str, list[Row]] = {}
    for job, row in zip(result.jobs, result.rows, strict=True):
        learning = measure_learning(orbitsplit.load_run(job.directory))
        variants.setdefault(row["variant"], []).append(
            row | learning | {"directory": job.directory}
        )
    verified_count = sum(row["verified"] for row in result.rows)
    print(f"{verified_count} of {len(result.rows)} jobs had no violation.")
    return result, variants


def main() -> None:
    result, variants = run_study(SWEEP_PATH, __doc__)
    print_table({f"`{name}`": format_means(rows) for name, rows in variants.items()})
    print_table(
        {
            title: format_differences(variants[name], variants[baseline])
            for title, (name, baseline) in MECHANISMS.items()
        }
    )
    draw_figure(variants, result.path / "study.png")
    print(f"\nFigure: {result.path / 'study.png'}\nReport: {result.report_path}")


if __name__ == "__main__":
    main()
