"""Converts the values on the nodes' disks whose encoding an earlier release's merge fixed.

Those are the strategy's state, the open round's sum, and the relays' payloads and algorithm states.
Each disk changes in one commit, and a value that has the current encoding stays, so a conversion can
be repeated.
"""

import contextlib
from collections.abc import Callable

import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from orbitsplit.backends.node_disk import NodeDisk, read_snapshot
from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.errors import JobError
from orbitsplit.learning.layout import Tensors, parse_tensors
from orbitsplit.learning.merge.checksums import compute_checksums
from orbitsplit.learning.plugins.instances import PluginError
from orbitsplit.protocol.access.contribution import (
    RELAY_STATE_KEY,
    Contribution,
    encode_contribution,
    read_contribution,
)
from orbitsplit.protocol.consensus.record import (
    RECORD_KEY,
    Record,
    compute_digest,
    decode_manifest,
    decode_outcomes,
    encode,
    prefix_digest,
    strip_digest,
)
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.stored import Reader, format_blob_key, read_blob, read_record
from orbitsplit.records import layout
from orbitsplit.records.checksums import write_record
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.files import write_atomically
from orbitsplit.records.format_history import EarlierRelease
from orbitsplit.records.run import Run
from orbitsplit.simulation.cold_start import find_highest_record
from orbitsplit.simulation.world import World
from orbitsplit.verify.earlier_merge import build_earlier_merger

Stores = dict[str, bytes | None]  # None deletes the key.


def convert_disks(world: World, run: Run) -> int:
    """Return the number of the version whose round is open."""
    disks = list_satellite_disks(run.path)
    if (write := find_highest_record(disks)) is None:
        raise JobError(
            f"no disk in {layout.NODE_DIRECTORY}/ holds a record, and a job of format "
            f"{run.format_history.last_format} continues only from its disks"
        )
    if release := _get_unconverted_release(run):
        _convert_encodings(world, run, write, _Converter(world, release, write, disks, run))
    return write.record.round.versions[-1].number + 1


def _get_unconverted_release(run: Run) -> EarlierRelease | None:
    """Format 5 has the current encodings."""
    return run.earlier_release if run.format_history.last_format < 5 else None


def _convert_encodings(world: World, run: Run, write: Write, converter: "_Converter") -> None:
    if obstacle := converter.describe_inexact_round():
        raise JobError(f"the job {obstacle}")
    open_sum = np.frombuffer(write.blobs.get(write.record.round.open_sum_digest, b""), np.int64)
    if len(open_sum) not in (0, world.learner.merger.word_count):  # `verify` audits the original.
        content = safetensors.numpy.save({"sum": open_sum})
        write_record(run.path, layout.MIGRATED_SUM_FILE, content)
    for directory in sorted(run.path.glob(f"{layout.NODE_DIRECTORY}/*/")):
        with open_disk(directory) as reader:
            stores = converter.convert_values(reader.read)
        if stores:
            disk = NodeDisk(directory)
            disk.commit(stores, needs_sync=True)
            disk.release_descriptors()
    for path in sorted(run.path.glob(f"{layout.SNAPSHOT_DIRECTORY}/*/[0-9]*")):
        values = read_snapshot(path)
        if stores := converter.convert_values(values.get):
            values = {key: value for key, value in (values | stores).items() if value is not None}
            write_atomically(path, encode_disk(values), sync=True)


def find_migration_obstacle(world: World, run: Run) -> str:
    """Return why the job's disks cannot be converted, as a sentence without its subject, or no text."""
    if not ((release := _get_unconverted_release(run)) and world.learner.merger.large_buffers):
        return ""
    disks = list_satellite_disks(layout.find_record_root(run.path, layout.NODE_DIRECTORY))
    if not (write := find_highest_record(disks)):
        return ""
    return _Converter(world, release, write, disks, run).describe_inexact_round()


class _Converter:
    def __init__(
        self, world: World, release: EarlierRelease, highest: Write, disks: list[Reader], run: Run
    ) -> None:
        learner = world.learner
        self._earlier = build_earlier_merger(
            release,
            world.scenario,
            learner.initial_version,
            world.relays.count,
            learner.version_format,
        )
        self._current, self._disks = learner.merger, disks
        self._highest, self._run = highest, run
        self._payload_directory = run.path / layout.PAYLOAD_DIGEST_DIRECTORY
        outcomes = decode_outcomes(highest.record.round.outcomes)
        self._decided_bases = {outcome.relay: outcome.base_version for outcome in outcomes}
        self._converted_blobs: dict[tuple[bytes, int], bytes] = {}  # by digest and version

    def describe_inexact_round(self) -> str:
        """An acknowledged contribution can be neither refused nor trained again."""
        state = self._highest.record.round
        words = np.frombuffer(self._highest.blobs.get(state.open_sum_digest, b""), np.int64)
        if len(words) in (0, self._current.word_count):
            return ""
        entries = decode_manifest(state.open_manifest)
        name = self._earlier.find_inexact_buffer(
            words / min(entry.weight for entry in entries),
            self._current,
            [self._load_version(number) for number in {entry.base_version for entry in entries}],
            self._load_version(state.versions[-1].number),
        )
        if name is None:
            return ""
        return (
            f"has an acknowledged contribution that first sets the buffer {name}, as a float32 "
            "difference from a huge initial value, from which the new value cannot be recovered"
        )

    def convert_values(self, read: Reader) -> Stores:
        """Return the changes of one disk."""
        stores = self._convert_record(read)
        state = strip_digest(read(RELAY_STATE_KEY)) or b""
        if (converted_state := self._convert_relay_state(state)) != state:
            stores[RELAY_STATE_KEY] = prefix_digest(converted_state)
        contribution, payload = read_contribution(read)
        if contribution and self._is_inexact(contribution, payload):
            # As after a crash before its store, the relay logs it as lost, and trains again.
            stores |= dict.fromkeys(encode_contribution(contribution, payload))
        elif contribution:
            converted, payload = self._convert_payload(contribution, payload)
            converted = replace(
                converted, relay_state=self._convert_relay_state(converted.relay_state)
            )
            if converted != contribution:
                stores |= encode_contribution(converted, payload)
        return stores

    def _convert_relay_state(self, state: bytes) -> bytes:
        """Before format 4, an algorithm also saw the further names of a tied parameter."""
        earlier, current = self._earlier.algorithm, self._current.algorithm
        if not (earlier and current) or len(state) in (
            0,
            4 * current.relay_state_layout.value_count,
        ):
            return state
        return current.relay_state_layout.flatten_tensors(earlier.read_relay_state(state)).tobytes()

    def _convert_record(self, read: Reader) -> Stores:
        """The record keeps its position, so the cold start chooses the same one after a kill."""
        record = read_record(read)
        if record is None or not record.round.versions:
            return {}
        stores: Stores = {}

        def replace_blob(digest: bytes, convert: Callable[[bytes, Record], bytes]) -> bytes:
            key = digest, record.round.versions[-1].number
            if digest and key not in self._converted_blobs:
                copies = (read_blob(disk, digest) for disk in (read, *self._disks))
                if original := next(filter(None, copies), None):
                    self._converted_blobs[key] = convert(original, record)
            blob = self._converted_blobs.get(key)
            if blob is None or (new_digest := compute_digest(blob)) == digest:
                return digest
            stores.update({format_blob_key(digest): None, format_blob_key(new_digest): blob})
            return new_digest

        state = replace(
            record.round,
            state_digest=replace_blob(record.round.state_digest, self._convert_state),
            open_sum_digest=replace_blob(record.round.open_sum_digest, self._convert_sum),
        )
        if stores:
            stores[RECORD_KEY] = prefix_digest(encode(replace(record, round=state)))
        return stores

    def _load_version(self, number: int) -> Tensors:
        """`versions/` may lack the last ones. A deposed aggregator's later number gives the latest."""
        infos = self._highest.record.round.versions
        for info in infos:
            if info.number == min(number, infos[-1].number):
                return parse_tensors(self._highest.blobs[info.digest])
        return self._run.load_version(number)

    def _convert_state(self, blob: bytes, record: Record) -> bytes:
        version = record.round.versions[-1].number
        return self._earlier.convert_state(blob, self._current, version, self._load_version)

    def _convert_sum(self, blob: bytes, record: Record) -> bytes:
        words = np.frombuffer(blob, np.int64)
        if len(words) == self._current.word_count:
            return blob
        parent = self._load_version(record.round.versions[-1].number)
        weight = sum(entry.weight for entry in decode_manifest(record.round.open_manifest))
        return self._earlier.convert_words(words, self._current, parent, weight).tobytes()

    def _convert_payload(
        self, contribution: Contribution, payload: bytes
    ) -> tuple[Contribution, bytes]:
        """A payload that has an outcome keeps its digest, under which its relay asks for that."""
        if self._has_current_encoding(contribution, payload):
            return contribution, payload
        header, current = contribution.header, self._current
        if self._payload_directory.exists():  # The job could not decode it for `record.payloads`.
            path = self._payload_directory / f"{header.payload_digest.hex()}.safetensors"
            write_atomically(path, self._earlier.format_payload(payload), sync=True)
        if self._has_outcome(contribution):
            return contribution, payload
        words, base = (
            self._earlier.codec.decode_values(payload),
            self._load_version(header.base_version),
        )
        words = self._earlier.convert_words(words, current, base, weight=1)
        payload = current.codec.encode_values(words.astype(np.int32))
        contribution = replace(
            contribution,
            header=replace(header, payload_digest=compute_digest(payload), byte_count=len(payload)),
            checksums=compute_checksums(current.codec.decode_values(payload)),
        )
        return contribution, payload

    def _has_outcome(self, contribution: Contribution) -> bool:
        header = contribution.header
        return header.base_version <= self._decided_bases.get(header.relay, -1)

    def _is_inexact(self, contribution: Contribution, payload: bytes) -> bool:
        if self._has_outcome(contribution) or self._has_current_encoding(contribution, payload):
            return False
        words = self._earlier.codec.decode_values(payload)
        base = self._load_version(contribution.header.base_version)
        return bool(self._earlier.find_inexact_buffer(words, self._current, [base], base))

    def _has_current_encoding(self, contribution: Contribution, payload: bytes) -> bool:
        with contextlib.suppress(PluginError, ValueError):
            if self._current.check_payload(payload) is None:
                words = self._current.codec.decode_values(payload)
                return compute_checksums(words) == contribution.checksums
        return False
