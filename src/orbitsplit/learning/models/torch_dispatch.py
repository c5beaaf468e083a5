"""The base of the modes that observe PyTorch's operators below autograd."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode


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
