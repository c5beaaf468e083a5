"""Passes a job to standing hosts, which were forked before its world was built.

Building a world takes longer than a job's share of a host, so the coordinator builds it once and
the hosts map its arrays. The pickle is in a private temporary directory, beside the hosts' sockets.
"""

import dataclasses
import itertools
import mmap
import pickle
import struct
from pathlib import Path
from typing import NamedTuple

from orbitsplit.contacts.routing import Router
from orbitsplit.data.datasets import Dataset
from orbitsplit.protocol.policies import load_policies
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World
from orbitsplit.units import round_up

ALIGNMENT = 64
UNPICKLED_FIELDS = ("dataset", "policies", "router", "branch_counts")
_HEADER = struct.Struct("<QQ")  # the offset and length of the index


class Assignment(NamedTuple):
    world: World
    placement: Placement
    run_directory: Path


def write_assignment(path: Path, assignment: Assignment) -> None:
    world, *other_values = assignment
    fields = {
        field.name: getattr(world, field.name)
        for field in dataclasses.fields(world)
        if field.name not in UNPICKLED_FIELDS
    }
    buffers: list[pickle.PickleBuffer] = []
    data = pickle.dumps((fields, other_values), 5, buffer_callback=buffers.append)
    lengths = [buffer.raw().nbytes for buffer in buffers]
    padded_lengths = (round_up(length, ALIGNMENT) for length in lengths)
    *offsets, index_offset = itertools.accumulate(padded_lengths, initial=ALIGNMENT)
    index = pickle.dumps((data, offsets, lengths))
    header = _HEADER.pack(index_offset, len(index))
    parts: list[bytes | memoryview] = [header, *(buffer.raw() for buffer in buffers), index]
    with path.open("xb") as stream:
        for offset, part in zip((0, *offsets, index_offset), parts, strict=True):
            stream.seek(offset)
            stream.write(part)


def read_assignment(path: Path, dataset: Dataset) -> Assignment:
    """`dataset` is the job's, which the host has inherited."""
    with path.open("rb") as stream:
        view = memoryview(mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_COPY))
    index_offset, index_length = _HEADER.unpack_from(view)
    data, offsets, lengths = pickle.loads(view[index_offset : index_offset + index_length])
    buffers = [view[offset:][:length] for offset, length in zip(offsets, lengths, strict=True)]
    fields, other_values = pickle.loads(data, buffers=buffers)
    fields["learner"].dataset = dataset
    world = World(
        **fields,
        dataset=dataset,
        policies=load_policies(fields["scenario"]),
        router=Router(fields["plan"], fields["timing"].slot_us),
    )
    return Assignment(world, *other_values)
