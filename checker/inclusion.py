"""F2's bound on a relay's wait for inclusion, as docs/reference/guarantees.md states it.

Where that leaves a choice, such as between parallel contacts, the slower one is taken.
"""

import bisect
import math
from itertools import pairwise

import numpy as np
from spans import is_in_contact, send_bytes, trim_passes
from timeliness import (
    ROUND_TRIP_BYTE_COUNT,
    Coverage,
    get_loss_fraction,
    get_stop_s,
    list_involved_losses,
)

TURN_COUNT, ATTEMPT_COUNT = 2, 4
MAX_ATTEMPT_IN_WINDOWS = 12
SAMPLES_PER_WINDOW = 16


def list_wait_starts(run, commit_times_s):
    """By relay: its inclusions, and its results that were not valid."""
    starts_s = {relay: [] for relay in run.relays}
    for version, entry in run.entries:
        starts_s[entry["relay"]].append(commit_times_s.get(version, math.inf))
    for row in run.events["contribution_refused"]:
        if row["reason"] != "stale":
            starts_s[row["client"]].append(row["time_s"])
    return starts_s


def list_busy_spans(run, trainings):
    """Return each of one relay's `trainings` as its start, the end of its links' busy time, and its end."""
    spans = []
    for training in trainings:
        busy_times_s = (
            row["busy_s"]
            for row in run.sensor_events["training_computed"]
            if row["time_s"] >= training["time_s"]
            and all(row[key] == training[key] for key in ("client", "base_version"))
        )
        start_s = training["start_s"]
        spans.append(
            (start_s, min(start_s + next(busy_times_s, 0), training["time_s"]), training["time_s"])
        )
    return spans


def share_budget(run, spans, direction):
    """Return `spans` at an equal share of each satellite's budget among the relays in view."""
    budget_kbit_s, shared = run.scenario["links"][f"satellite_{direction}_kbit_s"], []
    for start_s, end_s, kbit_s, satellite in spans:
        relay_count = sum(
            is_in_contact(run.contacts.get((relay, satellite), ()), start_s, end_s)
            for relay in run.relays
        )
        shared.append((start_s, end_s, min(kbit_s, budget_kbit_s / max(relay_count, 1)), satellite))
    return shared


def count_attempt_versions(run):
    settings = run.scenario["round"]
    if settings["commit_rule"] != "buffer":
        return 1
    group_count = math.ceil(len(run.relays) / (ATTEMPT_COUNT * settings["buffer_size"]))
    return group_count * (settings["max_staleness_versions"] + 2)


def find_wait_deadline(run, coverage, commits_s, relay, start_s, end_s):
    """Return when the wait of `relay` from `start_s` must end, or a time from `end_s` on."""
    window_s, factor = run.window_s, 1 / (1 - get_loss_fraction(run, relay))
    downlink, uplink = (
        trim_passes(spans, window_s / 24, coverage.fault_edges_s)
        for spans in (coverage.downlinks[relay], coverage.uplinks[relay])
    )
    fetch_count = factor * (run.info["version_byte_count"] + ROUND_TRIP_BYTE_COUNT)
    upload_count = factor * (run.info["update_byte_count"] + ROUND_TRIP_BYTE_COUNT)
    faults = [row for row in run.fleet_events["fault_fired"] if relay in row["nodes"]]
    downtimes = [
        (row["time_s"], row["end_s"] or math.inf, row["kind"])
        for row in faults
        if row["kind"] in ("crash", "pause")
    ]
    sensors = coverage.sensors
    late_ends_s = {span[1] for span in sensors.delays[relay]}
    downtimes += [
        (row["start_s"], row["time_s"], "late")
        for row in sensors.trainings[relay]
        if not row["clip_count"] and row["time_s"] in late_ends_s
    ]
    lost_count = sum(kind != "pause" and a < end_s and start_s <= b for a, b, kind in downtimes)
    turn_count = TURN_COUNT * (1 + lost_count)  # A crash or a late first step ends the turn.
    time_s = max(
        send_bytes(share_budget(run, spans, direction), start_s, turn_count * byte_count, 0)[0]
        for spans, direction, byte_count in (
            (downlink, "downlink", fetch_count),
            (uplink, "uplink", upload_count),
        )
    )
    staleness = run.scenario["round"]["max_staleness_versions"]
    max_attempt_s = min(staleness + 1, MAX_ATTEMPT_IN_WINDOWS) * window_s
    excluded = [(loss_s, loss_s + window_s / 2) for loss_s, _ in list_involved_losses(run)]
    excluded += coverage.exemptions + downtimes

    busy_spans = list_busy_spans(run, sensors.trainings[relay])

    max_real_s = max_attempt_s * max((run.info.get("round_duration_s") or 0) / window_s, 1)

    def finish_training(time_s):
        """Return its end with the fastest sensor and the real delays, and with the real sensors."""
        starts_s, ends_s = zip(
            *sensors.list_options(relay, time_s), (math.inf, math.inf), strict=True
        )
        near = [s for s in busy_spans if s[0] - max_attempt_s <= time_s < s[1] + max_attempt_s]
        delays_s = [
            sum(max(min(b, last_s) - max(a, first_s), 0) for a, b, _ in sensors.delays[relay])
            for first_s, _, last_s in near
        ]
        busy_s = max((b - a for a, b, _ in near), default=0)
        return min(ends_s) + max(delays_s, default=0), min(starts_s) + busy_s

    def finish_attempt(time_s, limit_s):
        step_s = (round(window_s * 1e6) // SAMPLES_PER_WINDOW + 1) / 1e6
        grid_s = np.arange(math.ceil(min(time_s, end_s) / step_s) * step_s, end_s, step_s)
        for first_s in sorted(s for s in {time_s, *grid_s, *commits_s} if time_s <= s < end_s):
            fetched_s = send_bytes(downlink, first_s, 2 * fetch_count, 0)[0]
            reply_s = (
                window_s / 12 + coverage.round_trip_s + coverage.compute_quorum_write_s(first_s)
            )
            fastest_s, real_s = (
                send_bytes(uplink, trained_s + 2 * reply_s, 2 * upload_count, 0)[0]
                for trained_s in finish_training(fetched_s)
            )
            last_s = max(fastest_s, min(real_s, first_s + max_real_s))
            if fastest_s - first_s <= limit_s and not is_in_contact(excluded, first_s, last_s):
                return last_s
        return math.inf

    def add_commits(time_s, count):
        index = bisect.bisect_right(commits_s, time_s) + count - 1
        return commits_s[index] if index < len(commits_s) else math.inf

    def add_attempts(time_s, count, limit_s):
        for _ in range(count):
            time_s = max(
                add_commits(finish_attempt(time_s, limit_s), 1),
                add_commits(time_s, count_attempt_versions(run)),
            )
        return time_s

    return min(
        add_attempts(time_s, ATTEMPT_COUNT, max_attempt_s),
        add_attempts(time_s, 2 * ATTEMPT_COUNT, end_s),
    )


def check_inclusion_waits(run):
    """F2: a relay that can train is included within the stated bound."""
    coverage, commit_times_s, stop_s = Coverage(run), run.get_commit_times(), get_stop_s(run)
    commits_s = sorted(commit_times_s.values())
    forks = run.scenario.get("before_fork", ())  # The settings above are those of the last phase.
    first_s = max((commit_times_s.get(fork["version"], stop_s) for fork in forks), default=0)
    cold_starts_s = [row["time_s"] for row in run.fleet_events["cold_started"]]
    for relay, starts_s in list_wait_starts(run, commit_times_s).items():
        edges_s = {first_s, stop_s, *cold_starts_s, *starts_s}
        for start_s, end_s in pairwise(sorted(s for s in edges_s if first_s <= s <= stop_s)):
            count = bisect.bisect_left(commits_s, end_s) - bisect.bisect_left(commits_s, start_s)
            if count < ATTEMPT_COUNT:
                continue
            run.counts["long waits"] += 1
            deadline_s = find_wait_deadline(run, coverage, commits_s, relay, start_s, end_s)
            if deadline_s < end_s:
                yield f"{relay} waited from {start_s} s to {end_s} s, but was due at {deadline_s} s"
