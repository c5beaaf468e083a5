import gc
import pickle
import random
import subprocess
from collections import deque
from copy import copy as copy_shallowly
from enum import Enum

import msgspec
import numpy as np
import pytest
from tests.protocol.harness import create_ground_scenario, create_ring_scenario, create_trial

from orbitsplit.attributes import list_attribute_names
from orbitsplit.simulation.progress import Progress
from orbitsplit.simulation.state_codec import (
    STATE_PACKAGES,
    EncodedState,
    decode_state,
    encode_state,
)
from orbitsplit.simulation.state_files import StateLoader, StateReader, StateWriter
from orbitsplit.simulation.world import build_world


class MemoryFiles(dict):
    def read_file(self, name):
        return self.get(name, b"")

    write_file = dict.__setitem__


def copy_state(state, saved_references=None, restored_references=None):
    files = MemoryFiles()
    StateWriter(files, "checkpoint", saved_references or {}).write_unit("unit", state)
    return StateLoader(files, "checkpoint", restored_references or {}).load_unit("unit")


def test_values_keep_their_types():
    values = [(1, b"x" * 9999), {(1, 2): {3}}, frozenset([b"a"]), deque([1.5], 4), np.float32(0.1)]
    assert repr(copy_state(values)) == repr(values)


def test_shared_objects_cycles_and_methods_keep_their_identity():
    progress = Progress()
    progress.unconfirmed.append({progress.is_round_empty: progress.diverged_relays})
    copy = copy_state(progress)
    [(method, relays)] = copy.unconfirmed[0].items()
    assert method == copy.is_round_empty
    assert relays is copy.diverged_relays is not progress.diverged_relays


def test_generator_continues_its_stream():
    generator = random.Random(1)
    generator.gauss()
    copy = copy_state(generator)
    assert (copy.gauss(), copy.random()) == (generator.gauss(), generator.random())


def test_reference_becomes_the_readers_own_object():
    saved, restored = object(), object()
    assert copy_state([saved], {"world": saved}, {"world": restored}) == [restored]


def test_array_is_writable_and_its_views_are_refused():
    array = np.arange(6).reshape(2, 3)
    copy = copy_state(array)
    copy += 1
    assert copy.tolist() == (array + 1).tolist()
    with pytest.raises(TypeError, match="two views"):
        copy_state([array, array[0]])


@pytest.mark.parametrize("value", [lambda: 0, object(), iter([]), msgspec.msgpack.Encoder()])
def test_foreign_object_is_not_encoded(value):
    with pytest.raises(TypeError, match="cannot hold"):
        copy_state([value])


def test_foreign_class_is_not_decoded():
    root = encode_state(Progress(), {}, None).root
    state = EncodedState([(subprocess.__name__, "Popen", ())], root)
    with pytest.raises(TypeError, match="cannot hold"):
        decode_state(state, {}, StateReader(MemoryFiles(), "checkpoint", {}))


def has_dictionary(instance):
    """Return whether the attributes of `instance` have moved into a `__dict__`."""
    names = set(list_attribute_names(instance))
    return any(type(item) is dict and names <= item.keys() for item in gc.get_referents(instance))


def test_saving_and_restoring_create_no_instance_dictionary():
    progress = Progress()
    assert not any(map(has_dictionary, (copy_state(progress), progress)))


def test_unpickled_and_copied_world_objects_have_no_instance_dictionary(tmp_path):
    world = build_world(create_ring_scenario(tmp_path))
    for instance in (world.timing, world.plan, world.mobility, world.relays, world.sensors):
        copies = pickle.loads(pickle.dumps(instance, 5)), copy_shallowly(instance)
        assert not any(map(has_dictionary, copies)), type(instance)


@pytest.mark.parametrize("create_scenario", [create_ring_scenario, create_ground_scenario])
def test_every_attribute_of_a_running_job_is_listed(tmp_path, create_scenario):
    trial = create_trial(create_scenario(tmp_path), 600)
    trial.simulate()
    instances = [
        item
        for item in gc.get_objects()
        if str(type(item).__module__).startswith(STATE_PACKAGES) and hasattr(item, "__dict__")
    ]
    instances = [item for item in instances if not isinstance(item, Enum)]
    mutable = [item for item in instances if type(item).__setattr__ is object.__setattr__]
    assert {"Simulation", "Aggregator", "Cell"} <= {type(item).__name__ for item in mutable}
    for item in mutable:
        assert vars(item).keys() <= set(list_attribute_names(item)), type(item)
