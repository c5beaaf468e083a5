"""Frames between the coordinator and the hosts, and between hosts."""

from collections.abc import Iterable, Iterator

import msgspec

from orbitsplit.protocol.messages import (
    DetachedBody,
    LinkMessage,
    SatelliteMessage,
    TrafficKind,
    Write,
)
from orbitsplit.protocol.observations import Observation
from orbitsplit.protocol.training.steps import FromSensor, ToSensor

NodeRanges = list[tuple[int, int]]  # half-open ranges of node numbers
TOKEN_SENDER_BITS = 16
INLINE = -1  # in place of a shared buffer's index: the bytes follow the frame's header


class Frame(msgspec.Struct, array_like=True, gc=False, tag=True):
    pass


def pack_nodes(nodes: Iterable[int]) -> NodeRanges:
    ranges: NodeRanges = []
    for node in sorted(nodes):
        if ranges and ranges[-1][1] == node:
            ranges[-1] = (ranges[-1][0], node + 1)
        else:
            ranges.append((node, node + 1))
    return ranges


def unpack_nodes(ranges: NodeRanges) -> Iterator[int]:
    for start, stop in ranges:
        yield from range(start, stop)


def create_token(sender: int, time_us: int) -> int:
    """Return the number that names the batch that host `sender` sends in one slot."""
    return (time_us // 1000) << TOKEN_SENDER_BITS | sender


def get_token_sender(token: int) -> int:
    return token & ((1 << TOKEN_SENDER_BITS) - 1)


# The experimenter's commands. They take effect before the events of their slot.


class InstallRecord(Frame):
    """The members of this record start with it, at the next StartNodes."""

    write: Write


class StartNodes(Frame):
    nodes: NodeRanges


class StopNodes(Frame):
    nodes: NodeRanges
    disk: str  # intact, empty or old


class SetPaused(Frame):
    nodes: NodeRanges
    is_paused: bool


class SetLinkFault(Frame):
    """Starts a partition or link outage or, with no nodes, ends the one with this `key`."""

    key: int
    kind: str
    nodes: NodeRanges
    rate_factor: float


class MoveSensors(Frame):
    nodes: NodeRanges


class StopTraining(Frame):
    pass


class EndJob(Frame):
    """Gives open work its outcome and closes all files."""


Command = (
    InstallRecord | StartNodes | StopNodes | SetPaused | SetLinkFault | MoveSensors
    | StopTraining | EndJob
)  # fmt: skip


# Coordinator to host.


class CommandBatch(Frame):
    """The host replies once everything that it has sent so far has left the process."""

    time_us: int
    commands: list[Command]


class Grant(Frame):
    time_us: int
    horizon_us: int  # no fault touches a relay or sensor before this time
    tokens: list[int]  # the batches that must have arrived first


class Release(Frame):
    """The job has ended. The host reports, and then serves nothing until it gets another job."""


class PeerChanged(Frame):
    """Host `index` has died or, with `is_alive`, has been replaced."""

    index: int
    is_alive: bool
    time_us: int  # of the latest slot that was granted


# Host to coordinator.


class Report(Frame):
    wake_us: int
    batches: list[tuple[int, int]]  # destination host and earliest arrival
    observations: list[tuple[int, Observation]]  # with the node that made each


class HostFailure(Frame):
    message: str


# Host to host.


class Envelope(Frame):
    """An event for node `destination`. Events are ordered by the first four fields."""

    arrival_us: int
    creator: int
    created_us: int
    counter: int
    destination: int
    peer: int
    message: LinkMessage


class Delivery(Envelope):
    """`message` has arrived from `peer`."""


class Undelivered(Envelope):
    """The link layer has no acknowledgement of `message` from `peer`."""


class UplinkOffer(Envelope):
    """Relay `peer` has queued `message`. The satellite's link model owns the shared uplink."""

    kind: TrafficKind
    rate_factor: float


class EnvelopeBatch(Frame):
    token: int
    envelopes: list[Delivery | Undelivered | UplinkOffer]


class PacketBody(Frame):
    key: DetachedBody
    body: SatelliteMessage


class SensorBatch(Frame):
    """A cell's messages to one host's sensors: time, sensor, message, length, buffer index."""

    sender: int
    relay: int
    exchange: tuple[int, int]  # the cell's boot time and counter
    global_us: int
    items: list[tuple[int, int, ToSensor, int, int]]


class SensorReplies(Frame):
    """Every SensorBatch has this answer, even if it is empty: that lets the cell advance."""

    sender: int
    relay: int
    exchange: tuple[int, int]
    arena_identity: bytes
    items: list[tuple[FromSensor, int, int]]  # message, length and buffer index


PeerFrame = EnvelopeBatch | PacketBody | SensorBatch | SensorReplies
HostFrame = CommandBatch | Grant | Release | PeerChanged | PeerFrame
CoordinatorFrame = Report | HostFailure
