"""Keeps what a forward pass saves for its backward pass while other sessions use the same layers."""

import contextlib
from collections.abc import Iterator

import torch
from torch.autograd.graph import saved_tensors_hooks

_get_hooks = getattr(torch._C._autograd, "_top_saved_tensors_default_hooks", None)


class _SavedTensor:
    __slots__ = ("alias", "is_modified", "version")

    def __init__(self, tensor: torch.Tensor) -> None:
        self.alias, self.version, self.is_modified = tensor.detach(), tensor._version, False

    def get_alias(self) -> torch.Tensor:
        if self.is_modified:
            raise RuntimeError(
                f"a tensor of shape {tuple(self.alias.shape)} that it needs has been modified by "
                "an inplace operation of the forward pass"
            )
        return self.alias


@contextlib.contextmanager
def save_aliases() -> Iterator[None]:
    """Enclose one forward pass. An alias pins the session's memory.

    The version counters are compared at that pass's end, and not in the backward pass as PyTorch
    does: another session advances them if a layer updates its state in place.
    """
    saved_tensors: list[_SavedTensor] = []

    def save_tensor(tensor: torch.Tensor) -> _SavedTensor:
        saved_tensors.append(_SavedTensor(tensor))
        return saved_tensors[-1]

    with saved_tensors_hooks(save_tensor, _SavedTensor.get_alias):
        yield
    for saved in saved_tensors:
        saved.is_modified = saved.alias._version != saved.version
    saved_tensors.clear()  # The backward pass frees each one after its use.


def is_saving_aliases() -> bool:
    """Return whether the innermost hooks are those of `save_aliases`. An older PyTorch cannot tell."""
    hooks = _get_hooks(True) if _get_hooks else None
    return hooks is not None and hooks[1] is _SavedTensor.get_alias
