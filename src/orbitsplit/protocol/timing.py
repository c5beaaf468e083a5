"""Every period and timeout of the protocol, derived from the pass window and the link rates."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.data.partition import Partition
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.training.work import estimate_round_steps
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.network import DEFAULT_SLOT_MS
from orbitsplit.units import SECOND_US, compute_transmission_us, round_up, to_microseconds

STEP_HEADER_BYTES = 48
RECORD_BYTES_PER_RELAY = 100
STEP_TIMEOUT_FACTOR = 1.25
POLLS_PER_TICK = 4
PARTS_PER_TICK = 8
PIPELINE_PART_COUNT = 8
MIN_PART_SLOT_COUNT = 4
MIN_PART_BYTE_COUNT = 4096
# What a crosslink carries in a tick, whose heartbeats, polls and replies have about 1 KB.
MIN_TICK_BYTE_COUNT = 5000
MAX_HOP_LOSS_FRACTION = 0.01  # of the packets, after all retries
MAX_HOP_RETRY_COUNT = 15
HANDOFF_ROUND_TRIP_COUNT = 4
AUTOMATIC_SLOTS_MS = (DEFAULT_SLOT_MS, 250, 100, 50, 20)
ROUTES_PER_PASS_WINDOW = 24  # A round trip across the constellation then fits a tick.
SHORT_ROUTE_HOP_COUNT = 8


@dataclass(frozen=True, slots=True)
class Timing:
    slot_us: int
    pass_window_us: int
    # From one round's close to the next, where coverage allows. A commit rule may close it earlier.
    round_us: int
    max_round_us: int  # leaves the time for two takeovers and the commit within three windows
    tick_us: int  # between an aggregator's writes or heartbeats
    # Gateways collect finished uploads, and relays release the clock, at the multiples of this
    # period, so that their events share slots.
    poll_us: int
    crosslink_kbit_s: float  # the plan's median, at its slowest
    max_crosslink_kbit_s: float
    part_byte_count: int  # the largest part of a blob
    # Detection and election. None of these depends on the model.
    control_round_trip_us: int  # across the constellation, carrying a record without blobs one way
    failure_timeout_us: int  # of silence, before a replica campaigns or is replaced
    heartbeat_margin_us: int  # the same, beyond the time for which a heartbeat was announced
    campaign_timeout_us: int  # of a candidate's silence, before the next one campaigns
    rank_delay_us: int  # between the campaigns of successive replicas
    takeover_us: (
        int  # from an aggregator's loss until the next term, if the first candidate is lost
    )
    offer_timeout_us: int  # before a successor that did not take over is replaced
    # These grow with the model only until its blobs fill one part.
    part_round_trip_us: int  # across the constellation, carrying a part one way
    stall_timeout_us: int  # without a new part, before a transfer counts as stalled
    # These grow with the model.
    write_us: int  # a commit's blobs in parts, to a replica across the constellation
    round_trip_us: int  # across the constellation, carrying all blobs one way in one message
    handoff_lead_us: int  # from the start of a handoff until the aggregator sets
    hop_retry_count: int  # before a packet goes around a neighbor that does not acknowledge it
    outcome_timeout_us: int
    request_timeout_us: int  # before a relay repeats its request
    suspicion_us: int  # for which a silent node is avoided
    link_timeout_us: int  # before a missing link-layer acknowledgement is noticed
    training_us: int  # a relay's round with median sensors and no loss
    training_step_count: int  # of that round
    expected_training_us: int  # with the slowest sensor of a typical selection
    max_training_us: int  # with the slowest sensors, when every step times out without an extension

    def compute_part_size(self, byte_count: int) -> int:
        """Return the size of the parts in which `byte_count` bytes cross a route as a pipeline."""
        slot_byte_count = int(self.crosslink_kbit_s * self.slot_us / 8000)
        return max(-(-byte_count // PIPELINE_PART_COUNT), slot_byte_count, MIN_PART_BYTE_COUNT)

    def has_long_rounds(self) -> bool:
        """See `aggregation/long_rounds.py`."""
        return self.round_us > self.max_round_us


@dataclass(frozen=True)
class StepDurations:
    """The time from the relay's message to a sensor's reply, in the first, a middle and the last exchange.

    A step's whole compute time precedes its activations, so the last exchange has none.
    """

    first_us: int
    middle_us: int
    last_us: int

    def list_durations(self, step_count: int, min_step_count: int | None = None) -> list[int]:
        """After `min_step_count` steps, some sensors return their layers while others go on."""
        mixed_count = step_count - (min_step_count or step_count)
        middle_us = [self.middle_us] * (step_count - 1 - mixed_count)
        mixed_us = [max(self.middle_us, self.last_us)] * mixed_count
        return [self.first_us, *middle_us, *mixed_us, self.last_us]


def combine_durations(
    select: Callable[[Iterable[int]], int], durations: list[StepDurations]
) -> StepDurations:
    """Apply `select`, which is `min` or `max`, to each exchange of `durations`."""
    if len(durations) == 1:
        return durations[0]
    columns = zip(
        *((item.first_us, item.middle_us, item.last_us) for item in durations), strict=True
    )
    return StepDurations(*map(select, columns))


def compute_step_durations(
    scenario: Scenario,
    learner: Learner,
    type_index: int,
    kbit_s: float,
    sensor_step_us: int,
    latency_us: int | None = None,
) -> StepDurations:
    """`latency_us` defaults to the longest of any region's sensor links."""
    slot_us = scenario.links.get_slot_us()
    if latency_us is None:
        latency_us = get_max_latency_us(scenario, "sensor")
    relay_step_us = to_microseconds(learner.relay_step_s)
    label_bytes, costs = learner.link_label_byte_count, learner.sensor_costs[type_index]

    def compute_leg_us(compute_us: int, byte_count: int) -> int:
        transmission_us = compute_transmission_us(byte_count + STEP_HEADER_BYTES, kbit_s)
        return round_up(compute_us + transmission_us + latency_us, slot_us)

    activation_us = compute_leg_us(sensor_step_us, costs.activation_byte_count + label_bytes)
    gradient_us = compute_leg_us(relay_step_us, costs.activation_byte_count)
    return StepDurations(
        first_us=compute_leg_us(0, costs.invitation_byte_count) + activation_us,
        middle_us=gradient_us + activation_us,
        last_us=gradient_us + compute_leg_us(0, costs.front_byte_count),
    )


def estimate_durations(
    scenario: Scenario,
    learner: Learner,
    sensors: Sensors,
    tail_fraction: float | None = None,
    selection: slice = slice(None),
) -> StepDurations:
    """Return those of the sensor than which `tail_fraction` of `selection` are slower, or the median.

    A rate and a step time are comparable only within a type, so the quantile is taken twice: of
    each type's traits, and then of the types by their sensor counts. A step waits for all of its
    sensors, so the result covers the faster types too.
    """

    def select_traits(rates: FloatArray, steps_us: NDArray[np.int64]) -> tuple[float, int]:
        if tail_fraction is None:
            return float(np.median(rates)), int(np.median(steps_us))
        kbit_s = float(np.quantile(rates, tail_fraction))
        return kbit_s, int(np.quantile(steps_us, 1 - tail_fraction))

    type_indices, groups = sensors.type_index[selection], []
    for index in np.flatnonzero(np.bincount(type_indices)).tolist():
        is_member = type_indices == index
        traits = select_traits(
            sensors.kbit_s[selection][is_member], sensors.step_us[selection][is_member]
        )
        groups.append((compute_step_durations(scenario, learner, index, *traits), is_member.sum()))
    groups.sort(key=lambda group: sum(group[0].list_durations(scenario.training.steps_per_round)))
    covered_count = len(type_indices) * (0.5 if tail_fraction is None else 1 - tail_fraction)
    end = int(np.searchsorted(np.cumsum([count for _, count in groups]), covered_count)) + 1
    return combine_durations(max, [durations for durations, _ in groups[:end]])


def compute_step_timeout_us(scenario: Scenario, expected_us: int) -> int:
    """Return how long a relay waits for a reply that should take `expected_us`, unless it extends that."""
    timeout_s = scenario.round.step_timeout_s
    timeout_us = to_microseconds(timeout_s) if timeout_s else int(expected_us * STEP_TIMEOUT_FACTOR)
    return round_up(timeout_us, scenario.links.get_slot_us())


def choose_slot_ms(plan: ContactPlan) -> int:
    """Return the default slot. Each hop costs a whole one, so long routes need a shorter one."""
    if plan.hop_diameter <= SHORT_ROUTE_HOP_COUNT:
        return DEFAULT_SLOT_MS
    limit_ms = plan.pass_window_us / 1000 / ROUTES_PER_PASS_WINDOW / plan.hop_diameter
    return next((item for item in AUTOMATIC_SLOTS_MS if item <= limit_ms), AUTOMATIC_SLOTS_MS[-1])


def describe_round_limit(scenario: Scenario, timing: Timing) -> str | None:
    """Return a message if rounds are shorter than `round.duration_s`."""
    if timing.round_us >= to_microseconds(scenario.round.duration_s):
        return None
    return (
        f"round.duration_s = {scenario.round.duration_s:g} is shortened to "
        f"{timing.round_us / SECOND_US:g} s, so that a version commits within three pass windows "
        f"of {timing.pass_window_us / SECOND_US:.0f} s even after two takeovers"
    )


def get_max_latency_us(scenario: Scenario, *tiers: str) -> int:
    latencies_s = [entry.latency_s for entry in scenario.links.impairments if entry.tier in tiers]
    return to_microseconds(max(latencies_s, default=0.0))


def compute_receipt_us(scenario: Scenario, timing: Timing) -> int:
    """Return the time from an upload's last byte until its carrier's receipt has arrived."""
    return timing.poll_us + timing.link_timeout_us + 2 * get_max_latency_us(scenario, "relay")


def _get_crosslink_late_delay_us(scenario: Scenario) -> int:
    entries = [
        entry
        for entry in scenario.links.impairments
        if entry.tier == scenario.round.get_core_tier()
    ]
    delays_s = [entry.late_delay_s for entry in entries if entry.late_fraction]
    return to_microseconds(max(delays_s, default=0.0))


def _count_hop_retries(scenario: Scenario) -> int:
    """Return the retries after which a crosslink has lost at most MAX_HOP_LOSS_FRACTION."""
    links = scenario.links
    entries = [entry for entry in links.impairments if entry.tier == scenario.round.get_core_tier()]
    loss_fraction = max([links.loss_fraction, *(entry.loss_fraction or 0 for entry in entries)])
    attempt_count = math.log(MAX_HOP_LOSS_FRACTION, loss_fraction) if loss_fraction else 0
    return min(max(math.ceil(attempt_count) - 1, 1), MAX_HOP_RETRY_COUNT)


def count_kept_payload_bytes(learner: Learner, relay_count: int) -> int:
    """Return the bytes that a robust aggregation keeps of a round in which every relay contributes."""
    return relay_count * learner.update_byte_count if learner.merger.keeps_payloads else 0


def _measure_round_state(learner: Learner, relay_count: int) -> int:
    """Return the bytes of a version, its strategy state, one sum and any kept payloads."""
    merger, payload_bytes = learner.merger, count_kept_payload_bytes(learner, relay_count)
    state_bytes = len(merger.initial_state) + merger.sum_byte_count
    return learner.version_byte_count + state_bytes + payload_bytes


def _list_crosslink_rates(scenario: Scenario, plan: ContactPlan) -> FloatArray:
    """Return the kbit/s of the plan's first crosslinks. A plan from a file sets its own rates."""
    rates: FloatArray = plan.blocks.get_block(0).crosslinks["kbit_s"]
    return rates if len(rates) else np.array([scenario.links.crosslink_kbit_s])


def _estimate_light_time_us(plan: ContactPlan) -> int:
    """Return the median of the plan's first crosslinks, but at least that of 6,000 km."""
    delays_us = plan.blocks.get_block(0).crosslinks["delay_us"]
    return max(20_000, int(np.median(delays_us)) if len(delays_us) else 0)


def derive_timing(
    scenario: Scenario,
    plan: ContactPlan,
    sensors: Sensors,
    relay_count: int,
    learner: Learner,
    partition: Partition,
) -> Timing:
    slot_us = scenario.links.get_slot_us()
    window_us = plan.pass_window_us
    duration_us = max(to_microseconds(scenario.round.duration_s), slot_us)
    has_timer = scenario.round.has_timer()
    rates_kbit_s = _list_crosslink_rates(scenario, plan)
    kbit_s = min(float(np.median(rates_kbit_s)), plan.find_slowest_median_kbit_s())
    min_tick_us = compute_transmission_us(MIN_TICK_BYTE_COUNT, kbit_s)
    scale_us = max(min(window_us, max(duration_us, 12 * min_tick_us)), 24 * slot_us)
    tick_us = round_up(scale_us // 12, slot_us)
    hop_us = round_up(
        get_max_latency_us(scenario, scenario.round.get_core_tier())
        + _estimate_light_time_us(plan),
        slot_us,
    )
    record_bytes = relay_count * RECORD_BYTES_PER_RELAY
    blob_bytes = _measure_round_state(learner, relay_count)

    def compute_round_trip_us(byte_count: int) -> int:
        transmission_us = compute_transmission_us(record_bytes + byte_count, kbit_s)
        return (plan.hop_diameter + 1) * (2 * hop_us + transmission_us) + SECOND_US

    control_round_trip_us = compute_round_trip_us(0)
    failure_timeout_us = max(5 * tick_us // 2, tick_us + 3 * control_round_trip_us // 2)
    rank_delay_us = max(tick_us // 2, control_round_trip_us)
    # A pre-vote, the vote and the write-back take one round trip each.
    takeover_us = failure_timeout_us + rank_delay_us + 3 * control_round_trip_us

    # Blobs that take many slots on one link cross a route faster as a pipeline.
    part_us = max(
        compute_transmission_us(blob_bytes, kbit_s) // PIPELINE_PART_COUNT,
        MIN_PART_SLOT_COUNT * slot_us,
    )
    part_us = min(part_us, tick_us // PARTS_PER_TICK)
    part_byte_count = max(int(kbit_s * part_us / 8000), MIN_PART_BYTE_COUNT)
    first_part_bytes = min(blob_bytes, part_byte_count)
    part_round_trip_us = compute_round_trip_us(first_part_bytes)
    write_us = part_round_trip_us + compute_transmission_us(blob_bytes - first_part_bytes, kbit_s)
    round_trip_us = compute_round_trip_us(blob_bytes)
    # A write may be in progress at the close, and a takeover may have to repeat the commit's.
    max_round_us = max(3 * window_us - 2 * takeover_us - 3 * write_us, window_us)
    if has_timer and not scenario.round.commit_deadline:
        max_round_us = max(max_round_us, duration_us)

    link_timeout_us = round_up(max(2 * slot_us, SECOND_US), slot_us)
    hop_retry_count, late_us = _count_hop_retries(scenario), _get_crosslink_late_delay_us(scenario)
    # Each round trip of a handoff may need the further retries both ways, and have a late message.
    retries_us = (hop_retry_count - 1) * link_timeout_us
    handoff_us = HANDOFF_ROUND_TRIP_COUNT * control_round_trip_us + 2 * write_us
    handoff_margin_us = min(HANDOFF_ROUND_TRIP_COUNT * (2 * retries_us + late_us), window_us // 2)

    quantile = 1 / (scenario.training.sensors_per_round + 1)
    step_counts = scenario.training.count_steps(partition.clip_counts[partition.clip_counts > 0])
    step_count = estimate_round_steps(scenario.training, step_counts)
    has_arrivals = scenario.data.has_arrivals()  # A sensor then starts with one clip.
    min_step_count = scenario.training.count_steps(1) if has_arrivals else step_counts.min()
    median, expected, slowest = (
        estimate_durations(scenario, learner, sensors, fraction) for fraction in (None, quantile, 0)
    )
    median_durations_us = median.list_durations(step_count)
    expected_durations_us = expected.list_durations(step_count)
    slowest_durations_us = slowest.list_durations(int(step_counts.max()), int(min_step_count))
    return Timing(
        slot_us=slot_us,
        pass_window_us=window_us,
        round_us=min(duration_us, max_round_us) if has_timer else max_round_us,
        max_round_us=max_round_us,
        tick_us=tick_us,
        poll_us=round_up(tick_us // POLLS_PER_TICK, slot_us),
        crosslink_kbit_s=kbit_s,
        max_crosslink_kbit_s=float(rates_kbit_s.max()),
        part_byte_count=part_byte_count,
        control_round_trip_us=control_round_trip_us,
        failure_timeout_us=failure_timeout_us,
        heartbeat_margin_us=3 * control_round_trip_us // 2 + late_us,
        campaign_timeout_us=4 * control_round_trip_us,
        rank_delay_us=rank_delay_us,
        takeover_us=takeover_us,
        offer_timeout_us=4 * control_round_trip_us,
        part_round_trip_us=part_round_trip_us,
        stall_timeout_us=max(failure_timeout_us, tick_us + 2 * part_round_trip_us),
        write_us=write_us,
        round_trip_us=round_trip_us,
        handoff_lead_us=min(handoff_us + handoff_margin_us, window_us),
        hop_retry_count=hop_retry_count,
        outcome_timeout_us=2 * tick_us + 2 * round_trip_us,
        request_timeout_us=4 * tick_us + 2 * get_max_latency_us(scenario, "relay"),
        suspicion_us=max(6 * tick_us, 4 * control_round_trip_us),
        link_timeout_us=link_timeout_us,
        training_us=sum(median_durations_us),
        training_step_count=step_count,
        expected_training_us=sum(expected_durations_us),
        max_training_us=sum(
            compute_step_timeout_us(scenario, step_us) for step_us in slowest_durations_us
        ),
    )
