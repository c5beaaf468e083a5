"""A slow or lossy sensor link costs time, bytes and energy, but no step."""

from collections import Counter

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import select_rows

import orbitsplit
from orbitsplit.records import events
from orbitsplit.units import SECOND_US, WATT_HOUR_J

CLIP_COUNT = 3 * 2 * 2  # of a whole round: sensors, steps and clips of a batch
SETTINGS = {
    "training.sensors_per_round": 3,
    "training.sensor_step_s": 0.5,
    "training.relay_step_s": 0.5,
    "links.sensor_kbit_s": 2,
}


def run_rounds(directory, overrides, duration_s=3 * WINDOW_S):
    """Return the duration in seconds and the `TrainingFinished` of each round of one relay."""
    scenario = create_ring_scenario(directory, relay_count=1, overrides=SETTINGS | overrides)
    history = run_job(scenario, duration_s).read_history()
    starts, ends = (
        select_rows(history, kind) for kind in (events.TrainingStarted, events.TrainingFinished)
    )
    return [
        ((end.time_us - start.time_us) / SECOND_US, end)
        for start, end in zip(starts, ends, strict=False)
    ]


def create_slowdown(rate_factor, targets=("sensors",), **keys):
    return {"kind": "link_outage", "rate_factor": rate_factor, "targets": list(targets)} | keys


def create_loss(loss_fraction):
    return {"links.impairments": [{"tier": "sensor", "loss_fraction": loss_fraction}]}


@pytest.fixture(scope="module")
def planned_round(tmp_path_factory):
    return run_rounds(tmp_path_factory.mktemp("planned"), {})[0]


@pytest.mark.parametrize("has_lookahead", [False, True])
@pytest.mark.parametrize(
    "fault", [create_slowdown(0.5), create_slowdown(0.1), create_slowdown(0.3, ["sensor-1"])]
)
def test_slow_link_costs_no_step(tmp_path, planned_round, fault, has_lookahead):
    rounds = run_rounds(tmp_path, {"faults": [fault], "runtime.cell_lookahead": has_lookahead})
    assert {row.clip_count for _, row in rounds} == {CLIP_COUNT}
    assert all(duration_s > 1.25 * planned_round[0] for duration_s, _ in rounds)


def test_lossy_link_costs_no_step(tmp_path):
    rounds = run_rounds(tmp_path, create_loss(0.3), 10 * WINDOW_S)
    assert {row.clip_count for _, row in rounds} == {CLIP_COUNT}


def test_round_continues_at_the_planned_rate_after_a_slowdown(tmp_path, planned_round):
    rounds = run_rounds(tmp_path, {"faults": [create_slowdown(0.001, duration_s=50)]})
    assert rounds[0][1].clip_count == CLIP_COUNT
    assert rounds[0][1].time_us / SECOND_US <= 50 + planned_round[0] + 1


def test_links_on_which_a_step_outlasts_the_pass_window_complete_rounds(tmp_path):
    rounds = run_rounds(
        tmp_path, {"faults": [create_slowdown(0.02)], "stop.max_commit_gap_s": 3000}
    )
    assert {row.clip_count for _, row in rounds} == {CLIP_COUNT}


def test_relay_that_invites_only_a_nearly_dead_link_draws_again(tmp_path, planned_round):
    overrides = {"faults": [create_slowdown(0.0001, ["sensor-1"])], "training.sensors_per_round": 1}
    rounds = run_rounds(tmp_path, overrides, 20 * WINDOW_S)
    assert max(duration_s for duration_s, row in rounds if not row.clip_count) < planned_round[0]
    assert sum(bool(row.clip_count) for _, row in rounds) > 5


def test_nearly_dead_link_does_not_hold_up_the_other_sensors(tmp_path, planned_round):
    rounds = run_rounds(tmp_path, {"faults": [create_slowdown(0.0001, ["sensor-1"])]})
    assert {row.clip_count for _, row in rounds} == {CLIP_COUNT * 2 // 3}
    assert all(duration_s < 1.25 * planned_round[0] for duration_s, _ in rounds)


def test_sensors_that_die_during_a_slow_transfer_end_the_round(tmp_path, planned_round):
    crash = {"at_s": 40, "duration_s": 100, "targets": ["sensors"]}
    rounds = run_rounds(tmp_path, {"faults": [create_slowdown(0.001, duration_s=140), crash]})
    assert rounds[0][1].clip_count == 0
    assert rounds[0][1].time_us / SECOND_US < 40 + planned_round[0]


def test_explicit_timeout_is_not_extended(tmp_path):
    faults = [create_slowdown(0.03, duration_s=WINDOW_S)]
    duration_s, row = run_rounds(tmp_path, {"faults": faults, "round.step_timeout_s": 20})[0]
    assert (duration_s, row.clip_count) == (20, 0)


@pytest.mark.parametrize("links", [{}, {"links.duplicate_fraction": 1e-9}])  # scheduled, and not
def test_each_step_costs_its_compute_time_once(tmp_path, links):
    short_s, long_s = (
        run_rounds(tmp_path, links | {"training.sensor_step_s": step_s})[0][0] for step_s in (1, 11)
    )
    assert long_s - short_s == 2 * 10


def test_repeated_frames_are_counted(tmp_path, planned_round):
    overrides = create_loss(0.3) | {"round.step_timeout_s": 100}
    rows = [row for _, row in run_rounds(tmp_path, overrides, 30 * WINDOW_S)]
    for name in ("sent_byte_count", "received_byte_count"):
        mean = sum(getattr(row, name) for row in rows) / len(rows)
        assert mean / getattr(planned_round[1], name) == pytest.approx(1 / 0.7, rel=0.12)


def test_duplicates_are_not_counted(tmp_path, planned_round):
    rounds = run_rounds(tmp_path, {"links.duplicate_fraction": 0.5})
    assert {row.received_byte_count for _, row in rounds} == {planned_round[1].received_byte_count}


def test_batteries_pay_for_repeated_frames(repository_directory, tmp_path):
    battery_wh, step_counts = 0.0005, Counter()
    for loss_fraction in (0, 0.4):
        overrides = create_loss(loss_fraction) | {
            "energy.deplete_batteries": True,
            "energy.battery_wh": battery_wh,
            "round.step_timeout_s": 200,
            "training.sensors_per_round": 8,
            "mobility.mobile_fraction": 0,
            "stop.max_versions": 100,
        }
        run = orbitsplit.run_job(
            repository_directory / "tests/scenarios/tiny.toml",
            tmp_path / str(loss_fraction),
            overrides=overrides,
            process_limit=1,
            report=False,
        )
        assert run.summary["reason"] == events.BATTERIES_DEPLETED
        assert run.verdict.passed
        quantities, capacity_j = run.verdict.quantities, battery_wh * WATT_HOUR_J
        assert 0.7 * capacity_j < quantities["max_sensor_energy_j"] <= capacity_j
        step_counts[loss_fraction] = len(select_rows(run.read_history(), events.StepSent))
    assert step_counts[0.4] < 0.8 * step_counts[0]


def test_extended_rounds_do_not_depend_on_the_runtime(repository_directory, tmp_path):
    faults = [
        create_slowdown(0.05, at_s=10, duration_s=400),
        create_slowdown(0.001, at_s=500, duration_s=300),
    ]
    overrides = create_loss(0.2) | {"faults": faults, "stop.max_versions": 3}
    histories = []
    for has_lookahead, process_limit in ((True, 1), (False, 1), (True, 6)):
        run = orbitsplit.run_job(
            repository_directory / "tests/scenarios/tiny.toml",
            tmp_path / str(len(histories)),
            overrides=overrides | {"runtime.cell_lookahead": has_lookahead},
            process_limit=process_limit,
            report=False,
        )
        assert run.verdict.passed
        histories.append(sorted(map(repr, run.read_history())))
    assert histories[0] == histories[1] == histories[2]
