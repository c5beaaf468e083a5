"""The linear-time audit of an orthogonalised step, on a constructed run whose model is one large matrix."""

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


@pytest.mark.parametrize(
    "change_step",
    [np.negative, np.flipud, np.zeros_like, lambda step: 1.05 * step],
    ids=["negated", "permuted", "absent", "scaled"],
)
def test_wrong_step(builder, change_step):
    replace_last_step(builder, change_step)
    builder.assert_violation("P2", "version 3 does not follow from its parent and sum")


def test_small_error_needs_the_exact_audit(builder):
    replace_last_step(builder, lambda step: 1.001 * step)
    assert builder.verify_files().get_check("P2").result == "partial"
    assert verify_run(builder.directory, exact=True).get_check("P2").result == "violated"
