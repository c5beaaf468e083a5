"""Calls into the user's object, whose results depend only on their arguments and a seed.

Each object has its own copies of the user's modules, and the global generators are seeded before
each call. So it does not matter which process makes the calls, or what that process did before.
"""

import copy
import dataclasses
import difflib
import functools
import inspect
import random
import re
import sys
import weakref
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar, cast

import numpy as np

from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.plugins.recordings import Recording, copy_argument, get_earlier_round_count
from orbitsplit.learning.plugins.witness_pool import WitnessPool, create_plugin
from orbitsplit.learning.plugins.witnesses import Witness, is_same_result, iterate_state
from orbitsplit.learning.seeding import CONSTRUCTION_SEED, seed_generators
from orbitsplit.scenario import Scenario
from orbitsplit.user_code.factories import Factory, find_factory
from orbitsplit.user_code.module_copies import ModuleCopies
from orbitsplit.user_code.workspace import watch_call

Result = TypeVar("Result")
_Call = tuple[Callable[[Any], Result], Sequence[object]]  # the conversion, and the arguments
# No result may exceed this multiple of the float32 values that it derives from, plus a constant.
MAX_SIZE_FACTOR = 16
MAX_EXTRA_BYTE_COUNT = 1 << 20
MISSPELLING_SIMILARITY = 0.85
_ENCODER_HINT = ". A pickle of a PyTorch tensor contains its memory address, so use torch.save"
_pools = weakref.WeakKeyDictionary[Factory, WitnessPool]()


class PluginError(JobError):
    """A plug-in's method has raised an exception or returned an invalid result."""


class HiddenStateError(PluginError):
    """A method's result depends on more than its arguments and the global generators."""


def find_plugin(scenario: Scenario, key_prefix: str) -> Factory | None:
    """Like `find_factory`. Witnesses repeat its objects' calls."""
    factory = find_factory(getattr(scenario, key_prefix.partition(".")[0]), key_prefix)
    if factory:
        _pools[factory] = WitnessPool(factory)
    return factory


class PluginInstance:
    def __init__(
        self,
        factory: Factory,
        seed: int | str,
        earlier_call_count: int = 0,
        seed_prefix: str = "plugin",
        role: str = "",
    ) -> None:
        """A plain loop would already have made `earlier_call_count` calls of each called method.

        An object that serves a round has a `role`, which those with the same calls share.
        """
        self._role, self._earlier_round_count = role, get_earlier_round_count()
        self._factory, self._earlier_call_count = factory, earlier_call_count
        self._description, self._sources = factory.description, factory.modules.sources
        self._seeds = random.Random(f"{seed_prefix}/{seed}")
        self._pool = _pools.get(factory)
        # From `_start_session`. `_object` is a witness itself if it has none.
        self._object: Any = None
        self._witness: Witness | None = None
        self._recording: Recording | None = None
        self._contexts: dict[int, tuple[object, ...]] = {}  # as those of a `Witness`

    def call_method(self, name: str, convert: Callable[[Any], Result], *values: object) -> Result:
        """Return the method's result after `convert`, which raises an exception if it is invalid."""
        return self.map_method(name, [(convert, values)])[0]

    def map_method(self, name: str, calls: Iterable[_Call[Result]]) -> list[Result]:
        """Like `call_method` for each (convert, values) in turn, but cheaper."""
        try:
            return self._compute_results(name, calls, {})
        except HiddenStateError:
            raise
        except (Exception, SystemExit) as error:
            raise PluginError(
                f"{self._description}: {name} failed: {format_user_error(error)}"
            ) from error

    def compute_result(
        self, name: str, convert: Callable[[Any], Result], *values: object, **keywords: object
    ) -> Result:
        """Like `call_method`, but it passes on the exceptions of the method and of `convert`.

        The method gets copies of `values`.
        """
        copies = list(map(copy_argument, values))
        return self._compute_results(name, [(convert, copies)], keywords)[0]

    def _compute_results(
        self, name: str, calls: Iterable[_Call[Result]], keywords: Mapping[str, object]
    ) -> list[Result]:
        if self._object is None:
            self._start_session()
        if self._witness:
            return [self._call_twice(name, *call, keywords) for call in calls]
        had_torch, results = "torch" in sys.modules, []
        with np.errstate(all="ignore"), watch_call(), self._copies.activate():
            for convert, values in calls:
                seed_generators(self._seeds.getrandbits(63))
                results.append(convert(getattr(self._object, name)(*values, **keywords)))
        if self._pool and not had_torch and "torch" in sys.modules:
            raise ImportError("it imported PyTorch unseeded; import torch at the top level")
        return results

    def _call_twice(
        self,
        name: str,
        convert: Callable[[Any], Result],
        values: Sequence[object],
        keywords: Mapping[str, object],
    ) -> Result:
        seed, witness, had_torch = (
            self._seeds.getrandbits(63),
            self._witness,
            "torch" in sys.modules,
        )

        def call_object(plugin: Any, copies: ModuleCopies, arguments: Sequence[object]) -> Result:
            seed_generators(seed)
            with np.errstate(all="ignore"), watch_call(), copies.activate():
                return convert(getattr(plugin, name)(*arguments, **keywords))

        if not (self._pool and witness and witness.is_usable):
            return call_object(self._object, self._copies, values)
        with self._pool.tracer.trace_call(name):
            result = call_object(self._object, self._copies, self._copy_arguments(values, 0))
        if self._recording:
            self._recording.add_call(name, values, keywords)
        repeated: Result | None = witness.repeat_call(
            name,
            lambda: call_object(witness.plugin, witness.copies, self._copy_arguments(values, 1)),
            self._earlier_call_count,
        )
        if repeated is None:
            return result
        if not had_torch and "torch" in sys.modules:  # The first call could not seed its generator.
            return repeated
        if not is_same_result(result, repeated):
            raise HiddenStateError(
                f"{self._factory.key}: {name} gave two results for the same inputs. It may use only "
                "its arguments and the global random generators: no clock, unseeded generator or "
                "file that changes, and no attribute or global variable from another node or "
                "round. A job creates the object anew for each, so that state would be lost. Keep "
                "it in a codec's bytes, an algorithm's targets, relay state or broadcast, or a "
                "strategy's state, or reset it whenever `context` is another object. If it caches "
                "an nn.Module, create that in __init__, because its constructor draws random values"
                f"{_ENCODER_HINT if name == 'encode_tensor' else ''} (docs/reference/extending.md)"
            )
        return result

    def prepare_witness(self, name: str, *values: object) -> None:
        """Start the session with a witness that has had a call of another node, with `values`."""

        def call_witness(witness: Witness) -> None:
            def call_method() -> None:
                seed_generators(copy.copy(self._seeds).getrandbits(63))
                with np.errstate(all="ignore"), watch_call(), witness.copies.activate():
                    getattr(witness.plugin, name)(*values)

            witness.repeat_call(name, call_method, 0)

        self._start_session(call_witness)

    def get_attribute(self, name: str, default: object) -> object:
        if self._object is None:
            self._start_session()
        return getattr(self._object, name, default)

    def list_parameter_names(self, method_name: str) -> list[str]:
        if self._object is None:
            self._start_session()
        return list(inspect.signature(getattr(self._object, method_name)).parameters)

    def _start_session(self, prepare: Callable[[Witness], None] | None = None) -> None:
        pool, factory = self._pool, self._factory
        witness = pool.take_idle_witness() if pool else None
        if pool and not pool.needs_new_object() and witness:
            if prepare:
                prepare(witness)
                pool.check_state(witness)
                prepare = None
            if not pool.has_state:
                self._object, self._copies = witness.plugin, witness.copies
                pool.lend_witness(witness, self)
                return
        self._copies = ModuleCopies()
        self._object = create_plugin(factory, self._copies)
        if pool:
            witness = witness or pool.create_witness(factory, self._object, self._copies)
            if self._role:
                witness = self._replay_earlier_rounds(pool, witness)
            pool.lend_witness(witness, self)
            self._witness = witness
            if prepare:
                prepare(witness)

    def _replay_earlier_rounds(self, pool: WitnessPool, witness: Witness) -> Witness:
        """Return `witness`, or a new one if the replay has made it unusable."""
        recording = pool.recordings.get(self._role) if pool.has_state else None

        def replay_round() -> None:
            with np.errstate(all="ignore"), watch_call(), witness.copies.activate():
                cast(Recording, recording).replay_calls(witness.plugin)

        seed_generators(CONSTRUCTION_SEED)
        witness.start_round(
            self._role, replay_round if recording else None, self._earlier_round_count
        )
        if not witness.is_usable:
            pool.recordings[self._role] = None
            return pool.create_witness(self._factory, self._object, self._copies)
        self._recording = Recording()
        weakref.finalize(self, _keep_recording, pool.recordings, self._role, self._recording)
        return witness

    def _copy_arguments(self, values: Sequence[object], object_index: int) -> list[object]:
        """A method may modify its arguments. Each object gets one context in all its calls.

        `object_index` is 0 for the job's object, and 1 for the witness.
        """
        arguments: list[object] = []
        for value in values:
            if dataclasses.is_dataclass(value):
                if id(value) not in self._contexts and self._witness:
                    self._contexts[id(value)] = value, copy.deepcopy(value)
                    self._witness.contexts = self._contexts
                arguments.append(self._contexts[id(value)][object_index])
            else:
                arguments.append(copy_argument(value))
        return arguments

    def list_methods(self, known_names: Collection[str]) -> frozenset[str]:
        """Return which of `known_names` the object has. Raise InputError for a misnamed one."""
        self._start_session()
        names = {
            name
            for name, value in inspect.getmembers_static(self._object)
            if name in known_names or not isinstance(value, property | functools.cached_property)
            if callable(getattr(self._object, name, None))
        }
        absent_names = sorted(set(known_names) - names)
        files = filter(None, (vars(item).get("__file__") for item in self._copies.modules.values()))
        source = b"".join(self._sources.contents[Path(file)] for file in files)
        for name in sorted(names - set(known_names)):
            if name[0] == "_" or re.search(rb"\.%b\b" % re.escape(name.encode()), source):
                continue
            method = getattr(self._object, name)
            is_hook = inspect.ismethod(method) and "context" in inspect.signature(method).parameters
            similarity = 0 if is_hook else MISSPELLING_SIMILARITY
            if matches := difflib.get_close_matches(name, absent_names, 1, similarity):
                raise InputError(
                    f"{self._description}: nothing calls its method {name}; rename it to "
                    f"{matches[0]}, or to another method of docs/reference/extending.md, or begin its name "
                    "with an underscore"
                )
        self._check_generators()
        return frozenset(names.intersection(known_names))

    def _check_generators(self) -> None:
        """A generator that is created anew for each round would repeat its values in each."""
        types: list[type] = [np.random.Generator, np.random.RandomState, random.Random]
        if torch := sys.modules.get("torch"):
            types.append(torch.Generator)
        for name, value, _ in iterate_state(self._object, self._copies):
            if isinstance(value, tuple(types)):
                raise InputError(
                    f"{self._description}: the random generator {name!r} would start anew in every "
                    "round; use the global generators of PyTorch, NumPy or random, which are seeded"
                )


def _keep_recording(
    recordings: dict[str, Recording | None], role: str, recording: Recording
) -> None:
    if recordings.get(role, recording) is not None:
        recordings[role] = recording


def get_size_limit(value_count: int) -> int:
    """Return the most bytes that a plug-in may derive from `value_count` float32 values."""
    return MAX_SIZE_FACTOR * 4 * value_count + MAX_EXTRA_BYTE_COUNT


def convert_tensor(value: Any, shape: tuple[int, ...] | None, subject: str) -> FloatArray:
    """Return a float32 copy of an array or a PyTorch tensor, which must have `shape` if given."""
    array = np.asarray(value.detach().numpy() if hasattr(value, "detach") else value)
    if array.dtype.kind not in "biuf":
        raise TypeError(f"{subject} is a {type(value).__name__}, expected an array of real numbers")
    if shape is not None and array.shape != shape:
        raise ValueError(f"{subject} has shape {array.shape}, expected {shape}")
    return np.array(array, np.float32, order="C")


def convert_tensors(result: Any, shapes: Mapping[str, tuple[int, ...]]) -> Tensors:
    """Return float32 copies of a dictionary's tensors, which must have exactly `shapes`."""
    if differing_names := require_dictionary(result).keys() ^ shapes.keys():
        raise ValueError(f"the result lacks or adds the tensors {sorted(differing_names)}")
    return {
        name: convert_tensor(result[name], shape, f"tensor {name!r}")
        for name, shape in shapes.items()
    }


def require_dictionary(result: Any) -> Mapping[str, Any]:
    if not isinstance(result, Mapping) or not all(isinstance(name, str) for name in result):
        raise TypeError(
            f"the result is a {type(result).__name__}, expected a dictionary of arrays by name"
        )
    return result


def require_finite(tensors: Tensors) -> Tensors:
    for name, tensor in tensors.items():
        if not np.isfinite(tensor).all():
            raise ValueError(f"tensor {name!r} has non-finite values")
    return tensors
