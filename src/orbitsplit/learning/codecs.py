"""The byte formats of activations, gradients and contributions. No size depends on a value."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple, Protocol

import numpy as np

from orbitsplit.learning import kernels
from orbitsplit.learning.layout import Array, Buffer, FloatArray, view_bytes

MAX_FIXED_POINT_VALUE = 2**31 - 1
MAX_INT8_VALUE = 127


class ActivationCodec(Protocol):
    """Encodes one sensor's activations, or their gradient."""

    def encode_values(self, values: FloatArray) -> Buffer:
        """Return the encoding, which may alias `values`."""

    def decode_values(self, data: Buffer) -> FloatArray:
        """Return a vector, which may alias `data`."""


class Float32ActivationCodec:
    """Float32 values, without a copy."""

    def count_bytes(self, value_count: int) -> int:
        return 4 * value_count

    def encode_values(self, values: FloatArray) -> Buffer:
        return view_bytes(values)

    def decode_values(self, data: Buffer) -> FloatArray:
        return np.frombuffer(data, np.float32)


class Uint8ActivationCodec:
    """A float32 minimum and step, then `round((value - minimum) / step)` as one byte a value.

    A non-finite value makes the step non-finite, so the receiver decodes non-finite values too.
    """

    def count_bytes(self, value_count: int) -> int:
        return 8 + value_count

    def encode_values(self, values: FloatArray) -> Buffer:
        with np.errstate(all="ignore"):
            minimum = values.min()
            step = np.maximum((values.max() - minimum) / 255, np.finfo(np.float32).tiny)
            levels = np.rint((values - minimum) / step).astype(np.uint8)
        return b"".join((np.array([minimum, step], np.float32).data, levels.data))

    def decode_values(self, data: Buffer) -> FloatArray:
        minimum, step = np.frombuffer(data, np.float32, 2)
        values = np.frombuffer(data, np.uint8, offset=8).astype(np.float32)
        with np.errstate(all="ignore"):
            values *= step
            values += minimum
        return values


class CodecCrossing(NamedTuple):
    """A `Crossing` with the codec of each end of one sensor's link."""

    sensor: ActivationCodec
    relay: ActivationCodec

    def send_activations(self, values: FloatArray) -> FloatArray:
        return self.relay.decode_values(self.sensor.encode_values(values))

    def return_gradient(self, values: FloatArray) -> FloatArray:
        return self.sensor.decode_values(self.relay.encode_values(values))


def add_weighted_values(sums: Array, values: Array, weight: int) -> None:
    """Add `weight` times the integer `values` to the int64 `sums`."""
    if values.dtype == np.int32 and kernels.is_available():
        kernels.add_weighted_values(view_bytes(sums), view_bytes(values), weight)
    else:
        sums += np.multiply(values, weight, dtype=np.int64)


class PayloadCodec(Protocol):
    """Encodes a contribution's vector of fixed-point integers."""

    byte_count: int

    def encode_values(self, values: Array) -> bytes:
        """Return the payload for int32 `values`."""

    def decode_values(self, payload: Buffer) -> Array:
        """Return the integers that the merge adds."""


class Int32PayloadCodec:
    """Little-endian int32 values."""

    def __init__(self, segment_sizes: Sequence[int]) -> None:
        self.byte_count = 4 * sum(segment_sizes)

    def encode_values(self, values: Array) -> bytes:
        return values.astype("<i4", copy=False).tobytes()

    def decode_values(self, payload: Buffer) -> Array:
        return np.frombuffer(payload, "<i4")


class Int8PayloadCodec:
    """One int32 step for each segment, then each value as an int8 multiple of its step."""

    def __init__(self, segment_sizes: Sequence[int]) -> None:
        offsets = itertools.accumulate(segment_sizes, initial=0)
        self._slices = [slice(*bounds) for bounds in itertools.pairwise(offsets)]
        self._sizes = segment_sizes
        self.byte_count = 4 * len(segment_sizes) + sum(segment_sizes)

    def encode_values(self, values: Array) -> bytes:
        peaks = np.array([np.abs(values[indices]).max(initial=1) for indices in self._slices])
        steps = np.minimum(-(-peaks // MAX_INT8_VALUE), MAX_FIXED_POINT_VALUE // MAX_INT8_VALUE)
        levels = np.rint(values / np.repeat(steps, self._sizes)).astype(np.int8)
        return bytes(steps.astype("<i4").tobytes() + levels.tobytes())

    def decode_values(self, payload: Buffer) -> Array:
        steps = np.frombuffer(payload, "<i4", len(self._slices)).astype(np.int64)
        return np.repeat(steps, self._sizes) * np.frombuffer(
            payload, np.int8, offset=4 * len(steps)
        )


class MixedPayloadCodec:
    """An `Int8PayloadCodec` of the other segments, then those of the range `exact` as int32."""

    def __init__(self, segment_sizes: Sequence[int], exact: slice) -> None:
        before, after = segment_sizes[: exact.start], segment_sizes[exact.stop :]
        self._codec = Int8PayloadCodec([*before, *after])
        self._exact = slice(sum(before), sum(segment_sizes[: exact.stop]))
        self.byte_count = self._codec.byte_count + 4 * sum(segment_sizes[exact])

    def encode_values(self, values: Array) -> bytes:
        exact_bytes: bytes = values[self._exact].astype("<i4").tobytes()
        return self._codec.encode_values(np.delete(values, self._exact)) + exact_bytes

    def decode_values(self, payload: Buffer) -> Array:
        values = self._codec.decode_values(payload[: self._codec.byte_count])
        exact_values = np.frombuffer(payload[self._codec.byte_count :], "<i4")
        return np.insert(values, self._exact.start, exact_values)


def create_activation_codec(bit_count: int) -> Uint8ActivationCodec | Float32ActivationCodec:
    return Uint8ActivationCodec() if bit_count == 8 else Float32ActivationCodec()
