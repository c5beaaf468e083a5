"""Raising `stop.max_commit_gap_s` never makes a job fail sooner."""

from types import SimpleNamespace

import numpy as np

from orbitsplit.scenario.sections.control import Stop
from orbitsplit.simulation.liveness import LivenessMonitor


def compute_timeout_us(limit_s):
    world = SimpleNamespace(
        scenario=SimpleNamespace(stop=Stop(max_commit_gap_s=limit_s)),
        timing=SimpleNamespace(round_us=8 * 3600 * 10**6, slot_us=1),
        sensors=SimpleNamespace(duty_period_us=np.ones(1), awake_us=np.ones(1)),
        partition=SimpleNamespace(first_times_us=np.zeros(1)),
        plan=SimpleNamespace(core_schedule=None),
    )
    return LivenessMonitor(world, SimpleNamespace(version=0), None).compute_timeout_us(0, False)


def test_timeout_grows_with_its_limit_when_rounds_are_long():
    timeouts_us = list(map(compute_timeout_us, [100, 21599, 21600, 21601, 30000, 10**5]))
    assert timeouts_us == sorted(timeouts_us)
    assert (timeouts_us[0], timeouts_us[-1]) == (10**8 + 1, 10**11 + 1)
