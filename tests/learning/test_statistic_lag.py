"""A contribution's statistics describe its round alone, however a layer and a sensor count their steps."""

import numpy as np
import pytest

from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.training import rounds
from orbitsplit.learning.training.plan import RoundPlan

LAYERS = """
class Constant(Module):
    def forward(self, x):
        return 0 * x + 3

class UncountedNorm(BatchNorm2d):
    def forward(self, x):
        return functional.batch_norm(x, self.running_mean, self.running_var, None, None, self.training, 0.1)

class OtherMomentumNorm(BatchNorm2d):
    def forward(self, x):
        self.num_batches_tracked += self.training
        return functional.batch_norm(x, self.running_mean, self.running_var, None, None, self.training, 0.3)

class GhostNorm(BatchNorm2d):
    def forward(self, x):
        return torch.cat([BatchNorm2d.forward(self, part) for part in x.chunk(2)])
"""
NORMS = [
    "BatchNorm2d(2, momentum=0.5)",
    "BatchNorm2d(2, momentum=None)",
    "UncountedNorm(2)",
    "OtherMomentumNorm(2)",
    "GhostNorm(2)",
]


def train_unequal_sensors(learner):
    """Sensor 0 takes five steps, and sensor 1 takes one."""
    plan = RoundPlan(0, 0, 0, 0, {0: 0, 1: 1}, [[0, 1], *[[0]] * 4], {0: 20, 1: 4}, True)
    memory = memoryview(bytearray(rounds.measure_memory(learner, plan)))
    buffers = rounds.divide_memory(memory, learner, plan)
    fronts = rounds.iterate_fronts(learner, plan, buffers)
    return rounds.compute_round(learner, learner.initial_version, plan, buffers, fronts)


@pytest.mark.parametrize("norm", NORMS)
@pytest.mark.parametrize(("scheme", "cut"), [("merged", 2), ("splitfed_v1", 1), ("splitfed_v2", 1)])
def test_mean_of_a_constant_input_is_that_constant(create_layer_learner, norm, scheme, cut):
    overrides = {"strategy.optimizer": "fedavgm", "training.scheme": scheme, "model.cut": cut}
    learner = create_layer_learner(f"Sequential(Constant(), {norm})", overrides)
    update = train_unequal_sensors(learner)
    name = "1.1.running_mean"
    change = learner.merger.decode_change(update.payload)[name]
    np.testing.assert_allclose(parse_tensors(learner.initial_version)[name] + change, 3, 1e-3)
