"""The bundles that a carrier stores, in memory and on its disk, and the space that it has booked.

A bundle leaves the buffer when the next carrier has stored it, or when a status shows that the core
has no use for it. A full buffer evicts only bundles that its carrier has submitted to the core.
"""

import msgspec
from msgspec.structs import replace

from orbitsplit.protocol.consensus.record import encode
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.partial_sums import iterate_sums
from orbitsplit.protocol.custody.status import StatusReader
from orbitsplit.protocol.messages import Bundle, BundleKey
from orbitsplit.units import NEVER_US

BUNDLE_KEY_PREFIX = "bundle/"
_decode_bundle = msgspec.msgpack.Decoder(Bundle).decode


class _BundlePrefix(msgspec.Struct, array_like=True):
    header: msgspec.Raw
    offset: int
    data: memoryview


_decode_prefix = msgspec.msgpack.Decoder(_BundlePrefix).decode


def count_bundle_bytes(value: bytes) -> int:
    """Return the size of the data of a bundle as the disk holds it, without a copy."""
    return len(_decode_prefix(value).data)


class Buffer:
    def __init__(self, context: NodeContext) -> None:
        environment = context.environment
        self._context = context
        is_satellite = environment.node_table.is_satellite(context.node)
        self._limit = environment.scenario.constellation.buffer_bytes if is_satellite else NEVER_US
        self.bundles: dict[BundleKey, Bundle] = {}  # in order of arrival
        self.byte_count = 0  # of their data
        self._bookings: dict[int, tuple[int, int]] = {}  # by relay: the bytes, and their expiry
        self._reader: StatusReader | None = None
        self._summable_keys: set[BundleKey] = set()  # that it has had, until a status decides them
        self._eviction_times_us: dict[BundleKey, int] = {}  # of the submitted bundles
        for key in sorted(context.device.list_keys()) if context.now_us else ():
            if not key.startswith(BUNDLE_KEY_PREFIX):
                continue
            if value := context.read(key):
                self._insert_bundle(_decode_bundle(value))
            else:
                context.delete_value(key)

    def count_booked_bytes(self, excluded_relay: int = -1) -> int:
        now_us, bookings = self._context.now_us, self._bookings
        self._bookings = {relay: item for relay, item in bookings.items() if now_us < item[1]}
        return sum(item[0] for relay, item in self._bookings.items() if relay != excluded_relay)

    def has_space(self, relay: int, byte_count: int) -> bool:
        """Return whether `byte_count` more bytes of `relay` fit beside the others' bookings."""
        return self.byte_count + self.count_booked_bytes(relay) + byte_count <= self._limit

    def book_space(self, relay: int, byte_count: int, until_us: int) -> None:
        self._bookings[relay] = (byte_count, until_us)

    def add_bundle(self, bundle: Bundle) -> bool:
        """Store `bundle`, unless it is here or decided. Return False if there is no space for it."""
        relay = bundle.header.relay
        if booking := self._bookings.get(relay):
            self._bookings[relay] = (max(booking[0] - len(bundle.data), 0), booking[1])
        if not self._is_needed(bundle) or bundle.get_key() in self.bundles:
            self._context.count_branch("duplicate_bundle_dropped")
            return True
        if not self.make_space(relay, len(bundle.data)):
            self._context.count_branch("bundle_without_space")
            return False
        if bundle.is_summable and bundle.get_key() in self._summable_keys:  # a link's duplicate
            bundle = replace(bundle, is_summable=False)
        self._store_bundle(bundle)
        return True

    def make_space(self, relay: int, byte_count: int) -> bool:
        """Return `has_space`, after any partial sums and evictions that it needs."""
        if not self.has_space(relay, byte_count):
            self.sum_bundles()
        for key, eviction_us in list(self._eviction_times_us.items()):
            if eviction_us <= self._context.now_us and not self.has_space(relay, byte_count):
                self._context.count_branch("submitted_bundle_evicted")
                self.remove_bundle(key)
        return self.has_space(relay, byte_count)

    def allow_eviction(self, key: BundleKey, eviction_us: int) -> None:
        """From `eviction_us` on, the core has the bundle of `key`, which is only a spare copy."""
        self._eviction_times_us.setdefault(key, eviction_us)

    def sum_bundles(self) -> None:
        """Replace summable bundles by their sums, in one transaction."""
        if summable := [bundle for bundle in self.bundles.values() if bundle.is_summable]:
            for keys, bundles in iterate_sums(self._context.environment, summable):
                self._context.count_branch("partial_sum_created")
                for key in keys:
                    self.remove_bundle(key)
                for bundle in bundles:
                    self._store_bundle(bundle)

    def record_copy(self, bundle: Bundle) -> None:
        """Note that `bundle` has been sent. Without a receipt, it may still have arrived."""
        if bundle.is_summable:
            self.bundles[bundle.get_key()] = replace(bundle, is_summable=False)

    def _store_bundle(self, bundle: Bundle) -> None:
        """A restarted carrier cannot know which bundles it has sent, so none is summable."""
        self._insert_bundle(bundle)
        if bundle.is_summable:
            self._summable_keys.add(bundle.get_key())
        self._context.store_value(
            _format_key(bundle.get_key()), encode(replace(bundle, visited=(), is_summable=False))
        )

    def remove_bundle(self, key: BundleKey) -> None:
        if bundle := self.bundles.pop(key, None):
            self.byte_count -= len(bundle.data)
            self._eviction_times_us.pop(key, None)
            self._context.delete_value(_format_key(key))

    def apply_status(self, reader: StatusReader) -> None:
        self._reader = reader
        self._summable_keys = {
            key for key in self._summable_keys if reader.get_closed_base(key[0]) < key[1]
        }
        for key, bundle in list(self.bundles.items()):
            if not self._is_needed(bundle):
                self.remove_bundle(key)

    def _insert_bundle(self, bundle: Bundle) -> None:
        self.bundles[bundle.get_key()] = bundle
        self.byte_count += len(bundle.data)

    def _is_needed(self, bundle: Bundle) -> bool:
        """Return False if the status has an outcome for the bundle, or its relay has moved on."""
        reader = self._reader
        return reader is None or not any(
            reader.find_outcome(header)
            or (
                reader.get_recorded_base(header.relay) > header.base_version and not bundle.is_query
            )
            for header in bundle.header.list_entries()
        )


def _format_key(key: BundleKey) -> str:
    relay, base_version, digest_prefix, offset, byte_count = key
    return f"{BUNDLE_KEY_PREFIX}{relay}.{base_version}.{digest_prefix.hex()}.{offset}.{byte_count}"
