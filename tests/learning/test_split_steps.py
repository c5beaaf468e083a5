"""Split training against unsplit training with `torch.optim`."""

import copy
import functools
import pickle

import numpy as np
import pytest
import safetensors.numpy
import torch
from tests.user_code.factory_loading import load_factory
from torch.nn import functional

from orbitsplit.learning import kernels
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.merge.checksums import compute_checksums
from orbitsplit.learning.models.architecture import list_children
from orbitsplit.learning.models.torch_model import create_builtin_module
from orbitsplit.learning.training import fused
from orbitsplit.learning.training.rounds import BufferLayout, RelayRound, SensorRounds
from orbitsplit.learning.training.sampler import BatchSampler

OPTIMIZERS = {
    "sgd": {},
    "momentum": {"training.momentum": 0.9, "training.weight_decay": 0.01},
    "proximal": {"training.proximal_coefficient": 2.0},
    "adam": {"training.optimizer": "adam", "training.learning_rate": 0.003},
}


def load_reference(learner):
    settings, dataset = learner.scenario.model, learner.dataset
    tensors = parse_tensors(learner.initial_version)
    if settings.factory is None:
        return create_builtin_module(list_children(settings, dataset.input_shape, 5), tensors)
    tensors |= learner.version_format.view_frozen_tensors()
    model = load_factory(settings.factory)(dataset.input_shape, 5)
    model.load_state_dict({name: torch.from_numpy(value) for name, value in tensors.items()})
    return model


def draw_batches(learner, sensor):
    training, dataset = learner.scenario.training, learner.dataset
    sampler = BatchSampler(learner.partition.get_clip_indices(sensor), sensor)
    batches = [sampler.draw_batch(training.batch_size) for _ in range(training.steps_per_round)]
    return [
        (torch.tensor(dataset.train_images[batch]), torch.tensor(dataset.train_labels[batch]))
        for batch in batches
    ]


def train_unsplit(learner, batches):
    training, model = learner.scenario.training, load_reference(learner)
    strategy = learner.scenario.strategy
    base = copy.deepcopy(model).requires_grad_(False)
    options = {"lr": training.learning_rate, "weight_decay": training.weight_decay}
    if training.optimizer == "adam":
        optimizer = torch.optim.Adam(model.parameters(), **options)
    else:
        optimizer = torch.optim.SGD(model.parameters(), momentum=training.momentum, **options)
    for images, labels in batches:
        optimizer.zero_grad()
        offsets = torch.log(
            torch.bincount(labels, minlength=5) / len(labels) + strategy.logit_smoothing / 5
        )
        logits = model(images) + strategy.logit_adjustment * offsets
        pairs = zip(model.parameters(), base.parameters(), strict=True)
        distance = sum((value - base_value).square().sum() for value, base_value in pairs)
        loss = functional.cross_entropy(logits, labels)
        (loss + training.proximal_coefficient / 2 * distance).backward()
        optimizer.step()
    return model.state_dict()


def assert_same_weights(version_file, expected, tolerance=2e-5):
    tensors = parse_tensors(version_file)
    assert tensors.keys() == expected.keys()
    for name, value in tensors.items():
        assert value.dtype == expected[name].numpy().dtype
        np.testing.assert_allclose(value, expected[name].numpy(), atol=tolerance, err_msg=name)


@pytest.fixture(params=["native", "pytorch"])
def backend(request, monkeypatch):
    if request.param == "pytorch":
        monkeypatch.setattr(kernels, "is_available", lambda: False)
    elif not kernels.is_available():
        pytest.skip("the native kernels were not compiled")
    return request.param


@pytest.mark.parametrize("optimizer", OPTIMIZERS)
@pytest.mark.parametrize("cut", range(1, 6))
def test_split_steps_equal_unsplit_steps(create_learner, train_version, backend, cut, optimizer):
    learner = create_learner({"model.cut": cut} | OPTIMIZERS[optimizer])
    version, _ = train_version(learner, [1])
    assert version != learner.initial_version
    assert_same_weights(version, train_unsplit(learner, draw_batches(learner, 1)))
    assert learner.describe_model()["kernel"].startswith("pytorch") == (backend == "pytorch")


@pytest.mark.parametrize("cut", [1, 2])
def test_model_without_convolutions(create_learner, train_version, backend, cut):
    learner = create_learner({"model.conv_channels": [], "model.cut": cut})
    version, _ = train_version(learner, [1])
    assert_same_weights(version, train_unsplit(learner, draw_batches(learner, 1)))


@pytest.mark.parametrize("optimizer", ["sgd", "adam"])
@pytest.mark.parametrize("cut", range(1, 11))
def test_user_model_equals_unsplit_at_every_cut(
    create_learner, train_version, write_model, cut, optimizer
):
    factory = write_model(
        "Sequential(Conv2d(2, 4, 3, padding=1, bias=False), BatchNorm2d(4), ReLU(inplace=True),"
        " Conv2d(4, 4, 3, padding=1), ReLU(), MaxPool2d(2), Residual(), Flatten(),"
        " Linear(120, 6, bias=False), BatchNorm1d(6), Linear(6, 5))",
        """
        class Residual(Module):
            def __init__(self):
                super().__init__()
                self.body = Sequential(Conv2d(4, 4, 1), GroupNorm(2, 4), Tanh())
            def forward(self, inputs):
                return inputs + self.body(inputs)
        """,
    )
    learner = create_learner({"model.factory": factory, "model.cut": cut} | OPTIMIZERS[optimizer])
    version, _ = train_version(learner, [2])
    assert_same_weights(version, train_unsplit(learner, draw_batches(learner, 2)), 1e-4)
    assert parse_tensors(version)["1.num_batches_tracked"] == 3


@pytest.mark.parametrize(
    "layers",
    [
        "Conv2d(2, 3, 3), View(), Linear(240, 5)",
        "Flatten(), Linear(240, 5), (tied := Linear(5, 5)), Tanh(), tied",
        "Conv2d(2, 3, 3, padding=1).requires_grad_(False), Flatten(), LazyLinear(5)",
        "Flatten(1, 2), Recurrent(), Linear(6, 5)",
        "Sequential(Conv2d(2, 3, 3, padding=1), ReLU(), MaxPool2d(2, 1)), Flatten(), Linear(297, 5)",
    ],
    ids=["view", "tied", "frozen_and_lazy", "recurrent", "overlapping_pool"],
)
def test_unusual_layers_equal_unsplit(create_learner, train_version, write_model, layers):
    definitions = """
        class View(Module):
            def forward(self, inputs):
                return inputs.view(len(inputs), -1)
        class Recurrent(Module):
            def __init__(self):
                super().__init__()
                self.cell = GRU(10, 6, batch_first=True)
            def forward(self, inputs):
                return self.cell(inputs)[0][:, -1]
        """
    learner = create_learner({"model.factory": write_model(f"Sequential({layers})", definitions)})
    version, _ = train_version(learner, [0])
    assert_same_weights(version, train_unsplit(learner, draw_batches(learner, 0)))


@pytest.mark.skipif(not kernels.is_available(), reason="the native kernels were not compiled")
@pytest.mark.parametrize(
    ("layers", "expected_stages"),
    [
        (
            "Sequential(Conv2d(2, 4, 3, padding='same'), MaxPool2d(2), ReLU(), Flatten()),"
            " Linear(120, 6), ReLU(), Linear(6, 5)",
            "conv | linear linear",
        ),
        (
            "Sequential(Conv2d(2, 4, 5, padding=2, bias=False), BatchNorm2d(4)),"
            " ReLU(inplace=True), MaxPool2d(2), Flatten(), Linear(120, 5)",
            "tiled | tiled",
        ),
        (
            "Sequential(Conv2d(2, 4, 3, 2), ReLU(inplace=True)), Conv2d(4, 3, 2), GELU(), Flatten(),"
            " Linear(36, 5)",
            "tiled | tiled",
        ),
        (
            "Sequential(Conv2d(2, 4, 2), ReLU(), MaxPool2d(2)), Flatten(), Linear(80, 5)",
            "tiled | tiled",
        ),
        ("Conv2d(2, 3, (3, 1)), Flatten(), Linear(300, 5)", "tiled | tiled"),
        (
            "Conv2d(2, 3, 3, padding=(1, 0)), Flatten(), Linear(288, 5)",
            "tiled | tiled",
        ),
        ("Conv2d(2, 3, 3, dilation=2), Flatten(), Linear(144, 5)", "tiled | tiled"),
        ("Flatten(), utils.parametrizations.weight_norm(Linear(240, 5))", "tiled | tiled"),
    ],
)
def test_matching_layers_use_kernels_and_equal_unsplit(
    create_learner, train_version, write_model, layers, expected_stages
):
    learner = create_learner({"model.factory": write_model(f"Sequential({layers})")})
    description = learner.describe_model()
    stages = [*description["front_stages"], "|", *description["back_stages"]]
    assert stages == expected_stages.split()
    version, _ = train_version(learner, [0])
    assert_same_weights(version, train_unsplit(learner, draw_batches(learner, 0)))


def test_dropout_does_not_depend_on_the_division_into_stages(
    create_learner, train_version, write_model, monkeypatch
):
    factory = write_model(
        "Sequential(Conv2d(2, 4, 1), Dropout(), ReLU(), MaxPool2d(2), Flatten(), Dropout(),"
        " Linear(120, 5))"
    )
    version, _ = train_version(create_learner({"model.factory": factory}))
    monkeypatch.setattr(kernels, "is_available", lambda: False)
    expected = parse_tensors(train_version(create_learner({"model.factory": factory}))[0])
    assert_same_weights(version, {name: torch.tensor(value) for name, value in expected.items()})


@pytest.mark.parametrize("logit_adjustment", [0, 1])
def test_merged_step_equals_sgd_on_the_concatenated_batch(
    create_learner, train_version, backend, logit_adjustment
):
    learner = create_learner(
        {"training.steps_per_round": 1, "strategy.logit_adjustment": logit_adjustment}
    )
    images, labels = zip(*(draw_batches(learner, sensor)[0] for sensor in range(3)), strict=True)
    expected = train_unsplit(learner, [(torch.cat(images), torch.cat(labels))])
    assert_same_weights(train_version(learner)[0], expected)


@pytest.mark.parametrize("cut", [1, 2, 4])
def test_splitfed_v1_equals_fedavg(create_learner, train_version, cut):
    learner = create_learner({"training.scheme": "splitfed_v1", "model.cut": cut})
    states = [train_unsplit(learner, draw_batches(learner, sensor)) for sensor in range(3)]
    expected = {
        name: (states[0][name] + 2 * states[1][name] + 5 * states[2][name]) / 8
        for name in states[0]
    }
    assert_same_weights(train_version(learner, clip_counts=[1, 2, 5])[0], expected)


def test_splitfed_v2_steps_one_back_on_each_batch_in_random_order(create_learner):
    learner = create_learner({"training.scheme": "splitfed_v2"})
    merged_learner = create_learner()
    front = learner.start_back(learner.initial_version, 0).front
    batches = [(sensor, *learner.start_front(front, sensor, 0).forward()) for sensor in (0, 1)]
    batches = [(sensor, bytes(values), labels) for sensor, values, labels in batches]  # read-only
    fronts = [(0, front, 1), (1, front, 1)]

    def train_back(back, steps):
        gradients = {
            batch[0]: bytes(gradient)
            for step in steps
            for batch, gradient in zip(step, back.step(step), strict=True)
        }
        return back.finish_round(fronts).payload, gradients[0], gradients[1]

    expected = {
        train_back(merged_learner.start_back(learner.initial_version, 0), [[first], [second]])
        for first, second in (batches, batches[::-1])
    }
    results = {
        train_back(learner.start_back(learner.initial_version, seed), [batches])
        for seed in range(8)
    }
    assert results == expected
    assert len(results) == 2


@pytest.mark.parametrize("activation_bits", [8, 32])
@pytest.mark.parametrize("cut", range(1, 6))
def test_reused_buffers_give_the_results_of_copies(create_learner, cut, activation_bits):
    learner = create_learner({"model.cut": cut, "training.activation_bits": activation_bits})

    def train_round(transmit):
        back = learner.start_back(learner.initial_version, 0)
        fronts = [learner.start_front(back.front, sensor, sensor) for sensor in range(3)]
        for _ in range(3):
            messages = enumerate(front.forward() for front in fronts)
            batches = [(sensor, transmit(values), labels) for sensor, (values, labels) in messages]
            for front, gradient in zip(fronts, back.step(batches), strict=True):
                front.backward(transmit(gradient))
        return back.finish_round([(0, front.get_weights(), 1) for front in fronts]).payload

    assert train_round(lambda buffer: buffer) == train_round(bytes) == train_round(bytearray)


@pytest.mark.skipif(not kernels.is_available(), reason="the native kernels were not compiled")
@pytest.mark.parametrize("instruction_set", kernels.list_instruction_sets())
@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
@pytest.mark.parametrize("cut", range(1, 6))
def test_fused_steps_equal_staged_steps(
    create_learner, train_version, monkeypatch, request, cut, scheme, instruction_set
):
    request.addfinalizer(
        functools.partial(kernels.set_instruction_set, kernels.get_instruction_set())
    )
    kernels.set_instruction_set(instruction_set)
    overrides = {
        "model.cut": cut,
        "training.scheme": scheme,
        "training.steps_per_round": 5,  # more than one epoch
        "training.batch_size": 5,
        "strategy.logit_adjustment": 0.7,
    }
    learner = create_learner(overrides)
    assert (learner.setup.fused_back is None) == (cut == 4)  # whose back starts with a ReLU
    assert learner.fused_front
    assert bool(learner.back_plan) == (cut != 4 and scheme == "merged")
    version, update = train_version(learner, clip_counts=[1, 2, 5])
    assert update.checksums == compute_checksums(np.frombuffer(update.payload, "<i4"))
    monkeypatch.setattr(fused, "is_plain_sgd", lambda settings: False)
    expected = parse_tensors(train_version(create_learner(overrides), clip_counts=[1, 2, 5])[0])
    expected = {name: torch.tensor(value) for name, value in expected.items()}
    assert_same_weights(version, expected, 1e-6)


@pytest.mark.skipif(not kernels.is_available(), reason="the native kernels were not compiled")
def test_copy_of_a_learner_trains_without_building_the_model(create_learner, train_version):
    learner = create_learner()
    copied = pickle.loads(pickle.dumps(learner))
    copied.attach_inputs(learner.dataset, learner.partition)
    buffers = {0: memoryview(bytearray(BufferLayout(copied).byte_count))}
    # Metadata moves the values within the file.
    file = safetensors.numpy.save(parse_tensors(learner.initial_version), {"key": "value"})
    back, fronts = RelayRound(copied, file, 0, buffers), SensorRounds(copied)
    fronts.start_fronts({0: 0}, buffers)
    for step in range(3):
        back.step_back([0])
        fronts.step_fronts([0], buffers, is_last=step == 2)
    assert back.finish_round({0: 1}, has_fronts=True) == train_version(learner, [0])[1]
    assert not vars(copied).keys() & {"_model", "merger", "setup"}


def test_8_bit_links_are_a_quarter_of_the_size_and_close(create_learner, train_version):
    exact = create_learner()
    quantized = create_learner({"training.activation_bits": 8, "training.update_bits": 8})
    assert quantized.activation_byte_count == exact.activation_byte_count // 4 + 8
    assert quantized.update_byte_count == exact.value_count + 4 * 8
    layout = exact.merger.layout
    base, expected, result = (
        layout.flatten_tensors(parse_tensors(file))
        for file in (exact.initial_version, train_version(exact)[0], train_version(quantized)[0])
    )
    assert 0 < np.linalg.norm(result - expected) < 0.2 * np.linalg.norm(expected - base)


def test_evaluation_equals_pytorch(create_learner, backend):
    learner = create_learner()
    labels = torch.tensor(learner.dataset.test_labels)
    logits = load_reference(learner)(torch.tensor(learner.dataset.test_images)).detach()
    recalls = [(logits[labels == label].argmax(1) == label).numpy().mean() for label in range(5)]
    evaluation = learner.evaluate(learner.initial_version)
    assert evaluation.recalls == pytest.approx(recalls)
    assert evaluation.macro_recall == pytest.approx(np.mean(recalls))
    assert evaluation.accuracy == pytest.approx((logits.argmax(1) == labels).numpy().mean())
    assert evaluation.loss == pytest.approx(
        functional.cross_entropy(logits, labels).item(), rel=1e-5
    )
