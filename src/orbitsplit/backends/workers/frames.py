"""Frames from a host to the dispatcher, from there to a worker, and back."""

from typing import cast

import msgspec

from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.records.packing import PackedValue
from orbitsplit.records.shared_blobs import retain_blob
from orbitsplit.simulation.control import Frame

RoundKey = tuple[int, int, int]  # the job, the relay, and the time of its invitation


class RoundRequest(Frame):
    """The frame's payload is the base version, or empty if the receiver may have that."""

    job: int
    version_digest: bytes
    plan: RoundPlan
    uses_shared_memory: bool
    due_us: int = 0  # the slot that needs the result. It only orders the queues.

    @property
    def key(self) -> RoundKey:
        return self.job, self.plan.relay, self.plan.invited_us

    def reject_version(self) -> "RoundResult":
        """Return the result of this request if the file of its base version has another digest."""
        failure = (
            f"version {self.plan.base_version} of relay-{self.plan.relay} differs from its digest"
        )
        return RoundResult(self.key, failure=failure)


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

    @property
    def job(self) -> int:
        return self.key[0]

    def read_payload(self, frame_payload: memoryview) -> bytes:
        data = retain_blob(frame_payload)
        return cast(bytes, PackedValue(data, *self.packing)) if self.packing else data
