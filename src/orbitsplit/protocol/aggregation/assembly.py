"""The uploads that have reached the aggregator in part, through any number of gateways."""

from dataclasses import dataclass, field

from orbitsplit.protocol.access.parts import Parts
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import (
    DIGEST_PREFIX_BYTE_COUNT,
    ContributionHeader,
    MissingBytes,
    UploadPart,
)
from orbitsplit.protocol.observations import UploadAdvanced


@dataclass
class Assembly:
    header: ContributionHeader
    parts: Parts = field(default_factory=Parts)
    holders: set[int] = field(default_factory=set)  # they keep their parts until the outcome


class UploadAssembler:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._assemblies: dict[int, Assembly] = {}  # by relay

    def add_part(self, gateway: int, part: UploadPart) -> bytes | None:
        """Return the payload if `part` completes it. If its digest differs, drop all its parts."""
        header = part.header
        check_invariant(
            part.offset + len(part.data) <= header.byte_count, "a part ends after its upload"
        )
        assembly = self._assemblies[header.relay] = self._get_assembly(header)
        assembly.holders.add(gateway)
        if len(part.data) == header.byte_count:
            assembly.parts = Parts()
        assembly.parts.add_part(part.offset, part.data)
        payload = assembly.parts.get_prefix()
        if len(payload) < header.byte_count:
            now_us, byte_count = self._context.now_us, assembly.parts.count_bytes()
            self._context.emit_observation(
                UploadAdvanced(now_us, header.relay, header.base_version, byte_count)
            )
            return None
        if len(part.data) < header.byte_count:
            self._context.count_branch("upload_assembled_from_parts")
        if compute_digest(payload) != header.payload_digest:
            assembly.parts = Parts()
            return None
        return payload

    def list_parts(self, max_byte_count: int) -> list[UploadPart]:
        """Return what has arrived of the incomplete uploads."""
        return [
            UploadPart(item.header, *part)
            for item in self._assemblies.values()
            if item.parts.count_bytes() < item.header.byte_count
            for part in item.parts.iterate_parts(0, item.header.byte_count, max_byte_count)
        ]

    def lacks_bytes(self, part: UploadPart) -> bool:
        parts = self._get_assembly(part.header).parts
        start, end = parts.find_missing(part.offset, part.offset + len(part.data))
        return start < end

    def add_holder(self, header: ContributionHeader, satellite: int) -> None:
        self._get_assembly(header).holders.add(satellite)

    def find_missing(self, header: ContributionHeader) -> MissingBytes:
        start, end = self._get_assembly(header).parts.find_missing(0, header.byte_count)
        digest_prefix = header.payload_digest[:DIGEST_PREFIX_BYTE_COUNT]
        return MissingBytes(header.relay, digest_prefix, start, end)

    def remove_upload(self, header: ContributionHeader) -> set[int]:
        """Return the holders of its parts."""
        assembly = self._get_assembly(header)
        if self._assemblies.get(header.relay) is assembly:
            del self._assemblies[header.relay]
        return assembly.holders

    def _get_assembly(self, header: ContributionHeader) -> Assembly:
        assembly = self._assemblies.get(header.relay)
        return assembly if assembly and assembly.header == header else Assembly(header)
