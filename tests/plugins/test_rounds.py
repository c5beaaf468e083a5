"""One round with an algorithm or a codec: its arithmetic, its sizes and its errors."""

import numpy as np
import pytest

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.rounds import (
    compute_round,
    divide_memory,
    iterate_fronts,
    measure_memory,
)
from orbitsplit.protocol.training import steps
from orbitsplit.simulation.world import build_world

PLAN = RoundPlan(0, 0, 0, 1, {0: 5, 1: 6, 2: 7}, [[0, 1, 2], [0, 2]], {0: 8, 2: 8}, True)
FLOAT_CODEC = """
    class Plugin:
        def count_bytes(self, shape):
            return 4 * int(np.prod(shape))

        def encode_tensor(self, tensor):
            return tensor.tobytes()

        def decode_tensor(self, data, shape):
            return np.frombuffer(data, np.float32).reshape(shape)
"""


@pytest.fixture
def build_with(load_tiny, write_plugin):
    def build_with_plugin(name, source, overrides=None):
        plugin = {f"training.{name}_factory": write_plugin(source)} if name else {}
        return build_world(load_tiny(plugin | (overrides or {})))

    return build_with_plugin


def define_class(*methods):
    return "class Plugin:\n" + "".join(f"    def {method}\n" for method in methods)


def compute_update(world):
    learner = world.learner
    buffers = divide_memory(memoryview(bytearray(measure_memory(learner, PLAN))), learner, PLAN)
    fronts = iterate_fronts(learner, PLAN, buffers)
    return compute_round(learner, learner.initial_version, PLAN, buffers, fronts)


def assert_same_change(world, expected_world):
    actual, expected = (
        item.learner.merger.decode_change(compute_update(item).payload)
        for item in (world, expected_world)
    )
    for name, value in expected.items():
        assert np.abs(value).max() > 1e-4
        np.testing.assert_allclose(actual[name], value, rtol=1e-4, atol=3e-6)


@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1", "splitfed_v2"])
@pytest.mark.parametrize(
    ("method", "equivalent"),
    [
        ("augment_batch(self, clips, targets, context): return clips, targets", {}),
        (
            "compute_loss(self, logits, targets, context): "
            "return -2 * (logits.log_softmax(1) * targets).sum(1).mean()",
            {"training.learning_rate": 0.1},
        ),
        (
            "correct_gradient(self, name, gradient, parameter, context): "
            "return gradient + 0.3 * parameter + 5 * (parameter - context.base_parameters[name])",
            {"training.weight_decay": 0.3, "training.proximal_coefficient": 5},
        ),
    ],
    ids=["augment_batch", "compute_loss", "correct_gradient"],
)
def test_method_equals_the_built_in_setting(build_with, scheme, method, equivalent):
    settings = {"training.scheme": scheme}
    world = build_with("algorithm", define_class(method), settings)
    assert_same_change(world, build_with(None, "", settings | equivalent))


@pytest.mark.parametrize("name", ["activation_codec", "update_codec"])
def test_lossless_codec_changes_nothing(build_with, repository_directory, name):
    settings = {"model.factory": f"{repository_directory}/examples/model.py:create_model"}
    settings["model.cut"] = 2
    assert_same_change(build_with(name, FLOAT_CODEC, settings), build_with(None, "", settings))


def test_mixup_with_alpha_0_changes_nothing(build_with, repository_directory):
    overrides = {"training.algorithm_factory": f"{repository_directory}/examples/mixup.py:Mixup"}
    overrides["training.algorithm_arguments.alpha"] = 0
    assert_same_change(build_with(None, "", overrides), build_with(None, ""))


def test_activation_codec_sees_the_channels_on_the_second_axis(build_with):
    source = FLOAT_CODEC.replace(
        "return tensor.tobytes()", "tensor[:, 1] = 0; return tensor.tobytes()"
    )
    world = build_with("activation_codec", source)
    bias = world.learner.merger.decode_change(compute_update(world).payload)["0.0.bias"]
    assert (bias != 0).tolist() == [True, False, True, True]


def test_extra_bytes_are_charged(load_tiny, hostile_settings):
    slow = {"links.sensor_kbit_s": 2}
    plain, world = build_world(load_tiny(slow)), build_world(load_tiny(hostile_settings | slow))
    sizes, plain_sizes = (steps.measure_round_messages(item, 0)[0] for item in (world, plain))
    differences = [size - plain_size for size, plain_size in zip(sizes, plain_sizes, strict=True)]
    # The front has 40 parameters, and a batch has 4 clips of 4 classes with 144 activations each.
    assert differences == [4 * (40 + 2), -2 * 4 * 144 + 4 * (4 * 4 - 2), -2 * 4 * 144, 0]
    assert world.timing.training_us < plain.timing.training_us
    growth = len(world.learner.initial_version) - len(plain.learner.initial_version)
    assert growth > plain.learner.update_byte_count
    assert world.learner.merger.word_count == plain.learner.merger.word_count + 1


STATE = "create_relay_state(self, parameters): return {'a': np.zeros(2)}"


@pytest.mark.parametrize(
    ("methods", "message"),
    [
        (["train(self): pass"], "has none of the methods augment_batch"),
        ([STATE, "correct_gradients(self): pass"], "rename it to correct_gradient,"),
        (["update_relay_state(self): pass"], "which requires create_relay_state"),
        (["create_broadcast(self, parameters): return [1]"], "is a list, expected a dictionary"),
        (["create_broadcast(self, p): return {'a': np.nan}"], "'a' has non-finite values"),
        (["create_broadcast(self, p): return {'a': np.broadcast_to(0, 10**12)}"], "the limit is"),
        (["augment_batch(self, clips, targets, c): return clips"], r"expected \(clips, targets\)"),
        (["augment_batch(self, a, b, c): return a[1:], b"], r"clips has shape \(3, 1, 12, 12\)"),
        (["compute_loss(self, logits, targets, c): return logits.sum(1)"], "expected a scalar"),
        (["compute_loss(self, logits, targets, c): return 1 / 0"], r"ZeroDivisionError.*line 3"),
        (["correct_gradient(self, *values): pass"], "is a NoneType, expected an array"),
        (["correct_change(self, change, context): return {}"], "lacks or adds the tensors"),
        ([STATE, "update_relay_state(self, *values): return {'a': 1}"], r"expected \(2,\)"),
        ([STATE, "__init__(self): self.random = np.random.default_rng(0)"], "would start anew"),
        (
            ["correct_gradient(self, n, g, p, c): return g * np.random.default_rng().random()"],
            "two results for the same inputs",
        ),
    ],
)
def test_invalid_algorithm_is_refused_before_the_job(build_with, methods, message):
    with pytest.raises(InputError, match=message):
        build_with("algorithm", define_class(*methods))


@pytest.mark.parametrize(
    ("name", "old", "new", "message"),
    [
        ("activation_codec", "4 * int", "5 * int", "has 2,304 bytes, .* declares exactly 2,880"),
        ("update_codec", "4 * int", "3 * int", "declares at most"),
        ("update_codec", "4 * int", "10**9 * int", "count_bytes failed: .* expected 0 to"),
        ("update_codec", "count_bytes", "measure", "has no method count_bytes"),
        ("update_codec", "tensor.tobytes()", "tensor", "is a ndarray, expected bytes"),
        ("activation_codec", ".reshape(shape)", "", r"has shape \(576,\), expected \(4, 4, 6, 6\)"),
        ("update_codec", ".reshape(shape)", ".reshape(shape) / 0", "non-finite or out-of-range"),
        (
            "update_codec",
            ".reshape(shape)",
            ".reshape(shape) + np.random.default_rng().random()",
            "decode_tensor gave two results",
        ),
    ],
)
def test_invalid_codec_is_refused_before_the_job(build_with, name, old, new, message):
    with pytest.raises(InputError, match=message):
        build_with(name, FLOAT_CODEC.replace(old, new))


def test_size_of_activations_is_enforced_at_every_step(build_with):
    source = FLOAT_CODEC.replace(  # The trial rounds make four calls, and this round's relay five.
        "return tensor.tobytes()",
        "self.count = getattr(self, 'count', 0) + 1; return tensor.tobytes() + bytes(self.count > 4)",
    )
    world = build_with("activation_codec", source)
    with pytest.raises(JobError, match="has 2,305 bytes"):
        compute_update(world)


def test_non_finite_relay_state_is_a_defect(build_with):
    method = "update_relay_state(self, *values): return {'a': np.array([0, np.inf])}"
    update = compute_update(build_with("algorithm", define_class(STATE, method)))
    assert (update.defect, update.relay_state, any(update.payload)) == ("non_finite", b"", False)


def test_initial_weights_can_be_a_version_with_a_broadcast(load_tiny, hostile_settings, tmp_path):
    path = tmp_path / "version.safetensors"
    path.write_bytes(build_world(load_tiny(hostile_settings)).learner.initial_version)
    world = build_world(load_tiny({"model.initial_weights_path": path, "seed": 2}))
    assert world.learner.initial_version == build_world(load_tiny({})).learner.initial_version
