"""Identifies this release by its source, since a version number can cover several."""

import functools
import hashlib
from pathlib import Path


@functools.cache
def compute_source_digest() -> str:
    paths = sorted(Path(__file__).parents[1].glob("**/*.py"))
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()
