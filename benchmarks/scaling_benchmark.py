"""Measures a job at 0.1, 1, 3 and 10 times the lab's relays and sensors, or plots such results.

    python benchmarks/scaling_benchmark.py > scaling.jsonl
    python benchmarks/scaling_benchmark.py --plot scaling.jsonl scaling.png

The two small fleets have the lab's 80 satellites. The threefold has 480, linked as the tenfold's.
"""

import argparse
import json
import math
import tomllib
from pathlib import Path

from common import SCENARIO_DIRECTORY, add_setting_options
from job_benchmark import measure_job

THREEFOLD_SETTINGS = (
    "constellation.satellite_count=480",
    "constellation.plane_count=24",
    "constellation.phasing=13",
)
# By scale: the scenario, the factor for its relays, and further settings.
FLEETS = {
    0.1: ("lab.toml", 0.1, ()),
    1: ("lab.toml", 1, ()),
    3: ("tenfold.toml", 0.3, THREEFOLD_SETTINGS),
    10: ("tenfold.toml", 1, ()),
}
PANELS = {
    "clip_cpu_us": "CPU per committed clip (µs)",
    "contribution_other_cpu_ms": "CPU outside training\nper contribution (ms)",
    "first_version_s": "First version (s)",
    "memory_gib": "Total PSS (GiB)",
}


def format_regions(scenario_path: Path, factor: float) -> str:
    """Return the setting that multiplies each region's relays and area by `factor`."""
    tables = []
    for region in tomllib.loads(scenario_path.read_text())["fleet"]["regions"]:
        region["relay_count"] = round(region["relay_count"] * factor)
        region["radius_km"] *= math.sqrt(factor)
        tables.append(", ".join(f"{key} = {value!r}" for key, value in region.items()))
    return f"fleet.regions=[{', '.join('{' + table + '}' for table in tables)}]"


def plot_results(results_path: Path, image_path: Path) -> None:
    from matplotlib.figure import Figure

    rows = [json.loads(line) for line in results_path.read_text().splitlines()]
    rows = [row | {"memory_gib": max(row["pss_gib"].values())} for row in rows]
    figure = Figure(figsize=(11, 2.8), layout="constrained")
    for axes, (key, title) in zip(figure.subplots(1, len(PANELS)), PANELS.items(), strict=True):
        axes.plot([row["scale"] for row in rows], [row[key] for row in rows], "o")
        axes.set(xscale="log", xlabel="Fleet size (lab = 1)", title=title)
        axes.set_ylim(0, 1.1 * max(row[key] for row in rows))
        axes.set_xticks(list(FLEETS), [f"{scale:g}" for scale in FLEETS])
        axes.grid(alpha=0.3)
    figure.savefig(image_path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenarios", type=Path, default=SCENARIO_DIRECTORY)
    add_setting_options(parser)
    parser.add_argument("--versions", type=int, default=5)
    parser.add_argument("--plot", nargs=2, type=Path, metavar=("RESULTS", "IMAGE"))
    arguments = parser.parse_args()
    if arguments.plot:
        plot_results(*arguments.plot)
        return
    for scale, (name, factor, settings) in FLEETS.items():
        path = arguments.scenarios / name
        figures = measure_job(
            path,
            arguments.versions,
            [format_regions(path, factor), *settings, *arguments.settings],
            None,
        )
        print(json.dumps({"scale": scale} | figures), flush=True)


if __name__ == "__main__":
    main()
