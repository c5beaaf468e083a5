"""The mapping between named tensors and one flat vector."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from orbitsplit.records.partial_versions import split_file
from orbitsplit.threads import map_in_threads

Buffer = bytes | bytearray | memoryview
Array = NDArray[Any]
FloatArray = NDArray[np.float32]
Tensors = dict[str, Array]

# The NumPy type that holds the bytes of each safetensors type.
STORED_TYPES = {
    "F64": "<f8", "F32": "<f4", "F16": "<f2", "BF16": "<u2", "BOOL": "?",
    "I64": "<i8", "I32": "<i4", "I16": "<i2", "I8": "i1",
    "U64": "<u8", "U32": "<u4", "U16": "<u2", "U8": "u1",
}  # fmt: skip
CACHED_VALUE_COUNT = 1 << 16  # Temporaries of this length stay in the cache.
THREAD_VALUE_COUNT = 1 << 19  # Work on fewer values does not repay the start of a thread.


def list_slices(count: int, length: int) -> list[slice]:
    """Divide `count` values into consecutive slices of at most `length`."""
    return [slice(start, start + length) for start in range(0, count, length)]


def map_tensors(function: Callable[[str], Any], tensors: Mapping[str, Array]) -> dict[str, Any]:
    """Return `function` of each name, by name. A large model's are computed in threads."""
    if sum(tensor.size for tensor in tensors.values()) < THREAD_VALUE_COUNT:
        return {name: function(name) for name in tensors}
    names = sorted(tensors, key=lambda name: -tensors[name].size)
    results = dict(zip(names, map_in_threads(function, names), strict=True))
    return {name: results[name] for name in tensors}


def parse_tensors(file: Buffer) -> Tensors:
    """Return the tensors of a safetensors `file`, sorted by name."""
    return dict(sorted(safetensors.numpy.load(bytes(file)).items()))


def view_file_tensors(file: Buffer) -> Tensors:
    """Like `parse_tensors` of a `file` that is known to be valid, but without a copy."""
    header, data = split_file(file)
    return {
        name: np.frombuffer(
            data[slice(*entry["data_offsets"])], STORED_TYPES[entry["dtype"]]
        ).reshape(entry["shape"])
        for name, entry in msgspec.json.decode(header).items()
        if name != "__metadata__"
    }


def format_tensors(tensors: Mapping[str, Array]) -> bytes:
    """Return a safetensors file. Equal tensors give equal bytes."""
    return safetensors.numpy.save(
        {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
    )


def view_bytes(array: Array) -> memoryview:
    """Return the bytes of a C-contiguous `array` without copying them."""
    return array.data.cast("B")


class Layout:
    """The tensors called `names`, each in row-major order, concatenated in that order."""

    def __init__(self, tensors: Mapping[str, Array], names: Sequence[str]) -> None:
        self.shapes = {name: tensors[name].shape for name in names}
        self.slices: dict[str, slice] = {}
        self.value_count = 0
        for name, shape in self.shapes.items():
            self.slices[name] = slice(self.value_count, self.value_count + math.prod(shape))
            self.value_count += math.prod(shape)

    def select_tensors(self, names: Sequence[str]) -> "Layout":
        """Return the layout of only `names`."""
        return Layout({name: np.broadcast_to(0, self.shapes[name]) for name in names}, names)

    def flatten_tensors(
        self, tensors: Mapping[str, Array], dtype: type[np.floating[Any]] = np.float32
    ) -> Array:
        """Return a new vector of `dtype`."""
        vector = np.empty(self.value_count, dtype)
        for name, indices in self.slices.items():
            vector[indices] = tensors[name].reshape(-1)
        return vector

    def view_tensor(self, vector: Array, name: str) -> Array:
        """Return a view of one tensor of `vector`."""
        return vector[self.slices[name]].reshape(self.shapes[name])

    def view_tensors(self, vector: Array) -> Tensors:
        """Return a view of every tensor of `vector`."""
        return {
            name: vector[part] if len(shape) == 1 else vector[part].reshape(shape)
            for (name, part), shape in zip(self.slices.items(), self.shapes.values(), strict=True)
        }
