"""Finds whether Python code obtains a value of a tensor, on which it can then branch."""

from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from orbitsplit.learning.models.torch_calls import list_tensors
from orbitsplit.learning.models.torch_dispatch import (
    EagerDispatchMode,
    identify_storage,
    is_value_read,
    set_compiler_stance,
)

# They reach a tensor's memory without an operator.
_MEMORY_METHODS = {
    *("tolist", "numpy", "__array__", "__dlpack__", "__repr__", "__format__", "__reduce_ex__"),
    *("data_ptr", "storage", "untyped_storage", "apply_", "map_"),
}


def has_value_read(run_pass: Callable[[], object], tensors: Iterable[torch.Tensor]) -> bool:
    """Follow `tensors`, the random ones, and all that operators compute from them."""
    watcher = _ReadWatcher(tensors)
    with set_compiler_stance(stance="force_eager"), watcher, _MethodWatcher(watcher):
        run_pass()
    return watcher.has_read


class _ReadWatcher(EagerDispatchMode):  # type: ignore[no-untyped-call]
    supports_higher_order_operators = True

    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.has_read = False
        self._tensors = {identify_storage(tensor): tensor for tensor in tensors}

    def has_variable(self, values: Any) -> bool:
        return any(identify_storage(each) in self._tensors for each in list_tensors(values))

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        output = function(*arguments, **keywords or {})
        is_random = torch.Tag.nondeterministic_seeded in getattr(function, "tags", ())
        with torch._C.DisableTorchFunction():
            if is_random or self.has_variable((arguments, keywords)):
                self.has_read |= is_value_read(function, arguments)
                self._tensors |= {identify_storage(each): each for each in list_tensors(output)}
        return output


class _MethodWatcher(TorchFunctionMode):
    def __init__(self, watcher: _ReadWatcher) -> None:
        self._watcher = watcher

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        if getattr(function, "__name__", "") in _MEMORY_METHODS:
            self._watcher.has_read |= self._watcher.has_variable(arguments)
        return function(*arguments, **keywords or {})
