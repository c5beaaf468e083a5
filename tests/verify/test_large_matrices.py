"""The audit of an orthogonalised step, on a constructed run whose model is one large matrix."""

import numpy as np
import pytest
import safetensors.numpy

from orbitsplit.learning.layout import parse_tensors

SHAPE = (260, 270)


@pytest.fixture(params=["adaptive", "fedmuon"])
def builder(create_builder, request):
    return create_builder(shape=SHAPE, settings={"strategy": {"optimizer": request.param}})


def replace_last_step(builder, change_step):
    parent, last = (parse_tensors(file)["weight"] for file in builder.version_files[-2:])
    builder.replace_last_version(
        safetensors.numpy.save({"weight": (parent + change_step(last - parent)).astype(np.float32)})
    )


def test_default_audit_is_exact(builder):
    assert builder.verify_files().get_check("P2").result == "kept"


def concentrate_singular_values(step):
    """Keep the norm and the singular vectors, and move all weight to half of the latter."""
    left, values, right = np.linalg.svd(step, full_matrices=False)
    kept = values * (np.arange(len(values)) < len(values) // 2)
    return left * (kept * np.linalg.norm(values) / np.linalg.norm(kept)) @ right


def add_noise(step):
    noise = np.random.default_rng(0).standard_normal(step.shape)
    return step + 0.0101 * np.linalg.norm(step) / np.linalg.norm(noise) * noise


@pytest.mark.parametrize(
    "change_step",
    [
        np.negative,
        np.flipud,
        np.zeros_like,
        lambda step: 1.001 * step,
        concentrate_singular_values,
        add_noise,
    ],
    ids=["negated", "permuted", "absent", "scaled", "singular_values", "noise"],
)
def test_wrong_step(builder, change_step):
    replace_last_step(builder, change_step)
    builder.assert_violation("P2", "version 3 does not follow from its parent and sum")
