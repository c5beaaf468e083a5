"""What a node can see and do.

A node is a state machine. Its driver sets `now_us`, delivers one message or timer, and then takes
the accumulated effects. The driver makes `stores` durable before it transmits `sends`, so a
handler may store and reply in either order.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Protocol

import msgspec

from orbitsplit.contacts.carrier_routes import CarrierRoutes
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.routing import Router
from orbitsplit.data.partition import Partition
from orbitsplit.fleet.mobility import Mobility
from orbitsplit.fleet.power import PowerSupply
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.fleet.solar import GroundSunlight
from orbitsplit.learning.learner import Learner
from orbitsplit.orbits.eclipse import OrbitalSunlight
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.messages import LinkMessage, TrafficKind
from orbitsplit.protocol.observations import Observation
from orbitsplit.protocol.policies import Policies
from orbitsplit.protocol.timing import StepDurations, Timing, compute_step_durations
from orbitsplit.records.events import Row
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.units import NEVER_US


@dataclass(frozen=True)
class Environment:
    """What every node knows before the run. It holds nothing about faults."""

    scenario: Scenario
    timing: Timing
    node_table: NodeTable
    plan: ContactPlan
    router: Router
    relays: Relays
    sensors: Sensors
    mobility: Mobility  # the radios' association tables
    partition: Partition
    learner: Learner
    policies: Policies
    # How often each rare branch ran in this process. Fault campaigns require every one.
    branch_counts: Counter[str] = field(default_factory=Counter)
    phases: tuple["Environment", ...] = ()  # of a fork: one for each of `scenario.list_phases`
    carrier_routes: CarrierRoutes | None = None
    orbital_sunlight: OrbitalSunlight | None = None  # with panels on board

    @cached_property
    def power(self) -> PowerSupply:
        relays, sensors = self.relays, self.sensors
        traits = sensors.home_relay, sensors.battery_wh, sensors.type_index
        start_unix_s = self.scenario.constellation.get_start_utc().timestamp()
        ground_sunlight = GroundSunlight(relays.latitude_deg, relays.longitude_deg, start_unix_s)
        return PowerSupply(self.scenario, self.orbital_sunlight or ground_sunlight, *traits)

    def compute_sensor_durations(self, sensor: int, latency_us: int | None = None) -> StepDurations:
        """Return those of `sensor` in this phase. See `compute_step_durations`."""
        traits = self.sensors
        return compute_step_durations(
            self.scenario,
            self.learner,
            traits.type_index.item(sensor),
            traits.kbit_s.item(sensor),
            traits.step_us.item(sensor),
            latency_us,
        )

    def get_step_count(self, sensor: int, invited_us: int) -> int:
        """Return the steps of `sensor` in a whole round of this phase that begins at `invited_us`."""
        training = self.scenario.training
        if training.local_epochs is None:
            return training.steps_per_round
        return int(training.count_steps(len(self.partition.get_held_range(sensor, invited_us))))

    def get_routes(self) -> CarrierRoutes:
        if self.carrier_routes is None:
            raise InvariantError("the job has no carriers")
        return self.carrier_routes

    def get_phase(self, base_version: int) -> "Environment":
        """Return the settings, learner and durations of the training on `base_version`."""
        return self.phases[self.scenario.find_phase_index(base_version)] if self.phases else self

    def is_close_scheduled(self, version: int) -> bool:
        """Return whether the round after `version` never closes before the time that it announces."""
        settings = self.get_phase(version).scenario.round
        return settings.handoff and settings.has_timer()


class Device(Protocol):
    """A node's read access to its own hardware."""

    def read(self, key: str) -> bytes | None:
        """Return the value that the disk holds under `key`, or None if it fails its checksum."""

    def has_value(self, key: str) -> bool:
        """Return whether `read` would return a value. It reads and checks the same bytes."""

    def scrub_index(self) -> None:
        """Repair what leads a reader to the values. Later reads of those bypass any cache."""

    def list_keys(self) -> list[str]: ...

    def get_link_backlog(self) -> Mapping[int, int]:
        """Return, for each crosslink with a queue, the time at which the queue is empty."""

    def is_transmitting(self, relay_node: int) -> bool:
        """Return whether the downlink has a transfer to `relay_node` in its queue."""

    def is_receiving(self, relay_node: int) -> bool:
        """Return whether `relay_node` is transmitting on the uplink, or waits for its share of it."""

    def is_training_stopped(self) -> bool:
        """Return whether the operator has stopped the job, which is now in its drain."""


class AdoptedVersion(msgspec.Struct, frozen=True, gc=False):
    """A version that a relay has downloaded, and that can be the base of its training."""

    info: VersionInfo
    file: bytes
    confirmed_us: int  # no later version existed before this time
    relay_state: bytes = b""  # of the user's algorithm
    attempt: int = 0  # the number of earlier results on it that were refused for a defect


class Effects(msgspec.Struct):
    stores: dict[str, bytes | None] = {}  # None deletes the key
    needs_sync: bool = False
    sends: list[tuple[int, LinkMessage, TrafficKind]] = []
    cancels_writes: bool = False  # drops the blobs that this satellite has queued for its replicas
    history: list[Row] = []
    observations: list[Observation] = []
    training_base: AdoptedVersion | None = None  # a relay starts a round with its sensors
    ends_training: bool = False  # it abandons that round's remaining steps


class NodeContext:
    """One incarnation of a satellite or relay: its identity, timers and pending effects."""

    def __init__(self, environment: Environment, node: int, boot_us: int, device: Device) -> None:
        self.environment = environment
        self.timing = environment.timing
        self.node = node
        # The clock never goes back and a restart takes at least one slot, so this is unique.
        self.incarnation = boot_us // 1000
        self.now_us = boot_us
        self.device = device
        self.effects = Effects()
        self.silent_stations: tuple[int, ...] = ()
        self.status_us = -1  # of the newest status that it knows of, which names those
        self.is_round_overdue = False  # by the aggregator's last reply to this gateway
        self._timers: dict[Callable[[], None], int] = {}

    def record_silent_stations(self, status_us: int, stations: tuple[int, ...]) -> bool:
        """Take `stations` if their status is the newest. Return whether they have changed."""
        if status_us <= self.status_us:
            return False
        previous, self.silent_stations, self.status_us = self.silent_stations, stations, status_us
        return previous != stations

    def get_upward_routes(self) -> CarrierRoutes:
        return self.environment.get_routes().exclude_stations(self.silent_stations)

    def send(self, destination: int, message: LinkMessage, kind: TrafficKind = "control") -> None:
        """Transmit `message` on the direct link to node `destination`."""
        self.effects.sends.append((destination, message, kind))

    def store_value(self, key: str, value: bytes) -> None:
        self.effects.stores[key] = value
        self.effects.needs_sync = True

    def delete_value(self, key: str) -> None:
        """Remove `key`. A deletion alone is not synced, so a crash may undo it."""
        self.effects.stores[key] = None

    def read(self, key: str) -> bytes | None:
        stores = self.effects.stores
        return stores[key] if key in stores else self.device.read(key)

    def has_value(self, key: str) -> bool:
        stores = self.effects.stores
        return stores[key] is not None if key in stores else self.device.has_value(key)

    def append_history(self, row: Row) -> None:
        """Append `row` to this client's history."""
        self.effects.history.append(row)

    def emit_observation(self, observation: Observation) -> None:
        """Show `observation` to the observer. No node can read it."""
        self.effects.observations.append(observation)

    def count_branch(self, name: str) -> None:
        self.environment.branch_counts[name] += 1

    def set_timer(self, callback: Callable[[], None], time_us: int) -> None:
        """Call `callback` at `time_us`, instead of at the time that it was last set for."""
        self._timers[callback] = time_us

    def advance_timer(self, callback: Callable[[], None], time_us: int) -> None:
        """Call `callback` no later than `time_us`."""
        if time_us < self._timers.get(callback, NEVER_US):
            self._timers[callback] = time_us

    def cancel_timers(self, *callbacks: Callable[[], None]) -> None:
        for callback in callbacks:
            self._timers.pop(callback, None)

    def get_next_timer_us(self) -> int:
        return min(self._timers.values()) if self._timers else NEVER_US

    def run_timers(self) -> None:
        """Run every timer that is due, earliest first, including those that they set."""
        timers = self._timers
        while timers and min(timers.values()) <= self.now_us:
            callback = min(timers, key=timers.__getitem__)
            del timers[callback]
            callback()

    def take_effects(self) -> Effects:
        effects, self.effects = self.effects, Effects()
        return effects
