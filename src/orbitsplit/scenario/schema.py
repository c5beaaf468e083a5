"""The top level of a scenario."""

import os
from collections import UserString
from collections.abc import Mapping, Sequence
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from orbitsplit.scenario.sections.base import Section
from orbitsplit.scenario.sections.control import Fault, Recording, Runtime, Stop
from orbitsplit.scenario.sections.data import Data
from orbitsplit.scenario.sections.energy import Energy
from orbitsplit.scenario.sections.files import Files
from orbitsplit.scenario.sections.ground import Ground
from orbitsplit.scenario.sections.learning import Model, Strategy, Training
from orbitsplit.scenario.sections.network import (
    LOCAL_KBIT_S,
    ROUTER_TIERS,
    Admission,
    Impairment,
    Links,
    Round,
)
from orbitsplit.scenario.sections.privacy import Privacy
from orbitsplit.scenario.sections.sensors import Mobility, SensorTraits
from orbitsplit.scenario.sections.world import Constellation, Fleet, Region

Seed = Annotated[int, Meta(ge=0)]
# In turns, as a ratio of Fibonacci numbers, so that a seed of any size keeps its precision.
GOLDEN_ANGLE_NUMERATOR, GOLDEN_ANGLE_DENOMINATOR = 514_229, 1_346_269
LOCAL_RATE_KEYS = (  # of `[links]`, which `fleet.relay_site = "satellite"` replaces
    "sensor_kbit_s",
    "relay_uplink_kbit_s",
    "relay_downlink_kbit_s",
    "satellite_uplink_kbit_s",
    "satellite_downlink_kbit_s",
)
_SCALAR_TYPES = frozenset((bool, int, float, str))


class BeforeFork(Section):
    """The settings that a fork had up to a version. `run --fork` writes one table for each fork."""

    version: Annotated[
        int, Meta(ge=0, description="The last version that these settings produce.")
    ] = 0
    training: Training = Training()
    strategy: Strategy = Strategy()
    faults: tuple[Fault, ...] = ()
    # Absent in the forks of earlier releases, which could not change them.
    round: Round | None = None
    admission: Admission | None = None


class Scenario(Section):
    """All settings of one job."""

    seed: Annotated[Seed, Meta(description="Drives every random draw.")] = 1
    world_seed: Annotated[
        Seed | None,
        Meta(
            description="Drives relay positions, the data partition and the orbital phase. Absent: `seed`."
        ),
    ] = None
    fleet: Fleet = Fleet()
    sensors: SensorTraits = SensorTraits()
    constellation: Constellation = Constellation()
    ground: Ground = Ground()
    links: Links = Links()
    data: Data = Data()
    model: Model = Model()
    training: Training = Training()
    strategy: Strategy = Strategy()
    privacy: Privacy = Privacy()
    round: Round = Round()
    admission: Admission = Admission()
    mobility: Mobility = Mobility()
    stop: Stop = Stop()
    record: Recording = Recording()
    runtime: Runtime = Runtime()
    energy: Energy = Energy()
    files: Files = Files()
    faults: tuple[Fault, ...] = ()
    before_fork: tuple[BeforeFork, ...] = ()

    def resolve_slot(self, slot_ms: int | None) -> "Scenario":
        """Return the scenario with `slot_ms`, unless it sets `links.slot_ms` itself."""
        links = msgspec.structs.replace(self.links, slot_ms=self.links.slot_ms or slot_ms)
        return msgspec.structs.replace(self, links=links)

    def resolve_staleness(self, version_count: int) -> "Scenario":
        """Return the scenario with `version_count` for `round.max_staleness_versions = "auto"`."""
        if self.round.max_staleness_versions != "auto":
            return self
        replace = msgspec.structs.replace
        forks = tuple(
            replace(entry, round=replace(entry.round, max_staleness_versions=version_count))
            if entry.round
            else entry
            for entry in self.before_fork
        )
        settings = replace(self.round, max_staleness_versions=version_count)
        return replace(self, round=settings, before_fork=forks)

    def resolve_onboard_fleet(self, satellite_count: int) -> "Scenario":
        """Return the settings that `fleet.relay_site = "satellite"` implies, if it has that value.

        A region is the set of relays that share passes, so each satellite is one.
        """
        if not self.fleet.is_onboard():
            return self
        replace = msgspec.structs.replace
        regions = tuple(
            Region(name=f"satellite-{index}", radius_km=0, relay_count=1)
            for index in range(satellite_count)
        )
        links = replace(
            self.links,
            **dict.fromkeys(LOCAL_RATE_KEYS, LOCAL_KBIT_S),
            impairments=(
                *(entry for entry in self.links.impairments if entry.tier in ROUTER_TIERS),
                Impairment(tier="sensor", loss_fraction=0, duplicate_fraction=0),
                Impairment(tier="relay", loss_fraction=0, duplicate_fraction=0),
            ),
        )
        return replace(
            self,
            fleet=replace(self.fleet, regions=regions, sensors_per_relay=1),
            links=links,
            mobility=Mobility(mobile_fraction=0),
            energy=replace(self.energy, transmit_nj_per_bit=0, receive_nj_per_bit=0),
        )

    def can_have_stations(self) -> bool:
        """The rows of a CSV plan can name stations that `ground` does not list."""
        ground, is_csv = self.ground, self.constellation.format == "csv"
        return bool(ground.stations or ground.stations_path or ground.station_nodes or is_csv)

    def has_private_moments(self) -> bool:
        """Those of the synthetic calls follow from the scenario, whichever of them a relay holds."""
        privacy, data = self.privacy, self.data
        return bool(
            privacy.clip_norm and not privacy.public_moments and (data.path or data.factory)
        )

    def list_solar_mw(self) -> list[float]:
        """Return by sensor type the power of its panel. Only batteries that deplete have one."""
        energy = self.energy
        powers_mw = [
            energy.solar_mw if item.solar_mw is None else item.solar_mw
            for item in self.sensors.list_types()
        ]
        return [power_mw if power_mw and energy.deplete_batteries else 0 for power_mw in powers_mw]

    def has_energy_flows(self) -> bool:
        """Return whether a battery's charge also changes between rounds."""
        energy = self.energy
        return energy.deplete_batteries and bool(energy.idle_mw or any(self.list_solar_mw()))

    def has_local_epochs(self) -> bool:
        return any(phase.training.local_epochs for phase in self.list_phases())

    def has_varying_steps(self) -> bool:
        """Return whether in this phase a sensor's step count follows the clips that it then holds."""
        return bool(self.training.local_epochs) and self.data.has_arrivals()

    def resolve_epochs(self, clip_counts: list[int]) -> "Scenario":
        """Apply `Training.resolve_epochs` to each phase. `clip_counts` are the sensors'."""
        replace = msgspec.structs.replace
        forks = tuple(
            replace(entry, training=entry.training.resolve_epochs(clip_counts))
            for entry in self.before_fork
        )
        return replace(self, training=self.training.resolve_epochs(clip_counts), before_fork=forks)

    def list_phases(self) -> list["Scenario"]:
        """Return the scenario before each fork, and then this one."""
        return [
            msgspec.structs.replace(
                self,
                training=entry.training,
                strategy=entry.strategy,
                faults=entry.faults,
                round=entry.round or self.round,
                admission=entry.admission or self.admission,
                before_fork=self.before_fork[:index],
            )
            for index, entry in enumerate(self.before_fork)
        ] + [self]

    def find_phase_index(self, base_version: int) -> int:
        """Return the phase that trains on `base_version`, and commits the version after it."""
        return sum(entry.version <= base_version for entry in self.before_fork)

    def list_all_faults(self) -> list[Fault]:
        return [fault for phase in self.list_phases() for fault in phase.faults]

    def get_world_seed(self) -> int:
        return self.seed if self.world_seed is None else self.world_seed

    def get_constellation(self) -> Constellation:
        """Return `constellation` with its orbital phase. Any run of seeds spreads over the circle."""
        if self.constellation.first_node_longitude_deg is not None:
            return self.constellation
        turn_count = (self.get_world_seed() - 1) * GOLDEN_ANGLE_NUMERATOR
        longitude_deg = 360 * (turn_count % GOLDEN_ANGLE_DENOMINATOR) / GOLDEN_ANGLE_DENOMINATOR
        return msgspec.structs.replace(self.constellation, first_node_longitude_deg=longitude_deg)


def convert_to_toml(value: object) -> Any:
    """Return a copy of `value` in the types that `tomllib` produces, without absent keys."""
    if type(value) in _SCALAR_TYPES:
        return value
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if isinstance(value, Mapping):
        return {key: convert_to_toml(item) for key, item in value.items() if item is not None}
    if isinstance(value, Sequence) and not isinstance(value, str | bytes | UserString):
        return [convert_to_toml(item) for item in value]
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if hasattr(value, "tolist"):  # A NumPy scalar or array.
        return value.tolist()
    return value
