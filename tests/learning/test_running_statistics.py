"""A version's running statistics must describe its own weights."""

import importlib
from types import SimpleNamespace

import numpy as np
import pytest

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.learning.merge.statistic_correction import (
    compute_terms,
    correct_mean,
    correct_variance,
)
from orbitsplit.learning.merge.step_gains import (
    NO_ROLES,
    NormalizedLayer,
    ParameterRoles,
    compute_step_gain,
)
from orbitsplit.learning.strategies import RoundSummary, build_strategy
from orbitsplit.scenario import load_scenario
from orbitsplit.scenario.sections.learning import Strategy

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

class RepeatedNorm(Branches):
    def forward(self, x):
        return self.norm(self.shortcut(x)) + self.norm(self.inner(x))

def create_row_norm(linear):
    return Sequential(Flatten(0, 2), linear, BatchNorm1d(10), Unflatten(0, (-1, 2, 12)))

def freeze_bias(layer):
    layer.bias.requires_grad_(False)
    return layer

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
        ("torch.jit.script(BatchNorm2d(2))", ()),
        ("LazyBatchNorm2d()", ()),
        ("FusedNorm()", ("1.weight",)),
        ("Branches()", ("1.inner.weight",)),
    ],
)
@pytest.mark.parametrize("cut", [1, 2])
def test_upstream_parameters_are_those_that_statistics_depend_on(
    create_layer_learner, layer, inner_names, cut
):
    roles = create_layer_learner(layer, {"model.cut": cut}).parameter_roles
    assert roles.upstream_names == ("0.bias", "0.weight", *inner_names)
    assert roles.output_names == ("4.weight",)


@pytest.mark.parametrize(
    ("layer", "expected"),
    [
        ("BatchNorm2d(2)", [("1", "0.weight", "0.bias")]),
        ("FunctionalNorm()", [("1", "0.weight", "0.bias")]),
        ("FusedNorm()", [("1", "1.weight", None)]),
        ("Branches()", [("1.norm", "1.inner.weight", None)]),
        ("create_row_norm(Linear(10, 10))", [("1.2", "1.1.weight", "1.1.bias")]),
        ("create_row_norm(Linear(10, 10, bias=False))", [("1.2", "1.1.weight", None)]),
        ("create_row_norm(freeze_bias(Linear(10, 10)))", []),
        ("Sequential(freeze_bias(Conv2d(2, 2, 1)), BatchNorm2d(2))", []),
        ("Sequential(ConvTranspose2d(2, 2, 1), BatchNorm2d(2))", []),
        ("Sequential(utils.parametrizations.weight_norm(Conv2d(2, 2, 1)), BatchNorm2d(2))", []),
        ("Sequential(ReLU(), BatchNorm2d(2))", []),
        ("RepeatedNorm()", []),
    ],
)
def test_normalized_layers_feed_one_batch_norm_directly(create_layer_learner, layer, expected):
    layers = create_layer_learner(layer).parameter_roles.normalized_layers
    assert list(layers) == [
        NormalizedLayer(f"{prefix}.running_mean", f"{prefix}.running_var", *names)
        for prefix, *names in expected
    ]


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
@pytest.mark.parametrize(
    ("scheme", "optimizer"),
    [
        ("merged", "adaptive"),
        ("merged", "fedadam"),
        ("splitfed_v1", "fedmuon"),
        ("splitfed_v2", "fedavgm"),
    ],
)
def test_one_round_replaces_pretrained_statistics_in_both_halves(
    create_learner, write_model, train_version, layer, scheme, optimizer
):
    expression = f"Sequential(Shift(), {layer}, Shift(), {layer}, Flatten(), Linear(240, 5))"
    settings = {"model.cut": 2, "strategy.optimizer": optimizer, "training.scheme": scheme}
    learner = create_learner(settings | {"model.factory": write_model(expression, LAYERS)})
    tensors = parse_tensors(learner.initial_version)
    tensors |= {name: np.full_like(tensors[name], 3) for name in learner.buffer_names}
    tensors = parse_tensors(train_version(learner, parent=format_tensors(tensors))[0])
    for suffix, expected in (("running_mean", 5), ("running_var", 0.01)):
        values = [value for name, value in tensors.items() if name.endswith(suffix)]
        np.testing.assert_allclose(values, np.full((2, 2), expected), rtol=0.02)


@pytest.mark.parametrize("layer", TRACKING_LAYERS)
@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
def test_contribution_has_the_statistics_of_its_first_step_if_that_has_enough_clips(
    create_learner, write_model, train_version, layer, scheme
):
    factory = write_model(
        f"Sequential(Conv2d(2, 2, 1), {layer}, Conv2d(2, 2, 1), {layer}, Flatten(), Linear(240, 5))",
        LAYERS,
    )

    def compute_changes(batch_size, step_count):
        settings = {"model.factory": factory, "model.cut": 2, "strategy.optimizer": "adaptive"}
        settings |= {"training.scheme": scheme, "training.steps_per_round": step_count}
        learner = create_learner(settings | {"training.batch_size": batch_size})
        changes = learner.merger.decode_change(train_version(learner)[1].payload)
        return np.concatenate([changes[name].ravel() for name in learner.buffer_names])

    np.testing.assert_array_equal(compute_changes(86, 3), compute_changes(86, 1))
    assert not np.allclose(compute_changes(85, 3), compute_changes(85, 1))


@pytest.mark.parametrize("staleness", [0, 2])
@pytest.mark.parametrize("independent_share", [1, 1 / 8])
def test_statistics_follow_the_server_step_from_any_base(staleness, independent_share):
    """Each input has the mean 0.4 and the variance 3, of which a kernel's positions share a part."""
    generator = np.random.default_rng(0)

    def compute_statistics(tensors):
        weight, share = tensors["weight"].astype(np.float64), independent_share
        covariance = 3 * np.kron(np.eye(4), share * np.eye(5) + 1 - share)
        rows = weight.reshape(16, -1)
        return {
            "running_mean": 0.4 * rows.sum(1) + tensors["bias"],
            "running_var": np.diag(rows @ covariance @ rows.T),
        }

    shapes = {"weight": (16, 4, 5), "bias": (16,), "running_mean": (16,), "running_var": (16,)}
    tensors = {name: generator.normal(0, 0.1, shape) for name, shape in shapes.items()}
    tensors |= compute_statistics(tensors)
    files = [format_tensors({name: value.astype(np.float32) for name, value in tensors.items()})]
    layer = NormalizedLayer("running_mean", "running_var", "weight", "bias")
    roles = ParameterRoles(("bias", "weight"), (), (layer,))
    buffer_names = ["running_mean", "running_var"]
    merger = Merger(load_scenario(None, {}), files[0], buffer_names, 1, parameter_roles=roles)
    state = merger.initial_state
    for version in range(1, 8):
        changes = {name: generator.normal(0, 0.01, shape) for name, shape in shapes.items()}
        changes |= dict.fromkeys(buffer_names, np.zeros(16))  # The base's statistics are exact.
        merged_sum = merger.create_sum()
        merger.add_payload(merged_sum, merger.encode_tensors(changes, np.float32).payload, 1)
        base_version = max(version - 1 - staleness, 0)
        entry = SimpleNamespace(base_version=base_version, clip_count=1, weight=1)
        file, state = merger.commit(files[-1], state, merged_sum, [entry], version)
        files.append(file)
        tensors = parse_tensors(file)
        for name, expected in compute_statistics(tensors).items():
            np.testing.assert_allclose(tensors[name], expected, atol=1e-4)
    assert np.abs(tensors["running_mean"] - parse_tensors(files[0])["running_mean"]).max() > 0.02


@pytest.mark.parametrize("old_scale", [0, 1e-20])
def test_correction_from_weights_near_zero_is_bounded(old_scale):
    layer, statistic = NormalizedLayer("mean", "variance", "weight"), np.ones(4, np.float32)
    old, new = (compute_terms(layer, {"weight": np.full((4, 3), x)}) for x in (old_scale, 1))
    np.testing.assert_allclose(correct_mean(statistic, old, new), 1)
    np.testing.assert_allclose(correct_variance(statistic, old, new), 16 if old_scale else 1)


@pytest.mark.parametrize(
    ("name", "parameter", "expected"),
    [
        ("upstream", np.ones(8), 0.25),
        ("upstream", np.full((8, 16, 3, 3), 0.05), 0.7),
        ("upstream", np.full((8, 1, 3, 3), 0.2), 0.7),
        ("upstream", np.zeros((8, 400)), 0.35),
        ("upstream", np.full((8, 2048), 100.0), 0.5),
        ("output", np.ones((8, 64)), 2),
        ("output", np.ones((8, 320)), 1.6),
        ("output", np.ones((8, 2048)), 0.5),
        ("other", np.ones((8, 64)), 1),
        ("other", np.ones(8), 1),
    ],
)
def test_step_gain_follows_the_role(name, parameter, expected):
    roles = ParameterRoles(("upstream",), ("output",))
    assert compute_step_gain(name, parameter, roles) == pytest.approx(expected)


@pytest.mark.parametrize(("roles", "expected"), [(ParameterRoles(("other",)), 4), (NO_ROLES, 1)])
def test_weight_with_consistent_changes_keeps_a_larger_step_only_with_statistics(roles, expected):
    generator, strategy = np.random.default_rng(0), build_strategy(Strategy(), roles)
    zeros = {name: np.zeros((6, 6)) for name in ("consistent", "first", "second", "third")}
    state = strategy.create_state(zeros)
    for version in range(1, 60):
        changes = {name: generator.normal(size=(6, 6)) for name in zeros} | {
            "consistent": np.eye(6)
        }
        parameters = {name: value.copy() for name, value in zeros.items()}
        steps, state = strategy.update_parameters(
            parameters, changes, state, RoundSummary(version, 20, 20, 20)
        )
    size = np.sqrt(np.mean(steps["consistent"] ** 2))
    assert size == pytest.approx(expected * state["step_size"])


BLOCKS = """
def create_block(input_count, output_count):
    convolution = Conv2d(input_count, output_count, 3, padding=1)
    return Sequential(convolution, BatchNorm2d(output_count), ReLU(), MaxPool2d(2))

def create_strided_block(input_count, output_count):
    convolution = Conv2d(input_count, output_count, 3, 2, 1)
    init.normal_(convolution.weight, 0, 0.02)
    return Sequential(convolution, BatchNorm2d(output_count), ReLU())

def create_late_norm_block(input_count, output_count):
    convolution, norm, activation = create_strided_block(input_count, output_count)
    return Sequential(convolution, activation, norm)

def create_pooling_head(class_count):
    return Sequential(AdaptiveAvgPool2d(1), Flatten(), Linear(64, class_count))

class RecurrentHead(Module):
    def __init__(self, class_count):
        super().__init__()
        self.gru, self.output = GRU(64, 64, batch_first=True), Linear(64, class_count)

    def forward(self, x):
        return self.output(self.gru(x.mean(2).transpose(1, 2))[0].mean(1))
"""


@pytest.mark.parametrize(
    ("layers", "versions"),
    [
        ("*map(create_block, (1, 8, 32), (8, 32, 64)), RecurrentHead(class_count)", [6, 7, 8, 9]),
        (
            "*map(create_strided_block, (1, 16, 64), (16, 64, 64)), create_pooling_head(class_count)",
            [2, 3, 4, 5],
        ),
        pytest.param(
            "*map(create_late_norm_block, (1, 16, 64), (16, 64, 64)), create_pooling_head(class_count)",
            [2, 3, 4, 5],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="these statistics are not corrected"
            ),
        ),
    ],
    ids=["recurrent", "average_pooling", "norm_after_activation"],
)
def test_recall_is_near_that_with_recomputed_statistics(
    repository_directory, monkeypatch, write_model, layers, versions
):
    monkeypatch.syspath_prepend(repository_directory / "benchmarks")
    factory = write_model(f"Sequential({layers})", BLOCKS)
    settings = {"model.factory": factory, "fleet.regions": [{"name": "a", "relay_count": 12}]}
    benchmark = importlib.import_module("statistics_lag")
    recalls = benchmark.iterate_recalls(load_scenario(None, settings), "fresh", versions)
    stored, recomputed = np.mean(list(recalls), axis=0)
    assert recomputed > 0.3
    assert stored > recomputed - 0.04
