"""A codec's `count_bytes` is only an upper bound, so equal payloads should give equal results."""

import pytest

from orbitsplit import run_job

CODEC = """
import math
import numpy as np

class Float16:
    def __init__(self, bound_factor):
        self.bound_factor = bound_factor
    def count_bytes(self, shape):
        return self.bound_factor * 2 * math.prod(shape)
    def encode_tensor(self, tensor):
        return tensor.astype(np.float16).tobytes()
    def decode_tensor(self, data, shape):
        return np.frombuffer(data, np.float16).reshape(shape)
"""
XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="gateways pace downloads by the declared bound"
)


@pytest.mark.parametrize("uplink_kbit_s", [768, pytest.param(0.5, marks=XFAIL)])
def test_loose_bound_does_not_change_the_result(repository_directory, tmp_path, uplink_kbit_s):
    (tmp_path / "codec.py").write_text(CODEC)

    def compute_final_digest(bound_factor):
        overrides = {
            "training.update_codec_factory": f"{tmp_path / 'codec.py'}:Float16",
            "training.update_codec_arguments.bound_factor": bound_factor,
            "links.satellite_uplink_kbit_s": uplink_kbit_s,
            "stop.max_versions": 2,
        }
        path = repository_directory / "tests/scenarios/tiny.toml"
        options = {"overrides": overrides, "process_limit": 1, "report": False}
        return run_job(path, tmp_path / str(bound_factor), **options).summary["final_digest"]

    assert compute_final_digest(1) == compute_final_digest(8)
