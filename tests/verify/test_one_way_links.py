"""A relay's transfer needs both directions of its link, whose times a plan file gives separately."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ground_scenario, create_trial
from tests.seeded.promises import ViolationError
from tests.verify.test_carriers import postpone_method

from orbitsplit.protocol.custody.relay import CarriedRelay


def create_uneven_trial(directory, source):
    """Of every sixth pass, the links from `source` are open throughout, and the others for 50 s."""
    scenario, path, rows = create_ground_scenario(directory), directory / "plan.csv", []
    for row in (line.split(",") for line in path.read_text().splitlines()):
        if "relay" in row[0] + row[1]:
            if "satellite-0" not in row:
                continue
            if not row[0].startswith(source):
                row[2:4] = str(float(row[2]) + 35), str(float(row[3]) - 35)
        rows.append(",".join(row))
    path.write_text("\n".join(rows))
    return create_trial(scenario, 40 * WINDOW_S)


@pytest.mark.parametrize("source", ["satellite", "relay"])
def test_longer_direction_moves_no_deadline_with_carriers(tmp_path, source):
    create_uneven_trial(tmp_path, source).run(compares_checkers=True)


@pytest.mark.parametrize("source", ["satellite", "relay"])
def test_stall_on_uneven_links_is_reported(tmp_path, monkeypatch, source):
    postpone_method(monkeypatch, CarriedRelay, "_adopt_version")
    with pytest.raises(ViolationError, match="rule 5") as error:
        create_uneven_trial(tmp_path, source).run(compares_checkers=True)
    assert "disagreement" not in str(error.value)


@pytest.mark.parametrize(("uplink_start_s", "is_kept"), [(750, True), (650, False)])
def test_delivery_is_due_only_from_the_uplinks_start(builder, uplink_start_s, is_kept):
    """Version 3 commits at 600 s, and the relays have it at 800 s. The downlinks stay open."""
    for row in [row for row in builder.contacts if row[2] == 250 and "relay" in row[0]]:
        builder.contacts.remove(row)
        builder.contacts += [(*row[:3], 590, row[4]), (*row[:2], uplink_start_s, *row[3:])]
    builder.add_transmission(0, 1, 800, 801, 10)
    results = builder.verify_files().get_check("P4").measures["rule_results"]
    assert (results["4"] != "violated") == is_kept
