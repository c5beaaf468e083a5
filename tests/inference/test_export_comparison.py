"""`export` writes no file that differs from the model for another clip count, or beyond a tie."""

import numpy as np
import onnxruntime
import pytest
import torch

from orbitsplit import InputError, export_run, run_job

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
MODEL = """
import torch
from torch import nn

class Layer(nn.Module):
    def forward(self, x):
        return {expression}

def create(input_shape, class_count):
    return nn.Sequential(nn.Sequential(nn.Flatten(), Layer()), nn.LazyLinear(class_count), nn.Identity())
"""


@pytest.fixture
def train_model(repository_directory, tmp_path):
    def train_model(expression, **settings):
        (tmp_path / "model.py").write_text(MODEL.format(expression=expression))
        overrides = {"model.factory": f"{tmp_path}/model.py:create", "stop.max_versions": 1}
        path, options = repository_directory / "tests/scenarios/tiny.toml", {"process_limit": 1}
        return run_job(
            path, tmp_path / "run", overrides=overrides | settings, report=False, **options
        )

    return train_model


@pytest.mark.parametrize(
    ("condition", "clip_count"), [("> 16", 17), ("== 1", 1), ("% 64 == 0", 64)]
)
def test_branch_on_the_clip_count_is_refused(train_model, tmp_path, condition, clip_count):
    run = train_model(f"2 * x if x.shape[0] {condition} else x")
    with pytest.raises(InputError, match=f"for a batch of {clip_count}, .* differ"):
        export_run(run, tmp_path / "export")
    assert not (tmp_path / "export").exists()


@pytest.mark.parametrize(
    "expression",
    [
        "torch.cat([part.tanh() for part in x.split(32)]) if x.shape[0] > 32 else x.tanh()",
        "x[:, :, None].squeeze()",
    ],
)
def test_equivalent_branches_are_exported(train_model, tmp_path, expression):
    export_run(run := train_model(expression), tmp_path / "export")
    clips, scale = torch.randn(70, *run.info["model"]["input_shape"]), run.load_preprocessing()
    expected = run.load_model()((clips - scale.mean) / scale.standard_deviation).detach().numpy()
    session = onnxruntime.InferenceSession(tmp_path / "export/model.onnx")
    np.testing.assert_allclose(session.run(None, {"clips": clips.numpy()})[1], expected, atol=1e-4)


def test_equal_inputs_are_no_tie(train_model, tmp_path):
    """ONNX Runtime selects other indices among equal values, as in a clip that is saturated."""
    generator = np.random.default_rng(0)
    images = generator.random((16, 12, 12), np.float32)
    images[:3, 1:] = 1
    arrays = {"images": images, "labels": np.arange(16) % 4}
    splits = {f"{split}_{key}": arrays[key] for split in ("train", "test") for key in arrays}
    np.savez(tmp_path / "data.npz", **splits)
    run = train_model(
        "x.kthvalue(100, 1, keepdim=True).indices / 100", **{"data.path": f"{tmp_path}/data.npz"}
    )
    with pytest.raises(InputError, match="differ"):
        export_run(run, tmp_path / "export")


def test_back_without_an_operator_keeps_its_input_name(train_model, tmp_path):
    export_run(train_model("x", **{"model.cut": 2}), tmp_path / "export")
    session = onnxruntime.InferenceSession(tmp_path / "export/back.onnx")
    activations = np.ones((2, 4), np.float32)
    assert np.array_equal(session.run(["logits"], {"activations": activations})[0], activations)
