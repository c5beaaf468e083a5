"""Runs the schedules of `store_sweeps.py` on an S3 server, in a network namespace with only loopback.

Each machine has a proxy, which applies its partitions and lost replies, throttles a tenth of its requests,
and refuses its writes while the store is full. No key of the server may reach a file.
"""

import argparse
import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import joined_sweeps
from harness import Campaign
from joined_sweeps import NAMESPACE_VARIABLE, Machine
from s3_server import (
    SECRET_KEY,
    FaultProxy,
    S3Server,
    create_environment,
    format_error,
    list_cloud_variables,
)
from store_sweeps import StoreSchedule
from sweep_study import Results, damage_file

from orbitsplit.experiment.store import ObjectNotFoundError, open_store

THROTTLED_FRACTION = 0.1


class BucketSchedule(StoreSchedule):
    server: S3Server

    def __init__(
        self,
        campaign: Campaign,
        arguments: argparse.Namespace,
        seed: int,
        stack: contextlib.ExitStack,
    ) -> None:
        self._store = open_store(self.server.create_url())
        self._proxies: dict[Machine, FaultProxy] = {}
        stack.callback(shutil.rmtree, self.server.get_directory(self._store.url), True)
        super().__init__(campaign, arguments, seed, stack)

    def check_sweep(self, expected: Results) -> None:
        (directory := self.directory / "log").mkdir()
        for key in self._store.list_keys("log/"):
            (self.directory / key).write_bytes(self._store.read_object(key))
        self.store_directory = directory.parent
        super().check_sweep(expected)
        for root in (self.directory, self.server.get_directory(self._store.url)):
            for path in filter(Path.is_file, root.rglob("*")):
                with contextlib.suppress(FileNotFoundError):
                    if SECRET_KEY.encode() in path.read_bytes():
                        self.defects.append(f"{path} has the secret key")

    def _list_arguments(self, machine: Machine) -> list[str]:
        shared_directory, *arguments = super()._list_arguments(machine)
        url = self._store.url
        return [
            str(self._disk / "unused"),
            *(
                url
                if item == shared_directory
                else f"--store={url}"
                if "--store=" in item
                else item
                for item in arguments
            ),
        ]

    def _start_command(self, machine: Machine) -> None:
        if machine not in self._proxies:
            proxy = self._proxies[machine] = FaultProxy(self.server.port)
            proxy.answer_request = partial(self._answer_request, machine)
            self._stack.callback(proxy.close)
        self._gate.environment |= create_environment(self._proxies[machine].port)
        super()._start_command(machine)

    def _answer_request(self, machine: Machine, handler, forward_request):
        """A blocked request arrives after the partition, even if its client has given up."""
        with contextlib.suppress(FileNotFoundError):
            while (machine.control_directory / "partition").read_text() == "block":
                time.sleep(0.02)
            return None
        if random.random() < THROTTLED_FRACTION:
            return format_error(503, "SlowDown")
        if handler.command == "PUT" and self._disk in self._full_disks:
            return format_error(507, "XMinioStorageFull")
        reply = forward_request()
        is_lost = (machine.control_directory / "lost-replies").exists() and random.random() < 0.5
        return None if is_lost and handler.command != "GET" else reply

    def _damage_object(self) -> None:
        keys = sorted([*self._store.list_keys("jobs/"), *self._store.list_keys("private/")])
        if not (keys := [key for key in keys if "/artifacts/" not in key]):
            return
        key, path = self._random.choice(keys), self.directory / "object"
        with contextlib.suppress(ObjectNotFoundError):
            path.write_bytes(self._store.read_object(key))
            self.counts["damaged_object"] += 1
            self.damages.append(f"{key}: {damage_file(self._random, path)}")
            self._store.delete_object(key)
            if path.exists():
                self._store.create_object(key, path.read_bytes())


def main() -> None:
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--map-root-user", "--mount", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in list_cloud_variables():
        del os.environ[name]
    with (
        tempfile.TemporaryDirectory(prefix="orbitsplit-s3-") as directory,
        contextlib.closing(S3Server(Path(directory))) as server,
    ):
        BucketSchedule.server = server
        os.environ.update(create_environment(server.port))
        joined_sweeps.main(__doc__, BucketSchedule)


if __name__ == "__main__":
    main()
