"""Calls a model's factory in the caller's process, whose hash seed and threads are not the job's."""

from collections.abc import Callable, Sequence

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import InputError
from orbitsplit.hash_seed import call_with_job_hash_seed, has_job_hash_seed
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.models.torch_fingerprint import compute_fingerprint, is_other_function
from orbitsplit.learning.seeding import digest_generators
from orbitsplit.scenario.sources import discard_reusable_sources

_ORDER_CAUSE = "it iterates over a set of strings: start Python with PYTHONHASHSEED=0, which gives the job's order"
_INPUT_CAUSE = (
    "something that no hash records has changed, such as a directory's names, a file that a "
    "subprocess reads or a library: restore it, or accept that model with --factory FILE.py:FUNCTION"
)
_VERSION_CAUSE = (
    "the check needs version 0, which is absent or damaged: `orbitsplit recover` rebuilds it"
)


def rebuild_module(
    create_module: Callable[[], nn.Sequential],
    input_shape: tuple[int, ...],
    fingerprint: Sequence[float],
    initial_tensors: Tensors,
    description: str,
    compute_reference: Callable[[], Sequence[float]] | None,
) -> nn.Sequential:
    """Raise InputError if the module is not the job's. `fingerprint` is empty if it is unknown.

    So is `initial_tensors`, the `state_dict` of version 0.

    A factory that the user has named may differ from the job's, but not from itself with the job's
    hash seed. Only it has the picklable `compute_reference`, which returns its fingerprint.
    """
    is_compared = bool(fingerprint) and not (compute_reference and has_job_hash_seed())
    sample, generator_digest = create_module(), digest_generators()
    model = create_module()
    if digest_generators() != generator_digest and _list_constants(sample) != _list_constants(
        model
    ):
        raise InputError(
            f"{description} has random constants, and another thread of this program drew from "
            "the global random generators while it ran. Give that thread its own generator"
        )
    actual = compute_fingerprint(sample, input_shape, initial_tensors) if is_compared else []
    if compute_reference and is_other_function(actual, fingerprint):
        fingerprint = call_with_job_hash_seed(compute_reference)
    if is_other_function(actual, fingerprint):
        causes = [] if initial_tensors else [_VERSION_CAUSE]
        causes += [] if has_job_hash_seed() else [_ORDER_CAUSE]
        causes += [] if compute_reference else [_INPUT_CAUSE]
        raise InputError(
            f"{description} gives another model here than in the job. Probably {'. Or '.join(causes)}"
        )
    if not _list_state_addresses(sample).isdisjoint(_list_state_addresses(model)):
        discard_reusable_sources()  # Otherwise the next version would be loaded into `model` too.
    return model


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
