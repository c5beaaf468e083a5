"""Rebuilds a version's PyTorch model and its preprocessing from a run directory."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar, cast

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from orbitsplit.data.clip_array import ClipArray, list_batches, standardize_images
from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.preprocessing import Preprocessing, describe_preprocessing
from orbitsplit.errors import InputError, format_user_error
from orbitsplit.hash_seed import call_with_job_hash_seed, has_job_hash_seed
from orbitsplit.inference.parallel import map_stateful_batches
from orbitsplit.inference.passes import call_seeded, compute_logits, repeat_first_pass
from orbitsplit.inference.pickling import register_reducers
from orbitsplit.inference.rebuilding import describe_other_model, rebuild_modules
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.architecture import list_children
from orbitsplit.learning.models.logit_comparison import has_same_logits
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.process_settings import (
    ProcessSettings,
    apply_process_settings,
    isolate_caller,
    read_process_settings,
)
from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.layout import RUN_FILE, SCENARIO_FILE
from orbitsplit.records.probes import check_probe_files, read_probe
from orbitsplit.records.run import Run, convert_version
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.relocation import iterate_copies
from orbitsplit.scenario.sections.control import Runtime
from orbitsplit.scenario.sections.data import Data
from orbitsplit.scenario.sections.learning import Model
from orbitsplit.user_code.module_copies import ModuleCopies
from orbitsplit.user_code.stored_code import StoredCode, open_stored_code, restore_named_files

BATCH_SIZE = 64

_Result = TypeVar("_Result")
_Section = TypeVar("_Section", Data, Model)
# A later load reuses the modules without executing their top level, but needs its effect.
_factory_settings: dict[ModuleCopies, ProcessSettings] = {}
# Each has been compared with a new interpreter, which takes seconds.
_order_independent_models: set[tuple[ModuleCopies, Path, bool]] = set()


@dataclass(frozen=True)
class Classifier:
    """A version with all that its use needs."""

    model: nn.Module
    version: int
    cut: int | str
    input_shape: tuple[int, ...]
    class_names: list[str]
    preprocessing: Preprocessing
    settings: ProcessSettings  # as the model's factory has left them
    code: StoredCode | None = None  # of the user's model

    def call_function(self, function: Callable[[], _Result]) -> _Result:
        """Call `function`, which uses the model, as a job does. It excludes other threads' calls."""

        def call_in_isolation() -> _Result:
            with isolate_caller(self.settings, is_random=self.code is not None):
                return function()

        return self.code.call_function(call_in_isolation) if self.code else call_in_isolation()

    def standardize_clips(self, clips: NDArray[np.generic]) -> NDArray[np.float32]:
        images = clips.astype(np.float32).reshape(-1, *self.input_shape)
        standardize_images(images, self.preprocessing.mean, self.preprocessing.standard_deviation)
        return images

    def compute_logits(self, clips: NDArray[np.generic] | ClipArray) -> NDArray[np.float32]:
        """Return N x classes for `clips` as a data set stores them."""

        def run_model(values: torch.Tensor) -> torch.Tensor:
            with torch.no_grad():
                if self.code:
                    return call_seeded(self.model, self.cut, values)
                return cast(torch.Tensor, self.model(values))

        def compute_batch(batch: slice) -> NDArray[np.float32]:
            images = torch.from_numpy(self.standardize_clips(clips[batch]))
            # A model's `squeeze()` would remove the axis of a single clip.
            values = images if len(images) > 1 else torch.cat([images, images])
            # With more threads, OpenMP spins after each operator (journal/command-speed.md).
            logits = self.call_function(functools.partial(run_model, values))[: len(images)]
            return logits.numpy().copy()

        batches = list_batches(len(clips), BATCH_SIZE)
        return np.concatenate(map_stateful_batches(self.model, compute_batch, batches))


def load_classifier(
    run: Run,
    version: int | None,
    factory: str | None,
    data_path: Path | None = None,
    relay: int | None = None,
) -> Classifier:
    """`data_path` may be the moved data set of a run that stores no preprocessing."""
    version = resolve_version(run, version)
    model, settings, code = _build_model(run, version, factory, relay)
    return Classifier(
        model,
        version,
        _convert_model_settings(run).cut,
        tuple(run.info["model"]["input_shape"]),
        run.info["class_names"],
        load_preprocessing(run, data_path),
        settings,
        code,
    )


def resolve_version(run: Run, version: int | None) -> int:
    version = run.final_version if version is None else version
    if version is None:
        raise InputError(f"{run.path}: no version has been evaluated yet; name one with --version")
    return convert_version(version, "version")


def require_relay(run: Run, relay: int | None) -> None:
    """A version alone has the untrained values of the local tensors."""
    if relay is None and (names := run.info["model"].get("local_names")):
        raise InputError(
            f"{run.path}: each relay has its own {names[0]} (model.local); choose one with --relay"
        )


def load_model(
    run: Run, version: int | None, factory: str | None, relay: int | None = None
) -> nn.Module:
    model = _build_model(run, resolve_version(run, version), factory, relay)[0]
    register_reducers(model)
    return model


def _build_model(
    run: Run, version: int, factory: str | None, relay: int | None = None
) -> tuple[nn.Module, ProcessSettings, StoredCode | None]:
    tensors, path = _load_checked_version(run, version), run.get_version_path(version)
    own_tensors = tensors if relay is None else tensors | run.load_local_tensors(version, relay)
    settings = _convert_model_settings(run)
    input_shape, class_count = tuple(run.info["model"]["input_shape"]), len(run.info["class_names"])
    with isolate_caller(is_random=False):
        from orbitsplit.learning.models import torch_model  # It changes the thread count.

        if (factory or settings.factory) is None:
            children = list_children(settings, input_shape, class_count)
            model = torch_model.create_builtin_module(children, own_tensors)
            return model.eval(), ProcessSettings(), None
    code, run = _open_code(run, settings, factory), Run(run.path.absolute())
    settings = code.scenario.model
    description = f"{run.path}: model.factory = {settings.factory!r}"
    # The logits of a migrated job are those of a model that may have float64 tensors.
    probe = None if _was_trained_in_float32(run, version) else read_probe(run, version)
    clips = probe.clips if probe else _draw_clips(input_shape)
    needs_same_logits = probe is not None and factory is None

    def is_same_model(sample: nn.Module, modules: ModuleCopies) -> bool:
        """A `factory` may differ from the job's, but not from itself with the job's hash seed."""
        compute = functools.partial(compute_logits, sample, settings.cut)
        key = modules, run.path, version == 0  # The output layer of version 0 may be all zeros.
        if not needs_same_logits and (has_job_hash_seed() or key in _order_independent_models):
            return True
        if probe:
            state = tensors if probe.version == version else run.load_version(probe.version)
            if has_same_logits(compute, state, clips, probe.logits):
                return True
            if needs_same_logits:
                check_probe_files(run)
        elif run.info["format_version"] < 4:  # Its job had no fixed hash seed.
            return True
        reference = functools.partial(_compute_reference, run.path, factory, version, clips)
        if needs_same_logits or not has_same_logits(
            compute, tensors, clips, call_with_job_hash_seed(reference)
        ):
            return False
        _order_independent_models.add(key)
        return True

    def build_user_model() -> tuple[nn.Module, ProcessSettings]:
        with isolate_caller():
            modules = torch_model.load_model_factory(settings, run.settings["seed"]).modules
            apply_process_settings(_factory_settings.setdefault(modules, read_process_settings()))
            sample, model = rebuild_modules(
                _bind_factory(run, settings, version),
                input_shape,
                lambda module: compute_logits(module, settings.cut, tensors, clips),
                description,
                modules,
            )
            try:
                load_state(model, {name: value.copy() for name, value in own_tensors.items()})
                if not is_same_model(sample, modules):
                    raise describe_other_model(description, needs_same_logits)
            except InputError:
                raise
            except (Exception, SystemExit) as error:
                raise InputError(
                    f"{path} does not fit {settings.factory!r}: {format_user_error(error)}"
                ) from error
            process_settings = _factory_settings[modules] = read_process_settings()
        model.eval()
        return model, process_settings

    return *code.call_function(build_user_model), code


def _load_checked_version(run: Run, version: int) -> Tensors:
    tensors = run.load_version(version)
    path = run.get_version_path(version)
    if not run.has_intact_version(version):
        raise InputError(
            f"{path}: it differs from its manifest, {path.stem}.json; `orbitsplit recover` rebuilds them"
        )
    return tensors


def _draw_clips(input_shape: tuple[int, ...]) -> FloatArray:
    """Return clips for a run that stores none. They are positive, which a logarithm needs."""
    return np.random.default_rng(0).random((PROBE_CLIP_COUNT, *input_shape), np.float32)


def _was_trained_in_float32(run: Run, version: int) -> bool:
    """Formats 1 to 3 converted a model's float64 tensors too."""
    is_earlier = version < run.format_history.get_first_version(5)
    return bool(is_earlier and run.earlier_release and run.earlier_release.format_version < 4)


def _bind_factory(run: Run, settings: Model, version: int) -> Callable[[], nn.Module]:
    from orbitsplit.learning.models.torch_model import call_model_factory, create_user_module

    input_shape, class_count = tuple(run.info["model"]["input_shape"]), len(run.info["class_names"])
    settings = msgspec.structs.replace(settings, frozen=None)  # The caller gets its own class.
    arguments = settings, input_shape, class_count, run.settings["seed"]
    if _was_trained_in_float32(run, version):
        return lambda: call_model_factory(*arguments).float()
    return functools.partial(create_user_module, *arguments)


def _compute_reference(
    run_directory: Path, factory: str | None, version: int, clips: FloatArray
) -> FloatArray:
    """Return the logits of `clips`, in a disposable process."""
    run = Run(run_directory)
    code = _open_code(run, _convert_model_settings(run), factory)
    create_module = _bind_factory(run, code.scenario.model, version)

    def run_model() -> FloatArray:
        repeat_first_pass(create_module(), clips.shape[1:])
        tensors = run.load_version(version)
        return compute_logits(create_module(), code.scenario.model.cut, tensors, clips)

    return code.call_function(run_model)


def load_preprocessing(run: Run, data_path: Path | None = None) -> Preprocessing:
    """Return what the run stores, or else compute it again from the run's data set."""
    if "preprocessing" not in run.info:
        if not run.settings["data"].get("standardize", True):
            return Preprocessing(0.0, 1.0, False, None)
        scenario = Scenario(
            data=find_data_settings(run, data_path), runtime=Runtime(strict_inputs=False)
        )
        return describe_preprocessing(load_dataset(scenario))
    try:
        return msgspec.convert(run.info["preprocessing"], Preprocessing)
    except msgspec.ValidationError as error:
        raise InputError(f"{run.path / RUN_FILE}: preprocessing: {error}") from error


def find_data_settings(run: Run, data_path: Path | None = None) -> Data:
    """Return the run's `[data]`, whose path is its own or `data_path`: whichever has its clips."""
    settings = _convert_section(run, "data", Data)
    if source := settings.get_source_path():
        name = "path" if settings.path else "root_path"
        digest = run.info["provenance"]["input_sha256"].get(f"data.{name}")
        copies = iterate_copies(Path(source), digest, [run.path])
        path = next(
            copies, data_path if data_path and hash_if_readable(data_path) == digest else None
        )
        if path is None:
            cause = (
                "" if "preprocessing" in run.info else "does not store its standardisation, and "
            )
            raise InputError(
                f"{run.path} {cause}needs its data set, but {source} is absent or has "
                "changed; restore the file, or give evaluate a copy of it as --data"
            )
        settings = msgspec.structs.replace(settings, **{name: str(path)})
    return settings


def _convert_section(run: Run, name: str, section: type[_Section]) -> _Section:
    try:
        return msgspec.convert(run.settings.get(name, {}), section)
    except msgspec.ValidationError as error:
        raise InputError(f"{run.path / SCENARIO_FILE}: [{name}]: {error}") from error


def _convert_model_settings(run: Run) -> Model:
    """A job with sensor types has split its model at the deepest cut of those."""
    settings = _convert_section(run, "model", Model)
    if "sensor_types" not in run.info:
        return settings
    return msgspec.structs.replace(settings, cut=run.info["model"]["cut"])


def _open_code(run: Run, settings: Model, factory: str | None) -> StoredCode:
    """Another `factory` runs in place, with the run's files of `model.arguments`."""
    scenario = Scenario(
        model=msgspec.structs.replace(settings, factory=factory or settings.factory)
    )
    prefixes = ("model.arguments.",) if factory else ("model.arguments.", "model.factory")
    arguments = scenario, run.path, lambda key: key.startswith(prefixes)
    try:
        if factory:
            return StoredCode(restore_named_files(*arguments))
        with open_stored_code(*arguments, is_kept=True) as code:
            return code
    except InputError as error:
        hint = ", or name the same model with --factory FILE.py:FUNCTION"
        raise InputError(
            f"{run.path} was trained with model.factory = {settings.factory!r}, but {error}"
            + (hint if "model.arguments." not in str(error) and factory is None else "")
        ) from error
