"""The defaults learn under any skew, and each learning key does what it says."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.nn import functional

from orbitsplit import run_job
from orbitsplit.data.datasets import load_dataset
from orbitsplit.errors import InputError
from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.learning.models.architecture import list_children
from orbitsplit.learning.models.torch_model import create_builtin_module
from orbitsplit.learning.training.sampler import BatchSampler
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world

VERSION_0 = format_tensors({"weight": np.zeros((2, 2), np.float32)})
ONE_RELAY = {"fleet.regions": [{"relay_count": 1}], "fleet.sensors_per_relay": 10}


def measure_step(overrides, contribution_count=1, staleness=0, relay_count=1):
    """Return the norm of the first step, for a fixed mean change."""
    merger = Merger(load_scenario(None, overrides), VERSION_0, (), relay_count)
    weight, merged_sum = merger.get_weight(8, staleness), merger.create_sum()
    payload = merger.encode_change(np.array([1, 2, -3, 1], np.float32)).payload
    for _ in range(contribution_count):
        merger.add_payload(merged_sum, payload, weight)
    entries = [SimpleNamespace(base_version=0, clip_count=8, weight=weight)] * contribution_count
    file, _ = merger.commit(VERSION_0, merger.initial_state, merged_sum, entries, 1 + staleness)
    return np.linalg.norm(parse_tensors(file)["weight"])


@pytest.mark.parametrize(
    "overrides",
    [
        {"training.scheme": "splitfed_v1"},
        {"training.scheme": "splitfed_v2", "training.batch_size": 1},
        {"data.species_per_relay": 1, "training.batch_size": 64},
    ],
    ids=str,
)
def test_default_learns_from_batches_of_one_class(repository_directory, tmp_path, overrides):
    result = run_job(
        repository_directory / "tests/scenarios/tiny.toml",
        tmp_path / "run",
        overrides=overrides | {"data.species_per_sensor": 1, "stop.max_versions": 20},
        process_limit=1,
        report=False,
    )
    assert result.metrics[20]["macro_recall"] >= 0.7


@pytest.mark.parametrize("optimizer", ["fedavg", "fedavgm", "fedadam"])
def test_published_optimizer_trains_on_plain_cross_entropy(
    create_learner, train_version, optimizer
):
    def train_payload(adjustment):
        overrides = {"strategy.optimizer": optimizer, "strategy.logit_adjustment": adjustment}
        return train_version(create_learner(overrides))[1].payload

    assert train_payload(None) == train_payload(0) != train_payload(1)


def test_one_contribution_of_a_large_fleet_gets_a_small_step():
    full_step = measure_step({}, contribution_count=30, relay_count=30)
    assert measure_step({}, relay_count=30) < full_step / 5


@pytest.mark.parametrize("optimizer", ["adaptive", "fedmuon", "fedadam", "fedavgm", "fedavg"])
def test_staleness_exponent_shrinks_the_step_of_one_contribution(optimizer):
    plain = {"strategy.optimizer": optimizer}
    discounted = plain | {"strategy.staleness_exponent": 4}
    assert measure_step(discounted) == measure_step(plain)
    expected = measure_step(plain, staleness=1) / 16
    assert measure_step(discounted, staleness=1) == pytest.approx(expected)
    relative = discounted | {"strategy.staleness_scales_step": False}
    assert measure_step(relative, staleness=1) == measure_step(plain, staleness=1)


def test_weight_keys_are_an_error_with_a_strategy_that_has_get_weight(repository_directory):
    overrides = {"strategy.factory": f"{repository_directory}/examples/strategy.py:FedAdagrad"}
    with pytest.raises(InputError, match=r"staleness_exponent = 2 have no effect"):
        measure_step(overrides | {"strategy.staleness_exponent": 2})


def compute_reference_change(learner, dtype):
    """Return the change of one sensor's round in PyTorch, in the order of a payload."""
    scenario, dataset = learner.scenario, learner.dataset
    training, tensors = scenario.training, parse_tensors(learner.initial_version)
    children = list_children(scenario.model, dataset.input_shape, dataset.class_count)
    model = create_builtin_module(children, parse_tensors(learner.initial_version)).to(dtype)
    optimizer = torch.optim.SGD(model.parameters(), training.learning_rate)
    sampler = BatchSampler(learner.partition.get_clip_indices(0), 0)
    for _ in range(training.steps_per_round):
        indices = sampler.draw_batch(training.batch_size)
        optimizer.zero_grad()
        logits = model(torch.tensor(dataset.train_images[indices], dtype=dtype))
        functional.cross_entropy(logits, torch.tensor(dataset.train_labels[indices])).backward()
        optimizer.step()
    state = model.state_dict()
    return np.concatenate([(state[name].numpy() - tensors[name]).ravel() for name in tensors])


def test_small_learning_rate_survives_the_fixed_point_scale(create_learner, train_version):
    learner = create_learner({"training.learning_rate": 1e-6})
    payload = train_version(learner, sensors=(0,))[1].payload
    tensors = parse_tensors(learner.merger.format_payload(payload))
    change = np.concatenate([tensor.ravel() for tensor in tensors.values()])
    expected = compute_reference_change(learner, torch.float64)
    error = np.linalg.norm(change - expected)
    # What remains is the rounding of float32 weights, which PyTorch has too.
    assert error < 1.1 * np.linalg.norm(compute_reference_change(learner, torch.float32) - expected)
    assert error < 0.1 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    ("overrides", "sensor_step_s", "relay_step_s"),
    [
        ({}, 4, 1),
        # The children with parameters have 688,128, 7,127,040, 7,102,464 and 184,380 FLOPs.
        ({"model.cut": 2}, 4 * 7815168 / 688128, 7286844 / 14413884),
        ({"model.cut": 3}, 4 * 14917632 / 688128, 184380 / 14413884),
        ({"training.batch_size": 256}, 128, 32),
        ({"training.sensor_mflop_s": 5.505024, "training.sensors_per_round": 5}, 1, 0.5),
        ({"model.cut": 3, "training.sensor_step_s": 7, "training.relay_step_s": 0}, 7, 0),
    ],
)
def test_step_times_follow_the_arithmetic(overrides, sensor_step_s, relay_step_s):
    world = build_world(load_scenario(None, ONE_RELAY | overrides))
    assert world.sensors.step_us.tolist() == [round(sensor_step_s * 10**6)] * 10
    assert world.learner.relay_step_s == pytest.approx(relay_step_s, abs=1e-6)


def test_standardisation_can_be_turned_off(tmp_path):
    images, labels = np.arange(64, dtype=np.uint8).reshape(4, 4, 4), np.arange(4) % 2
    path = tmp_path / "data.npz"
    np.savez(path, train_images=images, train_labels=labels, test_images=images, test_labels=labels)
    standardized, stored = (
        load_dataset(load_scenario(None, {"data.path": str(path), "data.standardize": value}))
        for value in (True, False)
    )
    assert standardized.train_images.std() == pytest.approx(1)
    np.testing.assert_array_equal(stored.train_images[:, 0], images)
    np.testing.assert_array_equal(stored.test_images[:, 0], images)
