"""When a fetch or an upload of P4's cycle ends.

Rules 2 and 4 have two allowances, which rule 1 lacks. A transfer is charged the greater of its
mean loss and its real losses. And an upload repeats the bytes that a gateway had not been able to
forward when it was lost or slowed.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

from orbitsplit.records.events import TransmissionLost
from orbitsplit.units import NEVER_US
from orbitsplit.verify.cycle import CycleCosts, compute_loss_factor
from orbitsplit.verify.ground_links import GroundLinks, Link, Window
from orbitsplit.verify.intervals import Interval
from orbitsplit.verify.run_records import RunRecords

_MAX_LOSS_WINDOW_DIVISOR = 64  # A real loss counts as at most W / this of link time.


class Transfers:
    def __init__(
        self,
        records: RunRecords,
        costs: CycleCosts,
        period: Interval,
        links: GroundLinks,
        has_allowances: bool,
    ) -> None:
        """Only the real losses within `period` are charged."""
        self._records = records
        self._costs = costs
        self._links = links
        self._has_allowances = has_allowances
        self._lost_rows: defaultdict[int, list[TransmissionLost]] = defaultdict(list)
        for row in records.get_rows(TransmissionLost) if has_allowances else ():
            if row.end_us < period[0] or period[1] < row.time_us:
                continue
            relay = records.node_table.get_link_relay_index(row.source_node, row.destination_node)
            self._lost_rows[relay].append(row)
        self._gateway_faults = [
            (fault.time_us, satellites)
            for fault in records.faults.faults
            if has_allowances
            and fault.kind in ("crash", "pause", "link_outage")
            and (satellites := records.faults.list_satellite_victims(fault))
        ]

    def find_fetch_end_us(self, relay: int, time_us: int) -> int:
        downlink, _ = self._links.get_links(relay)
        return self._charge_losses(
            lambda *costs: downlink.plan_transfer(time_us, *costs)[0],
            downlink,
            relay,
            time_us,
            self._costs.fetch_byte_count,
            [row for row in self._lost_rows[relay] if row.kind in ("version", "control")],
        )

    def find_upload_end_us(self, relay: int, time_us: int, fetched_us: int) -> int:
        """The fetch that ended at `fetched_us` was charged the control messages lost by then."""
        rows = [
            row
            for row in self._lost_rows[relay]
            if row.kind == "upload" or (row.kind == "control" and row.time_us >= fetched_us)
        ]
        _, uplink = self._links.get_links(relay)
        find_end_us = partial(self._find_forwarded_end_us, uplink, time_us)
        return self._charge_losses(
            find_end_us, uplink, relay, time_us, self._costs.upload_byte_count, rows
        )

    def _charge_losses(
        self,
        find_end_us: Callable[[float, int], int],
        link: Link,
        relay: int,
        time_us: int,
        byte_count: int,
        rows: list[TransmissionLost],
    ) -> int:
        """Charge the losses of `rows` that fall within the transfer.

        `find_end_us` takes the transfer's bytes, and its overhead in link time.
        """
        records, round_trip_us = self._records, self._costs.round_trip_us
        end_us = find_end_us(byte_count, round_trip_us)
        if not self._has_allowances:
            return end_us
        charged_us = 0
        while end_us < NEVER_US:  # A later end can include more losses.
            lost_us = self._measure_losses_us(
                link, [row for row in rows if row.time_us < end_us and time_us < row.end_us]
            )
            if lost_us <= charged_us:
                break
            charged_us, end_us = lost_us, find_end_us(byte_count, round_trip_us + lost_us)
        names, region = records.facts.region_names, records.facts.relay_regions[relay]
        factor = compute_loss_factor(records.scenario, names[region] if names else "")
        return (
            max(end_us, find_end_us(factor * byte_count, round_trip_us)) if factor > 1 else end_us
        )

    def _measure_losses_us(self, link: Link, rows: list[TransmissionLost]) -> int:
        """A transfer uses one contact at a time, so of parallel ones only the lossiest counts."""
        max_loss_us = self._records.pass_window_us // _MAX_LOSS_WINDOW_DIVISOR
        periods: defaultdict[int, Counter[int]] = defaultdict(Counter)  # lost_us by satellite
        for row in rows:
            lost_us = min(row.end_us - row.time_us + self._costs.round_trip_us, max_loss_us)
            satellite = min(row.source_node, row.destination_node)
            periods[link.find_period_index(row.time_us)][satellite] += lost_us
        return sum(max(period.values()) for period in periods.values())

    def _find_forwarded_end_us(
        self, uplink: Link, time_us: int, byte_count: float, overhead_us: int
    ) -> int:
        end_us, segments = uplink.plan_transfer(time_us, byte_count, overhead_us)
        for fault_us, satellites in self._gateway_faults:
            if fault_us <= time_us:
                continue
            sent = [
                item._replace(end_us=min(item.end_us, fault_us))
                for item in segments
                if item.start_us < fault_us
            ]
            if backlog := sum(self._measure_backlog(sent, node, fault_us) for node in satellites):
                unsent_byte_count = _count_bytes(segments) - _count_bytes(sent)
                if end_us < NEVER_US:
                    end_us, resent = uplink.plan_transfer(
                        fault_us, unsent_byte_count + backlog, self._costs.round_trip_us
                    )
                    # The other gateways keep their backlogs, and can still lose them.
                    segments = [item for item in sent if item.satellite not in satellites] + resent
        return end_us

    def _measure_backlog(self, segments: list[Window], gateway: int, time_us: int) -> float:
        """Return the bytes of `segments` that `gateway` cannot have forwarded by `time_us`."""
        own = [item for item in segments if item.satellite == gateway]
        bytes_per_us = self._records.crosslink_kbit_s / 8000
        backlogs = [
            _count_bytes(own[index:]) - (time_us - item.start_us) * bytes_per_us
            for index, item in enumerate(own)
        ]
        return max([0.0, *backlogs])


def _count_bytes(segments: list[Window]) -> float:
    return sum((item.end_us - item.start_us) * item.kbit_s / 8000 for item in segments)
