"""`plan` names the relays that a partition of the contact plan separates from the replicas."""

import itertools

import pytest
from tests.experiment.test_preview import preview_small_scenario

from orbitsplit.experiment.preview.text import format_preview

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


def test_relay_of_the_larger_group_is_cut_off_from_the_first_aggregator(tmp_path):
    preview = preview_two_groups(tmp_path, [])
    assert preview["crosslinks"]["cut_off"] == {
        "relays": ["relay-1"],
        "never_connected_relays": ["relay-1"],
        "longest_s": 7400,
    }
    assert not preview["three_window_promise"]["feasible"]
    assert "1 of 2 relays, first relay-1" in preview["three_window_promise"]["reasons"][0]
    assert "1 relay without one in any pass: relay-1" in format_preview(preview)


def test_temporary_partition_cuts_off_a_relay(tmp_path):
    preview = preview_two_groups(tmp_path, [(3000, END_S)])
    expected = {"relays": ["relay-1"], "never_connected_relays": [], "longest_s": 2400}
    assert preview["crosslinks"]["cut_off"] == expected
    assert "for up to 40.0 min: relay-1" in format_preview(preview)


@pytest.mark.parametrize("bridge_periods_s", [[(0, END_S)], [(0, 2000), (2950, END_S)]])
def test_partition_within_three_windows_cuts_off_no_relay(tmp_path, bridge_periods_s):
    preview = preview_two_groups(tmp_path, bridge_periods_s)
    assert preview["crosslinks"]["cut_off"]["relays"] == []
    assert "Cut off" not in format_preview(preview)
