"""The median, the trimmed mean and Krum, from the definitions of docs/reference/robustness.md."""

from decimal import Decimal

import numpy as np


def aggregate_payloads(payload_format, payloads, strategy, facts):
    """Return each tensor's change. `payloads` are results of `compute_words`, in manifest order."""
    count = len(payloads)
    outlier_count = int(Decimal(str(strategy["outlier_fraction"])) * count)
    if strategy["aggregation"] == "krum":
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
        selected = [payloads[index] for index in ranking[: strategy["krum_count"]]]
        sums = {key: sum(words[key] for words in selected) for key in payloads[0]}
        return payload_format.compute_changes(sums, len(selected))
    trim_count = (count - 1) // 2 if strategy["aggregation"] == "median" else outlier_count
    changes = [payload_format.compute_changes(words, 1) for words in payloads]
    return {
        name: np.sort([change[name] for change in changes], axis=0)[
            trim_count : count - trim_count
        ].mean(axis=0)
        for name in changes[0]
    }
