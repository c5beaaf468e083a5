"""Which live satellites the faults separate from a quorum of the replicas."""

import math
from collections import defaultdict
from itertools import pairwise

import numpy as np
from spans import is_in_contact

REPLICA_COUNT, QUORUM_SIZE = 5, 3
SAMPLES_PER_WINDOW = 40


def list_groups(run, time_s, faults):
    """Return the sets of live satellites that can reach each other under `faults`."""
    silent = {node for row in faults if row["kind"] != "partition" for node in row["nodes"]}
    sides = [row["nodes"] for row in faults if row["kind"] == "partition"]
    neighbors, remaining, groups = defaultdict(set), set(run.satellites) - silent, []
    senders = defaultdict(set)
    for (source, destination), spans in run.crosslinks.items():
        if all((source in side) == (destination in side) for side in sides) and is_in_contact(
            spans, time_s, time_s
        ):
            neighbors[source].add(destination)
            senders[destination].add(source)

    def find_reachable(graph):
        group = {min(remaining)}
        while added := {other for node in group for other in graph[node]} & remaining - group:
            group |= added
        return group

    while remaining:
        groups.append(find_reachable(neighbors) & find_reachable(senders))
        remaining -= groups[-1]
    return groups


def list_voter_sets(run, time_s):
    """Return the sets that a write needs, each with the time from which a crash removes a voter.

    Before format 6, they are the present replicas and the next ones.
    """
    if rows := [row for row in run.fleet_events["voters_changed"] if row["time_s"] <= time_s]:
        return [
            {node: boot_ms / 1000 for node, boot_ms in voters.items()}
            for voters in rows[-1]["voter_sets"]
        ]
    rows = run.fleet_events["replicas_changed"]
    index = max(sum(row["time_s"] <= time_s for row in rows) - 1, 0)
    return [
        dict.fromkeys(row["satellites"], row["time_s"] if row is rows[index] else math.inf)
        for row in rows[index : index + 2]
    ]


def find_quorum_group(run, groups, time_s):
    """Return the group with a quorum of each set of voters, if any.

    A voter that has crashed counts only once its replacement by a live satellite is overdue.
    """
    crashes = [row for row in run.fleet_events["fault_fired"] if row["kind"] == "crash"]

    def count_votes(voters, group):
        ages_s = {
            node: time_s - row["time_s"]
            for row in reversed(crashes)
            for node, boot_s in voters.items()
            if node in row["nodes"] and boot_s <= row["time_s"] <= time_s and boot_s != row["end_s"]
        }
        overdue = {node for node, age_s in ages_s.items() if age_s >= 3 * run.window_s}
        spare = [
            node for nodes in groups for node in nodes if node in overdue or node not in voters
        ]
        absent = [node for node in voters if node in ages_s or node not in group]
        return REPLICA_COUNT - len(absent) + min(len(overdue), len(spare))

    for group in groups:
        counts = [count_votes(voters, group) for voters in list_voter_sets(run, time_s)]
        if min(len(group), *counts) >= QUORUM_SIZE:
            return group
    return set()


def list_open_changes(run):
    """Return (start_s, end_s) of each change, which lasts while its oldest set has a companion."""
    rows, changes = run.fleet_events["voters_changed"], []
    for index, row in enumerate(rows):
        if len(row["voter_sets"]) > 1 and not (changes and row["time_s"] < changes[-1][1]):
            ends_s = (
                later["time_s"]
                for later in rows[index:]
                if len(later["voter_sets"]) < 2 or row["voter_sets"][0] not in later["voter_sets"]
            )
            changes.append((row["time_s"], next(ends_s, run.summary["simulated_time_s"])))
    return changes


def list_planned_splits(run, start_s, end_s):
    """Return the periods in which even without a fault no group had every quorum."""
    edges_s = {edge_s for spans in run.crosslinks.values() for span in spans for edge_s in span[:2]}
    edges_s |= {row["time_s"] for row in run.fleet_events["voters_changed"]}
    edges_s = sorted({start_s, end_s, *(time_s for time_s in edges_s if start_s < time_s < end_s)})
    return [
        (time_s, next_s)
        for time_s, next_s in pairwise(edges_s)
        if not find_quorum_group(run, list_groups(run, time_s, []), time_s)
    ]


def list_partitions(run):
    """Return (start_s, end_s, the satellites cut off, whether that is an exemption).

    A split that the contacts have without a fault cuts off no satellite.
    """
    end_s = run.summary["simulated_time_s"]
    faults = [
        row | {"end_s": row["end_s"] or math.inf}
        for row in run.fleet_events["fault_fired"]
        if not row.get("rate_factor") and not set(row["nodes"]).isdisjoint(run.satellites)
    ]
    edges_s = {row[key] for row in faults for key in ("time_s", "end_s")} - {math.inf}
    edges_s |= {row["time_s"] for row in run.fleet_events["voters_changed"]}
    edges_s |= {*np.arange(0, end_s, run.window_s / SAMPLES_PER_WINDOW).tolist(), end_s}
    uplinks = [item for item in run.contacts.items() if item[0][0].startswith("relay")]
    partitions = []
    for time_s, next_s in pairwise(sorted(edges_s)):
        if not (active := [row for row in faults if row["time_s"] <= time_s < row["end_s"]]):
            continue
        groups = list_groups(run, time_s, active)
        live, connected = set().union(*groups), find_quorum_group(run, groups, time_s)
        if len(groups) > 1:
            planned = find_quorum_group(run, list_groups(run, time_s, []), time_s)
            if not planned:
                connected = find_quorum_group(run, [live], time_s)
            elif connected:
                connected = connected | (live - planned)
        if connected and connected == live:
            continue
        links = [link for link, spans in uplinks if is_in_contact(spans, time_s, time_s)]
        served, covered = (
            {relay for relay, node in links if node in nodes} for nodes in (connected, live)
        )
        is_separated = served < covered and 2 * len(served) < len(run.relays)
        is_exempt = not connected or (is_separated and not run.has_carriers)
        state, start_s = (live - connected, is_exempt), time_s
        if partitions and partitions[-1][1:] == (time_s, *state):
            start_s = partitions.pop()[0]
        partitions.append((start_s, next_s, *state))
    return partitions
