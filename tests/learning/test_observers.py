"""PyTorch's observers resize their buffers, and have their own ways to load them."""

import numpy as np
import pytest
import safetensors.numpy
from tests.learning.test_user_models import assert_same_state, train_in_pytorch

from orbitsplit import InputError, run_job
from orbitsplit.learning.layout import parse_tensors

LAYERS = """
from torch.ao import quantization
from torch.ao.quantization import HistogramObserver, MinMaxObserver, PerChannelMinMaxObserver

def prepare_convolution(version):
    model = Sequential(Conv2d(2, 2, 1), ReLU())
    model.qconfig = quantization.get_default_qat_qconfig("x86", version)
    return quantization.prepare_qat(model)
"""
pytestmark = [
    pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::UserWarning"),
]


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize(
    "layer", ["prepare_convolution(0)", "prepare_convolution(1)", "HistogramObserver(4)"]
)
def test_observer_trains_as_in_pytorch(create_layer_learner, train_version, layer, cut):
    learner = create_layer_learner(layer, {"model.cut": cut})
    assert_same_state(train_version(learner, [0])[0], train_in_pytorch(learner, [0]))


def test_buffer_that_the_first_clips_resize_is_refused_by_name(create_layer_learner):
    with pytest.raises(InputError, match=r"1\.min_val.* shape.*one batch"):
        create_layer_learner("PerChannelMinMaxObserver(1)")


def test_initial_weights_are_not_taken_for_an_older_format(create_layer_learner, tmp_path):
    tensors = parse_tensors(create_layer_learner("MinMaxObserver(eps=0.5)").initial_version)
    safetensors.numpy.save_file(tensors, path := tmp_path / "initial.safetensors")
    overrides = {"model.initial_weights_path": str(path), "model.match_initial_weights": False}
    learner = create_layer_learner("MinMaxObserver(eps=0.5)", overrides)
    assert parse_tensors(learner.initial_version)["1.eps"] == 0.5


def test_loaded_model_has_the_version(write_model, repository_directory, tmp_path):
    expression = "Sequential(MinMaxObserver(eps=0.5), Flatten(), LazyLinear(class_count))"
    overrides = {"model.factory": write_model(expression, LAYERS), "stop.max_versions": 1}
    path = repository_directory / "tests/scenarios/tiny.toml"
    run = run_job(path, tmp_path / "run", overrides=overrides, process_limit=1, report=False)
    for name, value in run.load_model(1).state_dict().items():
        np.testing.assert_array_equal(value, run.load_version(1)[name], name)
