"""Long-lived objects of a plug-in, which repeat the job's calls to expose hidden dependencies.

The job uses a new object for each node's round, payload or commit. A *witness* repeats each call
with the same arguments and seed, but keeps what earlier rounds and other nodes left in it, as the
object of a plain training loop would. The two results differ if such state matters, or the clock,
or an unseeded generator. So no result of the job depends on what a witness has kept, except whether
it fails. witness_pool.py omits the new object while a witness has kept nothing.
"""

import contextlib
import functools
import hashlib
import os
import pickle
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from types import CellType, FunctionType, ModuleType
from typing import Any, TextIO

import numpy as np

from orbitsplit.learning.plugins.object_state import ObjectState
from orbitsplit.user_code.module_copies import ModuleCopies

# A witness whose state grows faster, as a history of tensors does, is replaced by a new one.
MAX_GROWTH_BYTE_COUNT = 16 << 20  # while its session count doubles
MIN_MEASURED_SESSION_COUNT = 4  # A cache may fill until then.


class Witness:
    """A *session* is the calls that one new object gets."""

    def __init__(
        self, plugin: Any, copies: ModuleCopies, initial_state: ObjectState | None
    ) -> None:
        self.plugin, self.copies, self.initial_state = plugin, copies, initial_state
        self.is_usable = True
        # By the original's id. They outlast their session, so that the next has other ids.
        self.contexts: dict[int, tuple[object, ...]] = {}
        self._call_counts: Counter[str] = Counter()
        self._round_counts: Counter[str] = Counter()  # by the role of the session
        self._session_count = 0
        self._byte_count: int | None = None

    def repeat_call(self, name: str, call: Callable[[], Any], earlier_count: int) -> Any:
        """Return `call()`, once the method `name` has had `earlier_count` calls, or None if it fails.

        An exception proves nothing: a cache may lack what only another kind of node needs.
        """
        try:
            with discard_output():
                self._catch_up(name, call, earlier_count)
                self._call_counts[name] += 1
                return call()
        except (Exception, SystemExit):
            self.is_usable = False
            return None

    def count_session(self) -> None:
        count = self._session_count = self._session_count + 1
        if count >= MIN_MEASURED_SESSION_COUNT and count.bit_count() == 1:
            previous_count, self._byte_count = (
                self._byte_count,
                sum(map(len, self._iterate_bytes())),
            )
            if previous_count is not None:
                self.is_usable &= self._byte_count - previous_count <= MAX_GROWTH_BYTE_COUNT

    def start_round(self, role: str, replay: Callable[[], None] | None, earlier_count: int) -> None:
        """Let `replay` stand in for each of `earlier_count` rounds in which it has not had `role`."""
        if replay and (missed_count := earlier_count - self._round_counts[role]) > 0:
            try:
                with discard_output():
                    is_stateless = self._repeat_until_stable(replay, missed_count)
            except (Exception, SystemExit):
                self.is_usable = False
                return
            # A replay that changes nothing only costs time, so the next one is postponed.
            self._round_counts[role] = earlier_count + is_stateless * earlier_count // 8
        self._round_counts[role] += 1

    def _catch_up(self, name: str, call: Callable[[], Any], earlier_count: int) -> None:
        """Stand in for the calls that other processes made."""
        self._repeat_until_stable(call, earlier_count - self._call_counts[name])
        self._call_counts[name] = max(self._call_counts[name], earlier_count)

    def _repeat_until_stable(self, call: Callable[[], Any], count: int) -> bool:
        """Make `count` calls. Return True at once if one of the first changes no state."""
        digest = None
        for index in range(count):
            if index <= 2:  # The first call may fill a cache.
                previous_digest, digest = digest, self._hash_state()
                if digest == previous_digest:
                    return True
            if not self.is_usable:
                break
            call()
            self.count_session()
        return False

    def _hash_state(self) -> bytes:
        digest = hashlib.sha256()
        for data in self._iterate_bytes():
            digest.update(data)
        return digest.digest()

    def _iterate_bytes(self) -> Iterator[bytes]:
        """Yield the state in parts. One that cannot be serialised counts as changed."""
        for name, value, is_leaf in iterate_state(self.plugin, self.copies):
            yield name.encode()
            if isinstance(value, FunctionType):
                is_own = value.__module__ in self.copies.modules
                cells = list(map(_read_cell, value.__closure__ or ())) if is_own else ()
                value = (cells, value.__defaults__, vars(value)) if is_own else None
            elif not is_leaf or callable(value) or _is_declaration(name, value):
                continue
            try:
                with self.copies.activate():
                    data = pickle.dumps(value)
            except Exception:
                data = os.urandom(16)
            yield data


def iterate_state(plugin: Any, copies: ModuleCopies) -> Iterator[tuple[str, Any, bool]]:
    """Yield the name and value of all that the user's objects and modules hold, and if it is a leaf."""
    modules, visited_ids = copies.modules, set()
    pending = [("self", plugin), ("class", type(plugin)), *modules.items()]
    while pending:
        name, value = pending.pop()
        if id(value) in visited_ids or name == "__builtins__":
            continue
        owner = value if isinstance(value, type) else type(value)
        if isinstance(value, dict):
            children = [(str(key), item) for key, item in value.items()]
        elif isinstance(value, list | tuple):
            children = [(name, item) for item in value]
        elif name == "self" or name in modules or owner.__module__ in modules:
            children = list(getattr(value, "__dict__", {}).items())
        else:
            yield name, value, True
            continue
        visited_ids.add(id(value))
        pending += children
        yield name, value, False


@contextlib.contextmanager
def discard_output() -> Iterator[None]:
    with contextlib.redirect_stdout(_open_sink()), contextlib.redirect_stderr(_open_sink()):
        yield


def is_same_result(first: Any, second: Any) -> bool:
    if isinstance(first, Mapping) and isinstance(second, Mapping):
        return first.keys() == second.keys() and all(
            is_same_result(value, second[name]) for name, value in first.items()
        )
    if isinstance(first, tuple | list) and isinstance(second, tuple | list):
        return len(first) == len(second) and all(map(is_same_result, first, second))
    if isinstance(first, bytes):
        return bool(first == second)
    try:
        return np.array_equal(first, second) or np.array_equal(first, second, equal_nan=True)
    except (TypeError, ValueError, RuntimeError):  # The caller reports the invalid result.
        return True


def _read_cell(cell: CellType) -> tuple[object, ...]:
    """Return the value of a closure's variable, or an empty tuple if it is unassigned."""
    with contextlib.suppress(ValueError):
        return (cell.cell_contents,)
    return ()


def _is_declaration(name: str, value: object) -> bool:
    is_descriptor = hasattr(type(value), "__get__")
    return is_descriptor or isinstance(value, ModuleType) or name.startswith(("__", "_abc_"))


@functools.cache
def _open_sink() -> TextIO:
    return open(os.devnull, "w", encoding="utf-8")
