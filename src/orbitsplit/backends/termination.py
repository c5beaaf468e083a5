"""SIGTERM and SIGHUP, after which a command has a short time to save its jobs."""

import os
import signal
import threading
import time
from typing import NoReturn

TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGHUP)
TERMINATION_DELAY_S = 20.0  # Slurm's default `KillWait` is 30 s.


class TerminationRequest(KeyboardInterrupt):
    """Ends a command like Ctrl-C, but its running jobs first save checkpoints."""

    def __init__(self) -> None:
        super().__init__()
        self.deadline_s = time.monotonic() + TERMINATION_DELAY_S


def raise_on_termination() -> None:
    """For a command's main thread. A signal that is ignored, as under `nohup`, stays so."""
    terminal_descriptors = list(filter(os.isatty, (1, 2)))

    def raise_request(signal_number: int, _frame: object) -> NoReturn:
        for number in TERMINATION_SIGNALS:  # A shell or `timeout` may send a second one.
            signal.signal(number, lambda *_: None)
        if signal_number == signal.SIGHUP:  # A write to a closed terminal fails.
            with open(os.devnull, "wb") as sink:
                for descriptor in terminal_descriptors:
                    os.dup2(sink.fileno(), descriptor)
        raise TerminationRequest

    signal.signal(signal.SIGTERM, raise_request)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal.signal(signal.SIGHUP, raise_request)


def defer_termination() -> None:
    """For a job's process. A batch system signals all at once, and a checkpoint needs them all."""
    for number in TERMINATION_SIGNALS:
        signal.signal(number, _schedule_kill)


def _schedule_kill(*_: object) -> None:
    timer = threading.Timer(TERMINATION_DELAY_S, os.kill, (os.getpid(), signal.SIGKILL))
    timer.daemon = True
    timer.start()


def _restore_default_actions() -> None:
    """The user's code may fork processes, which `multiprocessing` stops with SIGTERM."""
    for number in TERMINATION_SIGNALS:
        if signal.getsignal(number) is _schedule_kill:
            signal.signal(number, signal.SIG_DFL)


os.register_at_fork(after_in_child=_restore_default_actions)
