"""Small learners on random images."""

import textwrap
from types import SimpleNamespace

import numpy as np
import pytest

from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.partition import build_partition
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.learner import build_learner
from orbitsplit.learning.training.rounds import BufferLayout, RelayRound, SensorRounds
from orbitsplit.records.partial_versions import complete_version
from orbitsplit.scenario import apply_overrides, load_scenario


@pytest.fixture
def create_learner(tmp_path):
    """Return a function from overrides to a learner: 5 classes of 2 x 12 x 10 images, 4 sensors."""
    generator = np.random.default_rng(0)
    patterns = generator.normal(size=(5, 2, 12, 10))
    arrays = {}
    for split, clip_count in (("train", 200), ("test", 70)):
        labels = arrays[f"{split}_labels"] = np.arange(clip_count) % 5
        noise = generator.normal(size=(clip_count, 2, 12, 10))
        arrays[f"{split}_images"] = (patterns[labels] + noise).astype(np.float32)
    np.savez(tmp_path / "data.npz", **arrays)

    def create_learner(overrides=None):
        defaults = {
            "fleet.regions": [
                {"name": "a", "latitude_deg": 0, "longitude_deg": 0, "relay_count": 1}
            ],
            "fleet.sensors_per_relay": 4,
            "data.path": str(tmp_path / "data.npz"),
            "data.clips_per_sensor": 12,
            "model.conv_channels": [4, 6],
            "model.hidden_units": [7],
            "training.sensors_per_round": 3,
            "training.steps_per_round": 3,
            "training.batch_size": 4,
            "strategy.optimizer": "fedavg",
            "strategy.logit_adjustment": 0,
        }
        scenario = apply_overrides(load_scenario(None, defaults), overrides or {})
        relays, dataset = build_relays(scenario), load_dataset(scenario)
        partition = build_partition(scenario, dataset, relays, build_sensors(scenario, relays))
        learner = build_learner(scenario, dataset, partition)
        learner.scenario, learner.dataset = scenario, dataset
        return learner

    return create_learner


@pytest.fixture
def write_factory(tmp_path):
    """Return a function that saves Python source and returns the specification of its `create`."""

    def write_factory(source):
        path = tmp_path / "factory.py"
        path.write_text(textwrap.dedent(source))
        return f"{path}:create"

    return write_factory


@pytest.fixture
def write_model(write_factory):
    """Return a function from an expression and definitions to a `model.factory`."""

    def write_model(expression, definitions=""):
        return write_factory(
            f"import torch\nfrom torch.nn import *\n{textwrap.dedent(definitions)}\n"
            f"def create(input_shape, class_count):\n    return {expression}\n"
        )

    return write_model


@pytest.fixture
def train_version():
    """Return a function that trains one round, in which sensor k has seed k, and merges it."""

    def train_version(learner, sensors=(0, 1, 2), parent=None, clip_counts=None):
        parent, merger = parent or learner.initial_version, learner.merger
        byte_count, sensors = BufferLayout(learner).byte_count, list(sensors)
        buffers = {sensor: memoryview(bytearray(byte_count)) for sensor in sensors}
        back, fronts = RelayRound(learner, parent, 0, buffers), SensorRounds(learner)
        fronts.start_fronts({sensor: sensor for sensor in sensors}, buffers)
        for remaining_count in reversed(range(learner.scenario.training.steps_per_round)):
            back.step_back(sensors)
            fronts.step_fronts(sensors, buffers, is_last=remaining_count == 0)
        counts = clip_counts or [1] * len(sensors)
        update = back.finish_round(dict(zip(sensors, counts, strict=True)), has_fronts=True)
        assert len(update.payload) == learner.update_byte_count
        merged_sum = merger.create_sum()
        merger.add_payload(merged_sum, update.payload, 1)
        entry = SimpleNamespace(base_version=0, clip_count=1, weight=1)
        file, _ = merger.commit(parent, merger.initial_state, merged_sum, [entry], 1)
        return complete_version(file, learner.version_format.frozen_part.data), update

    return train_version


@pytest.fixture
def create_layer_learner(create_learner, write_model, request):
    """The expression `layer` can use the names of the test module's `LAYERS`."""

    def create_layer_learner(layer, overrides=None):
        expression = f"Sequential(Conv2d(2, 2, 1), {layer}, Tanh(), Flatten(), Linear(240, 5))"
        settings = {"model.factory": write_model(expression, request.module.LAYERS), "model.cut": 2}
        return create_learner(settings | (overrides or {}))

    return create_layer_learner
