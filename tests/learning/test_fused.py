"""Fused rounds: the encoding of a contribution, independence of sensors, and invalid buffers."""

import dataclasses

import numpy as np
import pytest

from orbitsplit.learning import kernels
from orbitsplit.learning.layout import format_tensors
from orbitsplit.learning.merge.checksums import compute_checksums
from orbitsplit.learning.training.fused import FusedBack, FusedPasses, fuse_layers
from orbitsplit.learning.training.halves import StagedPasses
from orbitsplit.learning.training.rounds import BufferLayout, RelayRound, SensorRounds

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")


@pytest.fixture(params=kernels.list_instruction_sets())
def instruction_set(request):
    previous = kernels.get_instruction_set()
    kernels.set_instruction_set(request.param)
    yield
    kernels.set_instruction_set(previous)


def create_buffers(learner, sensors):
    return {sensor: memoryview(bytearray(BufferLayout(learner).byte_count)) for sensor in sensors}


@pytest.mark.parametrize(
    ("scaled_values", "expected_defect"),
    [
        ([0.5, 1.5, 2.5, -0.5, -1.5, 2**31 - 128, 128 - 2**31], None),
        ([2**31], "out_of_range"),
        ([-(2**31)], "out_of_range"),
        ([np.inf], "non_finite"),
        ([np.nan, 2**31], "non_finite"),
        ([2**31, np.nan], "non_finite"),
    ],
)
def test_contribution_equals_the_mergers_encoding(
    create_learner, instruction_set, scaled_values, expected_defect
):
    learner = create_learner({"model.conv_channels": [9, 30], "model.cut": 2})
    layout = learner.merger.layout
    file = format_tensors(layout.view_tensors(np.zeros(layout.value_count, np.float32)))
    front = np.random.default_rng(0).normal(size=learner.front_byte_count // 4).astype(np.float32)
    indices = np.linspace(0, len(front) - 1, len(scaled_values)).astype(int)
    front[indices] = np.divide(scaled_values, learner.back_plan.scale)
    update = FusedBack(learner.back_plan, file, 0.1).finish_round([(0, front, 3)])
    assert update.defect == expected_defect
    assert update == learner.start_back(file, 0).finish_round([(0, front, 3)])


@pytest.mark.parametrize("cut", [1, 2, 5])
def test_sensors_do_not_depend_on_those_in_the_same_call(create_learner, cut):
    learner, sensors = create_learner({"model.cut": cut}), [0, 1, 2]

    def train_round(groups):
        buffers = create_buffers(learner, sensors)
        back = RelayRound(learner, learner.initial_version, 0, buffers)
        hosts = [(SensorRounds(learner), group) for group in groups]
        for fronts, group in hosts:
            fronts.start_fronts({sensor: 2**63 + sensor for sensor in group}, buffers)
        for step in range(4):
            back.step_back(sensors)
            for fronts, group in hosts:
                fronts.step_fronts(group, buffers, is_last=step == 3)
        return back.finish_round(dict.fromkeys(sensors, 1), has_fronts=True)

    assert train_round([sensors]) == train_round([[2, 0], [1]]) == train_round([[0], [1], [2]])


def test_invalid_buffers_and_clips_are_refused(create_learner):
    learner = create_learner()
    buffers = create_buffers(learner, [0])
    back = RelayRound(learner, learner.initial_version, 0, buffers)
    buffers[0][0] = 5
    with pytest.raises(ValueError, match="label 5 is not below class_count = 5"):
        back.step_back([0])
    with pytest.raises(ValueError, match="buffer has 100 bytes"):
        SensorRounds(learner).start_fronts({0: 0}, {0: buffers[0][:100]})
    with pytest.raises(ValueError, match="exceeds the version's"):
        RelayRound(learner, learner.initial_version[:-4], 0, buffers)
    partition = learner.partition
    learner.partition = dataclasses.replace(partition, clip_indices=partition.clip_indices + 200)
    with pytest.raises(ValueError, match="clip_indices below 200"):
        SensorRounds(learner).start_fronts({0: 0}, buffers)


@pytest.mark.parametrize("cut", [1, 2, 3, 5])
@pytest.mark.parametrize("overrides", [{"training.momentum": 0.9}, {"training.activation_bits": 8}])
def test_separate_passes_equal_the_stages(create_learner, train_version, cut, overrides):
    learner = create_learner({"model.cut": cut, "training.max_gradient_norm": 0.5} | overrides)
    update = train_version(learner)[1]
    assert any(learner.setup.fused_layers.values())
    learner.setup.fused_layers.update(dict.fromkeys(learner.setup.fused_layers))
    assert train_version(learner)[1] == update


@pytest.mark.parametrize(("half_name", "cut"), [("front", 2), ("back", 1)])
@pytest.mark.parametrize("channels", [[16, 32, 64], [3, 9, 70]])
def test_repeated_samples_have_the_results_of_the_stages(
    create_learner, instruction_set, half_name, cut, channels
):
    setup = create_learner({"model.conv_channels": channels, "model.cut": cut}).setup
    chain, generator = getattr(setup.model, half_name), np.random.default_rng(0)
    weights = generator.normal(0, 0.2, chain.parameter_count).astype(np.float32)
    # The repeats are adjacent, in different groups of the backward pass, and too far apart.
    indices = [0, 0, 1, 2, 1, 0, *range(3, 22), 2, 21, 21, 21]
    shape = (22, *chain.stages[0].kernel.input_shape)
    inputs = generator.normal(size=shape).astype(np.float32)[indices]
    inputs[-1].flat[-1] += 1  # No probe reads that value.

    def run_passes(passes):
        output = passes.forward(inputs.copy(), None).reshape(len(indices), -1)
        gradient = np.cos(output)
        gradient[4, -8:] += 1  # The gradient of a repeated input can differ.
        results = passes.backward(gradient, half_name == "back", 1, set())
        return [np.asarray(array).tobytes() for array in (output, *results) if array is not None]

    expected = run_passes(StagedPasses(chain, weights, 0))
    assert run_passes(FusedPasses(chain, fuse_layers(chain), weights)) == expected


def test_separate_passes_refuse_wrong_sizes(create_learner):
    setup = create_learner().setup
    chain, images = setup.model.front, setup.images[:4]
    half = setup.create_half(chain, np.zeros(chain.parameter_count, np.float32), 0)
    for inputs, output in ((images[:0], None), (images, np.zeros(5, np.float32))):
        with pytest.raises(ValueError, match=r"no sample|output has 20 bytes"):
            half.forward(inputs, output)
    with pytest.raises(ValueError, match="gradient has 3 samples, expected 4"):
        half.backward(half.forward(images)[:3], needs_input_gradient=False)


@pytest.mark.parametrize("count", [0, 1, 15, 70_001])
def test_checksums_of_words_equal_those_of_sums(count):
    words = np.random.default_rng(0).integers(-(2**31), 2**31, 2 * count, np.int32)
    for values in (words, words[::2], np.frombuffer(b"0" + words.tobytes(), np.int32, offset=1)):
        assert compute_checksums(values) == compute_checksums(values.astype(np.int64))
