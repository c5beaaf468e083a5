"""Calls the user's codec and algorithm from their own files, as docs/reference/extending.md specifies."""

import importlib
import random
import runpy
import sys
from types import SimpleNamespace

import numpy as np

BROADCAST_PREFIX, EXTRAS_PREFIX, ENCODED_NAME = "broadcast/", "extras/", "payload/encoded"
CHECKSUM_BYTE_COUNT = 16


def create_plugin(training, name):
    """Return the object of the factory `name` in the table `training`, or None."""
    if f"{name}_factory" not in training:
        return None
    source, _, attribute = training[f"{name}_factory"].rpartition(":")
    is_file = source.endswith(".py")
    for _ in range(2):  # The first pass may import PyTorch, before it can be seeded.
        if torch := sys.modules.get("torch"):
            torch.manual_seed(0)
        np.random.seed(0)
        random.seed(0)
        variables = runpy.run_path(source) if is_file else vars(importlib.import_module(source))
        plugin = variables[attribute](**training.get(f"{name}_arguments", {}))
    return plugin


def select_tensors(tensors, prefix):
    return {
        name.removeprefix(prefix): value
        for name, value in tensors.items()
        if name.startswith(prefix)
    }


def decode_words(training, data, shapes, scales):
    """Return all words of a payload of the user's codec. `shapes` are the parameters', by name."""
    codec, lengths = (
        create_plugin(training, "update_codec"),
        np.frombuffer(data, "<u4", len(shapes), CHECKSUM_BYTE_COUNT),
    )
    words, start = {}, CHECKSUM_BYTE_COUNT + lengths.nbytes
    for (name, shape), length in zip(shapes.items(), lengths.tolist(), strict=True):
        change = np.asarray(codec.decode_tensor(data[start : start + length], shape), np.float32)
        words[name], start = np.rint(change.astype(np.float64) * scales[name]), start + length
    return words, np.frombuffer(data, "<i4", offset=start)


def compute_broadcast(training, parent, changes, **summary):
    """Return the next version's broadcast tensors, given the mean `changes` with the extras."""
    algorithm = create_plugin(training, "algorithm")
    if not hasattr(algorithm, "update_broadcast"):
        return {}
    broadcast, extras = (
        {name: np.array(value, np.float32) for name, value in select_tensors(*pair).items()}
        for pair in ((parent, BROADCAST_PREFIX), (changes, EXTRAS_PREFIX))
    )
    result = algorithm.update_broadcast(broadcast, extras, SimpleNamespace(**summary))
    return {
        BROADCAST_PREFIX + name: np.asarray(value, np.float32) for name, value in result.items()
    }
