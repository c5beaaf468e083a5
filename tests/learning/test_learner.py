"""Repeatability, divergence, initial weights, central training and invalid models."""

import itertools
import multiprocessing
import pickle
import subprocess
import sys

import numpy as np
import pytest
from tests.learning.central import train_centrally

from orbitsplit.data.partition import Partition
from orbitsplit.errors import InputError, JobError
from orbitsplit.learning import kernels
from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.training.sampler import BatchSampler

DROPOUT_MODEL = (
    "Sequential(Conv2d(2, 3, 3), BatchNorm2d(3), Dropout(), Flatten(), Dropout(), Linear(240, 5))"
)


def test_dropout_does_not_depend_on_other_sessions(create_learner, write_model):
    learner = create_learner({"model.factory": write_model(DROPOUT_MODEL), "model.cut": 3})

    def train_round(seed):
        back = learner.start_back(learner.initial_version, seed)
        front = learner.start_front(back.front, 0, seed)
        for _ in range(3):
            batch = front.forward()
            yield None
            gradient = back.step([(0, *batch)])[0]
            yield learner.evaluate(learner.initial_version)
            front.backward(gradient)
        yield back.finish_round([(0, front.get_weights(), 1)])

    sequential = [list(train_round(seed)) for seed in (1, 2)]
    interleaved = list(zip(train_round(1), train_round(2), strict=True))
    assert interleaved == list(zip(*sequential, strict=True))
    assert sequential[0][-1] != sequential[1][-1]


def test_dropout_mask_changes_at_each_step(create_learner, write_model):
    learner = create_learner({"model.factory": write_model(DROPOUT_MODEL), "model.cut": 3})
    front = learner.start_front(learner.start_back(learner.initial_version, 0).front, 0, 0)
    masks = [np.frombuffer(front.forward()[0], np.float32) == 0 for _ in range(2)]
    assert 0.4 < np.mean(masks[0] != masks[1]) < 0.6


@pytest.mark.parametrize("has_user_model", [False, True])
def test_results_do_not_depend_on_buffer_alignment_or_lifetime(
    create_learner, train_version, write_model, has_user_model
):
    learner = create_learner(
        {"model.factory": write_model(DROPOUT_MODEL)} if has_user_model else {}
    )
    scratch = bytearray(1 << 16)

    def receive_buffer(buffer):
        scratch[:] = b"\xff" * len(scratch)
        scratch[1 : 1 + len(buffer)] = buffer
        return memoryview(scratch)[1 : 1 + len(buffer)].toreadonly()

    back = learner.start_back(receive_buffer(learner.initial_version), 0)
    front = learner.start_front(receive_buffer(back.front), 0, 0)
    for _ in range(3):
        activations, labels = front.forward()
        front.backward(receive_buffer(back.step([(0, receive_buffer(activations), labels)])[0]))
    update = back.finish_round([(0, receive_buffer(front.get_weights()), 1)])
    assert update == train_version(learner, [0])[1]


def test_forked_process_computes_the_same_version(create_learner, train_version, write_model):
    learner = create_learner({"model.factory": write_model(DROPOUT_MODEL)})
    expected = train_version(learner)
    process = multiprocessing.get_context("fork").Process(
        target=lambda: sys.exit(train_version(learner) != expected)
    )
    process.start()
    process.join()
    assert process.exitcode == 0


@pytest.mark.skipif(not kernels.is_available(), reason="the native kernels were not compiled")
def test_builtin_model_does_not_import_pytorch():
    script = (
        "import numpy, sys, orbitsplit.learning.learner as learner, orbitsplit.scenario as scenario\n"
        "images = numpy.zeros((1, 1, 32, 32))\n"
        "model = learner.build_split_model(scenario.load_scenario(None).model, images, 30, 1)\n"
        "print(model.front.layout.value_count + model.back.layout.value_count, 'torch' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "54046 False\n"


@pytest.mark.parametrize("has_user_model", [False, True])
def test_initial_version_depends_on_the_seed_alone(create_learner, write_model, has_user_model):
    overrides = {"model.factory": write_model(DROPOUT_MODEL)} if has_user_model else {}
    first, second, third = (
        create_learner(overrides | {"seed": seed, "model.cut": cut}).initial_version
        for seed, cut in ((1, 1), (1, 2), (2, 1))
    )
    assert first == second != third


def test_sampler_draws_every_clip_once_an_epoch():
    sampler = BatchSampler(np.arange(10, 16), 0)
    indices = np.concatenate([sampler.draw_batch(size) for size in (4, 4, 10)])
    assert np.sort(indices.reshape(3, 6)).tolist() == [list(range(10, 16))] * 3


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("bit_count", [8, 32])
@pytest.mark.parametrize(
    ("learning_rate", "step_count", "defect"), [(1e30, 4, "non_finite"), (1e6, 1, "out_of_range")]
)
def test_divergence_is_a_defect(
    create_learner, train_version, bit_count, learning_rate, step_count, defect
):
    learner = create_learner(
        {
            "training.learning_rate": learning_rate,
            "training.steps_per_round": step_count,
            "training.activation_bits": bit_count,
            "training.update_bits": bit_count,
        }
    )
    assert train_version(learner)[1].defect == defect


def test_infinite_constant_buffer_is_no_defect(create_learner, train_version, write_model):
    definitions = """
        class Clamp(Module):
            def __init__(self):
                super().__init__()
                self.register_buffer("bound", torch.tensor([-float("inf")]))
            def forward(self, inputs):
                return torch.maximum(inputs, self.bound)
        """
    factory = write_model("Sequential(Flatten(), Clamp(), Linear(240, 5))", definitions)
    version, update = train_version(create_learner({"model.factory": factory}))
    assert update.defect is None
    assert parse_tensors(version)["1.bound"] == -np.inf


def test_flop_counts_agree_between_backends(create_learner, monkeypatch):
    keys = ("front_flops_per_clip", "back_flops_per_clip", "parameter_count", "activation_shape")
    descriptions = [create_learner().describe_model()]
    monkeypatch.setattr(kernels, "is_available", lambda: False)
    descriptions.append(create_learner().describe_model())
    for description in descriptions:
        assert [description[key] for key in keys] == [
            2 * 2 * 120 * 72 + 5 * 480 + 4 * 120,
            3 * 2 * (30 * 216 + 36 * 7 + 7 * 5) + 5 * 180 + 4 * 36 + 4 * 7 + 2 * 5,
            76 + 222 + 259 + 40,
            [4, 6, 5],
        ]
    assert "not compiled" in descriptions[1]["kernel"]


def test_training_starts_from_saved_weights(create_learner, train_version, tmp_path):
    version, _ = train_version(create_learner())
    path = tmp_path / "weights.safetensors"
    path.write_bytes(version)
    assert (
        create_learner(
            {"model.initial_weights_path": str(path), "model.match_initial_weights": False}
        ).initial_version
        == version
    )


@pytest.mark.parametrize(
    ("replacements", "message"),
    [
        ({"extra": np.zeros(1)}, r"unknown tensors \['extra'\]"),
        ({"0.0.bias": np.zeros(3)}, r"'0.0.bias' has shape \(3,\), expected \(4,\)"),
        ({"0.0.bias": np.full(4, np.nan)}, "'0.0.bias' has non-finite values"),
        (None, "cannot be read as a safetensors file"),
    ],
)
def test_invalid_saved_weights_are_refused(create_learner, tmp_path, replacements, message):
    tensors = parse_tensors(create_learner().initial_version)
    path = tmp_path / "weights.safetensors"
    path.write_bytes(format_tensors(tensors | replacements) if replacements else b"text")
    with pytest.raises(InputError, match=rf"model.initial_weights_path.*{message}"):
        create_learner(
            {"model.initial_weights_path": str(path), "model.match_initial_weights": False}
        )


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"model.cut": 7}, "model.cut = 7 must be from 0 to 6"),
        ({"model.cut": "0.1"}, "is cut between its children"),
        ({"model.conv_channels": [2, 2, 2, 2]}, "halves the 12 x 10 input to 0 x 0"),
        ({"model.hidden_units": [65536, 65536]}, "the limit is"),
    ],
)
def test_invalid_builtin_model_is_refused(create_learner, overrides, message):
    with pytest.raises(InputError, match=message):
        create_learner(overrides)


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("1 / 0", "ZeroDivisionError"),
        ("[Linear(1, 1)]", "returned a list, expected an nn.Module"),
        ("Sequential()", "model.cut = 1"),
        (
            "Sequential(Flatten(), Linear(3, 5))",
            r"layer 1 \(Linear\) fails on clips of shape \(240,\)",
        ),
        ("Sequential(Flatten(), Linear(240, 4))", r"shape \(4,\), expected \(5,\)"),
        ("Sequential(Flatten(), AdaptiveAvgPool1d(5))", "no trainable parameter"),
        ("Sequential(Flatten(0), Linear(480, 5))", "ends a half of the model"),
        ("Sequential(tied := Linear(10, 10), tied, Flatten(), Linear(240, 5))", "tied"),
        ("Sequential(Flatten(), Linear(240, 5), BatchNorm1d(5))", "training.batch_size = 1"),
    ],
)
def test_invalid_user_model_is_refused(create_learner, write_model, expression, message):
    with pytest.raises(InputError, match=message):
        create_learner({"model.factory": write_model(expression), "training.batch_size": 1})


def test_central_training_learns_and_repeats(create_learner):
    learner = create_learner(
        {"data.clips_per_sensor": 100, "data.partition": "iid", "model.hidden_units": [32]}
    )
    first, second = (list(itertools.islice(train_centrally(learner, 10, 1), 5)) for _ in range(2))
    assert first == second
    assert len(set(first)) == 5
    assert learner.evaluate(first[-1]).accuracy > 0.6


def test_central_training_applies_the_server_optimizer(create_learner):
    def compute_first_change(server_learning_rate):
        overrides = {"training.scheme": "central", "strategy.optimizer": "fedavg"}
        learner = create_learner(overrides | {"strategy.learning_rate": server_learning_rate})
        before, after = (
            np.concatenate([value.ravel() for value in parse_tensors(file).values()])
            for file in (learner.initial_version, next(train_centrally(learner, 1, 1)))
        )
        return after - before

    change = compute_first_change(1)
    assert np.abs(change).max() > 1e-3
    assert compute_first_change(3) == pytest.approx(3 * change, abs=1e-6)


def test_central_training_draws_a_shared_clip_as_often_as_any_other(create_learner, monkeypatch):
    learner = create_learner({"training.scheme": "central"})

    def train_on_clips(*clip_indices):
        counts = np.array(list(map(len, clip_indices)))
        partition = Partition(np.concatenate(clip_indices), np.cumsum([0, *counts]), counts)
        monkeypatch.setattr(learner, "partition", partition)
        return next(train_centrally(learner, 1, 1))

    assert train_on_clips([0, 1, 2], [1, 2, 3]) == train_on_clips([0, 1], [2, 3])


def test_central_training_reports_divergence(create_learner):
    with pytest.raises(JobError, match="diverged"):
        next(train_centrally(create_learner({"training.learning_rate": 1e30}), 3, 1))


def test_examples_learn(create_learner, train_version, repository_directory):
    examples = repository_directory / "examples"
    learner = create_learner(
        {
            "model.factory": f"{examples / 'model.py'}:create_model",
            "strategy.factory": f"{examples / 'strategy.py'}:FedAdagrad",
            "data.partition": "iid",
            "data.clips_per_sensor": 100,
            "training.steps_per_round": 12,
        }
    )
    version = learner.initial_version
    for _ in range(10):
        version, _ = train_version(learner, parent=version)
    assert learner.evaluate(version).accuracy > 0.6
    assert learner.merger.get_weight(36, 0) == 2 * learner.merger.get_weight(36, 1)


def test_central_logit_adjustment_counts_the_clips_of_each_step(create_learner):
    """With one clip a step and logits near 0, the loss depends on the adjustment alone."""
    overrides = {"training.sensors_per_round": 1, "training.batch_size": 1}
    overrides |= {"training.learning_rate": 1e-7, "strategy.logit_adjustment": 1}
    learner, losses = create_learner(overrides | {"training.scheme": "central"}), []
    zeros = {name: 0 * value for name, value in parse_tensors(learner.initial_version).items()}
    start_file = learner.version_format.format_version(zeros)
    next(train_centrally(learner, 1, 0, start_file, record_loss=losses.append))
    added_count = learner.scenario.strategy.logit_smoothing / 5
    assert losses == pytest.approx([-np.log((1 + added_count) / (1 + 5 * added_count))], 1e-4)


def test_copy_rebuilds_a_model_whose_initial_weights_have_spectrogram_settings(
    create_learner, train_version, tmp_path
):
    (path := tmp_path / "weights.safetensors").write_bytes(create_learner().initial_version)
    overrides = {"model.initial_weights_path": str(path), "training.optimizer": "adam"}
    overrides["model.initial_origin.class_names"] = [f"class {label}" for label in range(5)]
    learner = create_learner(overrides | {"model.initial_origin.spectrogram": {"duration_s": 1}})
    copy = pickle.loads(pickle.dumps(learner))
    copy.attach_inputs(learner.dataset, learner.partition)
    assert train_version(copy)[0] == train_version(learner)[0]
