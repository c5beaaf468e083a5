"""A training that really takes long gives no false violation."""

import itertools

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial, run_job
from tests.seeded.contact_plans import write_contact_plan
from tests.verify.test_inclusion_waits import list_late_waits, starved  # noqa: F401

from orbitsplit.experiment.job.summary import describe_run
from orbitsplit.records import events
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US


def add_slow_attempt(builder, explained_s):
    """Relay 1's first step lasts from 210 s until its work is stale, and again until the stop."""
    computed = []
    for start_s, end_s, version in ((210, 1500, 1), (1510, 2800, 7)):
        builder.history += [
            events.TrainingStarted(start_s * SECOND_US, 1, version, 2),
            events.TrainingFinished(end_s * SECOND_US, 1, version, 0, 900, 0),
        ]
        computed.append(
            events.TrainingComputed(end_s * SECOND_US, 1, version, b"", 0, explained_s * SECOND_US)
        )
    (builder.write_files() / "history/relay-1.log").write_bytes(encode_frame(computed))


@pytest.mark.parametrize(("fastest_training_s", "is_late"), [(1290, False), (40, True)])
def test_only_a_relay_without_a_faster_sensor_has_no_bound(starved, fastest_training_s, is_late):  # noqa: F811
    starved.fastest_training_s = fastest_training_s
    add_slow_attempt(starved, 5000)
    assert bool(list_late_waits(starved)) == is_late


def test_attempt_that_no_transfer_explains_does_not_prolong_the_bound(starved):  # noqa: F811
    add_slow_attempt(starved, 40)
    assert list_late_waits(starved)


def test_cycle_is_no_faster_than_the_relays_own_fastest_sensor(tmp_path):
    """From 240 s to 1,200 s, only the slow half of the relays has contact."""
    region = {"latitude_deg": 0, "longitude_deg": 0, "relay_count": 1}
    regions = [
        region | {"name": "fast", "sensors_per_relay": 3},
        region | {"name": "slow", "sensors_per_relay": 1, "sensor_kbit_s": 0.001},
    ]
    scenario = create_ring_scenario(tmp_path, relay_count=2, overrides={"fleet.regions": regions})
    rows = [row.split(",") for row in (tmp_path / "plan.csv").read_text().splitlines()[1:]]
    rows = [row for row in rows if "relay-0" not in row or not 240 <= int(row[2]) < 1200]
    write_contact_plan(tmp_path / "plan.csv", map(",".join, rows))
    times_us = [version.time_us for version in run_job(scenario, 1500).versions]
    assert max(b - a for a, b in itertools.pairwise(times_us)) > 3 * WINDOW_S * SECOND_US


def create_uneven_scenario(directory, traits):
    (directory / "sensors.csv").write_text(f"sensor,sensor_step_s,sensor_kbit_s\n{traits}\n")
    overrides = {"fleet.sensors_per_relay": 3, "training.sensors_per_round": 3}
    overrides["sensors.path"] = str(directory / "sensors.csv")
    return create_ring_scenario(directory, relay_count=2, overrides=overrides)


def test_shortest_training_uses_the_rate_and_the_step_time_of_one_sensor(tmp_path):
    """Each sensor of relay 0 has either a long step or a slow link."""
    scenario = create_uneven_scenario(tmp_path, "0,400,\n1,400,\n2,,0.001")
    durations_s = describe_run(create_trial(scenario, 1).world)["relay_min_training_durations_s"]
    assert durations_s[0] > 400 > durations_s[1]


def test_one_slow_sensor_at_each_relay_delays_no_commit(tmp_path):
    run_job(create_uneven_scenario(tmp_path, "0,400,\n3,400,"), 1200)
