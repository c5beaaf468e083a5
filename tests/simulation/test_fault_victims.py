"""A fault hits as many nodes as its `fraction` says, in the roles that they have when it fires."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario
from tests.simulation.test_drain import start_trial
from tests.simulation.test_idle_disks import run_windows

from orbitsplit.records.events import FaultFired, TermStarted
from orbitsplit.units import SECOND_US


def fire_fault(directory, fault, window_count, overrides=None):
    overrides = {"faults": [{"kind": "pause", "duration_s": 1} | fault], **(overrides or {})}
    trial, simulation = start_trial(create_ring_scenario(directory, 12, 1, overrides=overrides))
    run_windows(simulation, window_count)
    (row,) = [row for row in trial.events if isinstance(row, FaultFired)]
    return row, [row for row in trial.events if isinstance(row, TermStarted)]


@pytest.mark.parametrize("jitter_s", [0, WINDOW_S])
def test_delayed_fault_hits_the_aggregator_of_its_firing_time(tmp_path, jitter_s):
    timing = {"at_s": 10, "delay_s": 2.5 * WINDOW_S, "jitter_s": jitter_s}
    fault, terms = fire_fault(tmp_path, timing | {"targets": ["aggregator"]}, 4)
    aggregators = [term.satellite for term in terms if term.time_us <= fault.time_us]
    assert fault.nodes == aggregators[-1:] != aggregators[:1]


def test_delay_does_not_wait_for_a_role(tmp_path):
    fault, _ = fire_fault(tmp_path, {"delay_s": WINDOW_S / 2, "targets": ["archive"]}, 1)
    assert fault.time_us == WINDOW_S / 2 * SECOND_US


@pytest.mark.parametrize(("fraction", "expected_count"), [(0.07, 7), (0.55, 55)])
def test_fraction_of_the_targets_is_exact(tmp_path, fraction, expected_count):
    fault = {"at_s": 1, "targets": ["sensors"], "fraction": fraction}
    row, _ = fire_fault(tmp_path, fault, 0.1, {"fleet.sensors_per_relay": 100})
    assert len(row.nodes) == expected_count
