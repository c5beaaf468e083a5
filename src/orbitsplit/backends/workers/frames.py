"""Frames from a host to the dispatcher, from there to a worker, and back."""

from typing import cast

import msgspec
from msgspec.structs import replace

from orbitsplit.learning.learner import Update
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.records.member_values import group_members, require_agreement, stack_members
from orbitsplit.records.packing import PackedValue
from orbitsplit.records.shared_blobs import compute_digest, retain_blob
from orbitsplit.simulation.control import Frame

DIGEST_BYTE_COUNT = 32
RoundKey = tuple[int, int, int]  # the job, the relay, and the time of its invitation


class RoundRequest(Frame):
    """The frame's payload is the base version, or empty if the receiver may have that.

    A cohort's has its members' digests one after another, and likewise their files and relay states.
    """

    job: int
    version_digest: bytes
    plan: RoundPlan
    uses_shared_memory: bool
    due_us: int = 0  # the slot that needs the result. It only orders the queues.
    member: int = 0  # in a result of `split_members`
    is_speculative: bool = False  # It comes from a speculator, and not from a host.

    @property
    def key(self) -> RoundKey:
        return self.job, self.plan.relay, self.plan.invited_us

    def split_members(self, file: bytes) -> list[tuple["RoundRequest", bytes]]:
        """Return each member's own request and base version."""
        if (member_count := len(self.version_digest) // DIGEST_BYTE_COUNT) <= 1:
            return [(self, file)]
        digests = _split_bytes(self.version_digest, member_count)
        files, states = (_split_bytes(data, member_count) for data in (file, self.plan.relay_state))
        plans = [replace(self.plan, relay_state=state) for state in states]
        return [
            (replace(self, version_digest=digest, plan=plans[index], member=index), files[index])
            for index, digest in enumerate(digests)
        ]

    def has_version(self, file: bytes) -> bool:
        """Return whether `file` has the digest of the base version."""
        members = self.split_members(file)
        return all(compute_digest(own) == request.version_digest for request, own in members)

    def reject_version(self) -> "RoundResult":
        """Return the result of this request if the file of its base version has another digest."""
        failure = (
            f"version {self.plan.base_version} of relay-{self.plan.relay} differs from its digest"
        )
        return RoundResult(self.key, failure=failure)


def _split_bytes(data: bytes, part_count: int) -> list[bytes]:
    size = len(data) // part_count
    return [bytes(data[index * size : (index + 1) * size]) for index in range(part_count)]


decode_request = msgspec.msgpack.Decoder(RoundRequest).decode


class VersionRequest(Frame):
    """Asks for the request `key` again, with its base version."""

    key: RoundKey


class RoundResult(Frame):
    """The frame's payload is the contribution's, unless there is a `failure`."""

    key: RoundKey
    payload_digest: bytes = b""
    defect: str | None = None
    checksums: tuple[int, ...] = ()
    cpu_time_s: float = 0.0
    failure: str = ""
    is_disk_full: bool = False  # the cause of `failure`
    relay_state: bytes = b""
    # If the frame's payload is packed: its CRC-32, and the length of the contribution's.
    packing: tuple[int, int] | None = None
    loss: float | None = None
    # Of a cohort: each member's result, and the bytes that it has of the frame's payload.
    members: tuple[tuple["RoundResult", int], ...] = ()

    @property
    def job(self) -> int:
        return self.key[0]

    def read_payload(self, frame_payload: memoryview) -> bytes:
        data = retain_blob(frame_payload)
        return cast(bytes, PackedValue(data, *self.packing)) if self.packing else data

    def read_update(self, frame_payload: memoryview) -> tuple[Update, bytes]:
        """Return the update and its payload's digest. A cohort's members must agree on its defect."""
        results, payloads, start = [], [], 0
        for result, byte_count in self.members or [(self, len(frame_payload))]:
            results.append(result)
            payloads.append(result.read_payload(frame_payload[start : start + byte_count]))
            start += byte_count
        update = Update(
            group_members(payloads),
            require_agreement([result.defect for result in results], "a contribution's defect"),
            group_members([result.checksums for result in results]),
            stack_members([result.relay_state for result in results]),
            stack_members([result.loss for result in results]),
        )
        return update, group_members([result.payload_digest for result in results])


def join_results(members: list[tuple[RoundResult, bytes]]) -> tuple[RoundResult, list[bytes]]:
    """Return the frame that has the results of `RoundRequest.split_members`, and its payload's parts."""
    result, payloads = members[0][0], [payload for _, payload in members]
    if len(members) > 1:
        result = RoundResult(
            result.key,
            cpu_time_s=sum(own.cpu_time_s for own, _ in members),
            members=tuple((own, len(payload)) for own, payload in members),
        )
    return result, payloads
