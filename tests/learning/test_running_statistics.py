"""A version's running statistics must describe its own weights."""

import numpy as np
import pytest

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles, compute_step_gain

LAYERS = """
class OwnStatistics(Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("running_mean", torch.zeros(2))
        self.register_buffer("running_var", torch.ones(2))

class FunctionalNorm(OwnStatistics):
    def forward(self, x):
        return functional.batch_norm(x, self.running_mean, self.running_var, None, None, self.training, 0.03)

class ArithmeticNorm(OwnStatistics):
    def forward(self, x):
        variance, mean = self.running_var, self.running_mean
        if self.training:
            variance, mean = torch.var_mean(x, (0, 2, 3))
            self.running_mean.lerp_(mean.detach(), 0.2)
            self.running_var.lerp_(variance.detach(), 0.2)
        return (x - mean[:, None, None]) / (variance[:, None, None] + 1e-5).sqrt()

class FusedNorm(FunctionalNorm):
    def __init__(self):
        super().__init__()
        self.weight = Parameter(torch.randn(2, 2, 1, 1))

    def forward(self, x):
        return super().forward(functional.conv2d(x, self.weight))

class EvaluationNorm(BatchNorm2d):
    def train(self, mode=True):
        return super().train(False)

class Branches(Module):
    def __init__(self):
        super().__init__()
        self.shortcut, self.inner, self.norm = Conv2d(2, 2, 1), Conv2d(2, 2, 1, bias=False), BatchNorm2d(2)

    def forward(self, x):
        return self.shortcut(x) + self.norm(self.inner(x))

class Shift(Module):
    def forward(self, x):
        return 0.1 * functional.instance_norm(x) + 5
"""
TRACKING_LAYERS = [
    "BatchNorm2d(2)",
    "BatchNorm2d(2, momentum=None, affine=False)",
    "BatchNorm2d(2, momentum=0.01).requires_grad_(False)",
    "SyncBatchNorm(2)",
    "Sequential(Flatten(2), BatchNorm1d(2), Unflatten(2, (12, 10)))",
    "Sequential(Unflatten(2, (3, 4)), BatchNorm3d(2), Flatten(2, 3))",
    "InstanceNorm2d(2, track_running_stats=True)",
    "FunctionalNorm()",
    "ArithmeticNorm()",
]


@pytest.mark.parametrize(
    ("layer", "inner_names"),
    [
        *((layer, ()) for layer in TRACKING_LAYERS),
        ("Sequential(ReLU(), BatchNorm2d(2), ReLU(), BatchNorm2d(2))", ("1.1.bias", "1.1.weight")),
        ("FusedNorm()", ("1.weight",)),
        ("Branches()", ("1.inner.weight",)),
    ],
)
@pytest.mark.parametrize("cut", [1, 2])
def test_upstream_parameters_are_those_that_statistics_depend_on(
    create_layer_learner, layer, inner_names, cut
):
    roles = create_layer_learner(layer, {"model.cut": cut}).parameter_roles
    assert roles == ParameterRoles(("0.bias", "0.weight", *inner_names), ("4.weight",))


@pytest.mark.parametrize(
    "layer",
    [
        "GroupNorm(1, 2)",
        "InstanceNorm2d(2)",
        "BatchNorm2d(2, track_running_stats=False)",
        "BatchNorm2d(2, momentum=0.0)",
        "EvaluationNorm(2)",
    ],
)
def test_model_without_changing_statistics_has_no_roles(create_layer_learner, layer):
    assert create_layer_learner(layer).parameter_roles == NO_ROLES


@pytest.mark.parametrize("first_layer", ["Identity()", "Conv2d(2, 2, 1).requires_grad_(False)"])
def test_statistics_of_untrained_layers_give_no_roles(create_learner, write_model, first_layer):
    factory = write_model(f"Sequential({first_layer}, BatchNorm2d(2), Flatten(), Linear(240, 5))")
    assert create_learner({"model.factory": factory}).parameter_roles == NO_ROLES


@pytest.mark.parametrize("layer", TRACKING_LAYERS)
@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
def test_one_round_replaces_pretrained_statistics_in_both_halves(
    create_learner, write_model, train_version, layer, scheme
):
    expression = f"Sequential(Shift(), {layer}, Shift(), {layer}, Flatten(), Linear(240, 5))"
    settings = {"model.cut": 2, "strategy.optimizer": "adaptive", "training.scheme": scheme}
    learner = create_learner(settings | {"model.factory": write_model(expression, LAYERS)})
    tensors = parse_tensors(learner.initial_version)
    tensors |= {name: np.full_like(tensors[name], 3) for name in learner.buffer_names}
    tensors = parse_tensors(train_version(learner, parent=format_tensors(tensors))[0])
    for suffix, expected in (("running_mean", 5), ("running_var", 0.01)):
        values = [value for name, value in tensors.items() if name.endswith(suffix)]
        np.testing.assert_allclose(values, np.full((2, 2), expected), rtol=0.02)


@pytest.mark.parametrize(
    ("name", "parameter", "expected"),
    [
        ("upstream", np.ones(8), 0.25),
        ("upstream", np.full((8, 16, 3, 3), 0.1), 0.7),
        ("upstream", np.full((8, 1, 3, 3), 0.2), 0.35),
        ("upstream", np.zeros((8, 400)), 0.175),
        ("upstream", np.full((8, 2048), 100.0), 0.5),
        ("output", np.ones((8, 64)), 4),
        ("output", np.ones((8, 256)), 2),
        ("output", np.ones((8, 2048)), 0.5),
        ("other", np.ones((8, 64)), 1),
        ("other", np.ones(8), 1),
    ],
)
def test_step_gain_follows_the_role(name, parameter, expected):
    roles = ParameterRoles(("upstream",), ("output",))
    assert compute_step_gain(name, parameter, roles) == pytest.approx(expected)
