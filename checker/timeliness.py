"""P4's four rules, from the clients' record, `contacts.csv` and the faults in `history --fleet`.

An interval of rule 1 is eligible under rule 2 as well, but its cycle has no allowance for lost
transmissions or for the bytes that a gateway had not forwarded.
"""

import math
from collections import defaultdict
from itertools import chain, pairwise

import numpy as np
from partitions import list_open_changes, list_partitions, list_planned_splits, list_voter_sets
from sensors import Sensors
from spans import (
    advance_clock,
    apply_faults,
    count_bytes,
    is_in_contact,
    list_two_way_spans,
    select_spans,
    send_bytes,
)

WINDOW_TOLERANCE = 0.15
ROUND_TRIP_BYTE_COUNT = 256
SAMPLES_PER_WINDOW = 40
RESOLUTION_S = 0.001
MAX_LOSS_IN_WINDOWS = 1 / 64
DEFECTS = ("non_finite", "out_of_range", "norm_limit")
RECORD_SIZE_IN_VERSIONS = 3  # the version, and its sum of 64-bit values


def list_node_faults(run):
    """Return each node's faults as (start_s, end_s, the fraction of its rates that remains)."""
    faults = defaultdict(list)
    for row in run.fleet_events["fault_fired"]:
        if row["kind"] in ("crash", "pause", "link_outage"):
            factor = row["rate_factor"] if row["kind"] == "link_outage" else 0
            for node in row["nodes"]:
                faults[node].append((row["time_s"], row["end_s"] or math.inf, factor))
    return defaultdict(list, {node: select_spans(items, min) for node, items in faults.items()})


def is_involved(run, satellite, time_s):
    """Return whether `satellite` is a replica or a gateway within W / 2, or carried the round."""
    end_s = time_s + run.window_s / 2
    rows = run.fleet_events["replicas_changed"] + run.fleet_events["voters_changed"]
    times_s = [time_s, *(row["time_s"] for row in rows if time_s < row["time_s"] <= end_s)]
    return (
        any(satellite in voters for edge_s in times_s for voters in list_voter_sets(run, edge_s))
        or any(
            is_in_contact(run.contacts.get((relay, satellite), ()), time_s, end_s)
            for relay in run.relays
        )
        or any(
            satellite in (row["source"], row["destination"])
            and row["kind"] not in ("control", "archive")
            and row["start_s"] <= end_s
            and time_s - run.window_s <= row["end_s"]
            for row in run.links
        )
    )


def list_involved_losses(run, kinds=("crash", "pause", "link_outage")):
    """Return the time and satellite of each crash, pause or total outage that could cost time."""
    return sorted(
        (row["time_s"], node)
        for row in run.fleet_events["fault_fired"]
        if row["kind"] in kinds and not row.get("rate_factor")
        for node in row["nodes"]
        if node in run.satellites and is_involved(run, node, row["time_s"])
    )


def get_loss_fraction(run, relay):
    links, fraction = run.scenario["links"], run.scenario["links"]["loss_fraction"]
    region = run.info["region_names"][run.info["relay_regions"][run.relays.index(relay)]]
    for entry in links.get("impairments", ()):
        if entry["tier"] == "relay" and entry.get("region", region).lower() == region.lower():
            fraction = entry.get("loss_fraction", links["loss_fraction"])
    return fraction


def compute_round_trip_s(run, tier):
    """Each way, a message arrives at the first slot boundary after its latency."""
    links = run.scenario["links"]
    latencies_s = [
        item.get("latency_s", 0) for item in links.get("impairments", ()) if item["tier"] == tier
    ]
    return (
        2 * (1000 * max(latencies_s, default=0) // links["slot_ms"] + 1) * links["slot_ms"] / 1000
    )


def list_refused_spans(run):
    """Return by relay when a refused result shows that it had no cycle, until the cause's end."""
    spans, commit_times_s = defaultdict(list), run.get_commit_times() | {0: 0}
    refusals = [row for row in run.events["contribution_refused"] if row["reason"] in DEFECTS]
    trainings = defaultdict(list)  # by relay and base version
    for event in ("training_started", "training_finished") if refusals else ():
        for row in run.events[event]:
            trainings[row["client"], row["base_version"]].append(row)
    for row in refusals:
        start_s, end_s = (commit_times_s.get(row["base_version"] + n, math.inf) for n in (0, 1))
        trained_s = find_result_start_s(
            trainings[row["client"], row["base_version"]], row["time_s"]
        )
        causes = [
            (fault["time_s"], fault["end_s"] or math.inf)
            for fault in run.fleet_events["training_fault_fired"]
            if fault["kind"] == "corrupt_update"
            and row["client"] in fault["nodes"]
            and fault["time_s"] <= trained_s <= (fault["end_s"] or math.inf)
        ]
        if not causes and (run.summary.get("status"), end_s) == ("failed", math.inf):
            causes = [(trained_s, math.inf)]
        elif not causes and row["reason"] == "norm_limit":
            causes = [(trained_s, row["time_s"])]
        for first_s, last_s in causes:
            span = max(start_s, first_s - 3 * run.window_s), min(end_s, last_s)
            spans[row["client"]] += [span] if span[0] < span[1] else []
    return spans


def find_result_start_s(rows, time_s):
    """Return when the last training in `rows` began that had a result by `time_s`."""
    ends_s = (row["time_s"] for row in rows if row.get("clip_count") and row["time_s"] <= time_s)
    end_s = max(ends_s, default=time_s)
    starts_s = (row["time_s"] for row in rows if "sensor_count" in row and row["time_s"] < end_s)
    return max(starts_s, default=end_s)


def count_hops(run):
    """Return the length of the longest route from the best connected satellite, at the start."""
    links = [link for link, spans in run.crosslinks.items() if is_in_contact(spans, 0, 0)]
    origin = max(run.satellites, key=lambda node: sum(link[0] == node for link in links))
    reached, hop_count = {origin}, 0
    while added := {second for first, second in links if first in reached} - reached:
        reached, hop_count = reached | added, hop_count + 1
    return max(hop_count, 1)


class Coverage:
    """What the relays could have done with the contacts that opened."""

    def __init__(self, run):
        self.run, self.faults = run, list_node_faults(run)
        self.losses, partitions = list_involved_losses(run, ["crash"]), list_partitions(run)
        self.exemptions, self.fastest_spans = list_exemptions(run, partitions), {}
        self.round_trip_s, self.hop_count = compute_round_trip_s(run, "relay"), count_hops(run)
        crosslink_kbit_s = np.median(
            [span[2] for spans in run.crosslinks.values() for span in spans]
        )
        self.crosslink_bytes_per_s = 125 * crosslink_kbit_s
        merged_digests = {entry["payload_digest"] for _, entry in run.entries}
        self.update_byte_count = max(  # A codec's `update_byte_count` is only a bound.
            (
                row["offset"] + row["byte_count"]
                for row in run.events["upload_sent"]
                if row["payload_digest"] in merged_digests
            ),
            default=run.info["update_byte_count"],
        )
        limits = [*partitions, *self.exemptions, *chain.from_iterable(self.faults.values())]
        self.fault_edges_s = {edge_s for limit in limits for edge_s in limit[:2]}
        self.planned, self.uplinks, self.downlinks = (defaultdict(list) for _ in range(3))
        for source, destination in run.contacts:
            is_uplink = source.startswith("relay")
            relay, satellite = (source, destination) if is_uplink else (destination, source)
            if relay.startswith("relay"):
                budget = run.scenario["links"][
                    f"satellite_{'up' if is_uplink else 'down'}link_kbit_s"
                ]
                limited = [
                    (start_s, end_s, min(kbit_s, budget), satellite)
                    for start_s, end_s, kbit_s in list_two_way_spans(
                        run.rate_steps, (source, destination)
                    )
                ]
                cuts = [(a, b, 0) for a, b, nodes, _ in partitions if satellite in nodes]
                live = apply_faults(
                    limited, self.faults[satellite] + self.exemptions + cuts, crosslink_kbit_s
                )
                self.planned[relay] += live
                usable = (self.uplinks if is_uplink else self.downlinks)[relay]
                usable += apply_faults(live, self.faults[relay])
        for spans in (*self.uplinks.values(), *self.downlinks.values()):
            spans.sort()
        self.lost_rows, self.refused_spans = defaultdict(list), list_refused_spans(run)
        for row in run.fleet_events["transmission_lost"]:
            self.lost_rows[min(row["source"], row["destination"])].append(row)  # by relay
        self.sensors = Sensors(run, compute_round_trip_s(run, "sensor"))
        self.recoveries = []  # no version is served or merged during each loss's W / 2
        for time_s, _ in self.losses:
            start_s = max([time_s, *(item[1] for item in self.recoveries)])
            self.recoveries.append((start_s, start_s + run.window_s / 2, 0))

    def compute_loss_allowance_s(self, start_s, end_s):
        """Return W / 2 for each satellite whose loss still costs time in the range."""
        half_s = self.run.window_s / 2
        return half_s * sum(start_s - half_s < time_s <= end_s for time_s, _ in self.losses)

    def compute_quorum_write_s(self, time_s):
        """Return the time of a contribution across the constellation, and of the commit's bytes."""
        if not any(is_in_contact(spans, time_s, time_s) for spans in self.run.crosslinks.values()):
            return math.inf
        hop_count = self.hop_count
        byte_count = (
            hop_count * self.update_byte_count
            + RECORD_SIZE_IN_VERSIONS * self.run.info["version_byte_count"]
        )
        round_trip_s = compute_round_trip_s(self.run, "crosslink")
        return hop_count * round_trip_s + byte_count / self.crosslink_bytes_per_s

    def finish_transfer(self, relay, direction, time_s, closures, has_allowances, fetched_s=0):
        """Charge the greater of the mean loss and the real losses, if `has_allowances`.

        The control messages that were lost before `fetched_s` were charged to that fetch.
        """
        is_upload = direction == "upload"
        if (key := (relay, direction, *closures)) not in self.fastest_spans:
            contacts = apply_faults(
                (self.uplinks if is_upload else self.downlinks)[relay], closures
            )
            self.fastest_spans[key] = contacts, select_spans(contacts, max)
        contacts, spans = self.fastest_spans[key]
        byte_count = self.update_byte_count if is_upload else self.run.info["version_byte_count"]
        byte_count += ROUND_TRIP_BYTE_COUNT
        if not has_allowances:
            return send_bytes(spans, time_s, byte_count, self.round_trip_s)[0]

        def finish(byte_count, lost_s):
            end_s, used = send_bytes(spans, time_s, byte_count, self.round_trip_s + lost_s)
            return self.repeat_unforwarded(spans, end_s, used) if is_upload else end_s

        previous_s, end_s = -1, finish(byte_count, 0)
        while previous_s < end_s:
            rows = [
                row
                for row in self.lost_rows[relay]
                if row["time_s"] < end_s and time_s < row["end_s"]
                if row["kind"] == ("upload" if is_upload else "version")
                or (row["kind"] == "control" and row["time_s"] >= fetched_s)
            ]
            lost_s = self.measure_losses_s(contacts, rows)
            previous_s, end_s = end_s, finish(byte_count, lost_s)
        return max(end_s, finish(byte_count / (1 - get_loss_fraction(self.run, relay)), 0))

    def measure_losses_s(self, spans, rows):
        """While the same `spans` are open, count only the rows of the link that lost most."""
        losses_s = defaultdict(lambda: defaultdict(float))
        for row in rows:
            open_spans = tuple(span for span in spans if span[0] <= row["time_s"] < span[1])
            losses_s[open_spans][max(row["source"], row["destination"])] += min(
                row["end_s"] - row["time_s"] + self.round_trip_s,
                MAX_LOSS_IN_WINDOWS * self.run.window_s,
            )
        return sum(max(by_satellite.values()) for by_satellite in losses_s.values())

    def repeat_unforwarded(self, spans, end_s, used):
        """Return when an upload ends that repeats what a lost or slowed gateway still held."""
        faults = [(item[0], node) for node in self.run.satellites for item in self.faults[node]]
        for fault_s, gateway in sorted(faults):
            own = [span for span in used if span[3] == gateway and span[0] < fault_s]
            backlogs = [
                count_bytes(own, span[0], fault_s)
                - (fault_s - span[0]) * self.crosslink_bytes_per_s
                for span in own
            ]
            if end_s < math.inf and max(backlogs, default=0) > 0:
                byte_count = max(backlogs) + count_bytes(used, fault_s, end_s)
                end_s, resent = send_bytes(spans, fault_s, byte_count, self.round_trip_s)
                others = [span for span in used if span[3] != gateway]
                used = apply_faults(others, [(fault_s, math.inf, 0)]) + resent
        return end_s

    def finish_fetch(self, relay, time_s, closures=(), has_allowances=True):
        return self.finish_transfer(relay, "fetch", time_s, closures, has_allowances)

    def finish_cycle(self, relay, time_s, closures=(), has_allowances=True):
        if any(start_s <= time_s < end_s for start_s, end_s in self.refused_spans[relay]):
            return math.inf
        fetched_s = self.finish_fetch(relay, time_s, closures, has_allowances)
        time_s = self.sensors.finish_training(relay, fetched_s, is_usual=has_allowances)
        return self.finish_transfer(relay, "upload", time_s, closures, has_allowances, fetched_s)

    def is_continuous(self, start_s, end_s):
        """Return whether half of the relays can reach a live satellite throughout the range."""
        ends_s = {span[1] for spans in self.uplinks.values() for span in spans}
        return all(
            2 * sum(is_in_contact(spans, time_s, time_s) for spans in self.uplinks.values())
            >= len(self.run.relays)
            for time_s in {start_s, *ends_s}
            if start_s <= time_s < end_s
        )

    def is_eligible(self, start_s):
        return self.measure_excess_s(start_s) <= 0

    def measure_excess_s(self, start_s):
        """Return by how long the interval from `start_s` is ineligible: infinite without coverage."""
        run, window_s = self.run, self.run.window_s
        end_s = advance_clock(self.exemptions, start_s, 3 * window_s)
        relays = [
            relay
            for relay in run.relays
            if is_in_contact(self.planned[relay], start_s, start_s + window_s)
        ]
        if 2 * len(relays) < len(run.relays):
            return math.inf
        if (outage_s := measure_relay_outage_s(run, self.faults, start_s, end_s)) > window_s:
            return outage_s - window_s
        write_s = self.compute_quorum_write_s(start_s)
        allowance_s = self.compute_loss_allowance_s(start_s, end_s)
        has_allowances = not self.is_continuous(start_s, end_s)
        commit_s = min(
            max(
                advance_clock(
                    self.exemptions,
                    self.finish_cycle(relay, start_s, closures, has_allowances),
                    write_s + delay_s,
                )
                for closures, delay_s in (((), allowance_s), (self.recoveries, 0))
            )
            for relay in relays
        )
        stopped_s = sum(max(min(b, commit_s) - max(a, end_s), 0) for a, b, _ in self.exemptions)
        return max(commit_s - end_s - stopped_s, RESOLUTION_S) if commit_s > end_s else 0

    def find_eligible_start_s(self, first_s, last_s):
        """Return the first start of an eligible interval in the half-open range, or None.

        Between the times at which a relay's contact comes within W or an allowance ends, a later
        start never ends a cycle earlier. So the search can advance by the excess.
        """
        window_s = self.run.window_s
        spans = [span for spans in self.planned.values() for span in spans]
        edges_s = {edge_s for span in spans for edge_s in (span[0] - window_s, span[0])}
        edges_s |= {time_s + window_s / 2 for time_s, _ in self.losses}
        edges_s |= {row["end_s"] for rows in self.lost_rows.values() for row in rows}
        edges_s |= {item[1] for items in self.faults.values() for item in items}
        edges_s = {edge_s + RESOLUTION_S for edge_s in edges_s}
        edges_s |= {*np.arange(first_s, last_s, window_s / SAMPLES_PER_WINDOW), last_s}
        for start_s, next_s in pairwise(sorted(s for s in edges_s if first_s <= s <= last_s)):
            while start_s < next_s:
                if (excess_s := self.measure_excess_s(start_s)) <= 0:
                    return start_s
                start_s += excess_s
        return None


def measure_relay_outage_s(run, faults, start_s, end_s):
    """Return for how long faults leave fewer than half of the relays able to use a contact."""
    relays = run.relays
    cuts = [[item for item in faults[relay] if not item[2]] for relay in relays]
    edges_s = {
        min(max(edge, start_s), end_s) for items in cuts for item in items for edge in item[:2]
    }
    return sum(
        last_s - first_s
        for first_s, last_s in pairwise(sorted(edges_s))
        if 2 * sum(is_in_contact(items, first_s, first_s) for items in cuts) > len(relays)
    )


def list_exemptions(run, partitions=None):
    """Return the periods of the faults beyond the promises, as sorted (start_s, end_s, 0)."""
    window_s = run.window_s

    def find_repair_s(time_s):
        """A round that closes after `time_s` and commits shows that the replicas are repaired."""
        closes_s = [item["time_s"] for item in run.manifests if item["time_s"] > time_s]
        return min([time_s + 3 * window_s, *closes_s])

    crashes_s = [time_s for time_s, _ in list_involved_losses(run, ["crash"])]
    periods = [
        (time_s, find_repair_s(time_s))
        for first_s, time_s in zip(crashes_s, crashes_s[2:], strict=False)
        if time_s - first_s < 3 * window_s
    ]
    for row in run.fleet_events["cold_started"]:
        if row["reason"] == "resume":  # Every satellite has stopped.
            starts_s = [link["start_s"] for link in run.links if link["start_s"] < row["time_s"]]
            periods.append((max(starts_s, default=0), find_repair_s(row["time_s"])))
    partitions = list_partitions(run) if partitions is None else partitions
    periods += [(start_s, end_s) for start_s, end_s, _, is_exempt in partitions if is_exempt]
    exemptions = []
    periods = [(first_s, last_s + window_s / 2) for first_s, last_s in periods]
    for first_s, last_s in sorted(periods + run.exempt_periods):
        if exemptions and first_s <= exemptions[-1][1]:
            first_s, previous_s, _ = exemptions.pop()
            last_s = max(last_s, previous_s)
        exemptions.append((first_s, last_s, 0))
    run.counts["exempt periods"] = len(exemptions)
    return exemptions


def list_passes_s(contacts, is_onboard=False):
    """Return the length of each relay's passes. W is their median, and at most a day.

    If the relays are on board, the passes are those over the stations.
    """
    return [
        min(span[1] - span[0], 86_400)
        for (source, destination), spans in contacts.items()
        if (
            source.startswith("satellite") and destination.startswith("station")
            if is_onboard
            else source.startswith("relay")
        )
        for span in spans
    ]


def get_stop_s(run):
    stops = run.fleet_events["training_stopped"]  # A job that failed may have none.
    return stops[0]["time_s"] if stops else run.summary["simulated_time_s"]


def check_window(run):
    window_s = run.window_s
    median_s = np.median(list_passes_s(run.contacts, run.is_onboard))
    if abs(median_s - window_s) > WINDOW_TOLERANCE * window_s:
        # A short job's passes are a poor sample.
        planned_s = np.median(run.read_planned_passes_s())
        if abs(planned_s - window_s) > WINDOW_TOLERANCE * window_s:
            yield (
                f"pass_window_s is {window_s}, but the median opened pass lasts {median_s} s, "
                f"and the median planned pass {planned_s} s"
            )


def check_commit_gaps(run):
    """P4, rules 1 and 2: until training stops, every eligible interval of 3W holds a commit."""
    window_s, coverage = run.window_s, Coverage(run)
    yield from check_window(run)
    stop_s = get_stop_s(run)
    times_s = [
        0,
        *sorted(time_s for time_s in run.get_commit_times().values() if time_s < stop_s),
        stop_s,
    ]
    run.counts.update({"3W (s)": 3 * window_s, "longest gap (s)": max(np.diff(times_s))})
    for previous_s, next_s in pairwise(times_s):
        start_s = coverage.find_eligible_start_s(previous_s, next_s - 3 * window_s)
        if (
            start_s is not None
            and advance_clock(coverage.exemptions, start_s, 3 * window_s) < next_s
        ):
            yield f"no commit from {previous_s} s to {next_s} s; eligible from {start_s:.1f} s"


def check_open_rounds(run):
    """P4, rule 3: an acknowledged round commits within 3W of the last, or W of the acknowledgement."""
    commit_times_s, exemptions, first_times_s = run.get_commit_times(), list_exemptions(run), {}
    for row in run.events["contribution_acknowledged"]:
        first_times_s[row["version"]] = min(
            row["time_s"], first_times_s.get(row["version"], math.inf)
        )
    for version, acknowledged_s in first_times_s.items():
        previous_s = commit_times_s.get(version - 1, math.inf)
        deadline_s = max(
            advance_clock(exemptions, previous_s, 3 * run.window_s),
            advance_clock(exemptions, acknowledged_s, run.window_s),
        )
        commit_s = commit_times_s.get(version, run.summary["simulated_time_s"])
        run.counts["rounds"] += 1
        if commit_s > deadline_s:
            yield f"version {version} was due at {deadline_s} s, but was open until {commit_s} s"


def check_voter_changes(run):
    """P4: a change of the voters, which widens the exemptions, ends within 3W of having its quorums."""
    for start_s, end_s in list_open_changes(run):
        run.counts["changes"] += 1
        if end_s - start_s > 3 * run.window_s:
            splits = list_planned_splits(run, start_s, end_s)
            splits = [(first_s, last_s + run.window_s / 2, 0) for first_s, last_s in splits]
            stopped = select_spans([*list_exemptions(run), *splits], min)
            if (deadline_s := advance_clock(stopped, start_s, 3 * run.window_s)) < end_s:
                yield f"the change of the voters from {start_s} s was due at {deadline_s} s, but was open until {end_s} s"


def check_delivery(run):
    """P4, rule 4: once half of the relays could have fetched a version, one has it within W."""
    coverage = Coverage(run)
    adoptions = [row for row in run.events["version_adopted"] if row["client"].startswith("relay")]
    for version, commit_s in run.get_commit_times().items():
        start_s = commit_s + coverage.compute_quorum_write_s(commit_s)
        previous_s, allowance_s = -1, 0
        while previous_s < allowance_s:  # A later deadline can include more losses.
            fetch_times_s = sorted(
                max(
                    min(  # Only a loss's own recovery can close a contact.
                        coverage.finish_fetch(relay, start_s + allowance_s),
                        advance_clock(
                            coverage.exemptions, coverage.finish_fetch(relay, start_s), allowance_s
                        ),
                    ),
                    coverage.finish_fetch(relay, start_s, coverage.recoveries),
                )
                for relay in run.relays
            )
            fetched_s = fetch_times_s[(len(run.relays) - 1) // 2]
            deadline_s = advance_clock(coverage.exemptions, fetched_s, run.window_s)
            previous_s = allowance_s
            allowance_s = coverage.compute_loss_allowance_s(commit_s, deadline_s)
        if deadline_s > run.summary["simulated_time_s"]:
            continue
        run.counts["deliveries"] += 1
        if not any(row["version"] >= version and row["time_s"] <= deadline_s for row in adoptions):
            yield f"no relay had version {version}, of {commit_s} s, by {deadline_s:.1f} s"
