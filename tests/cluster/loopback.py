"""A Dask cluster on loopback, whose workers stand for machines."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

import psutil

WAIT_TIMEOUT_S = 240


def wait_until(condition):
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline_s, "timeout"
        time.sleep(0.02)
    return result


def kill_tree(pid, signal_number=signal.SIGKILL):
    with contextlib.suppress(psutil.NoSuchProcess):
        for process in [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


def read_json(path):
    try:
        return json.loads(path.read_text())
    except FileNotFoundError:
        return {}


def wait_for_version(run_directory, version):
    def read_status():
        status = read_json(run_directory / "status.json")
        return status if status.get("version", 0) >= version else None

    return wait_until(read_status)


def patch_environment(directory, source):
    """Return an environment in which Python runs `source` at its start."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(source)
    return {"PYTHONPATH": os.pathsep.join([str(directory), *filter(None, sys.path)])}


class Cluster:
    """`environment` is that of every process, and `first_environment` the first worker's."""

    def __init__(self, directory, environment=None, first_environment=None):
        self.directory, self.processes = directory, []
        self._log_paths = {}  # by Dask process
        self.environment = os.environ | (environment or {})
        directory.mkdir()
        options = ["--host=127.0.0.1", "--no-dashboard", "--dashboard-address=127.0.0.1:0"]
        if "DASK_DISTRIBUTED__COMM__TLS__CA_FILE" in self.environment:
            options.append("--protocol=tls")
        scheduler_path = directory / "scheduler.json"
        options.append(f"--scheduler-file={scheduler_path}")
        self.scheduler = self.start_dask(["scheduler", "--port=0", *options], "scheduler.log")
        wait_until(lambda: scheduler_path.exists() and scheduler_path.read_text().endswith("}"))
        self.address = read_json(scheduler_path)["address"]
        self.workers = [
            self.start_dask(
                ["worker", "--no-nanny", "--nthreads=1", f"--local-directory={index}", *options],
                f"worker-{index}.log",
                first_environment if index == 0 else None,
            )
            for index in range(3)
        ]
        for index in range(3):
            log_path = directory / f"worker-{index}.log"
            wait_until(lambda path=log_path: "Registered to" in path.read_text())

    def start_command(self, *arguments, span_machines="always", placement="compact", **options):
        settings = {"span_machines": span_machines, "satellite_placement": placement}
        arguments += tuple(f"--set=runtime.{key}={value}" for key, value in settings.items())
        command = [sys.executable, "-m", "orbitsplit", *map(str, arguments), "--no-report"]
        options.setdefault("env", self.environment)
        self.processes.append(subprocess.Popen([*command, f"--cluster={self.address}"], **options))
        return self.processes[-1]

    def find_worker(self, pid):
        ancestors = {process.pid for process in psutil.Process(pid).parents()}
        return next(worker for worker in self.workers if worker.pid in ancestors)

    def restart_worker(self, worker):
        worker.wait()
        log_name = f"restarted-{len(self.processes)}.log"
        self.workers.append(self.start_dask(worker.args[3:], log_name))
        wait_until(lambda: "Registered to" in (self.directory / log_name).read_text())

    def kill_scheduler(self):
        """Kill the workers too, which would exit by themselves."""
        for process in (*self.workers, self.scheduler):
            if process.poll() is None:
                kill_tree(process.pid)
            process.wait()

    def restart_scheduler(self):
        port = self.address.rpartition(":")[2]
        log_name = f"scheduler-{len(self.processes)}.log"
        self.scheduler = self.start_dask([*self.scheduler.args[3:], f"--port={port}"], log_name)
        wait_until(lambda: "Scheduler at" in (self.directory / log_name).read_text())

    def list_scratch_paths(self):
        return list(self.directory.glob("*/dask-scratch-space/orbitsplit/*"))

    def close(self):
        """Kill the launchers first, since they exit by themselves once the scheduler is gone."""
        for process, log_path in self._log_paths.items():
            if process.poll() not in (None, -signal.SIGKILL):  # pytest shows it after a failure.
                print(f"{log_path.name}: exit status {process.returncode}\n{log_path.read_text()}")
        for process in reversed(self.processes):
            if process.poll() is None:
                kill_tree(process.pid)
            process.wait()

    def start_dask(self, arguments, log_name, environment=None):
        with (self.directory / log_name).open("w") as log:
            process = subprocess.Popen(
                [sys.executable, "-m", "dask", *arguments],
                cwd=self.directory,
                env=self.environment | (environment or {}),
                stderr=log,
                # If pytest's process group is orphaned, a stopped member of it gets SIGHUP.
                start_new_session=True,
            )
        self.processes.append(process)
        self._log_paths[process] = self.directory / log_name
        return process
