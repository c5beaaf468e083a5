"""Starts of the main loop that the seeded campaign does not reach."""

from tests.seeded.trial import Trial

from orbitsplit.records.events import FaultFired
from orbitsplit.units import SECOND_US


def test_resume_waits_until_enough_satellites_are_up():
    trial = Trial(0)
    trial._crash_fraction = 0
    satellites = list(range(3, trial.world.names.satellite_count))
    trial.events.append(FaultFired(0, 0, "crash", satellites, "intact", 600 * SECOND_US, 0.0))
    trial._start_simulation(60 * SECOND_US)
    trial._simulation.faults.cancel_faults()
    trial._run_recovery()
    assert len(trial.versions) >= 2
    assert trial.versions[1].time_us > 600 * SECOND_US
