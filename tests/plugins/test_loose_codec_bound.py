"""A codec's `count_bytes` is only an upper bound, so equal payloads should give equal results."""

import pytest

from orbitsplit import load_scenario, run_job
from orbitsplit.simulation.world import build_world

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
        return np.frombuffer(data, np.float16).reshape(shape) if data else np.zeros(shape)
"""


@pytest.mark.parametrize("uplink_kbit_s", [768, 0.5])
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


def build_learner(repository_directory, tmp_path, encoding):
    (tmp_path / "codec.py").write_text(
        CODEC.replace("tensor.astype(np.float16).tobytes()", encoding)
    )
    overrides = {
        "training.update_codec_factory": f"{tmp_path / 'codec.py'}:Float16",
        "training.update_codec_arguments.bound_factor": 1,
    }
    path = repository_directory / "tests/scenarios/tiny.toml"
    return build_world(load_scenario(path, overrides)).learner


def test_planned_size_is_that_of_a_dense_change(repository_directory, tmp_path):
    encoding = "tensor.astype(np.float16).tobytes() if np.abs(tensor).max() > 0.1 else b''"
    learner = build_learner(repository_directory, tmp_path, encoding)
    assert learner.update_byte_count == learner.max_update_byte_count


def test_codec_that_rejects_the_sample_is_planned_by_its_bound(repository_directory, tmp_path):
    encoding = "tensor.astype(np.float16).tobytes() if np.abs(tensor).max() < 0.5 else 1 / 0"
    learner = build_learner(repository_directory, tmp_path, encoding)
    assert learner.update_byte_count == learner.max_update_byte_count
