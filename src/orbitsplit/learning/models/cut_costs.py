"""What a sensor holds and computes at each valid cut. It does not import PyTorch."""

import math
from collections.abc import Collection
from typing import NamedTuple

from orbitsplit.learning.models.architecture import Child, count_builtin_flops
from orbitsplit.scenario.sections.learning import Training


class CutCost(NamedTuple):
    """The counts of values are those of the front's `state_dict`."""

    cut: int | str
    activation_shape: tuple[int, ...]
    value_count: int = 0
    sent_value_count: int = 0  # without frozen tensors
    trained_value_count: int = 0
    flop_count: int = 0  # for one clip, forward and backward
    saved_byte_count: int = 0  # that autograd keeps of one batch, besides the clips
    largest_value_count: int = 0  # of a submodule's output for one clip


def estimate_memory_bytes(
    cost: CutCost, training: Training, input_shape: tuple[int, ...], view_count: int = 1
) -> int:
    """Return what a sensor's training needs: the weights, their gradient and moments, and one batch."""
    moment_count = bool(training.momentum) if training.optimizer == "sgd" else 2
    copy_count = 1 + moment_count + bool(training.proximal_coefficient)  # with the gradient
    batch_count = (
        view_count * training.batch_size * (math.prod(input_shape) + cost.largest_value_count)
    )
    value_count = cost.value_count + copy_count * cost.trained_value_count + batch_count
    return 4 * value_count + cost.saved_byte_count


def list_builtin_cuts(
    children: list[Child],
    batch_size: int,
    untrained_names: Collection[str],
    frozen_names: Collection[str],
) -> list[CutCost]:
    """Return what `torch_cut_costs.list_module_cuts` measures for the same layers."""
    costs, has_gradient, is_input_kept = [CutCost(0, children[0].input_shape)], False, True
    for cut, child in enumerate(children, 1):
        cost, output_count = costs[-1], math.prod(child.output_shape)
        sizes = child.list_tensor_sizes()
        trained_count = sum(size for name, size in sizes.items() if name not in untrained_names)
        has_gradient = has_gradient or trained_count > 0
        saved_count, largest_count = 0, output_count
        if sizes and has_gradient and not is_input_kept:
            is_read = child.kind == "block" or f"{child.get_prefix()}.weight" not in untrained_names
            saved_count += is_read * math.prod(child.input_shape)
        if child.kind == "block":  # the ReLU's output, and the pooling's int64 indices
            largest_count = child.output_shape[0] * math.prod(child.input_shape[1:])
            saved_count += has_gradient * (largest_count + 2 * output_count)
        elif child.kind == "relu":
            saved_count += has_gradient * output_count
        is_input_kept = child.kind == "relu" and has_gradient
        costs.append(
            CutCost(
                cut,
                child.output_shape,
                cost.value_count + sum(sizes.values()),
                cost.sent_value_count + sum(sizes[name] for name in sizes.keys() - frozen_names),
                cost.trained_value_count + trained_count,
                count_builtin_flops(children, cut, untrained_names)[0].get_total(),
                cost.saved_byte_count + 4 * batch_size * saved_count,
                max(cost.largest_value_count, largest_count),
            )
        )
    return costs
