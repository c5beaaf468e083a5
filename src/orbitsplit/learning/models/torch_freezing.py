"""Applies `model.frozen` to an instance of the user's model, whose class stays unchanged."""

from collections.abc import Iterable

from torch import nn

from orbitsplit.learning.models.name_patterns import select_names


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
        if name in names:
            vars(module)["train"] = EvaluationPin(module)
    model.train()
