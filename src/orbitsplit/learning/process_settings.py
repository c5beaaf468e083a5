"""The settings of a process that change its arithmetic, and that the user's code can change."""

import contextlib
import os
import sys
import threading
from collections.abc import Iterator
from typing import Any, NamedTuple

from orbitsplit.learning.seeding import CONSTRUCTION_SEED, save_generators, seed_generators


class ProcessSettings(NamedTuple):
    """The defaults are PyTorch's."""

    flushes_denormals: bool = False
    default_type_name: str = "float32"
    uses_mkldnn: bool = True
    uses_deterministic_algorithms: bool = False
    matmul_precision: str = "highest"


class _Lock:
    """A forked child gets a new one, because the thread that held it does not exist there."""

    current = threading.RLock()


os.register_at_fork(after_in_child=lambda: setattr(_Lock, "current", threading.RLock()))


def is_flushing_denormals() -> bool:
    return sys.float_info.min / 2 == 0


def read_process_settings() -> ProcessSettings:
    torch: Any = sys.modules.get("torch")
    if torch is None:
        return ProcessSettings(is_flushing_denormals())
    precision = ProcessSettings().matmul_precision
    with contextlib.suppress(RuntimeError):  # The backends have been given different ones.
        precision = torch.get_float32_matmul_precision()
    return ProcessSettings(
        is_flushing_denormals(),
        str(torch.get_default_dtype()).removeprefix("torch."),
        torch.backends.mkldnn.enabled,
        torch.are_deterministic_algorithms_enabled(),
        precision,
    )


def apply_process_settings(settings: ProcessSettings) -> None:
    torch: Any = sys.modules.get("torch")
    if torch is None or (current := read_process_settings()) == settings:
        return
    torch.set_flush_denormal(settings.flushes_denormals)
    torch.set_default_dtype(getattr(torch, settings.default_type_name))
    torch.backends.mkldnn.enabled = settings.uses_mkldnn
    if current.uses_deterministic_algorithms != settings.uses_deterministic_algorithms:
        torch.use_deterministic_algorithms(settings.uses_deterministic_algorithms)
    if current.matmul_precision != settings.matmul_precision:
        torch.set_float32_matmul_precision(settings.matmul_precision)


@contextlib.contextmanager
def keep_denormals() -> Iterator[None]:
    """Suspend `torch.set_flush_denormal(True)`, which only some of a job's processes inherit."""
    torch: Any = sys.modules.get("torch") if is_flushing_denormals() else None
    if torch:
        torch.set_flush_denormal(False)
    try:
        yield
    finally:
        if torch:
            torch.set_flush_denormal(True)


@contextlib.contextmanager
def preserve_generators() -> Iterator[None]:
    """Exclude the other threads that seed the global generators, and restore those afterwards."""
    with _Lock.current:
        restore_generators = save_generators()
        try:
            yield
        finally:
            restore_generators()


@contextlib.contextmanager
def seed_late_import() -> Iterator[None]:
    """Give a module that a method imports the same random values in every process and round."""
    with preserve_generators():
        seed_generators(CONSTRUCTION_SEED)
        yield


@contextlib.contextmanager
def isolate_caller(
    settings: ProcessSettings | None = None, is_random: bool = True
) -> Iterator[None]:
    """Run the user's code as a job does, on one thread and with `settings` or else the defaults.

    The caller's generators, settings, thread count, gradient mode and working directory are restored.
    Without `is_random` the generators are not, which would rewind them for the caller's other threads.
    """
    with preserve_generators() if is_random else _Lock.current, contextlib.ExitStack() as stack:
        stack.callback(apply_process_settings, read_process_settings())
        stack.callback(_restore_working_directory, os.path.realpath("/proc/self/cwd"))
        if torch := sys.modules.get("torch"):
            stack.callback(torch.set_num_threads, torch.get_num_threads())
            stack.callback(torch.set_grad_enabled, torch.is_grad_enabled())
            stack.enter_context(torch.inference_mode(False))
            stack.enter_context(torch.autocast("cpu", enabled=False))
            torch.set_num_threads(1)
            torch.set_grad_enabled(True)
        apply_process_settings(settings or ProcessSettings())
        yield


def _restore_working_directory(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):  # The caller's has been deleted.
        os.chdir(path)
