"""Writes imported clips as a stream, so that memory holds none but those in transit."""

import contextlib
import dataclasses
import shutil
import tempfile
import uuid
import zipfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.splits import Decoded
from orbitsplit.errors import InputError

_BATCH_CLIP_COUNT = 1024


class ClipSpool:
    """An unnamed file beside the output. It holds the decoded clips until their splits are known."""

    def __init__(self, output: Path) -> None:
        directory = next(parent for parent in output.absolute().parents if parent.is_dir())
        self._stream = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115
        self._clip_count = 0
        self._first_rows: dict[Decoded, int] = {}
        self.clip_shape: tuple[int, ...] = ()

    def store_clips(self, decoded: Decoded) -> Decoded:
        """Return `decoded` without its images."""
        images = decoded.clips.images
        self._stream.write(images.tobytes())
        self.clip_shape = images.shape[1:]
        decoded = dataclasses.replace(
            decoded, clips=decoded.clips._replace(images=images[:0].copy())
        )
        self._first_rows[decoded] = self._clip_count
        self._clip_count += len(images)
        return decoded

    def get_first_row(self, decoded: Decoded) -> int:
        return self._first_rows[decoded]

    def read_clip(self, row: int) -> bytes:
        byte_count = self.clip_shape[0] * self.clip_shape[1]
        self._stream.seek(row * byte_count)
        return self._stream.read(byte_count)

    def write_array(self, stream: IO[bytes], rows: NDArray[Any]) -> None:
        header = {"descr": "|u1", "fortran_order": False, "shape": (len(rows), *self.clip_shape)}
        np.lib.format.write_array_header_1_0(stream, header)
        for start in range(0, len(rows), _BATCH_CLIP_COUNT):
            batch = rows[start : start + _BATCH_CLIP_COUNT].tolist()
            stream.write(b"".join(map(self.read_clip, batch)))

    def close(self) -> None:
        with contextlib.suppress(OSError):  # It flushes what a full disk has refused.
            self._stream.close()


@contextlib.contextmanager
def open_spool(output: Path) -> Iterator[ClipSpool]:
    try:
        with contextlib.closing(ClipSpool(output)) as spool:
            yield spool
    except OSError as error:
        raise InputError(f"{error.filename or output}: {error.strerror}") from error


def write_outputs(
    output: Path,
    arrays: Mapping[str, NDArray[Any]],
    spool: ClipSpool,
    partition_path: Path | None,
    sensors: list[int | None],
) -> None:
    """Create the files exclusively, and remove them again if one cannot be completed.

    An array named `*_images` holds rows of `spool`. An `output` without a suffix is a directory.
    """

    def write_array(stream: IO[bytes], name: str) -> None:
        if name.endswith("_images"):
            spool.write_array(stream, arrays[name])
        else:
            np.lib.format.write_array(stream, arrays[name], allow_pickle=False)

    output.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as cleanup:
        if output.suffix:
            with zipfile.ZipFile(output, "x", zipfile.ZIP_DEFLATED) as archive:
                cleanup.callback(output.unlink)
                for name in arrays:
                    with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                        write_array(member, name)
        else:  # After a kill, a directory that lacks an optional array would seem complete.
            (staging := output.with_name(f".{output.name}.{uuid.uuid4().hex[:8]}.tmp")).mkdir()
            cleanup.callback(shutil.rmtree, staging, ignore_errors=True)
            for name in arrays:
                with (staging / f"{name}.npy").open("xb") as file:
                    write_array(file, name)
            staging.rename(output)  # It fails if `output` has any content.
            cleanup.callback(shutil.rmtree, output)
        if partition_path is not None:
            with partition_path.open("x", encoding="utf-8") as stream:
                cleanup.callback(partition_path.unlink)
                stream.write("sensor,clip_index\n")
                stream.writelines(f"{sensor},{index}\n" for index, sensor in enumerate(sensors))
        cleanup.pop_all()
