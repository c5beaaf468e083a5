"""Reading users' text files."""

import json
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError


def read_text(path: Path, max_byte_count: int) -> str:
    """Return the content of a UTF-8 file, with every line ending converted to a line feed."""
    try:
        if not path.is_file():
            raise InputError(f"{path}: not found, or not a regular file")
        byte_count = path.stat().st_size
        if byte_count > max_byte_count:
            raise InputError(
                f"{path}: the size is {byte_count} bytes; the limit is {max_byte_count}"
            )
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}, line {line}: the text is not UTF-8; save it as UTF-8") from None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def decode_json(path: Path, text: str) -> Any:
    """Return the document in `text`, the content of `path`."""
    try:
        return json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON: {error}") from None
