"""Fails a job that no longer commits versions, and names the cause."""

from orbitsplit.contacts.carrier_routes import MIN_HORIZON_US
from orbitsplit.errors import JobError
from orbitsplit.records.events import FaultFired, SensorAvailability
from orbitsplit.scenario.sections.control import Stop
from orbitsplit.simulation.progress import DIVERGED_ATTEMPT_COUNT, Progress
from orbitsplit.simulation.supervisor import Supervisor
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up, to_microseconds, to_seconds

_DEFAULT_LIMIT_S = Stop().max_commit_gap_s
# Of the longest duty period. Later sleep counts, or sensors that never complete a step would
# keep a job running for ever.
MAX_AWAITED_PERIOD_COUNT = 3


def compute_gap_limit_us(world: World) -> int:
    limit_s = world.scenario.stop.max_commit_gap_s
    limit_us = to_microseconds(limit_s)
    # The default must not end a job because its rounds are long, so nor must a higher limit.
    if limit_s >= _DEFAULT_LIMIT_S:
        limit_us = max(limit_us, 2 * world.timing.round_us)
        if world.plan.core_schedule:  # A ring of replicas meets a region twice a day.
            limit_us = max(limit_us, MIN_HORIZON_US)
    return limit_us


class LivenessMonitor:
    def __init__(self, world: World, progress: Progress, supervisor: Supervisor) -> None:
        self._world = world
        self._progress = progress
        self._supervisor = supervisor
        periods_us, awake_us = world.sensors.duty_period_us, world.sensors.awake_us
        period_us = int(periods_us[(awake_us > 0) & (awake_us < periods_us)].max(initial=0))
        self._max_sleep_us = MAX_AWAITED_PERIOD_COUNT * period_us
        first_times_us = world.partition.first_times_us
        self._last_first_clip_us = int(first_times_us[first_times_us < NEVER_US].max(initial=0))
        # By the start of the current gap, the time in which no relay had a usable sensor: while a
        # first clip or sunlight was awaited, and otherwise.
        self._idle_us: dict[int, tuple[int, int]] = {}
        self._corruption_ends_us: dict[int, int] = {}  # by relay, of the faults that end
        self._awaited_ends_us: dict[int, int] = {}  # of those that also restart the commit gap

    def record_corruption(self, row: FaultFired, is_awaited: bool) -> None:
        """A refusal before the end of the `corrupt_update` in `row` shows no divergence."""
        for relay in map(self._world.node_table.get_relay_index, row.nodes):
            end_us = max(row.end_us, self._corruption_ends_us.get(relay, 0))
            self._corruption_ends_us[relay] = end_us
            if is_awaited:
                self._awaited_ends_us[relay] = max(row.end_us, self._awaited_ends_us.get(relay, 0))

    def record_availability(self, row: SensorAvailability, since_us: int, recharge_us: int) -> None:
        """Exclude from the commit gap the time in `row` in which no relay could start a training.

        The trainings of a relay that has been refused for a defect do not count.
        """
        is_awaited = row.time_us < max(self._last_first_clip_us, recharge_us)
        if not (self._max_sleep_us or is_awaited):
            return
        gap_start_us = self._get_gap_start_us(since_us)
        time_us = max(row.time_us, gap_start_us)
        periods = sorted(
            (start_us, end_us)
            for relay, start_us, end_us, _ in row.iterate_periods()
            if relay not in self._progress.refused_relays
        )
        # A row's periods precede its range by the duration of a first step.
        usable_us, covered_us = 0, gap_start_us
        for start_us, end_us in periods:
            usable_us += max(end_us - max(start_us, covered_us), 0)
            covered_us = max(covered_us, end_us)
        idle_us = max(row.end_us - time_us - usable_us, 0)
        awaited_us, sleep_us = self._idle_us.get(gap_start_us, (0, 0))
        if is_awaited:
            awaited_us += idle_us
        else:
            sleep_us = min(sleep_us + idle_us, self._max_sleep_us)
        self._idle_us = {gap_start_us: (awaited_us, sleep_us)}

    def _get_gap_start_us(self, since_us: int) -> int:
        """Version 0 is not a commit. A corruption counts as a fault once it causes a refusal."""
        progress = self._progress
        if self._awaited_ends_us:
            ends_us = (self._awaited_ends_us.get(item, 0) for item in progress.diverged_relays)
            since_us = max(since_us, max(ends_us, default=0))
        return max(progress.commit_us if progress.version > 0 else 0, since_us)

    def _has_diverged(self, since_us: int, has_timed_out: bool) -> bool:
        """Return whether the last attempts of every relay were refused, or of one at the timeout."""
        first_times_us = {
            relay: times_us[0]
            for relay, times_us in self._progress.diverged_relays.items()
            if len(times_us) == DIVERGED_ATTEMPT_COUNT
        }
        if has_timed_out:
            return max(first_times_us.values(), default=-1) >= self._get_gap_start_us(since_us)
        return len(first_times_us) == self._world.node_table.relay_count and all(
            time_us >= self._corruption_ends_us.get(relay, 0)
            for relay, time_us in first_times_us.items()
        )

    def compute_timeout_us(self, since_us: int, is_stopped: bool) -> int:
        """Return the first slot at which the time without a commit exceeds its limit.

        The drain also gets the time that its last round needs to close.
        """
        timing, start_us = self._world.timing, self._get_gap_start_us(since_us)
        start_us += sum(self._idle_us.get(start_us, ()))
        limit_us = compute_gap_limit_us(self._world)
        return round_up(start_us + limit_us + timing.round_us * is_stopped + 1, timing.slot_us)

    def check_commit_gap(self, now_us: int, since_us: int, is_stopped: bool) -> None:
        """Raise JobError on divergence or a timeout. Time before `since_us` does not count."""
        progress = self._progress
        has_timed_out = now_us >= self.compute_timeout_us(since_us, is_stopped)
        has_refusals = progress.diverged_relays and progress.is_round_empty() and not is_stopped
        if has_refusals and self._has_diverged(since_us, has_timed_out):
            raise JobError(f"training diverged: {self._describe_refusals()}")
        if has_timed_out and not (is_stopped and progress.is_round_empty()):
            cause = f"the round was waiting for {self.describe_wait(now_us, is_stopped)}"
            end_us = self._world.plan.get_coverage_end_us()
            if end_us is not None and end_us < now_us:
                cause = (
                    f"the contact plan in constellation.path ends at {end_us // 10**6:,} s, "
                    "with the last contact of a relay"
                )
            limit_s = self._world.scenario.stop.max_commit_gap_s
            raise JobError(
                f"no version committed for stop.max_commit_gap_s = {limit_s:g} s after version "
                f"{max(progress.version, 0)}; {cause}"
                + (f"; also, {self._describe_refusals()}" if has_refusals else "")
            )

    def _describe_refusals(self) -> str:
        progress = self._progress
        scenario = self._world.get_phase(progress.version).scenario
        limit, key = scenario.strategy.max_update_norm, "training.learning_rate"
        if scenario.privacy.clip_norm:  # No change is then larger than that and its noise.
            key = "privacy.clip_norm or privacy.noise_multiplier"
        norms = f"a norm above strategy.max_update_norm = {limit:g}, or " if limit else ""
        return (
            f"all {len(progress.diverged_relays)} contributions after version {progress.version} "
            f"had {norms}non-finite or out-of-range values; lower {key}, unless a buffer exceeds "
            "its range (docs/reference/merge.md)"
        )

    def describe_wait(self, now_us: int, is_stopped: bool) -> str:
        """Return what the round is waiting for, as a noun phrase for a status or an error."""
        table, silent = self._world.node_table, self._supervisor.list_silent_nodes()
        tiers = {"relays": table.relays, "satellites": table.satellites}
        tiers |= {"stations": table.stations, "servers": table.servers}
        outages = [
            f"{count:,} of {len(nodes):,} {name}"
            for name, nodes in tiers.items()
            if (count := sum(node in nodes for node in silent))
        ]
        subject = self._describe_round(now_us, is_stopped)
        if not outages:
            return subject
        return f"{subject}, during an outage: {' and '.join(outages)} are down or cut off"

    def _describe_round(self, now_us: int, is_stopped: bool) -> str:
        progress, aggregator = self._progress, self._progress.get_aggregator()
        if (
            progress.confirmed is None
            or aggregator is None
            or self._supervisor.is_unavailable(aggregator)
        ):
            return "an aggregator"
        relays = f"{progress.count_relays('training')} relays training, {progress.count_relays('submitting')} with a result to upload"
        if is_stopped:
            return f"the drain ({relays})"
        if not progress.confirmed.contribution_count:
            return f"a first contribution ({relays})"
        remaining_s = max(to_seconds(progress.confirmed.close_us - now_us), 0)
        return f"the round to close in {remaining_s:.0f} s ({progress.confirmed.contribution_count} merged, {relays})"
