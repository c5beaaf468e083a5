"""The data of a job's map with a time slider, which map.js draws.

Positions at all times would not fit a page. So it has SGP4's mean elements at a few *knots*, which
the browser advances at their secular rates.
"""

import base64
import math
import zlib
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from sgp4.propagation import gstime

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.page import TimeMap
from orbitsplit.experiment.analysis.report.timeline_entries import TimelineEntry
from orbitsplit.experiment.analysis.report.world_map import (
    MAX_LABELED_REGION_COUNT,
    build_run_orbits,
)
from orbitsplit.fleet.geodesy import wrap_longitude
from orbitsplit.orbits.constellation import EARTH_ROTATION_RAD_S, Orbits
from orbitsplit.orbits.elements import compute_julian_date
from orbitsplit.records.events import FaultFired
from orbitsplit.records.layout import CONTACTS_FILE
from orbitsplit.records.run import Run
from orbitsplit.units import DAY_S, to_seconds
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.faults import is_disconnecting

MAX_CONTACT_COUNT = 300_000
MAX_CONTACT_FILE_BYTE_COUNT = 2**25  # A larger one is not read a second time.
MAX_ELEMENT_SET_COUNT = 20_000  # of all satellites and knots
MIN_KNOT_INTERVAL_S = DAY_S / 2


def build_time_map(run: Run, entries: Sequence[TimelineEntry], end_s: float) -> TimeMap:
    info, kind = run.info, run.settings["constellation"]["kind"]
    names = [f"satellite-{index}" for index in range(run.node_table.satellite_count)]
    caption = (
        "Green marks the relays and satellites in contact, and red the aggregator and its handoff. "
        "A node that is down, paused or cut off by a fault has no contact. "
    )
    orbits = None
    try:
        if kind == "contact_plan":
            caption += "A contact plan has no orbits, so its satellites are only listed. "
        else:
            constellation = build_run_orbits(run)
            orbits = _describe_orbits(constellation, end_s)
            if kind == "tle":
                pairs = zip(names, constellation.elements, strict=False)
                names = [f"{name} (NORAD {element.catalog_number})" for name, element in pairs]
    except InputError as error:
        caption += f"The satellites are only listed: {error}. "
    relays = _list_positions(info, "relay")
    contacts: dict[str, Any] = _encode_contacts(np.zeros((4, 0), np.int64), 0)
    groups: list[list[int]] = []
    if run.settings["fleet"].get("relay_site") == "satellite":
        relays, caption = [], caption + "Each satellite carries its own relay."
    else:
        contacts, groups, note = _list_contacts(run, entries, end_s)
        caption += f"Relays are where they were at time 0. {note}"
    regions = dict(zip(info["relay_regions"], relays, strict=False))  # with each one's last relay
    causes = {
        entry.start_s: entry.kind
        for entry in entries
        if entry.kind in ("handoff", "rotation", "takeover")
    }
    data = {
        "end_s": end_s,
        "satellite_names": names,
        "orbits": orbits,
        "relays": relays,
        "relay_regions": info["relay_regions"],
        "regions": [(info["region_names"][index], *regions[index]) for index in regions][
            :MAX_LABELED_REGION_COUNT
        ],
        "stations": [
            (name, *position)
            for name, position in zip(
                info.get("station_names", ()), _list_positions(info, "station"), strict=True
            )
            if orbits
        ],
        "groups": groups,
        "contacts": contacts,
        "outages": _list_outages(run, end_s),
        "terms": [
            (entry.start_s, entry.end_s, entry.nodes, causes.get(entry.start_s, "restart"))
            for entry in entries
            if entry.kind == "term"
        ],
        "commit_times_s": sorted(run.read_commit_times_s().values()),
    }
    encoded = base64.b64encode(zlib.compress(msgspec.json.encode(data), 3)).decode("ascii")
    return TimeMap("time_map", "The fleet over time", caption, encoded)


def _list_outages(run: Run, end_s: float) -> list[tuple[float, float, list[int], list[int]]]:
    """Return the start and end of each fault that silences nodes, with its satellites and relays."""
    table = run.node_table
    return [
        (
            to_seconds(row.time_us),
            min(to_seconds(row.end_us), end_s + 1),
            list(filter(table.is_satellite, row.nodes)),
            [table.get_relay_index(node) for node in row.nodes if table.is_relay(node)],
        )
        for row in run.read_events()
        if isinstance(row, FaultFired) and is_disconnecting(row)
    ]


def _list_positions(info: dict[str, Any], tier: str) -> list[list[float]]:
    """Return each node's longitude and latitude."""
    longitudes_deg = wrap_longitude(np.array(info.get(f"{tier}_longitudes_deg", ()), float))
    latitudes_deg = np.array(info.get(f"{tier}_latitudes_deg", ()), float)
    return list(np.stack([longitudes_deg, latitudes_deg], axis=1).round(3).tolist())


def _describe_orbits(orbits: Orbits, end_s: float) -> dict[str, Any]:
    """A knot has the eccentricity, the inclination, and the angles whose rates are given.

    Those are the node's longitude, the argument of perigee and the mean anomaly.
    """
    interval_count = max(
        min(
            math.ceil(end_s / MIN_KNOT_INTERVAL_S), MAX_ELEMENT_SET_COUNT // orbits.satellite_count
        ),
        1,
    )
    times_s = np.linspace(0, end_s, interval_count + 1).tolist()
    day, fraction = compute_julian_date(orbits.start_utc)
    elements, rates_rad_s = [], []
    for element in orbits.elements:
        satellite, knots = element.create_propagator(), []
        for time_s in times_s:
            error = satellite.sgp4(day, fraction + time_s / DAY_S)[0]
            node = satellite.Om - gstime(day + fraction) - EARTH_ROTATION_RAD_S * time_s
            values = satellite.em, satellite.im, node % math.tau, satellite.om, satellite.mm
            knots.append(None if error else [round(value, 4) for value in values])
        elements.append(knots)
        node_rate_rad_s = satellite.nodedot / 60 - EARTH_ROTATION_RAD_S
        rates_rad_s.append((node_rate_rad_s, satellite.argpdot / 60, satellite.mdot / 60))
    return {"interval_s": end_s / interval_count, "elements": elements, "rates_rad_s": rates_rad_s}


def _list_contacts(
    run: Run, entries: Sequence[TimelineEntry], end_s: float
) -> tuple[dict[str, Any], list[list[int]], str]:
    """Return the contacts of satellites with groups of relays, the groups, and a note for the caption."""
    path, table = run.path / CONTACTS_FILE, run.node_table
    if not path.exists():
        return (
            _encode_contacts(np.zeros((4, 0), np.int64), -1),
            [],
            "Contacts appear once the job has ended.",
        )
    if path.stat().st_size <= MAX_CONTACT_FILE_BYTE_COUNT:
        rows = ContactTable(path, table).select_all()
        is_uplink = table.is_relay(rows.source) & table.is_satellite(rows.destination)
        if np.count_nonzero(is_uplink) <= MAX_CONTACT_COUNT:
            columns = (
                rows.start_us // 1000,
                rows.end_us // 1000,
                rows.destination,
                table.get_relay_index(rows.source),
            )
            groups = [[relay] for relay in range(table.relay_count)]
            return _encode_contacts(np.stack(columns)[:, is_uplink], end_s), groups, ""
    regions = {name: index for index, name in enumerate(run.info["region_names"])}
    passes = [entry for entry in entries if entry.kind == "pass"]
    note = (
        "There are too many contacts for one page, so a region's relays are all in view if one is."
    )
    if len(passes) > MAX_CONTACT_COUNT:
        end_s = passes[MAX_CONTACT_COUNT].start_s
        note += f" Contacts are shown for the first {end_s / 3600:,.1f} h."
    numbers = [
        (
            round(entry.start_s * 1000),
            round(entry.end_s * 1000),
            table.parse_name(entry.nodes),
            regions[entry.region],
        )
        for entry in passes[:MAX_CONTACT_COUNT]
    ]
    relay_regions = np.array(run.info["relay_regions"])
    groups = [np.flatnonzero(relay_regions == index).tolist() for index in regions.values()]
    return _encode_contacts(np.array(numbers, np.int64).reshape(-1, 4).T, end_s), groups, note


def _encode_contacts(columns: np.ndarray, end_s: float) -> dict[str, Any]:
    """`columns` are the starts and ends in milliseconds, the satellites and the groups."""
    starts_ms, ends_ms, satellites, groups = columns[:, np.argsort(columns[0], kind="stable")]
    return {
        "start_steps_ms": np.diff(starts_ms, prepend=0).tolist(),
        "durations_ms": (ends_ms - starts_ms).tolist(),
        "satellites": satellites.tolist(),
        "groups": groups.tolist(),
        "end_s": end_s,  # until which they are complete
    }
