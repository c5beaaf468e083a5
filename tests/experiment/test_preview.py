import json

import pytest

from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.scenario import apply_overrides, load_scenario

SMALL_SETTINGS = {
    "fleet.regions": [{"name": "[b]marsh[/b]", "latitude_deg": 45, "relay_count": 2}],
    "fleet.sensors_per_relay": 4,
    "data.synthetic": {
        "class_count": 4,
        "image_shape": [8, 8],
        "train_clips_per_class": 8,
        "test_clips_per_class": 2,
    },
    "model.conv_channels": [4, 4],
    "training.sensors_per_round": 3,
    "training.sensor_step_s": 4,
    "training.relay_step_s": 1,
    "stop.max_versions": 20,
}
PERIOD_S = 1000
PASS_S = 400


def preview_small_scenario(overrides=None, simulated_s=None):
    preview = preview_scenario(
        apply_overrides(load_scenario(None, SMALL_SETTINGS), overrides or {}),
        simulated_s=simulated_s,
    )
    assert json.loads(json.dumps(preview, allow_nan=False)) == preview
    return preview


def test_a_buffer_commits_more_and_smaller_versions_in_the_same_time():
    limits = {"stop.max_time_s": 4800, "stop.max_versions": 10_000}
    timer = preview_small_scenario(limits, 4800)
    buffer = preview_small_scenario(
        limits | {"round.commit_rule": "buffer", "round.buffer_size": 1}, 4800
    )
    assert timer["costs"]["version_count"] == timer["simulation"]["version_count"] == 9
    assert buffer["shortest_round_s"] == pytest.approx(buffer["training_s"] / 2)
    # Each relay's forecast cycle has 15 s of polls and round trips. The protocol's has fewer.
    version_count = buffer["costs"]["version_count"]
    assert version_count == pytest.approx(9600 / (buffer["training_s"] + 15), abs=1)
    assert 0.75 < version_count / buffer["simulation"]["version_count"] <= 1
    # The totals include the work of the round that the time limit leaves open.
    complete = preview_small_scenario()["bytes"]
    for key, open_count in (("sensor_tier_per_version", 2), ("relay_uplink_per_version", 0)):
        assert timer["bytes"][key] == round(complete[key] * 10 / 9)
        assert buffer["bytes"][key] == round(complete[key] / 2 * (1 + open_count / version_count))
    assert "by the commit rule buffer" in format_preview(buffer)


def test_a_round_of_three_hours_is_kept_if_the_promise_never_applies():
    preview = preview_small_scenario({"round.duration_s": 10_800, "training.sensor_step_s": 1000})
    assert preview["three_window_promise"]["eligible_fraction"] == 0
    assert preview["round_s"] == 10_800
    assert not any("shortened" in warning for warning in preview["warnings"])


def write_contact_plan(directory, kbit_s=(1000, 1000), has_crosslinks=True, period_count=12):
    """Return the settings of a plan in which satellite-0 passes over each relay once a period."""
    lines = ["source,destination,start_s,end_s,kbit_s"]
    for relay, rate in enumerate(kbit_s):
        for start_s in range(0, period_count * PERIOD_S, PERIOD_S):
            lines.append(f"relay-{relay},satellite-0,{start_s},{start_s + PASS_S},{rate}")
            lines.append(f"satellite-0,relay-{relay},{start_s},{start_s + PASS_S},1000")
    for satellite in range(1, 5):
        end_s = period_count * PERIOD_S
        if has_crosslinks:
            lines.append(f"satellite-0,satellite-{satellite},0,{end_s},10000")
            lines.append(f"satellite-{satellite},satellite-0,0,{end_s},10000")
        else:
            lines.append(f"satellite-{satellite},relay-0,0,1,1")
    path = directory / "plan.csv"
    path.write_text("\n".join(lines))
    return {"constellation": {"kind": "contact_plan", "format": "csv", "path": str(path)}}


def test_walker_preview_describes_model_and_bytes():
    preview = preview_small_scenario()
    assert preview["three_window_promise"]["feasible"]
    assert preview["crosslinks"]["connected_fraction"] == 1
    assert 240 <= preview["passes"]["min_s"] <= preview["passes"]["max_s"] <= 540
    activation_byte_count = 8 * 4 * 4 * 4 * 4  # batch, channels, height, width, float32
    assert preview["bytes"]["step_downlink"] == activation_byte_count + 48
    assert preview["bytes"]["relay_uplink_per_version"] == 2 * preview["bytes"]["contribution"]
    text = format_preview(preview)
    for expected in ("[b]marsh[/b]", "input 1 x 8 x 8; 4 x 4 x 4 at cut 1", "no BatchNorm layer"):
        assert expected in text


def test_coverage_and_wait_follow_from_a_contact_plan(tmp_path):
    preview = preview_small_scenario(write_contact_plan(tmp_path) | {"stop.max_versions": 100})
    (region,) = preview["regions"]
    assert preview["pass_window_s"] == preview["passes"]["median_s"] == PASS_S
    assert region["covered_fraction"] == pytest.approx(0.4)
    assert region["longest_gap_s"] == PERIOD_S - PASS_S
    # At worst, the pass ends just as the relay asks for a version or finishes training.
    expected_s = PERIOD_S - PASS_S + preview["training_s"]
    assert preview["waits"]["longest_wait_s"] == pytest.approx(expected_s, abs=1)
    assert preview["waits"]["relays_over_staleness_limit"] == []
    # A start in the first 200 s of a gap has no contact within W.
    assert preview["three_window_promise"]["eligible_fraction"] == pytest.approx(0.8, abs=0.02)
    assert "the contact plan ends at 11,400 s" in preview["warnings"][0]  # the last pass


def test_slow_relay_is_listed_and_an_unserved_one_is_warned_of(tmp_path):
    contribution_kbit = preview_small_scenario()["bytes"]["contribution"] / 125
    three_pass_kbit_s = contribution_kbit / (2.5 * PASS_S)
    waits = preview_small_scenario(write_contact_plan(tmp_path, (1000, three_pass_kbit_s)))["waits"]
    assert waits["slowest_relay"] == "relay-1"
    assert waits["relays_over_staleness_limit"] == ["relay-1"]
    assert waits["longest_wait_s"] == pytest.approx(3 * PERIOD_S - PASS_S / 2, rel=0.02)

    preview = preview_small_scenario(write_contact_plan(tmp_path, (1e-3, 1000)))
    assert preview["waits"]["unserved_relays"] == ["relay-0"]
    assert "relay-0: beyond the horizon" in format_preview(preview)


def test_shared_budget_lengthens_the_wait(tmp_path):
    contribution_kbit = preview_small_scenario()["bytes"]["contribution"] / 125
    # Alone, a relay would upload in 0.75 passes; with two relays, each needs 1.5.
    budget = {"links.satellite_uplink_kbit_s": contribution_kbit / (0.75 * PASS_S)}
    waits = preview_small_scenario(write_contact_plan(tmp_path) | budget)["waits"]
    assert waits["longest_wait_s"] == pytest.approx(2 * PERIOD_S - PASS_S / 2, rel=0.02)


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"links.crosslink_range_km": 10}, "no usable crosslinks"),
        ({"links.crosslink_range_km": 10}, "raise links.crosslink_range_km = 10,"),
        ({"links.crosslink_kbit_s": 0.7}, "two takeovers"),
        ({"training.sensor_step_s": 1000}, "no relay can fetch, train"),
        (
            {"fleet.regions": [{"name": "polar", "latitude_deg": 89}, {"relay_count": 1}]},
            "half of the relays never have contact",
        ),
    ],
)
def test_infeasible_promise_is_explained(overrides, expected):
    preview = preview_small_scenario(overrides)
    assert not preview["three_window_promise"]["feasible"]
    assert expected in preview["three_window_promise"]["reasons"][0]
    assert "NOT feasible" in format_preview(preview)


def test_relay_cycle_uses_the_crosslink_rate_of_a_plan_file(tmp_path):
    settings, path = write_contact_plan(tmp_path), tmp_path / "plan.csv"
    assert preview_small_scenario(settings)["three_window_promise"]["eligible_fraction"] > 0.5
    path.write_text(path.read_text().replace(",12000,10000", ",12000,0.01"))
    assert preview_small_scenario(settings)["three_window_promise"]["eligible_fraction"] == 0


def test_plan_file_without_crosslinks_is_named(tmp_path):
    preview = preview_small_scenario(write_contact_plan(tmp_path, has_crosslinks=False))
    (reason,) = preview["three_window_promise"]["reasons"]
    assert "no version can commit" in reason
    assert str(tmp_path / "plan.csv") in reason


def test_time_limit_bounds_the_estimated_costs():
    full_costs = preview_small_scenario()["costs"]
    short_costs = preview_small_scenario({"stop.max_time_s": 1000})["costs"]
    assert (full_costs["version_count"], short_costs["version_count"]) == (20, 2)
    assert short_costs["disk_byte_count"] < full_costs["disk_byte_count"]


def test_larger_batches_and_pytorch_layers_raise_the_estimated_costs(tmp_path):
    (tmp_path / "model.py").write_text(
        "from torch import nn\n"
        "def create_model(shape, class_count):\n"
        "    front = nn.Sequential(nn.Conv2d(1, 4, 3, 2, 1), nn.GELU())\n"
        "    return nn.Sequential(front, nn.Flatten(), nn.Linear(64, class_count))\n"
    )
    large_batches = {"training.batch_size": 1024}
    pytorch_layers = large_batches | {"model.factory": f"{tmp_path}/model.py:create_model"}
    small, large, pytorch = (
        preview_small_scenario(overrides)["costs"]["memory_byte_count"]
        for overrides in ({}, large_batches, pytorch_layers)
    )
    assert small < large < pytorch


def test_sensors_without_clips_are_a_warning(tmp_path):
    path = tmp_path / "partition.csv"
    path.write_text("sensor,clip_index\n" + "".join(f"{i % 3},{i}\n" for i in range(32)))
    (warning,) = preview_small_scenario({"data.partition_path": str(path)})["warnings"]
    assert warning.startswith("5 of 8 sensors hold no clip")


@pytest.mark.parametrize(("layer", "warning_count"), [("Softmax(1)", 1), ("LogSoftmax(1)", 0)])
def test_probability_output_is_a_warning(tmp_path, layer, warning_count):
    (tmp_path / "model.py").write_text(
        "from torch import nn\n"
        f"create = lambda shape, count: nn.Sequential(nn.Flatten(), nn.Linear(64, count), nn.{layer})"
    )
    preview = preview_small_scenario({"model.factory": f"{tmp_path}/model.py:create"})
    assert sum("expects logits" in warning for warning in preview["warnings"]) == warning_count
