"""Converts the map-style data sets of `data.factory` to `.npy` files, once for each command."""

import contextlib
import fcntl
import hashlib
import importlib
import json
import os
import shutil
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.array_files import SPLITS
from orbitsplit.data.datasets import Dataset, load_dataset
from orbitsplit.data.recording import SPLIT_NAMES
from orbitsplit.errors import InputError, format_user_error
from orbitsplit.learning.plugins.dataset_classes import find_class_names, has_classes
from orbitsplit.learning.process_settings import isolate_caller
from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators
from orbitsplit.process_pool import map_in_pool
from orbitsplit.records.file_digests import list_link_targets
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import Data
from orbitsplit.system_limits import count_workers
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.reader_rules import get_reader_rules
from orbitsplit.user_code.factories import Factory
from orbitsplit.user_code.workspace import get_workspace, watch_call

CHUNK_ITEM_COUNT = 256
COMPARED_ITEM_COUNT = 32  # of each split, in each task
_INPUT_LIST_FILE = "inputs.json"  # the snapshot's files that the conversion has read
_Result = tuple[NDArray[Any], set[str]]


def load_job_dataset(scenario: Scenario, cache_directory: Path | None) -> Dataset:
    if not scenario.data.factory:
        return load_dataset(scenario)
    with (
        scenario.runtime.use_reader_rules(),
        convert_datasets(scenario.data, cache_directory) as directory,
    ):
        return load_dataset(scenario, directory)


@contextlib.contextmanager
def convert_datasets(
    settings: Data, cache_directory: Path | None, splits: Sequence[str] = SPLITS
) -> Iterator[Path]:
    """Yield the arrays' directory. Without `cache_directory`, only a mapping of a file outlasts it."""
    with contextlib.ExitStack() as stack:
        parent = cache_directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with contextlib.suppress(ImportError):  # The seeds must reach its generator.
            importlib.import_module("torch")
        with isolate_caller():
            source = _Source(settings)
            directory = parent / f"data-{source.key}"
            with directory.with_suffix(".lock").open("a") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)  # Unlike `flock`, a forked child does not hold it.
                if not directory.exists():
                    _write_arrays(source, splits, directory)
                    source = _Source(settings, 1)  # It draws any unseeded split anew.
            if workspace := get_workspace():
                workspace.add_inputs(json.loads((directory / _INPUT_LIST_FILE).read_text()))
            for split in source.open_datasets().keys() & splits:
                _compare_items(source, split, directory)
        yield directory


class _Source:
    def __init__(self, settings: Data, copy_index: int = 0) -> None:
        """Each `copy_index` has its own copies of the user's modules."""
        self._roots = [Path(settings.root_path)] if settings.root_path else []
        if (workspace := get_workspace()) and workspace.policy:
            for root in self._roots:
                workspace.policy.permit_paths(map(str, [root, *list_link_targets(root)]))
        seed_generators(CONSTRUCTION_SEED)
        self.factory = Factory(
            "data.factory", str(settings.factory), settings.arguments, len(self._roots), copy_index
        )
        digests = sorted(self.factory.modules.sources.digests.items())
        rules = get_reader_rules().learning_format
        identity = repr((settings.factory, settings.arguments, self._roots, digests, rules))
        self.key = hashlib.sha256(identity.encode()).hexdigest()[:32]
        self._pid = 0
        self._datasets: dict[str, Any] = {}
        self.class_names: list[str] | None = None
        self.has_wrapped_names = False  # whether only the data sets within the splits have them

    def open_datasets(self) -> dict[str, Any]:
        """Each process calls the factory, because a fork would share an open file's offset."""
        if self._pid != os.getpid():
            seed_generators(CONSTRUCTION_SEED)
            result = self.factory.create_object(*self._roots)
            with self._enclose_call("its result"):
                self._datasets, self.class_names = _parse_result(result)
                self.has_wrapped_names = result.get("class_names") is None and not any(
                    map(has_classes, self._datasets.values())
                )
            self._pid = os.getpid()
        return self._datasets

    def read_item(self, split: str, index: int) -> tuple[NDArray[Any], NDArray[Any]]:
        dataset = self.open_datasets()[split]
        with self._enclose_call(f"item {index} of {split!r}"):
            item = dataset[index]
            if not isinstance(item, tuple | list) or len(item) != 2:
                raise InputError(f"expected a pair of clip and label, not {type(item).__name__}")
            clip, label = np.asarray(item[0]), np.asarray(item[1])
            if clip.dtype.kind not in "buif" or label.dtype.kind not in "buif":
                raise InputError(f"expected numbers, not {clip.dtype} and {label.dtype}")
        # A data set may fill one buffer for every item.
        return clip.astype(np.float32 if clip.dtype == np.float64 else clip.dtype), label.copy()

    @contextlib.contextmanager
    def _enclose_call(self, subject: str) -> Iterator[None]:
        with watch_call(), self.factory.modules.activate():
            try:
                yield
            except (Exception, SystemExit) as error:
                cause = str(error) if isinstance(error, InputError) else format_user_error(error)
                raise InputError(f"{self.factory.description}: {subject}: {cause}") from error


def _parse_result(result: object) -> tuple[dict[str, Any], list[str] | None]:
    """Return the data sets by split, and the class names if it or the training set has them."""
    if not isinstance(result, Mapping):
        raise InputError(f"expected a dict of data sets by split, not {type(result).__name__}")
    datasets: dict[str, Any] = {}
    for name in (name for name in result if name != "class_names"):
        split = SPLIT_NAMES.get(normalize_name(str(name)))
        if split is None or split in datasets:
            raise InputError(f"the key {name!r} is unknown or repeated; expected {SPLITS}")
        if not len(result[name]):
            raise InputError(f"{name!r} is empty")
        datasets[split] = result[name]
    if not datasets.keys() >= {"train", "test"}:
        raise InputError(f"expected the keys 'train' and 'test', not {list(result)}")
    return datasets, find_class_names(datasets, result.get("class_names"))


def _write_arrays(source: _Source, splits: Sequence[str], directory: Path) -> None:
    staging = directory.with_suffix(".partial")
    shutil.rmtree(staging, ignore_errors=True)  # Its writer was killed.
    staging.mkdir(mode=0o700)  # The clips may be private.
    input_names: set[str] = set()
    class_count = 0
    for split in sorted(source.open_datasets().keys() & splits):
        labels, names = _write_clips(source, split, staging / f"{split}_images.npy")
        np.save(staging / f"{split}_labels.npy", labels)
        input_names |= names
        class_count = max(class_count, labels.shape[1] if labels.ndim > 1 else labels.max() + 1)
    (staging / _INPUT_LIST_FILE).write_text(json.dumps(sorted(input_names)))
    # A subset can have fewer classes than its source, and a `target_transform` can merge or add some.
    if source.class_names is not None and (
        len(source.class_names) == class_count or not source.has_wrapped_names
    ):
        np.save(staging / "class_names.npy", source.class_names)
    staging.rename(directory)


def _write_clips(source: _Source, split: str, path: Path) -> _Result:
    """Return their labels, and the inputs that the reading processes have recorded."""
    item_count = len(source.open_datasets()[split])
    first_clip, first_label = source.read_item(split, 0)
    if item_count * first_clip.nbytes > shutil.disk_usage(path.parent).free:
        raise InputError(
            f"{source.factory.description}: the clips of {split!r} take "
            f"{item_count * first_clip.nbytes:,} bytes, more than is free at {path.parents[1]}"
        )
    shape = (item_count, *first_clip.shape)
    offset = np.lib.format.open_memmap(path, "w+", first_clip.dtype, shape).offset

    def write_chunk(start: int) -> _Result:
        labels = []
        with path.open("r+b") as stream:
            stream.seek(offset + start * first_clip.nbytes)
            for index in range(start, min(start + CHUNK_ITEM_COUNT, item_count)):
                clip, label = source.read_item(split, index)
                if _describe_item(clip, label) != expected:
                    raise InputError(
                        f"{source.factory.description}: item {index} of {split!r} has "
                        f"{_describe_item(clip, label)}, but item 0 has {expected}"
                    )
                stream.write(clip.tobytes())
                labels.append(label)
        workspace = get_workspace()
        return np.array(labels), workspace.input_names if workspace else set()

    expected, starts = (
        _describe_item(first_clip, first_label),
        range(0, item_count, CHUNK_ITEM_COUNT),
    )
    chunk_labels, input_names = [], set()
    for labels, names in map_in_pool(write_chunk, starts, min(count_workers(), len(starts))):
        chunk_labels.append(labels)
        input_names |= names
    return np.concatenate(chunk_labels), input_names


def _describe_item(clip: NDArray[Any], label: NDArray[Any]) -> str:
    return f"a {clip.dtype} clip of shape {clip.shape} and a label of shape {label.shape}"


def _compare_items(source: _Source, split: str, directory: Path) -> None:
    clips, labels = (
        np.load(directory / f"{split}_{name}.npy", "r") for name in ("images", "labels")
    )
    item_count = len(source.open_datasets()[split])
    # A small data set's items are read repeatedly.
    for seed, index in enumerate(np.linspace(item_count - 1, 0, COMPARED_ITEM_COUNT, dtype=int), 1):
        seed_generators(seed)
        clip, label = source.read_item(split, int(index))
        if item_count != len(clips) or (
            clip.tobytes() != clips[index].tobytes() or not np.array_equal(label, labels[index])
        ):
            raise InputError(
                f"{source.factory.description}: item {index} of {split!r} differs between two "
                "reads. Each item is stored once, so move random transforms to augment_batch of "
                "training.algorithm_factory, and draw a split from the global generators"
            )
