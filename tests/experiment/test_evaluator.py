"""An evaluation that is divided among processes."""

import os
from functools import partial

import numpy as np
import pytest

import orbitsplit
from orbitsplit.experiment.job import evaluator
from orbitsplit.learning import learner as learner_module
from orbitsplit.simulation.world import build_world

BATCHES = [np.full((2, 1), index, np.float32) for index in range(7)]


@pytest.fixture
def map_batches(monkeypatch):
    monkeypatch.setattr(evaluator, "MIN_PART_TIME_S", 1e-12)
    return partial(evaluator._map_in_processes, 3)


def test_divided_evaluation_has_the_same_metrics(repository_directory, map_batches, monkeypatch):
    monkeypatch.setattr(learner_module, "EVALUATION_BATCH_SIZE", 4)
    scenario = orbitsplit.load_scenario(repository_directory / "tests/scenarios/tiny.toml")
    learner = build_world(scenario).learner
    version = learner.initial_version
    assert (
        learner.evaluate(version, map_batches).get_columns()
        == learner.evaluate(version).get_columns()
    )


def test_batches_are_divided_and_stay_in_order(map_batches):
    rows = np.concatenate(map_batches(lambda batch: batch * [1, 0] + [0, os.getpid()], BATCHES))
    assert rows[:, 0].tolist() == np.concatenate(BATCHES)[:, 0].tolist()
    assert len(set(rows[:, 1])) == 3


def test_batches_of_a_dead_process_are_computed_again(map_batches):
    pid = os.getpid()
    results = map_batches(lambda batch: batch if os.getpid() == pid else os._exit(1), BATCHES)
    assert np.array_equal(np.concatenate(results), np.concatenate(BATCHES))
