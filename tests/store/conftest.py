import fcntl
import os

import pytest
from benchmarks.campaigns.s3_server import S3Server, create_environment, has_only_loopback
from tests.store.jobs import create_sources
from tests.store.servers import set_environment, skip_without_bucket_tools

from orbitsplit.backends.remote import wire
from orbitsplit.experiment.store import DirectoryStore, MemoryStore, open_store
from orbitsplit.experiment.store.http_server import StoreServer


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    skip_without_bucket_tools()
    if not has_only_loopback():
        pytest.skip("test_namespace.py runs this in a network namespace")
    yield (server := S3Server(tmp_path_factory.mktemp("s3")))
    server.close()


@pytest.fixture(params=["memory", "directory", "http", "bucket"])
def store(request, tmp_path, monkeypatch):
    if request.param == "memory":
        return MemoryStore()
    if request.param == "bucket":
        server = request.getfixturevalue("s3_server")
        set_environment(monkeypatch, create_environment(server.port))
        return open_store(server.create_url())
    (store := DirectoryStore(tmp_path / "store")).create_root()
    if request.param == "directory":
        return store
    server = StoreServer(store.directory, "127.0.0.1", wire.Credentials(os.urandom(32)), 1)
    request.addfinalizer(server.close)
    return server.client


@pytest.fixture(scope="session")
def sources(tmp_path_factory):
    """The processes of pytest-xdist share one copy, which no test changes."""
    root = tmp_path_factory.getbasetemp()
    root = root.parent if "PYTEST_XDIST_WORKER" in os.environ else root
    with (root / "store-sources.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (root / "store-sources/finished/verdict.json").exists():
            create_sources(root / "store-sources")
    return root / "store-sources"
