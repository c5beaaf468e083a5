import pytest

from orbitsplit.experiment.store import DirectoryStore, MemoryStore


@pytest.fixture(params=["memory", "directory"])
def store(request, tmp_path):
    if request.param == "memory":
        return MemoryStore()
    (store := DirectoryStore(tmp_path / "store")).create_root()
    return store
