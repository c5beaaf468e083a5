"""Frames between a job's coordinator and its hosts, and between hosts."""

from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.protocol.messages import SatelliteMessage
from orbitsplit.protocol.observations import Observation
from orbitsplit.simulation.cell import Deliveries, Replies
from orbitsplit.simulation.control import (
    AnyEnvelope,
    Command,
    CommandLog,
    DetachedBody,
    Frame,
    Horizon,
)

TOKEN_SENDER_BITS = 16


def create_token(sender: int, time_us: int) -> int:
    """Return the number that names the batch that host `sender` sends in one slot."""
    return (time_us // 1000) << TOKEN_SENDER_BITS | sender


def get_token_sender(token: int) -> int:
    return token & ((1 << TOKEN_SENDER_BITS) - 1)


# Coordinator to host.


class StartJob(Frame):
    """The first frame. A host that was forked for this job has inherited its assignment."""

    job: int = 0
    is_shared: bool = False  # The host is a standing one, and reads the job's directory.
    has_own_pool: bool = False  # That directory has the socket of a pool for this job alone.
    calls_plugins: bool = False  # The job's nodes can send a `PluginCall`.


class CommandBatch(Frame):
    """The host replies once everything that it has sent so far has left the process."""

    time_us: int
    commands: list[Command]


class Grant(Frame):
    time_us: int
    horizon: Horizon
    tokens: list[int]  # the batches that must have arrived first
    batches: list[bytes]  # those that other hosts' reports have carried


class KillNodes(Frame):
    """A standing host's process is killed with this job's nodes alone (`host_migration.py`).

    Its successor replies after that exit, and continues as a replacement would.
    """

    command_log: CommandLog


class PluginResult(Frame):
    """The frame's payload is the pickled result of the host's `PluginCall`."""


class PeerChanged(Frame):
    """Host `index` has died or, with `is_alive`, has been replaced."""

    index: int
    is_alive: bool
    time_us: int  # of the latest slot that was granted


# Host to coordinator.


class Report(Frame):
    wake_us: int
    # Each one's destination host, earliest arrival, and encoded envelopes unless it is sent directly.
    batches: list[tuple[int, int, bytes]]
    observations: list[tuple[int, Observation]]  # with the node that made each
    cpu_time_s: float = 0.0  # that the host has spent on this job, in the reply to commands
    spilled_byte_count: int = 0  # of packet bodies, since its last report of a slot


class PluginCall(Frame):
    """The frame's payload has the pickled arguments of the method at `path` (`plugin_calls.py`)."""

    path: str


class HostFailure(Frame):
    message: str
    is_disk_full: bool = False
    split_labels: list[int] | None = None  # of a `CohortSplitError`


# Host to host. `job` tells apart the jobs of standing hosts.


class EnvelopeBatch(Frame):
    token: int
    envelopes: list[AnyEnvelope]
    job: int = 0


class PacketBody(Frame):
    key: DetachedBody
    body: SatelliteMessage
    job: int = 0


class BulkData(Frame):
    """Its payload belongs to the connection's next other frame (`bulk_frames.py`)."""


class SensorBatch(Frame):
    """A cell's exchange with one host's sensors."""

    sender: int
    relay: int
    exchange: tuple[int, int]  # the cell's boot time and counter
    global_us: int
    deliveries: Deliveries
    job: int = 0


class SensorReplies(Frame):
    """Every SensorBatch has this answer, even if it is empty: that lets the cell advance."""

    sender: int
    relay: int
    exchange: tuple[int, int]
    replies: Replies
    job: int = 0


PeerFrame = EnvelopeBatch | PacketBody | SensorBatch | SensorReplies
JobRequest = CommandBatch | Grant | KillNodes | PeerChanged
CoordinatorRequest = StartJob | PluginResult | JobRequest
HostFrame = JobRequest | PeerFrame | RoundResult
CoordinatorFrame = Report | PluginCall | HostFailure
