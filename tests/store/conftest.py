import pytest
from tests.store.jobs import create_sources

from orbitsplit.experiment.store import DirectoryStore, MemoryStore


@pytest.fixture(params=["memory", "directory"])
def store(request, tmp_path):
    if request.param == "memory":
        return MemoryStore()
    (store := DirectoryStore(tmp_path / "store")).create_root()
    return store


@pytest.fixture(scope="session")
def sources(tmp_path_factory):
    create_sources(parent := tmp_path_factory.mktemp("sources"))
    return parent
