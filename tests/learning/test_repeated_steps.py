"""A step that the guard repeats updates each buffer once."""

import pytest
from tests.learning.test_user_models import assert_same_state, train_in_pytorch

LAYERS = """
class Residual(Module):
    '''It has a fixed graph, so its stage has no unknown code.'''
    def __init__(self):
        super().__init__()
        self.layer = Conv2d(2, 2, 1)
    def forward(self, x):
        return x + self.layer(x)

def tie_weights(model):
    '''Tied weights exclude all kernels.'''
    model[1].layer.weight = model[0].weight
    return model
"""


@pytest.mark.parametrize("layer", ["BatchNorm2d(2)", "InstanceNorm2d(2, track_running_stats=True)"])
def test_statistics_beside_a_fixed_graph_advance_once(
    create_learner, write_model, train_version, layer
):
    model = f"Sequential(Conv2d(2, 2, 1), Residual(), {layer}, Flatten(), Linear(240, 5))"
    factory = write_model(f"tie_weights({model})", LAYERS)
    overrides = {"model.factory": factory, "model.cut": 3, "training.steps_per_round": 16}
    learner = create_learner(overrides | {"training.learning_rate": 0.001})
    assert_same_state(train_version(learner, [0])[0], train_in_pytorch(learner, [0]))
