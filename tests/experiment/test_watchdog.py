"""A task that waits for a core is not preempted as a blocked one."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from orbitsplit.backends.watchdog import Watchdog

TIMEOUT_S = 2.0  # A single wait for a core must be far shorter, also on a loaded machine.


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="no scheduler statistics")
def test_starved_process_gets_its_cpu_time_before_the_preemption():
    command = [
        "taskset",
        "-c",
        str(min(os.sched_getaffinity(0))),
        "sh",
        "-c",
        "while :; do :; done",
    ]
    processes = [subprocess.Popen(command) for _ in range(4)]
    try:
        pid = processes[0].pid
        watchdog = Watchdog(pid)
        while not (reasons := watchdog.kill_hung_processes(TIMEOUT_S, {pid: None}, [pid])):
            time.sleep(0.05)
        cpu_time_s = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
    finally:
        for process in processes:
            process.kill()
            process.wait()
    assert "it runs again" in reasons[pid]
    assert cpu_time_s > TIMEOUT_S / 2
