"""Calls a model's factory in the caller's process, whose hash seed and threads are not the job's."""

import contextlib
import copy
import functools
import weakref
from collections.abc import Callable

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import InputError
from orbitsplit.hash_seed import has_job_hash_seed
from orbitsplit.inference.passes import invalidate_state, repeat_first_pass
from orbitsplit.learning.layout import FloatArray
from orbitsplit.learning.models.torch_snapshot import StateSnapshot, inspect_pass_code
from orbitsplit.learning.seeding import digest_generators, save_generators
from orbitsplit.user_code.module_copies import ModuleCopies

_RETIRED_KEY = "retired"  # No call of a factory has it.
_ORDER_CAUSE = "it iterates over a set of strings: start Python with PYTHONHASHSEED=0, which gives the job's order"
_INPUT_CAUSE = (
    "something outside the run's snapshot has changed, such as a library or a file of "
    "files.external: restore it, or accept that model with --factory FILE.py:FUNCTION"
)


def rebuild_modules(
    create_module: Callable[[], nn.Module],
    input_shape: tuple[int, ...],
    compute_logits: Callable[[nn.Module], FloatArray],
    description: str,
    copies: ModuleCopies,
) -> tuple[nn.Module, nn.Module]:
    """Return a sample for checks, and an equal model that has made no pass. `copies` are the factory's."""
    first_model, restore_generators = create_module(), save_generators()

    @functools.cache
    def fill_caches() -> None:
        restore_generators()
        repeat_first_pass(first_model, input_shape)

    sample, model = _create_module_pair(create_module, description)
    model.train()  # As in a job, it clears a cache that the factory's call of `eval` has filled.
    if not _list_state_addresses(sample).isdisjoint(_list_state_addresses(model)):
        if isolated := _isolate_modules(sample, model, compute_logits, fill_caches):
            sample, model = isolated
        else:
            copies.call_key = _RETIRED_KEY  # The next load executes the factory's modules again.
    fill_caches()
    return sample, model


def describe_other_model(description: str, may_have_other_inputs: bool) -> InputError:
    causes = [] if has_job_hash_seed() else [_ORDER_CAUSE]
    causes += [_INPUT_CAUSE] if may_have_other_inputs else []
    return InputError(
        f"{description} gives another model here than in the job. Probably {'. Or '.join(causes)}"
    )


def _create_module_pair(
    create_module: Callable[[], nn.Module], description: str
) -> tuple[nn.Module, nn.Module]:
    """Return two instances whose constants no other thread has changed, or raise InputError.

    The factory's first call, which may draw values that it caches, must have preceded.
    """
    sample, digest = create_module(), digest_generators()
    model = create_module()
    if digest_generators() == digest or _list_constants(sample) == _list_constants(model):
        return sample, model
    raise InputError(
        f"{description} has random constants, and another thread of this program drew from "
        "the global random generators while it ran. Give that thread its own generator"
    )


def _isolate_modules(
    sample: nn.Module,
    model: nn.Module,
    compute_logits: Callable[[nn.Module], FloatArray],
    fill_caches: Callable[[], None],
) -> tuple[nn.Module, nn.Module] | None:
    """Return deep copies, if a copy computes the same logits without the originals."""
    with contextlib.suppress(Exception):  # Some attributes, such as a lock, cannot be copied.
        sample.train()
        sample_copy, snapshot = copy.deepcopy(sample), _inspect_module(sample)
        if _is_complete_copy(sample_copy, sample):
            fill_caches()
            expected = compute_logits(sample)
            with invalidate_state(sample):
                actual = compute_logits(sample_copy)
            # A later load would inherit a cache that the pass has filled.
            if np.array_equal(actual, expected) and not snapshot.find_changes():
                return sample_copy, copy.deepcopy(model)
    return None


def _is_complete_copy(model_copy: nn.Module, model: nn.Module) -> bool:
    """`copy.deepcopy` omits a parameter's hooks and attributes, and shares closures and weakrefs."""
    if any(each._backward_hooks or vars(each) for each in model.parameters()):
        return False
    objects = _inspect_module(model_copy).objects
    targets = [item() if isinstance(item, weakref.ref) else item for item in objects]
    has_proxy = any(type(item) in weakref.ProxyTypes for item in targets)
    return not has_proxy and _list_state_addresses(model).isdisjoint(map(id, targets))


def _inspect_module(model: nn.Module) -> StateSnapshot:
    return inspect_pass_code(list(model.named_modules()), model.state_dict(keep_vars=True).values())


def _list_state_addresses(model: nn.Module) -> set[int]:
    """Return those of the layers, of their parameters and buffers, and of those tensors' memory."""
    tensors = [*model.parameters(), *model.buffers()]
    storages = [
        tensor.untyped_storage()
        for tensor in tensors
        if not nn.parameter.is_lazy(tensor) and tensor.layout == torch.strided
    ]
    addresses = {storage.data_ptr() for storage in storages if storage.nbytes()}
    return addresses.union(map(id, [*model.modules(), *tensors]))


def _list_constants(model: nn.Module) -> list[object]:
    """Return the values of the layers' attributes and buffers that a version does not replace."""
    return [
        _convert_constant(value)
        for layer in model.modules()
        for name, value in (*vars(layer).items(), *layer._buffers.items())
        if name in layer._non_persistent_buffers_set or name not in layer._buffers
    ]


def _convert_constant(value: object) -> object:
    if isinstance(value, list | tuple):
        return list(map(_convert_constant, value))
    if isinstance(value, torch.Tensor) and not isinstance(value, nn.Parameter):
        value = value.detach().to_dense().to(torch.complex128).numpy()
    if isinstance(value, np.ndarray | np.generic):
        return value.tobytes()
    return repr(value) if isinstance(value, int | float | str) else None
