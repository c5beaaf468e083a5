"""Rebuilds a version's PyTorch model and its preprocessing from a run directory."""

import contextlib
import copy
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

from orbitsplit.data.datasets import load_dataset, standardize_images
from orbitsplit.data.preprocessing import Preprocessing, describe_preprocessing
from orbitsplit.errors import InputError, format_user_error
from orbitsplit.inference.pickling import register_reducers
from orbitsplit.inference.rebuilding import rebuild_module
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.models.architecture import list_children
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.models.torch_fingerprint import compute_fingerprint, run_first_pass
from orbitsplit.learning.process_settings import (
    ProcessSettings,
    apply_process_settings,
    isolate_caller,
    read_process_settings,
)
from orbitsplit.learning.seeding import seed_generators
from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.layout import RUN_FILE, SCENARIO_FILE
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


@dataclass(frozen=True)
class Classifier:
    """A version with all that its use needs. The first `cut` children of `model` are the front."""

    model: nn.Sequential
    version: int
    cut: int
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

    def compute_logits(self, clips: NDArray[np.generic]) -> NDArray[np.float32]:
        """Return N x classes for `clips` as a data set stores them."""
        model, outputs = _add_seeding(self.model, self.cut) if self.code else self.model, []

        def run_model(values: torch.Tensor) -> torch.Tensor:
            with torch.no_grad():
                return cast(torch.Tensor, model(values))

        # As in a job's evaluation, a last clip joins the previous batch.
        for batch in np.split(clips, range(BATCH_SIZE, len(clips) - 1, BATCH_SIZE)):
            images = torch.from_numpy(self.standardize_clips(batch))
            # A model's `squeeze()` would remove the axis of a single clip.
            values = images if len(images) > 1 else torch.cat([images, images])
            # With more threads, OpenMP spins after each operator (journal/command-speed.md).
            outputs.append(self.call_function(functools.partial(run_model, values))[: len(images)])
        return torch.cat(outputs).numpy()


class _Seeding(nn.Module):
    def forward(self, values: torch.Tensor) -> torch.Tensor:
        seed_generators(0)
        return values


def _add_seeding(model: nn.Sequential, cut: int) -> nn.Sequential:
    """Return a view that seeds each half as a job does, for layers that are random in evaluation."""
    view, children = copy.copy(model), list(model)
    view._modules = nn.Sequential(_Seeding(), *children[:cut], _Seeding(), *children[cut:])._modules
    return view


def load_classifier(
    run: Run, version: int | None, factory: str | None, data_path: Path | None = None
) -> Classifier:
    """`data_path` may be the moved data set of a run that stores no preprocessing."""
    version = resolve_version(run, version)
    model, settings, code = _build_model(run, version, factory)
    return Classifier(
        model,
        version,
        run.settings["model"]["cut"],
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


def load_model(run: Run, version: int | None, factory: str | None) -> nn.Sequential:
    model = _build_model(run, resolve_version(run, version), factory)[0]
    register_reducers(model)
    return model


def _build_model(
    run: Run, version: int, factory: str | None
) -> tuple[nn.Sequential, ProcessSettings, StoredCode | None]:
    tensors, path = _load_checked_version(run, version), run.get_version_path(version)
    settings = _convert_section(run, "model", Model)
    input_shape, class_count = tuple(run.info["model"]["input_shape"]), len(run.info["class_names"])
    with isolate_caller(is_random=False):
        from orbitsplit.learning.models import torch_model  # It changes the thread count.

        if (factory or settings.factory) is None:
            children = list_children(settings, input_shape, class_count)
            model = torch_model.create_builtin_module(children, tensors)
            return model.eval(), ProcessSettings(), None
    code, run = _open_code(run, settings, factory), Run(run.path.absolute())
    settings = code.scenario.model

    def build_user_model() -> tuple[nn.Sequential, ProcessSettings]:
        with isolate_caller():
            modules = torch_model.load_model_factory(settings, run.settings["seed"]).modules
            apply_process_settings(_factory_settings.setdefault(modules, read_process_settings()))
            model = rebuild_module(
                _bind_factory(run, settings),
                input_shape,
                run.info.get("model_fingerprint", []),
                _load_fingerprint_tensors(run),
                f"{run.path}: model.factory = {settings.factory!r}",
                functools.partial(_compute_reference, run.path, factory) if factory else None,
            )
            process_settings = _factory_settings[modules] = read_process_settings()
        try:
            load_state(model, tensors)
        except RuntimeError as error:
            raise InputError(
                f"{path} does not fit {settings.factory!r}: {format_user_error(error)}"
            ) from error
        return model.eval(), process_settings

    return *code.call_function(build_user_model), code


def _load_checked_version(run: Run, version: int) -> Tensors:
    tensors = {name: value.copy() for name, value in run.load_version(version).items()}
    path = run.get_version_path(version)
    if not run.has_intact_version(version):
        raise InputError(f"{path}: it differs from its manifest; `orbitsplit recover` rebuilds it")
    return tensors


def _load_fingerprint_tensors(run: Run) -> Tensors:
    """Return version 0, or none if it is lost. Most factories create the same values again."""
    with contextlib.suppress(InputError):
        return _load_checked_version(run, 0)
    return {}


def _bind_factory(run: Run, settings: Model) -> Callable[[], nn.Sequential]:
    from orbitsplit.learning.models.torch_model import create_user_module

    input_shape, class_count = tuple(run.info["model"]["input_shape"]), len(run.info["class_names"])
    return functools.partial(
        create_user_module, settings, input_shape, class_count, run.settings["seed"]
    )


def _compute_reference(run_directory: Path, factory: str) -> list[float]:
    """Return the fingerprint of `factory`, in a disposable process."""
    run = Run(run_directory)
    code = _open_code(run, _convert_section(run, "model", Model), factory)
    create_module = _bind_factory(run, code.scenario.model)
    input_shape = tuple(run.info["model"]["input_shape"])
    run_first_pass(create_module(), input_shape)
    return compute_fingerprint(create_module(), input_shape, _load_fingerprint_tensors(run))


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
    if settings.path is not None:
        digest = run.info["provenance"]["input_sha256"].get("data.path")
        copies = iterate_copies(Path(settings.path), digest, [run.path])
        path = next(
            copies, data_path if data_path and hash_if_readable(data_path) == digest else None
        )
        if path is None:
            cause = (
                "" if "preprocessing" in run.info else "does not store its standardisation, and "
            )
            raise InputError(
                f"{run.path} {cause}needs its data set, but {settings.path} is absent or has "
                "changed; restore the file, or give evaluate a copy of it as --data"
            )
        settings = msgspec.structs.replace(settings, path=str(path))
    return settings


def _convert_section(run: Run, name: str, section: type[_Section]) -> _Section:
    try:
        return msgspec.convert(run.settings.get(name, {}), section)
    except msgspec.ValidationError as error:
        raise InputError(f"{run.path / SCENARIO_FILE}: [{name}]: {error}") from error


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
