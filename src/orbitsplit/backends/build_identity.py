"""Identifies the running code by its content, since a version number can cover several builds.

The digests are computed at import: a later edit or upgrade changes the files, but not this process.
"""

import hashlib
from collections.abc import Iterable
from pathlib import Path

from orbitsplit.backends.instruction_sets import (
    get_own_instruction_set,
)
from orbitsplit.learning import kernels


def _compute_digest(paths: Iterable[Path]) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()


def compute_source_digest() -> str:
    """Return the digest of the files as they are now, which a new interpreter would import."""
    return _compute_digest(sorted(Path(__file__).parents[1].glob("**/*.py")))


def compute_build_digest(native_digest: str, instruction_set: str) -> str:
    parts = (SOURCE_DIGEST, native_digest, instruction_set)
    return hashlib.sha256(repr(parts).encode()).hexdigest()


# Of the Python source. Processes with equal values understand each other's messages.
SOURCE_DIGEST = compute_source_digest()
NATIVE_DIGEST = _compute_digest([Path(kernels.native.__file__)] if kernels.is_available() else [])
# Also of the native module and its instruction set, which determine the rounding.
BUILD_DIGEST = compute_build_digest(NATIVE_DIGEST, get_own_instruction_set())
