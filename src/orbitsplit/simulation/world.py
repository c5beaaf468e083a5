"""Everything that a job derives from its scenario before any process starts."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from orbitsplit.contacts.onboard import resolve_relay_site
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.contacts.routing import Router
from orbitsplit.data.datasets import Dataset
from orbitsplit.data.holdings import count_relay_labels
from orbitsplit.data.origin_check import check_weights_origin
from orbitsplit.data.partition import Partition, build_partition
from orbitsplit.data.targets import check_recall_floor, check_target
from orbitsplit.fleet.mobility import Mobility
from orbitsplit.fleet.relays import Relays, build_relays
from orbitsplit.fleet.sensors import Sensors, build_sensors
from orbitsplit.learning.learner import Learner, build_learner
from orbitsplit.learning.models.check_cache import use_cache_directory
from orbitsplit.learning.plugins.algorithm import uses_unlabelled_clips
from orbitsplit.learning.plugins.datasets import load_job_dataset
from orbitsplit.orbits.eclipse import build_orbital_sunlight
from orbitsplit.protocol.aggregation.commit_rules import check_buffer_size
from orbitsplit.protocol.aggregation.long_rounds import lengthen_rounds
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.custody.cycles import derive_staleness_limit
from orbitsplit.protocol.custody.routes import build_carrier_routes
from orbitsplit.protocol.policies import load_policies
from orbitsplit.protocol.timing import choose_slot_ms, derive_timing
from orbitsplit.protocol.training.round_costs import check_battery_capacity
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.fault_targets import check_fault_targets
from orbitsplit.user_code.factories import check_optional_arguments


@dataclass(frozen=True, kw_only=True)
class World(Environment):
    dataset: Dataset

    def get_learner(self, job_id: int, base_version: int) -> Learner:
        """A `LearnerSource` for the processes that serve only this world's job."""
        return self.get_phase(base_version).learner

    def get_plan_horizon_us(self, time_us: int) -> int:
        return time_us + 2 * self.timing.round_us + 5 * self.timing.pass_window_us

    def prepare_until(self, time_us: int) -> None:
        """Compute the contacts and moves that nodes will look up until some time after `time_us`."""
        self.plan.prepare_until(self.get_plan_horizon_us(time_us), time_us)
        if self.carrier_routes:
            self.carrier_routes.prepare_until(self.get_plan_horizon_us(time_us), time_us)
        self.mobility.prepare_until(time_us + self.timing.round_us + self.timing.max_training_us)


def build_world(
    scenario: Scenario,
    cache_directory: Path | None = None,
    create_learner: Callable[[Scenario, Dataset, Partition], Learner] = build_learner,
) -> World:
    """Build the world of `scenario`. Raise InputError for whatever is wrong in its inputs."""
    scenario = resolve_relay_site(scenario)
    relays = build_relays(scenario)
    sensors = build_sensors(scenario, relays)
    plan = build_contact_plan(scenario, relays, cache_directory)
    scenario = scenario.resolve_slot(choose_slot_ms(plan))
    dataset = load_job_dataset(scenario, cache_directory)
    check_weights_origin(scenario, dataset)
    partition = build_partition(scenario, dataset, relays, sensors, uses_unlabelled_clips)
    relay_counts = None
    if scenario.model.local and scenario.runtime.learning_format >= 6:
        relay_counts = count_relay_labels(dataset, partition, relays, sensors)
    check_target(scenario, dataset, relay_counts)
    if scenario.runtime.strict_inputs:
        check_recall_floor(scenario, dataset)
    if scenario.has_local_epochs():
        scenario = scenario.resolve_epochs(partition.clip_counts.tolist())
    create_learner = use_cache_directory(cache_directory)(create_learner)
    with check_optional_arguments(scenario.runtime.strict_inputs):
        learner, policies = create_learner(scenario, dataset, partition), load_policies(scenario)
    if scenario.training.sensor_step_s is None or scenario.sensors.types or scenario.sensors.path:
        sensors = _build_timed_sensors(scenario, relays, learner)
    timing = derive_timing(scenario, plan, sensors, relays.count, learner, partition)
    routes = build_carrier_routes(scenario, plan, timing, learner)
    world = World(
        scenario=scenario,
        timing=timing,
        node_table=plan.node_table,
        plan=plan,
        router=Router(plan, timing.slot_us),
        relays=relays,
        sensors=sensors,
        mobility=Mobility(scenario, relays, sensors, cache_directory=cache_directory),
        partition=partition,
        learner=learner,
        policies=policies,
        dataset=dataset,
        carrier_routes=routes,
        orbital_sunlight=build_orbital_sunlight(scenario),
    )
    if scenario.round.max_staleness_versions == "auto":
        world = _resolve_staleness(world, create_learner)
    check_fault_targets(world)
    check_buffer_size(world)
    world = replace(world, timing=lengthen_rounds(world))
    world = _add_phases(world) if scenario.before_fork else world
    check_battery_capacity(world)
    return world


def _build_timed_sensors(scenario: Scenario, relays: Relays, learner: Learner) -> Sensors:
    """A step's time can follow from its arithmetic, which only the learner knows."""
    step_times_s = [costs.step_s for costs in learner.sensor_costs]
    flop_counts = [costs.step_flop_count for costs in learner.sensor_costs]
    return build_sensors(scenario, relays, step_times_s, flop_counts)


def _resolve_staleness(
    world: World, create_learner: Callable[[Scenario, Dataset, Partition], Learner]
) -> World:
    """The limit depends on the model's sizes and times, and the merge's weights on the limit."""
    first = _add_phases(world).phases[0] if world.scenario.before_fork else world
    scenario = world.scenario.resolve_staleness(derive_staleness_limit(first))
    with check_optional_arguments(scenario.runtime.strict_inputs):
        learner = create_learner(scenario, world.dataset, world.partition)
    return replace(world, scenario=scenario, learner=learner)


def _add_phases(world: World) -> World:
    """Give a fork its earlier settings. The protocol keeps the timeouts with which it began."""
    phases: list[World] = []
    initial_tensors = world.learner.parse_initial_tensors()
    for scenario in world.scenario.list_phases():
        learner = build_learner(scenario, world.dataset, world.partition, None, initial_tensors)
        sensors = _build_timed_sensors(scenario, world.relays, learner)
        timing = derive_timing(
            scenario, world.plan, sensors, world.relays.count, learner, world.partition
        )
        if not phases:
            timing = lengthen_rounds(replace(world, learner=learner, timing=timing))
        else:
            timing = replace(
                phases[-1].timing,
                training_us=timing.training_us,
                training_step_count=timing.training_step_count,
                expected_training_us=timing.expected_training_us,
                max_training_us=max(timing.max_training_us, phases[-1].timing.max_training_us),
            )
        policies = load_policies(scenario)
        phases.append(
            replace(
                world,
                scenario=scenario,
                learner=learner,
                sensors=sensors,
                timing=timing,
                policies=policies,
            )
        )
        check_fault_targets(phases[-1])
    for phase in (world, *phases):
        phase.learner.record_streams()
    timing = replace(phases[0].timing, max_training_us=phases[-1].timing.max_training_us)
    return replace(world, timing=timing, phases=tuple(phases))
