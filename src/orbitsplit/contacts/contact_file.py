"""Writes a job's `contacts.csv` an hour at a time, so that neither its end nor a resume takes long.

The partial file is only a cache. A continued job keeps the prefix that has its checkpoint's CRC-32,
and otherwise computes the rows again.
"""

import contextlib
import hashlib
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import CONTACT_DTYPE, Rows
from orbitsplit.contacts.writers import CSV_HEADER, format_csv_rows
from orbitsplit.records.checksums import append_checksums
from orbitsplit.records.files import add_path_to_errors, hash_file
from orbitsplit.records.layout import CONTACTS_FILE, PARTIAL_CONTACTS_FILE

CHUNK_BYTE_COUNT = 1 << 20


class ContactPosition(msgspec.Struct, frozen=True):
    block_count: int = 0
    byte_count: int = 0
    checksum: int = 0
    unfinished: bytes = b""  # the contacts that outlast those blocks, as `CONTACT_DTYPE`


class ContactFile:
    def __init__(self, plan: ContactPlan, run_directory: Path, start: ContactPosition) -> None:
        """Continue at `start`, if an earlier attempt's file reaches it."""
        self._plan = plan
        self._path = run_directory / PARTIAL_CONTACTS_FILE
        self._final_path = run_directory / CONTACTS_FILE
        self.position = ContactPosition()
        if start.block_count:
            with contextlib.suppress(FileNotFoundError), self._path.open("rb") as former:
                self._path.unlink()  # It may have another hard link.
                self._copy_prefix(iter(lambda: former.read(CHUNK_BYTE_COUNT), b""), start)
        if self.position != start or not start.block_count:
            self._path.unlink(missing_ok=True)
            self.position = ContactPosition()

    def write_past_blocks(self, now_us: int) -> None:
        while (self.position.block_count + 1) * BLOCK_US <= now_us:
            self._write_block(now_us)

    def finish_file(self, until_us: int) -> None:
        """Add the contacts that opened by `until_us`, and give the file its final name."""
        while self.position.block_count * BLOCK_US <= until_us:
            self._write_block(until_us)
        self._append_bytes(format_csv_rows(self._get_unfinished(), self._plan.node_table).encode())
        digest, checksum = hashlib.sha256(), 0
        with self._path.open("rb") as stream:
            while chunk := stream.read(CHUNK_BYTE_COUNT):
                digest.update(chunk)
                checksum = zlib.crc32(chunk, checksum)
        if checksum == self.position.checksum:
            append_checksums(self._path.parent, {CONTACTS_FILE: digest.hexdigest()})
            self._path.replace(self._final_path)
        else:  # Another program has deleted or changed it.
            self._path.unlink()
            self._plan.write_contacts_csv(self._final_path, until_us)
            append_checksums(self._path.parent, {CONTACTS_FILE: hash_file(self._final_path)})

    def _get_unfinished(self) -> Rows:
        return np.frombuffer(self.position.unfinished, CONTACT_DTYPE)

    def _write_block(self, until_us: int) -> None:
        plan, index = self._plan, self.position.block_count
        rows, unfinished = plan.split_block(index, self._get_unfinished(), until_us, real=True)
        header = "" if index else CSV_HEADER
        self._append_bytes((header + format_csv_rows(rows, plan.node_table)).encode())
        self.position = msgspec.structs.replace(
            self.position, block_count=index + 1, unfinished=unfinished.tobytes()
        )

    def _copy_prefix(self, chunks: Iterator[bytes], start: ContactPosition) -> None:
        while (count := start.byte_count - self.position.byte_count) and (
            chunk := next(chunks, b"")
        ):
            self._append_bytes(chunk[:count])
        self.position = msgspec.structs.replace(
            self.position, block_count=start.block_count, unfinished=start.unfinished
        )

    def _append_bytes(self, data: bytes) -> None:
        with add_path_to_errors(self._path), self._path.open("ab") as stream:
            stream.write(data)
        self.position = msgspec.structs.replace(
            self.position,
            byte_count=self.position.byte_count + len(data),
            checksum=zlib.crc32(data, self.position.checksum),
        )


def reopen_contact_file(run_directory: Path) -> None:
    """Make the file of a job that continues partial again. An interruption may have truncated it."""
    with contextlib.suppress(FileNotFoundError):
        (run_directory / CONTACTS_FILE).replace(run_directory / PARTIAL_CONTACTS_FILE)
