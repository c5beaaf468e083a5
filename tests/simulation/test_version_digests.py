"""No relay adopts, and no round is computed from, a file that differs from its version's digest."""

import contextlib
import socket
from unittest.mock import Mock

import pytest

from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers import worker
from orbitsplit.backends.workers.clients import InlineClient
from orbitsplit.backends.workers.dispatcher import Dispatcher
from orbitsplit.backends.workers.frames import RoundRequest
from orbitsplit.errors import JobError
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.protocol.access.download import Download
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.messages import VersionPart

FILE, WRONG_FILE = b"weights", b"weighty"
REQUEST = RoundRequest(0, compute_digest(FILE), RoundPlan(7, 0, 3, 0, {}, [], {}, True), True)
FAILURE = "version 3 of relay-7 differs from its digest"


def test_inline_client_rejects_a_wrong_file():
    InlineClient(get_learner := Mock(), handle_result := Mock()).submit_round(REQUEST, WRONG_FILE)
    assert handle_result.call_args.args[0].failure == FAILURE
    assert not get_learner.called


def test_dispatcher_rejects_a_wrong_file_and_does_not_cache_it():
    with contextlib.closing(Poller()) as poller:
        dispatcher, headers, streams = Dispatcher(poller), [], socket.socketpair()
        dispatcher.route_round = (routed := []).append
        server = dispatcher.add_client(streams[0])
        client = Connection(streams[1], poller, lambda header, _: headers.append(bytes(header)))
        for file in (WRONG_FILE, FILE):
            client.send_frame(REQUEST)
            client.send_frame(REQUEST, [file])
            server.read_input()
            client.read_input()
        server.close()
        client.close()
    assert [FAILURE.encode() in header for header in headers] == [False, True, False]
    assert [entry.file for entry in routed] == [FILE]


def test_relay_rejects_a_wrong_file_that_it_assembled():
    download, info = Download(), Mock(digest=compute_digest(FILE))
    for offset, data in ((0, FILE[:3]), (3, WRONG_FILE[3:])):
        download.add_part(
            Mock(version=3, info=info, offset=offset, data=data, byte_count=len(FILE))
        )
    with pytest.raises(InvariantError, match="differs from its digest"):
        download.take_version()


@pytest.mark.parametrize("data", [WRONG_FILE, FILE + b"0"])
def test_relay_rejects_a_wrong_file_of_one_part(data):
    download, info = Download(), Mock(digest=compute_digest(FILE))
    download.add_part(VersionPart(3, info, len(FILE), 0, data, 0))
    with pytest.raises(InvariantError, match="differs from its digest"):
        download.take_version()


def test_worker_exits_on_a_wrong_file(monkeypatch):
    monkeypatch.setattr(worker, "lower_priority", Mock())
    streams, get_learner = socket.socketpair(), Mock()
    with contextlib.closing(Poller()) as poller:
        dispatcher = Connection(streams[0], poller, Mock())
        dispatcher.send_frame(REQUEST, [WRONG_FILE])
        with pytest.raises(JobError, match=FAILURE):
            worker.run_worker(get_learner, False, False, None, streams[1])
        dispatcher.close()
    assert not get_learner.called
