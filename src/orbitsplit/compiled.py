"""Imports modules from the library that mypyc compiled from them, if it matches the source.

The library's name holds the digest of the package's source, and its suffix the Python version.
After any edit no library has the expected name, so the source runs: a stale build is never loaded.
`build_modules.py` runs this file by itself, so it imports nothing from the package.
"""

import functools
import hashlib
import importlib
import os
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import ModuleType

DISABLING_VARIABLE = "ORBITSPLIT_INTERPRETED"
# A command that imports nothing from these packages does not read the source.
COMPILED_PACKAGES = ("backends", "contacts", "protocol", "simulation")
_PREFIXES = tuple(f"orbitsplit.{package}." for package in COMPILED_PACKAGES)


@functools.cache
def compute_source_digest() -> str:
    """Return the digest of the Python source as it was at this process's first call."""
    paths = sorted(Path(__file__).parent.glob("**/*.py"))
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()


def format_library_name() -> str:
    """mypyc requires the ending `__mypyc`."""
    return f"_modules_{compute_source_digest()[:16]}__mypyc"


@functools.cache
def load_library() -> ModuleType | None:
    """Return the library of this source, or None if it is absent or disabled."""
    if os.environ.get(DISABLING_VARIABLE):
        return None
    try:
        return importlib.import_module(f"orbitsplit.{format_library_name()}")
    except ImportError:
        return None


class CompiledImporter:
    """An entry of `sys.meta_path`. It replaces mypyc's shims, which would shadow source files."""

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        library = load_library() if name.startswith(_PREFIXES) else None
        if library is None or not hasattr(library, _format_capsule_name(name)):
            return None
        return ModuleSpec(name, self, origin=library.__file__, loader_state=library)  # type: ignore[arg-type]

    def create_module(self, spec: ModuleSpec) -> ModuleType:
        """Call the module's initialization function, whose address is in a capsule."""
        import ctypes

        library, capsule_name = spec.loader_state, _format_capsule_name(spec.name)
        prototype = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)
        address = prototype(("PyCapsule_GetPointer", ctypes.pythonapi))(
            getattr(library, capsule_name), f"{library.__name__}.{capsule_name}".encode()
        )
        module: ModuleType = ctypes.PYFUNCTYPE(ctypes.py_object)(address)()
        return module

    def exec_module(self, module: ModuleType) -> None:
        """The initialization function has already run the module's body."""


def _format_capsule_name(module_name: str) -> str:
    return "init_" + module_name.replace(".", "___")
