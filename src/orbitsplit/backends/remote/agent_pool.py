"""The root's connections to the agents. A machine that does not answer is dropped permanently."""

import contextlib
import select
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec

from orbitsplit.backends.remote import frames, wire
from orbitsplit.backends.step_progress import RemoteSteps
from orbitsplit.backends.transport import RequestStream
from orbitsplit.errors import JobError
from orbitsplit.user_code.remote_changes import WorkspaceChanges, receive_changes
from orbitsplit.user_code.workspace import get_workspace

TRANSFER_TIMEOUT_S = 300.0  # for building a world, forking, or moving disks
PROBE_INTERVAL_S = 1.0
MIN_REPLY_TIMEOUT_S = 1.0
MAX_THREAD_COUNT = 64


def compute_fence_timeout_s(hang_timeout_s: float) -> float:
    """TCP doubles the interval of its retransmissions, so a partition can cause twice its silence."""
    return 2 * hang_timeout_s + MIN_REPLY_TIMEOUT_S


class AgentGroup(msgspec.Struct, frozen=True):
    addresses: tuple[tuple[str, int], ...]
    credentials: wire.Credentials
    narrower_machines: frozenset[int] = frozenset()  # They lack the job's instruction set.


class AgentPool:
    def __init__(
        self, group: AgentGroup, hang_timeout_s: float, handle_loss: Callable[[int], None]
    ) -> None:
        self._group = group
        self._hang_timeout_s = hang_timeout_s
        self._handle_loss = handle_loss
        self._streams: dict[int, RequestStream] = {}
        self._probe_times_s: dict[int, float] = {}  # of the unanswered probes
        self._probed_s = 0.0
        self._unreachable: dict[int, list[int]] = {}  # each machine's last reply to a probe
        self._remote_steps = RemoteSteps()
        self._changes: deque[WorkspaceChanges] = deque()
        self._last_error = ""
        self.lost_count = 0
        self.progress_count = 0  # for `AgentProbe`
        for machine, (address, port) in enumerate(group.addresses):
            try:
                self._streams[machine] = wire.connect_listener(
                    address, port, group.credentials, TRANSFER_TIMEOUT_S
                )
            except OSError as error:
                self._last_error = repr(error)
        self.descriptions: dict[int, frames.MachineDescription] = self.call_all(
            frames.DescribeMachine(), frames.MachineDescription
        )

    def is_live(self, machine: int) -> bool:
        return machine in self._streams

    def list_live_machines(self) -> list[int]:
        if not self._streams:
            addresses = [address for address, _ in self._group.addresses]
            raise JobError(f"none of the machines {addresses} answers: {self._last_error}")
        return sorted(self._streams)

    def probe_machines(self) -> None:
        """Without blocking, drop the silent machines, and one of two that cannot reach each other."""
        now_s = time.monotonic()
        if now_s - self._probed_s < PROBE_INTERVAL_S:
            return
        self._probed_s = now_s
        for machine, agent in list(self._streams.items()):
            try:
                if machine in self._probe_times_s:
                    readable = select.poll()
                    readable.register(agent.stream, select.POLLIN)
                    is_late = now_s - self._probe_times_s[machine] > self._hang_timeout_s
                    if not readable.poll(0) and not is_late:
                        continue
                    self._finish_probe(machine)
                others = {
                    key: self._group.addresses[key] for key in self._streams if key != machine
                }
                agent.send(frames.AgentProbe(others, self.progress_count))
                self._probe_times_s[machine] = now_s
            except OSError as error:
                self.drop_machine(machine, error)
        self._drop_partitioned_machine()
        self._store_changes()

    def collect_changes(self) -> None:
        """Give the root's workspace all that the live machines have read and written so far."""
        for _ in range(2):  # The first replies may be the rest of an earlier scan.
            machines = list(self._streams) if get_workspace() else []
            while machines:
                requests = dict.fromkeys(machines, frames.ReadWorkspace())
                replies = self.call_agents(requests, WorkspaceChanges | None, self._hang_timeout_s)
                self._changes.extend(filter(None, replies.values()))
                self._store_changes()
                machines = [key for key, reply in replies.items() if reply and not reply.is_last]

    def _store_changes(self) -> None:
        """Its OSError is the root's own, and must not be mistaken for the loss of a machine."""
        while self._changes:
            receive_changes(self._changes.popleft())

    def _drop_partitioned_machine(self) -> None:
        """Drop the one in the most broken pairs."""
        counts = Counter(
            member
            for machine in self._streams
            for other in filter(self.is_live, self._unreachable.get(machine, ()))
            for member in (machine, other)
        )
        if counts:
            self.drop_machine(
                counts.most_common(1)[0][0], OSError("another machine cannot reach it")
            )

    def notify_all(self, request: frames.PrepareWorld) -> None:
        for agent in self._streams.values():
            with contextlib.suppress(OSError):  # the next probe finds the machine lost
                agent.send(request)

    def call_all(self, request: object, reply_type: Any) -> dict[int, Any]:
        return self.call_agents(dict.fromkeys(self._streams, request), reply_type)

    def call_agents(
        self, requests: Mapping[int, object], reply_type: Any, timeout_s: float = TRANSFER_TIMEOUT_S
    ) -> dict[int, Any]:
        """Make `requests` in parallel. Return the reply of each machine that is still connected."""

        def call_agent(machine: int) -> Any:
            self._finish_probe(machine)
            self._streams[machine].stream.settimeout(timeout_s)
            return self._streams[machine].call(requests[machine], reply_type)

        with ThreadPoolExecutor(MAX_THREAD_COUNT) as pool:
            futures = {
                machine: pool.submit(call_agent, machine)
                for machine in filter(self.is_live, requests)
            }
        replies = {}
        for machine, future in futures.items():
            try:
                replies[machine] = future.result()
            except OSError as error:
                self.drop_machine(machine, error)
        return replies

    def drop_machine(self, machine: int, cause: OSError) -> None:
        if agent := self._streams.pop(machine, None):
            self._last_error = repr(cause)
            self.lost_count += 1
            agent.stream.close()
            self._handle_loss(machine)

    def release_narrower_machines(self) -> None:
        """Continue without them, unless no other is live. They do not count as lost."""
        if (
            narrower := self._group.narrower_machines & self._streams.keys()
        ) != self._streams.keys():
            for machine in narrower:
                self._streams.pop(machine).stream.close()
                del self.descriptions[machine]

    def close(self) -> None:
        while self._streams:
            self._streams.popitem()[1].stream.close()

    def _finish_probe(self, machine: int) -> None:
        if (sent_s := self._probe_times_s.pop(machine, None)) is not None:
            agent, remaining_s = (
                self._streams[machine],
                sent_s + self._hang_timeout_s - time.monotonic(),
            )
            agent.stream.settimeout(max(remaining_s, MIN_REPLY_TIMEOUT_S))
            reply = agent.receive(frames.ProbeReply)
            self._unreachable[machine] = reply.unreachable_machines
            self._remote_steps.update_time(machine, reply.step_time_ns)
            if reply.changes:
                self._changes.append(reply.changes)
