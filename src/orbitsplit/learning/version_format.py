"""Writes the versions that the nodes exchange. records/partial_versions.py describes the files."""

import functools
import hashlib
import json
from collections.abc import Collection
from typing import Any

import numpy as np

from orbitsplit.learning.layout import STORED_TYPES, Buffer, Tensors, format_tensors, parse_tensors
from orbitsplit.records.partial_versions import format_partial_version, split_file
from orbitsplit.units import round_up

_ALIGNMENT = 64
_TYPE_NAMES = {np.dtype(kind): name for name, kind in STORED_TYPES.items() if name != "BF16"}


class VersionFormat:
    """Omits the tensors `frozen_names`, whose values in `tensors` every version shares."""

    def __init__(self, tensors: Tensors, frozen_names: Collection[str]) -> None:
        self.frozen_names = sorted(frozen_names)
        self._entries: dict[str, dict[str, Any]] = {}  # of the header
        self._frozen_byte_count = 0
        # The last tensor ends at an aligned offset, so this order aligns each of them.
        for name in sorted(self.frozen_names, key=lambda name: tensors[name].itemsize):
            value, start = tensors[name], self._frozen_byte_count
            self._frozen_byte_count += value.nbytes
            self._entries[name] = {
                "dtype": _TYPE_NAMES[value.dtype],
                "shape": value.shape,
                "data_offsets": [start, self._frozen_byte_count],
            }
        parts: list[Buffer] = [self._format_header(tensors)] if frozen_names else []
        parts += [np.ascontiguousarray(tensors[name]).data for name in self._entries]
        # An array, because hosts map a pickled array instead of copying it.
        self.frozen_part = np.frombuffer(bytearray().join(parts), np.uint8)

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_frozen_hash"}

    def view_frozen_tensors(self) -> Tensors:
        data = self.frozen_part[len(self.frozen_part) - self._frozen_byte_count :]
        return {
            name: data[slice(*entry["data_offsets"])]
            .view(STORED_TYPES[entry["dtype"]])
            .reshape(entry["shape"])
            for name, entry in self._entries.items()
        }

    def parse_version(self, file: Buffer) -> Tensors:
        """Return the tensors that are not frozen, of a whole or a partial version."""
        return self.omit_frozen(parse_tensors(file))

    def format_version(self, tensors: Tensors) -> bytes:
        file = format_tensors(self.omit_frozen(tensors))
        if not self.frozen_names:
            return file
        whole_hash = self._frozen_hash.copy()
        whole_hash.update(split_file(file)[1])
        return format_partial_version(file, whole_hash.digest())

    @functools.cached_property
    def _frozen_hash(self) -> Any:
        return hashlib.sha256(self.frozen_part.data)

    def omit_frozen(self, tensors: Tensors) -> Tensors:
        return {name: value for name, value in tensors.items() if name not in self._entries}

    def _format_header(self, tensors: Tensors) -> bytes:
        """Return the start of a whole file, padded so that the other tensors are aligned."""
        frozen_byte_count = self._frozen_byte_count
        entries = json.loads(bytes(split_file(format_tensors(self.omit_frozen(tensors)))[0]))
        for entry in entries.values():
            entry["data_offsets"] = [frozen_byte_count + offset for offset in entry["data_offsets"]]
        header = json.dumps(entries | self._entries, separators=(",", ":")).encode()
        other_bytes = 8 + frozen_byte_count
        length = round_up(len(header) + other_bytes, _ALIGNMENT) - other_bytes
        return length.to_bytes(8, "little") + header.ljust(length)
