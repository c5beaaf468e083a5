"""The memory that `plan` states covers what a model's own code allocates."""

import pytest
from tests.experiment.studies import TINY_SCENARIO

from orbitsplit import plan_job

TABLE_BYTE_COUNT = 256 << 20
MODEL_SOURCE = """
import math

from torch import nn

TABLE = b"x" * {byte_count}


def create_model(input_shape, class_count):
    return nn.Sequential(
        nn.Flatten(), nn.Linear(math.prod(input_shape), 8), nn.ReLU(), nn.Linear(8, class_count)
    )
"""


def estimate_memory_bytes(directory, table_byte_count):
    directory.mkdir()
    (path := directory / "model.py").write_text(MODEL_SOURCE.format(byte_count=table_byte_count))
    overrides = {"model.factory": f"{path}:create_model", "model.cut": 2}
    overrides["runtime.strict_inputs"] = False
    return plan_job(TINY_SCENARIO, overrides=overrides)["costs"]["memory_byte_count"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`plan` does not measure that code")
def test_estimate_includes_a_table_that_the_models_file_allocates(tmp_path):
    base_byte_count = estimate_memory_bytes(tmp_path / "empty", 0)
    byte_count = estimate_memory_bytes(tmp_path / "large", TABLE_BYTE_COUNT)
    assert byte_count - base_byte_count >= TABLE_BYTE_COUNT / 2
