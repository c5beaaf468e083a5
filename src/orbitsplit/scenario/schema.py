"""The top level of a scenario."""

import os
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from orbitsplit.scenario.sections.base import Section
from orbitsplit.scenario.sections.control import Fault, Recording, Runtime, Stop
from orbitsplit.scenario.sections.data import Data
from orbitsplit.scenario.sections.energy import Energy
from orbitsplit.scenario.sections.learning import Model, Strategy, Training
from orbitsplit.scenario.sections.network import Admission, Links, Round
from orbitsplit.scenario.sections.sensors import Mobility, SensorTraits
from orbitsplit.scenario.sections.world import Constellation, Fleet

Seed = Annotated[int, Meta(ge=0)]


class Scenario(Section):
    """All settings of one job."""

    seed: Annotated[Seed, Meta(description="Drives every random draw.")] = 1
    world_seed: Annotated[
        Seed | None,
        Meta(description="Drives relay positions and the data partition. Absent: `seed`."),
    ] = None
    fleet: Fleet = Fleet()
    sensors: SensorTraits = SensorTraits()
    constellation: Constellation = Constellation()
    links: Links = Links()
    data: Data = Data()
    model: Model = Model()
    training: Training = Training()
    strategy: Strategy = Strategy()
    round: Round = Round()
    admission: Admission = Admission()
    mobility: Mobility = Mobility()
    stop: Stop = Stop()
    record: Recording = Recording()
    runtime: Runtime = Runtime()
    energy: Energy = Energy()
    faults: tuple[Fault, ...] = ()

    def get_world_seed(self) -> int:
        return self.seed if self.world_seed is None else self.world_seed


def convert_to_toml(value: object) -> Any:
    """Return a copy of `value` in the types that `tomllib` produces, without absent keys."""
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if isinstance(value, dict):
        return {key: convert_to_toml(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple | range):
        return [convert_to_toml(item) for item in value]
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if hasattr(value, "tolist"):  # A NumPy scalar or array.
        return value.tolist()
    return value
