"""A relay's contribution in float32 PyTorch, from docs/reference/learning.md and merge.md."""

import copy
import math

import torch
from torch.nn import functional

FRONT_PREFIXES = ("conv1", "norm1")
MOMENTUM = 0.1


def compute_loss(job, logits, targets, is_labelled):
    """`targets` has a row of flags for each clip. With views, each sensor has 8 weak, then 8 strong."""
    clip_count, class_count = int(is_labelled.sum()), logits.shape[1]
    counts, added = targets.sum(0), 0.4 * clip_count / class_count + 1e-8
    odds = counts + added
    if job.is_multilabel:
        odds = odds / ((clip_count - counts) / (class_count - 1) + added)
    if job.has_views:
        weak, strong = torch.cat(logits.split(8)[::2]), torch.cat(logits.split(8)[1::2])
        guesses = torch.sigmoid(weak) if job.is_multilabel else torch.softmax(2 * weak, 1)
        logits = torch.cat([weak[is_labelled], strong[~is_labelled]])
        targets = torch.cat([targets[is_labelled], guesses[~is_labelled].detach()])
    logits = logits + job.logit_adjustment * bool(clip_count) * odds.log()
    if not job.is_multilabel:
        return functional.cross_entropy(logits, targets)
    losses = functional.binary_cross_entropy_with_logits(logits, targets, reduction="sum")
    return losses / len(targets)


def compute_learning_rate(training, version):
    rate = training["learning_rate"]
    if "learning_rate_schedule" not in training:
        return rate
    period, lowest = training["schedule_versions"], training["schedule_factor"] * rate
    return lowest + (rate - lowest) * (1 + math.cos(math.pi * min(version / period, 1))) / 2


class Half:
    """One node's copy of the front or the back, with its optimiser."""

    def __init__(self, job, model, is_front, rate, corrections):
        self.job, self.model, self.corrections = job, copy.deepcopy(model).train(), corrections
        for name in job.frozen_prefixes:
            self.model.get_submodule(name).eval().requires_grad_(False)
        self.base = {
            name: value.clone()
            for name, value in self.model.state_dict().items()
            if name.startswith(FRONT_PREFIXES) == is_front
        }
        self.parameters = {
            name: value
            for name, value in self.model.named_parameters()
            if name in self.base and value.requires_grad
        }
        training, self.step_count, self.early_state = job.training, 0, None
        options = {"lr": rate, "weight_decay": training.get("weight_decay", 0)}
        groups = [{"params": list(self.parameters.values())}]
        if training.get("optimizer") == "adamw":
            self.optimizer = torch.optim.AdamW(groups, **options)
        else:
            self.optimizer = torch.optim.SGD(
                groups, momentum=training.get("momentum", 0), **options
            )

    def correct_gradient(self, scale):
        """Return the square of its norm."""
        for name, value in self.parameters.items():
            value.grad = scale * value.grad + self.corrections.get(name, 0)
        return sum(float(value.grad.square().sum()) for value in self.parameters.values())

    def take_step(self, squared_norm):
        training = self.job.training
        scale = min(1, training.get("max_gradient_norm", math.inf) / (squared_norm**0.5 + 1e-6))
        for name, value in self.parameters.items():
            distance = value.detach() - self.base[name]
            value.grad = scale * value.grad + training.get("proximal_coefficient", 0) * distance
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.step_count += 1
        if self.step_count <= self.job.statistic_step_count:
            self.early_state = copy.deepcopy(self.model.state_dict())

    def compute_change(self, name):
        is_early = name in self.job.buffer_names and name not in self.job.local_names
        state = self.early_state if is_early else self.model.state_dict()
        return (state[name] - self.base[name]).double().numpy()


def average_halves(job, halves):
    """Return the mean change, and by tensor the mean number of steps."""

    def average(values):
        pairs = zip(halves, values, strict=True)
        return sum(half.step_count * value for half, value in pairs) / sum(counts)

    counts = [half.step_count for half in halves]
    changes = {
        name: average(half.compute_change(name) for half in halves) for name in halves[0].base
    }
    share = average(1 - (1 - MOMENTUM) ** min(count, job.statistic_step_count) for count in counts)
    for name in changes.keys() - job.local_names if job.optimizer != "fedavg" else ():
        changes[name] = changes[name] / share if "running_" in name else changes[name]
    return changes, dict.fromkeys(changes, average(counts))


def train_round(job, model, base_version, steps, corrections):
    """Return the change, each tensor's steps, and the clip count. `steps` has each step's sensors."""
    rate = compute_learning_rate(job.training, base_version)
    has_copies = job.training["scheme"] == "splitfed_v1"
    fronts = {sensor: Half(job, model, True, rate, corrections) for sensor in steps[0]}
    backs = {
        key: Half(job, model, False, rate, corrections) for key in (steps[0] if has_copies else [0])
    }
    counts = {sensor: sum(sensor in step for step in steps) for sensor in fronts}
    # With copies, a slow sensor returns its layers after its first steps.
    returned = [item for item in fronts if has_copies or counts[item] == job.count_steps(item)]
    for sensors, later in zip(steps, [*steps[1:], []], strict=True):
        for group in [[sensor] for sensor in sensors] if has_copies else [sensors]:
            back, batches = backs[group[0] * has_copies], list(map(job.get_batch, group))
            pairs = zip(group, batches, strict=True)
            values = torch.cat(
                [fronts[sensor].model.run_front(batch[0]) for sensor, batch in pairs]
            )
            targets, is_labelled = (torch.cat([batch[i] for batch in batches]) for i in (1, 2))
            compute_loss(job, back.model.run_back(values), targets, is_labelled).backward()
            back_square, squares = back.correct_gradient(1), []
            for sensor in group:
                square = fronts[sensor].correct_gradient(len(group))
                fronts[sensor].take_step(back_square + square)
                squares += [square] * (sensor in later or sensor in returned)
            back.take_step(back_square + sum(squares) / max(len(squares), 1))
    averaged = returned or list(fronts)
    changes, step_counts = average_halves(job, [fronts[sensor] for sensor in averaged])
    back_halves = [backs[sensor] for sensor in averaged] if has_copies else [backs[0]]
    back_changes, back_counts = average_halves(job, back_halves)
    if not returned:
        changes = {name: 0 * value for name, value in changes.items()}
        step_counts = dict.fromkeys(changes, next(iter(back_counts.values())))
    batch_count = sum(counts[sensor] for sensor in (averaged if has_copies else fronts))
    clip_count = batch_count * job.training["batch_size"]
    return changes | back_changes, step_counts | back_counts, clip_count
