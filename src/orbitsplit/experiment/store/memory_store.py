"""A store in one process's memory, for seeded tests."""

import threading

from orbitsplit.experiment.store.errors import ObjectNotFoundError
from orbitsplit.experiment.store.interface import validate_key, validate_prefix
from orbitsplit.records.permissions import Access


class MemoryStore:
    def __init__(self) -> None:
        self.url = "memory:"
        self.objects: dict[str, bytes] = {}
        self._lock = threading.Lock()

    def create_object(self, key: str, content: bytes, access: Access | None = None) -> bool:
        with self._lock:
            is_new = validate_key(key) not in self.objects
            self.objects.setdefault(key, content)
            return is_new

    def read_object(self, key: str, offset: int = 0, byte_count: int | None = None) -> bytes:
        if (content := self.objects.get(validate_key(key))) is None:
            raise ObjectNotFoundError(f"{self.url} has no object {key}")
        return content[offset : None if byte_count is None else offset + byte_count]

    def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        validate_prefix(prefix)
        with self._lock:
            return [key for key in self.objects if key.startswith(prefix) and key > start_after]

    def delete_object(self, key: str) -> None:
        with self._lock:
            self.objects.pop(validate_key(key), None)

    def is_empty(self) -> bool:
        return not self.objects
