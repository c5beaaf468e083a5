"""A model trains and evaluates as in PyTorch under the job's own conditions, not only the check's."""

import numpy as np
import pytest
import safetensors.torch
import torch
from tests.learning.central import train_centrally
from tests.learning.test_user_models import DEFINITIONS, assert_same_state, train_in_pytorch
from tests.user_code.factory_loading import load_factory
from torch.nn import functional

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.executor.stage import TiledStage
from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.models import torch_reference
from orbitsplit.learning.training.sampler import BatchSampler

LAYERS = """
from torch.ao.quantization import FakeQuantize, MinMaxObserver

def gate(function, **attributes):
    '''Calls function(self, inputs) after 20 training steps.'''
    def forward(self, x):
        return function(self, x) if self.count.add_(self.training) > 20 else x
    return Custom(forward, count=torch.zeros(()), **attributes)

scripted_view = torch.jit.CompilationUnit('''
def view(x):
    return x.as_strided(x.shape, [240, 120, 10, 1]) * 1
''').view

def cache_constant(self, x):
    self.cache = 2 * self.scale if self.cache is None else self.cache
    return x * self.cache

class CachedInEvaluation(Conv2d):
    def train(self, mode=True):
        self.cache = None if mode else 2 * self.weight.detach()
        return super().train(mode)
    def forward(self, x):
        return self._conv_forward(x, 2 * self.weight if self.training else self.cache, self.bias)

class MergedAdapter(Conv2d):
    '''Adds its trained term to its frozen weight for evaluation, as loralib does.'''
    def __init__(self):
        super().__init__(2, 2, 1)
        self.weight.requires_grad = False
        self.term = Parameter(torch.rand_like(self.weight))
    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -self.term.data if mode else self.term.data
        return super().train(mode)
    def forward(self, x):
        return self._conv_forward(x, self.weight + self.training * self.term, self.bias)

def create_observer():
    observer = FakeQuantize(MinMaxObserver, quant_min=0, quant_max=7)
    observer(torch.rand(9))
    return observer

def modulate(self, x):
    time_s = self.transient if hasattr(self, "transient") else self.time_s
    return x * torch.cos(2 * torch.pi * 40e3 * time_s).float()

def create_times():
    return 60 + 0.0123457 * torch.arange(10, dtype=torch.float64)

def advance_time(self, x):
    self.time_s += 0.0123457 * self.training
    return modulate(self, x)

def record_peak(self, x):
    self.peak.copy_(torch.maximum(self.peak, x.detach().max()))
    return x

class Dropping(Module):
    def forward(self, x):
        return functional.dropout(functional.relu(x), 0.001, self.training)

class FixedMode(Sequential):
    def train(self, mode=True):
        super().train(mode)
        self[1].train(self[1].is_always_training)
        return self

def create_fixed_mode(layer, is_always_training):
    layer.is_always_training = is_always_training
    return FixedMode(conv(), layer, AdaptiveAvgPool2d(1), Flatten(), Linear(2, 5))

class Auxiliary(Module):
    def __init__(self):
        super().__init__()
        self.main, self.auxiliary = conv(), conv()
    def forward(self, x):
        return self.main(x)

def alternate(self, x):
    return self.parts[int(self.count.add_(self.training)) % 2](x)

def anneal(self, x):
    self.temperature /= 2
    return x / self.temperature

class Schedule:
    __slots__ = ("temperature",)
    def __init__(self):
        self.temperature = 1.0

def anneal_item(self, x):
    self.state["temperature"][0] /= 2
    return x / self.state["temperature"][0]

TEMPERATURE = 1.0

def anneal_globally(self, x):
    global TEMPERATURE
    TEMPERATURE /= 2
    return x / TEMPERATURE

class ScaleGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs, factor):
        context.factor = factor
        return inputs.clone()
    backward = staticmethod(lambda context, gradient: (context.factor * gradient, None))

def anneal_gradient(self, x):
    self.factor /= 2
    return ScaleGradient.apply(x, self.factor)

def keep_previous(self, x):
    previous, self.previous = self.previous, x.detach().mean()
    return x + previous * (self.count.add_(self.training) > 20)

class Scheduled(Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(()))
        self.factor = 1.0
    def forward(self, x):
        if self.training:
            self.count += 1
            if bool(self.count > 20):
                self.factor /= 2
        return x * self.factor

def create_remote_schedule(is_outer):
    '''The back changes an attribute of the front's layer, or one of the whole model.'''
    def schedule(_, x):
        owner = model if is_outer else model[1]
        owner.negative_slope /= 2
        return x * owner.negative_slope if is_outer else x
    model = Sequential(conv(), LeakyReLU(0.5), gate(schedule), Flatten(), Linear(240, 5))
    model.negative_slope = 0.5
    return model

def import_sympy():
    global sympy
    import sympy

def keep_noise(self, x):
    if self.training:
        self.noise = x.detach().sin()
    return x + self.noise if self.training else x

def cache_window(self, x):
    if x.shape not in self.windows:
        self.windows[x.shape] = torch.hann_window(x.shape[-1])
    return x * self.windows[x.shape]
"""


@pytest.fixture
def create_model_learner(create_learner, write_model):
    def create_model_learner(expression, overrides=None):
        factory = write_model(expression, DEFINITIONS + LAYERS)
        return create_learner({"model.factory": factory} | (overrides or {}))

    return create_model_learner


@pytest.fixture
def create_layer_learner(create_model_learner):
    def create_layer_learner(layers, cut=2, overrides=None):
        expression = f"Sequential(conv(), Sequential({layers}), Tanh(), Flatten(), Linear(240, 5))"
        return create_model_learner(expression, {"model.cut": cut} | (overrides or {}))

    return create_layer_learner


def load_model(learner, version):
    model = load_factory(learner.scenario.model.factory)((2, 12, 10), 5)
    model.load_state_dict(safetensors.torch.load(bytes(version)))
    return model


@torch.no_grad()
def compute_loss(learner, version):
    """Return the test loss of a freshly loaded model, in batches of 64 clips."""
    model, dataset = load_model(learner, version).eval(), learner.dataset
    logits = torch.cat([model(batch) for batch in torch.tensor(dataset.test_images).split(64)])
    return functional.cross_entropy(logits, torch.tensor(dataset.test_labels)).item()


@pytest.mark.parametrize(
    "layer",
    [
        "InstanceNorm2d(2, affine=True, track_running_stats=True)",
        "Custom(lambda _, x: (x.stride(), functional.instance_norm(x))[1])",
        "Custom(lambda _, x: x + functional.instance_norm(x))",
    ],
)
def test_instance_norm_of_one_clip(create_layer_learner, train_version, layer):
    learner = create_layer_learner(layer, overrides={"training.batch_size": 1})
    assert_same_state(train_version(learner, [0])[0], train_in_pytorch(learner, [0]))
    assert learner.setup.model.division.uses_kernels


def test_late_torchscript_function_gets_the_default_layout(create_layer_learner, train_version):
    layer = "gate(lambda _, x: scripted_view(x))"
    learner = create_layer_learner(layer, overrides={"training.steps_per_round": 23})
    assert_same_state(train_version(learner, [0])[0], train_in_pytorch(learner, [0]))


@pytest.mark.parametrize(("clip_count", "cut"), [(7, 2), (21, 1)])
def test_check_uses_the_batch_sizes_of_the_job(create_layer_learner, clip_count, cut):
    layer = (
        "(skip := create_skip())[0], Custom(lambda _, x: x.detach() * float("
        f"np.random.default_rng().random()) if len(x) == {clip_count} else x)"
    )
    with pytest.raises(InputError, match="does not train as it does in PyTorch"):
        create_layer_learner(layer, cut, {"training.batch_size": 7})


def test_check_refuses_a_kernel_with_an_error_of_1_percent(create_layer_learner, monkeypatch):
    backward = TiledStage.backward
    assert create_layer_learner("Tanh()").setup.model.division.uses_kernels
    monkeypatch.setattr(
        TiledStage,
        "backward",
        lambda stage, context, gradient, *rest: backward(stage, context, gradient * 1.01, *rest),
    )
    assert not create_layer_learner("Tanh()").setup.model.division.uses_kernels


@pytest.mark.parametrize(
    ("factor", "is_persistent", "is_accepted"),
    [(1.05, False, True), (1.05, True, False), (1.01, True, False), (1.25, False, False)],
)
def test_check_accepts_a_large_tie_only_if_it_vanishes_at_a_neighbor(
    create_layer_learner, monkeypatch, factor, is_persistent, is_accepted
):
    train_interleaved, factors = torch_reference._train_interleaved, [factor]

    def train_with_error(model, steps):
        results = train_interleaved(model, steps)
        if model.division.uses_kernels and factors:
            scale = factor if is_persistent else factors.pop()
            for outputs in results:
                outputs["the gradient of 4.weight"] *= scale
        return results

    monkeypatch.setattr(torch_reference, "TIE_DISTANCE", 0.3)  # Tie errors reach their limits.
    monkeypatch.setattr(torch_reference, "_train_interleaved", train_with_error)
    assert create_layer_learner("Tanh()").setup.model.division.uses_kernels == is_accepted


@pytest.mark.parametrize(("error", "is_accepted"), [(0, True), (1e-3, False)])
def test_check_measures_the_noise_of_a_bias_before_batch_norm(
    create_layer_learner, monkeypatch, error, is_accepted
):
    train_interleaved = torch_reference._train_interleaved

    def train_with_error(model, steps):
        results = train_interleaved(model, steps)
        for outputs in results if model.division.uses_kernels else ():
            outputs["the gradient of 1.0.bias"] += error
        return results

    monkeypatch.setattr(torch_reference, "GRADIENT_TOLERANCE", 0)  # as if the clips were large
    monkeypatch.setattr(torch_reference, "_train_interleaved", train_with_error)
    learner = create_layer_learner("Conv2d(2, 2, 1), BatchNorm2d(2)")
    assert learner.setup.model.division.uses_kernels == is_accepted


@pytest.mark.parametrize("cut", [1, 2])
def test_checks_leave_the_initial_statistics(create_model_learner, cut):
    layers = "Custom(lambda _, x: x.tanh()), BatchNorm2d(2, momentum=None), BatchNorm2d(2)"
    expression = f"Sequential({layers}, Flatten(), Linear(240, 5))"
    tensors = parse_tensors(create_model_learner(expression, {"model.cut": cut}).initial_version)
    for prefix in "12":
        assert tensors[f"{prefix}.running_mean"].tolist() == [0, 0]
        assert tensors[f"{prefix}.running_var"].tolist() == [1, 1]


@pytest.mark.parametrize("layer", ["Dropping(), False", "Dropout(0.001), True"])
def test_layer_with_a_fixed_mode(create_model_learner, train_version, layer):
    learner = create_model_learner(f"create_fixed_mode({layer})")
    model, images = learner.setup.model, learner.dataset.train_images
    tensors = parse_tensors(learner.initial_version)
    activations = model.front.evaluate(images.transpose(0, 2, 3, 1).copy(), tensors)
    trained = model.back.forward(activations.copy(), tensors, 0)[0]
    np.testing.assert_allclose(model.back.evaluate(activations, tensors), trained, atol=1e-6)


def test_cache_of_constants_has_the_initial_weights(create_layer_learner, tmp_path):
    layer = "Custom(cache_constant, cache=None, scale=torch.ones(1))"
    tensors = parse_tensors(create_layer_learner(layer).initial_version)
    version = format_tensors(tensors | {"1.0.scale": np.full(1, -3, np.float32)})
    (path := tmp_path / "weights.safetensors").write_bytes(version)
    learner = create_layer_learner(
        layer,
        overrides={"model.initial_weights_path": str(path), "model.match_initial_weights": False},
    )
    assert learner.evaluate(version).loss == pytest.approx(compute_loss(learner, version), 1e-5)


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize("layer", ["CachedInEvaluation(2, 2, 1)", "MergedAdapter()"])
def test_evaluation_mode_starts_on_the_evaluated_version(
    create_layer_learner, train_version, layer, cut
):
    learner = create_layer_learner(layer, cut, {"training.learning_rate": 0.3})
    version = train_version(learner, [0])[0]
    for _ in range(2):
        learner.evaluate(learner.initial_version)
        assert learner.evaluate(version).loss == pytest.approx(compute_loss(learner, version), 1e-5)
    assert train_version(learner, [0])[0] == version


def test_each_split_starts_from_the_version(create_layer_learner):
    learner = create_layer_learner("create_observer()")
    dataset, version = learner.dataset, learner.initial_version
    object.__setattr__(dataset, "validation", (dataset.test_images, dataset.test_labels))
    dataset.test_images.flags.writeable = True
    dataset.test_images[-1] *= 20

    def map_in_reverse(function, batches):
        return list(map(function, batches[::-1]))[::-1]

    for evaluation in (learner.evaluate(version), learner.evaluate(version, map_in_reverse)):
        assert evaluation.loss == pytest.approx(compute_loss(learner, version), 1e-5)
        assert evaluation.validation.loss == evaluation.loss


@pytest.mark.parametrize("name", ["transient", "time_s"])
def test_float64_constants_keep_their_precision(create_layer_learner, train_version, name):
    learner = create_layer_learner(f"Custom(modulate, {name}=create_times())")
    version = train_version(learner, [0])[0]
    assert_same_state(version, train_in_pytorch(learner, [0]))
    assert learner.evaluate(version).loss == pytest.approx(compute_loss(learner, version), 1e-5)
    central = parse_tensors(next(train_centrally(learner, 1, 0)))
    if name == "time_s":
        np.testing.assert_array_equal(central["1.0.time_s"], 60 + 0.0123457 * np.arange(10))


def test_changing_buffer_that_needs_float64_is_refused(create_layer_learner):
    with pytest.raises(InputError, match=r"1\.0\.time_s.* float32"):
        create_layer_learner("Custom(advance_time, time_s=create_times())")


@pytest.mark.parametrize(
    "layers",
    [
        "conv().double(), BatchNorm2d(2).double()",
        "Custom(lambda self, x: x * self.gain, gain=torch.rand(10, dtype=torch.float64))",
        "Custom(lambda self, x: (x * self.gain).float(), gain=Parameter(torch.rand(10).double()))",
        "Custom(lambda self, x: update_in_place(self, x).float(), mean=torch.ones(1).double())",
    ],
)
def test_float64_tensors_that_need_no_precision_train(create_layer_learner, train_version, layers):
    learner = create_layer_learner(layers)
    model = load_model(learner, learner.initial_version).float()
    expected = train_with_optimizer(learner, model, torch.optim.SGD)
    assert_same_state(train_version(learner, [0])[0], expected)


def test_new_observer_trains(create_layer_learner, train_version):
    tensors = parse_tensors(train_version(create_layer_learner("FakeQuantize()"))[0])
    assert np.isfinite(tensors["1.0.activation_post_process.min_val"])


def test_constant_nan_buffer_is_no_defect(create_layer_learner, train_version):
    learner = create_layer_learner("Custom(lambda _, x: x, threshold=torch.tensor(torch.nan))")
    assert train_version(learner)[1].defect is None


def train_with_optimizer(learner, model, optimizer_type, **options):
    """Return the state after the steps of sensor 0."""
    training, dataset = learner.scenario.training, learner.dataset
    optimizer = optimizer_type(model.parameters(), lr=training.learning_rate, **options)
    sampler = BatchSampler(learner.partition.get_clip_indices(0), 0)
    for _ in range(training.steps_per_round):
        batch = sampler.draw_batch(training.batch_size)
        optimizer.zero_grad()
        logits = model(torch.tensor(dataset.train_images[batch]))
        functional.cross_entropy(logits, torch.tensor(dataset.train_labels[batch])).backward()
        optimizer.step()
    return {name: value.numpy() for name, value in model.state_dict().items()}


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize("optimizer", ["sgd", "adam"])
@pytest.mark.parametrize(
    "layer",
    [
        "Auxiliary()",
        "Custom(alternate, count=torch.zeros(()), parts=ModuleList([conv(), conv()]))",
        "Custom(lambda _, x: x.detach())",
    ],
)
def test_parameter_without_a_gradient_takes_no_step(
    create_layer_learner, train_version, layer, optimizer, cut
):
    options = {"weight_decay": 0.1} | ({"momentum": 0.9} if optimizer == "sgd" else {})
    settings = options | {"optimizer": optimizer, "learning_rate": 0.01, "steps_per_round": 4}
    learner = create_layer_learner(layer, cut, {f"training.{k}": v for k, v in settings.items()})
    optimizer_type = torch.optim.SGD if optimizer == "sgd" else torch.optim.Adam
    model = load_model(learner, learner.initial_version)
    expected = train_with_optimizer(learner, model, optimizer_type, **options)
    assert_same_state(train_version(learner, [0])[0], expected)


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    ("layer", "name"),
    [
        ("gate(anneal, temperature=1.0)", "temperature"),
        ("gate(anneal_item, state={'temperature': [1.0]})", "state"),
        ("gate(anneal_item, state={'temperature': np.ones(1)})", "state"),
        ("gate(anneal_globally)", "TEMPERATURE"),
        ("gate(lambda self, x: anneal(self.slots, x), slots=Schedule())", "slots"),
        ("torch.jit.script(Scheduled())", "factor"),
        ("gate(anneal_gradient, factor=1.0)", "factor"),
        (
            "gate(lambda self, x: x * self.transient.mul_(0.5), transient=torch.ones(1))",
            "transient",
        ),
        ("gate(lambda self, x: x * self.rng.random(), rng=np.random.default_rng(0))", "rng"),
        ("gate(lambda self, x: x * next(self.calls), calls=itertools.count(1))", "calls"),
        ("Custom(keep_previous, previous=0.0, count=torch.zeros(()))", "previous"),
    ],
)
def test_late_state_ends_the_job_with_its_name(
    create_layer_learner, train_version, layer, name, cut
):
    learner = create_layer_learner(layer, cut, {"training.steps_per_round": 24})
    with pytest.raises(JobError, match=rf"{name}.* not in the state_dict"):
        train_version(learner)


@pytest.mark.parametrize("cut", [1, 2])
def test_late_unseeded_generator_ends_the_job(create_layer_learner, train_version, cut):
    layer = "gate(lambda _, x: x * np.random.default_rng().random())"
    learner = create_layer_learner(layer, cut, {"training.steps_per_round": 37})
    with pytest.raises(JobError, match=r"1\.0 \(Custom\) gave two results"):
        train_version(learner)


@pytest.mark.parametrize("is_outer", [False, True])
def test_late_state_of_another_module_ends_the_job(create_model_learner, train_version, is_outer):
    settings = {"model.cut": 2, "training.steps_per_round": 24}
    learner = create_model_learner(f"create_remote_schedule({is_outer})", settings)
    with pytest.raises(JobError, match=r"negative_slope.* not in the state_dict"):
        train_version(learner)


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    "layer",
    [
        "gate(cache_window, windows={})",
        "gate(keep_mask)",
        "Custom(keep_noise)",
        "import_sympy() or gate(lambda _, x: x * float(sympy.sqrt(2 * len(x))))",
    ],
)
def test_late_cache_is_accepted(create_layer_learner, train_version, layer, cut):
    settings = {"training.steps_per_round": 24, "training.learning_rate": 0.01}
    learner = create_layer_learner(layer, cut, settings)
    version = train_version(learner, [0])[0]
    assert_same_state(version, train_in_pytorch(learner, [0]))
    assert train_version(learner, [0])[0] == version


@pytest.mark.parametrize(
    ("layer", "expected"),
    [
        (
            "Custom(lambda self, x: functional.conv2d(x, self.body.weight, padding=1), body=conv())",
            3 * 2 * 240 * 18,
        ),
        ("ConvTranspose2d(2, 2, 3, padding=1)", 3 * 2 * 240 * 18),
        ("Custom(lambda self, x: self.bands @ x, bands=torch.rand(12, 12))", 2 * 2 * 240 * 12),
        (
            "Custom(lambda _, x: functional.scaled_dot_product_attention(x, x, x))",
            3 * 2 * (2 * 2 * 12 * 12 * 10),
        ),
        (
            "Flatten(1, 2), TransformerEncoderLayer(10, 2, 8, 0.0, batch_first=True)",
            3 * 2 * (24 * (4 * 10 * 10 + 2 * 10 * 8) + 2 * 24 * 24 * 10),
        ),
        (  # The first step's hidden state needs no gradient.
            "Custom(lambda self, x: self.body(x.flatten(1, 2))[0], body=LSTM(10, 10, batch_first=True))",
            2 * 400 * (3 * 2 * 24 - 1),
        ),
    ],
)
def test_every_matrix_product_has_flops(create_layer_learner, layer, expected):
    first_layer_flops = 2 * 2 * 240 * 18
    actual = create_layer_learner(layer).setup.model.flop_counts[0].product_count
    assert actual == first_layer_flops + expected


def test_activation_codec_gets_the_axes_of_pytorch(create_learner, write_factory):
    codec = write_factory(
        """
        import math
        import numpy as np

        class create:
            def count_bytes(self, shape):
                return 4 * math.prod(shape)
            def encode_tensor(self, tensor):
                return tensor.tobytes()
            def decode_tensor(self, data, shape):
                return np.frombuffer(data, np.float32).reshape(shape)
        """
    )
    messages = []
    for cut in (2, 3):  # before and after Flatten
        learner = create_learner({"model.cut": cut, "training.activation_codec_factory": codec})
        back = learner.start_back(learner.initial_version, 0)
        activations, labels = learner.start_front(back.invitation, 0, 0).forward()
        messages.append((bytes(activations), bytes(back.step([(0, activations, labels)])[0])))
    assert messages[0] == messages[1]
