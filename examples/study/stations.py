"""Runs the study of ground stations in docs/study.md, prints its table and draws its figure.

python examples/study/stations.py wildlife30.npz runs/stations
"""

from pathlib import Path

import numpy as np
from run import Row, draw_figure, find_reached_time_s, run_study

import orbitsplit

TARGET_RECALL = 0.5  # of the rare species


def measure_job(row: Row) -> dict[str, float | None]:
    """Return the columns of the table. The time is None if the job missed the target."""
    run = orbitsplit.load_run(row["directory"])
    relays = {f"relay-{index}" for index in np.flatnonzero(np.equal(run.info["relay_regions"], 1))}
    merged_count = sum(
        entry["relay"] in relays
        for manifest in run.manifests[: row["version_count"] + 1]
        for entry in manifest["contributions"]
    )
    reached_s = find_reached_time_s(row["times_s"], row["rare_recalls"], TARGET_RECALL)
    return {
        "Merges a day of a relay in manu": merged_count / len(relays) * 86400 / row["stop_time_s"],
        f"Hours to {TARGET_RECALL}": reached_s and reached_s / 3600,
        "Rare species' recall": row["rare_recall"],
        "Macro recall": row["macro_recall"],
    }


def format_values(values: list[float | None], template: str) -> str:
    return ", ".join("never" if value is None else format(value, template) for value in values)


def main() -> None:
    result, variants = run_study(Path(__file__).with_name("stations.toml"), __doc__)
    jobs = {name: list(map(measure_job, rows)) for name, rows in variants.items()}
    titles = list(jobs["crosslinks"][0])
    print(f"\n| Variant | {' | '.join(titles)} |\n{'|---' * (len(titles) + 1)}|")
    for name, measures in jobs.items():
        cells = (
            format_values([item[title] for item in measures], template)
            for title, template in zip(titles, (".0f", ".1f", ".2f", ".2f"), strict=True)
        )
        print(f"| `{name}` | {' | '.join(cells)} |")
    draw_figure(variants, result.path / "stations.png")
    print(f"\nFigure: {result.path / 'stations.png'}\nReport: {result.report_path}")


if __name__ == "__main__":
    main()
