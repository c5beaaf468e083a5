"""Adapts the user's codec of one tensor to the formats of activations and of payloads."""

import functools
import itertools
import math
import operator
import struct
import zlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning.codecs import MAX_FIXED_POINT_VALUE
from orbitsplit.learning.layout import Array, Buffer, FloatArray, Layout
from orbitsplit.learning.merge.checksums import CHECKSUM_COUNT, compute_checksums
from orbitsplit.learning.plugins.instances import (
    HiddenStateError,
    PluginError,
    PluginInstance,
    convert_tensor,
    get_size_limit,
)
from orbitsplit.user_code.factories import Factory

METHOD_NAMES = ("count_bytes", "encode_tensor", "decode_tensor")
_CHECKSUMS = struct.Struct(f"<{CHECKSUM_COUNT}Q")

Shape = tuple[int, ...]


def count_encoded_bytes(factory: Factory, shapes: Sequence[Shape]) -> list[int]:
    """Return what the codec declares for each of `shapes`. Raise InputError if it is invalid."""

    def convert_count(limit: int, result: Any) -> int:
        if not 0 <= (count := operator.index(result)) <= limit:
            raise ValueError(f"the result is {count:,}, expected 0 to {limit:,}")
        return count

    instance = PluginInstance(factory, 0)
    if absent_names := set(METHOD_NAMES) - instance.list_methods(METHOD_NAMES):
        raise InputError(f"{factory.description} has no method {min(absent_names)}")
    try:
        return [
            instance.call_method(
                "count_bytes",
                functools.partial(convert_count, get_size_limit(math.prod(shape))),
                shape,
            )
            for shape in shapes
        ]
    except PluginError as error:
        raise InputError(str(error)) from error


def _encode_tensor(
    instance: PluginInstance, tensor: FloatArray, byte_count: int, is_size_exact: bool
) -> bytes:
    def convert_data(result: Any) -> bytes:
        if not isinstance(result, bytes | bytearray):
            raise TypeError(f"the result is a {type(result).__name__}, expected bytes")
        if len(result) > byte_count or (is_size_exact and len(result) < byte_count):
            raise ValueError(
                f"the result has {len(result):,} bytes, but count_bytes({tensor.shape}) "
                f"declares {'exactly' if is_size_exact else 'at most'} {byte_count:,}"
            )
        return bytes(result)

    return instance.call_method("encode_tensor", convert_data, np.array(tensor, order="C"))


def _decode_tensor(instance: PluginInstance, data: Buffer, shape: Shape) -> FloatArray:
    return instance.call_method(
        "decode_tensor",
        lambda result: convert_tensor(result, shape, "the result"),
        bytes(data),
        shape,
    )


class PluginActivationCodec:
    """One node's `ActivationCodec` in one round. The user's code sees PyTorch's order of axes."""

    def __init__(
        self,
        factory: Factory,
        seed: int,
        shape: Shape,
        byte_count: int,
        is_channels_last: bool,
        role: str,
    ) -> None:
        """`shape` is that of one sensor's batch. `is_channels_last` applies only to images."""
        self._instance = PluginInstance(factory, f"activations/{seed}", role=role)
        self._shape, self._byte_count = shape, byte_count
        is_permuted = is_channels_last and len(shape) == 4
        self._memory_axes = (0, 2, 3, 1) if is_permuted else tuple(range(len(shape)))

    def encode_values(self, values: FloatArray) -> Buffer:
        tensor = values.reshape([self._shape[axis] for axis in self._memory_axes])
        tensor = tensor.transpose(np.argsort(self._memory_axes))
        return _encode_tensor(self._instance, tensor, self._byte_count, is_size_exact=True)

    def decode_values(self, data: Buffer) -> FloatArray:
        return (
            _decode_tensor(self._instance, data, self._shape).transpose(self._memory_axes).ravel()
        )


class PluginPayloadCodec:
    """A `PayloadCodec` whose `byte_count` is an upper bound.

    A payload holds the checksums of its decoded words, a uint32 length for each parameter, the user's
    bytes for each, and all other words as int32. That of zero words holds only the checksums.
    """

    def __init__(
        self,
        factory: Factory,
        layout: Layout,
        names: list[str],
        word_count: int,
        scale: float,
        aliases: Mapping[str, str],
    ) -> None:
        """`names` are the parameters in `layout`, whose words are `scale` times their change.

        Each of `aliases` repeats the bytes and the words of the name that it maps to.
        """
        self._aliases = aliases
        self.compute_decoder_seed: Callable[[bytes], int] = zlib.crc32
        self._factory, self._layout, self._names, self._scale = factory, layout, names, scale
        self._limits = count_encoded_bytes(factory, [layout.shapes[name] for name in names])
        self._is_plain = np.ones(word_count, bool)
        for name in names:
            self._is_plain[layout.slices[name]] = False
        plain_count = int(self._is_plain.sum())
        self.byte_count = _CHECKSUMS.size + 4 * len(names) + sum(self._limits) + 4 * plain_count

    def delegate_decoding(self, decode_values: Callable[[Buffer], Array]) -> "PluginPayloadCodec":
        """Return a codec without the user's code. It only decodes, by calling `decode_values`."""
        codec = object.__new__(type(self))
        vars(codec).update(byte_count=self.byte_count, decode_values=decode_values)
        return codec

    def measure_sample_bytes(self) -> int:
        """Return the payload size of a large, dense, random change, which ignores the declared bound.

        A codec may reject a change that training never gives it. Then only its bound is known.
        """
        deviation = min(self._scale, MAX_FIXED_POINT_VALUE / 16)
        values = np.random.default_rng(0).standard_normal(len(self._is_plain), np.float32)
        try:
            return len(self.encode_values((deviation * values).astype(np.int32)))
        except HiddenStateError as error:
            raise InputError(str(error)) from error
        except PluginError:
            return self.byte_count

    def encode_values(self, values: Array) -> bytes:
        if not values.any():
            return bytes(_CHECKSUMS.size)
        instance = PluginInstance(self._factory, compute_checksums(values)[0], role="encoder")
        changes = (values / self._scale).astype(np.float32)
        encoded = {
            name: _encode_tensor(instance, self._layout.view_tensor(changes, name), limit, False)
            for name, limit in zip(self._names, self._limits, strict=True)
            if name not in self._aliases
        }
        del instance  # Its witness now decodes.
        parts = [encoded[self._aliases.get(name, name)] for name in self._names]
        lengths = np.array([len(part) for part in parts], "<u4").tobytes()
        body = b"".join([lengths, *parts, values[self._is_plain].astype("<i4").tobytes()])
        return _CHECKSUMS.pack(*compute_checksums(self._decode_body(body))) + body

    def decode_values(self, payload: Buffer) -> Array:
        words = self._decode_body(bytes(payload[_CHECKSUMS.size :]))
        if compute_checksums(words) != _CHECKSUMS.unpack_from(payload):
            raise PluginError(
                f"{self._factory.description}: decode_tensor gave two results for the same bytes"
            )
        return words

    def _decode_body(self, body: bytes) -> Array:
        words = np.zeros(len(self._is_plain), np.int32)
        if not body:
            return words
        lengths = np.frombuffer(body, "<u4", len(self._names)).tolist()
        offsets = list(itertools.accumulate(lengths, initial=4 * len(lengths)))
        instance = PluginInstance(self._factory, self.compute_decoder_seed(body), role="decoder")
        for name, (start, end) in zip(self._names, itertools.pairwise(offsets), strict=True):
            if name in self._aliases:
                continue
            change = _decode_tensor(instance, body[start:end], self._layout.shapes[name])
            scaled = np.rint(change.astype(np.float64) * self._scale).ravel()
            if not np.all(np.abs(scaled) <= MAX_FIXED_POINT_VALUE):
                raise PluginError(
                    f"{self._factory.description}: decode_tensor gave a non-finite or "
                    f"out-of-range value for the finite change of {name!r}"
                )
            words[self._layout.slices[name]] = scaled
        for alias, name in self._aliases.items():
            words[self._layout.slices[alias]] = words[self._layout.slices[name]]
        words[self._is_plain] = np.frombuffer(body, "<i4", offset=offsets[-1])
        return words
