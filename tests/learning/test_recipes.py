"""AdamW, clipping, schedules and the training loss, against PyTorch's own classes."""

import copy
import itertools
import math

import numpy as np
import pytest
import torch
from tests.learning.central import train_centrally
from tests.learning.test_split_steps import assert_same_weights, load_reference
from torch.nn import functional
from torch.optim import lr_scheduler

from orbitsplit.errors import InputError
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.rounds import (
    compute_round,
    divide_memory,
    iterate_fronts,
    measure_memory,
)
from orbitsplit.learning.training.sampler import BatchSampler
from orbitsplit.learning.training.schedules import compute_learning_rate
from orbitsplit.scenario import load_scenario

ADAMW = {"optimizer": "adamw", "learning_rate": 0.003, "weight_decay": 5.0}
COSINE = {"learning_rate_schedule": "cosine", "schedule_versions": 4, "warmup_versions": 1}
RECIPES = {
    "plain": {},
    "adamw": ADAMW,
    "clipping": {"max_gradient_norm": 0.2},
    "unreached_norm": {"max_gradient_norm": 1e3},
    "schedule": COSINE,
    "momentum": {"momentum": 0.9, "weight_decay": 0.1, "max_gradient_norm": 0.2},
    "all": ADAMW | COSINE | {"max_gradient_norm": 0.2},
}
TIED_MODEL = """
    class Unused(Module):
        def __init__(self):
            super().__init__()
            self.weight = Parameter(torch.ones(3))

        def forward(self, inputs):
            return inputs

    def create_tied():
        first, second = Linear(6, 6), Linear(6, 6)
        second.weight = first.weight
        return Sequential(first, Tanh(), Unused(), second)
"""
MODEL = (
    "Sequential(Conv2d(2, 3, 3, bias=False), BatchNorm2d(3), Tanh(), Flatten(), Linear(240, 6),"
    " create_tied(), Linear(6, 5))"
)
IDENTITY_ALGORITHM = """
import torch

class Identity:
    def augment_batch(self, clips, targets, context):
        return clips, targets

    def compute_loss(self, logits, targets, context):
        return torch.nn.functional.cross_entropy(logits, targets)

    def correct_gradient(self, name, gradient, parameter, context):
        assert abs(context.learning_rate - 0.0015) < 1e-12  # at versions 0 and 3
        return gradient
"""


def add_prefix(settings):
    return {f"training.{key}": value for key, value in settings.items()}


def create_optimizer(parameters, training, version):
    """Return the optimiser and its scheduler, after the steps of `version` earlier versions."""
    options = {"lr": training.learning_rate, "weight_decay": training.weight_decay}
    if training.optimizer == "adamw":
        optimizer = torch.optim.AdamW(parameters, **options)
    else:
        optimizer = torch.optim.SGD(parameters, momentum=training.momentum, **options)
    period, factor = training.schedule_versions, training.schedule_factor
    scheduler = {
        None: lambda: lr_scheduler.ConstantLR(optimizer, 1),
        "step": lambda: lr_scheduler.StepLR(optimizer, period, factor or 0.1),
        "linear": lambda: lr_scheduler.LinearLR(optimizer, 1, factor or 0, period),
        "cosine": lambda: lr_scheduler.CosineAnnealingLR(
            optimizer, period, (factor or 0) * training.learning_rate
        ),
    }[training.learning_rate_schedule]()
    if count := training.warmup_versions:
        warmup = lr_scheduler.LinearLR(optimizer, 1 / (count + 1), 1, count)
        scheduler = lr_scheduler.SequentialLR(optimizer, [warmup, scheduler], [count])
    for _ in range(version):
        optimizer.step()  # No parameter has a gradient.
        scheduler.step()
    return optimizer, scheduler


def draw_batch(learner, sampler, batch_size):
    indices, dataset = sampler.draw_batch(batch_size), learner.dataset
    return torch.tensor(dataset.train_images[indices]), torch.tensor(dataset.train_labels[indices])


def take_step(model, optimizer, training, images, labels):
    optimizer.zero_grad()
    loss = functional.cross_entropy(model(images), labels)
    loss.backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), training.max_gradient_norm or math.inf)
    optimizer.step()
    return loss.item()


def train_sensor(learner, sensor, version, step_count=3):
    """Return the unsplit model after a round on the clips of `sensor`, and the mean loss."""
    training, model = learner.scenario.training, load_reference(learner)
    optimizer = create_optimizer(model.parameters(), training, version)[0]
    sampler = BatchSampler(learner.partition.get_clip_indices(sensor), sensor)
    losses = [
        take_step(model, optimizer, training, *draw_batch(learner, sampler, 4))
        for _ in range(step_count)
    ]
    return model.state_dict(), np.mean(losses)


def train_relay(learner, sensors, version=0, steps=None, clip_counts=None):
    """Return the weights after a round from the initial ones, and its loss."""
    steps = steps or [sensors] * 3
    seeds = {sensor: sensor for sensor in sensors}
    plan = RoundPlan(
        0, 0, version, 0, seeds, steps, clip_counts or dict.fromkeys(steps[-1], 12), True
    )
    buffers = divide_memory(memoryview(bytearray(measure_memory(learner, plan))), learner, plan)
    fronts = iterate_fronts(learner, plan, buffers)
    update = compute_round(learner, learner.initial_version, plan, buffers, fronts)
    change, initial = learner.merger.decode_change(update.payload), learner.parse_initial_tensors()
    return {name: value + change[name] for name, value in initial.items()}, update.loss


def assert_same_round(actual, expected):
    assert actual[0].keys() == expected[0].keys()
    for name, value in actual[0].items():
        np.testing.assert_allclose(value, expected[0][name], atol=2e-5, err_msg=name)
    assert actual[1] == pytest.approx(expected[1], 1e-5)


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
@pytest.mark.parametrize("cut", [1, 4])
def test_round_of_one_sensor_equals_pytorch(create_learner, recipe, scheme, cut):
    learner = create_learner(add_prefix(RECIPES[recipe] | {"scheme": scheme}) | {"model.cut": cut})
    for version in (0, 3):
        assert_same_round(train_relay(learner, [1], version), train_sensor(learner, 1, version))


@pytest.mark.parametrize("recipe", ["clipping", "all"])
@pytest.mark.parametrize("cut", [2, 6])
def test_users_model_equals_pytorch(create_learner, write_model, recipe, cut):
    """A tied tensor counts once in the norm, and AdamW does not decay an unused one."""
    model = {"model.factory": write_model(MODEL, TIED_MODEL), "model.cut": cut}
    learner = create_learner(add_prefix(RECIPES[recipe]) | model)
    assert_same_round(train_relay(learner, [1], 3), train_sensor(learner, 1, 3))


def test_algorithm_gets_the_scheduled_rate_and_is_clipped(create_learner, tmp_path):
    (path := tmp_path / "algorithm.py").write_text(IDENTITY_ALGORITHM)
    settings = RECIPES["all"] | {"algorithm_factory": f"{path}:Identity"}
    learner = create_learner(add_prefix(settings))
    assert_same_round(train_relay(learner, [1], 3), train_sensor(learner, 1, 3))


def test_clipped_splitfed_v1_is_the_mean_of_clipped_models(create_learner):
    learner = create_learner(add_prefix(RECIPES["clipping"] | {"scheme": "splitfed_v1"}))
    models, losses = zip(*(train_sensor(learner, sensor, 0) for sensor in range(3)), strict=True)
    mean = {name: sum(model[name] for model in models) / 3 for name in models[0]}
    assert_same_round(train_relay(learner, [0, 1, 2]), (mean, np.mean(losses)))


@pytest.mark.parametrize("recipe", ["plain", "clipping"])
def test_unequal_epochs_of_splitfed_v1_are_fedavg(create_learner, recipe):
    """Each sensor's model takes its own steps, and is weighted by the clips of those."""
    learner = create_learner(add_prefix(RECIPES[recipe] | {"scheme": "splitfed_v1"}))
    counts, steps = (3, 1, 2), [[0, 1, 2], [0, 2], [0]]
    models, losses = zip(
        *(train_sensor(learner, each, 0, counts[each]) for each in range(3)), strict=True
    )
    mean = {name: np.average([model[name] for model in models], 0, counts) for name in models[0]}
    actual = train_relay(
        learner, [0, 1, 2], 0, steps, dict(enumerate(4 * count for count in counts))
    )
    assert_same_round(actual, (mean, np.average(losses, weights=counts)))


def test_merged_back_is_clipped_with_the_fronts_that_reply(create_learner):
    learner = create_learner(add_prefix(RECIPES["clipping"]))
    model, steps = load_reference(learner), [[0, 1, 2], [0, 2], [0, 2]]
    back, fronts = model[1:], [copy.deepcopy(model[:1]) for _ in range(3)]
    samplers = [BatchSampler(learner.partition.get_clip_indices(seed), seed) for seed in range(3)]
    losses = []

    def get_norm(module):
        return torch.nn.utils.get_total_norm([value.grad for value in module.parameters()])

    for sensors in steps:
        for module in (back, *fronts):
            module.zero_grad()
        for sensor in sensors:
            images, labels = draw_batch(learner, samplers[sensor], 4)
            losses.append(functional.cross_entropy(back(fronts[sensor](images)), labels))
            losses[-1].backward()
        for value in back.parameters():
            value.grad /= len(sensors)
        back_norm, front_norms = get_norm(back), [get_norm(fronts[sensor]) for sensor in (0, 2)]
        mean_norm = torch.stack(front_norms).square().mean().sqrt()
        for module, norm in zip(
            (fronts[0], fronts[2], back), (*front_norms, mean_norm), strict=True
        ):
            torch.nn.utils.clip_grads_with_norm_(module.parameters(), 0.2, back_norm.hypot(norm))
            torch.optim.SGD(module.parameters(), 0.05).step()
    first, second = fronts[0].state_dict(), fronts[2].state_dict()
    expected = back.state_dict() | {name: (first[name] + second[name]) / 2 for name in first}
    actual = train_relay(learner, [0, 1, 2], steps=steps)
    assert_same_round(actual, (expected, torch.stack(losses).mean().item()))


@pytest.mark.parametrize("recipe", ["plain", "momentum", "all"])
def test_central_training_equals_pytorch(create_learner, recipe):
    learner = create_learner(add_prefix(RECIPES[recipe] | {"scheme": "central"}))
    training, model, losses = learner.scenario.training, load_reference(learner), []
    optimizer, scheduler = create_optimizer(model.parameters(), training, 0)
    clips = np.concatenate([learner.partition.get_clip_indices(sensor) for sensor in range(4)])
    seed = np.random.default_rng([7, *b"central"]).integers(2**63, size=3).tolist()[0]
    sampler = BatchSampler(np.unique(clips), seed)
    files = train_centrally(learner, 2, 7, record_loss=losses.append)
    for file in itertools.islice(files, 4):
        expected_losses = [
            take_step(model, optimizer, training, *draw_batch(learner, sampler, 12))
            for _ in range(6)
        ]
        scheduler.step()
        assert_same_weights(file, model.state_dict())
        assert losses[-1] == pytest.approx(np.mean(expected_losses), 1e-4)


@pytest.mark.parametrize("warmup_count", [None, 3])
@pytest.mark.parametrize("factor", [None, 0.3])
@pytest.mark.parametrize("schedule", ["step", "cosine", "linear"])
def test_schedule_equals_pytorchs(schedule, factor, warmup_count):
    settings = {"learning_rate_schedule": schedule, "schedule_versions": 5}
    settings |= {"schedule_factor": factor, "warmup_versions": warmup_count}
    overrides = {key: value for key, value in add_prefix(settings).items() if value is not None}
    training = load_scenario(None, overrides).training
    for version in range(20):
        # After its period, PyTorch's cosine would rise again.
        count = min(version, 5 + (warmup_count or 0)) if schedule == "cosine" else version
        optimizer = create_optimizer([torch.zeros(1, requires_grad=True)], training, count)[0]
        expected = optimizer.param_groups[0]["lr"]
        assert compute_learning_rate(training, version) == pytest.approx(expected, abs=1e-15)


def test_loss_of_a_very_wrong_model_is_not_capped(create_learner):
    for settings in ({}, {"momentum": 0.1}):  # The native step, and NumPy's.
        learner = create_learner(add_prefix(settings | {"learning_rate": 30.0}))
        loss, expected_loss = train_relay(learner, [1])[1], train_sensor(learner, 1, 0)[1]
        assert expected_loss > 100 and loss == pytest.approx(expected_loss, 1e-3)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"training.learning_rate_schedule": "cosine"}, "requires schedule_versions"),
        ({"training.schedule_versions": 3}, "learning_rate_schedule"),
        ({"training.optimizer": "adamw", "training.momentum": 0.9}, "not 'adamw'"),
        ({"training.max_gradient_norm": 0}, "max_gradient_norm"),
        ({"stop.plateau_metric": "loss"}, "plateau_versions"),
        ({"stop.plateau_versions": 2, "stop.plateau_metric": "los"}, "must be loss, accuracy"),
    ],
)
def test_inconsistent_recipe_is_refused(overrides, message):
    with pytest.raises(InputError, match=message):
        load_scenario(None, overrides)
