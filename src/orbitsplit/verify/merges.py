"""P2: acknowledged contributions are merged exactly once, and versions follow from them.

The merge is linear. So the weighted checksums that the relays recorded must equal the checksums
of the version's stored sum, and the strategy must turn parent and sum into the version's bytes.
"""

import copy
import re
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.merge.checksums import CHECKSUM_COUNT, combine_checksums, compute_checksums
from orbitsplit.learning.merge.merger import Merger, Origin
from orbitsplit.learning.process_settings import isolate_caller
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.records import events
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.layout import AUDIT_DIRECTORY, MIGRATED_SUM_FILE
from orbitsplit.records.round_sums import decode_round_sum
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.units import to_microseconds
from orbitsplit.user_code.stored_code import open_stored_code
from orbitsplit.verify.earlier_merge import EarlierMerger, build_earlier_merger
from orbitsplit.verify.run_records import (
    Manifest,
    ManifestEntry,
    RunRecords,
    compute_hex_digest,
    format_time,
    get_payload_key,
)
from orbitsplit.verify.short_versions import check_short_versions
from orbitsplit.verify.trainings import check_computed_payloads
from orbitsplit.verify.verdict import Check

_UNMERGED_OMISSION = "the weight rule and the versions' bytes, because"
UNLOADED_CODE_OMISSION = f"{_UNMERGED_OMISSION} the strategy cannot be loaded"
# The settings of the factories that `Merger` calls
_MERGE_KEY = re.compile(
    r"(before_fork\[\d+]\.)?(strategy\.|training\.(algorithm|update_codec)_)(factory$|arguments\.)"
)


class _Mergers(NamedTuple):
    """Those of a run's versions before and after its migration."""

    earlier: EarlierMerger | None
    current: Merger
    first_current_version: int

    def get_merger(self, version: int) -> Merger:
        earlier = self.earlier if version < self.first_current_version else None
        return (earlier or self.current).get_phase(version - 1)


def check_merges(records: RunRecords, check: Check, runs_code: bool) -> None:
    manifests = [manifest for number, manifest in records.manifests.items() if number > 0]
    versions_by_id: dict[str, int] = {}
    for manifest in manifests:
        _check_entries(records, check, manifest, versions_by_id)
    acknowledged_count, open_count = _check_acknowledgements(records, check, versions_by_id)

    _check_duplicate_work(records, check)
    check_computed_payloads(records, check)
    check_short_versions(records, check)
    audited_count, recomputed_count = _audit_with_recorded_code(
        records, check, manifests, runs_code
    )
    check.notes.append(
        f"{acknowledged_count:,} acknowledged, {len(versions_by_id):,} merged, "
        f"checksums of {audited_count} versions audited, {recomputed_count} recomputed"
    )
    if open_count:
        check.notes.append(f"{open_count:,} acknowledged for a version that is not stored yet")
    check.applies = bool(acknowledged_count or versions_by_id)
    check.measures.update(
        acknowledged_count=acknowledged_count,
        merged_count=len(versions_by_id),
        recomputed_version_count=recomputed_count,
        uncommitted_count=open_count,
    )


def _audit_with_recorded_code(
    records: RunRecords,
    check: Check,
    manifests: list[Manifest],
    runs_code: bool,
) -> tuple[int, int]:
    """What other code or files than the job's would compute is no evidence against the job."""
    if not manifests or not any(map(_MERGE_KEY.match, list_factories(records.scenario))):
        return _audit_merges(records, check, manifests, records.scenario)
    if not runs_code:
        check.omissions.append(f"{_UNMERGED_OMISSION} only `verify` executes the job's plug-ins")
        return _audit_versions(records, check, None, manifests)
    earlier_state = copy.deepcopy(vars(check))

    def audit_with_plugins() -> tuple[int, int]:
        with isolate_caller():
            return _audit_merges(records, check, manifests, code.scenario)

    try:
        with open_stored_code(records.scenario, records.run.path, _MERGE_KEY.match) as code:
            return code.call_function(audit_with_plugins)
    except InputError as error:
        vars(check).update(earlier_state)
        check.omissions.append(f"{UNLOADED_CODE_OMISSION} ({error})")
        return _audit_versions(records, check, None, manifests)


def _audit_merges(
    records: RunRecords,
    check: Check,
    manifests: list[Manifest],
    scenario: Scenario,
) -> tuple[int, int]:
    mergers = _load_mergers(records, check, scenario) if manifests else None
    # As in the job: the rounding of a matrix product depends on the number of BLAS threads.
    with threadpool_limits(1):
        return _audit_versions(records, check, mergers, manifests)


def _audit_versions(
    records: RunRecords,
    check: Check,
    mergers: _Mergers | None,
    manifests: list[Manifest],
) -> tuple[int, int]:
    """Return the numbers of versions whose checksums and whose bytes could be compared."""
    # The strategy's state is not stored, so recomputation must start at version 1.
    state = mergers.get_merger(0).initial_state if mergers else None
    audited_count = recomputed_count = 0
    for expected_version, manifest in enumerate(manifests, start=1):
        name = f"{AUDIT_DIRECTORY}/{format_version_stem(manifest.version)}.safetensors"
        merged_sum = _load_sum(records, check, name)
        if merged_sum is not None:
            audited_count += _check_checksums(records, check, mergers, manifest, merged_sum)
        if mergers is None:
            continue
        phase = mergers.get_merger(manifest.version)
        _check_weights(records, check, phase, manifest)
        if state is None or merged_sum is None or manifest.version != expected_version:
            state = None
            continue
        if mergers.earlier and manifest.version == mergers.first_current_version:
            try:
                state = mergers.earlier.convert_state(
                    state, mergers.current, manifest.version - 1, records.run.load_version
                )
            except InputError:  # P1 reports the damaged version.
                state = None
                continue
        state = _recompute_version(records, check, phase, manifest, merged_sum, state)
        recomputed_count += state is not None
    if mergers and recomputed_count < len(manifests):
        check.omissions.append(
            f"the bytes of versions after {recomputed_count}, where the chain of sums breaks"
        )
    return audited_count, recomputed_count


def _check_duplicate_work(records: RunRecords, check: Check) -> None:
    """Require that each merged id has its own training, so that no work is merged under two.

    Equal payloads alone show nothing, because separate trainings can round to the same bytes.
    """
    finish_times_us = {
        (row.relay, row.base_version, row.clip_count): row.time_us
        for row in reversed(records.get_rows(events.TrainingFinished))
    }
    first_ids: dict[tuple[int, bytes], str] = {}
    for entry in (
        item for manifest in records.manifests.values() for item in manifest.contributions
    ):
        if (sent := records.find_sent_row(entry)) is None:
            continue  # `_check_entries` reports this.
        first_id = first_ids.setdefault((sent.relay, sent.payload_digest), entry.id)
        finish_us = finish_times_us.get((sent.relay, sent.base_version, sent.clip_count))
        if finish_us is None or finish_us > sent.time_us:
            copy = "" if first_id == entry.id else f" with the same payload as {first_id}"
            check.add_finding(
                f"{entry.id} is merged{copy}, but its relay finished no training from base_version "
                f"{sent.base_version} with clip_count {sent.clip_count} before it sent it",
                records.has_work_gap(sent.relay, sent.base_version, sent.time_us - 1),
            )


def _check_entries(
    records: RunRecords, check: Check, manifest: Manifest, versions_by_id: dict[str, int]
) -> None:
    version, max_staleness = manifest.version, records.scenario.round.get_max_staleness()
    if not manifest.contributions:
        check.add_violation(f"version {version} holds no contribution")
    settings, count = records.scenario.round, len(manifest.contributions)
    if settings.commit_rule == "buffer" and count > settings.buffer_size:
        check.add_violation(
            f"version {version} holds {count} contributions, "
            f"but round.buffer_size = {settings.buffer_size}"
        )
    relays = {entry.parse_relay() for entry in manifest.contributions}
    if settings.commit_rule == "all" and len(relays) < count:
        check.add_violation(
            f'version {version} holds two contributions of one relay, but round.commit_rule = "all"'
        )
    for entry in manifest.contributions:
        subject = f"{entry.id} in version {version}"
        if entry.id in versions_by_id:
            check.add_violation(
                f"{entry.id} is merged twice: in versions {versions_by_id[entry.id]} and {version}"
            )
        versions_by_id[entry.id] = version
        if entry.weight <= 0:
            check.add_violation(f"{subject} has weight {entry.weight}")
        if not 0 <= version - 1 - entry.base_version <= max_staleness:
            check.add_violation(
                f"{subject} has staleness {version - 1 - entry.base_version}, "
                f"outside 0 to round.max_staleness_versions = {max_staleness}"
            )
        sent = records.find_sent_row(entry)
        if sent is None:
            check.add_finding(
                f"{subject} was never sent with digest {entry.payload_digest}",
                records.has_entry_gap(manifest, entry),
            )
        elif entry.relay not in (sent.relay, f"relay-{sent.relay}") or (
            (entry.base_version, entry.clip_count) != (sent.base_version, sent.clip_count)
        ):
            check.add_violation(
                f"{subject} has relay {entry.relay}, base_version {entry.base_version} and "
                f"clip_count {entry.clip_count}, but was sent with clip_count {sent.clip_count}"
            )
        elif sent.time_us > to_microseconds(manifest.time_s):
            check.add_finding(
                f"{subject} was first sent at {format_time(sent.time_us)}, "
                f"after the round closed at {manifest.time_s} s",
                records.has_entry_gap(manifest, entry),
            )


def _check_acknowledgements(
    records: RunRecords, check: Check, versions_by_id: dict[str, int]
) -> tuple[int, int]:
    """Return the numbers of acknowledged payloads and of those whose round is still open."""
    acknowledged_keys, open_keys = set(), set()
    for row in records.get_rows(events.ContributionAcknowledged):
        key = get_payload_key(row)
        acknowledged_keys.add(key)
        merged_version = records.merged_versions.get(key)
        subject = f"{key[0]} was acknowledged for version {row.version}"
        if merged_version is not None:
            if merged_version != row.version:
                check.add_violation(f"{subject}, but merged in version {merged_version}")
        elif key[0] in versions_by_id:
            check.add_violation(f"{subject}, but another payload was merged under its id")
        elif records.is_finished or row.version <= records.latest_version:
            check.add_violation(f"{subject} at {format_time(row.time_us)}, but is in no manifest")
        else:
            open_keys.add(key)
    return len(acknowledged_keys), len(open_keys)


def _load_mergers(records: RunRecords, check: Check, scenario: Scenario) -> _Mergers | None:
    initial_file = records.read_intact_version(0)
    if initial_file is None:
        omission = f"{_UNMERGED_OMISSION} version 0 is missing or corrupt"
    else:
        facts = records.facts
        tensors = parse_tensors(initial_file)
        version_format = VersionFormat(tensors, tensors.keys() & facts.frozen_names)
        release, history = records.run.earlier_release, records.format_history
        try:
            earlier = (
                build_earlier_merger(
                    release, scenario, initial_file, facts.relay_count, version_format
                )
                if release
                else None
            )
            if earlier and history.needs_migration():
                return _Mergers(earlier, earlier, history.first_current_version)
            current = Merger(
                scenario,
                initial_file,
                facts.buffer_names,
                facts.relay_count,
                version_format,
                facts.parameter_aliases,
                facts.wide_buffer_names,
                facts.fine_buffer_names,
                facts.parameter_roles,
            )
            return _Mergers(earlier, current, history.first_current_version)
        except InputError as error:
            omission = f"{UNLOADED_CODE_OMISSION} ({error})"
    check.omissions.append(omission)
    return None


def _load_sum(records: RunRecords, check: Check, name: str) -> NDArray[np.int64] | None:
    try:
        return decode_round_sum((records.run.path / name).read_bytes())
    except (OSError, ValueError) as error:
        check.add_violation(f"{name} cannot be read: {error}")
        return None


def _check_checksums(
    records: RunRecords,
    check: Check,
    mergers: _Mergers | None,
    manifest: Manifest,
    merged_sum: NDArray[np.int64],
) -> bool:
    """Return whether the checksums could be compared.

    A migration may have converted the first part of the sum. Its entries have the original's checksums.
    """
    history, entries = records.format_history, manifest.contributions
    is_first = manifest.version == history.first_current_version
    if not (is_first and (records.run.path / MIGRATED_SUM_FILE).exists()):
        return _compare_checksums(records, check, manifest, entries, merged_sum)
    original_sum = _load_sum(records, check, MIGRATED_SUM_FILE)
    parent_file = records.read_intact_version(manifest.version - 1)
    if original_sum is None or parent_file is None or not (mergers and mergers.earlier):
        return False
    if (len(original_sum), len(merged_sum)) != (
        mergers.earlier.word_count,
        mergers.current.word_count,
    ):
        check.add_violation(
            f"{MIGRATED_SUM_FILE} or the sum of version {manifest.version} has a wrong length"
        )
        return False
    earlier_entries = [
        entry
        for entry in entries
        if (sent := records.find_sent_row(entry)) is None or sent.time_us < history.current_start_us
    ]
    later_entries = [entry for entry in entries if entry not in earlier_entries]
    parent, weight = parse_tensors(parent_file), sum(entry.weight for entry in earlier_entries)
    later_sum = merged_sum - mergers.earlier.convert_words(
        original_sum, mergers.current, parent, weight
    )
    is_compared = _compare_checksums(records, check, manifest, earlier_entries, original_sum)
    return _compare_checksums(records, check, manifest, later_entries, later_sum) and is_compared


def _compare_checksums(
    records: RunRecords,
    check: Check,
    manifest: Manifest,
    entries: list[ManifestEntry],
    merged_sum: NDArray[np.int64],
) -> bool:
    """Return whether all `entries` were sent, so that the checksums could be compared."""
    terms = []
    for entry in entries:
        if (sent := records.find_sent_row(entry)) is None:
            return False
        terms.append((entry.weight, sent.checksums))
    is_well_formed = all(len(checksums) == CHECKSUM_COUNT for _, checksums in terms)
    if not is_well_formed or combine_checksums(terms) != compute_checksums(merged_sum):
        check.add_violation(
            f"the sum of version {manifest.version} is not the weighted sum of the payloads in "
            "its manifest: the checksums differ"
        )
    return True


def _check_weights(records: RunRecords, check: Check, merger: Merger, manifest: Manifest) -> None:
    facts = records.facts
    for entry in manifest.contributions:
        staleness = manifest.version - 1 - entry.base_version
        if staleness < 0:
            continue
        relay, origin = entry.parse_relay(), None
        if relay is not None and relay < len(facts.relay_regions) and facts.region_names:
            region = facts.relay_regions[relay]
            origin = Origin(relay, region, facts.region_names[region])
        try:
            expected_weight = merger.get_weight(entry.clip_count, staleness, origin)
        except JobError as error:
            check.add_violation(f"the weight of {entry.id} cannot be recomputed: {error}")
            continue
        if entry.weight != expected_weight:
            check.add_violation(
                f"{entry.id} has weight {entry.weight} in version {manifest.version}, but "
                f"clip_count {entry.clip_count} at staleness {staleness} gives {expected_weight}"
            )


def _recompute_version(
    records: RunRecords,
    check: Check,
    merger: Merger,
    manifest: Manifest,
    merged_sum: NDArray[np.int64],
    state: bytes,
) -> bytes | None:
    """Return the strategy's next state, or None if the version cannot be computed at all."""
    version, entries = manifest.version, manifest.contributions
    parent_file = records.read_intact_version(version - 1)
    if parent_file is None or records.manifests[version - 1].digest != manifest.parent_digest:
        return None  # P1 reports this.
    try:
        version_file, next_state = merger.commit(parent_file, state, merged_sum, entries, version)
    except (JobError, ValueError) as error:
        check.add_violation(f"version {version} cannot be recomputed: {error}")
        return None
    if compute_hex_digest(version_file) != manifest.digest:
        factory = records.scenario.strategy.factory
        hint = f" (or strategy.factory = {factory!r} has changed since the job)" if factory else ""
        check.add_violation(f"version {version} does not follow from its parent and sum{hint}")
    return next_state
