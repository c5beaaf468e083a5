"""The base of the modes that observe PyTorch's operators below autograd."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

DYNAMIC_TAGS = {torch.Tag.data_dependent_output, torch.Tag.dynamic_output_shape}


class EagerDispatchMode(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """A `TorchDispatchMode` whose first call does not import TorchDynamo, which takes seconds."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False


@contextlib.contextmanager
def set_compiler_stance(**settings: Any) -> Iterator[None]:
    """Like `torch.compiler.set_stance`, but it does not import TorchDynamo."""
    is_imported = "torch._dynamo" in sys.modules
    with torch.compiler.set_stance(**settings) if is_imported else contextlib.nullcontext():
        yield


def is_value_read(operator: Any, arguments: Any) -> bool:
    """Return whether the call's result is a Python value, or has a shape, that depends on values."""
    if operator is torch.ops.aten.index.Tensor:  # Only a mask selects a number of elements.
        indices = (index for index in arguments[1] if index is not None)
        return any(index.dtype in (torch.bool, torch.uint8) for index in indices)
    return not DYNAMIC_TAGS.isdisjoint(getattr(operator, "tags", ()))


def identify_storage(tensor: torch.Tensor) -> int:
    return tensor.untyped_storage()._cdata if tensor.layout == torch.strided else id(tensor)
