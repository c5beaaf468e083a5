"""The model of a fleet whose sensor types have their own cuts, and what each type pays for its cut.

All types train one split model, at the deepest cut. A shallower cut changes only sizes and times,
and where a codec applies. See journal/sensor-types.md.
"""

import contextlib
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.data.datasets import Dataset
from orbitsplit.errors import InputError
from orbitsplit.learning.models.architecture import describe_cut
from orbitsplit.learning.models.building import measure_cut_cost, rank_cuts
from orbitsplit.learning.models.cut_costs import estimate_memory_bytes
from orbitsplit.learning.models.stages import Cut, SplitModel
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.keys import format_value
from orbitsplit.scenario.sections.learning import Model


class SensorCosts(NamedTuple):
    """What one type of sensor sends, receives and computes. No size includes a message's header."""

    cut: Cut
    activation_shape: tuple[int, ...]
    activation_byte_count: int  # of a batch, or of its gradient
    invitation_byte_count: int
    front_byte_count: int
    step_flop_count: int
    step_s: float  # before any spread, and any value of `sensors.path`


class TypeModels(NamedTuple):
    settings: Model  # with the deepest cut
    deepest: SplitModel
    by_type: list[SplitModel]  # each at its type's own cut
    # By type if a codec applies at different cuts, with None for the deepest. Otherwise it is empty.
    crossing_cuts: tuple[Cut | None, ...]


def list_type_cuts(scenario: Scenario) -> list[Cut]:
    types = scenario.sensors.list_types()
    return [scenario.model.cut if item.cut is None else item.cut for item in types]


def build_type_models(
    scenario: Scenario,
    dataset: Dataset,
    build_model: Callable[[Model, tuple[Cut | None, ...]], SplitModel],
) -> TypeModels:
    """Each cut gets the checks of a job with that cut alone, and so has that job's sizes.

    The deepest model is built last, because a user's model records the state of its module.
    """
    cuts, training = list_type_cuts(scenario), scenario.training
    ranks = dict.fromkeys(cuts, 0.0)
    if len(ranks) > 1:
        rank_cut = rank_cuts(
            scenario.model, dataset.input_shape, dataset.class_count, scenario.seed
        )
        for cut in ranks:
            with _name_type(scenario, cut):
                ranks[cut] = rank_cut(cut)
    deepest_cut = max(ranks, key=ranks.__getitem__)
    crossing_cuts = tuple(None if ranks[cut] == ranks[deepest_cut] else cut for cut in cuts)
    has_codec = training.activation_bits != 32 or training.activation_codec_factory is not None
    if not has_codec or set(crossing_cuts) == {None}:
        crossing_cuts = ()
    models = {}
    for cut in sorted(ranks, key=lambda cut: cut == deepest_cut):
        with _name_type(scenario, cut):
            own_cuts = crossing_cuts if cut == deepest_cut else ()
            models[cut] = build_model(replace(scenario.model, cut=cut), own_cuts)
    settings = replace(scenario.model, cut=deepest_cut)
    return TypeModels(settings, models[deepest_cut], [models[cut] for cut in cuts], crossing_cuts)


def check_type_memory(scenario: Scenario, dataset: Dataset, view_count: int = 1) -> None:
    """Raise InputError if a type's training needs more than its `memory_bytes`."""
    training, types = scenario.training, scenario.sensors.list_types()
    for index, (item, cut) in enumerate(zip(types, list_type_cuts(scenario), strict=True)):
        if item.memory_bytes is None or training.scheme == "central":
            continue
        with _name_type(scenario, cut):
            cost = measure_cut_cost(
                replace(scenario.model, cut=cut),
                dataset.train_images,
                dataset.class_count,
                scenario.seed,
                view_count * training.batch_size,
            )
        byte_count = estimate_memory_bytes(cost, training, dataset.input_shape, view_count)
        if byte_count > item.memory_bytes:
            raise InputError(
                f"sensors.types[{index}].memory_bytes = {item.memory_bytes}: cut "
                f"{format_value(cut)} does not fit the type {format_value(item.name)}, because "
                f"its training needs {byte_count:,} bytes; choose an earlier cut, or lower "
                f"training.batch_size = {training.batch_size}"
            )


@contextlib.contextmanager
def _name_type(scenario: Scenario, cut: Cut) -> Iterator[None]:
    """Let an error about `model.cut` name the key of the first type that sets `cut`."""
    try:
        yield
    except InputError as error:
        own_cuts = [item.cut for item in scenario.sensors.list_types()]
        if cut not in own_cuts or describe_cut(cut) not in str(error):
            raise
        setting = f"sensors.types[{own_cuts.index(cut)}].cut = {format_value(cut)}"
        raise InputError(str(error).replace(describe_cut(cut), setting)) from error
