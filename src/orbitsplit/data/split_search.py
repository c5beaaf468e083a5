"""Repairs a split of files in which some species is only in training or only in test."""

import random
from collections import defaultdict

MAX_MOVE_COUNT = 20_000
RANDOM_MOVE_FRACTION = 0.3


def repair_split(files_by_species: list[list[bytes]], test_files: set[bytes]) -> set[bytes]:
    """Return the test files. The exact problem is NP-hard, so this is a local search (WalkSAT)."""
    species_by_file = defaultdict(list)
    for species, files in enumerate(files_by_species):
        for file in files:
            species_by_file[file].append(species)
    test_counts = [len(test_files.intersection(files)) for files in files_by_species]
    current, generator = set(test_files), random.Random(0)

    def is_unsplit(species: int, change: int = 0) -> bool:
        return test_counts[species] + change in (0, len(files_by_species[species]))

    def count_unsplit_change(file: bytes) -> int:
        change = -1 if file in current else 1
        return sum(is_unsplit(k, change) - is_unsplit(k) for k in species_by_file[file])

    unsplit = set(filter(is_unsplit, range(len(files_by_species))))
    best, best_count = test_files, len(unsplit)
    for _ in range(MAX_MOVE_COUNT):
        if not unsplit:
            break
        files = files_by_species[generator.choice(sorted(unsplit))]
        is_random = generator.random() < RANDOM_MOVE_FRACTION
        file = generator.choice(files) if is_random else min(files, key=count_unsplit_change)
        current ^= {file}
        for species in species_by_file[file]:
            test_counts[species] += 1 if file in current else -1
            (unsplit.add if is_unsplit(species) else unsplit.discard)(species)
        if len(unsplit) < best_count:
            best, best_count = set(current), len(unsplit)
    return best
