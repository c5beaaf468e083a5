"""Assigns imported recordings to the training, validation and test sets."""

import hashlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from orbitsplit.data.recordings import Recording
from orbitsplit.data.spectrogram import Clips


class Skip(NamedTuple):
    file: str
    reason: str


@dataclass(frozen=True, eq=False)
class Decoded:
    """`digest` is that of the whole file, and `duration_s` that of the segment, if there is one."""

    recording: Recording
    digest: bytes
    clips: Clips
    sample_rate_hz: int
    duration_s: float
    warnings: list[str]  # About the whole file.


def assign_splits(
    results: list[Decoded | Skip], test_fraction: float, seed: int
) -> tuple[dict[str, list[Decoded]], list[Skip]]:
    """Return the members of each split, and the skips.

    Copies are skipped, and so is a species without test clips, whose recall would be undefined.
    """
    skipped = [result for result in results if isinstance(result, Skip)]
    originals: dict[tuple[bytes, tuple[float, float] | None], Decoded] = {}
    for result in results:
        if isinstance(result, Decoded):
            original = originals.setdefault((result.digest, result.recording.segment_s), result)
            if original is not result:
                reason = f"a copy of {original.recording.label} ({original.recording.species})"
                skipped.append(Skip(result.recording.label, reason))
    # A seeded hash of the content orders the members, so file names and order are irrelevant.
    by_species: dict[str, list[Decoded]] = defaultdict(list)
    for decoded in sorted(originals.values(), key=lambda member: _get_sort_key(member, seed)):
        by_species[decoded.recording.species].append(decoded)
    split_by_digest = _split_files(by_species, test_fraction)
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


def _get_sort_key(decoded: Decoded, seed: int) -> tuple[str, bytes, tuple[float, ...]]:
    recording, digest = decoded.recording, hashlib.sha256(b"%d" % seed + decoded.digest).digest()
    return recording.species, digest, recording.segment_s or ()


def _split_files(by_species: dict[str, list[Decoded]], test_fraction: float) -> dict[bytes, str]:
    """Keep all segments of a file in one split. The species with the fewest files choose first."""
    split_by_digest: dict[bytes, str] = {}
    digest_lists = [
        list(dict.fromkeys(m.digest for m in members)) for members in by_species.values()
    ]
    for digests in sorted((digests for digests in digest_lists if len(digests) > 1), key=len):
        test_count = min(max(round(test_fraction * len(digests)), 1), len(digests) - 1)
        test_count -= Counter(map(split_by_digest.get, digests))["test"]
        for index, digest in enumerate([d for d in digests if d not in split_by_digest]):
            split_by_digest[digest] = "test" if index < test_count else "train"
    return defaultdict(lambda: "train", split_by_digest)


def _describe_missing_split(members: list[Decoded], names: set[str]) -> str | None:
    species = members[0].recording.species
    if members[0].recording.split is not None:
        return None if "test" in names else f"no usable row of {species!r} has split = test"
    if len(names) == 2:
        return None
    if len({member.digest for member in members}) == 1:
        return f"the only usable recording of {species!r}; training and test each need one"
    return (
        f"other species put every file of {species!r} in the {min(names)} set; add a split column"
    )
