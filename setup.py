"""Declares the optional C extension and compiled modules. All other metadata is in pyproject.toml."""

import os
import subprocess
import sys
from glob import glob

from setuptools import Command, Extension, setup
from setuptools.command.build import build

NATIVE_DIRECTORY = "src/orbitsplit/learning/kernels/native"


class BuildModules(Command):
    """Runs build_modules.py. If that fails the installation succeeds, and the source runs."""

    editable_mode = False

    def initialize_options(self):
        self.build_lib = None

    def finalize_options(self):
        self.set_undefined_options("build_py", ("build_lib", "build_lib"))

    def run(self):
        output_directory = os.path.join(
            "src" if self.editable_mode else self.build_lib, "orbitsplit"
        )
        if subprocess.run([sys.executable, "build_modules.py", output_directory]).returncode:
            self.warn("the simulator's modules were not compiled, so jobs will be slower")


class Build(build):
    sub_commands = (*build.sub_commands, ("build_modules", None))


setup(
    cmdclass={"build": Build, "build_modules": BuildModules},
    ext_modules=[
        Extension(
            "orbitsplit.learning.kernels._native",
            sources=sorted(glob(f"{NATIVE_DIRECTORY}/*.c")),
            depends=sorted(glob(f"{NATIVE_DIRECTORY}/*.h")),
            # No -march flag: the extension selects its instruction set at run time.
            extra_compile_args=["-O3"],
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            libraries=["m"],
            py_limited_api=True,
            # Without a compiler the installation succeeds, and training uses PyTorch's operators.
            optional=True,
        )
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
