"""Jobs with mixed cuts equal a plain PyTorch loop, from docs/reference/sensor-types.md.

A sensor's batch is all of its clips, so only SplitFed V2's order of the sensors is random.
"""

import copy
import itertools
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from tests.oracle import typed_models
from tests.oracle.jobs import list_steps
from torch import nn

import orbitsplit
from orbitsplit.verify import verify_run

DIRECTORY = Path(__file__).parent
CLASS_COUNT, SENSOR_COUNT, BATCH_SIZE, STEP_COUNT, LEARNING_RATE = 4, 6, 4, 2, 0.1


def create_builtin_model(input_shape, class_count):
    blocks = [
        nn.Sequential(nn.Conv2d(*channels, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2))
        for channels in ((1, 4), (4, 6))
    ]
    layers = nn.Flatten(), nn.Linear(54, 8), nn.ReLU(), nn.Linear(8, class_count)
    return nn.Sequential(*blocks, *layers)


# Each has its settings, its class, and the cuts of a relay's three sensors. The second is the deepest.
BUILTIN = {"conv_channels": [4, 6], "hidden_units": [8]}
MODELS = {
    "builtin_blocks": (BUILTIN, create_builtin_model, (1, 2, 0)),
    "builtin_frozen": (BUILTIN | {"frozen": ["0"]}, create_builtin_model, (1, 4, 2)),
    "builtin_linear": (BUILTIN, create_builtin_model, (4, 5, 2)),
    "named": (
        {"factory": f"{DIRECTORY}/typed_models.py:NamedModel"},
        typed_models.NamedModel,
        ("conv1", "hidden", "norm2"),
    ),
    "sequence": (
        {"factory": f"{DIRECTORY}/typed_models.py:create_sequence"},
        typed_models.create_sequence,
        (4, "6", 0),
    ),
}


def quantize_tensor(tensor):
    step = ((tensor.max() - tensor.min()) / 255).clamp(min=1e-38)
    return ((tensor - tensor.min()) / step).round() * step + tensor.min()


def average_rows(tensor):
    tensor = tensor.clone()
    tensor[:, 0] = tensor[:, 0].mean(-1, keepdim=True) if tensor.ndim > 2 else 0
    return tensor


CODECS = {
    "float32": ({}, torch.clone),
    "8_bits": ({"activation_bits": 8}, quantize_tensor),
    "own": ({"activation_codec_factory": f"{DIRECTORY}/typed_models.py:RowCodec"}, average_rows),
}


def list_layers(model):
    """Return the model's computation in order, with the cut that follows each step."""
    if isinstance(model, nn.Sequential):
        return list(enumerate(model._modules.values(), 1))
    return [
        ("conv1", model.conv1),
        ("norm1", model.norm1),
        (None, lambda values: nn.functional.avg_pool2d(values.tanh(), 2)),
        ("conv2", model.conv2),
        ("norm2", model.norm2),
        (None, lambda values: values.tanh().flatten(1)),
        ("hidden", model.hidden),
        ("norm3", model.norm3),
        (None, torch.tanh),
        ("head", model.head),
    ]


def count_layers(model, cut):
    if isinstance(model, nn.Sequential):
        return int(cut) + isinstance(cut, str)
    return [name for name, _ in list_layers(model)].index(cut) + 1


def run_layers(model, values, start, end=None):
    for _, layer in list_layers(model)[start:end]:
        values = layer(values)
    return values


def train_round(model, scheme, batches, own_counts, deepest_count, apply_codec, orders):
    """Return the mean change. Each sensor has a copy, of which it runs its `own_counts` layers."""
    fronts = [copy.deepcopy(model) for _ in batches]
    backs = [copy.deepcopy(model) for _ in batches[: None if scheme == "splitfed_v1" else 1]]
    for order in orders:
        for group in [order] if scheme == "merged" else [[sensor] for sensor in order]:
            back = backs[group[0] % len(backs)]
            sent = [run_layers(fronts[i], batches[i][0], 0, own_counts[i]) for i in group]
            received = [apply_codec(values.detach()).requires_grad_() for values in sent]
            middles = [
                run_layers(fronts[i], values, own_counts[i], deepest_count)
                for i, values in zip(group, received, strict=True)
            ]
            logits = run_layers(back, torch.cat(middles), deepest_count)
            labels = torch.cat([batches[i][1] for i in group])
            # A copy gets the gradient of its own sensor's mean loss, and the back that of their mean.
            (len(group) * nn.functional.cross_entropy(logits, labels)).backward()
            for values, leaf in zip(sent, received, strict=True):
                if values.requires_grad:
                    values.backward(apply_codec(leaf.grad))
            for node, divisor in [(back, len(group)), *((fronts[i], 1) for i in group)]:
                for parameter in (item for item in node.parameters() if item.grad is not None):
                    parameter.data -= LEARNING_RATE * parameter.grad / divisor
                node.zero_grad()
    frozen_names = [name for name, item in model.named_parameters() if not item.requires_grad]
    return {
        name: sum(
            sum((node.state_dict()[name] - value).double() for node in nodes) / len(nodes)
            for nodes in (fronts, backs)
        )
        for name, value in model.state_dict().items()
        if "tracked" not in name and name not in frozen_names
    }


def run_job(directory, images, labels, model_settings, training, cuts):
    arrays = {"images": images.numpy(), "labels": labels.numpy()}
    splits = {f"{split}_{key}": arrays[key] for split in ("train", "test") for key in arrays}
    np.savez(directory / "clips.npz", **splits)
    rows = [f"{clip // BATCH_SIZE},{clip}\n" for clip in range(len(labels))]
    (directory / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
    types = [
        {"name": f"type {index}", "fraction": 1 / 3, "cut": cut} for index, cut in enumerate(cuts)
    ]
    overrides = {
        "fleet.sensors_per_relay": 3,
        "fleet.regions.0.relay_count": 1,
        "fleet.regions.1.relay_count": 1,
        "round.buffer_size": 2,
        "model.factory": None,
        "model.cut": None,
        **{f"model.{key}": value for key, value in model_settings.items()},
        "sensors.types": types,
        "data.path": str(directory / "clips.npz"),
        "data.partition_path": str(directory / "partition.csv"),
        "training": training
        | {"batch_size": BATCH_SIZE, "steps_per_round": STEP_COUNT, "learning_rate": LEARNING_RATE},
        "strategy.optimizer": "fedavg",
        "stop.max_versions": 3,
    }
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    orbitsplit.run_job(DIRECTORY / "scenario.toml", directory / "run", **options)
    return orbitsplit.load_run(directory / "run")


def measure_error(expected, actual):
    """Return the distance, relative to the size of the change."""
    squares = [
        ((actual[name] - value).square().sum(), value.square().sum())
        for name, value in expected.items()
    ]
    return float((sum(pair[0] for pair in squares) / sum(pair[1] for pair in squares)).sqrt())


SCHEMES = ("merged", "splitfed_v1", "splitfed_v2")
CASES = [
    *itertools.product(("builtin_blocks", "named"), SCHEMES, ("float32", "8_bits")),
    *itertools.product(("builtin_linear", "sequence"), ["merged"], ["8_bits"]),
    *itertools.product(MODELS, ["merged"], ["own"]),
]


@pytest.mark.parametrize(("model_name", "scheme", "codec_name"), CASES)
def test_mixed_cuts_equal_a_plain_loop(tmp_path, model_name, scheme, codec_name):
    (settings, create_model, cuts), (training, apply_codec) = MODELS[model_name], CODECS[codec_name]
    torch.set_num_threads(1)
    generator = torch.Generator().manual_seed(0)
    labels = torch.randint(CLASS_COUNT, [SENSOR_COUNT * BATCH_SIZE], generator=generator)
    images = torch.randn(len(labels), 1, 12, 12, generator=generator)
    run = run_job(tmp_path, images, labels, settings, training | {"scheme": scheme}, cuts)
    assert verify_run(run.path).passed
    model, steps = create_model((1, 12, 12), CLASS_COUNT), list_steps(run)
    for name in settings.get("frozen", ()):
        model.get_submodule(name).requires_grad_(False)
    counts = [count_layers(model, cut) for cut in cuts]
    all_batches = list(zip(images.split(BATCH_SIZE), labels.split(BATCH_SIZE), strict=True))
    permutations = list(itertools.permutations(range(3)))[: None if scheme == "splitfed_v2" else 1]
    errors, deepest_errors = [], []
    for entry in (entry for manifest in run.manifests[2:4] for entry in manifest["contributions"]):
        relay, base = int(entry["relay"].removeprefix("relay-")), entry["base_version"]
        assert steps[relay, base] == [list(range(3 * relay, 3 * relay + 3))] * STEP_COUNT
        model.load_state_dict(
            {name: torch.tensor(item) for name, item in run.load_version(base).items()}
        )
        actual = load_file(run.path / f"payloads/{entry['id']}.safetensors")
        arguments = (model, scheme, all_batches[3 * relay : 3 * relay + 3])
        error, orders = min(
            (
                measure_error(
                    train_round(*arguments, counts, counts[1], apply_codec, item), actual
                ),
                item,
            )
            for item in itertools.product(permutations, repeat=STEP_COUNT)
        )
        deepest = train_round(*arguments, [counts[1]] * 3, counts[1], apply_codec, orders)
        errors.append(error)
        deepest_errors.append(measure_error(deepest, actual))
    print(
        f"errors: {np.round(errors, 7)}; with the codec at the deepest cut: {np.round(deepest_errors, 5)}"
    )
    # With 8 bits, a rounding error can move a value to the next level.
    assert len(errors) == 4 and np.median(errors) < 2e-5
    assert max(errors) < (2e-3 if codec_name == "8_bits" else 2e-5)
    assert codec_name == "float32" or min(deepest_errors) > 2e-4

    if model_name == "named":  # `model.cut` has its default, which this model does not have.
        logits = run.load_model(3)(images).detach()
        model.load_state_dict(load_file(run.path / "versions/000003.safetensors"))
        torch.testing.assert_close(logits, model.eval()(images).detach())
