"""Starts a model's background threads again in a forked process, which inherits none of them."""

import os
import threading
from collections.abc import Sequence

from torch import nn

from orbitsplit.learning.models.torch_state import iterate_objects


class ModelThreads:
    """The running threads that `modules` or their code refer to, such as a `SummaryWriter`'s.

    A process that had built the model itself would have started each too.
    """

    def __init__(self, modules: Sequence[nn.Module]) -> None:
        own_threads = threading.current_thread(), threading.main_thread()
        threads = [each for each in threading.enumerate() if each not in own_threads]
        visited: dict[int, object] = {}
        for module in modules if threads else ():
            for _ in iterate_objects(module, set(), visited):
                pass
        self._pid = os.getpid()
        self._threads = [each for each in threads if id(each) in visited]
        self._conditions = [
            each for each in visited.values() if self._threads and type(each) is threading.Condition
        ]

    def restart_after_fork(self) -> None:
        if not self._threads or self._pid == os.getpid():
            return
        self._pid = os.getpid()
        if not (threads := [each for each in self._threads if not each.is_alive()]):
            return  # The model's other half has done it.
        for condition in self._conditions:  # A lost thread may hold it, or be the first to wait.
            condition._at_fork_reinit()  # type: ignore[attr-defined]
        for thread in threads:
            if "_kwargs" in (state := vars(thread)):  # A thread deletes it when it ends.
                arguments = None, state["_target"], thread.name, state["_args"], state["_kwargs"]
                threading.Thread.__init__(thread, *arguments, daemon=True)
                thread.start()
