"""Bytes are checked against their digest by the process that uses them."""

import hashlib
import os
import socket

import pytest

from orbitsplit.backends.blob_connection import BlobConnection
from orbitsplit.backends.transport import Poller
from orbitsplit.records.shared_blobs import (
    MIN_SHARED_BYTE_COUNT,
    compute_digest,
    create_blob,
    get_file,
)

DATA = bytes(range(256)) * (MIN_SHARED_BYTE_COUNT // 256)


@pytest.mark.parametrize(
    "change_file",
    [
        lambda descriptor: os.pwrite(descriptor, b"\xff", 0),
        lambda descriptor: os.ftruncate(descriptor, 1),
        lambda descriptor: os.ftruncate(descriptor, 2 * len(DATA)),
    ],
    ids=["write", "shrink", "grow"],
)
def test_shared_file_cannot_change(change_file):
    blob = create_blob(DATA)
    with pytest.raises(PermissionError):
        change_file(get_file(blob).descriptor)
    assert blob == DATA


def test_receiver_computes_the_digest_of_a_shared_file():
    sender_stream, receiver_stream = socket.socketpair()
    blob, received = create_blob(DATA), []
    get_file(blob).digest = bytes(32)
    sender = BlobConnection(sender_stream, Poller(True), lambda *_: None)
    sender.send_frame("header", [blob])
    sender.flush_backlog()
    sender.close()
    del blob  # This process now maps the file anew, as another would.
    poller = Poller(True)
    BlobConnection(receiver_stream, poller, lambda _, payload: received.append(payload))
    while not received:
        poller.dispatch_events(None)
    assert get_file(received[0])
    assert compute_digest(received[0]) == hashlib.sha256(DATA).digest()
