"""A version from its contributions, by docs/reference/merge.md and robustness.md."""

import numpy as np
from tests.oracle.strategy import AdaptiveStrategy, Tensor

INPUT_COUNTS = {"conv1.weight": 1, "conv2.weight": 4, "head.weight": 6}
LAYERS = {"norm1": "conv1.weight", "norm2": "conv2.weight"}


def average_values(values, weights):
    """The sum of integer multiples is exact, so a mean change of 0 stays 0."""
    return (weights * values).sum(0) / weights.sum(0)


def compute_terms(weight):
    sums = weight.sum((2, 3))
    return np.stack([sums.sum(1), (weight**2).sum((1, 2, 3)), (sums**2).sum(1)])


def correct_mean(mean, old, new):
    difference = new[0] - old[0]
    return mean + difference * np.sum(old[0] * mean) / max(
        np.sum(old[0] ** 2), np.sum(difference**2)
    )


def correct_variance(variance, old, new):
    def compute_agreement(share):
        implied = variance / (share * old[1] + (1 - share) * old[2])
        return implied.sum() ** 2 / np.sum(implied**2)

    share = max(0.5 ** np.arange(8), key=compute_agreement)
    ratios = (share * new[1] + (1 - share) * new[2]) / (share * old[1] + (1 - share) * old[2])
    return variance * np.clip(ratios, 1 / 16, 16)


class Server:
    def __init__(self, job, initial):
        self.job, self.strategy = job, None
        self.names = [name for name in job.shared_names if name not in job.buffer_names]
        if job.optimizer == "adaptive":
            tensors = {
                name: Tensor(initial[name].shape, INPUT_COUNTS.get(name), self.find_role(name))
                for name in self.names
            }
            self.strategy = AdaptiveStrategy(
                tensors, job.relay_count, job.strategy.get("decay_versions")
            )

    def find_role(self, name):
        if not self.job.buffer_names:
            return None
        if name.startswith(("conv", "norm1")):
            return "upstream"
        return "output" if name == "head.weight" else None

    def select_weights(self, values, entries, payloads):
        """Return each contribution's weight for each element of the stacked `values`."""
        aggregation, count = self.job.strategy["aggregation"], len(entries)
        outlier_count = int(self.job.strategy.get("outlier_fraction", 0) * count)
        weights = np.array([entry["weight"] for entry in entries], float)
        if aggregation == "krum":
            vectors = np.array(
                [np.concatenate([item[n].ravel() for n in self.names]) for item in payloads]
            )
            distances = np.sort(((vectors[:, None] - vectors) ** 2).sum(2))
            scores = distances[:, 1 : 1 + max(count - outlier_count - 2, 1)].sum(1)
            weights = np.arange(count) == scores.argmin()
        weights = weights.reshape(-1, *[1] * (values.ndim - 1))
        if aggregation in ("median", "trimmed_mean"):
            trim_count = (count - 1) // 2 if aggregation == "median" else outlier_count
            ranks = values.argsort(0, kind="stable").argsort(0)
            weights = (trim_count <= ranks) & (ranks < count - trim_count)
        return weights

    def compute_version(self, versions, entries, payloads):
        """`versions` has all earlier ones, in float64."""
        job, parent = self.job, versions[-1]
        bases = [versions[entry["base_version"]] for entry in entries]
        stalenesses = np.array([len(versions) - 1 - entry["base_version"] for entry in entries])
        weights, means = {}, {}
        for name in payloads[0]:
            values = np.stack([payload[name] for payload in payloads])
            if name in job.buffer_names:
                values = values + np.stack([base[name] - parent[name] for base in bases])
            weights[name] = self.select_weights(values, entries, payloads)
            means[name] = average_values(values, weights[name])
        updated, fraction = {name: parent[name] + means[name] for name in self.names}, 1
        if self.strategy:
            staleness = np.average(stalenesses, weights=[entry["weight"] for entry in entries])
            updated = self.strategy.update_parameters(parent, means, len(entries), staleness)
            fraction = min(1, 2 * len(entries) / self.strategy.peak_count)
        discounts = (1.0 + stalenesses) ** -job.strategy.get("staleness_exponent", 0)
        discount = np.average(discounts, weights=list(map(job.get_relative_weight, entries)))
        version = parent | {
            name: parent[name] + discount * (updated[name] - parent[name]) for name in self.names
        }
        for name in set(job.buffer_names).intersection(job.shared_names):
            is_counter = name.endswith("tracked")
            version[name] = parent[name] + (np.rint if is_counter else lambda x: fraction * x)(
                means[name]
            )
        for name in means.keys() - job.shared_names:  # SCAFFOLD's extras
            key = name.replace("extras/", "broadcast/")
            version[key] = parent[key] + len(entries) / job.relay_count * means[name]
        for prefix, weight in LAYERS.items() if self.strategy else ():
            terms, new = compute_terms(parent[weight]), compute_terms(version[weight])
            offsets = np.stack([compute_terms(base[weight]) - terms for base in bases])
            for name, correct in (("mean", correct_mean), ("var", correct_variance)):
                if {name := f"{prefix}.running_{name}", weight} <= set(job.shared_names):
                    old = terms + fraction * average_values(offsets, weights[name][:, None])
                    version[name] = correct(version[name], old, new)
        return version
