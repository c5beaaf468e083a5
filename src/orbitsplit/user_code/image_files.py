"""Lets Pillow, and so `savefig`, write to a path that Landlock does not let the process read."""

import io
import os
from types import SimpleNamespace
from typing import IO, Any


class _ImageBuffer(io.BytesIO):
    """The writers of TIFF and PDF read their own output, so the file gets it when it is complete."""

    def __init__(self, stream: IO[bytes]) -> None:
        self._stream = stream

    def close(self) -> None:
        if not self._stream.closed:
            with self._stream:
                self._stream.write(self.getvalue())
        super().close()


def _open_image_file(path: str | os.PathLike[str], mode: str) -> IO[Any]:
    return _ImageBuffer(open(path, "wb")) if mode == "w+b" else open(path, mode)


def wrap_image_files() -> None:
    """`PIL.Image` uses its global `builtins` only to open files."""
    import PIL.Image

    vars(PIL.Image)["builtins"] = SimpleNamespace(open=_open_image_file)
