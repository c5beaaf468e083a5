"""`plan --simulate-s` agrees with the records of a real job."""

import json
import subprocess
import sys
from collections import Counter

import pytest

from orbitsplit import InputError, load_run, plan_job, run_job
from orbitsplit.records import events

DURATION_S = 9000
CRASHES = [{"kind": "crash", "targets": ["satellites"], "at_s": 2000, "duration_s": 300}]


@pytest.mark.parametrize(
    ("name", "overrides"),
    [
        ("tiny", {"links.loss_fraction": 0.05, "faults": CRASHES}),
        ("ground", {"round.max_staleness_versions": 4, "runtime.strict_inputs": False}),
        ("onboard", {"round.commit_rule": "buffer", "round.buffer_size": 2}),
    ],
)
def test_figures_are_those_of_a_job(repository_directory, tmp_path, name, overrides):
    path = repository_directory / f"tests/scenarios/{name}.toml"
    simulation = plan_job(path, overrides=overrides, simulate_s=DURATION_S)["simulation"]
    limits = {"stop.max_time_s": DURATION_S, "stop.max_versions": 1000}
    run_job(path, tmp_path / "run", overrides=overrides | limits, process_limit=1, report=False)
    run = load_run(tmp_path / "run")
    manifests = run.manifests[1 : run.final_version + 1]
    assert simulation["version_count"] == len(manifests) > 4
    stalenesses = {region: [] for region in run.info["region_names"]}
    for manifest in manifests:
        for entry in manifest["contributions"]:
            region = run.info["region_names"][run.info["relay_regions"][int(entry["relay"][6:])]]
            stalenesses[region].append(manifest["version"] - 1 - entry["base_version"])
    assert {
        region["name"]: (region["merged_count"], (region["staleness"] or {}).get("max"))
        for region in simulation["regions"]
    } == {
        region: (len(values), max(values, default=None)) for region, values in stalenesses.items()
    }
    refusals = Counter(
        row.reason
        for row in run.read_relay_history()
        if isinstance(row, events.ContributionRefused) and row.time_us <= DURATION_S * 1e6
    )
    assert simulation["refusal_counts"] == refusals
    assert refusals or name != "ground"
    byte_counts = [
        row.byte_count
        for row in run.read_link_rows()
        if isinstance(row, events.BufferChanged) and row.time_us <= DURATION_S * 1e6
        if run.node_table.is_satellite(row.satellite)
    ]
    assert simulation["peak_buffer_byte_count"] == max(byte_counts, default=None)


def test_sweep_has_a_row_for_each_setting(repository_directory, tmp_path):
    path = tmp_path / "sweep.toml"
    path.write_text(
        f'base = "{repository_directory}/tests/scenarios/ground.toml"\n'
        "[variants.feasible]\n[variants.small]\nconstellation.buffer_bytes = 100\n"
        "[variants.stalled]\nstop.max_commit_gap_s = 100\n"
    )
    command = [sys.executable, "-m", "orbitsplit", "plan", path, "--simulate-s", "3000"]
    settings = json.loads(subprocess.check_output([*command, "--json"]))["settings"]
    feasible, small, stalled = (setting["plan"] for setting in settings)
    assert feasible["simulation"]["version_count"] > 2
    assert "cannot hold one payload" in small["infeasible"]
    assert "stop.max_commit_gap_s" in stalled["simulation"]["failure"]
    text = subprocess.check_output(command, text=True)
    assert f"{feasible['simulation']['versions_per_day']:.1f}" in text
    assert "Warning for small: constellation.buffer_bytes" in text
    assert "Warning for stalled: no version committed" in text


@pytest.mark.parametrize("duration_s", [0, -1, float("nan"), float("inf")])
def test_invalid_duration_is_refused(repository_directory, duration_s):
    with pytest.raises(InputError, match="--simulate-s"):
        plan_job(repository_directory / "tests/scenarios/tiny.toml", simulate_s=duration_s)
