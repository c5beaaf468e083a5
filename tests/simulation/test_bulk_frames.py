"""Bulk fields travel beside their frames, and are measured without being encoded."""

import os
import socket

import msgspec
import pytest

from orbitsplit.backends.bulk_frames import create_bulk_handler, send_bulk_frame
from orbitsplit.backends.frames import EnvelopeBatch, PacketBody
from orbitsplit.backends.transport import MIN_UNCOPIED_BYTES, READ_BYTES, Connection, Poller
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.consensus import record as r
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.simulation.control import Delivery, DetachedBody

INFO = r.VersionInfo(1, b"digest", b"parent", b"manifest", 0)
HEADER = m.ContributionHeader(0, 0, b"digest", 1, 8, None)
RECORD = r.Record(r.NO_TERM, 0, (), (), 0, r.RoundState((), b"", b"", b"", b"", b""), r.NO_ARCHIVE)
SIZES = [0, 1, 255, 256, m.MIN_BULK_BYTES - 1, m.MIN_BULK_BYTES, 24 * READ_BYTES + 1]


def list_bodies(data):
    version = StoredVersion(INFO, data, b"\0")
    return [
        m.UploadPart(HEADER, 0, data),
        m.BlobPart(b"digest", 0, 1, data),
        m.Write(RECORD, {b"first": data, b"marker": b"\0", b"empty": b"", b"last": data[::-1]}),
        m.ArchivePoll(r.NO_ARCHIVE, 0, 0, version),
        m.ArchivePoll(r.NO_ARCHIVE, 0, 0, None),
        m.ArchiveCopy(version),
        m.VersionReply(INFO, data, 0),
        m.VersionReply(INFO, None, 0),
    ]


def create_frames(data):
    branch, bodies = m.Branch(1, True, ()), list_bodies(data)
    messages = [
        m.Packet(0, body, "record", m.measure_message(body), branch, (), 0) for body in bodies
    ]
    messages.append(m.VersionPart(0, INFO, len(data), 0, data, 0))
    return [
        EnvelopeBatch(1, [Delivery(0, 0, 0, 0, 1, 0, message) for message in messages]),
        *(PacketBody(DetachedBody(0, 0, 0), body) for body in bodies),
    ]


@pytest.mark.parametrize("byte_count", SIZES)
def test_a_message_measures_as_much_as_its_encoding(byte_count):
    for message in list_bodies(bytes(byte_count)):
        expected = len(msgspec.msgpack.encode(message)) + m.FRAME_OVERHEAD_BYTES
        if isinstance(message, m.UploadPart | m.Submission):
            expected -= 1  # A link carries the header's `entries` only for a partial sum.
        assert m.measure_message(message) == expected


@pytest.mark.parametrize("byte_count", SIZES)
def test_frames_arrive_with_their_bulk(byte_count):
    data, poller, received = os.urandom(byte_count), Poller(), []
    sender, receiver = (
        Connection(stream, poller, create_bulk_handler(lambda frame, _: received.append(frame)))
        for stream in socket.socketpair()
    )
    for frame in create_frames(data):
        send_bulk_frame(sender, frame)
    expected = create_frames(data)
    while len(received) < len(expected):
        poller.dispatch_events(None)
    assert received == expected
    sender.close()
    receiver.close()


def forward_frames(frames, chunk_byte_count):
    """Return the headers and payloads that a receiver gets in chunks of `chunk_byte_count`."""
    poller, received = Poller(), []
    (source, source_end), (sink, sink_end) = socket.socketpair(), socket.socketpair()
    sender = Connection(source, poller, None)
    receiver = Connection(
        sink,
        poller,
        lambda header, payload: received.append((msgspec.msgpack.decode(header), payload.obj)),
    )
    with source_end, sink_end:
        for header, payload in frames:
            sender.send_frame(header, [payload])
        sender.close()
        while chunk := source_end.recv(chunk_byte_count):
            sink_end.send(chunk)
            while poller.epoll.poll(0):
                receiver.read_input()
        receiver.close()
    return received


@pytest.mark.parametrize("chunk_byte_count", [1, 5, 16, 23])
def test_a_frame_can_be_split_at_any_byte(chunk_byte_count):
    frames = [("a" * count, os.urandom(3 * count)) for count in range(20)]
    assert forward_frames(frames, chunk_byte_count) == frames


@pytest.mark.parametrize("header_byte_count", [0, READ_BYTES - 19, READ_BYTES - 18, 3 * READ_BYTES])
@pytest.mark.parametrize("chunk_byte_count", [READ_BYTES - 1, READ_BYTES, 50_000, 200_000])
def test_padded_payloads_arrive_between_small_frames(header_byte_count, chunk_byte_count):
    large_frame = (bytes(header_byte_count), os.urandom(MIN_UNCOPIED_BYTES))
    frames = [large_frame, (b"small", b"payload"), large_frame, (b"last", b"")]
    assert forward_frames(frames, chunk_byte_count) == frames


def test_large_payload_is_the_result_of_one_read():
    results = []

    class RecordingSocket(socket.socket):
        def recv(self, byte_count):
            results.append(super().recv(byte_count))
            return results[-1]

    poller, payloads, (source, sink) = Poller(), [], socket.socketpair()
    sender = Connection(source, poller, None)
    stream = RecordingSocket(fileno=sink.detach())
    receiver = Connection(stream, poller, lambda _, payload: payloads.append(payload.obj))
    sender.send_frame("header", [expected := os.urandom(MIN_UNCOPIED_BYTES)])
    receiver.read_input()
    sender.close()
    receiver.close()
    assert payloads == [expected]
    assert len(results) == 2
    assert payloads[0] is results[1]
