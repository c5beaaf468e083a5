"""The approximate audit of an orthogonalised step, on a constructed run whose model is one large matrix."""

import numpy as np
import pytest
import safetensors.numpy

from orbitsplit.learning import strategies
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.verify import large_matrices, verify_run

SHAPE = (260, 270)


@pytest.fixture(params=["adaptive", "fedmuon"])
def builder(create_builder, request):
    return create_builder(shape=SHAPE, settings={"strategy": {"optimizer": request.param}})


def replace_last_step(builder, change_step):
    parent, last = (parse_tensors(file)["weight"] for file in builder.version_files[-2:])
    builder.replace_last_version(
        safetensors.numpy.save({"weight": (parent + change_step(last - parent)).astype(np.float32)})
    )


def test_only_the_exact_audit_orthogonalizes(builder, monkeypatch):
    directory, shapes = builder.write_files(), []
    orthogonalize = strategies.orthogonalize_matrix

    def record_shape(matrix, refinement_count=0):
        shapes.append(matrix.shape)
        return orthogonalize(matrix, refinement_count)

    for module in (strategies, large_matrices):
        monkeypatch.setattr(module, "orthogonalize_matrix", record_shape)
    assert (verify_run(directory).get_check("P2").result, shapes) == ("partial", [])
    assert verify_run(directory, exact=True).get_check("P2").result == "kept"
    assert shapes == [SHAPE] * 3


def concentrate_singular_values(step):
    """Keep the norm and the singular vectors, and move all weight to half of the latter."""
    left, values, right = np.linalg.svd(step, full_matrices=False)
    kept = values * (np.arange(len(values)) < len(values) // 2)
    return left * (kept * np.linalg.norm(values) / np.linalg.norm(kept)) @ right


def add_noise(step):
    noise = np.random.default_rng(0).standard_normal(step.shape)
    return step + 0.0101 * np.linalg.norm(step) / np.linalg.norm(noise) * noise


@pytest.mark.parametrize("refinement_count", [0, 2])
@pytest.mark.parametrize(("rank", "exponent"), [(1, 0), (8, 0), (300, 0), (300, 1), (300, 3)])
def test_estimate_is_within_a_quarter_of_the_tolerance(rank, exponent, refinement_count):
    generator = np.random.default_rng(rank)
    left, right = generator.standard_normal((900, rank)), generator.standard_normal((rank, 300))
    matrix = left / np.arange(1.0, rank + 1) ** exponent @ right
    expected = strategies.orthogonalize_matrix(matrix, refinement_count)
    error = large_matrices.estimate_orthogonalization(matrix, refinement_count) - expected
    assert np.linalg.norm(error) < large_matrices.RELATIVE_TOLERANCE / 4 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    "change_step",
    [
        np.negative,
        np.flipud,
        np.zeros_like,
        lambda step: 1.02 * step,
        concentrate_singular_values,
        add_noise,
    ],
    ids=["negated", "permuted", "absent", "scaled", "singular_values", "noise"],
)
def test_wrong_step(builder, change_step):
    replace_last_step(builder, change_step)
    builder.assert_violation("P2", "version 3 does not follow from its parent and sum")


def test_small_error_needs_the_exact_audit(builder):
    replace_last_step(builder, lambda step: 1.001 * step)
    assert builder.verify_files().get_check("P2").result == "partial"
    assert verify_run(builder.directory, exact=True).get_check("P2").result == "violated"
