"""P2: recomputes each version from its parent and its stored sum, or its stored payloads.

That needs the strategy's state, which follows from all earlier versions. `audit/` has it after every
segment of versions, so the segments can be recomputed in parallel. A stored state is only a guess:
the segment's result counts if the previous segment ends with that state, and is otherwise computed again.
"""

import contextlib
import itertools
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from orbitsplit.errors import InputError, JobError
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.merge.checksums import compute_checksums
from orbitsplit.learning.merge.merger import Merger, Origin
from orbitsplit.learning.merge.robust import Aggregate
from orbitsplit.learning.process_settings import isolate_caller
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.records.events import ReaderAdopted
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.format_history import FormatHistory
from orbitsplit.records.layout import AUDIT_DIRECTORY, MIGRATED_SUM_FILE
from orbitsplit.records.round_sums import (
    STATE_INTERVAL,
    decode_payloads,
    decode_round_sum,
    decode_strategy_state,
)
from orbitsplit.scenario import Scenario, list_factories
from orbitsplit.units import NEVER_US
from orbitsplit.user_code.stored_code import open_stored_code
from orbitsplit.verify.contributions import Checksums, sum_checksums
from orbitsplit.verify.earlier_merge import EarlierMerger, Format5Merger, build_earlier_merger
from orbitsplit.verify.manifests import Manifest, compute_hex_digest
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import Window, list_manifest_numbers

_UNMERGED_OMISSION = "the weight rule and the versions' bytes, because"
UNLOADED_CODE_OMISSION = f"{_UNMERGED_OMISSION} the strategy cannot be loaded"
# The settings of the factories that `Merger` calls
_MERGE_KEY = re.compile(
    r"(before_fork\[\d+]\.)?(strategy\.|training\.(algorithm|update_codec)_)(factory$|arguments\.)"
)


Result = TypeVar("Result")


class _Mergers(NamedTuple):
    by_format: dict[int, Merger]  # for each of the run's periods
    earlier: EarlierMerger | None  # that of formats 1 to 4
    history: FormatHistory

    def get_merger(self, version: int) -> Merger:
        return self.by_format[self.history.get_formula_format(version)].get_phase(version - 1)

    def get_successor(self) -> Merger:
        """Return the one to whose words and state a migration converted those of `earlier`."""
        return self.by_format[min(number for number in self.by_format if number >= 5)]


@dataclass
class Audit:
    """Of consecutive versions."""

    check: Check = field(default_factory=lambda: Check("P2", ""))
    checksums: dict[int, tuple[int, ...]] = field(default_factory=dict)  # of the sums, by version
    migrated_count: int = 0  # of the versions whose checksums have been compared here
    recomputed_count: int = 0
    state: bytes | None = None  # after the last version; None if the chain of sums has broken

    def add_audit(self, later: "Audit") -> None:
        self.check.add_findings(later.check)
        self.checksums |= later.checksums
        self.migrated_count += later.migrated_count
        self.recomputed_count += later.recomputed_count
        self.state = later.state


class Guess(NamedTuple):
    """The audit of a segment without any finding, if the strategy had `state` before it."""

    state: bytes
    audit: Audit


def audit_versions(
    records: RunIndex, runs_code: bool, find_guess: Callable[[list[int]], Guess | None]
) -> Audit:
    """`find_guess` may return an earlier result of `guess_segment`."""
    if records.latest_version == 0:
        return Audit()
    audit = _call_with_mergers(records, runs_code, partial(_audit_merges, records, find_guess))
    return _audit_sums(records, audit) if isinstance(audit, str) else audit


def guess_segment(records: RunIndex, numbers: list[int]) -> Guess | None:
    guess = _call_with_mergers(records, True, partial(_guess_segment, records, numbers))
    return None if isinstance(guess, str) else guess


def _call_with_mergers(
    records: RunIndex, runs_code: bool, function: Callable[[_Mergers], Result]
) -> Result | str:
    """Return the omission instead, if they cannot be built.

    What other code or files than the job's would compute is no evidence against the job.
    """

    def call_function(scenario: Scenario) -> Result | str:
        mergers = _load_mergers(records, scenario)
        # As in the job: the rounding of a matrix product depends on the number of BLAS threads.
        with threadpool_limits(1):
            return mergers if isinstance(mergers, str) else function(mergers)

    def call_with_plugins() -> Result | str:
        with isolate_caller():
            return call_function(code.scenario)

    if not any(map(_MERGE_KEY.match, list_factories(records.scenario))):
        return call_function(records.scenario)
    if not runs_code:
        return f"{_UNMERGED_OMISSION} only `verify` executes the job's plug-ins"
    try:
        with open_stored_code(records.scenario, records.run.path, _MERGE_KEY.match) as code:
            return code.call_function(call_with_plugins)
    except InputError as error:
        return f"{UNLOADED_CODE_OMISSION} ({error})"


def check_checksums(
    check: Check, version: int, expected: Checksums, actual: tuple[int, ...]
) -> bool:
    """Return whether the `expected` checksums are known, so that they could be compared."""
    if expected is not None and expected != actual:
        check.add_violation(
            f"the sum of version {version} is not the weighted sum of the payloads in "
            "its manifest: the checksums differ"
        )
    return expected is not None


def _audit_sums(records: RunIndex, omission: str) -> Audit:
    audit = Audit()
    audit.check.omissions.append(omission)
    for result in records.map_items(
        lambda numbers: _audit_segment(records, None, numbers, None), _list_segments(records)
    ):
        audit.add_audit(result)
    return audit


def _audit_merges(
    records: RunIndex, find_guess: Callable[[list[int]], Guess | None], mergers: _Mergers
) -> Audit:
    """Only this process reports a finding, because it observes what a plug-in reads."""
    audit, segments = Audit(state=mergers.get_merger(0).initial_state), _list_segments(records)
    is_parallel = min(records.process_limit, len(segments)) > 1

    def obtain_guess(numbers: list[int]) -> Guess | None:
        return find_guess(numbers) or (
            _guess_segment(records, numbers, mergers) if is_parallel else None
        )

    for numbers, guess in zip(segments, records.map_items(obtain_guess, segments), strict=True):
        if guess and guess.state == audit.state:
            audit.add_audit(guess.audit)
        else:
            audit.add_audit(_audit_segment(records, mergers, numbers, audit.state))
    if audit.recomputed_count < sum(map(len, segments)):
        audit.check.omissions.append(
            f"the bytes of versions after {audit.recomputed_count}, where the chain of sums breaks"
        )
    return audit


def _guess_segment(records: RunIndex, numbers: list[int], mergers: _Mergers) -> Guess | None:
    is_first = numbers[0] == 1
    state = (
        mergers.get_merger(0).initial_state if is_first else _read_state(records, numbers[0] - 1)
    )
    with contextlib.suppress(Exception):  # A damaged state can cause any error in a strategy.
        if (
            state is not None
            and not (audit := _audit_segment(records, mergers, numbers, state)).check.has_findings()
        ):
            return Guess(state, audit)
    return None


def _list_segments(records: RunIndex) -> list[list[int]]:
    numbers = (number for number in records.manifests if number > 0)
    groups = itertools.groupby(numbers, key=lambda number: (number - 1) // STATE_INTERVAL)
    return [list(group) for _, group in groups]


def _audit_segment(
    records: RunIndex, mergers: _Mergers | None, numbers: list[int], state: bytes | None
) -> Audit:
    """`state` is the strategy's before the first of `numbers`."""
    audit = Audit()
    check = audit.check
    for number in numbers:
        manifest = records.manifests[number].read_manifest()
        merged_sum = _load_sum(records, check, format_sum_name(number))
        is_first = number == records.format_history.get_first_version(5)
        if merged_sum is None:
            state = None
        elif is_first and (records.run.path / MIGRATED_SUM_FILE).exists():
            audit.migrated_count += _check_migrated_sum(records, check, mergers, number, merged_sum)
        else:
            audit.checksums[number] = compute_checksums(merged_sum)
        if mergers is None:
            continue
        phase = mergers.get_merger(number)
        _check_weights(records, check, phase, manifest)
        if state is None or merged_sum is None:
            continue
        if mergers.earlier and is_first:
            try:
                state = mergers.earlier.convert_state(
                    state, mergers.get_successor(), number - 1, records.run.load_version
                )
            except InputError:  # P1 reports the damaged version.
                state = None
                continue
        state = _recompute_version(records, check, phase, manifest, merged_sum, state)
        audit.recomputed_count += state is not None
    audit.state = state
    return audit


def format_sum_name(version: int) -> str:
    return f"{AUDIT_DIRECTORY}/{format_version_stem(version)}.safetensors"


def _read_state(records: RunIndex, version: int) -> bytes | None:
    with contextlib.suppress(OSError, ValueError):  # Its own segment reports that.
        return decode_strategy_state((records.run.path / format_sum_name(version)).read_bytes())
    return None


def _load_mergers(records: RunIndex, scenario: Scenario) -> _Mergers | str:
    """Return the omission if they cannot be built."""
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
            arguments = (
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
            mergers = {
                number: (Format5Merger if number == 5 else Merger)(*arguments)
                if number >= 5 or not earlier
                else earlier
                for number in (period.format_version for period in history.periods)
            }
            return _Mergers(mergers, earlier, history)
        except InputError as error:
            omission = f"{UNLOADED_CODE_OMISSION} ({error})"
    return omission


def _load_sum(records: RunIndex, check: Check, name: str) -> NDArray[np.int64] | None:
    try:
        return decode_round_sum((records.run.path / name).read_bytes())
    except (OSError, ValueError) as error:
        check.add_violation(f"{name} cannot be read: {error}")
        return None


def _check_migrated_sum(
    records: RunIndex,
    check: Check,
    mergers: _Mergers | None,
    version: int,
    merged_sum: NDArray[np.int64],
) -> bool:
    """Return whether the checksums could be compared.

    A migration has converted the first part of the sum. Its entries have the original's checksums.
    """
    original_sum = _load_sum(records, check, MIGRATED_SUM_FILE)
    parent_file = records.read_intact_version(version - 1)
    if original_sum is None or parent_file is None or not (mergers and mergers.earlier):
        return False
    if (len(original_sum), len(merged_sum)) != (
        mergers.earlier.word_count,
        mergers.get_successor().word_count,
    ):
        check.add_violation(
            f"{MIGRATED_SUM_FILE} or the sum of version {version} has a wrong length"
        )
        return False
    earlier_terms: list[tuple[int, Checksums]] = []
    later_terms: list[tuple[int, Checksums]] = []
    for index, numbers in list_manifest_numbers(records).items():
        if version in numbers:
            window = Window(records, index, [version])
            for _, entry in window.entries:
                sent = window.find_sent_row(entry)
                is_later = sent and sent.time_us >= records.format_history.get_start_us(5)
                terms = later_terms if is_later else earlier_terms
                terms.append((entry.weight, sent.checksums if sent else None))
    parent, weight = parse_tensors(parent_file), sum(weight for weight, _ in earlier_terms)
    later_sum = merged_sum - mergers.earlier.convert_words(
        original_sum, mergers.get_successor(), parent, weight
    )
    are_compared = [
        check_checksums(check, version, sum_checksums(terms), compute_checksums(part))
        for terms, part in ((earlier_terms, original_sum), (later_terms, later_sum))
    ]
    return all(are_compared)


def _check_weights(records: RunIndex, check: Check, merger: Merger, manifest: Manifest) -> None:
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


def _aggregate_payloads(merger: Merger, manifest: Manifest, payloads: list[bytes]) -> Aggregate:
    """Raise ValueError unless `payloads` are exactly the manifest's."""
    digests = [entry.payload_digest for entry in manifest.contributions]
    if list(map(compute_hex_digest, payloads)) != digests:
        raise ValueError(
            f"{format_sum_name(manifest.version)} has other payloads than its manifest"
        )
    return merger.aggregate_payloads(payloads)


def _is_unsaved_at_cold_start(records: RunIndex, version: int) -> bool:
    """Return whether `version` was the latest at a cold start, and the reader did not have it yet.

    The replicas drop a version's payloads once it is published, so only such a version can lack them.
    """
    rows = records.get_rows(ReaderAdopted)
    saved_us = min((row.time_us for row in rows if row.version == version), default=NEVER_US)
    return any(
        time_us <= saved_us and records.find_latest_version(time_us) == version
        for time_us in records.faults.cold_starts_us
    )


def _recompute_version(
    records: RunIndex,
    check: Check,
    merger: Merger,
    manifest: Manifest,
    merged_sum: NDArray[np.int64],
    state: bytes,
) -> bytes | None:
    """Return the strategy's next state, or None if the version cannot be computed at all."""
    version = manifest.version
    # Another check reports an invalid relay.
    entries = [replace(item, relay=item.parse_relay() or 0) for item in manifest.contributions]
    parent_file = records.read_intact_version(version - 1)
    if parent_file is None or records.manifests[version - 1].digest != manifest.parent_digest:
        return None  # P1 reports this.
    try:
        aggregate = None
        if merger.keeps_payloads:
            payloads = decode_payloads((records.run.path / format_sum_name(version)).read_bytes())
            if not payloads and _is_unsaved_at_cold_start(records, version):
                check.omissions.append(f"the payloads of version {version}, lost in a cold start")
                return None
            aggregate = _aggregate_payloads(merger, manifest, payloads)
        version_file, next_state = merger.commit(
            parent_file, state, merged_sum, entries, version, aggregate
        )
    except (JobError, ValueError) as error:
        check.add_violation(f"version {version} cannot be recomputed: {error}")
        return None
    if compute_hex_digest(version_file) != manifest.digest:
        factory = records.scenario.strategy.factory
        hint = f" (or strategy.factory = {factory!r} has changed since the job)" if factory else ""
        check.add_violation(f"version {version} does not follow from its parent and sum{hint}")
    return next_state
