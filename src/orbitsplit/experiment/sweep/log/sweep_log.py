"""Reads and appends the commits of a sweep's log. A commit is one object, whose key is its index.

A conditional create gives each index to one writer. A writer builds its entries from the state that all
earlier commits give, and builds them again if another writer takes the index. So no entry is ever applied
to a state that its writer has not seen.
"""

import random
import time
import uuid
from collections.abc import Callable, Sequence

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.store import DamagedObjectError, ObjectNotFoundError, Store
from orbitsplit.experiment.store.concurrency import call_concurrently
from orbitsplit.experiment.sweep.log.encoding import decode_object, encode_object
from orbitsplit.experiment.sweep.log.entries import Entry
from orbitsplit.experiment.sweep.log.state import SweepState

LOG_PREFIX = "log/"
# A writer that has lost an index requests so many commits at once. One round trip then usually
# reaches the end of the log, and that writer can win the next index.
CONTENDED_READ_COUNT = 3
MAX_READ_AHEAD_COUNT = 64
MAX_BACKOFF_FACTOR, MAX_BACKOFF_S = 32, 1.0  # The factor applies to the duration of a create.
_backoff_random = random.SystemRandom()


class Commit(msgspec.Struct):
    commit_id: str  # random, so that a writer recognises its own commit after a lost reply
    entries: list[Entry]


class SweepLog:
    """Use it from one thread. An append that raises an OSError may still have had its effect."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self.state, self.commit_count = SweepState(), 0
        self._last_id: str | None = ""

    def read_entries(self) -> None:
        """Update `state`. It is a new object if the user has deleted or replaced the log."""
        last = self._read_commit(self.commit_count - 1) if self.commit_count else Commit("", [])
        if last is None or last.commit_id != self._last_id:
            self.state, self.commit_count, self._last_id = SweepState(), 0, ""
        is_first_read = not self.commit_count
        self._read_new_commits()
        if is_first_read:
            self._require_all_commits()

    def append_entries(self, create_entries: Callable[[SweepState], Sequence[Entry]]) -> bool:
        """Commit the result of `create_entries`. Return False once the state accepts none of it."""
        self.read_entries()
        backoff_factor = 0
        while any(map(self.state.accepts_entry, entries := create_entries(self.state))):
            commit, start_s = Commit(uuid.uuid4().hex, list(entries)), time.monotonic()
            if self.store.create_object(format_log_key(self.commit_count), encode_object(commit)):
                self._apply_commit(commit)
                return True
            # Without a backoff, every waiting writer would attempt every index.
            backoff_s = min(backoff_factor * (time.monotonic() - start_s), MAX_BACKOFF_S)
            time.sleep(_backoff_random.uniform(0, backoff_s))
            backoff_factor = min(2 * backoff_factor + 2, MAX_BACKOFF_FACTOR)
            if commit.commit_id in self._read_new_commits(CONTENDED_READ_COUNT):
                return True
        return False

    def append_entry(self, entry: Entry, expected_count: int | None = None) -> bool:
        """Return False if the state refuses `entry`, or if `commit_count` is not `expected_count`."""
        return self.append_entries(
            lambda _: [entry] if expected_count in (None, self.commit_count) else []
        )

    def _require_all_commits(self) -> None:
        """A writer that took the index of a deleted commit would give the log a second history."""
        key = format_log_key(count := self.commit_count)
        if self.store.list_keys(LOG_PREFIX, start_after=key) and self._read_commit(count) is None:
            raise self._create_damage_error(f"{key} is absent")

    def _create_damage_error(self, cause: str) -> InputError:
        return InputError(
            f"{cause}. End the sweep's commands, and delete {self.store.url}. "
            "The jobs that are installed in the output directory are kept."
        )

    def _read_new_commits(self, count: int = 1) -> list[str]:
        """Return their ids. The first round trip requests `count` commits, and each later one more."""
        commit_ids: list[str] = []
        while True:
            for commit in self._read_commits(count):
                if commit is None:
                    return commit_ids
                self._apply_commit(commit)
                commit_ids.append(commit.commit_id)
            count = min(2 * count, MAX_READ_AHEAD_COUNT)

    def _read_commits(self, count: int) -> list[Commit | None]:
        if count == 1:
            return [self._read_commit(self.commit_count)]
        commits = list[Commit | None]([None] * count)

        def read_commit(offset: int) -> None:
            commits[offset] = self._read_commit(self.commit_count + offset)

        call_concurrently(read_commit, range(count))
        return commits

    def _read_commit(self, index: int) -> Commit | None:
        key = format_log_key(index)
        try:
            return decode_object(self.store.read_object(key), Commit, key)
        except ObjectNotFoundError:
            return None
        except DamagedObjectError as error:
            raise self._create_damage_error(str(error)) from error

    def _apply_commit(self, commit: Commit) -> None:
        self._last_id = None  # If a signal interrupts this call, the next read starts again.
        self.state.apply_commit(self.commit_count, commit.entries)
        self.commit_count, self._last_id = self.commit_count + 1, commit.commit_id


def format_log_key(index: int) -> str:
    return f"{LOG_PREFIX}{index:09d}"
