"""A factory may keep state in its module, which must reach no other run and refuse none."""

import gc
import uuid
import weakref

import numpy as np
import pytest
import torch
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from torch import nn

from orbitsplit import evaluate_run, run_job
from orbitsplit.inference.loading import load_classifier
from orbitsplit.inference.passes import compute_logits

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
def test_loaded_model_is_correct_beyond_the_stored_clips(tmp_path, kind):
    run = train_model(tmp_path / "run", "create_with_layer", kind=kind)
    assert evaluate_run(run)["loss"] == pytest.approx(run.training_metrics[-1]["loss"], 1e-4)


def test_version_0_is_not_needed(tmp_path):
    repeatable = train_model(tmp_path / "repeatable", "create_with_options")
    advancing = train_model(tmp_path / "advancing", "create_with_generator")
    for run in (repeatable, advancing):
        run.load_model()
        run.get_version_path(0).unlink()
    repeatable.load_model()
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


def copy_state(model):
    return {name: value.numpy().copy() for name, value in model.state_dict().items()}


def test_comparison_leaves_the_model_unchanged():
    model = nn.Sequential(nn.Linear(4, 4), Counter(), nn.Dropout().eval(), nn.Linear(4, 2))
    model[0].requires_grad_(False)
    tensors, expected = model.state_dict(keep_vars=True), copy_state(model)
    views = model.state_dict()
    changed = {name: np.array(expected[name] + 1) for name in views}
    assert compute_logits(model, 1, changed, np.ones((2, 4), np.float32)).shape == (2, 2)
    for name, tensor in model.state_dict(keep_vars=True).items():
        assert tensor is tensors[name]
        assert tensor.data_ptr() == views[name].data_ptr()
        assert np.array_equal(views[name], expected[name])
    assert [layer.training for layer in model] == [True, True, False, True]


@pytest.mark.parametrize(
    ("function_name", "statement"),
    [
        ("create_with_options", ""),
        ("create_with_backbone", ""),
        ("create_with_layer", ""),
        ("create_with_layer", "Wrapper = Lookup"),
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
