"""A round in which every invited sensor takes every step: its times, and its exchanges.

See journal/cheap-round.md.
"""

from collections.abc import Mapping
from typing import NamedTuple

from orbitsplit.protocol.training.steps import Invitation, ScheduledRound, measure_round_messages
from orbitsplit.records.events import GradientsScheduled, Row
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.world import World
from orbitsplit.units import compute_transmission_us, round_up, to_microseconds


class RoundSchedule(NamedTuple):
    completions_us: list[int]  # at the relay: of each step, and then of the fronts' return
    arrivals_us: dict[int, list[int]]  # by sensor: of the invitation, and then of each gradient


def compute_schedule(
    world: World, invitation: Invitation, cohorts: Mapping[tuple[float, int], list[int]]
) -> RoundSchedule:
    """`cohorts` has the sensors by the kbit/s of their lossless link and their step time."""
    phase, slot_us = world.get_phase(invitation.tag.base_version), world.timing.slot_us
    step_count = phase.scenario.training.steps_per_round
    sizes = measure_round_messages(invitation.tag, world)
    relay_step_us = to_microseconds(phase.learner.relay_step_s)
    schedule, sent_us = RoundSchedule([], {}), invitation.tag.invited_us
    for sensors in cohorts.values():
        schedule.arrivals_us.update(dict.fromkeys(sensors, []))  # noqa: RUF024  # one for a cohort
    for step in range(step_count + 1):
        sent_byte_count = sizes.gradient if step else sizes.invitation
        reply_byte_count = sizes.activations if step < step_count else sizes.front_weights
        completed_us = 0
        for (kbit_s, step_us), sensors in cohorts.items():
            finish_us = sent_us + compute_transmission_us(sent_byte_count, kbit_s)
            arrival_us = round_up(finish_us, slot_us)
            schedule.arrivals_us[sensors[0]].append(arrival_us)
            start_us = arrival_us + (step_us if step < step_count else 0)
            finish_us = start_us + compute_transmission_us(reply_byte_count, kbit_s)
            completed_us = max(completed_us, round_up(finish_us, slot_us))
        schedule.completions_us.append(completed_us)
        sent_us = completed_us + relay_step_us
    return schedule


class ScheduledExchanges:
    """Commits a schedule in every group of its sensors, or in none.

    Only the first exchange can be refused. A group whose process dies may have committed, so the
    schedule's times stand without it.
    """

    def __init__(
        self, world: World, conditions: Conditions, invitation: Invitation, schedule: RoundSchedule
    ) -> None:
        self._invitation = invitation
        self._arrivals_us = schedule.arrivals_us
        self.completions_us = schedule.completions_us
        self._stages = _list_stages(world, conditions, list(invitation.attachments))
        self._index = 0  # of the stage that is next, or awaits its replies
        self._is_logged = False
        self.is_refused = False
        self.attachments: dict[int, int] = {}  # of the sensors that have committed

    def take_message(self, history: list[Row]) -> ScheduledRound | None:
        """Return the next exchange's message, if any. It must follow the rows added to `history`."""
        if self.is_refused and self._is_logged:
            history.append(self._create_row([]))
        if self.is_refused or self._index == len(self._stages):
            return None
        invitation, (sensors, is_probe) = self._invitation, self._stages[self._index]
        if not (is_probe or self._is_logged):
            self._is_logged = True
            history.append(self._create_row(list(invitation.attachments)))
        return ScheduledRound(
            {sensor: invitation.attachments[sensor] for sensor in sensors},
            invitation.tag,
            digest=invitation.digest,
            confirmed_us=invitation.confirmed_us,
            expires_us=invitation.expires_us,
            arrivals_us=self._arrivals_us,
            is_probe=is_probe,
        )

    def add_replies(self, replies: list[dict[int, int]]) -> None:
        """Take the attachments of each group that has answered the last message."""
        sensors, is_probe = self._stages[self._index]
        if is_probe:
            self.is_refused = sum(map(len, replies)) < len(sensors)
        else:
            for attachments in replies:
                self.attachments |= attachments
            self.is_refused = self._index == 0 and bool(replies) and not self.attachments
        self._index += 1

    def _create_row(self, sensors: list[int]) -> GradientsScheduled:
        tag, steps_us = self._invitation.tag, self.completions_us[:-1]
        return GradientsScheduled(tag.invited_us, tag.relay, tag.base_version, steps_us, sensors)


def _list_stages(
    world: World, conditions: Conditions, sensors: list[int]
) -> list[tuple[list[int], bool]]:
    """Return the sensors of each exchange, and whether it is a probe.

    Sensors with one home relay are in one group. Before any fault, only a mobile one can refuse.
    """
    homes = list(map(world.sensors.home_relay.item, sensors))
    if len(set(homes)) == 1:
        return [(sensors, False)]
    uncertain_homes = {
        home
        for sensor, home in zip(sensors, homes, strict=True)
        if world.mobility.is_mobile[sensor] or not conditions.is_undisturbed
    }
    if len(uncertain_homes) != 1:
        return [(sensors, True), (sensors, False)]
    first = [sensor for sensor, home in zip(sensors, homes, strict=True) if home in uncertain_homes]
    return [(first, False), ([sensor for sensor in sensors if sensor not in first], False)]
