"""The global random generators, which only the user's code draws from."""

import pickle
import random
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

# For a file's top level and a plug-in's `__init__`, whose random values are the same in all jobs.
CONSTRUCTION_SEED = 0


def seed_generators(seed: int) -> None:
    """Seed those of NumPy, of `random` and, if this process has imported it, of PyTorch."""
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(seed % 2**64)
    np.random.seed(seed % 2**32)
    random.seed(seed)


def save_generators() -> Callable[[], None]:
    """Return a function that restores the current state of the global generators."""
    torch, states = sys.modules.get("torch"), _read_states()

    def restore_generators() -> None:
        if torch:
            torch.set_rng_state(states[0])
        elif "torch" in sys.modules:  # It was imported meanwhile, which seeds it from the system.
            sys.modules["torch"].default_generator.seed()
        np.random.set_state(states[1])
        random.setstate(states[2])

    return restore_generators


def digest_generators(includes_torch: bool = True) -> int:
    """Return a number that changes with each draw from the global generators."""
    torch_state, *other_states = _read_states()
    is_included = includes_torch and torch_state is not None
    return hash(pickle.dumps((torch_state.numpy() if is_included else None, other_states)))


def _read_states() -> tuple[Any, Any, Any]:
    torch = sys.modules.get("torch")
    return torch and torch.get_rng_state(), np.random.get_state(), random.getstate()
