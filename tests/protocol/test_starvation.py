"""F2: no relay that has contact and can train is starved. `run_job` also judges every promise."""

import itertools

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial, run_job
from tests.protocol.test_commit_rules import list_manifests
from tests.seeded import contact_plans

from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.protocol.aggregation.aggregator import Aggregator
from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.units import SECOND_US

FAST_KBIT_S = 64


def create_regions(**relay_counts):
    return [
        {"name": name, "latitude_deg": 0, "longitude_deg": 0, "relay_count": count}
        for name, count in relay_counts.items()
    ]


def measure_longest_wait(trial, relays):
    """Return the most versions from one inclusion of any of `relays` to its next."""
    manifests, waits = list_manifests(trial), []
    for relay in relays:
        numbers = [
            number
            for number, manifest in enumerate(manifests, 1)
            if any(entry.relay == relay for entry in manifest)
        ]
        edges = [0, *numbers, len(manifests) + 1]
        waits += [end - start for start, end in itertools.pairwise(edges)]
    return max(waits)


def create_idle_scenario(directory):
    """A downlink carries about four versions in a round, and seven relays have no live sensor."""
    settings = {
        "fleet.regions": create_regions(idle=7, live=8),
        "model.conv_channels": [16, 64],
        "links.satellite_downlink_kbit_s": 12,
        "faults": [{"targets": ["sensors:idle"], "at_s": 0}],
    }
    return create_ring_scenario(directory, relay_count=15, overrides=settings, ground_kbit_s=1000)


def create_restart_scenario(directory, disk):
    """An uplink carries about four payloads in a round, and eight relays restart in each."""
    fault = {"targets": ["region:restarting"], "at_s": 100, "every_s": WINDOW_S, "duration_s": 2}
    settings = {
        "fleet.regions": create_regions(restarting=8, stable=4),
        "model.conv_channels": [16, 64],
        "links.satellite_uplink_kbit_s": 12,
        "round.max_staleness_versions": 8,
        "faults": [fault | {"disk": disk}],
    }
    return create_ring_scenario(directory, relay_count=12, overrides=settings, ground_kbit_s=1000)


def create_weak_scenario(directory, settings, uplink_kbit_s, downlink_kbit_s, relay_count=4):
    """The last relay has the given rates."""
    scenario = create_ring_scenario(directory, relay_count=relay_count, overrides=settings)
    rows = contact_plans.format_ring(12, 6000, 2000)
    for index, start_s in enumerate(range(0, 6000, WINDOW_S)):
        satellite, end_s = f"satellite-{index % 12}", start_s + WINDOW_S
        for relay in range(relay_count - 1):
            rows += contact_plans.format_contact(
                satellite, f"relay-{relay}", start_s, end_s, FAST_KBIT_S
            )
        relay = f"relay-{relay_count - 1}"
        rows.append(f"{relay},{satellite},{start_s},{end_s},{uplink_kbit_s}")
        rows.append(f"{satellite},{relay},{start_s},{end_s},{downlink_kbit_s}")
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


BUFFER = {"round.commit_rule": "buffer", "round.max_staleness_versions": 1}
SHORT_TIMER = {"round.duration_s": 20, "round.max_staleness_versions": 1}
WEAK_CASES = {
    "buffer_upload": (BUFFER | {"round.buffer_size": 2}, 0.3, FAST_KBIT_S),
    "buffer_download": (BUFFER | {"round.buffer_size": 2}, FAST_KBIT_S, 0.3),
    "buffer_of_one": (BUFFER | {"round.buffer_size": 1}, 0.5, 0.5),
    "timer_upload": (SHORT_TIMER, 0.3, FAST_KBIT_S),
    "timer_download": (SHORT_TIMER, FAST_KBIT_S, 0.3),
}


def test_relays_without_a_live_sensor_use_their_turns(tmp_path):
    trial = run_job(create_idle_scenario(tmp_path), 20 * WINDOW_S)
    assert measure_longest_wait(trial, range(7, 15)) <= 5


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_a_restart_gains_a_relay_no_turn(tmp_path, disk):
    trial = run_job(create_restart_scenario(tmp_path, disk), 20 * WINDOW_S)
    assert measure_longest_wait(trial, range(8, 12)) <= 5
    if disk == "intact":  # Only its first restart costs it a turn.
        assert measure_longest_wait(trial, range(8)) <= 8


@pytest.mark.parametrize("case", WEAK_CASES)
def test_a_relay_whose_cycle_outlasts_the_staleness_limit_is_included(tmp_path, case):
    settings = WEAK_CASES[case][0]
    trial = run_job(create_weak_scenario(tmp_path, *WEAK_CASES[case]), 10 * WINDOW_S)
    manifests = list_manifests(trial)
    assert sum(entry.relay == 3 for manifest in manifests for entry in manifest) >= 3
    if size := settings.get("round.buffer_size"):
        assert {len(manifest) for manifest in manifests} == {size}


def test_a_burst_beyond_the_staleness_limit_excludes_no_relay(tmp_path):
    settings = BUFFER | {"round.buffer_size": 2}
    trial = run_job(create_ring_scenario(tmp_path, relay_count=16, overrides=settings), 400)
    assert measure_longest_wait(trial, range(16)) <= 24


def create_slow_training_scenario(directory):
    """The last relay trains for about 4W, and five rounds of the timer last W."""
    regions = create_regions(fast=3, slow=1)
    regions[1]["sensor_kbit_s"] = 0.045
    settings = {"fleet.regions": regions, "round.duration_s": 24}
    return create_ring_scenario(directory, relay_count=4, overrides=settings)


def test_a_relay_whose_training_is_always_abandoned_is_included(tmp_path):
    trial = run_job(create_slow_training_scenario(tmp_path), 20 * WINDOW_S)
    assert trial.world.branch_counts["stale_training_abandoned"]
    assert sum(entry.relay == 3 for manifest in list_manifests(trial) for entry in manifest) >= 2


def test_plan_names_a_relay_whose_training_outlasts_the_staleness_limit(tmp_path):
    waits = preview_scenario(create_slow_training_scenario(tmp_path))["waits"]
    assert waits["relays_over_staleness_limit"] == ["relay-3"]


def test_the_buffer_takes_contributions_in_order_of_arrival(tmp_path, monkeypatch):
    """Writes take longer than a relay's cycle, so uploads arrive while others are queued."""
    arrived, applied = [], []
    handle_submission, apply_submission = Aggregator.handle_submission, Ledger.apply_submission

    def record_arrival(aggregator, gateway, submission):
        if submission.payload is not None:
            arrived.append(submission.header)
        handle_submission(aggregator, gateway, submission)

    def record_application(ledger, submission):
        if submission.payload is not None:
            applied.append(submission.header)
        return apply_submission(ledger, submission)

    monkeypatch.setattr(Aggregator, "handle_submission", record_arrival)
    monkeypatch.setattr(Ledger, "apply_submission", record_application)
    settings = {
        "round.commit_rule": "buffer",
        "round.buffer_size": 1,
        "round.max_staleness_versions": 20,
        "training.sensor_step_s": 0.1,
        "training.relay_step_s": 0.1,
    }
    scenario = create_ring_scenario(
        tmp_path, relay_count=5, crosslink_kbit_s=20, overrides=settings
    )
    trial = create_trial(scenario, 1)
    with trial._directory:
        trial._start_simulation(0)
        while trial._simulation.now_us < 0.6 * WINDOW_S * SECOND_US:  # before the first handoff
            trial._simulation.run_slot()
    assert len(applied) > 5
    assert applied == list(dict.fromkeys(arrived))[: len(applied)]
