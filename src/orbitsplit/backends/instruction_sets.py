"""Limits a new interpreter, and every numerical library in it, to an instruction set."""

from collections.abc import Mapping

from orbitsplit.records.machine import rank_instruction_set

NO_KERNELS = "none"  # in place of an instruction set, if the native kernels were not compiled
# Each library reads its variable once, when it is loaded. The values are for `portable` and `avx2`.
_LIMITS = {
    "ORBITSPLIT_INSTRUCTION_SET": ("portable", "avx2"),
    "ATEN_CPU_CAPABILITY": ("default", "avx2"),
    "ONEDNN_MAX_CPU_ISA": ("SSE41", "AVX2"),
    "DNNL_MAX_CPU_ISA": ("SSE41", "AVX2"),
    "MKL_ENABLE_INSTRUCTIONS": ("SSE4_2", "AVX2"),  # It has no effect on AMD's CPUs.
    "OPENBLAS_CORETYPE": ("Nehalem", "Haswell"),
}
_NUMPY_VARIABLE = "NPY_DISABLE_CPU_FEATURES"


# NumPy is imported late, so that it does not delay the start of the launcher's fork server.
def get_own_instruction_set() -> str:
    """Return that of this process: the machine's widest, except in a limited interpreter."""
    from orbitsplit.learning import kernels

    return kernels.get_instruction_set() or NO_KERNELS


def limit_instruction_set(widest: str, requested: str) -> str:
    """Return what a machine with `widest` uses for a job that requests `requested`, or nothing."""
    is_narrower = 0 <= rank_instruction_set(requested) < rank_instruction_set(widest)
    return requested if is_narrower else widest


def find_limit(requested: str) -> str:
    """Return `requested` if this machine is wider, and otherwise no text."""
    if not requested:
        return ""
    widest = get_own_instruction_set()
    return requested if limit_instruction_set(widest, requested) != widest else ""


def limit_environment(environment: Mapping[str, str], requested: str) -> dict[str, str]:
    """Limits that `environment` already has are removed, because no record would show them."""
    result = {
        name: value
        for name, value in environment.items()
        if name not in (*_LIMITS, _NUMPY_VARIABLE)
    }
    if limit := find_limit(requested):
        result |= {name: values[rank_instruction_set(limit)] for name, values in _LIMITS.items()}
        result[_NUMPY_VARIABLE] = " ".join(_list_wider_numpy_features(limit))
    return result


def _list_wider_numpy_features(limit: str) -> list[str]:
    """The features' names change with NumPy's version."""
    import numpy as np

    extensions = np.show_config(mode="dicts")["SIMD Extensions"]
    names = [*extensions.get("found", []), *extensions.get("not found", [])]
    return [name for name in names if limit == "portable" or name.startswith(("AVX512", "X86_V4"))]
