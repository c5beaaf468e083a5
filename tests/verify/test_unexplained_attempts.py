"""One long attempt that no sensor explains does not remove the bound on a relay's wait."""

import pytest
from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import select_rows
from tests.verify.test_inclusion_waits import RELAY_NODE, list_late_waits, starved  # noqa: F401

from orbitsplit.records import events
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US


def add_attempt(builder, base_version, start_s, computed_s=None, end_s=None, busy_s=40):
    """Add an attempt of relay 1, whose links were busy for `busy_s`."""
    builder.history.append(events.TrainingStarted(start_s * SECOND_US, 1, base_version, 2))
    if end_s:
        builder.history.append(
            events.TrainingFinished(end_s * SECOND_US, 1, base_version, 0, 900, 0)
        )
    if computed_s:
        row = events.TrainingComputed(
            computed_s * SECOND_US, 1, base_version, b"", 0, busy_s * SECOND_US
        )
        (builder.write_files() / "history/relay-1.log").write_bytes(encode_frame([row]))


@pytest.mark.parametrize("end_s", [None, 2700])
def test_relay_that_idles_after_the_workers_result_violates_f2(starved, end_s):  # noqa: F811
    add_attempt(starved, 1, 210, computed_s=240, end_s=end_s)
    assert list_late_waits(starved)


def test_one_slow_training_excuses_only_the_attempts_near_it(starved):  # noqa: F811
    add_attempt(starved, 1, 210, computed_s=810, end_s=810, busy_s=600)
    (violation,) = list_late_waits(starved)
    assert violation.endswith("ended at 1800 s")


@pytest.mark.parametrize("crash_s", [None, 2700])
def test_training_that_never_ends_violates_f2(starved, crash_s):  # noqa: F811
    add_attempt(starved, 1, 210)
    if crash_s:
        starved.add_fault("crash", [RELAY_NODE], crash_s)
    assert list_late_waits(starved)


@pytest.mark.parametrize("slowed_s", [None, 0, 1])
def test_slow_first_step_that_a_crash_interrupts_is_no_violation(tmp_path, slowed_s):
    """The sensor of relay 1 is slow from the start, or a fault slows its link at `slowed_s`."""
    region = {"latitude_deg": 0, "longitude_deg": 0, "relay_count": 1, "sensors_per_relay": 1}
    regions = [region | {"name": "fast", "sensors_per_relay": 3}, region | {"name": "slow"}]
    faults = [{"kind": "crash", "targets": ["relay-1"], "at_s": 3000, "duration_s": 10}]
    if slowed_s is None:
        regions[1]["sensor_kbit_s"] = 0.0001
    else:
        outage = {"kind": "link_outage", "targets": ["sensor-3"], "rate_factor": 1e-7}
        faults.append(outage | {"at_s": slowed_s, "duration_s": 3000})
    overrides = {"fleet.regions": regions, "faults": faults, "round.max_staleness_versions": 100}
    trial = run_job(create_ring_scenario(tmp_path, relay_count=2, overrides=overrides), 3200)
    finished = select_rows(trial.read_history(), events.TrainingFinished)
    assert {row.relay for row in finished if row.time_us < 3000 * SECOND_US and row.clip_count} == {
        0
    }


@pytest.mark.parametrize("end_s", [None, 2701])
def test_pause_in_a_training_excuses_no_earlier_wait(starved, end_s):  # noqa: F811
    starved.add_fault("pause", [RELAY_NODE], 2001, 2700 if end_s else 9000)
    add_attempt(starved, 10, 2000, computed_s=end_s, end_s=end_s)
    (violation,) = list_late_waits(starved)
    assert violation.endswith("ended at 1000 s")
