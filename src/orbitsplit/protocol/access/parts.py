"""The parts of a file that have arrived, in any order and with any overlap."""

from collections.abc import Iterator

from orbitsplit.records.shared_blobs import join_blobs


class Parts:
    def __init__(self) -> None:
        self._runs: list[tuple[int, bytes]] = []  # offsets and data, ascending and not adjacent

    def add_part(self, offset: int, data: bytes) -> None:
        if not self._runs:
            self._runs = [(offset, data)]
            return
        runs: list[tuple[int, bytes]] = []
        for start, run in sorted([*self._runs, (offset, data)], key=lambda entry: entry[0]):
            if runs and start <= (end := runs[-1][0] + len(runs[-1][1])):
                runs[-1] = (runs[-1][0], join_blobs([runs[-1][1], run[end - start :]]))
            else:
                runs.append((start, run))
        self._runs = runs

    def get_prefix(self) -> bytes:
        return self._runs[0][1] if self._runs and self._runs[0][0] == 0 else b""

    def count_bytes(self) -> int:
        return sum(len(run) for _, run in self._runs)

    def find_missing(self, start: int, end: int) -> tuple[int, int]:
        """Return the range without the bytes that are here at either of its ends."""
        for offset, run in self._runs:
            if offset <= start < offset + len(run):
                start = offset + len(run)
            if offset < end <= offset + len(run):
                end = offset
        return start, max(start, end)

    def iterate_parts(self, start: int, end: int, max_count: int) -> Iterator[tuple[int, bytes]]:
        """Yield the offset and data of what is here of the range, `max_count` bytes at a time."""
        for offset, run in self._runs:
            first, last = max(start, offset), min(end, offset + len(run))
            for index in range(first, last, max_count):
                yield index, run[index - offset : min(index + max_count, last) - offset]
