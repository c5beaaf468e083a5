"""The files of `audit/`: a round's int64 sum, compressed to about a third.

The sum is `divisor` times a vector whose sign is moved to the lowest bit (zigzag encoding). Tensor
`plane.N` is the zlib stream of byte N of each value. Formats 1 to 4 have only the tensor `sum`.
Every `STATE_INTERVAL`-th version also has the strategy's state after it, as the bytes of `state`.
With `model.local`, `local/NAME` has that tensor of each relay of `local_relays`, after its contribution.
With a robust aggregation, `payload.N` has the packed payload of the manifest's entry N.
"""

import zlib
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from orbitsplit.records.packing import pack_words, unpack_words
from orbitsplit.threads import map_in_threads

STATE_INTERVAL = 32
DIVISOR_SAMPLE_COUNT = 1024
MIN_THREADED_VALUE_COUNT = 1 << 20


def encode_round_sum(
    merged_sum: NDArray[np.int64],
    state: bytes | None = None,
    local_tensors: Mapping[str, NDArray[Any]] = {},
    payloads: Sequence[bytes] = (),
) -> bytes:
    """Weights are mostly multiples of the batch size, so the values have a common divisor."""
    divisor = int(np.gcd.reduce(merged_sum[:: len(merged_sum) // DIVISOR_SAMPLE_COUNT + 1])) or 1
    values = merged_sum // divisor
    if not np.array_equal(values * divisor, merged_sum):
        divisor, values = 1, merged_sum
    values = ((values << 1) ^ (values >> 63)).view("<u8")
    plane_count = max((int(values.max(initial=0)).bit_length() + 7) // 8, 1)
    planes = list(values.view(np.uint8).reshape(-1, 8).T[:plane_count])
    is_large = len(values) >= MIN_THREADED_VALUE_COUNT
    streams = (map_in_threads if is_large else map)(_compress_plane, planes)
    tensors = {f"plane.{index}": stream for index, stream in enumerate(streams)}
    if state is not None:
        tensors["state"] = np.frombuffer(state, np.uint8)
    for index, payload in enumerate(payloads):
        tensors[f"payload.{index}"] = np.frombuffer(pack_words(payload), np.uint8)
    return safetensors.numpy.save(
        {**tensors, **local_tensors, "divisor": np.array(divisor, np.int64)}
    )


def decode_round_sum(file: bytes) -> NDArray[np.int64]:
    """Raise ValueError if `file` is damaged."""
    try:
        tensors = safetensors.numpy.load(file)
        merged_sum = _join_planes(tensors) if "divisor" in tensors else tensors.get("sum")
    except (safetensors.SafetensorError, zlib.error, LookupError, TypeError) as error:
        raise ValueError(str(error)) from error
    if merged_sum is None or merged_sum.dtype != np.int64 or merged_sum.ndim != 1:
        raise ValueError("it holds no int64 vector")
    return merged_sum


def decode_strategy_state(file: bytes) -> bytes | None:
    """Return None if `file` has no state. Raise ValueError if it is damaged."""
    try:
        state = safetensors.numpy.load(file).get("state")
    except (safetensors.SafetensorError, LookupError) as error:
        raise ValueError(str(error)) from error
    return None if state is None else state.tobytes()


def decode_payloads(file: bytes) -> list[bytes]:
    """Raise ValueError if `file` is damaged."""
    try:
        tensors = safetensors.numpy.load(file)
        count = sum(name.startswith("payload.") for name in tensors)
        return [unpack_words(tensors[f"payload.{index}"].data) for index in range(count)]
    except (safetensors.SafetensorError, LookupError) as error:
        raise ValueError(str(error)) from error


def _compress_plane(plane: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """The bytes are independent, so a search for repeated strings would only cost time."""
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    return np.frombuffer(compressor.compress(plane.tobytes()) + compressor.flush(), np.uint8)


def _join_planes(tensors: dict[str, np.ndarray]) -> NDArray[np.int64]:
    plane_count = sum(
        not name.startswith(("divisor", "state", "local", "payload")) for name in tensors
    )
    planes = [zlib.decompress(tensors[f"plane.{index}"].data) for index in range(plane_count)]
    value_bytes = np.zeros((len(planes[0]), 8), np.uint8)
    for index, plane in enumerate(planes):
        value_bytes[:, index] = np.frombuffer(plane, np.uint8)
    values = value_bytes.view("<u8")[:, 0]
    quotients = (values >> 1).view(np.int64) ^ -(values & 1).view(np.int64)
    return np.asarray(quotients * int(tensors["divisor"]))
