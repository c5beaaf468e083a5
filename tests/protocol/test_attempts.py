"""A relay trains again after a refusal for a defect, and no payload gets two different outcomes."""

import itertools
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace
from tests.protocol.harness import (
    WINDOW_S,
    create_ground_scenario,
    create_header,
    create_ring_scenario,
    create_trial,
)
from tests.seeded.contact_plans import format_contact, write_contact_plan
from tests.seeded.promises import select_rows
from tests.seeded.scenarios import COMMON_SETTINGS

from orbitsplit.errors import JobError
from orbitsplit.experiment.job.privacy_budget import count_releases
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.consensus.record import Outcome
from orbitsplit.protocol.messages import Submission
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.records import events
from orbitsplit.records.run import load_run
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.cold_start import create_first_write
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

RELAYS = ["relay-0", "relay-1", "relay-2"]
FAULT_START_S, FAULT_END_S = 500, 1500
SCENARIO_FACTORIES = {"connected": create_ring_scenario, "carriers": create_ground_scenario}
SMALL_JOB_SETTINGS = {
    "fleet.sensors_per_relay": 2,
    "mobility.mobile_fraction": 0,
    "model.conv_channels": [4, 4],
    "training": {"sensors_per_round": 1, "steps_per_round": 1, "batch_size": 1},
    "training.sensor_step_s": 8,
    "training.relay_step_s": 1,
    "training.learning_rate": 0.005,
    "data.clips_per_sensor": 4,
    "data.synthetic": {"class_count": 6, "train_clips_per_class": 8, "test_clips_per_class": 1},
    "data.synthetic.image_shape": [8, 8],
    "strategy.optimizer": "fedavg",
    "stop": {"target_macro_recall": 0, "max_versions": 5},
}


def create_corruption(scale, **fields):
    times = {"at_s": FAULT_START_S, "duration_s": FAULT_END_S - FAULT_START_S}
    return {"kind": "corrupt_update", "targets": RELAYS, "scale": scale} | times | fields


def run_corrupt_job(directory, topology, faults, overrides=()):
    """Both checkers judge it."""
    settings = {"faults": faults, "strategy.max_update_norm": 20} | dict(overrides)
    trial = create_trial(SCENARIO_FACTORIES[topology](directory, overrides=settings), 2500)
    trial.run(directory / "run", compares_checkers=True)
    return trial


@pytest.mark.parametrize("topology", SCENARIO_FACTORIES)
@pytest.mark.parametrize(("scale", "reason"), [(1e4, "norm_limit"), (1e12, "out_of_range")])
def test_commits_resume_after_every_relay_was_corrupt(tmp_path, topology, scale, reason):
    trial = run_corrupt_job(tmp_path, topology, [create_corruption(scale)])
    history = trial.read_history()
    assert reason in {row.reason for row in select_rows(history, events.ContributionRefused)}
    times_s = [item.time_us / SECOND_US for item in trial.versions]
    previous_s, resumed_s = max(itertools.pairwise(times_s), key=lambda pair: pair[1] - pair[0])
    assert previous_s < FAULT_END_S - 3 * WINDOW_S and resumed_s > FAULT_END_S
    assert resumed_s < FAULT_END_S + (3 if topology == "connected" else 6) * WINDOW_S
    sent = [row for row in select_rows(history, events.ContributionSent) if row.relay == 0]
    base_version = max(sent, key=lambda row: row.attempt).base_version
    attempts = [row for row in sent if row.base_version == base_version]
    assert [row.attempt for row in attempts] == list(range(len(attempts)))
    assert len({row.payload_digest for row in attempts}) == len(attempts) > 2
    assert count_releases(load_run(tmp_path / "run")) >= len(sent)


def test_attempts_back_off(tmp_path):
    trial = run_corrupt_job(tmp_path, "connected", [create_corruption(1e4)])
    rows = select_rows(trial.read_history(), events.TrainingStarted | events.TrainingFinished)
    delays_us = [
        second.time_us - first.time_us
        for first, second in itertools.pairwise(row for row in rows if row.relay == 0)
        if isinstance(first, events.TrainingFinished) and first.base_version == second.base_version
    ]
    tick_us = trial.world.timing.tick_us
    assert delays_us[0] < 4 * tick_us and min(delays_us[2:]) == 4 * tick_us


@pytest.mark.parametrize("topology", SCENARIO_FACTORIES)
@pytest.mark.parametrize("disk", ["intact", "empty", "old"])
def test_restarted_relays_train_again_on_their_refused_base(tmp_path, topology, disk):
    crashes = [
        {"targets": RELAYS, "at_s": at_s, "duration_s": 5, "disk": disk} for at_s in (1100, 1400)
    ]
    trial = run_corrupt_job(tmp_path, topology, [create_corruption(1e12), *crashes])
    assert any(FAULT_END_S < item.time_us / SECOND_US < 2500 for item in trial.versions)


def test_attempts_before_and_after_a_restart_are_distinct_releases(tmp_path):
    """Their payloads are all zeros, and the restart resets the attempt's number."""
    crash = {"targets": RELAYS, "at_s": 1100, "duration_s": 5, "disk": "empty"}
    trial = run_corrupt_job(tmp_path, "connected", [create_corruption(1e12), crash])
    sent = select_rows(trial.read_history(), events.ContributionSent)
    keys = [(row.base_version, row.attempt) for row in sent if row.relay == 0]
    assert len(set(keys)) < len(keys)
    assert count_releases(load_run(tmp_path / "run")) >= len(keys)


def test_attempt_starts_from_the_local_tensors_of_the_last_acknowledged_one(tmp_path, monkeypatch):
    states, start_round = {}, Trainer.start_round

    def record_state(trainer, now_us, base):
        states.setdefault((trainer._relay, base.info.number), []).append(base.relay_state)
        return start_round(trainer, now_us, base)

    monkeypatch.setattr(Trainer, "start_round", record_state)
    run_corrupt_job(tmp_path, "connected", [create_corruption(1e4)], {"model.local": ["0"]})
    (relay, version), repeated = max(states.items(), key=lambda item: len(item[1]))
    assert len(repeated) > 2 and len(set(repeated)) == 1
    assert states[relay, version - 1][0] != repeated[0] != states[relay, version + 1][0]


def test_corruption_that_outlasts_the_commit_timeout_does_not_fail_the_job(tmp_path):
    overrides = {"stop.max_commit_gap_s": 5 * WINDOW_S}
    run_corrupt_job(tmp_path, "connected", [create_corruption(1e4)], overrides)


def create_periodic_corruption_trial(overrides):
    """Its station's passes are over 80 minutes apart, which is more than eight periods."""
    settings = SMALL_JOB_SETTINGS | {
        "seed": 2,
        "fleet.regions": [
            {"name": "a", "latitude_deg": -35, "longitude_deg": 150, "relay_count": 4}
        ],
        "ground.stations": [{"name": "bremen", "latitude_deg": 53.1, "longitude_deg": 8.8}],
        "links.crosslink_topology": "none",
        "round": {"aggregator_site": "ground", "max_staleness_versions": "auto"},
        "faults": [
            create_corruption(1e12, targets=["relays"], at_s=0, duration_s=400, every_s=600)
        ],
    }
    return create_trial(load_scenario(None, settings | overrides), 100_000)


def test_no_occurrence_of_a_periodic_corruption_counts_as_divergence():
    (trial := create_periodic_corruption_trial({})).simulate()
    assert len(trial.versions) > 4


def test_periodic_corruption_does_not_hide_a_divergence():
    overrides = {"strategy.max_update_norm": 1e-9, "stop.max_commit_gap_s": 20_000}
    with pytest.raises(JobError, match="training diverged"):
        create_periodic_corruption_trial(overrides).simulate()


def test_late_attempt_does_not_stall_a_round_without_a_deadline():
    """Relay 1 joins round 2 with base 0, and relay 0 never completes a round."""
    settings = SMALL_JOB_SETTINGS | {
        "fleet.regions": [{"name": "a", "latitude_deg": 45, "longitude_deg": 10, "relay_count": 6}],
        "sensors.step_time_sigma": 0.3,
        "training.sensor_step_s": 200,
        "strategy.max_update_norm": 5,
        "round": {"commit_rule": "all", "commit_deadline": False},
        "faults": [
            {"kind": "corrupt_update", "targets": ["relay-0"], "scale": 1e4},
            {"kind": "corrupt_update", "targets": ["relay-1"], "scale": 1e4, "duration_s": 900},
        ],
    }
    (trial := create_trial(load_scenario(None, settings), 30_000)).simulate()
    assert len(trial.versions) > 4


@pytest.mark.parametrize("topology", SCENARIO_FACTORIES)
def test_refusals_without_a_fault_fail_the_job_after_three_attempts(tmp_path, topology):
    scenario = SCENARIO_FACTORIES[topology](tmp_path, overrides={"strategy.max_update_norm": 1e-6})
    trial = create_trial(scenario, 8000)
    with pytest.raises(JobError, match="training diverged: all 3 "):
        trial.simulate()
    assert trial._simulation.now_us < 15 * WINDOW_S * SECOND_US


def write_plan_with_status_ahead_of_its_version(path):
    """satellite-1 gives relay-1 only old statuses, and satellite-2 a new one without its version."""
    rows = format_contact("satellite-2", "station-0", 900, 930, 2)
    rows += format_contact("satellite-2", "relay-1", 1100, 1250, 1000)
    for satellite in ("satellite-3", "satellite-4"):
        rows += format_contact(satellite, "station-0", 19000, 19400, 1000)
    for start_s in range(0, 20000, 405):
        pairs = [(0, "station-0"), (0, "relay-0"), (1, "relay-1")]
        pairs += [] if 0 < start_s <= 2400 else [(1, "station-0")]
        for satellite, peer in pairs:
            rows += format_contact(f"satellite-{satellite}", peer, start_s, start_s + 400, 1000)
    write_contact_plan(path, rows)


def test_status_of_a_later_version_does_not_confirm_the_base_of_an_attempt(tmp_path):
    """sensor-0 adopts version 1, moves to relay-1, which still holds version 0, and restarts."""
    write_plan_with_status_ahead_of_its_version(tmp_path / "plan.csv")
    (tmp_path / "moves.csv").write_text("time_s,sensor,relay\n700,0,1\n")
    outage = {"targets": ["sensor-2", "sensor-3"], "at_s": 600, "duration_s": 700}
    settings = SMALL_JOB_SETTINGS | {
        "fleet.regions": [{"name": "a", "relay_count": 2}],
        "constellation": {"kind": "contact_plan", "format": "csv"},
        "constellation.path": str(tmp_path / "plan.csv"),
        "ground.stations": [{"name": "station"}],
        "mobility.trace_path": str(tmp_path / "moves.csv"),
        "model.hidden_units": [400],
        "training.sensors_per_round": 3,
        "training.sensor_step_s": 10,
        "round": {"aggregator_site": "ground", "max_staleness_versions": 20},
        "faults": [
            create_corruption(1e12, targets=["relay-1"], at_s=0, duration_s=2000),
            {"kind": "link_outage"} | outage,
            {"kind": "crash", "targets": ["sensor-0"], "at_s": 750, "duration_s": 10},
        ],
    }
    (trial := create_trial(load_scenario(None, settings), 4000)).simulate()
    history = trial.read_history()
    starts = [row for row in select_rows(history, events.TrainingStarted) if row.relay == 1]
    assert any(row.base_version == 0 and row.time_us > 1250 * SECOND_US for row in starts)
    adoptions = select_rows(history, events.SensorAdopted)
    versions = [row.version for row in adoptions if row.sensor == 0]
    assert 1 in versions and versions == sorted(versions)


def test_job_awaits_sunrise_while_only_a_refused_relay_has_daylight():
    regions = [
        {"name": "corrupt", "relay_count": 1, "latitude_deg": 0, "longitude_deg": 120},
        {"name": "honest", "relay_count": 2, "latitude_deg": 0, "longitude_deg": -60},
    ]
    settings = COMMON_SETTINGS | {
        "fleet.regions": regions,
        "constellation": {"satellite_count": 24, "plane_count": 4, "altitude_km": 1500},
        "constellation.start_utc": datetime(2027, 3, 20, 22, tzinfo=UTC),  # sunset at 60 W
        "links.crosslink_range_km": 9000,
        "mobility.mobile_fraction": 0,
        "model.conv_channels": [4, 6],
        "faults": [{"kind": "corrupt_update", "scale": 1e4, "targets": ["relay-0"]}],
        "strategy.max_update_norm": 20,
        "energy": {"deplete_batteries": True, "battery_wh": 0.0005, "idle_mw": 1, "solar_mw": 20},
        "stop.max_commit_gap_s": 7200,
    }
    trial = create_trial(load_scenario(None, settings), 7200)
    trial.simulate()
    times_s = [item.time_us / SECOND_US for item in trial.versions]
    assert times_s[1] < 7200 and max(b - a for a, b in itertools.pairwise(times_s)) > 5 * 7200


@pytest.fixture
def create_ledger(tmp_path):
    world = build_world(create_ring_scenario(tmp_path))
    first = create_first_write(world)

    def create(latest_version, outcomes=first.record.round.outcomes):
        versions = (replace(first.record.round.versions[0], number=latest_version),)
        state = replace(first.record.round, versions=versions, outcomes=outcomes)
        return Ledger(state, first.blobs, world.learner.merger, 2, world.relays)

    create.payload_byte_count = world.learner.merger.payload_byte_count
    return create


def test_one_attempt_is_merged_and_every_refusal_stays(create_ledger):
    ledger, payload = create_ledger(0), bytes(create_ledger.payload_byte_count)
    other = b"\1" + payload[1:]
    refused = replace(create_header(0, b"refused"), defect="non_finite")
    merged, duplicate = create_header(0, payload), create_header(0, other)
    submissions = [(refused, None), (merged, payload), (duplicate, other), (refused, None)]
    assert [ledger.apply_submission(Submission(*item)) for item in submissions] == [
        True, True, False, False
    ]  # fmt: skip
    outcomes = map(ledger.get_outcome, (refused, merged, duplicate))
    assert [(item.version, item.reason) for item in outcomes] == [
        (None, "non_finite"), (1, None), (None, "duplicate")
    ]  # fmt: skip
    assert len(ledger.manifest) == 1


def test_superseded_work_stays_so_for_a_later_aggregator(create_ledger):
    ledger, header = create_ledger(1), create_header(0, b"undecided")
    ledger.apply_submission(Submission(replace(create_header(0, b"", 1), defect="non_finite")))
    superseded = Outcome(*header.get_key(), None, "superseded")
    assert ledger.derive_outcome(header, None, False) == superseded
    later = create_ledger(9, ledger.export_state().outcomes)
    assert later.get_outcome(header) == superseded
    assert later.get_recorded_base(0) == 1
