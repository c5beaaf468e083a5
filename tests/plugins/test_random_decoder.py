"""An update codec's decoder draws other random values for each payload."""

import numpy as np
import safetensors.numpy

from orbitsplit import load_scenario
from orbitsplit.learning.merge.merger import Merger

CODEC = """
import math
import numpy as np

class ReceiverNoise:
    def count_bytes(self, shape):
        return 4 * math.prod(shape)
    def encode_tensor(self, tensor):
        return tensor.tobytes()
    def decode_tensor(self, data, shape):
        return np.random.normal(size=shape)
"""


def decode_changes(directory, changes):
    (directory / "codec.py").write_text(CODEC)
    overrides = {"training.update_codec_factory": f"{directory / 'codec.py'}:ReceiverNoise"}
    scenario = load_scenario(None, overrides)
    version_file = safetensors.numpy.save({"weight": np.zeros(8, np.float32)})
    codec = Merger(scenario, version_file, [], 4).codec
    payloads = [codec.encode_values(np.full(8, change, np.int32)) for change in changes]
    return [codec.decode_values(payload).tolist() for payload in payloads]


def test_noise_depends_on_the_payload(tmp_path):
    first, second, repeated = decode_changes(tmp_path, [1, 2, 1])
    assert first == repeated != second
