"""Passes the next job to host processes that were forked for an earlier one.

Building a world takes longer than forking, so the coordinator builds it once and the hosts map its
arrays. The pickle is in an anonymous file that only the coordinator and its children hold.
"""

import dataclasses
import itertools
import mmap
import os
import pickle
import struct
from pathlib import Path
from typing import NamedTuple

from orbitsplit.backends.processes import create_memory_file
from orbitsplit.contacts.routing import Router
from orbitsplit.learning.learner import Learner
from orbitsplit.protocol.policies import load_policies
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World
from orbitsplit.units import round_up

ALIGNMENT = 64
# A pickle would turn the learner's views of one array into separate arrays.
UNPICKLED_FIELDS = ("dataset", "learner", "policies", "router", "branch_counts")
_HEADER = struct.Struct("<QQ")  # the offset and length of the index


class Assignment(NamedTuple):
    world: World
    placement: Placement
    run_directory: Path
    socket_directory: Path


class AssignmentFile:
    """Create it before forking. Writing to it invalidates the assignment that was last read."""

    def __init__(self) -> None:
        self._stream = os.fdopen(create_memory_file("assignment"), "r+b")

    def write_assignment(self, assignment: Assignment) -> None:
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
        for offset, part in zip((0, *offsets, index_offset), parts, strict=True):
            self._stream.seek(offset)
            self._stream.write(part)
        self._stream.flush()

    def read_assignment(self, inherited: World) -> Assignment:
        """Return the assignment, with the data set of `inherited`."""
        view = memoryview(mmap.mmap(self._stream.fileno(), 0, access=mmap.ACCESS_COPY))
        index_offset, index_length = _HEADER.unpack_from(view)
        data, offsets, lengths = pickle.loads(view[index_offset : index_offset + index_length])
        buffers = [view[offset:][:length] for offset, length in zip(offsets, lengths, strict=True)]
        fields, other_values = pickle.loads(data, buffers=buffers)
        scenario, dataset = fields["scenario"], inherited.dataset
        world = World(
            **fields,
            dataset=dataset,
            learner=Learner(scenario, dataset, fields["partition"], fields["relays"].count),
            policies=load_policies(scenario),
            router=Router(fields["plan"], fields["timing"].slot_us),
        )
        return Assignment(world, *other_values)
