"""The aggregator's working copy of the round: exactly-once merging and the commit.

A relay has one contribution outstanding, and its base versions never fall. So one outcome per
relay decides every request: an equal base repeats it, and a lower base is never merged. Only a
refusal for a defect leaves its base open for a further attempt, so at most one is merged.

No payload gets two different outcomes. A header's defect is its reason in every state. Any other
outcome of a lower base follows from the manifests (`archive/outcome_lookup.py`), and stays true,
except that superseded work becomes stale later. So the record also keeps each such outcome.
"""

import numpy as np
from numpy.typing import NDArray

from orbitsplit.fleet.relays import Relays
from orbitsplit.learning.layout import Buffer, view_bytes
from orbitsplit.learning.merge.merger import Merger, Origin
from orbitsplit.protocol.aggregation.reservations import Reservations
from orbitsplit.protocol.consensus.record import (
    ManifestEntry,
    Outcome,
    RoundState,
    VersionInfo,
    collect_payloads,
    compute_digest,
    decode_manifest,
    decode_outcomes,
    encode,
    find_merged_outcome,
)
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import BootQuery, BootReply, ContributionHeader, Submission
from orbitsplit.records.events import DEFECTS
from orbitsplit.records.member_values import map_members
from orbitsplit.records.shared_blobs import create_blob

SUPERSEDED = "superseded"
STALE = "stale"
DUPLICATE = "duplicate"
SUMMED = "summed"  # not an outcome: the aggregator has merged or discarded a carrier's partial sum
UNKNOWN = "unknown"  # not an outcome: the aggregator has not received the payload


def create_first_round(version_file: bytes, state: bytes) -> tuple[RoundState, dict[bytes, bytes]]:
    """Return the round that holds version 0, with its blobs."""
    empty = map_members(lambda _: encode([]), version_file)  # In a cohort, no digest is plain.
    info = VersionInfo(0, compute_digest(version_file), b"", compute_digest(empty), 0)
    blobs = {compute_digest(blob): blob for blob in (version_file, state, empty)}
    return RoundState((info,), compute_digest(state), b"", b"", empty, empty), blobs


def get_closed_base(recorded: Outcome | None) -> int:
    """Return the highest base from which no further payload is merged, given a relay's last outcome."""
    return recorded.base_version - (recorded.reason in DEFECTS) if recorded else -1


def find_outcome(recorded: Outcome | None, header: ContributionHeader) -> Outcome | None:
    """Return what its relay's last outcome implies for `header`, or None if that has a later base."""
    if recorded is None or header.base_version > recorded.base_version:
        reason = UNKNOWN
    elif recorded.get_key() == header.get_key():
        return recorded
    elif header.defect:
        reason = header.defect
    elif header.base_version < recorded.base_version:
        return None
    elif header.base_version > get_closed_base(recorded):
        reason = UNKNOWN
    else:  # Staleness is the reason that is found again once a later base has replaced this one.
        reason = STALE if recorded.reason == STALE else DUPLICATE
    return Outcome(*header.get_key(), None, reason)


def _restore_sum(blob: bytes) -> NDArray[np.int64]:
    return np.frombuffer(blob, np.int64).copy()


class Ledger:
    def __init__(
        self,
        state: RoundState,
        blobs: dict[bytes, bytes],
        merger: Merger,
        max_staleness: int,
        relays: Relays,
    ) -> None:
        self._merger = merger
        self._relays = relays
        self._max_staleness = max_staleness
        self._blobs = {digest: create_blob(blob) for digest, blob in blobs.items()}
        self.versions = list(state.versions)
        self._state_digest = state.state_digest
        self._merged_sum_digest = state.merged_sum_digest
        self._sum_digest: bytes | None = state.open_sum_digest  # None: the sum has changed
        self._sum = merger.create_sum()
        if state.open_sum_digest:
            self._sum = map_members(_restore_sum, blobs[state.open_sum_digest])
        self.manifest = decode_manifest(state.open_manifest)
        check_invariant(
            bool(self.manifest) == bool(state.open_sum_digest),
            "the open round has a manifest without a sum, or a sum without a manifest",
        )
        self._open_payload_blobs = state.open_payload_blobs
        self._merged_payload_blobs = state.merged_payload_blobs
        self._new_payloads: dict[bytes, bytes] = {}  # by digest; in no blob yet
        outcomes = decode_outcomes(state.outcomes)
        self._outcomes = {item.relay: item for item in outcomes if item.reason != SUPERSEDED}
        self.superseded = {item.get_key(): item for item in outcomes if item.reason == SUPERSEDED}
        self.reservations = Reservations(state.reservations)

    def get_latest(self) -> VersionInfo:
        return self.versions[-1]

    def count_training_relays(self) -> int:
        """Return the number of relays whose latest contribution is in the latest version."""
        number = self.get_latest().number
        return sum(outcome.version == number for outcome in self._outcomes.values())

    def list_current_relays(self) -> set[int]:
        """Return the relays that have an outcome for the latest version as their base."""
        number = self.get_latest().number
        return {item.relay for item in self._outcomes.values() if item.base_version == number}

    def get_last_outcome(self, relay: int) -> Outcome | None:
        return self._outcomes.get(relay)

    def get_recorded_base(self, relay: int) -> int:
        recorded = self._outcomes.get(relay)
        return recorded.base_version if recorded else -1

    def needs_payload(self, header: ContributionHeader) -> bool:
        """Return whether only its payload can decide the contribution or the sum of `header`."""
        entries = header.list_entries()
        return (
            len({entry.relay for entry in entries}) == len(entries)
            and header.base_version <= self.get_latest().number
            and all(map(self._is_undecided, entries))
            and self._find_header_refusal(header) is None
        )

    def _is_undecided(self, header: ContributionHeader) -> bool:
        outcome = self.get_outcome(header)
        return outcome is not None and outcome.reason == UNKNOWN

    def apply_submission(self, submission: Submission) -> bool:
        """Merge or refuse a new contribution. Return whether the round's state changed.

        Its base version must not be after the latest one, and its payload must be its header's.
        """
        header, payload = submission.header, submission.payload
        if header.entries:
            return payload is not None and self._apply_partial_sum(header, payload)
        if not self._is_undecided(header):
            return False
        check_invariant(
            header.base_version <= self.get_latest().number,
            "a contribution's base is after the latest version",
        )
        reason, weight = self._find_header_refusal(header), 0
        if reason is None:
            if payload is None:
                return False
            weight = self._compute_weight(header)
            merger = self._merger.get_phase(header.base_version)
            reason = "zero_weight" if weight <= 0 else merger.check_payload(payload)
            if reason is None:
                self._merger.add_payload(self._sum, payload, weight)
                if merger.keeps_payloads:
                    self._new_payloads[header.payload_digest] = map_members(bytes, payload)
        self._record_outcome(header, weight, reason)
        return True

    def _apply_partial_sum(self, header: ContributionHeader, partial_sum: bytes) -> bool:
        """Merge all entries if they are undecided, fresh and equally weighted, and else none."""
        if not self.needs_payload(header):
            return False
        weight, *others = set(map(self._compute_weight, header.list_entries()))
        if others or weight <= 0:
            return False
        self._merger.add_partial_sum(self._sum, partial_sum, weight)
        for entry in header.list_entries():
            self._record_outcome(entry, weight, None)
        return True

    def _compute_weight(self, header: ContributionHeader) -> int:
        latest, region = self.get_latest().number, int(self._relays.region_index[header.relay])
        origin = Origin(header.relay, region, self._relays.region_names[region])
        staleness = latest - header.base_version
        return self._merger.get_phase(latest).get_weight(header.clip_count, staleness, origin)

    def _record_outcome(self, header: ContributionHeader, weight: int, reason: str | None) -> None:
        """Without a `reason`, the open round's sum holds the payload with `weight`."""
        relay, base_version, digest = header.relay, header.base_version, header.payload_digest
        if reason is None:
            self._sum_digest = None
            self.manifest.append(
                ManifestEntry(relay, base_version, weight, digest, header.clip_count)
            )
        version = None if reason else self.get_latest().number + 1
        self._outcomes[relay] = Outcome(relay, base_version, digest, version, reason)
        self.reservations.remove_relay(relay)

    def get_outcome(self, header: ContributionHeader) -> Outcome | None:
        """Return None if the outcome of a later base has replaced that of `header`."""
        recorded = self._outcomes.get(header.relay)
        return find_outcome(recorded, header) or self.superseded.get(header.get_key())

    def find_recorded_merge(self, header: ContributionHeader) -> Outcome | None:
        """Search the open round and the record's versions for the id of `header`."""
        manifests = {info.number: self._blobs[info.manifest_digest] for info in self.versions}
        manifests[self.get_latest().number + 1] = encode(self.manifest)
        for number, manifest in manifests.items():
            if outcome := find_merged_outcome(manifest, number, header.relay, header.base_version):
                return outcome
        return None

    def list_archived_merges(self, header: ContributionHeader) -> range:
        """Return the versions that could have merged `header`, and that have left the record."""
        first = header.base_version + 1
        return range(first, min(first + self._max_staleness + 1, self.versions[0].number))

    def derive_outcome(
        self, header: ContributionHeader, merged: Outcome | None, has_lost_version: bool
    ) -> Outcome:
        """Return the outcome of a replaced base, given what the manifests hold under its id.

        The reason for a refusal stays true, so it is found again. What remains is superseded:
        work that no aggregator decided, or that a version without any copy may have merged. That
        outcome is added to `superseded`, and must be written before a relay learns it.
        """
        if merged and merged.payload_digest == header.payload_digest:
            return merged
        if merged:
            reason = DUPLICATE
        else:
            refusal = header.defect if has_lost_version else self._find_header_refusal(header)
            reason = refusal or SUPERSEDED
        outcome = Outcome(*header.get_key(), None, reason)
        if reason == SUPERSEDED:
            self.superseded[header.get_key()] = outcome
        return outcome

    def answer_boot_query(self, query: BootQuery) -> BootReply:
        """Also record the query's reservation, which counts from the version in the reply."""
        self.reservations.apply_query(query, self.get_latest().number + self._max_staleness)
        base_version = get_closed_base(self._outcomes.get(query.relay))
        return BootReply(query.relay, query.nonce, self.get_latest().number, base_version)

    def close_round(self, now_us: int) -> None:
        """Turn the open round, which must hold a contribution, into the next version."""
        parent = self.get_latest()
        manifest = sorted(self.manifest, key=lambda entry: (entry.relay, entry.base_version))
        check_invariant(
            0 < len(manifest) == len({(entry.relay, entry.base_version) for entry in manifest}),
            "a round closes without a contribution, or with two under one id",
        )
        self._merged_sum_digest = self._save_sum()
        self._merged_payload_blobs, self._open_payload_blobs = self._save_payloads(), ()
        merger, aggregate = self._merger.get_phase(parent.number), None
        if merger.keeps_payloads:
            payloads = collect_payloads(map(self._blobs.__getitem__, self._merged_payload_blobs))
            aggregate = merger.aggregate_payloads(
                [payloads[entry.payload_digest] for entry in manifest]
            )
        file, state = merger.commit(
            self._blobs[parent.digest],
            self._blobs[self._state_digest],
            self._sum,
            manifest,
            parent.number + 1,
            aggregate,
        )
        self._state_digest = self._add_blob(state)
        self.versions.append(
            VersionInfo(
                parent.number + 1,
                self._add_blob(file),
                parent.digest,
                self._add_blob(encode(manifest)),
                now_us,
            )
        )
        self._sum, self._sum_digest, self.manifest = self._merger.create_sum(), b"", []
        self.reservations.remove_expired(parent.number + 1)

    def drop_versions(self, archived_count: int) -> None:
        """Forget the versions below `archived_count`, except the latest."""
        while len(self.versions) > 1 and self.versions[0].number < archived_count:
            del self.versions[0]

    def drop_merged_sum(self) -> None:
        """Forget the sum of the latest version, which must have been published."""
        self._merged_sum_digest = b""

    def drop_merged_payloads(self) -> None:
        """Forget the payloads of the latest version, which must have been published."""
        self._merged_payload_blobs = ()

    def export_state(self) -> RoundState:
        return RoundState(
            tuple(self.versions),
            self._state_digest,
            self._merged_sum_digest,
            self._save_sum(),
            encode(self.manifest),
            encode([*self.superseded.values(), *self._outcomes.values()]),
            self.reservations.export_state(),
            self._save_payloads(),
            self._merged_payload_blobs,
        )

    def retain_blobs(self, digests: list[bytes]) -> dict[bytes, bytes]:
        """Return the blobs with `digests`, and forget all others."""
        self._blobs = {digest: self._blobs[digest] for digest in digests}
        return dict(self._blobs)

    def _find_header_refusal(self, header: ContributionHeader) -> str | None:
        is_stale = self.get_latest().number - header.base_version > self._max_staleness
        return header.defect or (STALE if is_stale else None)

    def _save_sum(self) -> bytes:
        if self._sum_digest is None:
            self._sum_digest = self._add_blob(map_members(view_bytes, self._sum))
        return self._sum_digest

    def _save_payloads(self) -> tuple[bytes, ...]:
        """Return the digests of the open round's payload blobs."""
        if self._new_payloads:
            self._open_payload_blobs += (self._add_blob(encode(self._new_payloads)),)
            self._new_payloads = {}
        return self._open_payload_blobs

    def _add_blob(self, data: Buffer) -> bytes:
        blob = create_blob(data)
        digest = compute_digest(blob)
        self._blobs[digest] = blob
        return digest
