import random
import subprocess
from collections import deque

import msgspec
import numpy as np
import pytest

from orbitsplit.simulation.progress import Progress
from orbitsplit.simulation.state_codec import EncodedState, decode_state, encode_state
from orbitsplit.simulation.state_files import StateReader, StateWriter


class MemoryFiles(dict):
    def read_file(self, name):
        return self.get(name, b"")

    write_file = dict.__setitem__


def copy_state(state, saved_references=None, restored_references=None):
    files = MemoryFiles()
    StateWriter(files, "checkpoint", saved_references or {}, set()).write_unit("unit", state)
    return StateReader(files, "checkpoint", restored_references or {}).read_unit("unit")[0]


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
