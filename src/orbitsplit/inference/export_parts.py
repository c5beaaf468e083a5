"""The whole model and its halves, as modules that PyTorch's exporter can capture.

At a cut within a `forward`, both halves run the whole model. The file omits what no output needs.
"""

from collections.abc import Callable
from typing import Any

import torch
from torch import nn

from orbitsplit.learning.models.torch_calls import get_logits, list_tensors, replace_activations
from orbitsplit.learning.models.torch_cuts import Cut, Halves, resolve_cut


def select_part(model: nn.Module, cut: Cut, input_shape: tuple[int, ...], name: str) -> nn.Module:
    """`name` is `model`, `front` or `back`."""
    if name == "model":
        return _Modules([model])
    if isinstance(position := resolve_cut(model, cut, input_shape), Halves):
        return _Modules([module for _, module in getattr(position, name)])
    return _Front(model, position) if name == "front" else _Back(model, position, input_shape)


class _Modules(nn.ModuleList):
    def forward(self, values: Any) -> Any:
        for module in self:
            values = module(values)
        return get_logits(values)


class _Front(nn.Module):
    def __init__(self, model: nn.Module, cut: str) -> None:
        super().__init__()
        outputs: list[torch.Tensor] = []
        self.model = model
        self._take_output: Callable[[], torch.Tensor] = lambda: outputs.pop()
        model.get_submodule(cut).register_forward_hook(
            lambda _, __, output: outputs.append(list_tensors(output)[0].clone())
        )

    def forward(self, clips: torch.Tensor) -> torch.Tensor:
        self.model(clips)
        return self._take_output()


class _Back(nn.Module):
    def __init__(self, model: nn.Module, cut: str, input_shape: tuple[int, ...]) -> None:
        super().__init__()
        inputs: list[torch.Tensor] = []
        self.model, self._input_shape = model, input_shape
        self._add_input: Callable[[torch.Tensor], None] = lambda each: inputs.append(each)
        model.get_submodule(cut).register_forward_hook(
            lambda _, __, output: replace_activations(output, lambda _: inputs.pop())
        )

    def forward(self, activations: torch.Tensor) -> Any:
        self._add_input(activations.clone())
        clips = activations.new_zeros((activations.shape[0], *self._input_shape))
        return get_logits(self.model(clips))
