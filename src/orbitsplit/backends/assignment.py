"""Passes a job to standing hosts and workers, which were forked before its world was built.

Building a world takes longer than a job's share of a host, so the coordinator builds it once and
the hosts map its arrays. The pickle is in a private temporary directory, beside the hosts' sockets.
"""

import dataclasses
import functools
import hashlib
import io
import mmap
import numbers
import pickle
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, cast

import numpy as np

from orbitsplit.backends.job_directories import ASSIGNMENT_NAME, get_job_directory
from orbitsplit.backends.plugin_calls import (
    PluginCaller,
    RemoteMethod,
    delegate_merger,
    delegate_policies,
)
from orbitsplit.contacts.routing import Router
from orbitsplit.data.datasets import Dataset
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.base import Section
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World
from orbitsplit.units import round_up

ALIGNMENT = 64
UNPICKLED_FIELDS = ("dataset", "learner", "router", "branch_counts")
# Jobs with equal values of these share one object, which a host unpickles once.
SHARED_FIELDS = ("plan", "relays", "sensors", "partition", "mobility", "placement")
MAX_SHARED_COUNT = 48
_HEADER = struct.Struct("<QQ")  # the offset and length of the index
# A sweep's jobs have most sections in common, and unpickling one validates it again.
_load_section = functools.lru_cache(maxsize=128)(pickle.loads)
Ranges = list[tuple[int, int]]


class Assignment(NamedTuple):
    world: World
    placement: Placement
    run_directory: Path


class NodeLearner(Learner):
    """What nodes read of a learner: its numbers, its version format and its merger."""

    def __init__(self, attributes: dict[str, Any], load_merger: Callable[[], Merger]) -> None:
        vars(self).update(attributes)
        self._load_merger = load_merger

    @functools.cached_property
    def merger(self) -> Merger:
        return self._load_merger()


def select_node_attributes(learner: Learner) -> dict[str, Any]:
    return {
        name: value
        for name, value in vars(learner).items()
        if isinstance(value, numbers.Number | VersionFormat) or name == "sensor_costs"
    }


def write_assignment(path: Path, assignment: Assignment, includes_learner: bool) -> bool:
    """Return whether the job's nodes call plug-ins. Standing workers need `includes_learner`."""
    world = assignment.world
    values = {
        field.name: getattr(world, field.name)
        for field in dataclasses.fields(world)
        if field.name not in UNPICKLED_FIELDS
    }
    values |= {
        "placement": assignment.placement,
        "run_directory": assignment.run_directory,
        "policies": delegate_policies(world),
        "learner_attributes": select_node_attributes(world.learner),
    }
    with path.open("xb") as stream:
        writer = _EntryWriter(stream)
        for name in SHARED_FIELDS:
            writer.write_entry(name, values.pop(name), is_shared=True)
        writer.write_entry("own", values)  # one pickle, so that it holds the scenario once
        writer.write_entry("merger", delegate_merger(world))
        if includes_learner:
            writer.write_entry("learner", world.learner)
        writer.write_index()
    return writer.has_remote_methods


class AssignmentReader:
    def __init__(self) -> None:
        self._shared: dict[bytes, Any] = {}  # by digest, least recently used first

    def read_assignment(self, path: Path, call_plugin: PluginCaller) -> Assignment:
        file = _MappedEntries(path, call_plugin)
        values = file.load_entry("own")
        for name, digest in file.shared_digests.items():
            value = self._shared.pop(digest, None)
            values[name] = self._shared[digest] = file.load_entry(name) if value is None else value
        while len(self._shared) > MAX_SHARED_COUNT:
            del self._shared[next(iter(self._shared))]
        # Long jobs drift hours apart, and would then evict each other's blocks at every wake-up.
        values |= {name: values[name].copy_for_job() for name in ("plan", "mobility")}
        placement, run_directory = values.pop("placement"), values.pop("run_directory")
        load_merger = functools.partial(file.load_entry, "merger")
        learner = NodeLearner(values.pop("learner_attributes"), load_merger)
        router = Router(values["plan"], values["timing"].slot_us)
        dataset = cast(Dataset, None)  # No node reads a clip.
        world = World(**values, learner=learner, router=router, dataset=dataset)
        return Assignment(world, placement, run_directory)


class LearnerReader:
    """Gives a standing worker the learner of each job whose assignment is in `directory`."""

    def __init__(self, directory: Path, dataset: Dataset) -> None:
        self._directory = directory
        self._dataset = dataset
        self._learners: dict[int, Learner] = {}

    def get_learner(self, job_id: int, base_version: int) -> Learner:
        if job_id not in self._learners:
            self._learners = {  # A job deletes its directory when it ends.
                other: learner
                for other, learner in self._learners.items()
                if get_job_directory(self._directory, other).exists()
            }
            file = _MappedEntries(get_job_directory(self._directory, job_id) / ASSIGNMENT_NAME)
            learner = file.load_entry("learner")
            learner.attach_inputs(self._dataset, file.load_entry("partition"))
            self._learners[job_id] = learner
        return self._learners[job_id]


class _EntryWriter:
    """Writes named pickles, with their arrays aligned beside them. Entries can share an array."""

    def __init__(self, stream: io.BufferedWriter) -> None:
        self._stream = stream
        self._end = _HEADER.size
        self._ranges: dict[str, Ranges] = {}  # by name: of its pickle, and then of its arrays
        self._shared_digests: dict[str, bytes] = {}
        # By address and length. Each buffer is kept, so that no other gets its address.
        self._parts: dict[tuple[int, int], tuple[memoryview, tuple[int, int]]] = {}
        self.has_remote_methods = False

    def write_entry(self, name: str, value: object, is_shared: bool = False) -> None:
        buffers: list[pickle.PickleBuffer] = []
        pickler = _EntryPickler(data := io.BytesIO(), 5, buffer_callback=buffers.append)
        pickler.dump(value)
        self.has_remote_methods |= pickler.has_remote_methods
        parts = [data.getbuffer(), *(buffer.raw() for buffer in buffers)]
        self._ranges[name] = list(map(self._write_part, parts))
        if is_shared:
            digest = hashlib.sha256()
            for part in parts:
                digest.update(part)
            self._shared_digests[name] = digest.digest()

    def write_index(self) -> None:
        self._stream.seek(self._end)
        length = self._stream.write(pickle.dumps((self._ranges, self._shared_digests)))
        self._stream.seek(0)
        self._stream.write(_HEADER.pack(self._end, length))

    def _write_part(self, part: memoryview) -> tuple[int, int]:
        key = (np.frombuffer(part, np.uint8).ctypes.data, len(part))
        if key not in self._parts:
            start = self._stream.seek(round_up(self._end, ALIGNMENT))
            self._end = start + self._stream.write(part)
            self._parts[key] = (part, (start, self._end))
        return self._parts[key][1]


class _EntryPickler(pickle.Pickler):
    has_remote_methods = False

    def persistent_id(self, value: object) -> str | bytes | None:
        if isinstance(value, Section) and not isinstance(value, Scenario):
            return pickle.dumps(value)
        if not isinstance(value, RemoteMethod):
            return None
        self.has_remote_methods = True
        return value.path


class _EntryUnpickler(pickle.Unpickler):
    call_plugin: PluginCaller | None

    def persistent_load(self, key: str | bytes) -> object:
        return _load_section(key) if isinstance(key, bytes) else RemoteMethod(key, self.call_plugin)


class _MappedEntries:
    def __init__(self, path: Path, call_plugin: PluginCaller | None = None) -> None:
        with path.open("rb") as stream:
            self._view = memoryview(mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_COPY))
        offset, length = _HEADER.unpack_from(self._view)
        self._ranges, self.shared_digests = pickle.loads(self._view[offset : offset + length])
        self._call_plugin = call_plugin

    def load_entry(self, name: str) -> Any:
        data, *buffers = [self._view[start:end] for start, end in self._ranges[name]]
        unpickler = _EntryUnpickler(io.BytesIO(data), buffers=buffers)
        unpickler.call_plugin = self._call_plugin
        return unpickler.load()
