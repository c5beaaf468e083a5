"""Connects the dispatcher that a sweep's jobs share to each job's pools on other machines."""

import time
from pathlib import Path

import msgspec

from orbitsplit.backends.job_directories import get_job_directory
from orbitsplit.backends.remote.remote_pools import (
    UNCONNECTED_POLL_INTERVAL_S,
    JobNetwork,
    RemotePools,
)
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.dispatcher import Dispatcher, PendingRound

SETTINGS_NAME = "remote-pools"  # in the directory of a job beside the standing hosts' sockets


def write_pool_settings(job_directory: Path, pools: RemotePools | None) -> None:
    """Call it before the job's first round."""
    if pools:
        (job_directory / SETTINGS_NAME).write_bytes(msgspec.msgpack.encode(pools))


class StandingNetwork:
    """A job's network begins with its first round, and ends when its directory is deleted."""

    def __init__(self, hosts_directory: Path, dispatcher: Dispatcher, poller: Poller) -> None:
        self._directory = hosts_directory
        self._dispatcher = dispatcher
        self._poller = poller
        self._networks: dict[int, JobNetwork | None] = {}  # by job; None if it can have no pools
        self._connected: list[JobNetwork] = []  # those that have had a pool
        self._polled_s = 0.0
        dispatcher.route_round = self._route_round

    @property
    def poll_interval_s(self) -> float:
        intervals_s = (network.poll_interval_s for network in self._connected)
        return min(intervals_s, default=UNCONNECTED_POLL_INTERVAL_S)

    def exchange_rounds(self) -> None:
        networks = self._connected
        if (now_s := time.monotonic()) - self._polled_s >= UNCONNECTED_POLL_INTERVAL_S:
            self._polled_s = now_s
            for job in list(self._networks):
                if not get_job_directory(self._directory, job).exists():
                    self._close_network(job)
            networks = list(filter(None, self._networks.values()))
        for network in networks:
            network.exchange_rounds()
        self._connected = [network for network in networks if network.has_links()]

    def close(self) -> None:
        for job in list(self._networks):
            self._close_network(job)

    def _route_round(self, entry: PendingRound) -> None:
        if (job := entry.request.job) not in self._networks:
            self._networks[job] = self._create_network(job)
        if network := self._networks[job]:
            network.add_round(entry)
        else:
            self._dispatcher.queue_round(entry)

    def _create_network(self, job: int) -> JobNetwork | None:
        try:
            content = (get_job_directory(self._directory, job) / SETTINGS_NAME).read_bytes()
        except FileNotFoundError:
            return None
        settings = msgspec.msgpack.decode(content, type=RemotePools)
        return JobNetwork(settings, self._dispatcher, self._poller)

    def _close_network(self, job: int) -> None:
        if network := self._networks.pop(job):
            network.close()
