"""Relays and ground tracks on a graticule, and each region's relays at a larger scale."""

from typing import Any

import msgspec
import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.colors import LinearSegmentedColormap, Normalize
from matplotlib.figure import SubFigure
from matplotlib.ticker import MaxNLocator

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.charts import (
    GRAY,
    Chart,
    create_figure,
    shorten_label,
)
from orbitsplit.experiment.analysis.report.legends import (
    add_legend,
    list_region_colors,
    list_region_entries,
)
from orbitsplit.fleet.geodesy import MEAN_RADIUS_KM, FloatArray, IntArray, wrap_longitude
from orbitsplit.orbits.constellation import Orbits, build_orbits
from orbitsplit.records.run import Run
from orbitsplit.scenario import SEED_KEYS, Scenario
from orbitsplit.units import DAY_S

MAX_TRACK_COUNT = 12
TRACK_POINT_COUNT = 200
MAX_LABELED_REGION_COUNT = 12
MAX_DETAIL_COUNT = 6
TRACK_COLOR = "#A9B8C9"
# No region has this hue.
INCLUSION_COLORS = LinearSegmentedColormap.from_list("inclusions", ["#CBB2F5", "#3F007D"])
EDGE_LONGITUDE_DEG = 150  # Beyond it, a centred label could leave the map.


def plot_map(run: Run, inclusion_counts: list[int]) -> Chart:
    if run.settings["fleet"].get("relay_site") == "satellite":
        return _plot_onboard_map(run)
    names = run.info["region_names"]
    regions = np.array(run.info["relay_regions"])
    latitudes = np.array(run.info["relay_latitudes_deg"])
    longitudes = wrap_longitude(np.array(run.info["relay_longitudes_deg"]))
    figure = create_figure(5.1)
    grid = figure.add_gridspec(2, 1, height_ratios=(3.6, 1.5))
    world_figure, detail_figure = figure.add_subfigure(grid[0]), figure.add_subfigure(grid[1])
    axes = world_figure.subplots()
    _draw_graticule(axes)
    rows = [
        _create_row(f"relay-{relay}", names[region], 0.0, latitudes[relay], longitudes[relay])
        | {"inclusion_count": inclusion_counts[relay]}
        for relay, region in enumerate(regions.tolist())
    ]
    caption = (
        "Relays are coloured by region. Equirectangular projection, with positions at time 0. "
    )
    entries: list[tuple[Artist, str]] = []
    caption += _draw_constellation(axes, run, entries, rows)
    region_colors = list_region_colors(len(names))
    colors = [region_colors[region] for region in regions.tolist()]
    axes.scatter(longitudes, latitudes, 14, colors, linewidths=0, zorder=3)
    entries += list_region_entries(names)
    for region, name in enumerate(names[:MAX_LABELED_REGION_COUNT]):
        if (members := np.flatnonzero(regions == region)).size:
            top = members[latitudes[members].argmax()]
            edge_alignment = "right" if longitudes[top] > 0 else "left"
            axes.annotate(
                shorten_label(name, 20),
                (longitudes[top], latitudes[top]),
                (0, 4),
                textcoords="offset points",
                ha="center" if abs(longitudes[top]) < EDGE_LONGITUDE_DEG else edge_alignment,
                va="bottom",
                fontsize=7,
                bbox={"facecolor": "white", "alpha": 0.8, "linewidth": 0, "pad": 0.8},
            ).set_in_layout(False)
    add_legend(figure, entries)
    _draw_details(detail_figure, names, regions, latitudes, longitudes, np.array(inclusion_counts))
    caption += f" Below: up to {MAX_DETAIL_COUNT} regions, in km east and north of their centres."
    return Chart("map", "Relays and ground tracks", caption, figure, rows)


def build_run_orbits(run: Run) -> Orbits:
    """Read the elements under the job's rules."""
    keys = [key for key in (*SEED_KEYS, "constellation", "runtime") if key in run.settings]
    scenario = msgspec.convert({key: run.settings[key] for key in keys}, Scenario)
    with scenario.runtime.use_reader_rules():
        return build_orbits(scenario.get_constellation())


def _plot_onboard_map(run: Run) -> Chart:
    figure = create_figure(3.6)
    axes = figure.subplots()
    _draw_graticule(axes)
    entries: list[tuple[Artist, str]] = []
    rows: list[dict[str, Any]] = []
    caption = "Each satellite carries a relay and its sensor. Equirectangular projection. "
    caption += _draw_constellation(axes, run, entries, rows)
    if entries:
        add_legend(figure, entries)
    return Chart("map", "Stations and ground tracks", caption, figure, rows)


def _draw_constellation(
    axes: Axes, run: Run, entries: list[tuple[Artist, str]], rows: list[dict[str, Any]]
) -> str:
    """Add the stations and the satellites to the legend `entries` and to `rows`. Return a caption."""
    if run.settings["constellation"]["kind"] == "contact_plan":
        return "A contact plan has no orbits, so there are no ground tracks."
    rows += _draw_stations(axes, run.info, entries)
    try:
        rows += _draw_satellites(axes, build_run_orbits(run), entries)
    except InputError as error:
        return f"There are no ground tracks: {error}"
    return f"Tracks are the first orbit of one satellite in each of up to {MAX_TRACK_COUNT} planes."


def _create_row(
    node: str, region: str, time_s: float, latitude_deg: float, longitude_deg: float
) -> dict[str, Any]:
    return {
        "node": node,
        "region": region,
        "time_s": round(float(time_s), 3),
        "latitude_deg": round(float(latitude_deg), 5),
        "longitude_deg": round(float(longitude_deg), 5),
    }


def _draw_graticule(axes: Axes) -> None:
    axes.set(xlim=(-180, 180), ylim=(-90, 90), aspect="equal", facecolor="#FAFBFD")
    for axis, ticks, negative, positive in (
        (axes.xaxis, range(-180, 181, 60), "W", "E"),
        (axes.yaxis, range(-90, 91, 30), "S", "N"),
    ):
        suffixes = [negative if tick < 0 else positive if tick > 0 else "" for tick in ticks]
        labels = [f"{abs(tick)}°{suffix}" for tick, suffix in zip(ticks, suffixes, strict=True)]
        axis.set_ticks(ticks, labels)
    axes.spines[:].set(visible=True, color=GRAY)
    axes.tick_params(length=0)
    axes.grid()


def _draw_stations(
    axes: Axes, info: dict[str, Any], entries: list[tuple[Artist, str]]
) -> list[dict[str, Any]]:
    """Draw the ground stations, if any, add them to the legend `entries`, and return rows."""
    if not (latitudes := info.get("station_latitudes_deg")):
        return []
    longitudes = wrap_longitude(np.array(info["station_longitudes_deg"]))
    markers = axes.scatter(longitudes, latitudes, 28, "black", marker="^", lw=0, zorder=4)
    entries.append((markers, "Ground stations"))
    return [
        _create_row(f"station-{index}", "", 0.0, *position)
        for index, position in enumerate(zip(latitudes, longitudes, strict=True))
    ]


def _draw_satellites(
    axes: Axes, orbits: Orbits, entries: list[tuple[Artist, str]]
) -> list[dict[str, Any]]:
    """Draw the satellites and some tracks, add them to the legend `entries`, and return rows."""
    period_s = DAY_S / np.median([element.revolutions_per_day for element in orbits.elements])
    times_s = np.linspace(0, period_s, TRACK_POINT_COUNT)
    latitudes, longitudes = orbits.compute_ground_tracks(times_s)
    _, plane_leaders = np.unique(orbits.plane_index, return_index=True)
    tracked = set(plane_leaders[:: -(-len(plane_leaders) // MAX_TRACK_COUNT)].tolist())
    for satellite in sorted(tracked):
        # NaN interrupts the line where the track crosses the antimeridian.
        jumps = np.flatnonzero(np.abs(np.diff(longitudes[satellite])) > 180) + 1
        track = [np.insert(values[satellite], jumps, np.nan) for values in (longitudes, latitudes)]
        (line,) = axes.plot(*track, color=TRACK_COLOR, linewidth=0.6)
    size = 5 if orbits.satellite_count <= 300 else 1
    markers = axes.scatter(
        longitudes[:, 0], latitudes[:, 0], size, GRAY, marker="D", lw=0, zorder=2
    )
    entries += [(line, "Ground tracks"), (markers, "Satellites")]
    return [
        _create_row(f"satellite-{satellite}", "", *point)
        for satellite in range(orbits.satellite_count)
        for point in zip(
            times_s if satellite in tracked else times_s[:1],
            latitudes[satellite],
            longitudes[satellite],
            strict=False,
        )
    ]


def _draw_details(
    figure: SubFigure,
    names: list[str],
    regions: IntArray,
    latitudes: FloatArray,
    longitudes: FloatArray,
    inclusion_counts: IntArray,
) -> None:
    shown_regions = np.unique(regions)[:MAX_DETAIL_COUNT].tolist()
    all_axes = figure.subplots(1, len(shown_regions), squeeze=False)[0]
    norm = Normalize(0, max(inclusion_counts.max(), 1))
    for axes, region in zip(all_axes, shown_regions, strict=True):
        is_member = regions == region
        north_deg = latitudes[is_member]
        east_deg = wrap_longitude(longitudes[is_member] - longitudes[is_member][0])
        east_deg = (east_deg - east_deg.mean()) * np.cos(np.radians(north_deg.mean()))
        points_km = np.radians([east_deg, north_deg - north_deg.mean()]) * MEAN_RADIUS_KM
        size = min(600 / is_member.sum(), 12)
        markers = axes.scatter(
            *points_km, size, inclusion_counts[is_member], cmap=INCLUSION_COLORS, norm=norm, lw=0
        )
        limit_km = max(1.15 * np.abs(points_km).max(), 1)
        axes.set(xlim=(-limit_km, limit_km), ylim=(-limit_km, limit_km), aspect="equal")
        axes.set_title(shorten_label(names[region], 14), fontsize=7.5, loc="center", pad=3)
        axes.locator_params(nbins=3)
        axes.tick_params(labelsize=6, length=2, pad=1)
    all_axes[0].set_ylabel("km", fontsize=7, labelpad=0)
    colorbar = figure.colorbar(
        markers, ax=all_axes, label="Inclusions", shrink=0.8, aspect=12, pad=0.02
    )
    colorbar.set_ticks(MaxNLocator(4, integer=True))
