"""No result depends on the relays' node numbers following directly after the satellites'."""

import json
import os
import subprocess
import sys

import pytest

from orbitsplit import load_run

# Every process of the job imports this, and so leaves 13 numbers unused after the satellites.
SITE_CUSTOMIZATION = """
from orbitsplit.records import node_table

def allocate_with_gap(counts, allocate_ranges=node_table.allocate_ranges):
    satellites, _, *others = allocate_ranges([counts[0], 13, *counts[1:]])
    return [satellites, *others]

node_table.allocate_ranges = allocate_with_gap
"""
SETTINGS = """
mobility = { mobile_fraction = 0.3, mean_dwell_s = 300 }
faults = [
  { kind = "crash", targets = ["relay-1"], at_s = 5, duration_s = 60, disk = "empty" },
  { kind = "crash", targets = ["sensors:north"], at_s = 487, duration_s = 30 },
  { kind = "crash", targets = ["aggregator"], at_s = 600, duration_s = 100 },
  { kind = "move", targets = ["sensor-40"], at_s = 700 },
  { kind = "link_outage", targets = ["region:south"], at_s = 950, duration_s = 100 },
  { kind = "partition", targets = ["plane:2"], at_s = 1100, duration_s = 100 },
  { kind = "pause", targets = ["relay-5"], at_s = 1445, duration_s = 50 },
]
"""


def read_results(directory, gap_length):
    run = load_run(directory)
    nodes = [*range(40), *range(40 + gap_length, 46 + gap_length)]  # of tiny.toml
    verdict = json.loads((directory / "verdict.json").read_text())
    del verdict["path"], verdict["evidence_sha256"], verdict["content_sha256"]
    return {
        "verdict": verdict,
        "files": {
            path.relative_to(directory): path.read_bytes()
            for pattern in ("versions/*", "figures/*.csv", "*.csv")
            for path in directory.glob(pattern)
        },
        "transmissions": sorted(
            (
                row.end_us,
                nodes.index(row.source_node),
                nodes.index(row.destination_node),
                row.byte_count,
            )
            for row in run.read_transmissions()
        ),
    }


@pytest.mark.parametrize("has_plan_file", [False, True])
def test_gap_after_the_satellites_changes_no_result(repository_directory, tmp_path, has_plan_file):
    def run_command(*arguments, environment=None):
        command = [sys.executable, "-m", "orbitsplit", *arguments]
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    base_path = repository_directory / "tests/scenarios/tiny.toml"
    settings = f"base = '{base_path}'\n{SETTINGS}"
    if has_plan_file:
        run_command("export-contacts", base_path, "--duration-s=7200", "--output=plan.csv")
        settings += 'constellation = { kind = "contact_plan", format = "csv", path = "plan.csv" }\n'
        settings += "links.always_connected = true\n"
    (tmp_path / "job.toml").write_text(settings)
    (tmp_path / "site").mkdir()
    (tmp_path / "site/sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    environments = {"plain": None, "gap": os.environ | {"PYTHONPATH": str(tmp_path / "site")}}
    results = {}
    for name, environment in environments.items():
        arguments = ("run", "job.toml", "--processes=9", f"--output={name}")
        run_command(*arguments, environment=environment)
        preview = json.loads(run_command("plan", "job.toml", "--json", environment=environment))
        del preview["costs"]  # They depend on the machine's free memory.
        results[name] = read_results(tmp_path / name, 13 if environment else 0) | {
            "preview": preview
        }
    for key, expected in results["plain"].items():
        assert results["gap"][key] == expected, key
