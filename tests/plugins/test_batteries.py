"""Batteries that run out: the accounting, the selector, faults, P4 and the end of the job."""

import importlib
import subprocess
import sys
from collections import Counter, defaultdict

import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify import verify_run
from orbitsplit.verify.progress import check_progress
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

# Only arithmetic costs energy: a step is 4 clips x 24,192 FLOPs x 1 uJ, and a battery holds five.
STEP_J = 4 * 24_192e-6
ENERGY = {
    "energy.deplete_batteries": True,
    "energy.transmit_nj_per_bit": 0,
    "energy.receive_nj_per_bit": 0,
    "energy.compute_nj_per_flop": 1000,
    "energy.battery_wh": 5.01 * STEP_J / 3600,
    "stop.max_versions": 100,
}
FAULTS = {
    "mobility": {"mobile_fraction": 0.5, "mean_dwell_s": 300},
    "faults": [
        {"kind": "crash", "at_s": 600, "every_s": 900, "targets": ["sensors"], "fraction": 1.0, "duration_s": 30},
        {"kind": "crash", "at_s": 1100, "every_s": 700, "targets": ["relays"], "count": 2, "disk": "empty", "duration_s": 30},
    ],
}  # fmt: skip


def select_rows(run, row_type):
    return [row for row in run.read_history() if isinstance(row, row_type)]


@pytest.fixture(scope="module")
def depleted_run(tmp_path_factory, repository_directory):
    """The south has a fifth of the north's sensors, so half of the relays have none for long."""
    selector = f"{repository_directory}/examples/policies.py:FullestBatteryFirst"
    overrides = {"training.selector_factory": selector, "mobility.mobile_fraction": 0}
    overrides |= {"fleet.sensors_per_relay": 15, "fleet.regions.1.sensors_per_relay": 3}
    directory = tmp_path_factory.mktemp("batteries") / "run"
    command = [sys.executable, "-m", "orbitsplit", "run", "--output", directory, "--processes=1"]
    settings = [f"--set={key}={value}" for key, value in (ENERGY | overrides).items()]
    path = repository_directory / "tests/scenarios/tiny.toml"
    result = subprocess.run(
        [*command, path, *settings], capture_output=True, text=True, check=False
    )
    assert result.returncode == 3, result.stdout + result.stderr
    assert "every live sensor's battery is depleted" in result.stdout
    return orbitsplit.load_run(directory)


def test_job_ends_when_every_sensor_is_depleted(depleted_run):
    summary = depleted_run.summary
    assert (summary["status"], summary["reason"]) == ("target_not_reached", "batteries_depleted")
    assert summary["depleted_sensor_count"] == 54
    assert 0 < summary["first_depletion_time_s"] < summary["stop_time_s"] / 3
    assert summary["trained_clip_count"] == 54 * 4 * 4
    assert verify_run(depleted_run.path).passed
    assert "54 of 54" in write_report(depleted_run.path).read_text(encoding="utf-8")


def test_sensor_takes_only_the_whole_rounds_that_it_can_pay(depleted_run):
    for row_type in (events.StepSent, events.StepApplied):
        counts = Counter(row.sensor for row in select_rows(depleted_run, row_type))
        assert counts == dict.fromkeys(range(54), 4)


def test_selector_sees_the_levels(depleted_run):
    rounds = [row.sensors for row in select_rows(depleted_run, events.GradientsSent)
              if row.relay == 0 and row.step == 0]  # fmt: skip
    assert rounds == 2 * [[index, index + 1, index + 2] for index in range(0, 15, 3)]
    levels = [row.levels[0] for row in select_rows(depleted_run, events.BatteriesReported)
              if row.sensors[0] == 0]  # fmt: skip
    assert levels == pytest.approx([1 - 1 / 5.01, 1 - 2 / 5.01, 1 - 3 / 5.01, 0])


def test_relay_is_exempt_only_from_its_last_depletion(depleted_run):
    records = RunRecords(depleted_run)
    trainings = {
        item.relay: item for item in records.work.trainings.iterate_trainings() if item.clip_count
    }
    first_steps_us = {  # the end of each relay's last first step
        row.relay: row.time_us
        for row in depleted_run.read_history()
        if isinstance(row, events.GradientsSent) and row.step == 0
    }
    logged_ends_us = {
        relay: end_us
        for row in depleted_run.read_availability()
        for relay, _, end_us, _ in row.iterate_periods()
    }
    assert len(trainings) == 6
    for relay, training in trainings.items():  # The last usable start is a step before the end.
        end_us = training.end_us - (first_steps_us[relay] - training.start_us)
        assert logged_ends_us[relay] == end_us
        assert records.availability.select_relay(relay, False).find_result_us(end_us) == NEVER_US


def test_gap_of_the_only_live_region_is_no_violation(run_tiny, repository_directory, monkeypatch):
    """The live relays lose their links for 4W, while only the depleted ones have contact."""
    overrides = {"fleet.regions.1.sensors_per_relay": 3, "mobility.mobile_fraction": 0}
    outage = {"kind": "link_outage", "at_s": 1500, "targets": ["region:north"], "duration_s": 3400}
    run = run_tiny("run", ENERGY | overrides | {"faults": [outage]})
    assert run.summary["max_commit_gap_s"] > 3 * run.summary["pass_window_s"]
    verdict = verify_run(run.path)
    assert verdict.passed, verdict.format_text()
    monkeypatch.syspath_prepend(repository_directory / "checker")
    records = importlib.import_module("check_promises").RunRecords(run.path)

    def list_late_commits():
        return list(importlib.import_module("timeliness").check_commit_gaps(records))

    assert not list_late_commits()
    # With the usable sensors of the job's start, the same gap is a violation.
    for period in records.sensor_events["sensors_available"][0]["periods"]:
        period["end_s"] = run.summary["simulated_time_s"]
    assert list_late_commits()
    row = next(run.read_availability())
    row.end_us, row.end_offsets_us = NEVER_US, [NEVER_US] * len(row.relays)
    monkeypatch.setattr(run, "read_availability", lambda: [row])
    product_records, check = RunRecords(run), Check("P4", "")
    product_records.has_foreign_availability = False
    check_progress(product_records, check)
    assert check.violations


def test_only_live_region_meets_rule_1_after_an_outage(run_tiny):
    overrides = {"fleet.regions.1.sensors_per_relay": 3, "mobility.mobile_fraction": 0}
    overrides["constellation"] = {"satellite_count": 20, "plane_count": 4, "altitude_km": 2000}
    overrides["links.crosslink_range_km"] = 11000
    outage = {"kind": "link_outage", "at_s": 1500, "targets": ["region:north"], "duration_s": 5000}
    verdict = verify_run(run_tiny("run", ENERGY | overrides | {"faults": [outage]}).path)
    assert verdict.passed, verdict.format_text()


def test_crashes_and_moves_restore_no_charge(run_tiny):
    run, other = run_tiny("one", ENERGY | FAULTS), run_tiny("many", ENERGY | FAULTS, None)
    assert_same_record(other.path, run.path)
    assert (run.summary["reason"], run.summary["depleted_sensor_count"]) == (
        "batteries_depleted",
        48,
    )
    relays = defaultdict(list)
    for row in select_rows(run, events.StepSent):
        relays[row.sensor].append(row.relay)
    assert {len(item) for item in relays.values()} <= {4, 5}
    assert any(len(set(item)) > 1 for item in relays.values())
    assert len(select_rows(run, events.BatteryDepleted)) == 48
    verdict = verify_run(run.path)
    assert verdict.passed, verdict.format_text()


def test_resume_is_exact_and_keeps_the_energy_model(tmp_path):
    overrides = {key: value for key, value in ENERGY.items() if key.startswith("energy")}
    overrides["energy.battery_wh"] *= 2

    def run_job(name, changes=None, **options):
        settings = overrides | (changes or {})
        return orbitsplit.run_job(
            SCENARIO_PATH,
            tmp_path / name,
            overrides=settings,
            process_limit=1,
            report=False,
            **options,
        )

    assert run_job("reference").summary["depleted_sensor_count"] > 0
    run_until_killed(tmp_path / "run", 1300, [1000], overrides=overrides)
    for change in ({"energy.battery_wh": 1}, {"energy.deplete_batteries": False}):
        with pytest.raises(InputError, match="other settings"):
            run_job("run", change, resume=True)
        with pytest.raises(InputError, match="other settings"):
            run_job("fork", change, fork=tmp_path / "reference", at_version=1)
    run_job("run", resume=True)
    assert_same_record(tmp_path / "run", tmp_path / "reference")


def test_battery_below_one_round_is_refused(run_tiny):
    with pytest.raises(InputError, match=r"battery_wh = 1e-05 is below the 5.38e-05 Wh"):
        run_tiny("run", ENERGY | {"energy.battery_wh": 1e-5})


@pytest.mark.parametrize(
    ("kind", "target", "lost_count"),
    [("crash", "sensor-0", 1), ("crash", "relay-0", 8), ("link_outage", "relay-0", 8)],
)
def test_job_ends_when_the_last_live_sensor_is_depleted(run_tiny, kind, target, lost_count):
    fault = {"kind": kind, "at_s": 0, "targets": [target]}
    run = run_tiny("run", ENERGY | {"mobility.mobile_fraction": 0, "faults": [fault]})
    summary = run.summary
    assert (summary["status"], summary["reason"]) == ("target_not_reached", "batteries_depleted")
    assert summary["depleted_sensor_count"] == 48 - lost_count
    verdict = verify_run(run.path)
    assert verdict.passed, verdict.format_text()


@pytest.mark.parametrize("timing", [{"at_s": 3600}, {"at_s": 0, "delay_s": 3600}], ids=str)
def test_job_waits_for_a_scheduled_move_from_a_lost_relay(run_tiny, timing):
    """The other relays' sensors are depleted at about 2,400 s."""
    faults = [
        {"kind": "crash", "at_s": 0, "targets": ["relay-0"]},
        {"kind": "move", "targets": [f"sensor-{index}" for index in range(8)], **timing},
    ]
    summary = run_tiny("run", ENERGY | {"mobility.mobile_fraction": 0, "faults": faults}).summary
    assert (summary["reason"], summary["depleted_sensor_count"]) == ("batteries_depleted", 48)


def test_job_ends_although_a_moved_sensor_is_at_a_lost_relay(run_tiny):
    faults = [
        {"kind": "move", "at_s": 0, "targets": ["sensor-0"]},
        {"kind": "crash", "at_s": 1, "targets": [f"relay-{index}" for index in range(1, 6)]},
    ]
    summary = run_tiny("run", ENERGY | {"mobility.mobile_fraction": 0, "faults": faults}).summary
    assert summary["reason"] == "batteries_depleted"
