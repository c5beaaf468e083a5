"""FixMatch, views and a model's other outputs equal a plain PyTorch loop.

The rules are those of docs/reference/unlabelled-clips.md. A sensor's batch is all of its clips, so
only the order of its rows, and SplitFed V2's order of the sensors, is random.
"""

import copy
import itertools
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from tests.oracle import view_models
from tests.oracle.test_sensor_types import create_builtin_model, measure_error, quantize_tensor
from torch.nn import functional

import orbitsplit

DIRECTORY = Path(__file__).parent
CLASS_COUNT, BATCH_SIZE, STEP_COUNT, LEARNING_RATE, WEIGHT_DECAY = 4, 4, 2, 0.1, 0.05
THRESHOLD, WEIGHT, ADJUSTMENT = 0.37, 2.0, 0.5
LABELLED_COUNTS = (2, 0, 3, 1, 4, 2)  # by sensor; each relay has three
# The example's random values then follow from the batch, whatever seed the job has set.
SEEDED_FIXMATCH = """
import fixmatch, torch

class FixMatch(fixmatch.FixMatch):
    def augment_batch(self, clips, targets, context):
        torch.manual_seed(int(context.is_labelled.sum()))
        return super().augment_batch(clips, targets, context)
"""


def create_fixmatch_views(clips, labels):
    values = torch.rand(4, generator=torch.Generator().manual_seed(int((labels >= 0).sum())))
    weak, strong = (clips.roll(round(3 * (value - 0.5)), 3) for value in values[:2].tolist())
    band, frame = (10 * values[2:]).long().tolist()
    strong[:, :, band : band + 3] = strong[:, :, :, frame : frame + 3] = 0
    return [weak, strong]


def sum_labelled_losses(logits, labels):
    return functional.cross_entropy(logits, labels, ignore_index=-1, reduction="sum")


def compute_fixmatch_loss(views, labels, others, counts):
    weak, strong = (view[labels < 0] for view in views)
    confidences, guesses = weak.detach().softmax(1).max(1)
    is_used = confidences >= THRESHOLD
    counts += torch.tensor([is_used.sum(), (~is_used).sum()])
    consistency = functional.cross_entropy(strong[is_used], guesses[is_used], reduction="sum")
    supervised = sum_labelled_losses(views[0], labels) / max(len(labels) - len(weak), 1)
    return supervised + WEIGHT * consistency / max(len(weak), 1)


def compute_consistency_loss(views, labels, others, counts):
    first, _, last = others["embedding"].chunk(3)
    distance = (first - last)[labels < 0].square().sum()
    return (sum_labelled_losses(views[1], labels) + distance) / len(labels) + others["penalty"]


def compute_mean_loss(views, labels, others, counts):
    return sum(sum_labelled_losses(view, labels) for view in views) / len(labels) / len(views)


ALGORITHMS = {
    "FixMatch": (create_fixmatch_views, compute_fixmatch_loss),
    "Consistency": (lambda x, _: [x, x.flip(3), x.flip(2)], compute_consistency_loss),
    "Views": (lambda x, _: [x, x.flip(3)], compute_mean_loss),
}


def run_half(model, values, is_front):
    if isinstance(model, torch.nn.Sequential):
        return model[:1](values) if is_front else (model[1:](values), None)
    output = model.run_front(values) if is_front else model.run_back(values)
    return (output.logits, output.others) if hasattr(output, "others") else output


def train_round(model, scheme, batches, algorithm, apply_codec, orders, counts):
    """Return the mean change of the parameters."""
    create_views, compute_loss = ALGORITHMS[algorithm]
    fronts = [copy.deepcopy(model) for _ in batches]
    backs = [copy.deepcopy(model) for _ in batches[: None if scheme == "splitfed_v1" else 1]]
    for order in orders:
        for group in [order] if scheme == "merged" else [[sensor] for sensor in order]:
            back = backs[group[0] % len(backs)]
            sent = [run_half(fronts[i], torch.cat(create_views(*batches[i])), True) for i in group]
            received = [apply_codec(values.detach()).requires_grad_() for values in sent]
            by_view = list(zip(*(values.split(BATCH_SIZE) for values in received), strict=True))
            logits, others = run_half(back, torch.cat([*itertools.chain(*by_view)]), False)
            labels = torch.cat([batches[i][1] for i in group])
            if len(known := labels[labels >= 0]):
                smoothed = known.bincount(minlength=CLASS_COUNT) + 0.4 * len(known) / CLASS_COUNT
                logits = logits + ADJUSTMENT * smoothed.log()
            loss = compute_loss(logits.chunk(len(by_view)), labels, others, counts)
            (len(group) * loss).backward()
            for values, leaf in zip(sent, received, strict=True):
                values.backward(apply_codec(leaf.grad))
            for node, divisor in [(back, len(group)), *((fronts[i], 1) for i in group)]:
                for value in (item for item in node.parameters() if item.grad is not None):
                    value.data -= LEARNING_RATE * (value.grad / divisor + WEIGHT_DECAY * value.data)
                node.zero_grad()
    return {
        name: sum(
            sum((node.state_dict()[name] - value.data).double() for node in nodes) / len(nodes)
            for nodes in (fronts, backs)
        )
        for name, value in model.named_parameters()
    }


def run_job(directory, images, labels, kind, algorithm, training):
    test_labels = np.arange(len(labels)) % CLASS_COUNT
    arrays = {"train_labels": labels.numpy(), "test_labels": test_labels}
    np.savez(directory / "clips.npz", train_images=images, test_images=images, **arrays)
    rows = [f"{clip // BATCH_SIZE},{clip}\n" for clip in range(len(labels))]
    (directory / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
    training = training | {"algorithm_factory": f"{DIRECTORY}/view_models.py:{algorithm}"}
    if algorithm == "FixMatch":
        (code := directory / "code").mkdir()
        shutil.copy(DIRECTORY.parents[1] / "examples/fixmatch.py", code)
        (code / "seeded.py").write_text(SEEDED_FIXMATCH)
        training["algorithm_factory"] = f"{code}/seeded.py:FixMatch"
        training["algorithm_arguments"] = {"threshold": THRESHOLD, "weight": WEIGHT}
    model = {"factory": f"{DIRECTORY}/view_models.py:Model", "arguments": {"kind": kind}}
    if kind == "builtin":
        model = {"factory": None, "conv_channels": [4, 6], "hidden_units": [8]}
    overrides = {
        "fleet.sensors_per_relay": 3,
        "fleet.regions.0.relay_count": 1,
        "fleet.regions.1.relay_count": 1,
        "round.buffer_size": 2,
        "model.cut": 1 if kind == "builtin" else "norm",
        **{f"model.{key}": value for key, value in model.items()},
        "data.path": str(directory / "clips.npz"),
        "data.partition_path": str(directory / "partition.csv"),
        "training": training | {"batch_size": BATCH_SIZE, "steps_per_round": STEP_COUNT},
        "training.learning_rate": LEARNING_RATE,
        "training.weight_decay": WEIGHT_DECAY,
        "strategy": {"optimizer": "fedavg", "logit_adjustment": ADJUSTMENT},
        "stop.max_versions": 3,
    }
    options = {"overrides": overrides, "process_limit": 1, "report": False}
    result = orbitsplit.run_job(DIRECTORY / "scenario.toml", directory / "run", **options)
    assert result.summary["status"] == "finished" and result.verdict.passed
    return orbitsplit.load_run(directory / "run")


@pytest.mark.parametrize(
    ("algorithm", "kind", "scheme", "bit_count"),
    [
        ("FixMatch", "builtin", "merged", 32),
        ("FixMatch", "builtin", "splitfed_v1", 8),
        ("FixMatch", "tuple", "splitfed_v2", 32),
        ("Consistency", "tuple", "merged", 32),
        ("Consistency", "dataclass", "splitfed_v1", 32),
        ("Consistency", "branch", "merged", 32),
        ("Views", "builtin", "merged", 32),
    ],
)
def test_views_equal_a_plain_loop(tmp_path, algorithm, kind, scheme, bit_count):
    torch.set_num_threads(1)
    generator = torch.Generator().manual_seed(0)
    labels = torch.randint(CLASS_COUNT, [len(LABELLED_COUNTS), BATCH_SIZE], generator=generator)
    labels[torch.arange(BATCH_SIZE) >= torch.tensor(LABELLED_COUNTS)[:, None]] = -1
    images = torch.randn(labels.numel(), 1, 12, 12, generator=generator)
    training = {"scheme": scheme, "activation_bits": bit_count}
    run = run_job(tmp_path, images, labels.flatten(), kind, algorithm, training)
    if kind == "builtin":
        model = create_builtin_model((1, 12, 12), CLASS_COUNT)
    else:
        model = view_models.Model((1, 12, 12), CLASS_COUNT, kind)
    batches = list(zip(images.split(BATCH_SIZE), labels, strict=True))
    permutations = list(itertools.permutations(range(3)))[: None if scheme == "splitfed_v2" else 1]
    apply_codec, counts = quantize_tensor if bit_count == 8 else torch.clone, torch.zeros(2)
    errors = []
    for entry in (entry for manifest in run.manifests[2:4] for entry in manifest["contributions"]):
        relay, base = int(entry["relay"].removeprefix("relay-")), entry["base_version"]
        assert entry["clip_count"] == 3 * STEP_COUNT * BATCH_SIZE
        model.load_state_dict(load_file(run.path / f"versions/{base:06}.safetensors"))
        actual = load_file(run.path / f"payloads/{entry['id']}.safetensors")
        arguments = (model, scheme, batches[3 * relay : 3 * relay + 3], algorithm, apply_codec)
        errors.append(
            min(
                measure_error(train_round(*arguments, orders, counts), actual)
                for orders in itertools.product(permutations, repeat=STEP_COUNT)
            )
        )
    print(f"errors: {np.round(errors, 7)}; guesses used and dropped: {counts.tolist()}")
    # With 8 bits, a rounding error can move a value to the next level.
    assert len(errors) == 4 and max(errors) < (2e-3 if bit_count == 8 else 2e-5)
    assert algorithm != "FixMatch" or counts.all()
