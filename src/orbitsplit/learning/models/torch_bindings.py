"""Points the parameters and buffers of shared modules at one session's float32 memory."""

from collections import OrderedDict
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import JobError
from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.remainders import (
    REMAINDER_PREFIX,
    compute_remainder,
    get_exact_value,
    restore_precision,
)


class Binding(NamedTuple):
    """One tensor of the `state_dict`. Tied weights have several names and locations."""

    tensor: torch.Tensor
    names: list[str]
    locations: list[tuple[dict[str, Any], str]]
    requires_grad: bool
    dtype: torch.dtype
    initial_value: Array | None  # only if float32 rounds it, or it has a remainder
    remainder_names: list[str]

    def bind_tensor(self, tensors: Tensors) -> torch.Tensor:
        """Return the view of the session's memory."""
        tensor, view = self.tensor, torch.from_numpy(tensors[self.names[0]])
        tensor.grad = None
        if self.initial_value is not None:
            value = get_exact_value(tensors, self.names[0])
            tensor.data = torch.from_numpy(restore_precision(value, self.initial_value))
        else:
            tensor.data = view if self.dtype == torch.float32 else view.to(self.dtype)
        self.restore_tensor()
        return view

    def restore_tensor(self) -> bool:
        """Put the tensor back where a layer has replaced it, and return whether one has."""
        locations = [
            (table, key)
            for table, key in self.locations
            if key not in table or table[key] is not self.tensor
        ]
        for table, key in locations:
            table[key] = self.tensor
        return bool(locations)

    def store_tensor(self, tensors: Tensors, view: torch.Tensor) -> None:
        """Copy back what a layer has replaced, or updated in a converted or tied tensor."""
        table, key = self.locations[0]
        if len(self.names) > 1 or not table[key].is_set_to(view):
            value = table[key].detach().numpy()
            for name in self.names:
                tensors[name][...] = value  # NumPy skips an assignment of memory to itself.
            for name in self.remainder_names:
                tensors[name][...] = compute_remainder(value)

    def list_stored_names(self) -> list[str]:
        return self.names + self.remainder_names

    def check_requires_grad(self) -> None:
        tensor = self.tensor
        if tensor.requires_grad != self.requires_grad and isinstance(tensor, nn.Parameter):
            tensor.requires_grad = self.requires_grad
            raise JobError(
                f"the model changed requires_grad of {self.names[0]}, which is not in the "
                "state_dict and cannot follow the model between nodes; use detach()"
            )


def load_state(module: nn.Module, tensors: Tensors) -> None:
    """Call `load_state_dict` with the metadata without which a layer assumes its oldest format.

    Buffers are copied, because a layer may keep the tensor that it is given. As in a job, a tied
    buffer gets the value of its first name: under `[privacy]`, format 5 stored another for each.
    """
    parameters = dict(module.named_parameters(remove_duplicate=False))
    first_names: dict[int, str] = {}
    for name, buffer in module.named_buffers(remove_duplicate=False):
        if name in tensors and (first_name := first_names.setdefault(id(buffer), name)) != name:
            tensors = tensors | {name: tensors[first_name]}
    state: Any = OrderedDict(
        (name, torch.from_numpy(value) if name in parameters else torch.tensor(value))
        for name, value in tensors.items()
    )
    state._metadata = getattr(module.state_dict(keep_vars=True), "_metadata", None)
    module.load_state_dict(state)


def join_names(prefix: str, name: str) -> str:
    return f"{prefix}.{name}" if prefix else name


def list_bindings(
    modules: Iterable[tuple[str, nn.Module]], initial_tensors: Tensors
) -> list[Binding]:
    """Return those of the (prefix, module) pairs `modules` and of their descendants."""
    bindings: dict[int, Binding] = {}
    for outer_prefix, outer_module in modules:
        for prefix, module in outer_module.named_modules(None, outer_prefix, False):
            tables: tuple[dict[str, Any], ...] = (module._parameters, module._buffers)
            for table in tables:
                for key, tensor in table.items():
                    if (name := join_names(prefix, key)) in initial_tensors:
                        has_remainder = REMAINDER_PREFIX + name in initial_tensors
                        created = _create_binding(tensor, initial_tensors[name], has_remainder)
                        binding = bindings.setdefault(id(tensor), created)
                        binding.locations.append((table, key))
                        binding.names.append(name)
                        if has_remainder:
                            binding.remainder_names.append(REMAINDER_PREFIX + name)
    return list(bindings.values())


@np.errstate(all="ignore")
def _create_binding(tensor: torch.Tensor, value: Array, has_remainder: bool) -> Binding:
    is_exact = value.dtype == np.float32 or np.array_equal(
        value, value.astype(np.float32).astype(value.dtype)
    )
    initial_value = None if is_exact and not has_remainder else value
    return Binding(tensor, [], [], tensor.requires_grad, tensor.dtype, initial_value, [])
