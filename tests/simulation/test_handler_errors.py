"""An OSError of a frame's handler is not the end of its connection."""

import errno
import socket

import pytest

from orbitsplit.backends.transport import Connection, Poller


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EAGAIN, errno.EPIPE])
def test_error_of_a_handler_reaches_the_caller(error_number):
    def handle_frame(header, payload):
        raise OSError(error_number, "from the handler")

    poller, streams = Poller(), socket.socketpair()
    sender, receiver = (Connection(stream, poller, handle_frame) for stream in streams)
    try:
        sender.send_frame(1)
        with pytest.raises(OSError, match="from the handler"):
            receiver.read_input()
        assert not receiver.is_closed
    finally:
        sender.close()
        receiver.close()
        poller.close()
