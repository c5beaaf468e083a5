"""Adds the CPU time of training and evaluation to a file of counters, one per process.

`job_benchmark.py` puts this directory on PYTHONPATH, so that the fork server imports it.
"""

import functools
import mmap
import os
import sys
import time
from collections.abc import Callable
from typing import Any


def add_timer(owner: object, name: str, counters: "memoryview[float]") -> None:
    method: Callable[..., Any] = getattr(owner, name)

    @functools.wraps(method)
    def call_method(*arguments: Any, **keywords: Any) -> Any:
        started_s = time.thread_time()
        result = method(*arguments, **keywords)
        counters[os.getpid() % len(counters)] += time.thread_time() - started_s
        return result

    setattr(owner, name, call_method)


def install_timers() -> None:
    from orbitsplit.learning.kernels import is_available, native
    from orbitsplit.learning.learner import Learner
    from orbitsplit.learning.training.rounds import RelayRound, SensorRounds

    with open(os.environ["TRAINING_COUNTERS_PATH"], "r+b") as stream:
        counters = memoryview(mmap.mmap(stream.fileno(), 0)).cast("d")
    add_timer(SensorRounds, "start_fronts", counters)
    add_timer(SensorRounds, "step_fronts", counters)
    add_timer(RelayRound, "step_back", counters)
    for name in ("serve_fronts", "run_back") if is_available() else ():
        add_timer(native, name, counters)
    add_timer(Learner, "evaluate", counters)


if "orbitsplit.experiment.fork_server" in sys.orig_argv:
    install_timers()
