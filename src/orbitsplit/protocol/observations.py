"""What nodes show to the observer: progress, fault triggers and the committed versions."""

from orbitsplit.protocol.consensus.record import (
    Member,
    Position,
    Shard,
    collect_payloads,
    decode_manifest,
)
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.events import (
    HandoffArrived,
    HandoffStarted,
    ReplicasChanged,
    Row,
    TermStarted,
    VotersChanged,
)
from orbitsplit.records.member_values import MemberBytes, MemberFloat


class WriteObserved(Row, tag=100):
    """An aggregator began a write or, with `is_confirmed`, a quorum stored it."""

    position: Position
    is_confirmed: bool
    members: tuple[Member, ...]
    old_members: tuple[Member, ...]
    shards: tuple[Shard, ...]
    version: int
    contribution_count: int  # in the open round
    close_us: int
    first_recorded_version: int = 0  # only the archive has the versions below it


class WitnessesRequested(Row, tag=110):
    """From now on, an election may need the record at `position` from one of `holders`."""

    position: Position
    holders: tuple[Member, ...]


class SuccessorChosen(Row, tag=101):
    satellite: int
    successor: int


class CommitStarted(Row, tag=102):
    satellite: int


class VersionPublished(Row, tag=103):
    """An aggregator announced a version as committed. Each new term repeats the latest one."""

    satellite: int
    version: StoredVersion
    merged_sum: MemberBytes
    state: MemberBytes
    training_loss: float | None = None  # which the observer adds
    local_states: dict[int, MemberBytes] | None = None  # likewise, by relay
    payload_blobs: tuple[
        MemberBytes, ...
    ] = ()  # with a robust aggregation, unless published before

    def list_payloads(self) -> list[bytes]:
        """Return those of `payload_blobs`, in the manifest's order."""
        payloads = collect_payloads(self.payload_blobs)
        entries = decode_manifest(self.version.manifest) if payloads else []
        return [payloads[entry.payload_digest] for entry in entries]


class OutcomesReleased(Row, tag=104):
    satellite: int
    acknowledged_count: int


class RelayObserved(Row, tag=105):
    """`activity` is idle, training or submitting."""

    relay: int
    activity: str
    # Of the contribution that it submits: the base version, the payload's digest and the loss.
    contribution_loss: tuple[int, MemberBytes, MemberFloat] | None = None
    # It has just learned of a refusal for a defect: the result's base version, and what identifies
    # the result on that base, which is the incarnation that numbered its attempt, and that number.
    refused_result: tuple[int, int, int] | None = None


class PayloadCreated(Row, tag=106):
    relay: int
    base_version: int
    payload: MemberBytes


class CorruptionDetected(Row, tag=107):
    """A satellite has lost its record or its disk, so it must restart as a new member."""

    satellite: int


class CopiesMissing(Row, tag=108):
    """An archive holder failed the check at the end of a job, and awaits its repair."""

    satellite: int


class UploadAdvanced(Row, tag=109):
    """The aggregator has `byte_count` bytes of an incomplete upload."""

    relay: int
    base_version: int
    byte_count: int


class BatteriesObserved(Row, tag=120):
    """A relay's new reports that can change whether a sensor counts as depleted."""

    reports: dict[int, tuple[int, float]]  # by sensor: a time and its level


class LocalStateObserved(Row, tag=121):
    """A relay's local tensors after a contribution. No link carries them.

    Without a `contribution`, they are those that a restarted relay has found on its disk.
    """

    relay: int
    contribution: tuple[int, MemberBytes] | None  # its base version and payload digest
    state: MemberBytes


Observation = (
    HandoffStarted | HandoffArrived | TermStarted | ReplicasChanged | WriteObserved | WitnessesRequested
    | VotersChanged | SuccessorChosen | CommitStarted | VersionPublished | OutcomesReleased | RelayObserved
    | PayloadCreated | CorruptionDetected | CopiesMissing | BatteriesObserved | LocalStateObserved | UploadAdvanced
)  # fmt: skip
