"""Assigns imported recordings to the training, validation and test sets."""

import hashlib
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from orbitsplit.data.frequency_range import Floats
from orbitsplit.data.recording import Recording
from orbitsplit.data.spectrogram import Clips
from orbitsplit.data.split_search import repair_split

_SPLIT_PRIORITIES = ("train", "test", "validation")


class Skip(NamedTuple):
    file: str
    reason: str


@dataclass(frozen=True, eq=False)
class Decoded:
    """`digest` is that of the whole file, and `duration_s` that of the segment, if there is one."""

    recording: Recording
    digest: bytes
    clips: Clips
    clips_s: Floats  # The start and the end of the audio in each clip.
    sample_rate_hz: int
    duration_s: float
    warnings: list[str]  # About the whole file.
    other_labels: list[tuple[int, str]]  # A clip's index, and another species in it.
    cutoff_hz: float = math.inf  # of a filter or of an earlier sample rate


def assign_splits(
    results: list[Decoded | Skip], test_fraction: float, validation_fraction: float, seed: int
) -> tuple[dict[str, list[Decoded]], list[Skip]]:
    """Return the members of each split, and the skips.

    Copies are skipped, and so is a species without test clips, whose recall would be undefined.
    """
    skipped = [result for result in results if isinstance(result, Skip)]
    first_by_segment: dict[tuple[bytes, tuple[float, float] | None, bool], Recording] = {}
    originals: dict[tuple[object, ...], Decoded] = {}
    calls: dict[bytes, dict[Path, Recording]] = defaultdict(dict)
    for result in results:
        if isinstance(result, Decoded) and not result.recording.is_unannotated_time:
            calls[result.digest].setdefault(result.recording.path, result.recording)
    for result in results:
        if isinstance(result, Decoded):
            recording = result.recording
            key = result.digest, recording.segment_s, recording.is_unannotated_time
            if calls[result.digest] and recording.path not in calls[result.digest]:
                first = next(iter(calls[result.digest].values()))  # Another copy has the calls.
            else:
                first = first_by_segment.setdefault(key, recording)
            # One segment of one path may be listed once for each of its species.
            is_same_path = first.path == recording.path
            if (
                not is_same_path
                or originals.setdefault((*key, recording.species), result) is not result
            ):
                skipped.append(Skip(recording.label, f"a copy of {first.label} ({first.species})"))
    leaks = _find_leaks(list(originals.values()))
    skipped += [Skip(decoded.recording.label, reason) for decoded, reason in leaks.items()]
    # A seeded hash of the content orders the members, so file names and order are irrelevant.
    by_species: dict[str, list[Decoded]] = defaultdict(list)
    for decoded in sorted(originals.values(), key=lambda member: _get_sort_key(member, seed)):
        if decoded not in leaks:
            by_species[decoded.recording.species].append(decoded)
    split_by_digest = _split_files(by_species, test_fraction)
    if validation_fraction:
        split_by_digest |= _choose_validation_files(
            by_species, split_by_digest, validation_fraction
        )
    splits: dict[str, list[Decoded]] = defaultdict(list)
    for members in by_species.values():
        names = [member.recording.split or split_by_digest[member.digest] for member in members]
        problem = _describe_missing_split(members, set(names))
        for member, name in zip(members, names, strict=True):
            if problem is None:
                splits[name].append(member)
            else:
                skipped.append(Skip(member.recording.label, problem))
    return dict(splits), sorted(skipped)


def _find_leaks(members: list[Decoded]) -> dict[Decoded, str]:
    """Return the rows whose audio an index has also put in the training or the test split."""
    kept: dict[tuple[bytes, str], list[Decoded]] = defaultdict(list)
    leaks: dict[Decoded, str] = {}
    for index, split in enumerate(_SPLIT_PRIORITIES):
        for member in (member for member in members if member.recording.split == split):
            others = (o for name in _SPLIT_PRIORITIES[:index] for o in kept[member.digest, name])
            if other := next((other for other in others if _shares_audio(member, other)), None):
                source = other.recording
                leaks[member] = f"it overlaps {source.label}, in the {source.split} split"
            else:
                kept[member.digest, split].append(member)
    return leaks


def _shares_audio(first: Decoded, second: Decoded) -> bool:
    starts_s, ends_s = second.clips_s.T
    return bool(((first.clips_s[:, :1] < ends_s) & (first.clips_s[:, 1:] > starts_s)).any())


def _get_sort_key(decoded: Decoded, seed: int) -> tuple[str, bytes, tuple[float, ...]]:
    recording, digest = decoded.recording, hashlib.sha256(b"%d" % seed + decoded.digest).digest()
    return recording.species, digest, recording.segment_s or ()


def _split_files(by_species: dict[str, list[Decoded]], test_fraction: float) -> dict[bytes, str]:
    """Keep all segments of a file in one split. The species with the fewest files choose first."""
    split_by_digest: dict[bytes, str] = {}
    digest_lists = [
        list(dict.fromkeys(m.digest for m in members)) for members in by_species.values()
    ]
    digest_lists = sorted((digests for digests in digest_lists if len(digests) > 1), key=len)
    for digests in digest_lists:
        test_count = min(max(round(test_fraction * len(digests)), 1), len(digests) - 1)
        test_count -= Counter(map(split_by_digest.get, digests))["test"]
        for index, digest in enumerate([d for d in digests if d not in split_by_digest]):
            split_by_digest[digest] = "test" if index < test_count else "train"
    test_digests = {digest for digest, name in split_by_digest.items() if name == "test"}
    test_digests = repair_split(digest_lists, test_digests)
    return defaultdict(lambda: "train", dict.fromkeys(test_digests, "test"))


def _choose_validation_files(
    by_species: dict[str, list[Decoded]], split_by_digest: dict[bytes, str], fraction: float
) -> dict[bytes, str]:
    """Choose training files, but no species' last one, and none unless most species get one."""
    files = {name: list(dict.fromkeys(m.digest for m in rows)) for name, rows in by_species.items()}
    train_species = defaultdict(list)
    for name, digests in files.items():
        for digest in digests:
            if split_by_digest[digest] == "train":
                train_species[digest].append(name)
    train_counts = Counter(name for names in train_species.values() for name in names)
    chosen_counts: Counter[str] = Counter()
    chosen = {}
    for name, digests in sorted(files.items(), key=lambda item: len(item[1])):
        for digest in digests:
            if chosen_counts[name] >= max(round(fraction * len(digests)), 1):
                break
            if min((train_counts[other] for other in train_species[digest]), default=0) > 1:
                chosen[digest] = "validation"
                train_counts.subtract(train_species[digest])
                chosen_counts.update(train_species.pop(digest))
    return chosen if len(chosen_counts) > sum(len(d) > 1 for d in files.values()) / 2 else {}


def _describe_missing_split(members: list[Decoded], names: set[str]) -> str | None:
    species = members[0].recording.species
    if members[0].recording.split is not None:
        return None if "test" in names else f"no usable row of {species!r} has split = test"
    if names >= {"train", "test"}:
        return None
    if len({member.digest for member in members}) == 1:
        return f"the only usable recording of {species!r}; training and test each need one"
    return (
        f"other species put every file of {species!r} in the {min(names)} set; add a split column"
    )
