"""The native kernels against PyTorch, on every instruction set that the CPU supports.

Most tests use small integers. Every sum is then exact in float32, whatever its order, and ties
are frequent, so gradients must equal PyTorch's exactly. Outputs are rounded once, by the scale
factor of the Winograd transform.
"""

import numpy as np
import pytest
import torch
from hypothesis import example, given, settings
from hypothesis import strategies as st
from numpy.testing import assert_allclose, assert_array_equal
from torch.nn import functional

from orbitsplit.learning import kernels
from orbitsplit.learning.training.sampler import BatchSampler

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")

property_settings = settings(max_examples=60)
channel_counts = st.integers(1, 5) | st.integers(1, 50) | st.sampled_from([16, 32, 64, 100])
# (height, width, input_channels, output_channels, channels_first_output)
conv_shapes = st.tuples(
    st.integers(2, 19), st.integers(2, 19), channel_counts, channel_counts, st.booleans()
)
# (input_features, output_features, has_relu)
linear_shapes = st.tuples(st.integers(1, 200), st.integers(1, 40), st.booleans())
sample_counts = st.integers(1, 11)
seeds = st.integers(0, 2**32 - 1)


@pytest.fixture(scope="module", autouse=True, params=kernels.list_instruction_sets())
def instruction_set(request):
    previous = kernels.get_instruction_set()
    kernels.set_instruction_set(request.param)
    yield request.param
    kernels.set_instruction_set(previous)


@property_settings
@given(sample_counts, channel_counts, channel_counts)
def test_transposed_samples_equal_numpy(sample_count, row_count, column_count):
    values = np.arange(sample_count * row_count * column_count, dtype=np.float32)
    values = values.reshape(sample_count, row_count, column_count)
    result = kernels.transpose_samples(list(values), row_count, column_count)
    assert_array_equal(result, values.transpose(0, 2, 1))


def is_conv(shape):
    return len(shape) == 5


def draw_arrays(shape, sample_count, seed, use_integers=True):
    """Return the inputs, weight, bias and output gradient for a layer of either type."""
    if is_conv(shape):
        block = kernels.ConvBlock(*shape)
        input_shape, output_shape = block.input_shape, block.output_shape
        weight_shape = (shape[3], shape[2], 3, 3)
    else:
        input_shape, output_shape, weight_shape = shape[:1], shape[1:2], (shape[1], shape[0])
    sizes = {
        "inputs": (sample_count, *input_shape),
        "weight": weight_shape,
        "bias": weight_shape[:1],
        "output_gradient": (sample_count, *output_shape),
    }
    generator = np.random.default_rng(seed)
    return {
        name: np.float32(
            generator.integers(-2, 3, size) if use_integers else generator.normal(size=size)
        )
        for name, size in sizes.items()
    }


def run_kernel(shape, inputs, weight, bias, output_gradient, needs_input_gradient=True):
    """Return the output and the gradients of the weight, the bias and the input."""
    if is_conv(shape):
        layer = kernels.ConvBlock(*shape)
        output, saved = layer.forward(inputs, weight, bias)
        assert_array_equal(layer.evaluate(inputs, weight, bias), output)
    else:
        layer = kernels.Linear(*shape)
        output = saved = layer.forward(inputs, weight, bias)
    weight_gradient = np.full(weight.shape, 12345, np.float32)
    bias_gradient = np.full(bias.shape, 12345, np.float32)
    input_gradient = layer.backward(
        inputs, weight, saved, output_gradient, weight_gradient, bias_gradient, needs_input_gradient
    )
    return output, weight_gradient, bias_gradient, input_gradient


def run_pytorch(shape, inputs, weight, bias, output_gradient):
    """Return what `run_kernel` returns, computed in float64."""
    inputs, weight, bias = (
        torch.tensor(array, dtype=torch.float64, requires_grad=True)
        for array in (inputs, weight, bias)
    )
    if is_conv(shape):
        convolved = functional.conv2d(inputs.permute(0, 3, 1, 2), weight, bias, padding=1)
        output = functional.max_pool2d(functional.relu(convolved), 2)
        if not shape[4]:
            output = output.permute(0, 2, 3, 1)
    else:
        output = functional.linear(inputs, weight, bias)
        if shape[2]:
            output = functional.relu(output)
    output.backward(torch.tensor(output_gradient, dtype=torch.float64))
    return [tensor.numpy() for tensor in (output.detach(), weight.grad, bias.grad, inputs.grad)]


def assert_results_equal(actual_results, expected_results):
    for actual, expected in zip(actual_results, expected_results, strict=True):
        assert_array_equal(actual, expected)


def assert_matches_pytorch(shape, arrays):
    expected_output, *expected_gradients = run_pytorch(shape, **arrays)
    output, *gradients = run_kernel(shape, **arrays)
    assert_allclose(output, expected_output, rtol=2e-7)
    assert_results_equal(gradients, expected_gradients)
    _, *gradients = run_kernel(shape, **arrays, needs_input_gradient=False)
    assert_results_equal(gradients, [*expected_gradients[:2], None])


@property_settings
@given(conv_shapes, sample_counts, seeds)
@example((32, 32, 1, 16, False), 8, 0)
@example((16, 16, 16, 32, False), 8, 0)
@example((8, 8, 32, 64, True), 9, 0)
@example((28, 28, 3, 24, False), 2, 0)
@example((7, 7, 48, 100, True), 15, 0)
@example((64, 48, 8, 12, False), 2, 0)
@example((2, 2, 4, 1, False), 70, 0)
def test_conv_block_equals_pytorch_including_ties(shape, sample_count, seed):
    assert_matches_pytorch(shape, draw_arrays(shape, sample_count, seed))


@property_settings
@given(linear_shapes, sample_counts, seeds)
@example((1024, 30, False), 80, 0)
def test_linear_equals_pytorch(shape, sample_count, seed):
    assert_matches_pytorch(shape, draw_arrays(shape, sample_count, seed))


@property_settings
@given(conv_shapes, sample_counts, seeds)
def test_input_gradient_can_overwrite_the_inputs(shape, sample_count, seed):
    arrays = draw_arrays(shape, sample_count, seed)
    _, *expected_gradients = run_kernel(shape, **arrays)
    inputs, weight, bias, output_gradient = arrays.values()
    block, gradients = kernels.ConvBlock(*shape), (np.empty_like(weight), np.empty_like(bias))
    _, mask = block.forward(inputs, weight, bias)
    block.backward(list(inputs), weight, mask, output_gradient, *gradients, overwrites_inputs=True)
    assert_results_equal([*gradients, inputs], expected_gradients)


def draw_integers(generator, shape):
    return np.float32(generator.integers(-2, 3, shape))


@pytest.mark.parametrize(
    "shape",
    [(32, 32, 1, 16, False), (16, 16, 16, 32, False), (8, 8, 32, 64, True), (1024, 30, True)],
)
def test_rounding_error_is_at_float32_level(shape):
    arrays = draw_arrays(shape, 4, seed=1, use_integers=False)
    results = zip(run_kernel(shape, **arrays), run_pytorch(shape, **arrays), strict=True)
    for actual, expected in results:
        assert_allclose(actual, expected, rtol=0, atol=1e-5 * np.abs(expected).max())


@pytest.mark.parametrize("input_channels", [1, 16])
def test_constant_region_selects_first_position(input_channels):
    shape = (12, 12, input_channels, 16, False)
    arrays = draw_arrays(shape, 1, seed=2, use_integers=False)
    inputs = np.full_like(arrays["inputs"], 0.7)
    output, mask = kernels.ConvBlock(*shape).forward(inputs, arrays["weight"], arrays["bias"])
    is_active = output[:, 2:4, 2:4] > 0
    assert is_active.any()
    assert not mask[:, 2:4, 2:4][is_active].any()


def test_ties_broken_by_rounding_do_not_change_parameter_gradients():
    """Positions in a silent region are the same function of the parameters of both blocks."""
    shapes = (32, 32, 1, 16, False), (16, 16, 16, 32, False)
    first, second = (draw_arrays(shape, 2, seed=3, use_integers=False) for shape in shapes)
    first["inputs"][:, :, 11:] = -0.7
    gradients = []
    for run_layer in (run_kernel, run_pytorch):
        second["inputs"] = run_layer(shapes[0], **first)[0]
        _, *second_gradients, first["output_gradient"] = run_layer(shapes[1], **second)
        gradients.append([*run_layer(shapes[0], **first)[1:3], *second_gradients])
    for actual, expected in zip(*gradients, strict=True):
        assert_allclose(actual, expected, rtol=0, atol=1e-5 * np.abs(expected).max())


@property_settings
@given(
    conv_shapes | linear_shapes,
    seeds,
    st.sampled_from(["inputs", "weight", "bias"]),
    st.sampled_from([np.nan, np.inf, -np.inf]),
)
def test_non_finite_value_reaches_output(shape, seed, name, value):
    arrays = draw_arrays(shape, 2, seed)
    arrays[name].flat[seed % arrays[name].size] = value
    actual, expected = run_kernel(shape, **arrays)[0], run_pytorch(shape, **arrays)[0]
    assert not np.isfinite(actual[~np.isfinite(expected)]).any()
    # Winograd's transforms spread a non-finite value over its tile, but not to another sample.
    is_finite_sample = np.isfinite(arrays["inputs"]).reshape(2, -1).all(axis=1)
    if name == "inputs":
        assert_allclose(actual[is_finite_sample], expected[is_finite_sample], rtol=2e-7)


@property_settings
@given(conv_shapes | linear_shapes, seeds, st.sampled_from([np.nan, np.inf]), st.booleans())
def test_non_finite_gradient_reaches_parameters(shape, seed, value, needs_input_gradient):
    arrays = draw_arrays(shape, 2, seed)
    arrays["output_gradient"].flat[seed % arrays["output_gradient"].size] = value
    actual = run_kernel(shape, **arrays, needs_input_gradient=needs_input_gradient)
    assert_results_equal(actual[1:3], run_pytorch(shape, **arrays)[1:3])


def copy_unaligned(array, byte_offset):
    return memoryview(bytes(byte_offset) + array.tobytes())[byte_offset:]


@property_settings
@given(conv_shapes | linear_shapes, sample_counts, seeds, st.integers(0, 63), st.data())
def test_result_is_independent_of_buffer_layout(shape, sample_count, seed, byte_offset, data):
    arrays = draw_arrays(shape, sample_count, seed, use_integers=False)
    expected = run_kernel(shape, **arrays)
    for name in ("inputs", "output_gradient"):
        boundaries = sorted(data.draw(st.lists(st.integers(0, sample_count), max_size=3)))
        arrays[name] = [
            copy_unaligned(part, byte_offset) for part in np.split(arrays[name], boundaries)
        ]
    for name in ("weight", "bias"):
        values = np.frombuffer(copy_unaligned(arrays[name], byte_offset), np.float32)
        arrays[name] = values.reshape(arrays[name].shape)
    assert_results_equal(run_kernel(shape, **arrays), expected)


@property_settings
@given(conv_shapes | linear_shapes, seeds)
def test_result_is_independent_of_previous_call(shape, seed):
    arrays = draw_arrays(shape, 3, seed, use_integers=False)
    expected = run_kernel(shape, **arrays)
    run_kernel(shape, **{name: np.full_like(array, np.nan) for name, array in arrays.items()})
    assert_results_equal(run_kernel(shape, **arrays), expected)


@pytest.mark.parametrize("shape", [(4, 4, 1, 3, False), (4, 4, 8, 3, True), (5, 3, True)])
def test_empty_batch_has_zero_gradients(shape):
    arrays = draw_arrays(shape, 0, seed=0) | {"inputs": [], "output_gradient": []}
    output, weight_gradient, bias_gradient, input_gradient = run_kernel(shape, **arrays)
    assert len(output) == len(input_gradient) == 0
    assert not weight_gradient.any()
    assert not bias_gradient.any()


@pytest.mark.parametrize("shape", [(4, 4, 5, 3, False), (5, 3, False)])
@pytest.mark.parametrize("name", ["inputs", "weight", "bias", "output_gradient"])
def test_invalid_buffer_is_rejected(shape, name):
    arrays = draw_arrays(shape, 2, seed=0)
    array = arrays[name]
    with pytest.raises(ValueError, match=f"{name} has {array.nbytes - 4} bytes"):
        run_kernel(shape, **arrays | {name: array.ravel()[1:]})
    with pytest.raises(ValueError, match=f"{name} has format 'i'"):
        run_kernel(shape, **arrays | {name: array.astype(np.int32)})
    with pytest.raises(ValueError, match="contiguous"):
        run_kernel(shape, **arrays | {name: array[::-1]})


def test_invalid_backward_arguments_are_rejected():
    block = kernels.ConvBlock(4, 4, 5, 3)
    inputs, weight, bias, gradient = draw_arrays((4, 4, 5, 3, False), 2, seed=0).values()
    _, mask = block.forward(inputs, weight, bias)
    with pytest.raises(ValueError, match="output_gradient has 1 samples, expected 2"):
        block.backward(inputs, weight, mask, gradient[:1], weight.copy(), bias.copy())
    with pytest.raises(ValueError, match="mask has 12 bytes, expected 24"):
        block.backward(inputs, weight, mask[:1], gradient, weight.copy(), bias.copy())
    with pytest.raises(ValueError, match="weight_gradient has 12 bytes"):
        block.backward(inputs, weight, mask, gradient, bias.copy(), bias.copy())
    bias.flags.writeable = False
    with pytest.raises(ValueError, match="read-only"):
        block.backward(inputs, weight, mask, gradient, weight.copy(), bias)


def test_image_smaller_than_window_is_rejected():
    shape = (1, 4, 1, 1, False)
    with pytest.raises(ValueError, match="height = 1"):
        run_kernel(shape, **draw_arrays(shape, 1, seed=0))


def test_instruction_set_selection(instruction_set):
    with pytest.raises(ValueError, match="'mmx'"):
        kernels.set_instruction_set("mmx")
    assert kernels.get_instruction_set() == instruction_set
    assert kernels.list_instruction_sets()[-1] == "portable"


def test_the_sampler_draws_the_same_clips_without_kernels(monkeypatch):
    def draw_batches():
        sampler = BatchSampler(np.arange(100, 107), 2**64 - 3)
        return [sampler.draw_batch(size).tolist() for size in (3, 0, 20, 1)]

    expected = draw_batches()
    monkeypatch.setattr(kernels, "is_available", lambda: False)
    assert draw_batches() == expected
