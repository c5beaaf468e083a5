"""The user's commit rule: what it is shown, and the time that it returns.

It only chooses when an open round closes. The ledger still decides every contribution, the schedule
still closes the round for P4, and a reservation still delays it for F2. Its argument is a function of
the record, the plan and the clock, so a new aggregator asks it again.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Rows,
    concatenate_contacts,
    create_rows,
    join_adjacent,
    merge_overlapping,
    select_overlapping,
    select_passes,
)
from orbitsplit.units import to_seconds


class BufferedContribution(NamedTuple):
    relay: int
    base_version: int
    staleness: int
    clip_count: int


class RelayStatus(NamedTuple):
    """A relay, and the last of its contributions that the aggregator has decided."""

    region: int
    base_version: int | None  # None before the first
    merged_version: int | None  # None if it was refused; it can be the open round's


class Pass(NamedTuple):
    satellite: int
    site: int  # the index of a station or of a region
    start_s: float  # not before the time of the call
    end_s: float


@dataclass(frozen=True)
class OpenRound:
    version: int  # the latest; this round becomes the next
    opened_s: float
    time_s: float
    contributions: tuple[BufferedContribution, ...] = field(repr=False)  # in order of arrival
    relays: tuple[RelayStatus, ...] = field(repr=False)
    station_passes: tuple[Pass, ...] = field(repr=False)  # by start, as are the regions'
    region_passes: tuple[Pass, ...] = field(repr=False)
    training_s: float = field(repr=False)  # of a relay with median sensors
    max_staleness: int = field(repr=False)
    seed: int = field(repr=False)  # from the job's, and constant within a round


class FuturePasses:
    """The planned passes. It keeps their rows, because the plan retains only a few hours."""

    def __init__(self) -> None:
        self._blocks: dict[int, tuple[Rows, Rows]] = {}  # over stations, and over regions

    def list_passes(self, plan: ContactPlan, start_us: int, end_us: int) -> list[tuple[Pass, ...]]:
        """Return those over the stations and those over the regions, cut to the range."""
        indices = range(start_us // BLOCK_US, end_us // BLOCK_US + 1)
        self._blocks = {
            index: self._blocks.get(index) or _read_block(plan, index) for index in indices
        }
        return [
            _convert_rows(concatenate_contacts(parts), start_us, end_us)
            for parts in zip(*self._blocks.values(), strict=True)
        ]


def _read_block(plan: ContactPlan, index: int) -> tuple[Rows, Rows]:
    block = plan.blocks.get_block(index)
    station_rows = select_passes(block.contacts, plan.node_table, is_onboard=True)
    station_rows["destination"] -= plan.node_table.stations.start
    passes = block.region_pass_rows[: 0 if plan.is_onboard else None]
    columns = (passes[name] for name in ("satellite", "region", "start_us", "end_us"))
    return station_rows, create_rows(CONTACT_DTYPE, *columns, 0, 0)


def _convert_rows(rows: Rows, start_us: int, end_us: int) -> tuple[Pass, ...]:
    rows = select_overlapping(rows, start_us, end_us)
    rows = join_adjacent(merge_overlapping(rows)) if len(rows) else rows
    passes = (
        Pass(satellite, site, to_seconds(max(first_us, start_us)), to_seconds(min(last_us, end_us)))
        for satellite, site, first_us, last_us, _, _ in rows.tolist()
    )
    return tuple(sorted(passes, key=lambda item: item.start_s))
