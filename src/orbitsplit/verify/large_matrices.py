"""Audits an orthogonalised step on a large matrix in time linear in its size.

Orthogonalising an m x n matrix costs m^2 n. So for a large one the checker recomputes the step
without it, which gives a multiple of the momentum M with the norm of the true step S. S has the
singular vectors of M, so S M' and S' M are symmetric, which a product with a random vector tests.
"""

import dataclasses
import math

import numpy as np

from orbitsplit.learning.layout import Array, parse_tensors
from orbitsplit.learning.merge.matrices import MAX_ROOT_SIZE, orthogonalize_matrix
from orbitsplit.learning.strategies import (
    AdaptiveMuon,
    FedMuon,
    MergeStrategy,
    build_strategy,
)
from orbitsplit.scenario.sections.learning import Strategy

MAX_RECOMPUTED_RANK = MAX_ROOT_SIZE  # No larger matrix is whitened.
_RELATIVE_TOLERANCE = 0.01  # the iteration rounds its factors


def is_large_matrix(tensor: Array) -> bool:
    return tensor.ndim >= 2 and min(len(tensor), math.prod(tensor.shape[1:])) > MAX_RECOMPUTED_RANK


def build_audit_strategy(settings: Strategy) -> MergeStrategy | None:
    """Return the job's strategy without the orthogonalisation of large matrices, if it has one."""
    strategy = None if settings.factory else build_strategy(settings)
    if not isinstance(strategy, FedMuon | AdaptiveMuon):
        return None
    return dataclasses.replace(strategy, orthogonalize=_orthogonalize_small_matrix)


def has_matching_step(
    parent_file: bytes, audit_file: bytes, audit_state: bytes, version_file: bytes
) -> bool:
    """Compare a version with `audit_file`, which the audit strategy made from the same parent."""
    parents, expected, actual = map(parse_tensors, (parent_file, audit_file, version_file))
    state = parse_tensors(audit_state)
    shrinkage = 1 - float(state.get("step_size", 0)) * float(state.get("weight_decay", 0))
    return expected.keys() == actual.keys() and all(
        (tensor.shape, tensor.dtype) == (actual[name].shape, actual[name].dtype)
        and (
            tensor.tobytes() == actual[name].tobytes()
            or (
                is_large_matrix(tensor)
                and _is_orthogonalized(shrinkage * parents[name], tensor, actual[name])
            )
        )
        for name, tensor in expected.items()
    )


def _orthogonalize_small_matrix(matrix: Array, refinement_count: int = 0) -> Array:
    return matrix if is_large_matrix(matrix) else orthogonalize_matrix(matrix, refinement_count)


def _is_orthogonalized(parent: Array, expected: Array, actual: Array) -> bool:
    momentum, step = (
        np.subtract(tensor, parent, dtype=np.float64).reshape(len(parent), -1)
        for tensor in (expected, actual)
    )
    norm = float(np.linalg.norm(momentum))
    if norm == 0:
        return False
    rounding = 4 * float(np.finfo(np.float32).eps * np.linalg.norm(parent))
    tolerance = _RELATIVE_TOLERANCE + rounding / norm
    generator = np.random.default_rng(0)
    for left, right in ((step, momentum), (step.T, momentum.T)):
        vector = generator.standard_normal(len(left))
        product = left @ (vector @ right)
        asymmetry = np.linalg.norm(product - right @ (vector @ left))
        if not asymmetry <= tolerance * np.linalg.norm(product):
            return False
    return bool(
        abs(np.linalg.norm(step) - norm) <= tolerance * norm and np.vdot(step, momentum) > 0
    )
