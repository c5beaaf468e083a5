"""A frozen front runs once for each clip, and the payloads stay the same."""

import numpy as np
import pytest
from tests.experiment.studies import TINY_SCENARIO
from tests.learning.test_named_cuts import describe_model

import orbitsplit
from orbitsplit.learning import activation_cache
from orbitsplit.learning.layout import format_tensors
from orbitsplit.learning.models.stages import Chain

FROZEN = describe_model("ResNet", "layer1") | {"model.frozen": ["stem", "layer1"]}
ROW_BYTE_COUNT = 4 * 4 * 5 * 4 + 1
CLIP_NORM = "InstanceNorm2d(2, eps=1e-12)"  # It undoes any scale of a clip.
LAYERS = """
class Function(Module):
    def __init__(self, function):
        super().__init__()
        self.function = function
    def forward(self, x):
        return self.function(x)
"""


@pytest.fixture
def front_clip_counts(monkeypatch):
    """The clip count of each pass of a front that gets real clips."""
    counts = []

    def wrap_method(method):
        def count_clips(chain, inputs, *arguments):
            if np.shape(inputs)[1:] == (12, 10, 2):
                counts.append(len(inputs))
            return method(chain, inputs, *arguments)

        return count_clips

    for name in ("forward", "evaluate"):
        monkeypatch.setattr(Chain, name, wrap_method(getattr(Chain, name)))
    return counts


@pytest.mark.parametrize(
    "settings", [{"training.scheme": "splitfed_v1"}, {"training.steps_per_round": 6}]
)
def test_cache_changes_no_bit(
    create_learner, train_version, monkeypatch, front_clip_counts, settings
):
    cached = create_learner(FROZEN | settings)
    monkeypatch.setattr(activation_cache, "MAX_BYTE_COUNT", 0)
    plain = create_learner(FROZEN | settings)
    file, update = train_version(plain)
    expected = bytes(update.payload), plain.evaluate(file).loss
    for _ in range(2):
        front_clip_counts.clear()
        assert (bytes(train_version(cached)[1].payload), cached.evaluate(file).loss) == expected
    assert front_clip_counts == [2]  # the probe clips


@pytest.mark.parametrize(("row_count", "expected"), [(69, 0), (269, 70), (270, 270)])
def test_memory_is_bounded(create_learner, monkeypatch, row_count, expected):
    monkeypatch.setattr(activation_cache, "MAX_BYTE_COUNT", row_count * ROW_BYTE_COUNT)
    assert create_learner(FROZEN).activation_cache.byte_count == expected * ROW_BYTE_COUNT


@pytest.mark.parametrize(
    ("layer", "is_cached"),
    [
        ("Function(lambda x: x / x.amax((1, 2, 3), keepdim=True))", True),
        ("torch.jit.trace(Tanh(), torch.ones(1))", True),
        ("BatchNorm2d(2, affine=False)", False),
        ("BatchNorm2d(2, affine=False, track_running_stats=False)", False),
        (
            f"Sequential({CLIP_NORM}, ReLU(), BatchNorm2d(2, affine=False, track_running_stats=False))",
            False,
        ),
        (f"Sequential({CLIP_NORM}, Function(lambda x: x - x.mean(0)))", False),
        (CLIP_NORM, True),
        ("Dropout(0.001)", False),
        ("Function(lambda x: x / x.max())", False),
        ("Function(lambda x: torch.where(x.max() > 100, 0, x))", False),
        ("Function(lambda x: x + torch.arange(x.shape[0]).view(-1, 1, 1, 1))", False),
        ("Function(lambda x: -x if x.max() > 1e6 else x)", False),
        ("Function(lambda x: -x if x.numpy().max() > 1e6 else x)", False),
        ("Function(lambda x: -x if max(x.flatten().tolist()) > 1e6 else x)", False),
        ("Function(lambda x: x * torch.ones(1).tolist()[0])", True),
    ],
)
def test_only_a_function_of_the_clip_is_cached(create_layer_learner, layer, is_cached):
    learner = create_layer_learner(layer, {"model.frozen": ["0"]})
    assert bool(learner.activation_cache) == is_cached


@pytest.mark.parametrize("layer", ["x - x.mean(0)", "x / len(x)"])
def test_front_is_judged_on_the_pooled_batch_of_central_training(create_layer_learner, layer):
    settings = {"model.frozen": ["0"], "training.scheme": "central", "training.batch_size": 1}
    assert not create_layer_learner(f"Function(lambda x: {layer})", settings).activation_cache


@pytest.mark.parametrize(
    ("layer", "batch_size"),
    [
        ("x - x.mean((0, 2, 3), keepdim=True)", 1),
        ("x.clamp(min=x.max() - 3)", 1),
        ("x / len(x)", 4),
        ("x * 2 if len(x) > 16 else x", 4),
    ],
)
def test_larger_blocks_change_no_payload(
    create_layer_learner, train_version, monkeypatch, layer, batch_size
):
    settings = {"model.frozen": ["0"], "training.batch_size": batch_size}
    settings["training.steps_per_round"] = 200 // batch_size**2  # A version then draws most clips.

    def compute_payload():
        learner = create_layer_learner(f"Function(lambda x: {layer})", settings)
        return bytes(train_version(learner)[1].payload)

    payload = compute_payload()
    monkeypatch.setattr(activation_cache, "MAX_BYTE_COUNT", 0)
    assert payload == compute_payload()


def test_augmented_clips_are_not_cached(create_learner, train_version, write_factory, monkeypatch):
    source = """
        class create:
            def augment_batch(self, clips, targets, context):
                return clips.flip(3), targets
        """
    settings = FROZEN | {"training.algorithm_factory": write_factory(source)}
    payload = train_version(create_learner(settings))[1].payload
    monkeypatch.setattr(activation_cache, "MAX_BYTE_COUNT", 0)
    assert bytes(payload) == bytes(train_version(create_learner(settings))[1].payload)


def test_version_with_other_statistics_bypasses_the_cache(
    create_learner, train_version, monkeypatch
):
    settings = FROZEN | {"model.omit_frozen_parameters": False}
    cached = create_learner(settings)
    cached.evaluate(train_version(cached)[0])
    tensors = cached.parse_initial_tensors()
    tensors["layer1.0.norm.running_mean"] += 1
    monkeypatch.setattr(activation_cache, "MAX_BYTE_COUNT", 0)
    files = [
        train_version(learner, parent=format_tensors(tensors))[0]
        for learner in (cached, create_learner(settings))
    ]
    assert files[0] == files[1]
    assert cached.evaluate(files[0]).loss == create_learner(settings).evaluate(files[0]).loss


@pytest.mark.parametrize("scheme", ["merged", "central"])
def test_job_is_independent_of_its_processes(tmp_path, scheme):
    options = {"overrides": FROZEN | {"training.scheme": scheme}, "report": False}
    first, second = (
        orbitsplit.run_job(TINY_SCENARIO, tmp_path / str(count), process_limit=count, **options)
        for count in (1, 8)
    )
    assert first.summary["final_digest"] == second.summary["final_digest"]
    loss = orbitsplit.evaluate_run(second)["loss"]
    assert loss == pytest.approx(second.training_metrics[-1]["loss"], 1e-4)
