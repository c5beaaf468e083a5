"""P4 and F2 in a job with carriers, as docs/reference/ground.md states them."""

import bisect
import math
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from carried_restarts import Restarts
from carried_routes import is_relay
from format_history import get_start_s
from inclusion import ATTEMPT_COUNT, count_attempt_versions, list_wait_starts
from sensors import Sensors
from spans import advance_clock, is_in_contact, select_spans
from timeliness import (
    DEFECTS,
    RECORD_SIZE_IN_VERSIONS,
    check_window,
    compute_round_trip_s,
    get_stop_s,
    is_involved,
    list_node_faults,
    list_refused_spans,
    measure_relay_outage_s,
)

SAMPLES_PER_WINDOW = 16
OUTCOMES = ("acknowledged", "refused", "superseded", "lost")


class Wait(NamedTuple):
    base_version: int
    ready_s: float
    end_s: float  # of the wait for the outcome and for a later version
    is_header: bool
    refused_s: float  # -1 without a refusal
    free_s: float  # when it can train
    adopted_s: float
    late_commit_s: float  # of a version that its refused work could not cause, or infinity


def get_fleet(run):
    if not hasattr(run, "fleet"):
        run.fleet = Fleet(run)
    return run.fleet


class Fleet:
    def __init__(self, run):
        self.run, self.restarts = run, Restarts(run)
        self.routes, self.exemptions = self.restarts.routes, self.restarts.exemptions
        self.sensors = Sensors(run, compute_round_trip_s(run, "sensor"))
        self.commit_times_s, self.stop_s = run.get_commit_times(), get_stop_s(run)
        self.adoptions, outcomes = defaultdict(list), defaultdict(list)
        for row in run.events["version_adopted"]:
            self.adoptions[row["client"]].append(row)
        for row in run.history:
            if row["event"].removeprefix("contribution_") in OUTCOMES:
                outcomes[row["client"], row["base_version"]].append(row)
        self.waits, self.refused_spans = defaultdict(list), list_refused_spans(run)
        for row in run.events["training_finished"]:
            later = (
                r
                for r in outcomes[row["client"], row["base_version"]]
                if r["time_s"] >= row["time_s"]
            )
            outcome = next(later, {"time_s": math.inf})
            if row["clip_count"] and outcome.get("reason") != "crash":
                self.waits[row["client"]].append(self.create_wait(row, outcome))
        self.losses_s = [
            row["time_s"]
            for row in run.fleet_events["fault_fired"]
            for node in row["nodes"]
            if row["kind"] == "crash"
            and node.startswith(("satellite", "station", "server"))
            and is_involved(run, node, row["time_s"])
        ]

    def create_wait(self, result, outcome):
        version = result["base_version"] + 1
        if self.run.scenario["round"]["commit_rule"] == "all":
            version = outcome.get("version", version)
        rows = self.adoptions[result["client"]]
        adopted_s = min((r["time_s"] for r in rows if r["version"] >= version), default=math.inf)
        is_refused = "event" in outcome and outcome["event"] != "contribution_acknowledged"
        commit_s, last_commit_s = self.commit_times_s.get(version, math.inf), math.inf
        if is_refused and outcome["time_s"] <= commit_s < math.inf:  # It causes no version.
            arrival_s = self.routes.compute_upload_s(result["client"], result["time_s"])
            last_commit_s = arrival_s + self.run.info["round_duration_s"] + self.run.window_s
        is_due = commit_s < last_commit_s
        needed_s = min(adopted_s, self.stop_s) if is_due else 0
        end_s = min(max(outcome["time_s"], needed_s), self.run.summary["simulated_time_s"])
        is_header, free_s = "reason" in outcome, max(outcome["time_s"], adopted_s)
        has_defect = outcome.get("reason") in DEFECTS
        if has_defect and get_start_s(self.run, 6) <= outcome["time_s"] < commit_s:
            free_s = outcome["time_s"]  # It trains on the same version again.
        if outcome.get("reason") == "stale":  # Only a restarted relay sends its header alone.
            restarts = self.list_own_faults(result["client"], ["crash"])
            restarts += self.run.fleet_events["cold_started"]
            is_header = any(row["time_s"] <= outcome["time_s"] for row in restarts)
        times_s = outcome["time_s"] if is_refused else -1, free_s, adopted_s
        times_s += (math.inf if is_due else commit_s,)
        return Wait(result["base_version"], result["time_s"], end_s, is_header, *times_s)

    def compute_write_s(self):
        """Return a quorum write across the widest group of the core's nodes at the start."""
        run = self.run
        links = [link for link, spans in run.crosslinks.items() if is_in_contact(spans, 0, 0)]
        hop_count = 1
        for origin in run.satellites:
            reached, count = {origin}, 0
            while added := {second for first, second in links if first in reached} - reached:
                reached, count = reached | added, count + 1
            hop_count = max(hop_count, count)
        kbit_s = np.median([span[2] for spans in run.crosslinks.values() for span in spans])
        byte_count = hop_count * self.routes.payload_byte_count
        byte_count += RECORD_SIZE_IN_VERSIONS * run.info["version_byte_count"]
        tier = "terrestrial" if run.satellites[0].startswith("server") else "crosslink"
        return hop_count * compute_round_trip_s(run, tier) + byte_count / (125 * kbit_s)

    def sum_recoveries_s(self, start_s, end_s):
        half_s = self.run.window_s / 2
        return half_s * sum(start_s - half_s < time_s <= end_s for time_s in self.losses_s)

    def finish_training(self, relay, time_s, min_s=0):
        min_s = max(min_s, self.run.info["training_duration_s"])
        options = self.sensors.list_options(relay, time_s, self.sensors.delays[relay], min_s)
        return min((end_s for _, end_s in options), default=math.inf)

    def is_covered(self, start_s, end_s):
        """Return whether half of the relays have contact throughout the range, as in rule 1."""
        passes = [
            [
                span
                for spans in self.routes.links[relay].values()
                for span in spans
                if start_s < span[1] and span[0] <= end_s
            ]
            for relay in self.run.relays
        ]
        return all(
            2 * sum(is_in_contact(own, time_s, time_s) for own in passes) >= len(passes)
            for time_s in {start_s, *(span[1] for own in passes for span in own if span[1] < end_s)}
        )

    def has_cycle(self, relay, start_s, end_s, write_s):
        if is_in_contact(self.refused_spans[relay], start_s, start_s):
            return False
        recovery_s = self.sum_recoveries_s(start_s, end_s)
        for before_s, after_s in {(recovery_s, 0), (0, recovery_s)}:
            fetched_s = self.routes.compute_download_s(relay, start_s + before_s)
            trained_s = self.finish_training(relay, fetched_s)
            if trained_s > end_s:
                return False
            if self.routes.compute_upload_s(relay, trained_s) + write_s + after_s > end_s:
                return False
        first_s, previous_s = start_s, -math.inf
        while first_s > previous_s:  # Each disturbance before its end starts the cycle again.
            trained_s = self.finish_training(relay, self.routes.compute_download_s(relay, first_s))
            if (last_s := self.routes.compute_upload_s(relay, trained_s) + write_s) > end_s:
                return False
            statuses_s = list(self.restarts.iterate_fetch_statuses(relay, start_s, last_s))
            for wait in self.waits[relay]:
                if wait.ready_s <= last_s and start_s <= wait.end_s:
                    statuses_s += self.restarts.iterate_upload_statuses(
                        relay, wait.ready_s, last_s, wait.is_header
                    )
            previous_s, first_s = first_s, max([first_s, *statuses_s])
        return True

    def iterate_idle_periods(self, relay):
        """Yield from when the relay needed its memory, when it could train, and its next result.

        After a refusal, that can be a further attempt's, which precedes the later version.
        """
        results_s = [row["time_s"] for row in self.sensors.trainings[relay] if row["clip_count"]]
        periods = [  # A crash can have erased an earlier adoption's row.
            (row["time_s"],) * 3
            for row in self.adoptions[relay][:1]
            if row["time_s"] < min(results_s, default=math.inf)
        ]
        periods += [
            (min(wait.adopted_s, wait.ready_s), wait.free_s, wait.ready_s)
            for wait in self.waits[relay]
        ]
        for since_s, free_s, previous_s in periods:
            yield since_s, free_s, min([self.stop_s, *(s for s in results_s if s > previous_s)])

    def list_setbacks_s(self, relay, start_s, resumed_s, end_s):
        """Return when work was refused, a training was slow, or the wait's first fetch disturbed."""
        limit_s = self.run.info["training_duration_s"] + self.run.window_s
        causes = dict(self.restarts.iterate_fetch_disturbances(relay, start_s, resumed_s))
        causes |= self.restarts.iterate_core_disturbances(start_s, resumed_s)
        times_s = [start_s] * len(causes)
        times_s += [wait.ready_s for wait in self.waits[relay] if wait.refused_s >= start_s]
        return times_s + [
            free_s
            for _, free_s, result_s in self.iterate_idle_periods(relay)
            if result_s > start_s and min(result_s, end_s) > free_s + limit_s
        ]

    def list_own_faults(self, relay, kinds):
        return [
            row for row in self.restarts.faults if relay in row["nodes"] and row["kind"] in kinds
        ]


def check_commit_gaps(run):
    """P4, rules 1 and 2 with carriers: every interval of 3W in which a cycle fits holds a commit."""
    yield from check_window(run)
    fleet, window_s, faults = get_fleet(run), run.window_s, list_node_faults(run)
    times_s = sorted({0, *(s for s in fleet.commit_times_s.values() if s < fleet.stop_s)})
    write_s = fleet.compute_write_s()
    for previous_s, next_s in pairwise([*times_s, fleet.stop_s]):
        for start_s in np.arange(previous_s, next_s - 3 * window_s, window_s / SAMPLES_PER_WINDOW):
            end_s = advance_clock(fleet.exemptions, start_s, 3 * window_s)
            relays = [
                relay
                for relay in run.relays
                if any(
                    is_in_contact(spans, start_s, start_s + window_s)
                    for spans in fleet.routes.links[relay].values()
                )
            ]
            run.counts["intervals without a commit"] += 1
            if (
                end_s < next_s
                and 2 * len(relays) >= len(run.relays)
                and measure_relay_outage_s(run, faults, start_s, end_s) <= window_s
                and any(
                    fleet.has_cycle(relay, start_s, end_s, write_s)
                    for relay in (run.relays if fleet.is_covered(start_s, end_s) else relays)
                )
            ):
                yield f"no commit from {previous_s} s to {next_s} s; eligible from {start_s:.1f} s"
                break


def check_delivery(run):
    """P4, rule 4 with carriers: once D has reached half of the relays, one has the version within W."""
    fleet, window_s = get_fleet(run), run.window_s
    adoptions = [row for row in run.events["version_adopted"] if is_relay(row["client"])]
    write_s, find_fetch_s = fleet.compute_write_s(), fleet.routes.compute_download_s
    for version, commit_s in fleet.commit_times_s.items():
        times_s = (row["time_s"] for row in adoptions if row["version"] >= version)
        received_s = min(times_s, default=run.summary["simulated_time_s"])
        run.counts["deliveries"] += 1
        if not version or received_s <= commit_s + window_s:
            continue
        issued_s, fetches_s = commit_s + write_s, []
        for relay in run.relays:
            fetched_s = find_fetch_s(relay, issued_s)
            fetched_s = max(
                fetched_s + fleet.sum_recoveries_s(commit_s, fetched_s + window_s),
                find_fetch_s(
                    relay, issued_s + fleet.sum_recoveries_s(commit_s, issued_s + window_s)
                ),
            )
            previous_s = -math.inf
            while previous_s < fetched_s < received_s - window_s:
                statuses_s = fleet.restarts.iterate_fetch_statuses(relay, commit_s, fetched_s)
                restarted_s = [find_fetch_s(relay, status_s) for status_s in statuses_s]
                previous_s, fetched_s = fetched_s, max([fetched_s, *restarted_s])
            fetches_s.append(fetched_s)
        half_s = sorted(fetches_s)[(len(fetches_s) - 1) // 2]
        if (deadline_s := advance_clock(fleet.exemptions, half_s, window_s)) < received_s:
            yield f"no relay had version {version}, of {commit_s} s, by {deadline_s:.1f} s"


def check_outcomes(run):
    """P4, rule 5: a relay has its outcome and a later version by D(U(t) + the round's duration + W)."""
    fleet = get_fleet(run)
    for relay, waits in fleet.waits.items():
        # If no version commits by then after a refusal, the next one is due by D(its commit).
        for commit_s, adopted_s in sorted({(wait.late_commit_s, wait.adopted_s) for wait in waits}):
            if commit_s < (end_s := min(adopted_s, fleet.stop_s)):
                deadline_s = fleet.restarts.find_version_deadline_s(relay, commit_s, end_s)
                if deadline_s < end_s:
                    yield (
                        f"{relay} was refused, and the next version was committed at {commit_s} s and "
                        f"due at {deadline_s:.1f} s, but its wait ended at {end_s} s"
                    )
        for wait in waits:
            run.counts["waits"] += 1
            if wait.end_s - wait.ready_s > run.info["round_duration_s"] + run.window_s:
                *_, bound = fleet.restarts.list_bounds(
                    relay, wait.ready_s, wait.end_s, wait.is_header
                )
                if bound.deadline_s < wait.end_s:
                    yield (
                        f"{relay}.v{wait.base_version} was ready at {wait.ready_s} s and due at "
                        f"{bound.deadline_s:.1f} s, but its wait ended at {wait.end_s} s"
                    )


def check_trainings(run):
    """P4, rule 5: a relay that has a version and can train does so within its planned time plus W."""
    fleet, sensors = get_fleet(run), get_fleet(run).sensors
    cold_starts = [(row["time_s"],) * 2 for row in run.fleet_events["cold_started"]]
    for relay in run.relays:
        crashes = [(row["time_s"], row["end_s"]) for row in fleet.list_own_faults(relay, ["crash"])]
        usable = select_spans([(a, b, 0) for a, b, _ in sensors.periods[relay]], min)
        edges_s = [0, *(edge_s for span in usable for edge_s in span[:2]), math.inf]
        unusable = [(a, b, 0) for a, b in zip(edges_s[::2], edges_s[1::2], strict=True) if a < b]
        for since_s, free_s, result_s in fleet.iterate_idle_periods(relay):
            run.counts["trainings"] += 1
            if result_s <= free_s + run.window_s:
                continue
            busy_s = [
                row["busy_s"]
                for row in run.sensor_events["training_computed"]
                if row["client"] == relay and free_s < row["time_s"] <= result_s
            ]
            deadline_s = free_s
            pauses = [
                (row["time_s"], row["end_s"]) for row in fleet.list_own_faults(relay, ["pause"])
            ]
            for first_s, last_s in [(free_s, free_s), *sorted(pauses + run.exempt_periods)]:
                if first_s <= deadline_s and free_s <= last_s:
                    start_s = advance_clock(unusable, last_s, run.window_s)
                    end_s = fleet.finish_training(relay, start_s, max(busy_s, default=0))
                    deadline_s = max(deadline_s, end_s)
            if deadline_s < result_s and not is_in_contact(
                crashes + cold_starts, since_s, deadline_s
            ):
                yield f"{relay} could train from {free_s} s, but had no result by {deadline_s:.1f} s"


def check_inclusion_waits(run):
    """F2 with carriers: a relay that can train is included by the commit after two to four attempts."""
    fleet = get_fleet(run)
    commits_s = [*sorted(fleet.commit_times_s.values()), math.inf]
    cold_starts_s = [row["time_s"] for row in run.fleet_events["cold_started"]]
    first_s = run.window_s + run.info["round_duration_s"]
    for relay, starts_s in list_wait_starts(run, fleet.commit_times_s).items():
        edges_s = sorted(
            s for s in {0, fleet.stop_s, *cold_starts_s, *starts_s} if s <= fleet.stop_s
        )
        for start_s, end_s in pairwise(edges_s):
            if end_s - start_s <= first_s + run.window_s:
                continue
            run.counts["long waits"] += 1
            faults = fleet.list_own_faults(relay, ("crash", "pause"))
            added_s = [row["time_s"] for row in faults if start_s <= row["end_s"]]
            for wait in fleet.waits[relay]:
                if wait.ready_s < end_s and start_s < wait.end_s:
                    bounds = fleet.restarts.list_bounds(
                        relay, wait.ready_s, wait.end_s, wait.is_header
                    )
                    added_s += [bound.start_s for bound in bounds[:-1]]
            issued_s = first_s
            if results_s := [
                item.ready_s for item in fleet.waits[relay] if item.ready_s <= start_s
            ]:
                issued_s = fleet.restarts.compute_bound(relay, max(results_s)).issued_s
            time_s, count = fleet.routes.compute_download_s(relay, max(issued_s, start_s)), 1
            setbacks_s = added_s + fleet.list_setbacks_s(relay, start_s, time_s, end_s)
            while time_s < end_s and count < sum(s <= time_s for s in added_s) + min(
                2 + sum(s <= time_s for s in setbacks_s), ATTEMPT_COUNT
            ):
                ready_s = fleet.finish_training(relay, time_s) + run.window_s
                bound = fleet.restarts.compute_bound(relay, ready_s)
                commit_s = commits_s[bisect.bisect_left(commits_s, bound.arrival_s)]
                time_s = fleet.routes.compute_download_s(relay, max(bound.issued_s, commit_s))
                count += 1
            if 2 + sum(s <= time_s for s in setbacks_s) < ATTEMPT_COUNT:
                time_s = commits_s[bisect.bisect_left(commits_s, time_s)]
            if time_s < end_s:
                yield f"{relay} waited from {start_s} s to {end_s} s, but was due at {time_s} s"


def check_left_out_relays(run):
    """F2 with carriers: a job of twelve versions includes each relay that had five pairs of passes."""
    fleet = get_fleet(run)
    final_version = max(n for n, time_s in fleet.commit_times_s.items() if time_s <= fleet.stop_s)
    if run.summary.get(
        "status"
    ) == "failed" or final_version < 3 * ATTEMPT_COUNT * count_attempt_versions(run):
        return
    served = {entry["relay"] for version, entry in run.entries if version <= final_version}
    wait_starts_s = list_wait_starts(run, fleet.commit_times_s)
    for relay in sorted(set(run.relays) - served):
        passes_s = {span[0] for spans in fleet.routes.links[relay].values() for span in spans}
        start_s = max((s for s in wait_starts_s[relay] if s < fleet.stop_s), default=0)
        uploaded_s = math.nextafter(start_s, -1)
        for _ in range(ATTEMPT_COUNT + 1):
            fetched_s = min((s for s in passes_s if s > uploaded_s), default=math.inf)
            trained_s = fleet.finish_training(relay, fetched_s)
            uploaded_s = min((s for s in passes_s if s >= trained_s), default=math.inf)
        if uploaded_s < fleet.stop_s:
            yield f"{relay} waited from {start_s} s until training stopped, and is in no version"


def check_resources(run):
    """F2 with carriers: no buffer or antenna count is exceeded."""
    limit = run.scenario["constellation"]["buffer_bytes"]
    for row in run.fleet_events["buffer_changed"]:
        run.counts["buffer changes"] += 1
        if row["satellite"].startswith("satellite") and row["byte_count"] > limit:
            yield f"{row['satellite']} stored {row['byte_count']} bytes at {row['time_s']} s"
    for index, antenna_count in enumerate(run.info.get("station_antenna_counts", ())):
        station, passes = f"station-{index}", defaultdict(list)  # by satellite
        for link, spans in run.contacts.items():
            if station in link and min(link).startswith("satellite"):
                passes[min(link)] += spans
        for time_s in {span[0] for spans in passes.values() for span in spans}:
            count = sum(is_in_contact(spans, time_s, time_s) for spans in passes.values())
            if count > (antenna_count or math.inf):
                yield f"{station} had contact with {count} satellites at {time_s} s"
