"""A job's evaluations, encoded: as Python objects, those of a long job take four times the memory."""

from collections.abc import Sequence
from typing import overload

import msgspec

from orbitsplit.learning.metrics import Evaluation

_decode_evaluation = msgspec.msgpack.Decoder(Evaluation).decode


class EvaluationList(Sequence[Evaluation]):
    def __init__(self) -> None:
        self._items: list[bytes] = []

    def __len__(self) -> int:
        return len(self._items)

    @overload
    def __getitem__(self, index: int) -> Evaluation: ...

    @overload
    def __getitem__(self, index: slice) -> list[Evaluation]: ...

    def __getitem__(self, index: int | slice) -> Evaluation | list[Evaluation]:
        if isinstance(index, slice):
            return list(map(_decode_evaluation, self._items[index]))
        return _decode_evaluation(self._items[index])

    def append(self, evaluation: Evaluation) -> None:
        self._items.append(msgspec.msgpack.encode(evaluation))
