"""Counts the floating-point operations of a model's matrix products and convolutions."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils._pytree import tree_leaves
from torch.utils.flop_counter import flop_registry

from orbitsplit.learning.models.torch_dispatch import EagerDispatchMode

_aten = torch.ops.aten
# The index of the first of each operator's two factors
_FACTOR_INDICES = {
    **dict.fromkeys((_aten.convolution, _aten._convolution, _aten.mm, _aten.bmm), 0),
    **dict.fromkeys((_aten.mv, _aten.dot, _aten._trilinear), 0),
    **dict.fromkeys((_aten.addmm, _aten.baddbmm, _aten.addbmm, _aten.addmv), 1),
}
# For the operators that PyTorch's counter lacks, from the first factor and the other arguments
_FORMULAS: dict[Any, Callable[..., int]] = {
    **dict.fromkeys((_aten.mv, _aten.dot, _aten.addmv), lambda left, *_: 2 * left.numel()),
    _aten.addbmm: lambda left, right: 2 * left.numel() * right.shape[-1],
    _aten._trilinear: lambda left, weight, *_: 2 * len(left) * weight.numel(),  # of `nn.Bilinear`
}


class Product(NamedTuple):
    """The forward FLOPs of one product. The gradient of each factor costs as many."""

    flop_count: int
    gradient_count: int


class _Dependents:
    """The memory whose values depend on some tensors."""

    def __init__(self, tensors: Iterable[Tensor]) -> None:
        self._storages: set[torch.UntypedStorage] = set()
        self.add_tensors(tensors)

    def add_tensors(self, values: Iterable[object]) -> None:
        self._storages.update(_list_storages(values))

    def includes_any(self, values: Iterable[object]) -> bool:
        return not self._storages.isdisjoint(_list_storages(values))


def _list_storages(values: Iterable[object]) -> list[torch.UntypedStorage]:
    return [
        value.untyped_storage()
        for value in values
        if isinstance(value, Tensor) and value.layout == torch.strided
    ]


class ProductCounter(EagerDispatchMode):  # type: ignore[no-untyped-call]
    """Lists the products that depend on `inputs`. It needs no autograd."""

    def __init__(self, inputs: Tensor, needs_input_gradient: bool) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.products: list[Product] = []
        self._of_inputs = _Dependents([inputs])
        self._of_trained = _Dependents([inputs] if needs_input_gradient else [])

    @contextlib.contextmanager
    def count_products(self) -> Iterator[None]:
        """Attention and recurrent layers run unfused meanwhile, so that their products show."""
        has_fast_path = torch.backends.mha.get_fastpath_enabled()
        has_mkldnn = torch._C._get_mkldnn_enabled()
        torch.backends.mha.set_fastpath_enabled(False)
        torch._C._set_mkldnn_enabled(False)
        try:
            with sdpa_kernel(SDPBackend.MATH), self:
                yield
        finally:
            torch.backends.mha.set_fastpath_enabled(has_fast_path)
            torch._C._set_mkldnn_enabled(has_mkldnn)

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        output = function(*arguments, **(keywords or {}))
        operands, outputs = tree_leaves((arguments, keywords)), tree_leaves(output)
        self._of_trained.add_tensors(
            value
            for value in operands
            if isinstance(value, torch.nn.Parameter) and value.requires_grad
        )
        if function.overloadpacket in _FACTOR_INDICES and self._of_inputs.includes_any(operands):
            self._record_product(function.overloadpacket, arguments, output)
        for dependents in (self._of_inputs, self._of_trained):
            if dependents.includes_any(operands):
                dependents.add_tensors(outputs)
        return output

    def _record_product(self, operator: Any, arguments: Any, output: Tensor) -> None:
        factors = arguments[_FACTOR_INDICES[operator] :]
        if formula := _FORMULAS.get(operator):
            flop_count = formula(*factors)
        else:
            flop_count = flop_registry[operator](*arguments, out_val=output)
        gradient_count = sum(self._of_trained.includes_any([factor]) for factor in factors[:2])
        self.products.append(Product(flop_count, gradient_count))
