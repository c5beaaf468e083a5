"""Whatever a module carries, it trains as it does in PyTorch, or is refused by name."""

from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.torch
import torch
from tests.user_code.factory_loading import load_factory
from torch import nn
from torch.nn import functional

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.learning.executor.program import INPUT_GRADIENT
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.models import torch_reference, torch_stage
from orbitsplit.learning.training.sampler import BatchSampler

DEFINITIONS = """
import array, collections, itertools, random, types
import numpy as np
from torch.nn.utils import parametrizations, parametrize, prune
from torch.utils.checkpoint import checkpoint

def modify(module, *functions):
    for function in functions:
        function(module)
    return module

def clip(gradient):
    return gradient.clamp(-0.003, 0.003)

def clip_in_place(parameter):
    parameter.grad.clamp_(-0.003, 0.003)

class Custom(Module):
    '''Calls function(self, inputs). Keywords are attributes, or buffers if they are tensors.'''
    def __init__(self, function, **attributes):
        super().__init__()
        self.function = function
        for name, value in attributes.items():
            if type(value) is torch.Tensor:
                self.register_buffer(name, value, persistent=name != "transient")
            else:
                setattr(self, name, value)
    def forward(self, inputs):
        return self.function(self, inputs)

def conv():
    return Conv2d(2, 2, 3, padding=1)

def checkpointed(is_reentrant, *layers):
    run = lambda self, x: checkpoint(self.body, x, use_reentrant=is_reentrant)
    return Custom(run, body=Sequential(conv(), *layers, Tanh(), conv()))

class Doubled(Conv2d):
    def forward(self, inputs):
        return 2 * super().forward(inputs)

class MaxNorm(Conv2d):
    def forward(self, inputs):
        self.weight.data = torch.renorm(self.weight.data, 2, 0, 0.3)
        return super().forward(inputs)

class ClampedInPlace(Conv2d):
    def forward(self, inputs):
        with torch.no_grad():
            self.weight.clamp_(-0.1, 0.1)
        return super().forward(inputs)

class FrozenStatistics(BatchNorm2d):
    def train(self, mode=True):
        return super().train(False)

class ClipGradient(torch.autograd.Function):
    forward = staticmethod(lambda context, inputs: inputs.clone())
    backward = staticmethod(lambda context, gradient: clip(gradient))

def update_in_place(self, x):
    return x * self.mean.add_(0.1 * x.detach().mean())

def replace_buffer(self, x):
    self.mean = self.mean + 0.1 * x.detach().mean()
    return x * self.mean

def initialize_from_data(self, x):
    if not self.is_ready:
        self.scale.data.copy_(1 / (0.1 + x.abs().mean()))
        self.is_ready.fill_(True)
    return x * self.scale

def keep_mask(self, x):
    self.mask = x.detach() > 0
    output = x * 1
    if output.requires_grad:
        output.register_hook(lambda gradient: gradient * self.mask)
    return output

def count_calls(self, x):
    self.call_count += 1
    return x * (self.call_count < 1000)

def add_previous(self, x):
    previous, self.previous = self.previous, float(x.detach().abs().mean())
    return x + previous

def create_skip():
    saved = {}
    first = modify(conv(), lambda m: m.register_forward_hook(lambda _, i, o: saved.update(o=o)))
    return first, Custom(lambda _, x: x + saved["o"])

def create_alias():
    first = conv()
    return first, Custom(lambda _, x: functional.conv2d(x, first.weight, padding=1))

def create_shared_memory():
    first, second = conv(), conv()
    second.weight.data = first.weight.data
    return first, second

CALL_COUNT = 0

def count_globally(self, x):
    global CALL_COUNT
    CALL_COUNT += 1
    return x

class ClassCounter(Module):
    call_count = 0
    def forward(self, inputs):
        type(self).call_count += 1
        return inputs

class Slotted:
    __slots__ = ("count",)

def cache_in_evaluation(self, x):
    if self.training:
        return x * self.gain
    self.cache = self.gain.clone() if self.cache is None else self.cache
    return x + 1e-6 * self.cache

def keep_first_mean(self, x):
    self.mean = float(x.detach().mean()) if self.mean is None else self.mean
    return x + 1e-6 * self.mean

def freeze_later(self, x, step_count=5):
    if self.count.add_(self.training) > step_count:
        self.body.requires_grad_(False)
    return self.body(x)

def create_closure_counter():
    calls = []
    return Custom(lambda _, x: calls.append(0) or x * len(calls))
"""
# Each keeps the shape. A convolution is followed by layers that would complete a native kernel.
SUPPORTED_LAYERS = {
    "checkpoint": "checkpointed(False)",
    "reentrant_checkpoint": "checkpointed(True)",
    "checkpointed_batch_norm": "checkpointed(False, BatchNorm2d(2))",
    "forward_hook": "modify(conv(), lambda m: m.register_forward_hook(lambda _, i, o: 2 * o))",
    "pre_hook": "modify(conv(), lambda m: m.register_forward_pre_hook(lambda _, i: i[0] * 2))",
    "backward_hook": "modify(conv(), lambda m: m.register_full_backward_hook(lambda _, i, o: (clip(i[0]),)))",
    "backward_pre_hook": "modify(conv(), lambda m: m.register_full_backward_pre_hook(lambda _, o: (clip(o[0]),)))",
    "gradient_hook": "modify(conv(), lambda m: m.weight.register_hook(clip))",
    "accumulation_hook": "modify(conv(), lambda m: m.bias.register_post_accumulate_grad_hook(clip_in_place))",
    "custom_function": "Custom(lambda _, x: ClipGradient.apply(x))",
    "strides": "Custom(lambda _, x: x.as_strided(x.shape, (240, 120, 10, 1)))",
    "subclass": "Doubled(2, 2, 3, padding=1)",
    "instance_forward": "modify(conv(), lambda m: setattr(m, 'forward', lambda x: -Conv2d.forward(m, x)))",
    "instance_method": "modify(conv(), lambda m: setattr(m, '_conv_forward', lambda x, w, b: functional.conv2d(x, -w, b, padding=1)))",
    "sequential_forward": "modify(Sequential(conv()), lambda m: setattr(m, 'forward', lambda x: x + m[0](x)))",
    "parametrization": "modify(conv(), lambda m: parametrize.register_parametrization(m, 'weight', Tanh()))",
    "spectral_norm": "parametrizations.spectral_norm(conv())",
    "hooked_spectral_norm": "utils.spectral_norm(conv())",
    "pruning": "prune.l1_unstructured(conv(), 'weight', 0.5)",
    "replaced_weight": "MaxNorm(2, 2, 3, padding=1)",
    "clamped_weight": "ClampedInPlace(2, 2, 3, padding=1)",
    "frozen_weight": "modify(conv(), lambda m: m.weight.requires_grad_(False))",
    "frozen_statistics": "FrozenStatistics(2)",
    "tied": "(tied := conv()), Tanh(), tied",
    "buffer_in_place": "Custom(update_in_place, mean=torch.ones(1))",
    "replaced_buffer": "Custom(replace_buffer, mean=torch.ones(1))",
    "data_initialization": "Custom(initialize_from_data, is_ready=torch.tensor(False), scale=Parameter(torch.ones(1)))",
    "attribute_for_backward": "Custom(keep_mask)",
    "skip_by_hook": "(skip := create_skip())[0], Tanh(), skip[1]",
    "unregistered_alias": "(alias := create_alias())[0], Tanh(), alias[1]",
}
MUTABLE_STATES = [  # an initial value, and an expression that changes it
    ("collections.deque(maxlen=32)", "self.state.append(1)"),
    ("set()", "self.state.add(len(self.state))"),
    ("bytearray()", "self.state.append(1)"),
    ("array.array('d')", "self.state.append(1)"),
    ("itertools.count()", "next(self.state)"),
    ("iter(range(10**6))", "next(self.state)"),
    ("(index for index in range(10**6))", "next(self.state)"),
    ("Slotted()", "setattr(self.state, 'count', getattr(self.state, 'count', 0) + 1)"),
    ("[[[[[[[]]]]]]]", "self.state[0][0][0][0][0][0].append(1)"),
    ("random.Random(0)", "self.state.random()"),
    ("torch.Generator()", "torch.rand(1, generator=self.state)"),
    ("np.random.RandomState(0)", "self.state.rand()"),
]
RANDOM_LAYERS = {
    "dropout": "Dropout()",
    "checkpointed_dropout": "checkpointed(False, Dropout())",
    "python": "Custom(lambda _, x: x * random.random())",
    "numpy": "Custom(lambda _, x: x * np.random.rand())",
    "gradient_noise": "modify(conv(), lambda m: m.weight.register_hook(lambda g: g + torch.randn_like(g)))",
}


@pytest.fixture
def create_user_learner(create_learner, write_model):
    def create_with_layers(layers, cut, overrides=None):
        expression = f"Sequential(conv(), Sequential({layers}, ReLU(), MaxPool2d(2)), Flatten(), Linear(60, 5))"
        settings = {"model.factory": write_model(expression, DEFINITIONS), "model.cut": cut}
        return create_learner(settings | (overrides or {}))

    return create_with_layers


def train_in_pytorch(learner, sensors):
    """Return the state after SGD on the concatenated batches of `sensors`."""
    training, dataset = learner.scenario.training, learner.dataset
    torch.manual_seed(learner.scenario.seed)
    model = load_factory(learner.scenario.model.factory)(dataset.input_shape, 5).train()
    optimizer = torch.optim.SGD(model.parameters(), lr=training.learning_rate)
    samplers = [BatchSampler(learner.partition.get_clip_indices(index), index) for index in sensors]
    for _ in range(training.steps_per_round):
        batch = np.concatenate([sampler.draw_batch(training.batch_size) for sampler in samplers])
        optimizer.zero_grad()
        logits = model(torch.tensor(dataset.train_images[batch]))
        functional.cross_entropy(logits, torch.tensor(dataset.train_labels[batch])).backward()
        optimizer.step()
    return {name: value.numpy().astype(float) for name, value in model.state_dict().items()}


def assert_same_state(version, expected):
    for name, value in parse_tensors(version).items():
        np.testing.assert_allclose(value, expected[name], atol=2e-5, err_msg=name)


@pytest.mark.parametrize("name", SUPPORTED_LAYERS)
def test_interleaved_fronts_equal_separate_models(create_user_learner, train_version, name):
    learner = create_user_learner(SUPPORTED_LAYERS[name], 2, {"training.scheme": "splitfed_v1"})
    first, second = (train_in_pytorch(learner, [sensor]) for sensor in (0, 1))
    expected = {key: (first[key] + second[key]) / 2 for key in first}
    assert_same_state(train_version(learner, [0, 1])[0], expected)


@pytest.mark.parametrize("name", SUPPORTED_LAYERS)
def test_back_steps_on_the_mean_loss_of_all_sensors(create_user_learner, train_version, name):
    learner = create_user_learner(SUPPORTED_LAYERS[name], 1, {"training.steps_per_round": 1})
    assert_same_state(train_version(learner)[0], train_in_pytorch(learner, [0, 1, 2]))


@pytest.mark.parametrize("name", RANDOM_LAYERS)
def test_random_layers_do_not_depend_on_other_sensors(create_user_learner, name):
    learner = create_user_learner(RANDOM_LAYERS[name], 2, {"training.scheme": "splitfed_v1"})

    def train_fronts(seeds):
        backs = [learner.start_back(learner.initial_version, 0) for _ in seeds]
        fronts = [learner.start_front(backs[0].front, 0, seed) for seed in seeds]
        for _ in range(2):
            batches = [(0, *front.forward()) for front in fronts]
            for front, back, batch in zip(fronts, backs, batches, strict=True):
                front.backward(back.step([batch])[0])
        return [front.get_weights() for front in fronts]

    assert train_fronts([1, 2]) == train_fronts([1]) + train_fronts([2])


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    ("layers", "message"),
    [
        ("Custom(count_calls, call_count=0)", r"'call_count' of layer 1.0 \(Custom\)"),
        (
            "Custom(lambda self, x: x * self.transient.add_(1e-6), transient=torch.ones(1))",
            "'transient' of layer 1.0",
        ),
        (
            "Custom(lambda self, x: x * self.rng.random(), rng=np.random.default_rng(0))",
            "'rng' of layer 1.0",
        ),
        ("Custom(add_previous, previous=0.0)", r"does not train as.*layer 1.0 \(Custom\)"),
        ("create_closure_counter()", r"'function' of layer 1.0 \(Custom\)"),
        *(
            (f"Custom(lambda self, x: ({update}, x)[1], state={state})", "'state' of layer 1.0")
            for state, update in MUTABLE_STATES
        ),
        ("Custom(count_globally)", "'function' of layer 1.0"),
        ("ClassCounter()", r"class attribute or global variable of layer 1.0 \(ClassCounter\)"),
        (
            "Custom(cache_in_evaluation, cache=None, gain=Parameter(torch.ones(1)))",
            "'cache' of layer 1.0",
        ),
        ("Custom(keep_first_mean, mean=None)", "'mean' of layer 1.0"),
        (
            "Custom(freeze_later, count=torch.zeros(()), body=conv())",
            "requires_grad of 1.0.body.weight",
        ),
        ("*create_shared_memory()", "1.0.weight and 1.1.weight are separate tensors that share"),
        (
            "modify(conv(), lambda m: m.register_state_dict_post_hook("
            "lambda _, state, prefix, metadata: state.__delitem__(prefix + 'bias')))",
            "state_dict entry '1.0.bias'",
        ),
    ],
)
def test_state_outside_the_state_dict_is_refused(
    create_user_learner, monkeypatch, layers, message, cut
):
    # A job's check has one thread, but an earlier test may have left one in this process.
    monkeypatch.setattr(torch_reference, "threading", SimpleNamespace(active_count=lambda: 1))
    with pytest.raises(InputError, match=message):
        create_user_learner(layers, cut)


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("Sequential(*create_skip(), Flatten(), Linear(240, 5))", "model.cut = 1 does not train"),
        ("Sequential(*create_alias(), Flatten(), Linear(240, 5))", "model.cut = 1 does not train"),
        (
            "modify(Sequential(Flatten(), Linear(240, 5)), lambda m: setattr(m, 'forward', abs))",
            "model.cut = 1 is invalid: forward calls it 0 times",
        ),
        (
            "Sequential(Flatten(), Linear(240, 5), Custom(lambda _, x: x.detach()))",
            "no parameter of the model receives a gradient",
        ),
    ],
)
def test_model_that_cannot_be_cut_is_refused(create_learner, write_model, expression, message):
    with pytest.raises(InputError, match=message):
        create_learner({"model.factory": write_model(expression, DEFINITIONS), "model.cut": 1})


def test_global_hook_is_refused(create_user_learner):
    with (
        nn.modules.module.register_module_forward_hook(lambda *_: None),
        pytest.raises(InputError, match="global module hook"),
    ):
        create_user_learner("Tanh()", 1)


def test_patched_class_is_recorded_with_its_patch(create_user_learner, train_version, monkeypatch):
    monkeypatch.setattr(nn.ReLU, "forward", lambda _, inputs: inputs.abs())
    learner = create_user_learner("conv()", 2)
    assert learner.describe_model()["front_stages"] == ["tiled"]
    assert_same_state(train_version(learner, [0])[0], train_in_pytorch(learner, [0]))


def test_comparison_finds_a_backward_pass_on_other_weights(create_user_learner, monkeypatch):
    backward = torch_stage.TorchStage.backward

    def run_backward_without_binding(stage, *arguments):
        with monkeypatch.context() as patch:
            patch.setattr(stage, "_bind_tensors", lambda *_, **__: None)
            patch.setattr(stage, "_store_tensors", lambda *_: None)
            stage.model.train().zero_grad()
            return backward(stage, *arguments)

    monkeypatch.setattr(torch_stage.TorchStage, "backward", run_backward_without_binding)
    create_user_learner("conv()", 2)
    with pytest.raises(InputError, match=r"the gradient of 1\.0\.body\.\S+ differs"):
        create_user_learner("checkpointed(False)", 2)


def test_checkpointing_changes_no_digest_on_any_placement(
    write_factory, repository_directory, tmp_path
):
    factory = write_factory(
        """
        from torch import nn
        from torch.utils.checkpoint import checkpoint

        class Conv2d(nn.Conv2d):
            def forward(self, inputs):
                inputs.sum().item()  # Both variants then run in PyTorch.
                return super().forward(inputs)

        class Block(nn.Sequential):
            def forward(self, inputs):
                run = super().forward
                return checkpoint(run, inputs, use_reentrant=False) if self.recomputes else run(inputs)

        def create(shape, class_count, recomputes=True):
            block = Block(Conv2d(1, 4, 3), nn.Tanh(), Conv2d(4, 4, 3))
            block.recomputes = recomputes
            return nn.Sequential(block, nn.ReLU(), nn.Flatten(), nn.Linear(256, class_count))

        def create_plain(shape, class_count):
            return create(shape, class_count, False)
        """
    )
    digests = set()
    for index, (suffix, process_limit) in enumerate([("_plain", 1), ("", 1), ("", 4)]):
        scenario = orbitsplit.load_scenario(
            repository_directory / "tests/scenarios/tiny.toml",
            {"model.factory": factory + suffix, "stop.max_versions": 2},
        )
        directory = tmp_path / f"run-{index}"
        orbitsplit.run_job(scenario, directory, process_limit=process_limit, report=False)
        digests.add(orbitsplit.load_run(directory).summary["final_digest"])
    assert len(digests) == 1


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float64])
def test_initial_weights_of_another_precision_are_converted(create_learner, tmp_path, dtype):
    state = safetensors.torch.load(create_learner().initial_version)
    state = {name: value.to(dtype) for name, value in state.items()}
    path = tmp_path / "weights.safetensors"
    safetensors.torch.save_file(state, path)
    learner = create_learner(
        {"model.initial_weights_path": str(path), "model.match_initial_weights": False}
    )
    for name, value in parse_tensors(learner.initial_version).items():
        np.testing.assert_array_equal(value, state[name].float().numpy(), strict=True)


def test_8_bit_initial_weights_are_refused(create_learner, tmp_path):
    path = tmp_path / "weights.safetensors"
    safetensors.torch.save_file({"0.0.bias": torch.ones(4).to(torch.float8_e4m3fn)}, path)
    with pytest.raises(InputError, match=r"'0\.0\.bias' has type F8_E4M3, expected one of F64"):
        create_learner(
            {"model.initial_weights_path": str(path), "model.match_initial_weights": False}
        )


def test_a_frozen_parameter_that_changes_at_a_later_step_ends_the_job(
    create_learner, train_version, write_model
):
    definitions = """
    class Decaying(Linear):
        def __init__(self):
            super().__init__(240, 6)
            self.requires_grad_(False).register_buffer("count", torch.zeros(()))
        def forward(self, inputs):
            self.count += 1
            if self.count > 2:
                self.weight.data.mul_(0.5)
            return super().forward(inputs)
    """
    settings = {
        "model.factory": write_model("Sequential(Flatten(), Decaying(), Linear(6, 5))", definitions)
    }
    with pytest.raises(orbitsplit.JobError, match=r"modified its frozen parameter 1\.weight"):
        train_version(create_learner(settings))
    learner = create_learner(settings | {"model.omit_frozen_parameters": False})
    initial, trained = map(parse_tensors, (learner.initial_version, train_version(learner)[0]))
    np.testing.assert_allclose(trained["1.weight"], initial["1.weight"] / 2, atol=1e-6)


def test_requires_grad_that_changes_at_a_later_step_ends_the_job(
    create_user_learner, train_version
):
    layer = "Custom(lambda self, x: freeze_later(self, x, 20), count=torch.zeros(()), body=conv())"
    learner = create_user_learner(layer, 1, {"training.steps_per_round": 30})
    with pytest.raises(orbitsplit.JobError, match=r"changed requires_grad of 1\.0\.body\.weight"):
        train_version(learner)


def test_lazy_layers_and_meta_tensors_are_no_state(create_user_learner, train_version):
    layer = (
        "Custom(lambda self, x: self.body(x), body=LazyConv2d(2, 1),"
        " templates=[torch.zeros(1, device='meta')])"
    )
    learner = create_user_learner(layer, 1)
    initial, trained = map(parse_tensors, (learner.initial_version, train_version(learner)[0]))
    assert (initial["1.0.body.weight"] != trained["1.0.body.weight"]).any()


def test_tied_weights_load_from_a_file_of_save_model(create_user_learner, tmp_path):
    layers, path = SUPPORTED_LAYERS["tied"], tmp_path / "weights.safetensors"
    model = load_factory(create_user_learner(layers, 1).scenario.model.factory)((2, 12, 10), 5)
    safetensors.torch.save_model(model, path)
    settings = {"model.initial_weights_path": str(path), "model.match_initial_weights": False}
    assert_same_state(create_user_learner(layers, 1, settings).initial_version, model.state_dict())
    state = {name: torch.rand_like(value) for name, value in model.state_dict().items()}
    safetensors.torch.save_file(state, path)
    with pytest.raises(InputError, match=r"'1\.0\.weight' and '1\.2\.weight' differ"):
        create_user_learner(layers, 1, settings)


def test_frozen_layers_take_no_backward_pass(
    create_learner, train_version, write_model, monkeypatch
):
    layers = "Conv2d(2, 3, 3), Tanh(), Conv2d(3, 2, 3), Flatten()"
    factory = write_model(f"Sequential(*Sequential({layers}).requires_grad_(False), Linear(96, 5))")
    learner = create_learner({"model.factory": factory})
    front, back = learner.setup.model.front.stages[0], learner.setup.model.back.stages[0]
    monkeypatch.setattr(front, "backward", None)
    plan = back.get_plan(learner.batch_size, True)
    assert {region.name for region in plan.gradient_regions} == {"4.weight", "4.bias"}
    assert INPUT_GRADIENT not in plan.program.value_counts
    version, update = train_version(learner)
    assert len(update.payload) == 4 * 97 * 5
    assert parse_tensors(version)["4.bias"].tobytes() not in learner.initial_version
