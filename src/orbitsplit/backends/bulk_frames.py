"""Sends the bulk of a peer's frame beside its MessagePack, so that only the kernel copies it.

Each bulk field is replaced by a marker, and travels as a frame's payload: the last with the frame
itself, and the others in `BulkData` frames before it. See journal/slot-cost.md.
"""

from collections.abc import Callable

from orbitsplit.backends.frames import BulkData, EnvelopeBatch, PacketBody, PeerFrame
from orbitsplit.backends.transport import Connection, FrameHandler
from orbitsplit.protocol.messages import MIN_BULK_BYTES, map_bulk
from orbitsplit.records.member_values import MemberValues, create_frame_decoder, group_members
from orbitsplit.records.shared_blobs import retain_blob

_EXTRACTED = b"\0"  # A field with this value is extracted too, so none is mistaken for it.
_decode = create_frame_decoder(PeerFrame | BulkData)


def send_bulk_frame(connection: Connection, frame: PeerFrame) -> None:
    """Send `frame`, which loses its bulk."""
    fields: list[bytes] = []

    def extract_bulk(data: bytes) -> bytes:
        if isinstance(data, MemberValues):
            return group_members(list(map(extract_bulk, data.members)))
        if len(data) < MIN_BULK_BYTES and data != _EXTRACTED:
            return data
        fields.append(data)
        return _EXTRACTED

    _map_frame(frame, extract_bulk)
    while len(fields) > 1:
        connection.send_frame(BulkData(), [fields.pop(0)])
    connection.send_frame(frame, fields)


def create_bulk_handler(handle_peer_frame: Callable[[PeerFrame, memoryview], None]) -> FrameHandler:
    """Return the handler for one connection whose other end calls `send_bulk_frame`."""
    fields: list[bytes] = []

    def insert_bulk(data: bytes) -> bytes:
        if isinstance(data, MemberValues):
            return group_members(list(map(insert_bulk, data.members)))
        return fields.pop(0) if data == _EXTRACTED else data

    def handle_frame(header: memoryview, payload: memoryview) -> None:
        frame = _decode(header)
        if payload:
            fields.append(retain_blob(payload))
            if type(frame) is BulkData:
                return
            _map_frame(frame, insert_bulk)
        handle_peer_frame(frame, payload)

    return handle_frame


def _map_frame(frame: object, convert: Callable[[bytes], bytes]) -> None:
    if type(frame) is EnvelopeBatch:
        for envelope in frame.envelopes:
            envelope.message = map_bulk(envelope.message, convert)
    elif type(frame) is PacketBody:
        frame.body = map_bulk(frame.body, convert)
