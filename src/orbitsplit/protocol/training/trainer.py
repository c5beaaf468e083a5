"""A relay's round of split training with its sensors.

The trainer shares nothing with the rest of the relay between the start of a round and its
result, which is what lets a cell run ahead of the global clock.
"""

import random
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from orbitsplit.learning.learner import Update
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.protocol.context import AdoptedVersion, Environment
from orbitsplit.protocol.policies import create_generator
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.protocol.timing import (
    combine_durations,
    compute_step_durations,
    compute_step_timeout_us,
)
from orbitsplit.protocol.training import stragglers
from orbitsplit.protocol.training.battery_reports import BatteryReports
from orbitsplit.protocol.training.effects import TrainingEffects
from orbitsplit.protocol.training.selection import (
    list_charged_sensors,
    list_eligible_sensors,
    select_sensors,
)
from orbitsplit.protocol.training.steps import (
    UNKNOWN_ATTACHMENT,
    Activations,
    FromSensor,
    Gradient,
    Invitation,
    RoundExtension,
    StepRefusal,
    StepTag,
    ToSensor,
    measure_request,
)
from orbitsplit.protocol.training.wakes import find_invitation_times
from orbitsplit.records.events import (
    BatteriesReported,
    GradientsSent,
    Row,
    TrainingFinished,
    TrainingStarted,
)
from orbitsplit.units import NEVER_US, to_microseconds

SEED_MULTIPLIER = 0x9E3779B97F4A7C15
MAX_STRAGGLER_FACTOR = 4  # of a step's duration, against its timeout or its first reply
COMMON_SLOWDOWN_SENSOR_COUNT = 3  # If this many links are slow, the others probably are too.


class TrainingResult(NamedTuple):
    update: Update
    clip_count: int
    payload_digest: bytes
    is_stored: bool = False  # The driver has already written its contribution.


@dataclass(slots=True)
class TrainingRound:
    tag: StepTag  # of the replies that the relay awaits
    step_started_us: int
    timeouts_us: list[int]  # of each step, and then of the fronts' return
    awaited: dict[int, int]  # attachments by sensor
    back_seed: int
    relay_state: bytes
    expires_us: int  # the sensors wait for no gradient after it
    first_reply_us: int = 0  # of the step, if `received` is not empty
    steps: list[list[int]] = field(default_factory=list)  # the sensors of each completed step
    received: dict[int, int] = field(default_factory=dict)  # likewise
    departed: set[int] = field(default_factory=set)
    step_counts: dict[int, int] = field(default_factory=dict)  # of used activations, by sensor
    step_limits: dict[int, int] = field(default_factory=dict)  # by straggler
    returns_early: bool = False  # Those then return their layers.
    sent_byte_count: int = 0
    received_byte_count: int = 0
    fronts: list[int] = field(default_factory=list)  # the sensors that have returned their layers

    def take_early(self, attachments: dict[int, int], step_count: int) -> dict[int, int]:
        """Remove and return the stragglers that return their layers after `step_count` steps."""
        limits = self.step_limits
        sensors = [item for item in limits if limits[item] == step_count and item in attachments]
        return {sensor: attachments.pop(sensor) for sensor in sensors}

    def remove_sensors(self, sensors: set[int], first_step: int) -> None:
        """Undo the steps of `sensors` from `first_step` on."""
        steps = [[item for item in step if item not in sensors] for step in self.steps[first_step:]]
        self.steps[first_step:] = filter(None, steps)
        self.fronts = [item for item in self.fronts if item not in sensors]
        for sensor in sensors:
            if step_count := min(self.step_counts.pop(sensor, 0), first_step):
                self.step_counts[sensor] = step_count
            self.received.pop(sensor, None)


class Trainer:
    def __init__(self, environment: Environment, relay: int, latency_us: int = 0) -> None:
        """`latency_us` is that of the links to the relay's sensors."""
        self._environment = environment
        self._latency_us = latency_us
        self._base_version = self._invited_us = 0  # of the last round that began
        self._first_attempt = (-1, 0)  # the last base version, and when a round on it first began
        self._was_shortened = False  # the last round with a step, by the wait for a sensor
        self._is_shortened = False  # likewise, the last round that began
        self._relay = relay
        self._round: TrainingRound | None = None
        self._previous: TrainingRound | None = None
        # They did not acknowledge an invitation, and have not associated since.
        self.silent_sensors: set[int] = set()
        self.restart_us = 0  # of the last sensor that associated after a restart
        self._slow_sensors: set[int] = set()  # passed over until a round completes a step
        self._tried_sensors: set[int] = set()  # invited in a usable wake since such a round
        self.timeout_us = NEVER_US
        self.clip_count = 0  # of the last round that ended
        self.type_clip_counts: list[int] = []  # likewise, by sensor type if the job has types
        self.plan: RoundPlan | None = None  # of that round, until its arithmetic is done
        self.batteries = BatteryReports(environment, relay)
        self.effects = TrainingEffects()

    def is_training(self) -> bool:
        return self._round is not None

    def list_eligible_sensors(self, now_us: int) -> list[int]:
        return list_eligible_sensors(
            self._get_phase(), self._relay, now_us, self._get_levels(now_us)
        )

    def start_round(self, now_us: int, base: AdoptedVersion) -> list[int]:
        """Return the sensors that are invited. Without one, the round has already ended."""
        self._base_version, self._invited_us = base.info.number, now_us
        environment, info = self._get_phase(), base.info
        generator = create_generator(environment.scenario.seed, "training", self._relay, now_us)
        if self._first_attempt[0] != info.number:
            self._first_attempt = (info.number, now_us)
        sensors, step_limits, returns_early = self._select_sensors(now_us, generator, base)
        self.effects.history.append(TrainingStarted(now_us, self._relay, info.number, len(sensors)))
        self.clip_count = 0
        if not sensors:
            return sensors
        if environment.sensors.has_duty_cycle:
            times_us = find_invitation_times(environment, sensors, now_us, self._latency_us)
            self._tried_sensors.update(item for item in times_us if times_us[item] == now_us)
        tag = StepTag(self._relay, info.number, now_us, 0)
        attachments = dict.fromkeys(sensors, UNKNOWN_ATTACHMENT)
        timeouts_us = self._list_timeouts(sensors)
        expires_us, back_seed = now_us + sum(timeouts_us), generator.getrandbits(63)
        self._round = TrainingRound(
            tag, now_us, timeouts_us, dict(attachments), back_seed, base.relay_state, expires_us
        )
        self.timeout_us = now_us + timeouts_us[0]
        if step_limits:
            environment.branch_counts["straggler_limited"] += 1
            self._round.step_limits, self._round.returns_early = step_limits, returns_early
        # Sensors that have stayed since the confirmation can have no later version than the relay.
        mobility, confirmed_us = environment.mobility, base.confirmed_us
        if not any(mobility.has_moved(sensor, confirmed_us, now_us) for sensor in sensors):
            confirmed_us = now_us
        invitation = Invitation(attachments, tag, info.digest, confirmed_us, expires_us)
        self._send_message(self._round, 0, invitation)
        return sensors

    def find_earliest_end_us(self, sensors: list[int]) -> int:
        """Return that of the round that has just invited `sensors`, as long as one link stays open."""
        fastest_us = self._list_extreme_durations(sensors, is_slowest=False)
        if self._round and self._round.step_limits:
            return self._invited_us + fastest_us[0]
        timeout_us = compute_step_timeout_us(self._get_phase().scenario, fastest_us[0])
        return self._invited_us + min(sum(fastest_us), timeout_us)

    def _select_sensors(
        self, now_us: int, generator: random.Random, base: AdoptedVersion
    ) -> tuple[list[int], dict[int, int], bool]:
        """Return the sensors to invite, the stragglers' step counts, and whether their layers return."""
        phase, levels = self._get_phase(), self._get_levels(now_us)
        avoided, closed_us = self.silent_sensors | self._slow_sensors, base.info.closed_us
        deadline = RoundDeadline(closed_us, phase.timing.pass_window_us)
        if base.confirmed_us < self.restart_us and deadline.is_overdue(now_us):
            # With a sensor that has moved, the restarted ones would need a new confirmation.
            attached = phase.mobility.list_attached(self._relay, now_us)
            has_moved = phase.mobility.has_moved
            avoided |= {item for item in attached if has_moved(item, base.confirmed_us, now_us)}
        sensors = select_sensors(phase, self._relay, now_us, generator, levels, avoided)
        if sensors and phase.sensors.has_duty_cycle:
            sensors, avoided = self._prefer_usable_wakes(now_us, generator, sensors, avoided)
        due_us, self._is_shortened = NEVER_US, False
        # Never twice in succession, or slower sensors that always return together would not train.
        if sensors and not self._was_shortened:
            since_us = self._first_attempt[1]
            due_us = stragglers.find_due_us(phase, self._relay, closed_us, since_us, now_us)
        if not stragglers.may_exceed_limit(phase, sensors, now_us, due_us - now_us):
            return sensors, {}, False
        candidates = sorted(set(self.list_eligible_sensors(now_us)) - avoided) or sensors
        eligible = stragglers.list_planned_durations(phase, candidates, now_us)
        if (limit_us := stragglers.compute_limit_us(phase, eligible)) is None:
            return sensors, {}, False
        if (
            short_us := stragglers.compute_short_limit_us(phase, eligible, due_us, now_us)
        ) < limit_us:
            limit_us, self._is_shortened = short_us, True
        excluded = stragglers.list_excluded_sensors(eligible, limit_us)
        if not excluded.isdisjoint(sensors):
            avoided |= excluded
            sensors = select_sensors(phase, self._relay, now_us, generator, levels, avoided)
        invited = stragglers.list_planned_durations(phase, sensors, now_us)
        step_limits = stragglers.plan_step_limits(invited, limit_us)
        if not step_limits or phase.scenario.training.scheme != "splitfed_v1":
            return sensors, step_limits, False
        reduced_us = stragglers.reserve_returns(invited, limit_us)  # Or their work would be lost.
        return sensors, stragglers.plan_step_limits(invited, reduced_us), reduced_us < limit_us

    def _prefer_usable_wakes(
        self, now_us: int, generator: random.Random, sensors: list[int], avoided: set[int]
    ) -> tuple[list[int], set[int]]:
        """Return `sensors` and `avoided`, or their replacements if no step would fit in a wake.

        After a round without a step, each other sensor with a usable wake precedes its sensors.
        """
        phase, levels, tried = self._get_phase(), self._get_levels(now_us), self._tried_sensors
        untried = [sensor for sensor in sensors if sensor not in tried]
        if now_us in find_invitation_times(phase, untried, now_us, self._latency_us).values():
            return sensors, avoided
        charged = list_charged_sensors(phase, self._relay, now_us, levels)
        times_us = find_invitation_times(phase, charged, now_us, self._latency_us)
        if tried.issuperset(times_us):
            tried.clear()
        times_us = {sensor: time_us for sensor, time_us in times_us.items() if sensor not in tried}
        first_us = min(times_us.values(), default=NEVER_US)
        if first_us == now_us:
            avoided = {sensor for sensor in charged if times_us.get(sensor) != now_us}
            return select_sensors(phase, self._relay, now_us, generator, levels, avoided), avoided
        end_us = now_us + self._compute_max_wait_us(self._list_timeouts(sensors), 0, 0)
        overlapped = {sensor for sensor, time_us in times_us.items() if time_us <= end_us}
        if not self._previous or self._previous.steps:
            overlapped -= set(sensors)  # These may complete a step across a sleep.
        return ([] if overlapped else sensors), avoided

    def handle_message(self, now_us: int, message: FromSensor) -> None:
        current, tag, attachments = self._round, message.tag, message.attachments
        if current is None or tag.invited_us != current.tag.invited_us:
            if self._previous and tag.invited_us == self._previous.tag.invited_us:
                self._refuse_message(message, attachments, "late", self._previous.step_counts)
            return
        if (tag.relay, tag.base_version) != (self._relay, current.tag.base_version):
            self._refuse_message(message, attachments, "misrouted", {})
            return
        if tag.step != current.tag.step:
            self._refuse_message(message, attachments, "late", current.step_counts)
            return
        if attachments == current.awaited and not current.received:
            current.awaited, current.received = {}, current.awaited
            self.complete_step(now_us)
            return
        for sensor, attachment in attachments.items():
            expected = current.awaited.get(sensor)
            if expected in (attachment, UNKNOWN_ATTACHMENT):
                del current.awaited[sensor]
                if not current.received:
                    current.first_reply_us = now_us
                current.received[sensor] = attachment
            elif current.received.get(sensor) != attachment:
                reason = "late" if expected is None else "wrong_attachment"
                self._refuse_message(message, {sensor: attachment}, reason, current.step_counts)
        if not current.awaited:
            self.complete_step(now_us)

    def is_current(self, tag: StepTag) -> bool:
        """Return whether `tag` is of the open round."""
        return self._round is not None and tag.invited_us == self._round.tag.invited_us

    def awaits_all(self, request: ToSensor) -> bool:
        """Return whether the open step awaits the replies to `request`, and no others."""
        return self._round is not None and self._round.awaited.keys() == request.attachments.keys()

    def get_expiry_us(self, invitation: Invitation) -> int:
        """Return the end of the round of `invitation`, with the extensions since it was sent."""
        is_open = self.is_current(invitation.tag)
        return self._round.expires_us if self._round and is_open else invitation.expires_us

    def count_bytes(self, tag: StepTag, sent_byte_count: int, received_byte_count: int) -> None:
        """Add what the links carry of the sensors' messages, and of all repeated frames."""
        if self._round and self.is_current(tag):
            self._round.sent_byte_count += sent_byte_count
            self._round.received_byte_count += received_byte_count

    def handle_timeout(self, now_us: int, busy_until_us: Mapping[int, int]) -> bool:
        """Extend the step while the link layer shows an awaited sensor's progress, or complete it.

        `busy_until_us` has the sensors whose link is open, with the end of their current transfer.
        Return whether the round has ended so that other sensors can be invited.
        """
        current = self._round
        if current is None:
            return False
        ends_us = [end for item in current.awaited if (end := busy_until_us.get(item, 0)) > now_us]
        if not ends_us or self._environment.scenario.round.step_timeout_s:
            self.complete_step(now_us)
            return False
        limit_us = self._get_step_limit_us(current)
        if timely_us := [end_us for end_us in ends_us if end_us <= limit_us]:
            self._extend_step(now_us, current, max(timely_us))
        elif current.received or self._has_long_sleep(now_us, current):
            self.complete_step(now_us)
        elif self._prefers_other_sensors(now_us, current, min(ends_us)):
            self._slow_sensors.update(current.awaited)
            self.complete_step(now_us)
            return True
        else:
            self._extend_step(now_us, current, min(ends_us))
        return False

    def _has_long_sleep(self, now_us: int, current: TrainingRound) -> bool:
        """Return whether each awaited sensor sleeps for over W more, and can then start a new round."""
        traits, window_us = self._environment.sensors, self._environment.timing.pass_window_us
        return all(
            not traits.is_awake(sensor, now_us)
            and traits.find_next_wake_us(sensor, now_us) > now_us + window_us
            and traits.awake_us.item(sensor) >= current.timeouts_us[0]
            for sensor in current.awaited
        )

    def _extend_step(self, now_us: int, current: TrainingRound, end_us: int) -> None:
        """Wait until `end_us`, but for at most one timeout, after which a closed link is noticed."""
        self._environment.branch_counts["step_extended"] += 1
        timeout_us, *later_us = current.timeouts_us[current.tag.step :]
        self.timeout_us = min(end_us, now_us + timeout_us)
        if (expires_us := self.timeout_us + sum(later_us)) > current.expires_us:
            current.expires_us = expires_us
            attachments = dict(sorted((current.awaited | current.received).items()))
            self.effects.sends.append((0, RoundExtension(attachments, current.tag, expires_us)))

    def record_battery_levels(self, now_us: int, levels: dict[int, float]) -> None:
        sensors = sorted(levels)
        row = BatteriesReported(now_us, self._relay, sensors, [levels[item] for item in sensors])
        self.batteries.add_report(row)
        self.effects.history.append(row)

    def handle_departure(self, now_us: int, sensor: int) -> None:
        """Stop waiting for `sensor`, whose link the link layer has found closed."""
        current = self._round
        if current is None:
            return
        current.departed.add(sensor)
        if current.awaited.pop(sensor, None) is None:
            return
        if not current.awaited:
            self.complete_step(now_us)
            return
        current.timeouts_us = self._list_timeouts([*current.awaited, *current.received])
        self.timeout_us = current.step_started_us + current.timeouts_us[current.tag.step]

    def complete_step(self, now_us: int) -> None:
        """Take the step with the sensors that have replied, and leave the others out."""
        current = self._round
        if current is None:
            return
        tag, phase = current.tag, self._get_phase()
        fronts, received = self._split_finished(dict(sorted(current.received.items())), tag.step)
        current.fronts += fronts
        if current.returns_early:
            current.fronts += current.take_early(received, tag.step)
        if not (sensors := list(received)):
            self._finish_round(now_us, current)
            return
        current.steps.append(sensors)
        compute_us = to_microseconds(phase.learner.relay_step_s)
        finishing, continuing = self._split_finished(received, tag.step + 1)
        early: dict[int, int] = {}
        if current.returns_early:
            continuing = dict(continuing)
            if early := current.take_early(continuing, tag.step + 1):
                self._send_message(current, compute_us, Gradient(early, tag, is_early_last=True))
        for attachments in (finishing, continuing):
            if attachments:
                self._send_message(current, compute_us, Gradient(attachments, tag))
        self.effects.history.append(
            GradientsSent(
                now_us, self._relay, tag.base_version, tag.step, sensors, list(received.values())
            )
        )
        current.step_counts.update(dict.fromkeys(sensors, tag.step + 1))
        for sensor, step_limit in current.step_limits.items():
            if step_limit == tag.step + 1 and sensor not in finishing and sensor not in early:
                # Its next activations are refused as late.
                current.departed.add(sensor)
        remaining = dict(received)
        for sensor in current.departed:
            remaining.pop(sensor, None)
        if not remaining:
            self._finish_round(now_us, current)
            return
        if current.awaited or current.departed:  # no step waits as long as a dropped sensor needs
            current.timeouts_us = self._list_timeouts(list(remaining))
        current.tag = StepTag(tag.relay, tag.base_version, tag.invited_us, tag.step + 1)
        current.awaited, current.received, current.step_started_us = remaining, {}, now_us
        self.timeout_us = now_us + current.timeouts_us[tag.step + 1]

    def _split_finished(
        self, attachments: dict[int, int], step_count: int
    ) -> tuple[dict[int, int], dict[int, int]]:
        """Return those of the sensors whose round has `step_count` steps, and the others."""
        training = self._get_phase().scenario.training
        if not training.local_epochs:
            return (
                (attachments, {}) if step_count == training.steps_per_round else ({}, attachments)
            )
        finished, others = dict[int, int](), dict[int, int]()
        for sensor, attachment in attachments.items():
            (finished if self._get_step_count(sensor) == step_count else others)[sensor] = (
                attachment
            )
        return finished, others

    def confirm_steps(self, attachments: dict[int, int], rows: list[Row]) -> None:
        """Log `rows`, which the last round has produced from predicted replies.

        A sensor that is not among `attachments` was lost before it confirmed them, and is left out.
        """
        current = self._round or self._previous
        if current is None:
            return
        for known in (current.awaited, current.received):
            known.update({item: attachments[item] for item in known if item in attachments})
        if lost := {*current.step_counts, *current.received} - attachments.keys():
            steps = [row.step for row in rows if isinstance(row, GradientsSent)]
            current.remove_sensors(lost, min(steps, default=len(current.steps)))
        for row in rows:
            if isinstance(row, GradientsSent):
                row.sensors = [sensor for sensor in row.sensors if sensor in attachments]
                row.attachments = [attachments[sensor] for sensor in row.sensors]
                if not row.sensors:
                    continue
            elif lost and isinstance(row, TrainingFinished):
                row.clip_count = self._create_plan(current)
            self.effects.history.append(row)

    def _get_step_limit_us(self, current: TrainingRound) -> int:
        """Return the latest end of a transfer for which the other sensors are kept waiting."""
        start_us, step = current.step_started_us, current.tag.step
        first_reply_us = current.first_reply_us - start_us if current.received else 0
        return start_us + self._compute_max_wait_us(current.timeouts_us, step, first_reply_us)

    def _compute_max_wait_us(self, timeouts_us: list[int], step: int, first_reply_us: int) -> int:
        return max(
            MAX_STRAGGLER_FACTOR * max(timeouts_us[step], first_reply_us),
            timeouts_us[step] + self._environment.timing.pass_window_us // len(timeouts_us),
        )

    def _prefers_other_sensors(self, now_us: int, current: TrainingRound, end_us: int) -> bool:
        """Return whether to end a round whose links are all slow. The fastest is busy until `end_us`."""
        phase, slow = self._get_phase(), self._slow_sensors.union(current.awaited)
        is_usable = end_us - current.step_started_us <= phase.timing.pass_window_us
        if is_usable and len(slow) >= COMMON_SLOWDOWN_SENSOR_COUNT:
            return False
        avoided = slow | self.silent_sensors
        generator = create_generator(phase.scenario.seed, "training", self._relay, now_us)
        return not avoided.issuperset(
            select_sensors(phase, self._relay, now_us, generator, self._get_levels(now_us), avoided)
        )

    def _finish_round(self, now_us: int, current: TrainingRound) -> None:
        if self._create_plan(current):
            self._slow_sensors.clear()
            self._tried_sensors.clear()
            self._was_shortened = self._is_shortened
        self.effects.history.append(
            TrainingFinished(
                now_us,
                self._relay,
                current.tag.base_version,
                self.clip_count,
                current.sent_byte_count,
                current.received_byte_count,
            )
        )
        self._previous, self._round, self.timeout_us = current, None, NEVER_US

    def _create_plan(self, current: TrainingRound) -> int:
        """Return the count of the clips that have changed the contribution's back layers."""
        training, counts = self._get_phase().scenario.training, current.step_counts
        seed, invited_us = self._environment.scenario.seed, current.tag.invited_us
        weights = {
            sensor: counts[sensor] * training.batch_size for sensor in current.fronts or counts
        }
        # Under SplitFed V1, only the copies of `weights` are averaged.
        counted = weights if training.scheme == "splitfed_v1" else counts
        self.plan = None
        self.clip_count = sum(map(counts.__getitem__, counted)) * training.batch_size
        if types := self._environment.scenario.sensors.types:
            self.type_clip_counts = [0] * len(types)
            for sensor in counted:
                type_index = self._environment.sensors.type_index.item(sensor)
                self.type_clip_counts[type_index] += counts[sensor] * training.batch_size
        if counts:
            self.plan = RoundPlan(
                self._relay,
                invited_us,
                current.tag.base_version,
                current.back_seed,
                {sensor: derive_seed(seed, sensor, invited_us) for sensor in current.steps[0]},
                current.steps,
                weights,
                bool(current.fronts),
                current.relay_state,
            )
        return self.clip_count

    def _refuse_message(
        self,
        message: FromSensor,
        attachments: dict[int, int],
        reason: str,
        step_counts: dict[int, int],
    ) -> None:
        # A copy of activations that were used is not refused: the gradient is that step's outcome.
        unused = {
            sensor: attachment
            for sensor, attachment in attachments.items()
            if message.tag.step >= step_counts.get(sensor, 0)
        }
        if unused and isinstance(message, Activations):
            self.effects.sends.append((0, StepRefusal(unused, message.tag, reason)))

    def _send_message(
        self, current: TrainingRound, compute_us: int, message: Invitation | Gradient
    ) -> None:
        current.sent_byte_count += measure_request(message, self._get_phase())
        self.effects.sends.append((compute_us, message))

    def _get_phase(self) -> Environment:
        return self._environment.get_phase(self._base_version)

    def _get_step_count(self, sensor: int) -> int:
        return self._get_phase().get_step_count(sensor, self._invited_us)

    def _get_levels(self, now_us: int) -> Mapping[int, float]:
        return self.batteries.estimate_levels(now_us, self._base_version)

    def _list_timeouts(self, sensors: list[int]) -> list[int]:
        scenario = self._environment.scenario
        durations_us = self._list_extreme_durations(sensors, is_slowest=True)
        return [compute_step_timeout_us(scenario, duration_us) for duration_us in durations_us]

    def _list_extreme_durations(self, sensors: list[int], is_slowest: bool) -> list[int]:
        """Return an upper bound of each exchange with `sensors` if `is_slowest`, or else a lower one."""
        phase, groups = self._get_phase(), {0: sensors}
        scenario, traits = phase.scenario, phase.sensors
        if scenario.sensors.types:
            groups = {}
            for sensor in sensors:
                groups.setdefault(traits.type_index.item(sensor), []).append(sensor)
        select_time, select_rate = (max, min) if is_slowest else (min, max)
        durations = [
            compute_step_durations(
                scenario,
                phase.learner,
                type_index,
                select_rate(map(traits.kbit_s.item, group)),
                select_time(map(traits.step_us.item, group)),
            )
            for type_index, group in groups.items()
        ]
        counted = sensors if scenario.training.local_epochs else sensors[:1]
        step_counts = set(map(self._get_step_count, counted))
        extreme = combine_durations(select_time, durations)
        return extreme.list_durations(select_time(step_counts), min(step_counts))


def derive_seed(seed: int, sensor: int, invited_us: int) -> int:
    for key in (sensor, invited_us):
        seed = ((seed ^ seed >> 31) + key + 1) * SEED_MULTIPLIER % 2**63
    return seed
