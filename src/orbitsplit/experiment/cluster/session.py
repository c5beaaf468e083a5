"""What a Dask worker keeps between the jobs of one sweep: inputs, caches and fork servers."""

import contextlib
import shutil
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from orbitsplit.experiment.executor import TaskKind
from orbitsplit.experiment.local_executor import LocalExecutor

IDLE_TIMEOUT_S = 5.0

_lock = threading.Lock()
_sessions: dict[str, "Session"] = {}
_parent_thread = ThreadPoolExecutor(1)  # a fork server dies with the thread that started it


class Session:
    def __init__(self, parent_directory: Path) -> None:
        self.directory = Path(tempfile.mkdtemp(dir=parent_directory))
        self.lock = threading.Lock()
        self.active_count = 0
        self.timer: threading.Timer | None = None
        self._idle_executors: dict[TaskKind, list[LocalExecutor]] = {}

    def take_executor(self, kind: TaskKind) -> LocalExecutor:
        with self.lock:
            if executors := self._idle_executors.get(kind):
                return executors.pop()
        return _parent_thread.submit(LocalExecutor).result()

    def return_executor(self, kind: TaskKind, executor: LocalExecutor) -> None:
        with self.lock:
            self._idle_executors.setdefault(kind, []).append(executor)

    def close(self) -> None:
        for executors in self._idle_executors.values():
            for executor in executors:
                executor.close()
        shutil.rmtree(self.directory, ignore_errors=True)


@contextlib.contextmanager
def join_session(session_id: str, parent_directory: Path) -> Iterator[Session]:
    """Yield the session. It is closed once no job has used it for `IDLE_TIMEOUT_S`."""
    with _lock:
        session = _sessions[session_id] = _sessions.get(session_id) or Session(parent_directory)
        session.active_count += 1
    try:
        yield session
    finally:
        with _lock:
            session.active_count -= 1
            session.timer = threading.Timer(IDLE_TIMEOUT_S, _close_session, [session_id, session])
            session.timer.daemon = True
            session.timer.start()


def _close_session(session_id: str, session: Session) -> None:
    with _lock:
        if session.active_count or session.timer is not threading.current_thread():
            return
        del _sessions[session_id]
    session.close()
