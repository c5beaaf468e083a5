"""Identifies the running code by its content, since a version number can cover several builds.

The digests are computed at import: a later edit or upgrade changes the files, but not this process.
"""

import hashlib
from collections.abc import Iterable
from pathlib import Path

from orbitsplit.learning import kernels


def _compute_digest(paths: Iterable[Path]) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()


def compute_source_digest() -> str:
    """Return the digest of the files as they are now, which a new interpreter would import."""
    return _compute_digest(sorted(Path(__file__).parents[1].glob("**/*.py")))


def _compute_build_digest() -> str:
    native_paths = [Path(kernels.native.__file__)] if kernels.is_available() else []
    parts = (SOURCE_DIGEST, _compute_digest(native_paths), kernels.get_instruction_set())
    return hashlib.sha256(repr(parts).encode()).hexdigest()


# Of the Python source. Processes with equal values understand each other's messages.
SOURCE_DIGEST = compute_source_digest()
# Also of the native module and its instruction set, which determine the rounding.
BUILD_DIGEST = _compute_build_digest()
