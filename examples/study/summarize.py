"""Prints the table of docs/study.md: `python examples/study/summarize.py SWEEP_DIRECTORY`."""

import csv
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import orbitsplit
from orbitsplit.experiment.measures import compute_measures

UPLINK_KEY = "links.satellite_uplink_kbit_s"
# Each column's title and number format. All are medians over the seeds.
COLUMNS = {
    "Versions": "{:.0f}",
    "Relays a version": "{:.0f}",
    "Staleness": "{:.2f}",
    "Relays left out": "{:.0f}",
    "Ridges' share": "{:.1%}",
    "Ridges' recall": "{:.2f}",
    "Sensor GB": "{:.1f}",
}


def measure_job(directory: Path) -> list[float]:
    """Return the values of `COLUMNS`, up to the version at which the job stopped."""
    run = orbitsplit.load_run(directory)
    measures = compute_measures(run)
    version = run.final_version
    ridges = run.settings["fleet"]["regions"][1]
    entries = [
        (manifest["version"], entry)
        for manifest in run.manifests[: version + 1]
        for entry in manifest["contributions"]
    ]
    ridge_relays = {row["relay"] for row in measures["relays"] if row["region"] == ridges["name"]}
    metrics, traffic = run.metrics[version], measures["bytes_by_version"][version]
    return [
        version,
        len(entries) / version,
        statistics.mean(number - 1 - entry["base_version"] for number, entry in entries),
        run.names.relay_count - len({entry["relay"] for _, entry in entries}),
        statistics.mean(entry["relay"] in ridge_relays for _, entry in entries),
        statistics.mean(metrics[f"recall_{label}"] for label in ridges["exclusive_species"]),
        (traffic["sensor_uplink_byte_count"] + traffic["sensor_downlink_byte_count"]) / 1e9,
    ]


def print_table(sweep_directory: Path) -> None:
    groups = defaultdict(list)
    with (sweep_directory / "results.csv").open(newline="") as stream:
        for row in sorted(csv.DictReader(stream), key=lambda row: -float(row[UPLINK_KEY])):
            groups[row[UPLINK_KEY], row["variant"]].append(row)
    print(f"| Uplink | Variant | Minutes, by seed | Median | {' | '.join(COLUMNS)} |")
    print("|---" * (4 + len(COLUMNS)) + "|")
    for (uplink_kbit_s, variant), rows in groups.items():
        minutes = [float(row["target_time_s"] or "inf") / 60 for row in rows]
        values = zip(
            *(measure_job(sweep_directory / "jobs" / row["job"]) for row in rows), strict=True
        )
        cells = [uplink_kbit_s, f"`{variant}`", ", ".join(f"{value:.0f}" for value in minutes)]
        cells.append(f"**{statistics.median(minutes):.0f}**")
        cells += map(str.format, COLUMNS.values(), map(statistics.median, values))
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    print_table(Path(sys.argv[1]))
