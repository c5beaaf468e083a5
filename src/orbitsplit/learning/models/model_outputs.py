"""All that a model's `forward` returned in one training pass, for a loss that reads more than logits."""

import copy
import dataclasses
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.utils import _pytree as pytree

from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.models.torch_placeholders import Placeholder

TensorFunction = Callable[[torch.Tensor], Any]


class ModelOutputs:
    """The loss is a function of `leaves`, which are detached from the pass."""

    def __init__(self, output: Any) -> None:
        self._tensors: list[torch.Tensor] = []
        self.leaves: list[torch.Tensor] = []
        self._output = _map_tensors(output, self._detach_tensor)
        self.gradients: list[FloatArray | None] = []  # of the step's mean loss, by leaf

    def map_tensors(self, function: TensorFunction) -> Any:
        """Return a copy of the output, with `function` applied to each detached tensor."""
        return _map_tensors(self._output, function)

    def iterate_gradients(self) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yield each tensor of the pass on which the loss depends, with its gradient."""
        for tensor, gradient in zip(self._tensors, self.gradients, strict=False):
            if gradient is not None:
                yield tensor, torch.tensor(gradient)

    def _detach_tensor(self, tensor: torch.Tensor) -> torch.Tensor:
        leaf = tensor.detach().clone()
        if tensor.requires_grad:
            self._tensors.append(tensor)
            self.leaves.append(leaf.requires_grad_())
        return leaf


def _map_tensors(output: Any, function: TensorFunction) -> Any:
    """A placeholder stays as it is: it stands for a value of the sensor's, and fails when it is used."""

    def map_leaf(value: Any) -> Any:
        if isinstance(value, torch.Tensor):
            return value if isinstance(value, Placeholder) else function(value)
        if isinstance(value, dict):  # PyTorch does not descend into a subclass.
            value = copy.copy(value)
            value.update(_map_tensors(dict(value), function))
        elif dataclasses.is_dataclass(value) or hasattr(value, "logits"):
            value = copy.copy(value)
            names = vars(value) if hasattr(value, "__dict__") else value.__slots__
            for name in list(names):
                object.__setattr__(value, name, _map_tensors(getattr(value, name), function))
        return value

    return pytree.tree_map(map_leaf, output)
