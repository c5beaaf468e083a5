"""Models with several outputs, and algorithms with several views, for test_unlabelled_clips.py."""

import dataclasses

import torch
from torch import nn
from torch.nn import functional


@dataclasses.dataclass
class Output:
    logits: torch.Tensor
    others: dict


class Model(nn.Module):
    """No loss reads `spare`, so weight decay must leave it unchanged."""

    def __init__(self, input_shape, class_count, kind: str):
        super().__init__()
        self.kind, self.conv = kind, nn.Conv2d(input_shape[0], 4, 3, stride=2)
        self.norm, self.hidden = nn.BatchNorm2d(4), nn.Linear(100, 8)
        self.head, self.projection = nn.Linear(8, class_count), nn.Linear(8, 3)
        self.spare = nn.Linear(8, 2)

    def run_front(self, clips):
        return self.norm(self.conv(clips))

    def run_back(self, values):
        features = self.hidden(values.tanh().flatten(1)).tanh()
        if self.kind == "branch" and features.sum() > 1e9:  # It has no fixed graph.
            features = -features
        others = {"embedding": self.projection(features), "penalty": features.square().mean()}
        others |= {"spare": self.spare(features), "name": self.kind}
        logits = self.head(features)
        if not self.training:
            return logits
        return Output(logits, others) if self.kind == "dataclass" else (logits, others)

    def forward(self, clips):
        return self.run_back(self.run_front(clips))


class Consistency:
    uses_unlabelled_clips = True

    def augment_batch(self, clips, targets, context):
        return (clips, clips.flip(3), clips.flip(2)), targets

    def compute_loss(self, logits, targets, context):
        first, _, last = (getattr(each, "others", None) or each[1] for each in context.outputs)
        distances = (first["embedding"] - last["embedding"]).square().sum(1)
        return (
            functional.cross_entropy(logits[1], targets)
            + (distances * ~context.is_labelled).mean()
            + first["penalty"]
        )


class Views:
    uses_unlabelled_clips = True

    def augment_batch(self, clips, targets, context):
        assert context.is_labelled.tolist() == targets.any(1).tolist()
        return (clips, clips.flip(3)), targets
