"""A factory may keep state in its module, which must reach no other run and refuse none."""

import gc
import sys
import uuid
import weakref

import numpy as np
import pytest
import torch
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from torch import nn

from orbitsplit import InputError, evaluate_run, run_job
from orbitsplit.inference.loading import load_classifier
from orbitsplit.learning.models.torch_fingerprint import compute_fingerprint, is_other_function

CODE = """
import functools
import time
import weakref
import numpy as np
import torch
from torch import nn

MATRIX = torch.randn(8, 8)
OPTIONS = {"activation": "ReLU"}
GENERATOR = np.random.default_rng(42)

class Projection(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("matrix", torch.tensor(GENERATOR.normal(size=(8, 8))).float())
        self.register_buffer("order", torch.tensor(GENERATOR.permutation(8)))
    def forward(self, values):
        return values[:, self.order] @ self.matrix

def assemble_model(input_shape, class_count, layer):
    pooling = nn.AdaptiveMaxPool2d(1), nn.Flatten()
    return nn.Sequential(nn.Conv2d(input_shape[0], 8, 3), *pooling, layer, nn.Linear(8, class_count))

def create_with_options(input_shape, class_count, **options):
    OPTIONS.update(options)
    return assemble_model(input_shape, class_count, getattr(nn, OPTIONS["activation"])())

GLOBAL_LAYER = nn.Linear(8, 8).requires_grad_(False)

def create_with_global_layer(input_shape, class_count):
    return assemble_model(input_shape, class_count, GLOBAL_LAYER)

def create_with_generator(input_shape, class_count):
    return assemble_model(input_shape, class_count, Projection())

def create_with_constant(input_shape, class_count):
    layer = nn.Linear(8, 8)
    layer.weight = nn.Parameter(MATRIX)
    return assemble_model(input_shape, class_count, layer)

load_backbone = functools.cache(lambda: nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8)))

def create_with_backbone(input_shape, class_count):
    return assemble_model(input_shape, class_count, load_backbone())

class Wrapper(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer, self.backbone = GLOBAL_LAYER, load_backbone()
    def forward(self, values):
        return self.backbone(self.layer(values))

class Lookup(Wrapper):
    def forward(self, values):
        return load_backbone()(values)

class Timestamped(nn.Module):
    draw_matrix = staticmethod(functools.cache(lambda: torch.randn(8, 8)))
    def __init__(self):
        super().__init__()
        self.matrix, self.start_ns = self.draw_matrix(), time.time_ns()
    def forward(self, values):
        return values @ self.matrix

class Frozen(nn.Module):
    def __init__(self):
        super().__init__()
        self.script = torch.jit.freeze(torch.jit.script(nn.Linear(8, 8).eval()))
    def forward(self, values):
        return self.script(values)

class Cached(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight, self.cache = nn.Parameter(torch.randn(8, 8)), None
    def train(self, mode=True):
        if mode or self.cache is None:
            self.cache = None if mode else self.weight.detach().tanh()
        return super().train(mode)
    def forward(self, values):
        return values @ (self.weight.tanh() if self.training else self.cache)

class Attributed(Wrapper):
    def __init__(self):
        super().__init__()
        self.layer.weight.scale = 3
    def forward(self, values):
        scale = getattr(self.layer.weight, "scale", 1) if len(values) > 2 else 1
        return super().forward(values) * scale

class WeakReference(Wrapper):
    def __init__(self):
        super().__init__()
        self.reference = weakref.ref(self.backbone)
    def forward(self, values):
        return (self.reference() if len(values) > 2 else self.backbone)(values)

draw_projection = functools.cache(lambda size: torch.randn(size, size) * np.random.rand())

class LazyProjection(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.LazyLinear(8)
    def forward(self, values):
        return self.layer(values) @ draw_projection(values.shape[1])

class LazyWrapper(Wrapper):
    def forward(self, values):
        return super().forward(values) @ draw_projection(values.shape[1])

HOOKED_LAYER = nn.Linear(8, 8)
HOOKED_LAYER.register_forward_hook(lambda _, __, output: output + HOOKED_LAYER.bias)

def create_with_layer(input_shape, class_count, kind="Wrapper"):
    model = assemble_model(input_shape, class_count, HOOKED_LAYER)
    if kind != "hooked":
        model[3] = globals()[kind]()
    return model.eval()
"""


def train_model(directory, function_name, **arguments):
    (path := directory.parent / "model.py").write_text(CODE)
    overrides = {"model.factory": f"{path}:{function_name}", "stop.max_versions": 1}
    overrides |= {f"model.arguments.{name}": value for name, value in arguments.items()}
    return run_job(
        TINY_SCENARIO_PATH, directory, overrides=overrides, process_limit=1, report=False
    )


def test_loading_one_run_does_not_change_the_next(tmp_path):
    first = train_model(tmp_path / "first", "create_with_options", activation="Tanh")
    second = train_model(tmp_path / "second", "create_with_options")
    assert [type(run.load_model()[3]) for run in (first, second)] == [nn.Tanh, nn.ReLU]


def test_buffers_may_come_from_a_seeded_generator(tmp_path):
    run = train_model(tmp_path / "run", "create_with_generator")
    for _ in range(2):
        assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


@pytest.mark.parametrize("function_name", ["create_with_constant", "create_with_backbone"])
def test_loading_a_version_does_not_change_an_earlier_model(tmp_path, function_name):
    run = train_model(tmp_path / "run", function_name)
    models = [run.load_model(version) for version in (0, 1)]
    evaluate_run(run, version=0)
    for version, model in enumerate(models):
        for name, expected in run.load_version(version).items():
            assert np.array_equal(model.state_dict()[name], expected), (version, name)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize("kind", ["Wrapper", "Lookup", "hooked", "Timestamped", "Frozen", "Cached"])
def test_loaded_versions_are_correct_and_independent(tmp_path, kind):
    run = train_model(tmp_path / "run", "create_with_layer", kind=kind)
    model, clips = run.load_model(), torch.ones(2, *run.info["model"]["input_shape"])
    expected = model(clips)
    assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)
    assert not torch.equal(run.load_model(0)(clips), expected)
    assert torch.equal(model(clips), expected)


@pytest.mark.parametrize("kind", ["LazyProjection", "LazyWrapper"])
def test_first_pass_may_cache_a_random_constant(tmp_path, kind):
    run = train_model(tmp_path / "run", "create_with_layer", kind=kind)
    for factory in (None, f"{tmp_path / 'model.py'}:create_with_layer"):
        loss = evaluate_run(run, factory=factory)["loss"]
        assert loss == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


@pytest.mark.parametrize("kind", ["Attributed", "WeakReference"])
def test_loaded_model_is_correct_beyond_the_fingerprint(tmp_path, kind):
    run = train_model(tmp_path / "run", "create_with_layer", kind=kind)
    assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


def test_version_0_is_needed_only_if_the_factory_creates_other_values(tmp_path):
    repeatable = train_model(tmp_path / "repeatable", "create_with_options")
    advancing = train_model(tmp_path / "advancing", "create_with_generator")
    for run in (repeatable, advancing):
        run.load_model()
        run.get_version_path(0).unlink()
    repeatable.load_model()
    with pytest.raises(InputError, match="needs version 0"):
        advancing.load_model()


class Counter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("updated", torch.zeros(()))
        self.register_buffer("replaced", torch.zeros(()))

    def forward(self, values):
        self.updated += 1
        self.replaced = self.replaced + 1
        return values


class Logarithm(nn.Module):
    def __init__(self, order):
        super().__init__()
        self.order = order

    def forward(self, values):
        return values.log()[:, self.order]


def copy_state(model):
    return {name: value.numpy().copy() for name, value in model.state_dict().items()}


def test_fingerprint_leaves_the_model_unchanged():
    model = nn.Sequential(nn.Linear(4, 4), Counter(), nn.Dropout().eval(), nn.Linear(4, 2))
    model[0].requires_grad_(False)
    tensors, expected = model.state_dict(keep_vars=True), copy_state(model)
    views = model.state_dict()
    assert compute_fingerprint(model, (4,), {name: np.array(expected[name] + 1) for name in views})
    for name, tensor in model.state_dict(keep_vars=True).items():
        assert tensor is tensors[name]
        assert tensor.data_ptr() == views[name].data_ptr()
        assert np.array_equal(views[name], expected[name])
    assert [layer.training for layer in model] == [True, True, False, True]


@pytest.mark.parametrize("front", ["none", "frozen", "trained"])
def test_fingerprint_distinguishes_models_that_need_positive_values(front):
    filters = nn.Linear(16, 16, bias=False).requires_grad_(front == "trained")
    nn.init.eye_(filters.weight)
    fingerprints = []
    for order in ([*range(16)], [*reversed(range(16))]):
        first = nn.Identity() if front == "none" else filters
        model = nn.Sequential(first, Logarithm(order), nn.Linear(16, 4))
        model[2].weight.data, model[2].bias.data = torch.eye(4, 16), torch.zeros(4)
        fingerprints.append(compute_fingerprint(model, (16,), copy_state(model)))
    assert is_other_function(*fingerprints)


class FixedPoint(nn.Linear):
    """`iteration_count` has a limit only so that the test ends."""

    iteration_count = 0

    def forward(self, values):
        previous, state = values, torch.zeros_like(values)
        while (state - previous).abs().max() > 1e-4 and self.iteration_count < 10_000:
            previous, state = state, torch.sin(3 * super().forward(state) + values)
            self.iteration_count += 1
        return state


class NumpyFixedPoint(FixedPoint):
    def forward(self, values):
        inputs, weight = values.numpy(), self.weight.detach().numpy()
        previous, state = inputs, np.zeros_like(inputs)
        while not np.allclose(state, previous, atol=1e-4) and self.iteration_count < 10_000:
            previous, state = state, np.sin(3 * state @ weight + inputs)
            self.iteration_count += 1
        return torch.from_numpy(state)


class ScriptFixedPoint(nn.Linear):
    def forward(self, values):
        previous, state, iteration_count = values, torch.zeros_like(values), 0
        while bool((state - previous).abs().max() > 1e-4) and iteration_count < 10_000:
            previous, state = state, torch.sin(3 * state @ self.weight + values)
            iteration_count += 1
        return torch.full_like(state, iteration_count)


@pytest.mark.parametrize("layer_type", [FixedPoint, NumpyFixedPoint])
def test_fingerprint_lets_an_iteration_converge(layer_type):
    model, tracer = layer_type(16, 16, bias=False), sys.gettrace()
    nn.init.constant_(model.weight, 0.001)
    assert compute_fingerprint(model, (16,), copy_state(model))
    assert model.iteration_count < 10_000
    assert sys.gettrace() is tracer


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_fingerprint_lets_a_torchscript_iteration_converge():
    model = torch.jit.script(ScriptFixedPoint(16, 16, bias=False))
    nn.init.constant_(model.weight, 0.001)
    assert compute_fingerprint(model, (16,), copy_state(model))[0] < 10_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a library's lines are not counted")
def test_fingerprint_lets_an_installed_iteration_converge(monkeypatch):
    code = NumpyFixedPoint.forward.__code__.replace(co_filename="/site-packages/solver.py")
    monkeypatch.setattr(NumpyFixedPoint.forward, "__code__", code)
    test_fingerprint_lets_an_iteration_converge(NumpyFixedPoint)


class Recurrence(nn.Linear):
    def forward(self, values):
        for _ in range(10_000):
            values = super().forward(values).tanh()
        return values


def test_long_pass_has_a_fingerprint():
    model = Recurrence(4, 4)
    assert compute_fingerprint(model, (4,), copy_state(model))


REPEATED_TOP_LEVEL = pytest.mark.xfail(
    strict=True, raises=InputError, reason="each load needs the top level's effect again"
)


@pytest.mark.parametrize(
    ("function_name", "statement"),
    [
        ("create_with_options", ""),
        ("create_with_backbone", ""),
        ("create_with_layer", ""),
        pytest.param("create_with_layer", "Wrapper = Lookup", marks=REPEATED_TOP_LEVEL),
        ("create_with_options", "torch.backends.mkldnn.enabled = False"),
    ],
)
def test_runs_load_if_the_top_level_can_run_only_once(tmp_path, function_name, statement):
    """PyTorch refuses a second definition of an operator library in one process."""
    (path := tmp_path / "model.py").write_text(
        f"{CODE}\nLIBRARY = torch.library.Library('module_state_{uuid.uuid4().hex}', 'DEF')\n{statement}"
    )
    for seed in (1, 2):
        overrides = {"model.factory": f"{path}:{function_name}", "stop.max_versions": 1}
        options = {"overrides": overrides | {"seed": seed}, "process_limit": 1, "report": False}
        run = run_job(TINY_SCENARIO_PATH, tmp_path / f"seed-{seed}", **options)
        assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


def test_each_load_has_the_settings_of_the_top_level(tmp_path):
    (path := tmp_path / "model.py").write_text(f"{CODE}\ntorch.backends.mkldnn.enabled = False")
    overrides = {"model.factory": f"{path}:create_with_options", "stop.max_versions": 1}
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    run = run_job(TINY_SCENARIO_PATH, tmp_path / "run", **options)
    for _ in range(2):
        assert not load_classifier(run, None, None).settings.uses_mkldnn
        assert torch.backends.mkldnn.enabled


RETAINED_MODULES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="sys.modules keeps every copy"
)


@pytest.mark.parametrize(
    ("function_name", "arguments"),
    [
        ("create_with_global_layer", {}),
        ("create_with_layer", {"kind": "Wrapper"}),
        pytest.param("create_with_layer", {"kind": "hooked"}, marks=RETAINED_MODULES),
    ],
)
def test_global_layer_is_freed_with_its_model(tmp_path, function_name, arguments):
    run = train_model(tmp_path / "run", function_name, **arguments)
    reference = weakref.ref(run.load_model()[3])
    run.load_model()
    gc.collect()
    assert reference() is None
