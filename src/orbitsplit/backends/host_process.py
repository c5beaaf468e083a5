"""The event loop of a process that hosts nodes."""

import resource
import socket
import traceback
from collections import deque
from collections.abc import Callable

import msgspec

from orbitsplit.backends import frames
from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.backends.host_runner import HostRunner
from orbitsplit.backends.peers import PeerHandler, Peers
from orbitsplit.backends.shared_buffers import Region
from orbitsplit.backends.storage import DiskLostError
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.errors import InputError, JobError
from orbitsplit.simulation.control import CommandLog
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US

RESERVED_DESCRIPTOR_COUNT = 40
_decode = msgspec.msgpack.Decoder(frames.HostFrame).decode


def count_free_descriptors(host_count: int) -> int:
    """Return how many descriptors are left when every other host has connected."""
    limit = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] % 2**32, 8192)
    return max(limit - host_count - RESERVED_DESCRIPTOR_COUNT, 16)


class HostProcess:
    def __init__(self, stream: socket.socket, poller: Poller | None = None) -> None:
        self._poller = poller or Poller()
        self._coordinator = Connection(stream, self._poller, self._handle_frame)
        self._requests: deque[frames.Grant | frames.CommandBatch] = deque()
        self._received_tokens: set[int] = set()
        self._command_report: frames.Report | None = None
        self.is_released = self._has_begun = False

    def run(
        self,
        world: World,
        placement: Placement,
        index: int,
        create_peers: Callable[[Poller, PeerHandler, int], Peers],
        create_files: Callable[[int], Storage],
        command_log: CommandLog,
        region: Region,
    ) -> None:
        """Serve the coordinator until it closes or releases this host, or a disk is lost.

        The last argument of each factory is the number of descriptors that it may keep open.
        """
        try:
            descriptor_count = count_free_descriptors(placement.host_count)
            self._peers = create_peers(self._poller, self._dispatch_frame, descriptor_count // 2)
            files = create_files(descriptor_count // 2)
            self._index = index
            self._bodies = DetachedBodies(world, placement, index, self._peers, self._accept_batch)
            self._host = HostRunner(
                world, placement, index, files, command_log, self._bodies, region
            )
            self._coordinator.send_frame(frames.Report(NEVER_US, [], []))
            self._serve_requests()
            if self.is_released:
                files.close()
                self._coordinator.send_frame(frames.Report(NEVER_US, [], []))
                self._poller.close()
        except DiskLostError:
            return  # To the rest of the fleet, this is a crash like any other.
        except (Exception, SystemExit) as error:
            is_expected = isinstance(error, JobError | InputError | OSError)
            self._coordinator.send_frame(
                frames.HostFailure(str(error) if is_expected else traceback.format_exc())
            )
            self._coordinator.flush_backlog()

    def _serve_requests(self) -> None:
        host, requests = self._host, self._requests
        while not (self._coordinator.is_closed or self.is_released):
            self._poller.dispatch_events(0 if host.exchanges.has_work() else None)
            if requests and self._try_request(requests[0]):
                requests.popleft()
            elif host.exchanges.has_work():
                host.exchanges.run_work()
                if requests and self._try_request(requests[0]):
                    requests.popleft()

    def _try_request(self, request: frames.Grant | frames.CommandBatch) -> bool:
        host = self._host
        if isinstance(request, frames.CommandBatch):
            self._command_report = self._command_report or host.apply_commands(
                request.time_us, request.commands
            )
            if self._peers.has_backlog():
                return False
            self._coordinator.send_frame(self._command_report)
            self._command_report = None
            return True
        for token in request.tokens:
            if (
                token not in self._received_tokens
                and frames.get_token_sender(token) not in host.exchanges.lost_hosts
            ):
                return False
        if not self._has_begun:
            self._has_begun = True
            host.begin_slot(request.time_us, request.horizon_us)
        if not host.is_ready():
            return False
        self._has_begun = False
        self._received_tokens.difference_update(request.tokens)
        self._coordinator.send_frame(host.run_slot())
        # A committed version must reach the observer before anything that follows from it.
        self._coordinator.flush_backlog()
        host.flush_slot()
        self._bodies.flush_bodies()
        return True

    def _accept_batch(self, batch: frames.EnvelopeBatch) -> None:
        self._received_tokens.add(batch.token)
        self._host.host.add_envelopes(batch.envelopes)

    def _handle_frame(self, header: memoryview, payload: memoryview) -> None:
        self._dispatch_frame(_decode(header), payload)

    def _dispatch_frame(self, frame: frames.HostFrame, payload: memoryview) -> None:
        if isinstance(frame, frames.Grant | frames.CommandBatch):
            self._requests.append(frame)
        elif isinstance(frame, frames.EnvelopeBatch):
            self._bodies.receive_batch(frame)
        elif isinstance(frame, frames.PacketBody):
            self._bodies.receive_body(frame)
        elif isinstance(frame, frames.Release):
            self.is_released = True
        elif isinstance(frame, frames.PeerChanged):
            self._peers.handle_change(frame.index, frame.is_alive)
            if not frame.is_alive or frame.index == self._index:
                self._bodies.void_bodies(frame.time_us)
            if frame.is_alive:
                self._host.exchanges.lost_hosts.discard(frame.index)
            else:
                self._host.exchanges.handle_lost_host(frame.index)
        else:
            self._host.exchanges.handle_frame(frame, payload)
