"""Declares the optional C extension. All other metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

NATIVE_DIRECTORY = "src/orbitsplit/learning/kernels/native"

setup(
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
