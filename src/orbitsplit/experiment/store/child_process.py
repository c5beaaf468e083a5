"""Starts the processes that move a command's data, so that they share no GIL with its control path.

`multiprocessing` would either fork a process that has threads, or import the user's script again.
"""

import json
import os
import select
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence

# The command handles these signals, and needs its children afterwards to save its jobs.
_START_CODE = """
import json, signal, sys
for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
    signal.signal(number, signal.SIG_IGN)
sys.path[:] = json.loads(sys.argv[1])
from {own_module} import exit_with_parent
exit_with_parent()
from {module} import {function}
{function}()
"""


def start_child_process(
    function: Callable[[], None], descriptors: Sequence[int] = ()
) -> subprocess.Popen[bytes]:
    """Call `function` in a new interpreter, which exits when its standard input is closed.

    Secrets go through that pipe, because other users can read a command line.
    """
    code = _START_CODE.format(
        own_module=__name__, module=function.__module__, function=function.__name__
    )
    return subprocess.Popen(
        [sys.executable, "-P", "-c", code, json.dumps(list(map(str, sys.path)))],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        pass_fds=descriptors,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # NumPy would start one for each core.
    )


def exit_with_parent() -> None:
    def wait_for_hangup() -> None:
        (poller := select.poll()).register(0, select.POLLHUP)
        poller.poll()
        os._exit(1)

    threading.Thread(target=wait_for_hangup, daemon=True).start()
