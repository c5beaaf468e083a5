"""The median, the trimmed mean and Krum, from the definitions of docs/reference/robustness.md."""

from decimal import Decimal

import numpy as np
from merge_formulas import FLAG_PREFIX, Buffer


def count_outliers(strategy, count):
    if strategy["aggregation"] == "median":
        return (count - 1) // 2
    return int(Decimal(str(strategy["outlier_fraction"])) * count)


def select_by_krum(payload_format, payloads, strategy, facts):
    """Return the indices of the `payloads` with the lowest scores."""
    count, outlier_count = len(payloads), count_outliers(strategy, len(payloads))
    names = payload_format.shapes.keys() - facts.get("parameter_aliases", {}).keys()
    vectors = [
        np.concatenate([words[0, name].ravel() for name in names]).astype(object)
        for words in payloads
    ]
    neighbor_count = max(count - outlier_count - 2, 1)
    scores = [
        sum(sorted(((own - other) ** 2).sum() for other in vectors)[: 1 + neighbor_count])
        for own in vectors
    ]
    ranking = sorted(range(count), key=scores.__getitem__)[: count - outlier_count]
    return ranking[: strategy["krum_count"]]


def aggregate_buffers(payload_format, payloads, strategy, facts, versions, entries):
    """Return by buffer its change, its flags, and each element's weight of each of `entries`."""
    changes = [payload_format.compute_changes(words, 1) for words in payloads]
    is_krum = strategy["aggregation"] == "krum"
    selected = is_krum and select_by_krum(payload_format, payloads, strategy, facts)
    results = {}
    for name in facts["buffer_names"]:
        has_flags = FLAG_PREFIX + name in changes[0]
        buffer, values, flags = Buffer(name, versions, has_flags), [], []
        for change, entry in zip(changes, entries, strict=True):
            values.append(change[name] + buffer.compute_offset(entry["base_version"]))
            flags.append(np.ones(buffer.parent.shape, bool))
            if has_flags:
                flags[-1][buffer.has_sentinel] = change[FLAG_PREFIX + name] > 0
        weights = np.zeros((len(entries), *buffer.parent.shape), int)
        for element in np.ndindex(buffer.parent.shape):
            indices = [index for index, is_set in enumerate(flags) if is_set[element]]
            if is_krum:
                kept = set(indices).intersection(selected)
            else:
                order = sorted((values[index][element], index) for index in indices)
                trim_count = count_outliers(strategy, len(order))
                kept = [index for _, index in order[trim_count : len(order) - trim_count]]
            for index in kept:
                weights[index, *element] = 1
        total = sum(weight * change[name] for weight, change in zip(weights, changes, strict=True))
        counts = np.asarray(weights.sum(axis=0))
        merged_flags = np.minimum(counts[buffer.has_sentinel], 1) if has_flags else None
        results[name] = total / np.maximum(counts, 1), merged_flags, list(weights)
    return results


def aggregate_payloads(payload_format, payloads, strategy, facts):
    """Return each tensor's change. `payloads` are results of `compute_words`, in manifest order."""
    if strategy["aggregation"] == "krum":
        indices = select_by_krum(payload_format, payloads, strategy, facts)
        sums = {key: sum(payloads[index][key] for index in indices) for key in payloads[0]}
        return payload_format.compute_changes(sums, len(indices))
    count, trim_count = len(payloads), count_outliers(strategy, len(payloads))
    changes = [payload_format.compute_changes(words, 1) for words in payloads]
    return {
        name: np.sort([change[name] for change in changes], axis=0)[
            trim_count : count - trim_count
        ].mean(axis=0)
        for name in changes[0]
    }
