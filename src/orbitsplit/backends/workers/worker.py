"""A worker: it computes the rounds that the dispatcher sends, one after another."""

import socket

import msgspec

from orbitsplit.backends.blob_connection import get_local_connection_type
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.frames import RoundResult, decode_request, join_results
from orbitsplit.backends.workers.halves import JoinedHalves, LearnerSource, SplitHalves
from orbitsplit.backends.workers.priority import lower_priority
from orbitsplit.backends.workers.versions import BaseVersionCache
from orbitsplit.errors import JobError, describe_failure, is_caused_by_full_disk
from orbitsplit.learning.memory import MIN_LARGE_VERSION_BYTE_COUNT, use_huge_pages
from orbitsplit.records.packing import pack_value
from orbitsplit.records.shared_blobs import MIN_SHARED_BYTE_COUNT, retain_blob

CACHE_BYTE_COUNT = 6 << 20  # The dispatcher keeps a cache of this size for each worker.


def run_worker(
    get_learner: LearnerSource,
    is_split: bool,
    shares_blobs: bool,
    idle_core: int | None,
    stream: socket.socket,
) -> None:
    """Return when the dispatcher closes `stream`."""
    lower_priority(idle_core)
    versions, poller = BaseVersionCache(CACHE_BYTE_COUNT), Poller(shares_blobs)
    halves = SplitHalves(get_learner, poller) if is_split else JoinedHalves(get_learner)

    def handle_request(header: memoryview, version_file: memoryview) -> None:
        request = decode_request(header)
        file = versions.add_file(request.version_digest, retain_blob(version_file))
        if version_file and not request.has_version(file):
            raise JobError(request.reject_version().failure)  # A new worker gets the file again.
        if len(file) >= MIN_LARGE_VERSION_BYTE_COUNT:
            use_huge_pages()
        try:
            result, payloads = join_results(
                [
                    _pack_result(*halves.compute_request(*member))
                    for member in request.split_members(file)
                ]
            )
        except (Exception, SystemExit) as error:
            result, payloads = (
                RoundResult(
                    request.key,
                    failure=describe_failure(error),
                    is_disk_full=is_caused_by_full_disk(error),
                ),
                [b""],
            )
        connection.send_frame(result, payloads)
        connection.flush_backlog()

    connection = get_local_connection_type(poller)(stream, poller, handle_request)
    while not connection.is_closed:
        poller.dispatch_events(None)


def _pack_result(result: RoundResult, payload: bytes) -> tuple[RoundResult, bytes]:
    """Pack a payload while it is in the cache. A large one is shared instead, and never copied."""
    if len(payload) >= MIN_SHARED_BYTE_COUNT:
        return result, payload
    value = pack_value(payload)
    return msgspec.structs.replace(result, packing=(value.checksum, len(value))), value.packed
