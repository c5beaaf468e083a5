"""Stores of immutable objects, and directories that are saved in them as packs and manifests."""

from orbitsplit.experiment.store.directory_store import DirectoryStore
from orbitsplit.experiment.store.download import download_directory
from orbitsplit.experiment.store.errors import (
    DamagedObjectError,
    ObjectNotFoundError,
    StoreDeniedError,
    StoreError,
    StoreFullError,
    StoreRefusedError,
    StoreUnavailableError,
)
from orbitsplit.experiment.store.interface import HEARTBEAT_PREFIX, PRIVATE_PREFIX, Store
from orbitsplit.experiment.store.locations import (
    is_prepared,
    open_store,
    prepare_store,
    require_trusted_directory,
)
from orbitsplit.experiment.store.manifest import Manifest, read_manifest
from orbitsplit.experiment.store.memory_store import MemoryStore
from orbitsplit.experiment.store.upload import upload_directory

__all__ = [
    "HEARTBEAT_PREFIX",
    "PRIVATE_PREFIX",
    "DamagedObjectError",
    "DirectoryStore",
    "Manifest",
    "MemoryStore",
    "ObjectNotFoundError",
    "Store",
    "StoreDeniedError",
    "StoreError",
    "StoreFullError",
    "StoreRefusedError",
    "StoreUnavailableError",
    "download_directory",
    "is_prepared",
    "open_store",
    "prepare_store",
    "read_manifest",
    "require_trusted_directory",
    "upload_directory",
]
