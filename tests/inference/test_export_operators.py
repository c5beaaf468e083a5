"""Ordinary layers are exported, although PyTorch's exporter or ONNX Runtime lacks their operators."""

import numpy as np
import onnxruntime
import pytest
import torch
from torch import nn
from torch.ao.quantization import FakeQuantize
from torch.nn import functional

from orbitsplit import InputError, export_run, run_job
from orbitsplit.inference.export import _write_onnx
from orbitsplit.inference.export_check import check_export

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
OPEN = pytest.mark.xfail(strict=True, raises=InputError, reason="PyTorch's exporter cannot do it")

PEAK_MODEL = """
import torch
from torch import nn

class Scaling(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("level", torch.tensor(1.0))
    def forward(self, inputs):
        self.level += 0 if self.training else 1
        return inputs / self.level

def create(input_shape, class_count):
    return nn.Sequential(Scaling(), nn.Flatten(), nn.LazyLinear(class_count))
"""


class Branches(nn.Module):
    """Returns each branch's flat output, so that one export covers them all."""

    def __init__(self, branches, dtype=torch.float32):
        super().__init__()
        self.branches, self.dtype = branches, dtype
        self.layers = nn.ModuleList(item for item in branches if isinstance(item, nn.Module))
        self.to(dtype).eval()

    def forward(self, inputs):
        outputs = [branch(inputs.to(self.dtype)) for branch in self.branches]
        return tuple(
            (output[0] if isinstance(output, tuple) else output).flatten(1).float()
            for output in outputs
        )


def export_branches(path, branches, dtype=torch.float32):
    module, inputs = Branches(branches, dtype), torch.randn(16, 4, 12, 10)
    _write_onnx(path, module, inputs[:7], "clips", *(f"branch_{i}" for i in range(len(branches))))
    check_export(path, module, inputs)
    return module


def add_depth(layer):
    return nn.Sequential(nn.Unflatten(1, (1, 4)), layer)


def create_pooling_branches():
    return [
        nn.AvgPool2d(2),
        nn.AvgPool2d(2, divisor_override=1),
        nn.AvgPool2d((3, 2), (2, 3), 1, ceil_mode=True, divisor_override=5),
        nn.AvgPool2d(3, 2, 1, count_include_pad=False, divisor_override=-2),
        add_depth(nn.AvgPool3d(2, divisor_override=3)),
        nn.Sequential(nn.MaxPool2d(2, 3, 1, ceil_mode=True), nn.Linear(4, 3)),
        nn.AdaptiveMaxPool2d((5, 3)),
        nn.AdaptiveMaxPool2d((None, 1)),
        lambda x: functional.adaptive_max_pool2d(x, (5, 13), return_indices=True)[1],
        lambda x: functional.adaptive_max_pool1d(x.flatten(2), 7),
        add_depth(nn.AdaptiveMaxPool3d(3)),
        add_depth(nn.AdaptiveAvgPool3d((3, 5, 1))),
    ]


def create_other_branches():
    return [
        add_depth(nn.Conv3d(1, 2, 3, bias=False)),
        nn.RReLU(),
        lambda x: functional.logsigmoid(200 * x),
        lambda x: functional.scaled_dot_product_attention(x[:, 0], x[:, 1], x[:, 2]),
        lambda x: functional.scaled_dot_product_attention(x, x, x, is_causal=True),
        lambda x: x - x.median(3, keepdim=True).values,
        lambda x: x.kthvalue(3, 2).indices,
        lambda x: x / x.amax() - x.amin((1, 2), keepdim=True),
        lambda x: x.cumprod(3),
        lambda x: (1e-9 * x).log1p(),
        lambda x: (9 * x.abs()).log1p(),
        lambda x: (1e-9 * x).expm1(),
        lambda x: x.expm1(),
        lambda x: torch.hypot(x, x + 1),
        *(lambda x, p=p: torch.cdist(x[:, 0], x[:, 1], p) for p in (0, 1, 2, torch.inf)),
    ]


def create_float64_branches():
    return [
        nn.Sequential(nn.Conv2d(4, 4, 3), nn.GroupNorm(2, 4), nn.GELU(), nn.AvgPool2d(2)),
        nn.Sequential(nn.ConvTranspose2d(4, 4, 3), nn.InstanceNorm2d(4), nn.ELU(), nn.PReLU()),
        nn.Upsample(scale_factor=2, mode="bilinear"),
        nn.Sequential(nn.Flatten(1, 2), nn.GRU(10, 3, batch_first=True)),
        lambda x: (x + 1e9).remainder(1).atan(),  # It needs float64 up to the last operator.
    ]


@pytest.mark.parametrize(
    ("create_branches", "dtype"),
    [
        (create_pooling_branches, torch.float32),
        (create_other_branches, torch.float32),
        (create_float64_branches, torch.float64),
    ],
)
def test_exported_operators_equal_pytorch(tmp_path, create_branches, dtype):
    torch.manual_seed(0)
    module = export_branches(path := tmp_path / "model.onnx", create_branches(), dtype)
    clips = torch.randn(1, 4, 12, 10)
    outputs = onnxruntime.InferenceSession(path).run(None, {"clips": clips.numpy()})
    for actual, expected in zip(outputs, module(clips), strict=True):
        limit = 1e-5 * float(expected.detach().abs().max())
        np.testing.assert_allclose(actual, expected.detach().numpy(), rtol=0, atol=limit)


def test_tie_of_a_rounding_layer_is_no_difference(tmp_path):
    """The file's threshold is one float32 step from the model's, with one value between them."""
    inputs = torch.linspace(-1, 1, 16 * 8).reshape(16, 8)
    threshold = inputs[3, 3].numpy()
    exported = Branches([lambda x: x > float(np.nextafter(threshold, np.float32(-1)))])
    _write_onnx(path := tmp_path / "model.onnx", exported, inputs[:7], "clips", "outputs")
    check_export(path, Branches([lambda x: x > float(threshold)]), inputs)
    with pytest.raises(InputError, match="differ by up to 1 "):
        check_export(path, Branches([lambda x: x > float(threshold) + 0.02]), inputs)


def test_export_has_the_version_of_a_buffer_that_evaluation_updates(repository_directory, tmp_path):
    (tmp_path / "model.py").write_text(PEAK_MODEL)
    overrides = {"model.factory": f"{tmp_path / 'model.py'}:create", "stop.max_versions": 1}
    path = repository_directory / "tests/scenarios/tiny.toml"
    run = run_job(path, tmp_path / "run", overrides=overrides, process_limit=1, report=False)
    export_run(run, tmp_path / "export")
    clips, scale = torch.randn(2, *run.info["model"]["input_shape"]), run.load_preprocessing()
    expected = run.load_model()((clips - scale.mean) / scale.standard_deviation).detach().numpy()
    session = onnxruntime.InferenceSession(tmp_path / "export/model.onnx")
    np.testing.assert_allclose(session.run(None, {"clips": clips.numpy()})[1], expected, atol=1e-4)


def test_lstm_with_projections_is_exported(tmp_path):
    layers = [
        nn.LSTM(10, 6, count, batch_first=True, bidirectional=count > 1, proj_size=3)
        for count in (1, 2)
    ]
    pooling = nn.Sequential(nn.MaxPool2d((12, 1)), nn.Flatten(1, 2))
    export_branches(tmp_path / "model.onnx", [nn.Sequential(pooling, each) for each in layers])


@OPEN
@pytest.mark.parametrize(
    "create_layer",
    [
        lambda: torch.jit.script(nn.Conv2d(4, 4, 3)),
        FakeQuantize,
    ],
    ids=["TorchScript", "FakeQuantize"],
)
def test_layer_is_exported(tmp_path, create_layer):
    export_branches(tmp_path / "model.onnx", [create_layer()])
