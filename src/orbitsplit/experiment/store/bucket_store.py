"""A store in a bucket of S3, Google Cloud Storage or Azure.

obstore's threads do not survive a fork, so the fork server never imports this module.
"""

import contextlib
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from functools import partial, wraps
from typing import Any, ParamSpec, TypeVar

import obstore
from obstore.exceptions import AlreadyExistsError, BaseError, PreconditionError
from obstore.store import from_url

from orbitsplit.errors import InputError
from orbitsplit.experiment.store.bucket_credentials import require_explicit_credentials
from orbitsplit.experiment.store.concurrency import RequestGroup
from orbitsplit.experiment.store.errors import (
    ObjectNotFoundError,
    StoreDeniedError,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
)
from orbitsplit.experiment.store.interface import (
    HEARTBEAT_PREFIX,
    is_bulk_key,
    validate_key,
    validate_prefix,
)
from orbitsplit.records.permissions import Access

CONTROL_TIMEOUT_S, BULK_TIMEOUT_S = 10.0, 300.0  # of a whole request
RETRY_TIMEOUT_S, MAX_RETRY_COUNT = 5.0, 4  # The caller repeats a call for longer.
MAX_RESET_COUNT = 16  # Each idle connection can have one.
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_ENDPOINT_VARIABLES = (
    *("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT", "GOOGLE_BASE_URL"),
    *("AZURE_STORAGE_ENDPOINT", "AZURE_ENDPOINT"),
)
_STATUS = re.compile(r"status code: (\d{3})[A-Za-z ]*")
_DETAIL = re.compile(r"<(?:Code|Message)>([^<\n]*)")
_ABSENT_BUCKET_CODES = ("NoSuchBucket", "ContainerNotFound")
_FULL_STORE_CODES = ("QuotaExceeded", "StorageFull")
_TRANSIENT_CODES = ("RequestTimeout", "IncompleteBody")  # Their status is 400.
_TRANSIENT_CLIENT_STATUSES = (404, 408, 409, 429, 499)


def _allow_signals(method: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Python runs no signal handler during obstore's calls, so the main thread waits for another."""

    @wraps(method)
    def call_method(*arguments: _Parameters.args, **options: _Parameters.kwargs) -> _Result:
        if threading.current_thread() is not threading.main_thread():
            return method(*arguments, **options)
        results: list[_Result] = []
        with RequestGroup(1) as group:
            group.start_call(lambda: results.append(method(*arguments, **options)))
        return results[0]

    return call_method


class BucketStore:
    def __init__(self, url: str, instance_credentials: bool = False) -> None:
        """It sends no request. The endpoint and the credentials are those of the environment."""
        self.url, self._instance_credentials = url.rstrip("/"), instance_credentials
        if re.search(r"[?#]|://[^/]*@", url):
            raise InputError(
                "a store's URL is SCHEME://BUCKET/PREFIX, without credentials or a query"
            )
        if not instance_credentials:
            require_explicit_credentials(url.partition(":")[0])
        # Each client has its own connections, so that no upload delays a heartbeat.
        self._heartbeat_client, self._control_client, self._bulk_client = map(
            self._create_client, (CONTROL_TIMEOUT_S, CONTROL_TIMEOUT_S, BULK_TIMEOUT_S)
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return BucketStore, (self.url, self._instance_credentials)

    @_allow_signals
    def create_object(self, key: str, content: bytes, access: Access | None = None) -> bool:
        client = self._select_client(validate_key(key))
        with self._translate_errors():
            return _repeat_after_reset(partial(_put_object, client, key, content))

    @_allow_signals
    def read_object(self, key: str, offset: int = 0, byte_count: int | None = None) -> bytes:
        client = self._select_client(validate_key(key))
        options: Any = {"range": {"offset": offset}} if offset else {}
        if byte_count is not None:
            options = {"range": (offset, offset + max(byte_count, 1))}
        with self._translate_errors(key):
            try:
                return bytes(obstore.get(client, key, options=options).bytes())[:byte_count]
            except BaseError as error:
                if _parse_status(str(error)) == 416:  # The object ends before `offset`.
                    return b""
                raise

    @_allow_signals
    def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        is_heartbeat = validate_prefix(prefix).startswith(HEARTBEAT_PREFIX)
        client = self._heartbeat_client if is_heartbeat else self._control_client
        with self._translate_errors():
            entries = obstore.list(client, prefix, offset=start_after or None).collect()
        return [entry["path"] for entry in entries]

    @_allow_signals
    def delete_object(self, key: str) -> None:
        client = self._select_client(validate_key(key))
        with contextlib.suppress(ObjectNotFoundError), self._translate_errors(key):
            _repeat_after_reset(partial(obstore.delete, client, key))

    @_allow_signals
    def is_empty(self) -> bool:
        """A provider's console creates a folder as an empty object with the prefix's name."""
        with self._translate_errors():
            entries = next(iter(obstore.list(self._control_client, chunk_size=2)), [])
        return not any(entry["path"] for entry in entries)

    def _create_client(self, timeout_s: float) -> Any:
        endpoints = (os.environ.get(name, "") for name in _ENDPOINT_VARIABLES)
        try:
            return from_url(
                self.url,
                client_options={
                    "timeout": timedelta(seconds=timeout_s),
                    "allow_http": any(endpoint.startswith("http://") for endpoint in endpoints),
                },
                retry_config={
                    "max_retries": MAX_RETRY_COUNT,
                    "retry_timeout": timedelta(seconds=RETRY_TIMEOUT_S),
                },
            )
        except (BaseError, ValueError) as error:
            raise InputError(f"{self.url}: {_describe_error(str(error))}") from None

    def _select_client(self, key: str) -> Any:
        if key.startswith(HEARTBEAT_PREFIX):
            return self._heartbeat_client
        return self._bulk_client if is_bulk_key(key) else self._control_client

    @contextlib.contextmanager
    def _translate_errors(self, optional_key: str = "") -> Iterator[None]:
        """The original error is dropped, because its text can have a token."""
        try:
            yield
        except (BaseError, OSError) as error:
            text = str(error)
            is_absent = isinstance(error, FileNotFoundError)
            if is_absent and optional_key and not _has_code(text, _ABSENT_BUCKET_CODES):
                raise ObjectNotFoundError(f"{self.url} has no object {optional_key}") from None
            raise _classify_error(text)(f"{self.url}: {_describe_error(text)}") from None


def _repeat_after_reset(send_request: Callable[[], _Result]) -> _Result:
    """obstore repeats only a read after a reset. MinIO resets each connection whose write it refuses."""
    deadline_s = time.monotonic() + RETRY_TIMEOUT_S
    for _ in range(MAX_RESET_COUNT):
        try:
            return send_request()
        except BaseError as error:
            if _parse_status(str(error)) or time.monotonic() > deadline_s:
                raise
    return send_request()


def _put_object(client: Any, key: str, content: bytes) -> bool:
    try:
        obstore.put(client, key, content, mode="create", use_multipart=False)
    except (AlreadyExistsError, PreconditionError) as error:
        if _parse_status(str(error)) == 409:  # S3 has another write, which may still fail.
            obstore.head(client, key)
        return False
    return True


def _parse_status(text: str) -> int:
    return int(match[1]) if (match := _STATUS.search(text)) else 0


def _has_code(text: str, codes: tuple[str, ...]) -> bool:
    return any(f"{code}</Code>" in text for code in codes)


def _classify_error(text: str) -> type[StoreError]:
    if (status := _parse_status(text)) == 507 or _has_code(text, _FULL_STORE_CODES):
        return StoreFullError
    is_refused = status // 100 == 4 and status not in _TRANSIENT_CLIENT_STATUSES
    if _has_code(text, _ABSENT_BUCKET_CODES) or "incorrectly configured region" in text:
        return StoreDeniedError
    return (
        StoreDeniedError
        if is_refused and not _has_code(text, _TRANSIENT_CODES)
        else StoreUnavailableError
    )


def _describe_error(text: str) -> str:
    """Omit what can have a credential: a URL's query, and a reply except its code and message."""
    if match := _STATUS.search(text):
        details = dict.fromkeys(_DETAIL.findall(text))
        return ": ".join([match[0].replace("status code:", "HTTP status").strip(), *details])
    return re.sub(r"\?\S*", "", text.partition("\n")[0])
