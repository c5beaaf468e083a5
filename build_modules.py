"""Compiles the simulator's hot modules into one library with mypyc (journal/compiled-modules.md).

    python build_modules.py [OUTPUT_DIRECTORY]

The default output directory is the package's source. `orbitsplit/compiled.py` imports the library.
"""

import ast
import contextlib
import os
import re
import runpy
import shutil
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mypyc.build import mypycify
from setuptools import Distribution

PACKAGE_DIRECTORY = Path("src/orbitsplit")
# These match what runs at every slot, in packages of `compiled.COMPILED_PACKAGES`.
MODULE_PATTERNS = """
    protocol/**/*.py simulation/*.py contacts/plan.py contacts/routing.py
    backends/detached_bodies.py backends/exchanges.py backends/host_files.py
    backends/host_process.py backends/host_runner.py backends/peers.py
    backends/process_backend.py backends/storage.py backends/transport.py
"""
# Users' classes, patched methods and `cached_property` need interpreted classes; the rest is cold.
EXCLUDED_NAMES = """
    __init__ policies link_quality placement
    backend checkpoint cold_start fault_targets invariants long_rounds
"""
# mypyc drops a class's keywords and annotations, so modules with msgspec structs are left out.
STRUCT_PATTERN = re.compile(r"^class \w+\(\s*(msgspec\.Struct|Frame|Message|Row|Value)\b", re.M)
MYPY_CONFIGURATION = """
[mypy]
mypy_path = src
follow_imports = silent
# Third-party types are Any, so the library does not depend on what is installed during the build.
no_site_packages = True
ignore_missing_imports = True
"""


def list_module_paths() -> list[Path]:
    return [
        path
        for pattern in MODULE_PATTERNS.split()
        for path in sorted(PACKAGE_DIRECTORY.glob(pattern))
        if path.stem not in EXCLUDED_NAMES.split() and not STRUCT_PATTERN.search(path.read_text())
    ]


def mark_classes_serializable(path: Path) -> None:
    """Let pickle and a checkpoint's decoder create instances without calling `__init__`.

    The decorators replace blank lines, so a traceback's line numbers are those of the source.
    """
    lines = path.read_text().splitlines()
    docstring, *statements = ast.parse(path.read_text()).body
    insertions = {docstring.end_lineno: "from typing import TYPE_CHECKING"}
    for statement in statements:
        # A subclass inherits the attribute, and a protocol or named tuple is not a compiled class.
        if isinstance(statement, ast.ClassDef) and all(
            ast.unparse(base).startswith("Generic[") for base in statement.bases
        ):
            index = min(node.lineno for node in (statement, *statement.decorator_list)) - 1
            insertions[index - 2] = "if TYPE_CHECKING: from mypy_extensions import mypyc_attr"
            insertions[index - 1] = "@mypyc_attr(serializable=True)"
    for index, line in insertions.items():
        if lines[index]:
            sys.exit(
                f"{path}:{index + 1}: expected a blank line after a docstring or before a class"
            )
        lines[index] = line
    path.write_text("\n".join(lines))


def generate_extension(group_name: str):
    """Translate the copy of the source in the working directory. Return the library's Extension."""
    Path("mypy.ini").write_text(MYPY_CONFIGURATION)
    paths = list_module_paths()
    for path in paths:
        mark_classes_serializable(path)
    library, *_shims = mypycify(
        list(map(str, paths)),
        opt_level="2",
        debug_level="0",
        multi_file=True,
        group_name=group_name,
    )
    library.include_dirs.append("build/orbitsplit")  # has the group's headers
    # A fused multiply-add would round differently from the interpreter.
    library.extra_compile_args += ["-ffp-contract=off", "-Wno-error"]
    return library


def compile_extension(extension) -> Path:
    """Compile on all cores, which `build_ext` does only across extensions. Return the library."""
    command = Distribution({"ext_modules": [extension]}).get_command_obj("build_ext")
    build_extension = command.build_extension

    def build_in_parallel(extension):
        def compile_source(source):
            return command.compiler.compile(
                [source],
                include_dirs=extension.include_dirs,
                extra_postargs=extension.extra_compile_args,
            )[0]

        sources = sorted(extension.sources, key=os.path.getsize, reverse=True)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            extension.extra_objects = list(executor.map(compile_source, sources))
        extension.sources = []
        build_extension(extension)

    command.build_extension = build_in_parallel
    command.ensure_finalized()
    command.run()
    return Path(command.get_ext_fullpath(extension.name))


def build_library(output_directory: Path) -> None:
    """Build from a copy of the source, so that an edit during the build cannot enter the library."""
    source_directory, output_directory = PACKAGE_DIRECTORY.absolute(), output_directory.absolute()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        shutil.copytree(source_directory, PACKAGE_DIRECTORY, ignore=shutil.ignore_patterns("*.so"))
        name = runpy.run_path(str(PACKAGE_DIRECTORY / "compiled.py"))["format_library_name"]()
        suffix = sysconfig.get_config_var("EXT_SUFFIX")
        path = output_directory / (name + suffix)
        for other_path in set(output_directory.glob(f"_modules_*{suffix}")) - {path}:
            other_path.unlink()
        if not path.exists():
            extension = generate_extension(f"orbitsplit.{name.removesuffix('__mypyc')}")
            built_path = compile_extension(extension)
            Path(shutil.copy(built_path, path.with_suffix(".partial.so"))).replace(path)


if __name__ == "__main__":
    compiler = os.environ.get("CC", sysconfig.get_config_var("CC")).split()[0]
    if not shutil.which(compiler):
        sys.exit(f"the C compiler {compiler} was not found, so all modules will be interpreted")
    build_library(Path(sys.argv[1]) if sys.argv[1:] else PACKAGE_DIRECTORY)
