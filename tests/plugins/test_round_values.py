"""What plug-ins get and give for tied weights, extras and the steps of SplitFed V2."""

import numpy as np
import pytest
from tests.plugins.test_rounds import FLOAT_CODEC, build_with, compute_update, define_class  # noqa: F401

import orbitsplit
from orbitsplit.errors import InputError

TIED_MODEL = """
    from torch import nn

    def Plugin(input_shape, class_count):
        front, back = nn.Conv2d(1, 1, 3, padding=1), nn.Linear(144, 144)
        return nn.Sequential(
            nn.Sequential(front, nn.Tanh(), front), nn.Flatten(), back, nn.Tanh(), back,
            nn.Linear(144, class_count),
        )
"""
NAMES = ["0.0.bias", "0.0.weight", "2.bias", "2.weight", "5.bias", "5.weight"]
NOISE = "1e-3 * np.random.standard_normal(value.shape).astype(np.float32)"
NOISY_PLUGINS = {
    "strategy.factory": define_class(
        "create_state(self, parameters): return {}",
        "update_parameters(self, parameters, change, state, summary): "
        f"assert sorted(change) == {NAMES}; "
        f"return {{name: parameters[name] + value + {NOISE} for name, value in change.items()}}, state",
    ),
    "training.algorithm_factory": define_class(
        "correct_gradient(self, name, value, parameter, context): "
        f"assert {{name, *context.base_parameters}} <= set({NAMES}); return value + {NOISE}",
        f"correct_change(self, change, context): assert sorted(change) == {NAMES}; "
        f"return {{name: value + {NOISE} for name, value in change.items()}}",
    ),
    "training.update_codec_factory": FLOAT_CODEC.replace(
        "tensor.tobytes", f"(tensor + {NOISE.replace('value', 'tensor')}).tobytes"
    ),
}
SEQUENTIAL = {"training.scheme": "splitfed_v2"}


@pytest.mark.parametrize("key", NOISY_PLUGINS)
def test_tied_weights_are_one_value(run_tiny, write_plugin, key):
    overrides = {"model.factory": write_plugin(TIED_MODEL), "model.conv_channels": None}
    run = run_tiny(
        "run", overrides | {key: write_plugin(NOISY_PLUGINS[key]), "stop.max_versions": 2}
    )
    assert orbitsplit.verify_run(run.path).passed and run.summary["status"] == "finished"
    initial, tensors = run.load_version(0), run.load_version(2)
    for name, alias in (("0.0.weight", "0.2.weight"), ("2.bias", "4.bias")):
        assert not np.array_equal(tensors[name], initial[name])
        np.testing.assert_array_equal(tensors[name], tensors[alias])


def test_extras_are_exact_with_8_bits(build_with):  # noqa: F811
    source = define_class(
        "create_broadcast(self, parameters): return {}",
        "compute_extras(self, change, context): return {'counts': np.array([900, 0.75, -2**-20])}",
        "update_broadcast(self, broadcast, mean_extras, summary): return {}",
    )
    world, plain = (
        build_with(name, source, {"training.update_bits": 8}) for name in ("algorithm", None)
    )
    payload, plain_payload = compute_update(world).payload, compute_update(plain).payload
    change = world.learner.merger.decode_change(payload)
    assert change["extras/counts"].tolist() == [900, 0.75, -(2**-20)]
    assert len(payload) == world.learner.update_byte_count == len(plain_payload) + 12
    for name, value in plain.learner.merger.decode_change(plain_payload).items():
        np.testing.assert_allclose(change[name], value, atol=np.abs(value).max() / 60)


def test_step_counts_are_those_of_each_half(build_with):  # noqa: F811
    """The plan has two steps, of three and two sensors."""
    source = """
        class Plugin:
            def correct_gradient(self, name, gradient, parameter, context):
                return np.ones_like(gradient) / context.step_count

            def correct_change(self, change, context):
                return {name: value * context.step_counts[name] for name, value in change.items()}
    """
    world = build_with("algorithm", source, SEQUENTIAL | {"training.learning_rate": 0.01})
    change = world.learner.merger.decode_change(compute_update(world).payload)
    np.testing.assert_allclose(change["0.0.weight"], -0.02, rtol=1e-3)
    np.testing.assert_allclose(change["3.weight"], -0.05, rtol=1e-3)


def test_one_step_count_for_both_halves_is_refused(build_with):  # noqa: F811
    source = define_class(
        "correct_change(self, change, context): "
        "return {name: value / context.step_count for name, value in change.items()}"
    )
    build_with("algorithm", source, SEQUENTIAL | {"training.sensors_per_round": 1})
    with pytest.raises(InputError, match=r"use context.step_counts\[name\]"):
        build_with("algorithm", source, SEQUENTIAL)
