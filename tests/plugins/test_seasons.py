"""Jobs whose clips arrive over time, and whose batteries drain and recharge."""

import datetime
import io
import json
from collections import defaultdict

import numpy as np
import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.plugins.test_batteries import ENERGY, FAULTS, STEP_J, select_rows

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.fleet.solar import compute_irradiance_w_m2
from orbitsplit.records import events
from orbitsplit.records.export import write_history
from orbitsplit.records.layout import ARRIVALS_FILE
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run

START_UTC = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)
# A battery holds five steps. It is empty after 1,000 idle seconds, and the Sun sets in the north at 15:45.
SOLAR = ENERGY | {
    "constellation.start_utc": START_UTC + datetime.timedelta(hours=14),
    "energy.idle_mw": 5 * STEP_J,
    "energy.solar_mw": 60 * STEP_J,
    "stop.max_versions": 14,
}
SEASONS = {
    "data.seasons": [{"end_utc": START_UTC + datetime.timedelta(hours=1)}],
    "data.clips_per_sensor": 12,
    "data.max_held_clips": 7,
}


def require_kept_promises(run):
    verdict = verify_run(run.path)
    assert {check.result for check in verdict.checks} <= {"kept", "not_applicable"}, (
        verdict.format_text()
    )


def write_arrivals(path, rows):
    path.write_text("time_s,sensor,clip_index\n" + "".join(f"{t},{s},{c}\n" for t, s, c in rows))
    return {"data.arrivals_path": str(path)}


def write_dataset(path, changed_clips=()):
    images, labels = np.random.default_rng(0).random((40, 12, 12), np.float32), np.arange(40) % 4
    train_images = images.copy()
    train_images[list(changed_clips)] *= -1
    np.savez(path, train_images=train_images, train_labels=labels, test_images=np.append(images, -images[:8], 0),
             test_labels=np.arange(48) % 4)  # fmt: skip
    return {"data.path": str(path), "data.standardize": False}


def list_digests(run):
    return [manifest["digest"] for manifest in run.iterate_manifests()]


def test_clips_at_time_0_give_the_versions_of_a_partition_file(run_tiny, tmp_path):
    rows = [
        (0, sensor, (sensor * 7 + index * 13) % 160) for sensor in range(40) for index in range(6)
    ]
    overrides = write_arrivals(path := tmp_path / "arrivals.csv", rows)
    assert list_digests(run_tiny("arrivals", overrides)) == list_digests(
        run_tiny("partition", {"data.partition_path": str(path)})
    )


@pytest.mark.parametrize(
    "settings", [{}, {"training.local_epochs": 2}, {"training.scheme": "central"}], ids=str
)
def test_clip_changes_no_version_before_it_arrives_or_after_it_is_displaced(
    run_tiny, tmp_path, settings
):
    """Clips 0 and 1 are displaced before the start, and 38 and 39 arrive at 1,200 s."""
    times_s = {0: -9, 1: -8, 38: 1200, 39: 1200}
    rows = [
        (times_s.get(clip, 0), sensor, clip)
        for sensor in range(48)
        for clip in (0, 1, 2, 3, 4, 5, 38, 39)
    ]
    overrides = write_arrivals(tmp_path / "arrivals.csv", rows) | settings
    overrides |= {"data.max_held_clips": 4, "stop.max_versions": 5}
    runs = [
        run_tiny(name, overrides | write_dataset(tmp_path / f"{name}.npz", clips))
        for name, clips in (("plain", ()), ("displaced", (0, 1)), ("late", (38, 39)))
    ]
    plain, displaced, late = map(list_digests, runs)
    assert displaced == plain
    early_count = sum(manifest["time_s"] <= 1200 for manifest in runs[0].iterate_manifests())
    assert early_count >= 3
    assert late[:early_count] == plain[:early_count]
    assert late[-1] != plain[-1]
    require_kept_promises(runs[0])


def test_job_waits_for_its_first_clips_and_a_relay_without_any_is_no_violation(run_tiny, tmp_path):
    rows = [(9000 + 900 * (sensor // 8), sensor, sensor) for sensor in range(0, 40, 4)]
    overrides = write_arrivals(tmp_path / "arrivals.csv", rows) | {"mobility.mobile_fraction": 0}
    run = run_tiny("run", overrides | {"stop.max_commit_gap_s": 3000, "stop.max_versions": 12})
    first_times_us = {
        row.sensor: row.time_us for row in reversed(select_rows(run, events.StepSent))
    }
    assert first_times_us.keys() == {sensor for _, sensor, _ in rows}
    assert all(0 < first_times_us[sensor] / SECOND_US - time_s < 600 for time_s, sensor, _ in rows)
    require_kept_promises(run)
    (run.path / ARRIVALS_FILE).write_bytes(b"damaged")
    assert ARRIVALS_FILE in verify_run(run.path).format_text()


def test_local_epochs_follow_the_held_clips(run_tiny):
    overrides = SEASONS | ENERGY | {"training.local_epochs": 1, "training.batch_size": 2}
    overrides |= {
        "energy.transmit_nj_per_bit": 1000,
        "energy.battery_wh": 4e-4,
        "stop.max_versions": 14,
    }
    run, rounds = run_tiny("run", overrides), defaultdict(list)
    for row in run.read_history():
        if isinstance(row, events.ClipsHeld):
            rounds[row.sensor].append([-(-row.clip_count // 2), 0])
        elif isinstance(row, events.StepApplied):
            rounds[row.sensor][-1][1] += 1
    counts = [pair for pairs in rounds.values() for pair in pairs]
    assert {expected for expected, _ in counts} == {1, 2, 3, 4}
    assert sum(expected != count for expected, count in counts) <= 2  # those that moved
    assert run.summary["depleted_sensor_count"]
    require_kept_promises(run)


def test_levels_match_a_battery_that_is_simulated_each_second(run_tiny, tmp_path):
    """Settling every 300 s, a battery's level is off by at most one period's flow."""
    (path := tmp_path / "sensors.csv").write_text("sensor,battery_wh\n0,0.002\n1,0.001\n")
    overrides = SOLAR | {
        "sensors.path": str(path),
        "energy.battery_wh": 0.004,
        "energy.solar_mw": 1.5,
    }
    run = run_tiny("run", overrides | {"stop.max_versions": 30})
    stream = io.StringIO()
    write_history(run, stream)
    rows = list(map(json.loads, stream.getvalue().splitlines()))
    times_s = SOLAR["constellation.start_utc"].timestamp() + np.arange(int(rows[-1]["time_s"]) + 1)
    for sensor, battery_wh in ((0, 0.002), (1, 0.001), (2, 0.004), (47, 0.004)):
        site = (run.info[f"relay_{key}_deg"][sensor // 8] for key in ("latitudes", "longitudes"))
        flows_j = (
            1.5e-3 * compute_irradiance_w_m2(*site, times_s) - SOLAR["energy.idle_mw"]
        ) / 1000
        name, charges_j = f"sensor-{sensor}", [capacity_j := battery_wh * 3600]
        tolerance_j = 300 * np.abs(flows_j).max()
        for row in rows:
            if (row["client"], row["event"]) == (name, "step_sent"):
                flows_j[int(row["time_s"])] -= STEP_J
        for flow_j in flows_j:
            charges_j.append(min(max(charges_j[-1] + flow_j, 0), capacity_j))
        reports = [
            (
                charges_j[int(row["time_s"]) + 1],
                row["levels"][row["sensors"].index(name)] * capacity_j,
            )
            for row in rows
            if row["event"] == "batteries_reported" and name in row["sensors"]
        ]
        assert len(reports) > 4
        assert tolerance_j < capacity_j / 20
        np.testing.assert_allclose(*zip(*reports, strict=True), atol=tolerance_j)
    require_kept_promises(run)


def test_fleet_trains_again_after_the_night(run_tiny):
    overrides = {"fleet.regions.1.longitude_deg": 20, "fleet.regions.1.latitude_deg": 30}
    run = run_tiny(
        "run", SOLAR | overrides | {"stop.max_commit_gap_s": 5000, "stop.max_versions": 20}
    )
    gaps_h = np.diff([manifest["time_s"] for manifest in run.iterate_manifests()]) / 3600
    assert 13 < gaps_h.max() < 16
    assert (run.summary["reason"], run.summary["depleted_sensor_count"]) == ("max_versions", 48)
    require_kept_promises(run)


@pytest.mark.parametrize("solar_mw", [0, 4 * STEP_J])
def test_job_ends_if_no_panel_ever_outweighs_the_idle_drain(run_tiny, solar_mw):
    overrides = {"energy.solar_mw": solar_mw, "stop.max_versions": 100}
    run = run_tiny("run", ENERGY | {"energy.idle_mw": 5 * STEP_J} | overrides)
    assert (run.summary["reason"], run.summary["depleted_sensor_count"]) == (
        "batteries_depleted",
        48,
    )
    assert run.summary["stop_time_s"] < 1000  # when an idle battery is empty
    require_kept_promises(run)


def test_placement_and_faults_change_no_charge(run_tiny):
    overrides = SOLAR | FAULTS | SEASONS | {"links.loss_fraction": 0.05}
    overrides["data.seasons"] = [{"end_utc": START_UTC + datetime.timedelta(hours=15)}]
    run, other = run_tiny("one", overrides), run_tiny("many", overrides, None)
    assert_same_record(other.path, run.path)
    assert any(isinstance(row, events.SensorsRecharged) for row in run.read_events())
    require_kept_promises(run)


@pytest.mark.parametrize("checkpoint_times_s", [[1000], []])
def test_resume_and_fork_are_exact(tmp_path, checkpoint_times_s):
    overrides = SEASONS | {key: SOLAR[key] for key in SOLAR if key.startswith("energy")}
    overrides["energy.battery_wh"] *= 2

    def run_job(name, **options):
        return orbitsplit.run_job(
            SCENARIO_PATH,
            tmp_path / name,
            overrides=overrides,
            process_limit=1,
            report=False,
            **options,
        )

    reference = run_job("reference")
    assert reference.summary["depleted_sensor_count"]
    run_until_killed(tmp_path / "run", 1300, checkpoint_times_s, overrides=overrides)
    require_kept_promises(run_job("run", resume=True))
    assert_same_record(tmp_path / "run", tmp_path / "reference")
    fork = run_job("fork", fork=tmp_path / "reference", at_version=2)
    assert list_digests(fork) == list_digests(reference)
    require_kept_promises(fork)


def test_sweep_has_the_digests_of_single_jobs(run_tiny, repository_directory, tmp_path):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n'
        '[grid]\n"data.max_held_clips" = [2, 7]\n'
    )
    overrides = {key: SOLAR[key] for key in SOLAR if key.startswith("energy")} | SEASONS
    overrides["energy.idle_mw"] /= 10
    del overrides["data.max_held_clips"]
    orbitsplit.run_sweep(path, tmp_path / "sweep", overrides=overrides)
    runs = [orbitsplit.load_run(path) for path in sorted((tmp_path / "sweep/jobs").iterdir())]
    assert list_digests(runs[0]) == list_digests(
        run_tiny("run", overrides | {"data.max_held_clips": 2})
    )
    assert list_digests(runs[0]) != list_digests(runs[1])


def test_sensor_with_a_battery_below_one_round_is_refused(run_tiny, tmp_path):
    (path := tmp_path / "sensors.csv").write_text("sensor,battery_wh\n5,1e-5\n")
    with pytest.raises(InputError, match=r"sensors.csv: battery_wh = 1e-05 is below .* sensor-5"):
        run_tiny("run", ENERGY | {"sensors.path": str(path)})


def test_plan_of_the_example_describes_its_clips_and_batteries(repository_directory):
    preview = preview_scenario(
        orbitsplit.load_scenario(repository_directory / "examples/seasons.toml")
    )
    assert (preview["arrivals"]["clip_count"], preview["arrivals"]["final_clip_count"]) == (
        16_000,
        1920,
    )
    assert preview["batteries"]["daily_idle_wh"] == 0.24
    assert 0.29 < preview["batteries"]["min_daily_solar_wh"] < 0.33
    assert "Batteries" in format_preview(preview)
