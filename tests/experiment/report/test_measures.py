"""Measures of a small record whose expected values can be computed by hand."""

import json

import pytest

from orbitsplit.experiment.measures import compute_measures, list_class_recalls
from orbitsplit.records import events
from orbitsplit.records.log import LogWriter
from orbitsplit.records.run import Run
from orbitsplit.scenario import format_scenario, load_scenario
from orbitsplit.units import SECOND_US

FIRST_RELAY = 5
OUTCOME_MEASURES = {
    "contribution_counts": {"acknowledged": 3, "refused": 1},
    "refusal_counts": {"stale": 1},
}
# Version, its close time in seconds, and each contribution's relay, base version and weight.
VERSIONS = [(0, 0, []), (1, 100, [(0, 0, 10)]), (2, 200, [(0, 1, 10)]), (3, 300, [(1, 0, 60)])]


def write_log(path, rows):
    path.parent.mkdir(exist_ok=True)
    with LogWriter(path) as writer:
        writer.write(rows)


@pytest.fixture(scope="module")
def measures(tmp_path_factory):
    directory = tmp_path_factory.mktemp("record")
    energy = {"transmit_nj_per_bit": 1e6, "receive_nj_per_bit": 1e5, "compute_nj_per_flop": 1e3}
    scenario = load_scenario(None, {"energy": energy | {"battery_wh": 1}})
    (directory / "scenario.toml").write_text(format_scenario(scenario))
    info = {
        "satellite_count": FIRST_RELAY,
        "relay_count": 3,
        "sensor_count": 4,
        "region_names": ["north", "south"],
        "relay_regions": [0, 0, 1],
        "pass_window_s": 300,
        "model": {"front_flops_per_clip": 125_000},
    }
    (directory / "run.json").write_text(json.dumps(info))
    summary = {"simulated_time_s": 500, "target_version": 3, "target_time_s": 300}
    (directory / "summary.json").write_text(json.dumps(summary))
    (directory / "versions").mkdir()
    metric_lines, history = ["version,time_s,macro_recall"], []
    for version, time_s, entries in VERSIONS:
        contributions = [
            {"id": f"relay-{relay}.v{base}", "base_version": base, "weight": weight}
            for relay, base, weight in entries
        ]
        manifest = {"version": version, "time_s": time_s, "contributions": contributions}
        (directory / f"versions/{version:06d}.json").write_text(json.dumps(manifest))
        metric_lines.append(f"{version},{time_s},{version / 10}")
        for relay, base, _ in entries:
            history.append(events.UploadSent(0, relay, base, b"a", 0, 0, 8, True))
            history.append(events.ContributionAcknowledged(0, relay, base, b"a", version))
    (directory / "metrics.csv").write_text("\n".join([*metric_lines, ""]))
    history += [
        events.UploadSent(0, 0, 0, b"a", 0, 0, 8, True),  # a retransmission
        events.UploadSent(0, 2, 0, b"b", 0, 0, 8, True),  # refused
        events.UploadSent(0, 2, 2, b"c", 0, 0, 4, False),  # incomplete
        events.TrainingStarted(10 * SECOND_US, 0, 0, 2),  # interrupted by a crash
        events.TrainingStarted(50 * SECOND_US, 0, 0, 2),
        events.TrainingFinished(90 * SECOND_US, 0, 0, 16, 1000, 250),
        events.TrainingStarted(380 * SECOND_US, 1, 3, 2),
        events.TrainingFinished(420 * SECOND_US, 1, 3, 16, 9000, 900),  # during the drain
        events.TrainingFinished(350 * SECOND_US, 2, 3, 16, 4000, 750),
        *(events.StepSent(0, sensor, 0, 0, 0, step) for step, sensor in enumerate((1, 1, 1, 2))),
        events.StepAbandoned(0, 2, 0, 0, 0, 3, "moved"),
    ]
    write_log(directory / "history/relays.log", history)
    transmissions = [
        events.Transmission(0, 100 * SECOND_US, FIRST_RELAY, 0, 30.0, "upload"),
        events.Transmission(0, 101 * SECOND_US, FIRST_RELAY + 2, 4, 5.0, "control"),
        events.Transmission(0, 250 * SECOND_US, 4, FIRST_RELAY, 200.0, "version"),
        events.Transmission(0, 350 * SECOND_US, 4, 0, 7000.0, "handoff"),
    ]
    crash = events.FaultFired(
        30 * SECOND_US, 0, "crash", [FIRST_RELAY], "intact", 40 * SECOND_US, 0
    )
    write_log(directory / "events.log", [crash, events.TrainingStopped(400 * SECOND_US, "target")])
    write_log(directory / "links/satellites.log", transmissions)
    verdict = {"checks": [{"promise": "P5", "measures": OUTCOME_MEASURES}]}
    return compute_measures(Run(directory), verdict)


def test_bytes_are_attributed_to_tiers_kinds_and_versions(measures):
    assert measures["bytes"] == {
        "sensor_uplink": 1000,
        "sensor_downlink": 5000,
        "relay_uplink": 35,
        "relay_downlink": 200,
        "crosslink": 7000,
    }
    assert measures["bytes_by_kind"]["relay_uplink"] == {"control": 5, "upload": 30}
    rows = measures["bytes_by_version"]
    assert [row["relay_uplink_byte_count"] for row in rows] == [0, 30, 35, 35]
    assert [row["crosslink_byte_count"] for row in rows] == [0, 0, 0, 0]


def test_staleness_counts_versions_between_base_and_merge(measures):
    assert measures["staleness"] == {"mean": pytest.approx(2 / 3), "max": 2, "counts": [2, 0, 1]}


def test_accepted_fraction_counts_each_complete_payload_once(measures):
    contributions = measures["contributions"]
    assert contributions["complete_upload_count"] == 4
    assert contributions["accepted_upload_fraction"] == 0.75
    assert contributions["refusals_by_reason"] == {"stale": 1}
    assert measures["steps"]["abandoned_by_reason"] == {"moved": 1}


def test_relay_shares_waits_and_idle_time(measures):
    def list_column(column):
        return [relay[column] for relay in measures["relays"]]

    assert list_column("inclusion_share") == pytest.approx([2 / 3, 1 / 3, 0])
    assert list_column("weight_share") == [0.25, 0.75, 0]
    assert list_column("longest_wait_versions") == [2, 3, 4]
    assert list_column("longest_wait_s") == [200, 300, 400]
    assert list_column("idle_time_s") == [340, 380, 400]
    assert [region["weight_share"] for region in measures["regions"]] == [1, 0]


def test_energy_follows_the_stated_model(measures):
    energy = measures["sensor_energy"]
    parts_j = [energy[key] for key in ("transmit_j", "receive_j", "compute_j")]
    assert parts_j == pytest.approx([8, 4, 4])
    assert energy["mean_sensor_j"] == pytest.approx(4)
    assert energy["max_sensor_j"] == pytest.approx(12)
    assert energy["max_battery_fraction_per_day"] == pytest.approx(12 / 3600 * 86400 / 400)


def test_classes_without_test_clips_have_no_recall():
    row = {"macro_recall": 0.5, "recall_0": 0.5, "recall_1": float("nan"), "recall_2": None}
    assert list_class_recalls(row) == {0: 0.5}
