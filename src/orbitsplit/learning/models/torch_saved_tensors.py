"""Keeps what a forward pass saves for its backward pass while other sessions use the same layers."""

import contextlib
import weakref
from collections.abc import Iterator

import torch
from torch.autograd.graph import saved_tensors_hooks

_get_hooks = getattr(torch._C._autograd, "_top_saved_tensors_default_hooks", None)


class _SavedTensor:
    __slots__ = ("__weakref__", "alias", "version")

    def __init__(self, tensor: torch.Tensor) -> None:
        self.alias, self.version = tensor.detach(), tensor._version

    def get_alias(self) -> torch.Tensor:
        if self.alias._version != self.version:
            raise RuntimeError(
                f"a tensor of shape {tuple(self.alias.shape)} that it needs has been modified by "
                "an inplace operation"
            )
        return self.alias


class SavedTensors:
    """Those of one step. An alias pins the session's memory.

    Version counters are compared as in PyTorch, except between the two passes: another session
    advances them there if a layer updates its state in place.
    """

    def __init__(self) -> None:
        self._references: list[weakref.ref[_SavedTensor]] = []  # Autograd frees each after its use.

    @contextlib.contextmanager
    def enclose_forward(self) -> Iterator[None]:
        with saved_tensors_hooks(self._save_tensor, _SavedTensor.get_alias):
            yield
        self._shift_versions(-1)

    def start_backward(self) -> None:
        self._shift_versions(1)

    def _save_tensor(self, tensor: torch.Tensor) -> _SavedTensor:
        self._references.append(weakref.ref(saved := _SavedTensor(tensor)))
        return saved

    def _shift_versions(self, sign: int) -> None:
        for reference in self._references:
            if saved := reference():
                saved.version += sign * saved.alias._version


def is_saving_aliases() -> bool:
    """Return whether the innermost hooks are those of `SavedTensors`. An older PyTorch cannot tell."""
    hooks = _get_hooks(True) if _get_hooks else None
    return hooks is not None and hooks[1] is _SavedTensor.get_alias
