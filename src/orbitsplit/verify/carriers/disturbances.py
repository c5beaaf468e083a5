"""Which faults and failed contacts were on the route that a relay's transfers used.

The link logs name no payload. So a router counts as a *holder* from an upload that it received
from the relay or another holder, until its buffer is next empty. A version's route is traced back
from the relay in the same way.
"""

import bisect
import functools
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.rows import Rows, select_crosslinks, select_overlapping, select_rows
from orbitsplit.records.events import BufferChanged
from orbitsplit.units import NEVER_US
from orbitsplit.verify.carriers.bounds import DeliveryBounds
from orbitsplit.verify.carriers.core import Core
from orbitsplit.verify.carriers.remaining_links import RemainingLinks
from orbitsplit.verify.carriers.route_table import RouteTable, create_grid
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.run_records import RunRecords


class Disturbance(NamedTuple):
    time_us: float  # from which a status can show its effect
    cause: int | tuple[int, int]  # as in `RemainingLinks`, or a period without a core


class Holding(NamedTuple):
    node: int
    start_us: float
    end_us: float


class Attempt(NamedTuple):
    """The times of one bound of rule 5."""

    relay: int
    first_ready_us: float  # of the contribution
    ready_us: float  # or the restart
    arrival_us: float  # U
    issued_us: float
    deadline_us: float

    def end_at(self, time_us: float) -> "Attempt":
        """Return the part in which a disturbance can have struck by `time_us`."""
        return self._replace(deadline_us=min(self.deadline_us, time_us))


class Disturbances:
    def __init__(
        self,
        records: RunRecords,
        core: Core,
        links: RemainingLinks,
        bounds: DeliveryBounds,
        create_bounds: Callable[[Rows, bool], DeliveryBounds],
    ) -> None:
        """`bounds` are those of the remaining links. `create_bounds` gives those of other links."""
        self._records, self._core, self._links, self._bounds = records, core, links, bounds
        self._planned_bounds = create_bounds(links.planned, False)
        self._exclude_station = functools.lru_cache(4)(
            lambda station: create_bounds(
                select_rows(links.remaining, links.remaining["destination"] != station), True
            )
        )
        self._margin_us = records.pass_window_us // 16  # for a hop's messages around its bytes
        self._step_us = create_grid(records).step_us
        self._read_window = functools.cache(self._read_transfers)
        rows = links.disturbed
        self._rows = select_rows(rows, np.argsort(rows["source"], kind="stable"))
        self._sources = self._rows["source"].copy()

    def list_route_disturbances(self, attempt: Attempt, is_header: bool) -> list[Disturbance]:
        """With `is_header`, the relay may have sent only a header, which no log tells from a query."""
        relay, ready_us, deadline_us = attempt.relay, attempt.first_ready_us, attempt.deadline_us
        found = self.list_download_disturbances(relay, ready_us, deadline_us)
        if len(self._rows):
            found += self._iterate_upload_disturbances(attempt, is_header)
            found += self._iterate_returned_stations(attempt)
            found += self._list_status_disturbances(attempt)
        return found

    def list_core_disturbances(self, attempt: Attempt) -> list[Disturbance]:
        """Return the aggregator's faults and the exemptions."""
        core = self._core
        return [
            Disturbance(period[1], period)
            for period in core.exempt_periods
            if period[0] <= attempt.deadline_us and attempt.first_ready_us <= period[1]
        ] + [
            Disturbance(start_us, cause)
            for cause, start_us, end_us in core.aggregator_faults
            if start_us <= attempt.deadline_us and attempt.first_ready_us <= end_us
        ]

    def list_download_disturbances(
        self, relay: int, start_us: float, end_us: float
    ) -> list[Disturbance]:
        """Return the relay's crashes and pauses, and the faults of the links that carried versions toward it."""
        node = self._records.node_table.get_relay_node(relay)
        found = [
            Disturbance(fault.end_us if fault.kind == "crash" else fault.time_us, cause)
            for cause, fault in enumerate(self._records.faults.faults)
            if node in fault.nodes
            and fault.kind in ("crash", "pause")
            and fault.time_us <= end_us
            and start_us <= fault.end_us
        ]
        found += [  # A cold start restarts the relay too.
            Disturbance(time_us, (time_us, time_us))
            for time_us in self._records.faults.cold_starts_us
            if start_us <= time_us <= end_us
        ]
        if not len(self._rows):
            return found
        needed_until_us = {node: end_us}
        transfers = self._select_transfers(node, "version", start_us, end_us)
        for source, destination, first_us, last_us in reversed(transfers):
            if first_us <= needed_until_us.get(destination, -1):
                needed_until_us.setdefault(source, last_us)
                rows = self._select_disturbed(source, first_us, last_us + self._margin_us)
                causes = rows["cause"][rows["destination"] == destination].tolist()
                found += [Disturbance(first_us, cause) for cause in causes]
        return found

    def _iterate_upload_disturbances(
        self, attempt: Attempt, is_header: bool
    ) -> Iterator[Disturbance]:
        """Yield the holders' crashes, and the disturbed links that the plan gave them a reason to use."""
        faults = self._records.faults.faults
        for node, start_us, end_us in self._trace_holdings(attempt, is_header):
            for cause, fault in enumerate(faults):
                is_lost = node in fault.nodes and fault.kind == "crash"
                if is_lost and start_us <= fault.time_us <= end_us:
                    yield Disturbance(fault.time_us, cause)
            rows = self._select_disturbed(node, start_us, end_us)
            rows = select_rows(rows, self._records.node_table.is_router(rows["destination"]))
            times_us = np.maximum(rows["start_us"], float(start_us))
            limits_us = np.full(len(rows), attempt.arrival_us)
            if self._records.node_table.is_router(node):
                own_us = self._idle_table.look_up(rows["source"], times_us)
                limits_us = np.maximum(limits_us, own_us)
            is_useful = self._idle_table.look_up(rows["destination"], times_us) <= limits_us
            yield from map(
                Disturbance, times_us[is_useful].tolist(), rows["cause"][is_useful].tolist()
            )

    def _list_status_disturbances(self, attempt: Attempt) -> list[Disturbance]:
        """A status takes every route. Those on one that meets the plan's D count, if D is later."""
        relay, *_, issued_us, deadline_us = attempt
        (planned_us,) = self._planned_bounds.compute_download_us(relay, np.array([issued_us]))
        if planned_us + self._step_us >= deadline_us:  # A fault also shifts the sampled starts.
            return []
        period = int(issued_us), int(planned_us)
        planned = select_overlapping(self._links.planned, *period)
        first_us, last_us = self._find_status_times_us(planned, relay, *period)
        rows = select_overlapping(self._rows, *period)
        rows = select_rows(rows, self._records.node_table.is_router(rows["source"]))
        sent_us = np.maximum(rows["start_us"], first_us[rows["source"]])
        rows = select_rows(
            rows, sent_us <= np.minimum(rows["end_us"], last_us[rows["destination"]])
        )
        times_us = np.maximum(rows["start_us"], attempt.arrival_us)
        return list(map(Disturbance, times_us.tolist(), rows["cause"].tolist()))

    def _find_status_times_us(
        self, rows: Rows, relay: int, issued_us: int, deadline_us: int
    ) -> tuple[IntArray, IntArray]:
        """Return by node when it can first have the status, and last pass it on to the relay in time."""
        node_table = self._records.node_table
        rows = select_rows(rows, node_table.is_router(rows["source"]))
        sources, destinations = rows["source"], rows["destination"]
        first_us, last_us = (np.full(node_table.disk_node_limit, t) for t in (NEVER_US, -1))
        for node, start_us, end_us in self._core.sinks:
            if issued_us < end_us:
                first_us[node] = min(first_us[node], max(start_us, issued_us))
        last_us[node_table.get_relay_node(relay)] = deadline_us
        while True:
            previous = np.array([first_us, last_us])
            sent_us = np.maximum(rows["start_us"], first_us[sources])
            np.minimum.at(
                first_us, destinations, np.where(sent_us <= rows["end_us"], sent_us, NEVER_US)
            )
            sent_us = np.minimum(rows["end_us"], last_us[destinations])
            np.maximum.at(last_us, sources, np.where(rows["start_us"] <= sent_us, sent_us, -1))
            if np.array_equal(previous, [first_us, last_us]):
                return first_us, last_us

    def _iterate_returned_stations(self, attempt: Attempt) -> Iterator[Disturbance]:
        """Yield the ended faults of stations that U needs, if no status could show the relay that end."""
        records, bounds, relay = self._records, self._bounds, attempt.relay
        for cause, fault in enumerate(records.faults.faults):
            stations = list(filter(records.node_table.is_station, fault.nodes))
            if not stations or fault.end_us > attempt.arrival_us:
                continue
            shown_us = np.array([fault.end_us + records.pass_window_us / 2])
            if bounds.compute_download_us(relay, shown_us)[0] > attempt.ready_us and any(
                self._exclude_station(station).compute_upload_us(
                    relay, np.array([attempt.ready_us])
                )[0]
                > attempt.arrival_us
                for station in stations
            ):
                yield Disturbance(fault.end_us, cause)

    def _trace_holdings(self, attempt: Attempt, is_header: bool) -> list[Holding]:
        """The relay needs its own links until its last upload since the restart has ended."""
        start_us, end_us = attempt.first_ready_us, attempt.deadline_us
        node = self._records.node_table.get_relay_node(attempt.relay)
        transfers = self._select_transfers(node, "upload", start_us, end_us)
        sent_us = [
            last_us + self._margin_us
            for source, _, _, last_us in transfers
            if source == node and attempt.ready_us <= last_us and not is_header
        ]
        holdings = defaultdict(list)  # by node
        holdings[node].append(Holding(node, start_us, max(sent_us, default=end_us)))
        if is_header:  # Any message of the relay may have been the header.
            messages = self._select_transfers(node, "relay", start_us, end_us)
            for _, satellite, first_us, _ in messages:
                if not holdings[satellite]:
                    holdings[satellite].append(Holding(satellite, max(first_us, start_us), end_us))
        for source, destination, first_us, last_us in transfers:
            if any(
                item.start_us <= last_us and first_us <= item.end_us for item in holdings[source]
            ):
                empty_us = end_us if is_header else self._find_empty_us(destination, last_us)
                holding, own = (
                    Holding(destination, first_us, min(empty_us, end_us)),
                    holdings[destination],
                )
                if not any(
                    item.start_us <= first_us and holding.end_us <= item.end_us for item in own
                ):
                    own.append(holding)
        return [holding for own in holdings.values() for holding in own]

    def _find_empty_us(self, node: int, received_us: int) -> float:
        """Return when the buffer is empty after it has stored what arrived at `received_us`."""
        if node not in self._buffer_times_us:  # A server passes an upload on at once.
            return received_us + self._margin_us
        filled_us, empty_us = self._buffer_times_us[node]
        stored_us = filled_us[bisect.bisect_left(filled_us, received_us)]
        return empty_us[bisect.bisect_left(empty_us, stored_us)] + self._margin_us

    @functools.cached_property
    def _idle_table(self) -> RouteTable:
        """When a short message would reach the core if no link failed."""
        table = RouteTable(create_grid(self._records), self._core, is_upload=True)
        rows = select_crosslinks(self._links.planned, self._records.node_table)
        table.add_links(rows, np.zeros(len(rows)))
        table.search_routes()
        return table

    @functools.cached_property
    def _buffer_times_us(self) -> dict[int, tuple[list[int], list[int]]]:
        """By carrier, the changes after which its buffer held a payload, and those of the others."""
        times_us = {node: ([NEVER_US], [NEVER_US]) for node in self._records.node_table.carriers}
        for row in self._records.get_rows(BufferChanged):
            bisect.insort(times_us[row.satellite][not row.byte_count], row.time_us)
        return times_us

    def _select_disturbed(self, source: int, start_us: float, end_us: float) -> Rows:
        rows = self._rows[slice(*np.searchsorted(self._sources, [source, source + 1]))]
        return select_rows(rows, (rows["start_us"] <= end_us) & (start_us < rows["end_us"]))

    def _select_transfers(
        self, node: int, kind: str, start_us: float, end_us: float
    ) -> list[list[int]]:
        """Return by start the source, destination, start and end of those of `node` or of routers."""
        records = self._records
        windows = records.plan.list_windows(int(start_us), int(min(end_us, records.end_us)))
        tables = [self._read_window(window)[kind] for window in windows]
        rows = np.vstack([np.empty((0, 4), np.int64), *tables])
        far_nodes = rows[:, 1 if kind == "version" else 0]
        is_near = (far_nodes == node) | records.node_table.is_router(far_nodes)
        rows = rows[is_near & (rows[:, 2] <= end_us) & (start_us <= rows[:, 3])]
        transfers: list[list[int]] = rows[np.argsort(rows[:, 2], kind="stable")].tolist()
        return transfers

    def _read_transfers(self, window: int) -> dict[str, IntArray]:
        """Return by kind those of uploads, those of versions, and all that a relay sent."""
        links = self._records.read_transmissions(window)
        rows = np.stack([links.source, links.destination, links.start_us, links.end_us], axis=1)
        return {
            "upload": rows[links.is_upload],
            "version": rows[links.is_version],
            "relay": rows[self._records.node_table.is_relay(links.source)],
        }
