"""Starts of the main loop that the seeded campaign does not reach."""

import pytest
from msgspec.structs import replace
from tests.seeded.trial import Trial

from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import Member
from orbitsplit.records.events import FaultFired
from orbitsplit.units import SECOND_US


@pytest.mark.parametrize(("running_count", "must_wait"), [(2, True), (3, False)])
def test_resume_waits_until_enough_satellites_are_up(running_count, must_wait):
    # The past fault needs an index in the scenario's schedule.
    trial = next(trial for trial in map(Trial, range(20)) if trial.world.scenario.faults)
    trial._crash_fraction = 0
    satellites = list(range(running_count, trial.world.node_table.satellite_count))
    trial.events.append(FaultFired(0, 0, "crash", satellites, "intact", 600 * SECOND_US, 0.0))
    trial._start_simulation(60 * SECOND_US)
    trial._simulation.faults.cancel_faults()
    trial._run_recovery()
    assert len(trial.versions) >= 2
    assert (trial.versions[1].time_us > 600 * SECOND_US) == must_wait


def test_cold_start_refuses_a_version_with_the_same_weights_and_another_manifest():
    trial = Trial(0)
    trial._crash_fraction = 0
    trial._start_simulation(0)
    trial._simulation.faults.cancel_faults()
    trial._run_recovery()
    seen = trial.versions[-1]
    info = replace(seen.version.info, closed_us=seen.version.info.closed_us + SECOND_US)
    trial.versions[-1] = replace(seen, version=replace(seen.version, info=info))
    with pytest.raises(JobError, match=f"a client saw version {info.number},"):
        trial._start_simulation(trial._reserved_us)


def test_quorum_is_lost_with_that_of_a_joint_record_below_the_highest_write():
    trial = Trial(0)
    trial._crash_fraction = 0
    trial._start_simulation(0)
    simulation = trial._simulation
    first = simulation.progress.started
    term = first.position[0]
    restarted = tuple(Member(satellite, -1) for satellite, _ in first.members[:3])
    joint = replace(
        first, position=(term, 1), members=restarted + first.members[3:], old_members=first.members
    )
    assert not simulation._is_quorum_lost()
    for write in (joint, replace(first, position=(term._replace(counter=1), 0))):
        simulation.progress.handle_observation(write)
    assert simulation._is_quorum_lost()
    simulation.progress.handle_observation(replace(write, is_confirmed=True))
    assert not simulation._is_quorum_lost()
