"""F2's bound on a relay's wait for inclusion, as docs/guarantees.md states it.

Where that leaves a choice, such as between parallel contacts, the slower one is taken.
"""

import bisect
import math
from collections import defaultdict
from itertools import pairwise

import numpy as np
from timeliness import (
    Coverage,
    apply_faults,
    get_loss_fraction,
    get_stop_s,
    is_in_contact,
    list_involved_losses,
    send_bytes,
)

TURN_COUNT, ATTEMPT_COUNT = 2, 4
ROUND_TRIP_BYTE_COUNT = 256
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


def is_abandoned(run, row, first_start_s):
    """Return whether the training of `row` ended stale, before its planned duration had passed."""
    stale_version = row["base_version"] + run.scenario["round"]["max_staleness_versions"] + 1
    return 0 < row["time_s"] - first_start_s < run.info["training_duration_s"] and any(
        item["version"] >= stale_version and item["time_s"] <= row["time_s"]
        for item in run.manifests
    )


def can_sensors_hinder(run, relay, start_s, end_s):
    """Return whether a fault or a setting can have slowed or stopped the sensors of `relay`."""
    scenario, links = run.scenario, run.scenario["links"]
    mobility = scenario.get("mobility", {})
    return bool(
        links["loss_fraction"]
        or any(entry["tier"] == "sensor" for entry in links.get("impairments", ()))
        or mobility.get("mobile_fraction")
        or mobility.get("trace_path")
        or run.info.get("sensor_duty_cycles_us") != []
        or run.events["battery_depleted"]
        or scenario.get("round", {}).get("step_timeout_s")
        or any(
            node == relay or node.startswith("sensor")
            for row in run.fleet_events["fault_fired"]
            if row["time_s"] <= end_s
            and (row["kind"] == "move" or start_s <= (row["end_s"] or math.inf))
            for node in row["nodes"]
        )
    )


def measure_trainings(run):
    """Return by relay its longest training less pauses, and the periods after its empty ones.

    Without a hindrance, no training outlasts its timeouts, and each completes a step.
    """
    pauses = defaultdict(list)
    for row in run.fleet_events["fault_fired"]:
        for node in row["nodes"] if row["kind"] == "pause" else ():
            pauses[node].append((row["time_s"], row["end_s"] or math.inf, 0))
    longest_s = defaultdict(lambda: run.info["training_duration_s"])
    empty_spans, started_s, first_starts_s = defaultdict(list), {}, {}
    rows = run.events["training_finished"] + run.events["training_started"]
    for row in sorted(rows, key=lambda row: row["time_s"]):
        relay, time_s, spans = row["client"], row["time_s"], empty_spans[row["client"]]
        first_start_s = first_starts_s.setdefault((relay, row.get("base_version")), time_s)
        is_empty = row.get("sensor_count") == 0
        if row["event"] == "training_started":
            started_s[relay] = time_s
            if spans:
                spans[-1][1] = min(spans[-1][1], time_s)
        else:
            unpaused = apply_faults([(started_s.get(relay, time_s), time_s, 1, "")], pauses[relay])
            duration_s = sum(span[1] - span[0] for span in unpaused)
            if can_sensors_hinder(run, relay, first_start_s, time_s):
                is_empty = not (row["clip_count"] or is_abandoned(run, row, first_start_s))
            else:
                duration_s = min(duration_s, run.info.get("max_training_duration_s", math.inf))
            longest_s[relay] = max(longest_s[relay], duration_s)
        if is_empty:
            spans.append([time_s, math.inf])
    return longest_s, empty_spans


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


def find_wait_deadline(run, coverage, commits_s, relay, training_s, start_s, end_s):
    """Return when the wait of `relay` from `start_s` must end, or a time from `end_s` on."""
    window_s, factor = run.window_s, 1 / (1 - get_loss_fraction(run, relay))
    trim_s = window_s / 24
    downlink, uplink = (
        [(a + trim_s, b - trim_s, *rest) for a, b, *rest in spans if b - a > 2 * trim_s]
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
    crash_count = sum(kind == "crash" and a < end_s and start_s <= b for a, b, kind in downtimes)
    turn_count = TURN_COUNT * (1 + crash_count)  # A crash ends the relay's turn.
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

    def finish_attempt(time_s):
        for first_s in np.arange(min(time_s, end_s), end_s, window_s / SAMPLES_PER_WINDOW):
            trained_s = send_bytes(downlink, first_s, 2 * fetch_count, 0)[0] + training_s
            reply_s = (
                window_s / 12 + coverage.round_trip_s + coverage.compute_quorum_write_s(first_s)
            )
            last_s = send_bytes(uplink, trained_s + 2 * reply_s, 2 * upload_count, 0)[0]
            if last_s - first_s <= max_attempt_s and not is_in_contact(excluded, first_s, last_s):
                return last_s
        return math.inf

    def add_commits(time_s, count):
        index = bisect.bisect_right(commits_s, time_s) + count - 1
        return commits_s[index] if index < len(commits_s) else math.inf

    for _ in range(ATTEMPT_COUNT):
        time_s = max(
            add_commits(finish_attempt(time_s), 1), add_commits(time_s, count_attempt_versions(run))
        )
    return time_s


def check_inclusion_waits(run):
    """F2: under the default policy, a relay that can train is included within the stated bound."""
    admission = run.scenario["admission"]
    if admission["policy"] != "longest_unserved" or admission.get("factory"):
        return
    coverage, commit_times_s, stop_s = Coverage(run), run.get_commit_times(), get_stop_s(run)
    commits_s = sorted(commit_times_s.values())
    forks = run.scenario.get("before_fork", ())  # The settings above are those of the last phase.
    first_s = max((commit_times_s.get(fork["version"], stop_s) for fork in forks), default=0)
    cold_starts_s = [row["time_s"] for row in run.fleet_events["cold_started"]]
    trainings_s, empty_spans = measure_trainings(run)
    for relay, starts_s in list_wait_starts(run, commit_times_s).items():
        spans = empty_spans[relay] + coverage.silent_spans.get(relay, [])
        edges_s = {first_s, stop_s, *cold_starts_s, *starts_s, *(s for span in spans for s in span)}
        for start_s, end_s in pairwise(sorted(s for s in edges_s if first_s <= s <= stop_s)):
            count = bisect.bisect_left(commits_s, end_s) - bisect.bisect_left(commits_s, start_s)
            if count < ATTEMPT_COUNT or is_in_contact(spans, start_s, start_s):
                continue
            run.counts["long waits"] += 1
            deadline_s = find_wait_deadline(
                run, coverage, commits_s, relay, trainings_s[relay], start_s, end_s
            )
            if deadline_s < end_s:
                yield f"{relay} waited from {start_s} s to {end_s} s, but was due at {deadline_s} s"
