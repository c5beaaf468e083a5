"""What enters a host: the main loop's commands, and other nodes' envelopes."""

from collections.abc import Iterable, Iterator

import msgspec

from orbitsplit.protocol.messages import LinkMessage, TrafficKind, Write

NodeRanges = list[tuple[int, int]]  # half-open ranges of node numbers


class Horizon(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Nothing outside a cell affects it before its time, so it may run ahead until then."""

    time_us: int
    relay_times_us: tuple[tuple[int, NodeRanges], ...] = ()  # earlier ones, each with its relays

    def get_time_us(self, relay_node: int) -> int:
        time_us = self.time_us
        for earlier_us, ranges in self.relay_times_us:
            if any(start <= relay_node < stop for start, stop in ranges):
                time_us = min(time_us, earlier_us)
        return time_us


class Frame(msgspec.Struct, array_like=True, gc=False, tag=True):
    pass


class DetachedBody(msgspec.Struct, array_like=True, frozen=True):
    """Names a packet's body that a backend has sent ahead. The hops carry it in encoded form."""

    creator: int
    created_us: int
    counter: int


decode_detached_body = msgspec.msgpack.Decoder(DetachedBody).decode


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


# Commands take effect before the events of their slot.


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
    """Starts a fault of links or of training or, with no nodes, ends the one with this `key`."""

    key: int
    kind: str
    nodes: NodeRanges
    rate_factor: float  # or the scale of a `corrupt_update`


class MoveSensors(Frame):
    nodes: NodeRanges


class StopTraining(Frame):
    pass


class EndTrainings(Frame):
    """Each of these relays ends its training with the steps that it has completed."""

    nodes: NodeRanges


class ConfirmCopies(Frame):
    """These archive holders read their copies from their disks.

    A host with a failure asks for the current slot again, and reports it as an observation.
    """

    nodes: NodeRanges


class EndJob(Frame):
    """Gives open work its outcome and closes all files."""


ConditionCommand = StartNodes | StopNodes | SetPaused | SetLinkFault | MoveSensors | StopTraining


class SettleHost(Frame):
    """The host asks for the current slot again, and ends it once its cells are settled.

    That slot has no events. Like any other, it waits for the envelopes on their way to the host.
    """


class SaveState(Frame):
    """Writes the host's nodes to the checkpoint in `directory`. Every host must be settled."""

    directory: str


class SaveBodies(Frame):
    """Writes those bodies of `keys` that have arrived at this host ahead of their packets.

    `keys` has every packet in transit, so the host drops its other bodies.
    """

    directory: str
    keys: list[DetachedBody]


class RestoreState(Frame):
    """Starts the host's nodes from a checkpoint, before which `commands` were applied."""

    directory: str
    commands: list[tuple[int, ConditionCommand]]


Command = (
    ConditionCommand
    | InstallRecord
    | EndTrainings
    | ConfirmCopies
    | EndJob
    | SettleHost
    | SaveState
    | SaveBodies
    | RestoreState
)
CommandLog = list[tuple[int, Command]]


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


AnyEnvelope = Delivery | Undelivered | UplinkOffer
