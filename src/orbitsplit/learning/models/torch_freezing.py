"""Applies `model.frozen` to an instance of the user's model, whose class stays unchanged."""

from collections.abc import Callable, Collection, Iterable

from torch import nn

from orbitsplit.errors import InputError
from orbitsplit.learning.models.name_patterns import select_names
from orbitsplit.tables.reader_rules import get_reader_rules

_BUFFER_PATTERN_FORMAT = 6  # Earlier jobs ignored a pattern that matched only a buffer.


class EvaluationPin:
    """Replaces the `train` method of one module, and so keeps it in evaluation mode."""

    def __init__(self, module: nn.Module) -> None:
        self._module = module

    def __call__(self, mode: bool = True) -> nn.Module:
        return type(self._module).train(self._module, False)


def select_frozen_names(model: nn.Module, patterns: Iterable[str]) -> set[str]:
    """Return those of the submodules and of the `state_dict`."""
    module_names = [name for name, _ in model.named_modules(remove_duplicate=False) if name]
    return select_names("model.frozen", patterns, [*module_names, *model.state_dict()])


def freeze_modules(model: nn.Module, patterns: Iterable[str]) -> None:
    names = select_frozen_names(model, patterns)
    for name, parameter in model.named_parameters(remove_duplicate=False):
        if name in names:
            parameter.requires_grad = False
    for name, module in model.named_modules(remove_duplicate=False):
        if name in names or _has_frozen_buffers(name, module, names):
            vars(module)["train"] = EvaluationPin(module)
    model.train()


def _has_frozen_buffers(prefix: str, module: nn.Module, names: Collection[str]) -> bool:
    """Return whether `names` have a layer's running statistics, or all of its buffers and parameters."""
    if get_reader_rules().learning_format < _BUFFER_PATTERN_FORMAT:
        return False
    if isinstance(module, nn.modules.batchnorm._NormBase):
        keys = ["running_mean", "running_var"]
    elif module._modules or not module.state_dict().keys() & module._buffers.keys():
        return False
    else:
        keys = list(module.state_dict())
    return all(f"{prefix}.{key}" in names for key in keys)


def check_frozen_buffers(
    model: nn.Module, names: Collection[str], is_constant: Callable[[str], bool]
) -> None:
    """Raise `InputError` if training changes a buffer of `names` whose submodule is not frozen."""
    if get_reader_rules().learning_format < _BUFFER_PATTERN_FORMAT:
        return
    for name, _ in model.named_buffers(remove_duplicate=False):
        if name in names and name.rpartition(".")[0] not in names and not is_constant(name):
            raise InputError(
                f"model.frozen matches the buffer {name}, but training changes it; name its "
                "whole submodule, which then stays in evaluation mode"
            )
