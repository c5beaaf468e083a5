"""Rule 5's bound, and the disturbances that start it again, as docs/reference/ground.md lists them."""

import math
from collections import defaultdict
from functools import cache
from operator import itemgetter
from typing import NamedTuple

from carried_routes import (
    Routes,
    is_relay,
    list_deposing_replicas,
    list_failed_contacts,
    list_link_faults,
)
from timeliness import list_exemptions


class Bound(NamedTuple):
    start_s: float
    arrival_s: float
    issued_s: float
    deadline_s: float


def select_first_times(disturbances, used_causes):
    """Return by cause the first time of each that is not in `used_causes`."""
    ordered = sorted(disturbances, key=itemgetter(1), reverse=True)
    return {cause: time_s for cause, time_s in ordered if cause not in used_causes}


class Restarts:
    def __init__(self, run):
        self.run, self.exemptions = run, list_exemptions(run)
        self.routes, self.plan = (Routes(run, self.exemptions, flag) for flag in (True, False))
        self.avoid_station = cache(lambda station: Routes(run, self.exemptions, True, station))
        self.faults = [
            row | {"end_s": row["end_s"] or math.inf, "index": index}
            for index, row in enumerate(run.fleet_events["fault_fired"])
        ]
        self.disturbed = defaultdict(list)  # by source: (destination, start_s, end_s, cause)
        for link, spans in run.contacts.items():
            for first_s, last_s, _, index in list_link_faults(run, link):
                self.disturbed[link[0]] += [
                    (link[1], max(a, first_s), min(b, last_s), index)
                    for a, b, _ in spans
                    if a < last_s and first_s < b
                ]
        for link, spans in list_failed_contacts(run).items():
            self.disturbed[link[0]] += [(link[1], a, b, (*sorted(link), b)) for a, b, _ in spans]
        self.transfers, self.buffers = defaultdict(list), defaultdict(list)
        self.relay_messages = defaultdict(list)
        for row in sorted(run.links, key=itemgetter("start_s")):
            if is_relay(row["source"]):
                message = itemgetter("destination", "start_s", "end_s")(row)
                self.relay_messages[row["source"]].append(message)
            self.transfers[row["kind"]].append(
                itemgetter("source", "destination", "start_s", "end_s")(row)
            )
        for row in run.fleet_events["buffer_changed"]:
            self.buffers[row["satellite"]].append((row["time_s"], row["byte_count"]))

    def compute_bound(self, relay, start_s):
        arrival_s = self.routes.compute_upload_s(relay, start_s)
        issued_s = arrival_s + self.run.info["round_duration_s"] + self.run.window_s
        return Bound(start_s, arrival_s, issued_s, self.routes.compute_download_s(relay, issued_s))

    def list_bounds(self, relay, ready_s, end_s, is_header):
        """Return the first bound and its restarts, until one holds or nothing starts it again."""
        bounds, used = [self.compute_bound(relay, ready_s)], set()
        while (bound := bounds[-1]).deadline_s < end_s:
            found = [
                *self.iterate_route_disturbances(relay, ready_s, bound, is_header),
                *self.iterate_core_disturbances(ready_s, bound.deadline_s),
            ]
            if not (times_s := select_first_times(found, used)):
                break
            used |= times_s.keys()
            issued_s = max(bound.arrival_s, *times_s.values()) + self.run.window_s / 2
            bounds.append(
                self.compute_bound(relay, self.routes.compute_download_s(relay, issued_s))
            )
        return bounds

    def find_version_deadline_s(self, relay, commit_s, end_s):
        """Return D(`commit_s`), after each restart that precedes `end_s`."""
        deadline_s, used = self.routes.compute_download_s(relay, commit_s), set()
        while deadline_s < end_s:
            found = [
                *self.iterate_fetch_disturbances(relay, commit_s, deadline_s),
                *self.iterate_core_disturbances(commit_s, deadline_s),
            ]
            if not (times_s := select_first_times(found, used)):
                break
            used |= times_s.keys()
            issued_s = max(times_s.values()) + self.run.window_s / 2
            deadline_s = max(deadline_s, self.routes.compute_download_s(relay, issued_s))
        return deadline_s

    def iterate_fetch_statuses(self, relay, start_s, end_s):
        """Yield when a status that shows each disturbance of a fetch is issued."""
        found = self.iterate_fetch_disturbances(relay, start_s, end_s)
        for time_s in select_first_times(found, ()).values():
            yield time_s + self.run.window_s / 2

    def iterate_upload_statuses(self, relay, ready_s, end_s, is_header):
        """Yield the same for each restart of a contribution's bound by a disturbance until `end_s`."""
        start_s, used = ready_s, set()
        while start_s <= end_s:
            bound = self.compute_bound(relay, start_s)
            bound = bound._replace(deadline_s=min(bound.deadline_s, end_s))
            found = self.iterate_route_disturbances(relay, ready_s, bound, is_header)
            if not (times_s := select_first_times(found, used)):
                return
            used |= times_s.keys()
            yield (issued_s := max(bound.arrival_s, *times_s.values()) + self.run.window_s / 2)
            start_s = self.routes.compute_download_s(relay, issued_s)

    def iterate_core_disturbances(self, start_s, end_s):
        for period in self.exemptions:
            if period[0] <= end_s and start_s <= period[1]:
                yield period, period[1]
        terms = self.run.fleet_events["term_started"]
        for term, following in zip(terms, [*terms[1:], {"time_s": math.inf}], strict=True):
            for fault in self.faults:
                first_s = max(fault["time_s"], term["time_s"])
                last_s = min(fault["end_s"], following["time_s"])
                if max(first_s, start_s) <= min(last_s, end_s) and (
                    term["satellite"] in fault["nodes"]
                    or list_deposing_replicas(self.run, term["satellite"], fault, first_s)
                ):
                    yield fault["index"], first_s

    def iterate_fetch_disturbances(self, relay, start_s, end_s):
        """Yield the cause and time of the relay's own faults, and of those on its versions' way."""
        for fault in self.faults:
            is_own = relay in fault["nodes"] and fault["kind"] in ("crash", "pause")
            if is_own and fault["time_s"] <= end_s and start_s <= fault["end_s"]:
                yield fault["index"], fault["end_s" if fault["kind"] == "crash" else "time_s"]
        for row in self.run.fleet_events["cold_started"]:  # It restarts every relay.
            if start_s <= row["time_s"] <= end_s:
                yield "cold start at {time_s}".format_map(row), row["time_s"]
        last_uses_s = {relay: end_s}
        for source, destination, first_s, last_s in reversed(self.transfers["version"]):
            if start_s <= last_s and first_s <= min(last_uses_s.get(destination, -1), end_s):
                last_uses_s.setdefault(source, last_s)
                for peer, a, b, cause in self.disturbed[source]:
                    if peer == destination and a <= last_s + self.run.window_s / 16 and first_s < b:
                        yield cause, first_s

    def iterate_route_disturbances(self, relay, ready_s, bound, is_header):
        yield from self.iterate_fetch_disturbances(relay, ready_s, bound.deadline_s)
        for node, first_s, last_s in self.list_holders(relay, ready_s, bound, is_header):
            for fault in self.faults:
                is_lost = fault["kind"] == "crash" and node in fault["nodes"]
                if is_lost and first_s <= fault["time_s"] <= last_s:
                    yield fault["index"], fault["time_s"]
            for peer, a, b, cause in self.disturbed[node]:
                if a <= last_s and first_s < b and not is_relay(peer):
                    time_s, find_arrival_s = max(a, first_s), self.plan.compute_idle_arrival_s
                    own_s = 0 if node == relay else find_arrival_s(node, time_s)
                    if find_arrival_s(peer, time_s) <= max(own_s, bound.arrival_s):
                        yield cause, time_s
        for fault in self.faults:
            stations = [node for node in fault["nodes"] if node.startswith("station")]
            if stations and fault["end_s"] <= bound.arrival_s:
                issued_s = fault["end_s"] + self.run.window_s / 2
                if self.routes.compute_download_s(relay, issued_s) > bound.start_s and any(
                    self.avoid_station(node).compute_upload_s(relay, bound.start_s)
                    > bound.arrival_s
                    for node in stations
                ):
                    yield fault["index"], fault["end_s"]
        if (planned_s := self.plan.compute_download_s(relay, bound.issued_s)) < bound.deadline_s:
            first_times_s = self.plan.list_idle_receptions_s(bound.issued_s)
            last_times_s = self.plan.list_last_departures_s(relay, bound.issued_s, planned_s)
            for source, items in self.disturbed.items():
                for peer, a, b, cause in items:
                    sent_s = max(a, first_times_s.get(source, math.inf))
                    if bound.issued_s < b and sent_s <= min(b, last_times_s.get(peer, -1)):
                        yield cause, max(a, bound.arrival_s)

    def list_holders(self, relay, ready_s, bound, is_header):
        """Return each node that may have held the payload, and from when until when."""
        end_s, margin_s = bound.deadline_s, self.run.window_s / 16
        uploads = [row for row in self.transfers["upload"] if ready_s <= row[3] and row[2] <= end_s]
        sent_s = [
            row[3] + margin_s for row in uploads if row[0] == relay and bound.start_s <= row[3]
        ]
        holders = {(relay, ready_s, end_s if is_header else max(sent_s, default=end_s))}
        for peer, first_s, last_s in self.relay_messages[relay] if is_header else ():
            is_new = all(name != peer for name, *_ in holders)
            if is_new and ready_s <= last_s and first_s <= end_s:  # It may have been the header.
                holders.add((peer, max(first_s, ready_s), end_s))
        for source, node, first_s, last_s in uploads:
            if any(name == source and a <= last_s and first_s <= b for name, a, b in holders):
                later = (row for row in self.buffers[node] if row[0] >= last_s)
                next((row for row in later if row[1]), None)  # It stores the upload.
                empty_s = next((time_s for time_s, count in later if not count), math.inf)
                empty_s = last_s if node.startswith("server") else empty_s
                until_s = end_s if is_header else min(empty_s + margin_s, end_s)
                if not any(
                    name == node and a <= first_s and until_s <= b for name, a, b in holders
                ):
                    holders.add((node, first_s, until_s))
        return holders
