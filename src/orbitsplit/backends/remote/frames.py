"""The frames between the root and the agents, and on each host's log connection to the root."""

from orbitsplit.backends.remote.archive import Archive
from orbitsplit.records.machine import MachineIdentity
from orbitsplit.simulation.control import Command, Frame
from orbitsplit.user_code.remote_changes import WorkspaceChanges


class Endpoint(Frame):
    """A host's listener. `ticket` is its secret, which only the root hands out."""

    address: str
    port: int
    ticket: bytes
    pid: int


# Root to agent.


class DescribeMachine(Frame):
    pass


class StartHosts(Frame):
    node_hosts: list[int]
    group_hosts: list[int]
    hosts: list[int]
    command_log: list[tuple[int, Command]]


class KillHosts(Frame):
    hosts: list[int]


class AgentProbe(Frame):
    """Tests that the machine answers, and lets its watchdog run."""

    addresses: dict[int, tuple[str, int]]  # of the other agents
    progress_count: int  # of the hosts' requests that the root has served


class PrepareWorld(Frame):
    """The only request without a reply."""

    time_us: int


class ReadDisks(Frame):
    """Asks for the disks of this agent's hosts, or those that earlier agents of the run left."""

    is_inherited: bool


class ReadSourceDisks(Frame):
    """Asks for the disks of other runs, which the agent leaves as they are."""

    run_ids: list[str]


class ReplaceDisks(Frame):
    """Also deletes the inherited disks."""

    archive: Archive


class ReadWorkspace(Frame):
    """Asks for the next `WorkspaceChanges`, or None without a workspace."""


class RemoveFiles(Frame):
    pass


AgentRequest = (
    DescribeMachine | StartHosts | KillHosts | AgentProbe | PrepareWorld | ReadDisks | ReadSourceDisks
    | ReplaceDisks | ReadWorkspace | RemoveFiles
)  # fmt: skip


class ProbeReply(Frame):
    unreachable_machines: list[int]  # of the probe's, which it has not reached for the hang timeout
    step_time_ns: int  # of its last training step
    changes: WorkspaceChanges | None = None


class MachineDescription(Frame):
    agent_id: str
    identity: MachineIdentity
    core_count: int


# Host to host, beside the `PeerFrame`s.


class ChannelPosition(Frame):
    """The first frame of a connection. It describes the channel before the next `PeerFrame`."""

    channel_id: bytes
    frame_index: int
    version: bytes  # of the `FramePacker`


class AcknowledgementRequest(Frame):
    """The reply is the number of the channel's `PeerFrame`s that precede it."""


# Host to root.


class AppendLogs(Frame):
    payloads: dict[str, bytes]  # the encoded rows, by log name
    sequence: int  # if positive, the root acknowledges it


class ReadLog(Frame):
    name: str


class WriteFile(Frame):
    name: str
    data: bytes


RootRequest = AppendLogs | ReadLog | WriteFile


# Root to host.


class LogsAppended(Frame):
    sequence: int


class LogContent(Frame):
    data: bytes


class EndpointsChanged(Frame):
    endpoints: dict[int, Endpoint]


RootReply = LogsAppended | LogContent | EndpointsChanged
