"""U and D of docs/reference/ground.md, by Dijkstra's algorithm over the contacts, in continuous time."""

import bisect
import heapq
import math
from collections import defaultdict
from functools import lru_cache
from itertools import pairwise, permutations
from operator import itemgetter
from statistics import median

from partitions import QUORUM_SIZE
from spans import apply_faults, join_rate_bands, list_two_way_spans
from timeliness import ROUND_TRIP_BYTE_COUNT, compute_round_trip_s, get_loss_fraction

STATUS_BYTES_PER_RELAY = 50
MAX_SLOWED_PART_COUNT = 32
STEPS_PER_WINDOW = 64


def is_relay(node):
    return node.startswith("relay")


def get_tier(link):
    if any(map(is_relay, link)):
        return "relay"
    return ("terrestrial", "station", "crosslink")[sum(n.startswith("satellite") for n in link)]


def list_link_faults(run, link):
    """Return the faults that affect `link`, as (start_s, end_s, rate factor, index)."""
    faults = []
    for index, row in enumerate(run.fleet_events["fault_fired"]):
        victim_count = sum(node in row["nodes"] for node in link)
        is_cut = row["kind"] == "partition" and victim_count == 1 and get_tier(link) != "relay"
        if is_cut or (victim_count and row["kind"] in ("crash", "pause", "link_outage")):
            factor = row["rate_factor"] if row["kind"] == "link_outage" else 0
            faults.append((row["time_s"], row["end_s"] or math.inf, factor, index))
    return faults


def list_failed_contacts(run):
    """Return by link the closed parts of planned contacts, as (start_s, end_s, kbit_s)."""
    failed = defaultdict(set)
    for row in run.fleet_events["contact_failed"]:
        for link in ((row["source"], row["destination"]), (row["destination"], row["source"])):
            failed[link].add((row["start_s"], row["end_s"], row["kbit_s"]))
    return failed


def list_deposing_replicas(run, aggregator, fault, time_s):
    """Return the replicas that `fault` separates from `aggregator`, if they are a quorum."""
    rows = [row for row in run.fleet_events["replicas_changed"] if row["time_s"] <= time_s]
    replicas, victims = set(rows[-1]["satellites"] if rows else ()), set(fault["nodes"])
    if aggregator in victims:
        others = set() if fault.get("rate_factor") else replicas - victims
    else:
        others = replicas & victims if fault["kind"] == "partition" else set()
    return others if len(others) >= QUORUM_SIZE else set()


def list_sinks(run, exemptions):
    """Return by node the periods in which it is, or could be, the aggregator."""
    terms, sinks = run.fleet_events["term_started"], defaultdict(list)
    edges_s = [0, *(row["time_s"] for row in terms[1:]), math.inf]
    for term, (start_s, end_s) in zip(terms, pairwise(edges_s), strict=False):
        sinks[term["satellite"]].append((start_s, end_s, 1, None))
        for fault in run.fleet_events["fault_fired"]:
            first_s = max(fault["time_s"], start_s)
            last_s = min(fault["end_s"] or math.inf, end_s)
            for node in list_deposing_replicas(run, term["satellite"], fault, first_s):
                sinks[node].append((first_s + run.window_s / 2, last_s, 1, None))
    return {
        node: sorted(span[:2] for span in apply_faults(spans, exemptions) if span[0] < span[1])
        for node, spans in sinks.items()
    }


class Routes:
    """With `has_faults`, over the links that remain. Otherwise over the plan."""

    def __init__(self, run, exemptions, has_faults, excluded_node=None):
        self.run, self.sinks = run, list_sinks(run, exemptions)
        self.step_s = run.window_s / STEPS_PER_WINDOW
        self.links = defaultdict(dict)  # by source and destination: (start, end, rate, is_slowed)
        failed = {} if has_faults else list_failed_contacts(run)
        for link in {*run.contacts, *failed}:
            opened = map(tuple, join_rate_bands(list_two_way_spans(run.rate_steps, link)))
            planned = sorted([*opened, *failed.get(link, ())])
            spans = [(*span, span[2]) for span in planned]
            for first_s, last_s, factor, _ in list_link_faults(run, link) if has_faults else ():
                spans = apply_faults(spans, [(first_s, last_s, factor)])
            if link[1] != excluded_node:
                self.links[link[0]][link[1]] = sorted(
                    (a, b, kbit_s, kbit_s < full_kbit_s) for a, b, kbit_s, full_kbit_s in spans
                )
        self.core_spans = defaultdict(list)  # by link: when it connects two replicas
        changes = [*run.fleet_events["replicas_changed"], {"time_s": math.inf}]
        for change, following in pairwise(changes):
            for link in permutations(change["satellites"], 2):
                for first_s, last_s, *_ in self.links.get(link[0], {}).get(link[1], ()):
                    span = max(first_s, change["time_s"]), min(last_s, following["time_s"])
                    self.core_spans[link] += [span] * (span[0] < span[1])
        self.crashes_s = defaultdict(list)
        for row in run.fleet_events["fault_fired"] if has_faults else ():
            for node in row["nodes"] if row["kind"] == "crash" else ():
                if not is_relay(node):
                    bisect.insort(self.crashes_s[node], row["time_s"])
        self.losses = defaultdict(list)  # by node: (time_s, cost_s, peer, kind)
        for row in run.fleet_events["transmission_lost"]:
            link = row["source"], row["destination"]
            cost_s = row["end_s"] - row["time_s"] + compute_round_trip_s(run, get_tier(link))
            for node, peer in (link, link[::-1]):
                if not is_relay(peer):
                    item = row["time_s"], min(cost_s, self.step_s), peer, row["kind"]
                    bisect.insort(self.losses[node], item)
        merged = {entry["payload_digest"] for _, entry in run.entries}
        sizes = [
            row["offset"] + row["byte_count"]
            for row in run.events["upload_sent"]
            if row["payload_digest"] in merged
        ]
        self.payload_byte_count = max(sizes, default=run.info["update_byte_count"])
        buffer_bytes = run.scenario["constellation"]["buffer_bytes"]
        self.buffer_count = math.ceil(len(run.relays) * self.payload_byte_count / buffer_bytes)
        for name in (
            "time_transfer",
            "list_splits",
            "flood_status",
            "describe_link",
            "list_separate_portions",
        ):
            setattr(self, name, lru_cache(2**16)(getattr(self, name)))

    def describe_link(self, link):
        """Return a hop's margin, and the factor of its mean loss."""
        run, tier = self.run, get_tier(link)
        settings = run.scenario["links"]
        entries = [item for item in settings.get("impairments", ()) if item["tier"] == tier]
        latency_s = max((item.get("latency_s", 0) for item in entries), default=0)
        latency_s += settings["terrestrial_latency_s"] * (tier == "terrestrial")
        fraction = (entries or [{}])[-1].get("loss_fraction", settings["loss_fraction"])
        if tier == "relay":
            fraction = get_loss_fraction(run, min(link))
        return run.window_s / 16 + 2 * latency_s, 1 / (1 - fraction)

    def time_transfer(self, link, span, kind, portion_count):
        """Return the time of one transfer of every relay that can share `link`, without a loss."""
        run, relay_count, is_upload = self.run, len(self.run.relays), kind == "upload"
        byte_count = self.payload_byte_count if is_upload else run.info["version_byte_count"]
        byte_count += ROUND_TRIP_BYTE_COUNT
        if get_tier(link) != "relay":
            added_count = byte_count if is_upload else STATUS_BYTES_PER_RELAY
            byte_count = relay_count * added_count + (0 if is_upload else byte_count)
            return byte_count / (125 * span[2]) / portion_count
        budget_kbit_s = run.scenario["links"][
            f"satellite_{'up' if is_upload else 'down'}link_kbit_s"
        ]
        own = next(item for item in [*run.contacts.get(link, ()), span] if span[0] < item[1])
        sharer_count = sum(
            first_s < own[1] and own[0] < last_s
            for relay in run.relays
            for first_s, last_s, _ in run.contacts.get(
                (relay, link[1]) if is_upload else (link[0], relay), ()
            )
        )
        own_s = byte_count / (125 * min(span[2], budget_kbit_s))
        others_s = (min(max(sharer_count, 1), relay_count) - 1) * byte_count / (125 * budget_kbit_s)
        whole_s = own_s * self.buffer_count / portion_count if is_upload else 0
        return max((others_s + own_s) / portion_count, whole_s)

    def count_parts(self, links, kind, portion_count):
        """Return 1, and how many parts bring the usual and the slowed transfers under W / 2."""
        times_s = defaultdict(list)
        for link in links:
            for span in self.links[link[0]][link[1]]:
                time_s = self.time_transfer(link, span, kind, portion_count)
                times_s[get_tier(link), span[3]].append(time_s * self.describe_link(link)[1])
        return {1} | {
            min(
                math.ceil(2 * median(values) / self.run.window_s),
                MAX_SLOWED_PART_COUNT if is_slowed else math.inf,
            )
            for (_, is_slowed), values in times_s.items()
        }

    def list_splits(self, relay, kind):
        """Return the ways to send a transfer: in how many portions, of how many parts each."""
        links = [(a, b) for a in self.links for b in self.links[a]]
        far = 0 if kind == "upload" else 1
        minimum = self.buffer_count if kind == "upload" else 1
        carried = [link for link in links if get_tier(link) != "relay"]
        if self.run.satellites[0].startswith("server"):
            carried = [link for link in carried if link[far].startswith("satellite")]
        return {
            (max(count, minimum), part_count)
            for count in self.count_parts(carried, kind, 1)
            for part_count in self.count_parts(
                [link for link in links if link[far] == relay], kind, max(count, minimum)
            )
        }

    def finish_hop(self, link, span, time_s, kind, split):
        """Return the end of a hop that starts at `time_s`. Without `kind`, it takes no time."""
        if kind is None:
            return time_s
        margin_s, factor = self.describe_link(link)
        transfer_s = self.time_transfer(link, span, kind, split[0])
        transfer_s /= split[1] if get_tier(link) == "relay" else 1
        losses = self.losses[link[0 if kind == "upload" else 1]]
        first = bisect.bisect_left(losses, time_s - self.step_s, key=itemgetter(0))
        end_s, previous_s = time_s + transfer_s + margin_s, -1
        while losses and previous_s < end_s <= span[1]:
            steps = defaultdict(lambda: defaultdict(float))
            for lost_s, cost_s, peer, lost_kind in losses[
                first : bisect.bisect_right(losses, end_s + self.step_s, key=itemgetter(0))
            ]:
                steps[lost_s // self.step_s][peer] += cost_s * (lost_kind in (kind, "control"))
            lost_s = sum(max(peers.values()) for peers in steps.values())
            previous_s, end_s = end_s, time_s + transfer_s + margin_s + lost_s
        return max(end_s, time_s + factor * transfer_s + margin_s)

    def find_crash_s(self, node, time_s):
        crashes_s = self.crashes_s[node]
        index = bisect.bisect_right(crashes_s, time_s)
        return crashes_s[index] if index < len(crashes_s) else math.inf

    def iterate_hops(self, link, time_s, last_s, kind, split):
        """Yield the end of the first hop that fits in each contact within the range."""
        spans = self.links[link[0]][link[1]]
        for index in range(bisect.bisect_right(spans, time_s, key=itemgetter(1)), len(spans)):
            if (span := spans[index])[0] >= last_s:
                return
            end_s = self.finish_hop(link, span, max(span[0], time_s), kind, split)
            if end_s <= span[1]:
                yield end_s

    def iterate_holders(self, origins, kind, split):
        """Yield in time order when a node gets the bytes, until when it has them, and the origin's tag."""
        queue, settled = sorted(origins), set()
        while queue:
            time_s, tag, node = heapq.heappop(queue)
            crash_s = self.find_crash_s(node, time_s)
            if (node, crash_s) in settled:
                continue
            settled.add((node, crash_s))
            yield time_s, crash_s, node, tag
            for peer in self.links[node]:
                if is_relay(peer) or ((peer, math.inf) in settled and not self.crashes_s[peer]):
                    continue
                ends_s = self.iterate_hops((node, peer), time_s, crash_s, kind, split)
                if kind == "upload" and (spans := self.core_spans.get((node, peer))):
                    # A payload at a replica has reached the core, so this hop takes no time.
                    starts_s = [max(a, time_s) for a, b in spans if time_s < b and a < crash_s]
                    ends_s = heapq.merge(ends_s, starts_s)
                for end_s in ends_s:
                    heapq.heappush(queue, (end_s, tag, peer))
                    if self.find_crash_s(peer, end_s) == math.inf:
                        break

    def find_core(self, origins, kind, split):
        """Return the earliest arrival at the core, and the tag of its origin."""
        best = math.inf, math.inf
        for time_s, crash_s, node, tag in self.iterate_holders(origins, kind, split):
            if time_s > best[0]:
                break
            for first_s, last_s in self.sinks.get(node, ()):
                if time_s < last_s and first_s < crash_s:
                    best = min(best, (max(time_s, first_s), tag))
        return best

    def compute_idle_arrival_s(self, node, time_s):
        return self.find_core([(time_s, 0, node)], None, None)[0]

    def list_separate_portions(self, relay, split):
        """Return the start and the arrival of one portion in each pass, if there are no crosslinks."""
        tiers = {get_tier((source, peer)) for source in self.links for peer in self.links[source]}
        if "crosslink" in tiers or not self.run.satellites[0].startswith("server"):
            return []
        transfers = []
        for peer, spans in self.links[relay].items():
            for span, following in zip(spans, [*spans[1:], (math.inf,)], strict=False):
                end_s = self.finish_hop((relay, peer), span, span[0], "upload", split)
                arrival_s, _ = self.find_core([(end_s, 0, peer)], "upload", split)
                if end_s <= span[1] and arrival_s <= following[0]:
                    transfers.append((span[0], end_s, arrival_s))
        portions, free_s = [], 0
        for start_s, end_s, arrival_s in sorted(transfers):
            if start_s >= free_s:
                portions.append((start_s, arrival_s))
                free_s = end_s
        return portions

    def compute_upload_s(self, relay, ready_s):
        arrivals_s = []
        for split in self.list_splits(relay, "upload"):
            if split[0] > 1 == split[1]:
                portions = self.list_separate_portions(relay, split)
                later_s = sorted(end_s for start_s, end_s in portions if start_s >= ready_s)
                arrivals_s += later_s[split[0] - 1 : split[0]]
            arrival_s = ready_s
            for _ in range(split[0]):
                sent_s = arrival_s
                for _ in range(split[1] if sent_s < math.inf else 0):
                    origins = [
                        (end_s, end_s, peer)
                        for peer in self.links[relay]
                        for end_s in self.iterate_hops(
                            (relay, peer), sent_s, math.inf, "upload", split
                        )
                    ]
                    time_s, sent_s = self.find_core(origins, "upload", split)
                    arrival_s = max(arrival_s, time_s)
            arrivals_s.append(arrival_s)
        return min(arrivals_s)

    def list_idle_receptions_s(self, issued_s):
        """Return by router when it can have a status, if no hop takes time."""
        holders = self.iterate_holders(self.list_origins(issued_s), None, None)
        return {node: time_s for time_s, _, node, _ in holders}

    def list_last_departures_s(self, relay, issued_s, deadline_s):
        """Return by node until when it can get a status, and still pass it on to `relay` in time."""
        times_s, pending = {relay: deadline_s}, {relay}
        while pending:
            node = pending.pop()
            for source in [name for name in self.links if not is_relay(name)]:
                for first_s, last_s, *_ in self.links[source].get(node, ()):
                    time_s = min(last_s, times_s[node])
                    if max(first_s, issued_s) <= time_s > times_s.get(source, -1):
                        times_s[source] = time_s
                        pending.add(source)
        return times_s

    def list_origins(self, issued_s):
        return [
            (max(first_s, issued_s), 0, node)
            for node, periods in self.sinks.items()
            for first_s, last_s in periods
            if issued_s < last_s
        ]

    def flood_status(self, issued_s, portion_count):
        origins = self.list_origins(issued_s)
        return list(self.iterate_holders(origins, "version", (portion_count, 1)))

    def compute_download_s(self, relay, issued_s):
        ends_s = []
        for split in self.list_splits(relay, "version"):
            time_s = issued_s
            for _ in range(split[0]):
                holders = self.flood_status(time_s, split[0]) if time_s < math.inf else ()
                for _ in range(split[1]):
                    hops = (
                        self.iterate_hops(
                            (node, relay), max(first_s, time_s), last_s, "version", split
                        )
                        for first_s, last_s, node, _ in holders
                        if relay in self.links[node]
                    )
                    time_s = min((next(items, math.inf) for items in hops), default=math.inf)
            ends_s.append(time_s)
        return min(ends_s)
