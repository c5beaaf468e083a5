"""`plan` names the relays that a partition of the contact plan separates from the replicas."""

import itertools
import subprocess

import pytest
from benchmarks.campaigns.harness import PROGRAM, TINY_SCENARIO_PATH
from tests.experiment.test_preview import preview_small_scenario

from orbitsplit.experiment.analysis.preview.text import format_preview

END_S = 8000


def preview_two_groups(directory, bridge_periods_s):
    """Relay 0 sees a group of five satellites from time 0. Relay 1 later sees a group of seven."""
    links = [("satellite-4", "satellite-5", *period) for period in bridge_periods_s]
    for group in (range(5), range(5, 12)):
        for first, second in itertools.combinations(group, 2):
            links.append((f"satellite-{first}", f"satellite-{second}", 0, END_S))
    for start_s in range(0, END_S, 1000):
        links.append(("relay-0", "satellite-0", start_s, start_s + 400))
        links.append(("relay-1", "satellite-9", start_s + 500, start_s + 900))
    lines = ["source,destination,start_s,end_s,kbit_s"]
    for first, second, start_s, end_s in links:
        lines.append(f"{first},{second},{start_s},{end_s},10000")
        lines.append(f"{second},{first},{start_s},{end_s},10000")
    path = directory / "plan.csv"
    path.write_text("\n".join(lines))
    return preview_small_scenario(
        {"constellation": {"kind": "contact_plan", "format": "csv", "path": str(path)}}
    )


def test_relay_of_another_group_has_no_route(tmp_path):
    preview = preview_two_groups(tmp_path, [])
    assert preview["crosslinks"]["cut_off"] == {
        "relays": ["relay-1"],
        "never_connected_relays": ["relay-1"],
        "longest_s": 7400,
    }
    assert not preview["three_window_promise"]["feasible"]
    assert "relay-1 ever reaches the core" in preview["three_window_promise"]["reasons"][0]
    assert "1 relay without one in any pass: relay-1" in format_preview(preview)


def test_temporary_partition_cuts_off_a_relay(tmp_path):
    preview = preview_two_groups(tmp_path, [(3000, END_S)])
    expected = {"relays": ["relay-1"], "never_connected_relays": [], "longest_s": 2400}
    assert preview["crosslinks"]["cut_off"] == expected
    assert "for up to 40.0 min: relay-1" in format_preview(preview)
    assert preview["three_window_promise"]["feasible"]
    assert preview["ground"]["split_core"] == {
        "first_group": [f"satellite-{index}" for index in range(5)],
        "group_change_count": 0,
        "quorum_fraction": 1,
    }


def test_partition_within_half_a_window_needs_no_carriers(tmp_path):
    preview = preview_two_groups(tmp_path, [(0, 2850), (3000, END_S)])
    assert "ground" not in preview
    (reason,) = preview["three_window_promise"]["reasons"]
    assert "commits wait while the replicas and gateways are apart" in reason


@pytest.mark.parametrize(("topology", "is_fragile"), [("intra_plane", True), ("grid", False)])
def test_plan_says_when_two_losses_could_split_every_quorum(topology, is_fragile):
    preview = preview_small_scenario({"links.crosslink_topology": topology})
    assert any("split every quorum" in text for text in preview["warnings"]) == is_fragile


@pytest.mark.parametrize("bridge_periods_s", [[(0, END_S)], [(0, 2000), (2950, END_S)]])
def test_partition_within_three_windows_cuts_off_no_relay(tmp_path, bridge_periods_s):
    preview = preview_two_groups(tmp_path, bridge_periods_s)
    assert preview["crosslinks"]["cut_off"]["relays"] == []
    assert "Cut off" not in format_preview(preview)


@pytest.mark.parametrize(("topology", "is_fragile"), [("intra_plane", True), ("grid", False)])
def test_run_says_when_two_losses_could_split_every_quorum(topology, is_fragile, tmp_path):
    settings = [f'links.crosslink_topology="{topology}"', "stop.max_versions=1"]
    options = ["--processes=1", "--no-report", f"--output={tmp_path / 'run'}"]
    options += [f"--set={setting}" for setting in settings]
    command = [*PROGRAM, "run", TINY_SCENARIO_PATH, *options]
    stderr = subprocess.run(command, check=True, capture_output=True, text=True).stderr
    assert ("split every quorum" in stderr) == is_fragile
