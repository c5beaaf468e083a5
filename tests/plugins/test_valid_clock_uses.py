"""Correct code that reads the clock, which its repetition must not break."""

import pytest
from tests.plugins.test_rare_effects import build_model_learner, compute_update
from tests.plugins.test_rounds import define_class

from orbitsplit.simulation.world import build_world

MONOTONIC = """
import time
LAST = time.monotonic()

def observe():
    global LAST
    previous, LAST = LAST, time.monotonic()
    assert LAST >= previous
    return 1
"""
EXACT_TYPE = """
import datetime

def observe():
    return {datetime.datetime: 1}[type(datetime.datetime.now())]
"""


@pytest.mark.parametrize("header", [MONOTONIC, EXACT_TYPE], ids=["monotonic", "exact_type"])
def test_policy_that_observes_the_time_is_accepted(load_tiny, write_plugin, header):
    source = header + define_class("get_priority(self, option): return observe()")
    policy = build_world(load_tiny({"admission.factory": write_plugin(source)})).policies.admission
    assert [policy.get_priority(None) for _ in range(30)] == [1] * 30


def test_layer_that_compares_the_type_of_a_time_is_accepted(tmp_path):
    expected = compute_update(build_model_learner(tmp_path / "plain", "", "1"))
    learner = build_model_learner(tmp_path / "timed", EXACT_TYPE, "observe()")
    assert compute_update(learner).payload == expected.payload
