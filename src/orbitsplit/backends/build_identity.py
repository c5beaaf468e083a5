"""Identifies the running code by its content, since a version number can cover several builds.

The digests are computed at import: a later edit or upgrade changes the files, but not this process.
"""

import contextlib
import functools
import hashlib
import importlib.metadata
from collections.abc import Iterable
from pathlib import Path

from orbitsplit.backends.instruction_sets import get_own_instruction_set, limit_instruction_set
from orbitsplit.backends.processes import read_cpu_name
from orbitsplit.learning import kernels
from orbitsplit.records.machine import Platform


def _compute_digest(paths: Iterable[Path]) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()


def compute_source_digest() -> str:
    """Return the digest of the files as they are now, which a new interpreter would import."""
    return _compute_digest(sorted(Path(__file__).parents[1].glob("**/*.py")))


def compute_build_digest(native_digest: str, instruction_set: str) -> str:
    parts = (SOURCE_DIGEST, native_digest, instruction_set)
    return hashlib.sha256(repr(parts).encode()).hexdigest()


@functools.cache
def read_package_versions(*names: str) -> dict[str, str]:
    """Return those of the installed ones. The built-in model trains without PyTorch."""
    versions = {}
    for name in names:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            versions[name] = importlib.metadata.version(name)
    return versions


def describe_platform(requested: str = "") -> Platform:
    instruction_set = limit_instruction_set(get_own_instruction_set(), requested)
    versions = read_package_versions("numpy", "torch") | {"kernels": NATIVE_DIGEST[:8]}
    return Platform(instruction_set, read_cpu_name(), ", ".join(map(" ".join, versions.items())))


# Of the Python source. Processes with equal values understand each other's messages.
SOURCE_DIGEST = compute_source_digest()
NATIVE_DIGEST = _compute_digest([Path(kernels.native.__file__)] if kernels.is_available() else [])
# Also of the native module and its instruction set, which determine the rounding.
BUILD_DIGEST = compute_build_digest(NATIVE_DIGEST, get_own_instruction_set())
