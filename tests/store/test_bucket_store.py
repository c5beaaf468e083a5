"""What a real S3 server's faults and refusals become."""

import json
import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
import threading
import traceback

import pytest
from benchmarks.campaigns.s3_server import (
    ACCESS_KEY,
    SECRET_KEY,
    FaultProxy,
    create_environment,
    format_error,
)
from tests.store.servers import set_environment

from orbitsplit.errors import InputError
from orbitsplit.experiment.store import (
    StoreDeniedError,
    StoreFullError,
    StoreUnavailableError,
    is_prepared,
    open_store,
    prepare_store,
)


@pytest.fixture
def proxy(s3_server, monkeypatch):
    set_environment(monkeypatch, create_environment((proxy := FaultProxy(s3_server.port)).port))
    yield proxy
    proxy.close()


@pytest.fixture
def store(s3_server, proxy):
    return open_store(s3_server.create_url())


def test_lost_reply_never_reports_a_second_creation(store, proxy):
    def drop_first_reply(handler, forward):
        reply = forward()
        return reply if len(proxy.requests) > 1 else None

    proxy.answer_request = drop_first_reply
    try:
        is_created = store.create_object("log/1", b"own")
    except StoreUnavailableError:
        is_created = store.create_object("log/1", b"own")
    assert not is_created
    assert store.read_object("log/1") == b"own"


def test_reset_connection_costs_only_time(store, proxy):
    def reset_first_requests(handler, forward):
        if len(proxy.requests) % 3 == 0:
            return forward()
        handler.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        os.close(handler.connection.detach())

    proxy.answer_request = reset_first_requests
    assert store.create_object("log/1", b"1")
    assert store.read_object("log/1") == b"1"
    store.delete_object("log/1")
    assert store.list_keys("log/") == []


def test_brief_throttling_costs_only_time(store, proxy):
    proxy.answer_request = lambda _, forward: (
        forward() if len(proxy.requests) % 3 == 0 else format_error(503, "SlowDown")
    )
    assert store.create_object("log/1", b"1")
    assert store.read_object("log/1") == b"1"
    assert store.list_keys("log/") == ["log/1"]


@pytest.mark.parametrize(
    ("status", "code", "error_class"),
    [
        (503, "SlowDown", StoreUnavailableError),
        (400, "RequestTimeout", StoreUnavailableError),
        (507, "XMinioStorageFull", StoreFullError),
        (400, "XMinioAdminBucketQuotaExceeded", StoreFullError),
        (400, "ExpiredToken", StoreDeniedError),
        (403, "AccessDenied", StoreDeniedError),
    ],
)
def test_error_has_its_class_and_no_credential(
    s3_server, proxy, monkeypatch, status, code, error_class
):
    monkeypatch.setattr("orbitsplit.experiment.store.bucket_store.MAX_RETRY_COUNT", 0)
    store = open_store(s3_server.create_url())
    proxy.answer_request = lambda *_: format_error(status, code)
    calls = [
        lambda: store.create_object("log/1", b"1"),
        lambda: store.read_object("log/1"),
        lambda: store.read_object("log/1", 1, 2),
        lambda: store.list_keys("log/"),
        lambda: store.delete_object("log/1"),
    ]
    for call in calls:
        with pytest.raises(error_class, match=f"{status}.*{code}") as caught:
            call()
        assert SECRET_KEY not in "".join(traceback.format_exception(caught.value))


def test_conflict_with_a_write_that_fails_is_no_refusal(store, proxy):
    proxy.answer_request = lambda handler, forward: (
        format_error(409, "ConditionalRequestConflict") if handler.command == "PUT" else forward()
    )
    with pytest.raises(StoreUnavailableError):
        store.create_object("jobs/a/1/result", b"1")


def test_unreachable_server_is_not_an_absent_object(store, proxy):
    proxy.close()
    with pytest.raises(StoreUnavailableError):
        store.read_object("log/1")


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("AWS_SECRET_ACCESS_KEY", "SignatureDoesNotMatch"),
        ("AWS_ACCESS_KEY_ID", "InvalidAccessKeyId"),
    ],
)
def test_wrong_credentials_are_refused(s3_server, proxy, monkeypatch, name, cause):
    monkeypatch.setenv(name, "wrong-value")
    with pytest.raises(InputError, match=cause) as caught:
        prepare_store(open_store(s3_server.create_url()))
    assert "wrong-value" not in str(caught.value)


def test_absent_bucket_is_refused(proxy):
    with pytest.raises(InputError, match="NoSuchBucket"):
        prepare_store(open_store("s3://absent/sweep"))


def test_server_that_ignores_the_condition_is_refused(store, proxy):
    def ignore_condition(handler, forward):
        reply = forward()
        return (200, {"ETag": '"0"'}, b"") if reply[0] == 412 else reply

    proxy.answer_request = ignore_condition
    with pytest.raises(InputError, match="no atomic conditional create"):
        prepare_store(store)


def test_other_prefix_with_the_same_beginning_is_another_store(s3_server, proxy):
    open_store(f"{(url := s3_server.create_url())}-2").create_object("a", b"1")
    prepare_store(store := open_store(f"{url}/"))
    assert is_prepared(copy := pickle.loads(encoded := pickle.dumps(store)))
    assert copy.url == url
    assert ACCESS_KEY.encode() not in encoded and SECRET_KEY.encode() not in encoded


@pytest.mark.parametrize("scheme", ["s3", "gs", "az"])
def test_store_without_credentials_is_refused_before_any_request(
    proxy, monkeypatch, tmp_path, scheme
):
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("HOME", str(tmp_path))
    with pytest.raises(InputError, match="--instance-credentials"):
        open_store(f"{scheme}://bucket/sweep")
    assert proxy.requests == []


def test_instance_credentials_come_from_the_metadata_service(s3_server, proxy, monkeypatch):
    def answer_request(handler, forward):
        if not handler.path.startswith("/latest/"):
            return forward()
        keys = {"AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY, "Token": ""}
        is_role = handler.path.endswith("/role")
        return (
            200,
            {},
            json.dumps(keys | {"Expiration": "2100-01-01T00:00:00Z"}).encode()
            if is_role
            else b"role",
        )

    proxy.answer_request = answer_request
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.delenv(name)
    store = open_store(s3_server.create_url(), instance_credentials=True)
    assert pickle.loads(pickle.dumps(store)).create_object("log/1", b"1")
    assert any(path.endswith("/role") for _, path in proxy.requests)


@pytest.mark.parametrize(
    "url", ["s3://key:secret@bucket/a", "az://container/a?sig=secret", "ftp://secret"]
)
def test_invalid_url_is_refused_without_repeating_it(proxy, url):
    with pytest.raises(InputError) as caught:
        open_store(url)
    assert "secret" not in str(caught.value)


def test_fork_server_does_not_import_obstore():
    modules = "orbitsplit.experiment.fork_server, orbitsplit.experiment.job.transfer"
    code = f"import sys, {modules}; sys.exit('obstore' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_signal_interrupts_a_request_that_gets_no_answer(s3_server, monkeypatch):
    def send_signal():
        connections.append(listener.accept()[0])
        connections[0].recv(1 << 16)
        os.kill(os.getpid(), signal.SIGUSR1)

    def raise_error(*_):
        raise InterruptedError

    connections, former_handler = [], signal.signal(signal.SIGUSR1, raise_error)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        set_environment(monkeypatch, create_environment(listener.getsockname()[1]))
        store = open_store(s3_server.create_url())
        threading.Thread(target=send_signal, daemon=True).start()
        try:
            with pytest.raises(InterruptedError):
                store.read_object("log/0")
        finally:
            signal.signal(signal.SIGUSR1, former_handler)
        with connections[0], pytest.raises(BlockingIOError):  # The request has not timed out.
            connections[0].recv(1, socket.MSG_DONTWAIT)
