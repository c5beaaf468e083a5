"""Every period and timeout of the protocol, derived from the pass window and the link rates."""

from dataclasses import dataclass

import numpy as np

from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.fleet.sensors import Sensors
from orbitsplit.learning.learner import Learner
from orbitsplit.scenario import Scenario
from orbitsplit.units import SECOND_US, compute_transmission_us, round_up, to_microseconds

STEP_HEADER_BYTES = 48
LABEL_BYTES = 2
RECORD_BYTES_PER_RELAY = 100
STEP_TIMEOUT_FACTOR = 1.25
RATE_MARGIN = 0.9  # control traffic and retransmitted chunks share the link
POLLS_PER_TICK = 4


@dataclass(frozen=True)
class Timing:
    slot_us: int
    pass_window_us: int
    round_us: int  # from one round's close to the next, where coverage allows
    tick_us: int  # between an aggregator's writes or heartbeats
    # Relays collect a trained round, and gateways finished uploads, at the multiples of this
    # period, so that their events share slots.
    poll_us: int
    round_trip_us: int  # across the constellation, carrying a whole record one way
    failure_timeout_us: int  # of silence, before a replica campaigns or is replaced
    campaign_timeout_us: int  # for each phase of a takeover
    rank_delay_us: int  # between the campaigns of successive replicas
    handoff_lead_us: int  # from the start of a handoff until the aggregator sets
    outcome_timeout_us: int
    request_timeout_us: int  # before a relay repeats its request
    suspicion_us: int  # for which a silent node is avoided
    link_timeout_us: int  # before a missing link-layer acknowledgement is noticed
    training_us: int  # a relay's round with median sensors and no loss
    expected_training_us: int  # with the slowest sensor of a typical selection
    max_training_us: int  # with the slowest sensors, when every step times out


@dataclass(frozen=True)
class StepDurations:
    """The time from the relay's message to a sensor's reply, in each phase of a round."""

    first_us: int
    middle_us: int
    last_us: int

    def list_phases(self, step_count: int) -> list[int]:
        return [self.first_us, *[self.middle_us] * (step_count - 1), self.last_us]


def compute_step_durations(
    scenario: Scenario, learner: Learner, kbit_s: float, sensor_step_us: int
) -> StepDurations:
    slot_us = scenario.links.slot_ms * 1000
    latency_us = get_max_latency_us(scenario, "sensor")
    relay_step_us = to_microseconds(learner.relay_step_s)
    label_bytes = scenario.training.batch_size * LABEL_BYTES

    def compute_leg_us(compute_us: int, byte_count: int) -> int:
        transmission_us = compute_transmission_us(byte_count + STEP_HEADER_BYTES, kbit_s)
        return round_up(compute_us + transmission_us + latency_us, slot_us)

    activation_us = compute_leg_us(sensor_step_us, learner.activation_byte_count + label_bytes)
    gradient_us = compute_leg_us(relay_step_us, learner.activation_byte_count)
    return StepDurations(
        first_us=compute_leg_us(0, learner.front_byte_count) + activation_us,
        middle_us=gradient_us + activation_us,
        last_us=gradient_us + compute_leg_us(sensor_step_us, learner.front_byte_count),
    )


def compute_step_timeout_us(scenario: Scenario, expected_us: int) -> int:
    """Return how long a relay waits for a reply that should take `expected_us`."""
    timeout_s = scenario.round.step_timeout_s
    timeout_us = to_microseconds(timeout_s) if timeout_s else int(expected_us * STEP_TIMEOUT_FACTOR)
    return round_up(timeout_us, scenario.links.slot_ms * 1000)


def get_max_latency_us(scenario: Scenario, tier: str) -> int:
    latencies_s = [entry.latency_s for entry in scenario.links.impairments if entry.tier == tier]
    return to_microseconds(max(latencies_s, default=0.0))


def derive_timing(
    scenario: Scenario, plan: ContactPlan, sensors: Sensors, relay_count: int, learner: Learner
) -> Timing:
    slot_us = scenario.links.slot_ms * 1000
    window_us = plan.pass_window_us
    duration_us = to_microseconds(scenario.round.duration_s)
    scale_us = max(min(window_us, duration_us), 24 * slot_us)
    tick_us = round_up(scale_us // 12, slot_us)

    record_bytes = (
        len(learner.initial_version)
        + len(learner.merger.initial_state)
        + learner.merger.create_sum().nbytes
        + relay_count * RECORD_BYTES_PER_RELAY
    )
    hop_us = round_up(get_max_latency_us(scenario, "crosslink") + 20_000, slot_us)
    record_hop_us = compute_transmission_us(record_bytes, scenario.links.crosslink_kbit_s)
    round_trip_us = (plan.hop_diameter + 1) * (2 * hop_us + record_hop_us) + SECOND_US
    failure_timeout_us = max(5 * tick_us // 2, tick_us + 3 * round_trip_us // 2)
    rank_delay_us = max(tick_us // 2, round_trip_us // 2)

    # A commit must reach a relay within three windows of the last one, even after two takeovers.
    takeover_us = failure_timeout_us + 2 * rank_delay_us + round_trip_us
    deadline_us = max(3 * window_us - 2 * takeover_us - window_us // 4, window_us)

    step_count = scenario.training.steps_per_round
    median_phases = compute_step_durations(
        scenario, learner, float(np.median(sensors.kbit_s)), int(np.median(sensors.step_us))
    ).list_phases(step_count)
    quantile = 1 / (scenario.training.sensors_per_round + 1)
    expected_phases = compute_step_durations(
        scenario,
        learner,
        float(np.quantile(sensors.kbit_s, quantile)),
        int(np.quantile(sensors.step_us, 1 - quantile)),
    ).list_phases(step_count)
    slowest_phases = compute_step_durations(
        scenario, learner, float(sensors.kbit_s.min()), int(sensors.step_us.max())
    ).list_phases(step_count)
    return Timing(
        slot_us=slot_us,
        pass_window_us=window_us,
        round_us=min(duration_us, deadline_us),
        tick_us=tick_us,
        poll_us=round_up(tick_us // POLLS_PER_TICK, slot_us),
        round_trip_us=round_trip_us,
        failure_timeout_us=failure_timeout_us,
        campaign_timeout_us=2 * round_trip_us,
        rank_delay_us=rank_delay_us,
        handoff_lead_us=min(4 * round_trip_us, window_us // 2),
        outcome_timeout_us=2 * tick_us + 2 * round_trip_us,
        request_timeout_us=4 * tick_us + 2 * get_max_latency_us(scenario, "relay"),
        suspicion_us=max(6 * tick_us, 4 * round_trip_us),
        link_timeout_us=round_up(max(2 * slot_us, SECOND_US), slot_us),
        training_us=sum(median_phases),
        expected_training_us=sum(expected_phases),
        max_training_us=sum(compute_step_timeout_us(scenario, phase) for phase in slowest_phases),
    )
