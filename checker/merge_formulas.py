"""The words of a payload and the merge of buffers, from the formulas of docs/reference/merge.md."""

import hashlib
import math
from collections import Counter

import numpy as np
from format_history import get_formula_format, get_merge_facts
from user_code import (
    BROADCAST_PREFIX,
    CHECKSUM_BYTE_COUNT,
    ENCODED_NAME,
    EXTRAS_PREFIX,
    decode_words,
)

FLAG_PREFIX = "is_set/"


class PayloadFormat:
    """The fixed-point words of a run whose version 0 has the `tensors`, under `get_merge_facts`."""

    def __init__(self, run, tensors, facts):
        training, buffer_names = run.scenario["training"], facts["buffer_names"]
        change_bound = training["learning_rate"] * training["steps_per_round"]
        default_bit_count = 20 + max(0, math.floor(math.log2(0.1 / change_bound)))
        names = sorted(tensors.keys() - set(facts.get("frozen_names", ())))
        names = [name for name in names if not name.startswith(BROADCAST_PREFIX)]
        self.training, self.has_int8 = training, training.get("update_bits") == 8
        self.shapes = {name: tensors[name].shape for name in names if name not in buffer_names}
        self.scales = dict.fromkeys(names, 2 ** training.get("fixed_point_bits", default_bit_count))
        self.wide_names, self.fine_names = [], sorted(facts.get("fine_buffer_names", ()))
        self.flag_names = []
        for name in sorted(buffer_names):
            is_float = tensors[name].dtype.kind == "f"
            self.scales[name] = 2**20 if is_float else 1
            has_one_axis = tensors[name].squeeze().ndim <= 1
            is_listed = name in facts.get("wide_buffer_names", ())
            is_wide = is_listed or (is_float and has_one_axis)
            if is_wide and facts["merge_revision"] > 1:
                self.wide_names.append(name)
            if is_listed and find_sentinels(tensors[name]).any():
                self.flag_names.append(FLAG_PREFIX + name)

    def compute_words(self, payload):
        """Return the words by (word index, tensor name), in the payload's order."""
        self.scales |= {name: 2**20 for name in sorted(payload) if name.startswith(EXTRAS_PREFIX)}
        self.scales |= dict.fromkeys(self.flag_names, 1)
        words = {(0, name): np.rint(payload[name] * scale) for name, scale in self.scales.items()}
        for name in self.wide_names:
            words[1, name] = np.trunc(words[0, name] / 2**31)
            words[0, name] = words[0, name] - 2**31 * words[1, name]
        for name in self.fine_names:
            values = payload[name] * self.scales[name]
            words[-1, name] = np.rint(2**31 * (values - np.rint(values)))
        words = {key: value.astype(np.int64) for key, value in words.items()}
        return decode_int8_words(payload[ENCODED_NAME], words) if self.has_int8 else words

    def encode_payload(self, payload):
        """Return the bytes on the link, or None if they decode to other words."""
        words = self.compute_words(payload)
        if self.has_int8:
            changes = self.compute_changes(words, 1)
            is_equal = all(np.array_equal(payload[name], changes[name]) for name in changes)
            return payload[ENCODED_NAME].tobytes() if is_equal else None
        if "update_codec_factory" not in self.training:
            return b"".join(value.astype("<i4").tobytes() for value in words.values())
        data = payload[ENCODED_NAME].tobytes()
        if len(data) == CHECKSUM_BYTE_COUNT:
            return None if any(value.any() for value in words.values()) else data
        decoded, other_words = decode_words(self.training, data, self.shapes, self.scales)
        is_equal = all(np.array_equal(words.pop((0, name)), decoded[name]) for name in self.shapes)
        expected = [word for value in words.values() for word in value.ravel().tolist()]
        return data if is_equal and other_words.tolist() == expected else None

    def compute_changes(self, sums, total_weight):
        means = {key: value.astype(np.float64) / total_weight for key, value in sums.items()}
        return {
            name: (
                means[0, name] + 2**31 * means.get((1, name), 0) + means.get((-1, name), 0) / 2**31
            )
            / scale
            for name, scale in self.scales.items()
        }


def decode_int8_words(data, shaped_words):
    """Return the words in the bytes `data`: each tensor's step, their int8 multiples, and the extras."""
    exact_keys = [key for key in shaped_words if key[1].startswith(EXTRAS_PREFIX)]
    keys = [key for key in shaped_words if key not in exact_keys]
    steps = np.frombuffer(data, "<i4", len(keys)).tolist() + [1] * len(exact_keys)
    words, offset = {}, 4 * len(keys)
    for key, step in zip(keys + exact_keys, steps, strict=True):
        dtype = "<i4" if key in exact_keys else "i1"
        values = np.frombuffer(data, dtype, shaped_words[key].size, offset)
        words[key] = step * values.astype(np.int64).reshape(shaped_words[key].shape)
        offset += values.nbytes
    return words


def list_payload_formats(run, tensors, version):
    """Return the format of the version's sum, and then the earlier one if a migration began it."""
    is_first = get_formula_format(run, version) != get_formula_format(run, version - 1)
    numbers = [version, version - 1] if is_first else [version]
    return [PayloadFormat(run, tensors, get_merge_facts(run, number)) for number in numbers]


def encode_entry(formats, entry, payload):
    """Return the bytes of `payload` in the one of `formats` that gives its digest, or in the first."""
    encodings = [item.encode_payload(payload) or b"" for item in formats]
    by_digest = {hashlib.sha256(data).hexdigest(): data for data in encodings}
    return by_digest.get(entry["payload_digest"], encodings[0])


def find_sentinels(initial):
    min_magnitude = 2**31 if initial.dtype.kind == "f" else 2**31 - 1
    return ~(np.abs(initial.astype(np.float64)) < min_magnitude)


def compute_buffer_fraction(entries, optimizer):
    return 1 if optimizer.name == "fedavg" else min(1, 2 * len(entries) / optimizer.peak_count)


class Buffer:
    """The buffer `name` in `versions`, by number. The last of those is the parent."""

    def __init__(self, name, versions, has_flags):
        self.name, self.versions = name, versions
        self.parent, self.initial = versions[max(versions)][name], versions[0][name]
        self.has_sentinel = find_sentinels(self.initial) & has_flags

    def find_unset(self, value):
        value, initial = value.astype(np.float32), self.initial.astype(np.float32)
        return self.has_sentinel & np.isclose(value, initial, 0, 0, True)

    def clear_unset(self, value):
        is_omitted = np.where(self.has_sentinel, self.find_unset(value), ~np.isfinite(self.parent))
        return np.where(is_omitted, 0, value).astype(np.float64)

    def compute_offset(self, number):
        return self.clear_unset(self.versions[number][self.name]) - self.clear_unset(self.parent)


def average_bases(compute_offset, entries, weights):
    """Return B. Each of `weights`, one for each of `entries`, is a number or has a buffer's shape."""
    totals = Counter()
    for entry, weight in zip(entries, weights, strict=True):
        totals[entry["base_version"]] += weight
    total = sum(totals[number] * compute_offset(number) for number in sorted(totals))
    return total / np.maximum(totals.total(), 1)


def compute_buffer(name, versions, entries, optimizer, change, mean_flags, weights):
    """Return the buffer `name` of the version after the last of `versions`, by number.

    `mean_flags` is None unless the buffer has sentinels.
    """
    buffer = Buffer(name, versions, mean_flags is not None)
    parent, initial, has_sentinel = buffer.parent, buffer.initial, buffer.has_sentinel
    is_float, start = parent.dtype.kind == "f", buffer.clear_unset(parent)
    if optimizer.revision > 1:
        fraction = compute_buffer_fraction(entries, optimizer) if is_float else 1
        mean_change = change + average_bases(buffer.compute_offset, entries, weights)
        change = fraction * mean_change
    updated = (parent + (change if is_float else np.rint(change).astype(int))).astype(parent.dtype)
    if name.endswith("running_var"):
        updated = np.where(updated < 0, parent / 256 if optimizer.revision > 1 else parent, updated)
    if mean_flags is not None:
        shares = np.zeros(parent.shape)
        shares[has_sentinel] = mean_flags
        mean = (start + mean_change) / np.where(shares > 0, shares, 1)
        value = np.where(buffer.find_unset(parent), mean, start + fraction * (mean - start))
        value = np.where(has_sentinel, value if is_float else np.rint(value), 0)
        value = np.where(shares > 0, value.astype(parent.dtype), initial)
        updated = np.where(has_sentinel, value, updated)
    return updated


def list_terms(layer, tensors):
    rows = []
    for index, kernels in enumerate(tensors[layer["weight_name"]].astype(np.float64)):
        sums, squares = (np.array([item.sum() for item in x]) for x in (kernels, kernels**2))
        bias = tensors[layer["bias_name"]][index] if layer["bias_name"] else 0
        rows.append([bias, sums.sum(), squares.sum(), (sums**2).sum()])
    return np.array(rows).T.copy()


@np.errstate(all="ignore")
def correct_statistics(layer, versions, entries, expected, optimizer, first_version, weights):
    """Return the statistics of `layer` in `expected`, corrected for the step to those weights.

    A base before `first_version` counts as that version, because an earlier release merged it.
    `weights` are those of `average_bases`, by buffer.
    """
    parent, new = list_terms(layer, versions[max(versions)]), list_terms(layer, expected)
    if not np.isfinite(parent).all():
        return {}

    def compute_old_terms(name):
        offset = average_bases(
            lambda number: list_terms(layer, versions[max(number, first_version)]) - parent,
            entries,
            weights[name],
        )
        return parent + compute_buffer_fraction(entries, optimizer) * offset

    mean, variance = expected[layer["mean_name"]], expected[layer["variance_name"]]
    old = compute_old_terms(layer["mean_name"])
    change = new - old
    divisor = max(np.sum(old[1] ** 2), np.sum(change[1] ** 2))
    input_mean = np.sum(old[1] * (mean - old[0])) / divisor if divisor else 0
    old = compute_old_terms(layer["variance_name"])
    best_score, ratios = -1, None
    for share in 0.5 ** np.arange(8):
        old_gains, new_gains = (share * terms[2] + (1 - share) * terms[3] for terms in (old, new))
        implied = (variance / old_gains)[old[2] > 0]
        score = implied.sum() * implied.sum() / np.sum(implied**2) if implied.sum() else 0
        if ratios is None or score > best_score:
            best_score, ratios = score, np.where(old[2] > 0, new_gains / old_gains, 1)
    values = {
        layer["mean_name"]: mean + (input_mean * change[1] + change[0]),
        layer["variance_name"]: variance * np.clip(ratios, 1 / 16, 16),
    }
    values = {name: value.astype(mean.dtype) for name, value in values.items()}
    return {name: np.where(np.isfinite(x), x, expected[name]) for name, x in values.items()}
