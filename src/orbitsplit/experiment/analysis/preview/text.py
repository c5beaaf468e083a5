"""The plain text of `orbitsplit plan`."""

import itertools
import textwrap
from collections.abc import Callable
from typing import Any

from orbitsplit.experiment.analysis.preview.seasons import describe_seasons
from orbitsplit.experiment.job.privacy_budget import describe_budget
from orbitsplit.scenario.keys import format_value
from orbitsplit.units import format_bytes

LINE_WIDTH = 100
LABEL_WIDTH = 20
MAX_LISTED_REGION_COUNT = 20
SIMULATION_TITLES = (
    "Versions a day",
    "Longest commit gap",
    "Merges a relay-day",
    "Staleness",
    "Refused",
    "Peak buffer",
)
MAX_LISTED_RANGE_COUNT = 8

_Lines = list[tuple[str, str]]


def format_preview(preview: dict[str, Any]) -> str:
    """Return the result of `preview_scenario` as text without markup."""
    sections = {
        f"Contacts in the first {format_duration(preview['horizon_s'])}": _list_contacts(preview),
        "Coverage by region": _list_named(preview["regions"], _describe_coverage),
        **(_describe_ground(preview["ground"]) if "ground" in preview else {}),
        "Data": [*_list_skew(preview["skew"]), *describe_seasons(preview)],
        "Model, at the deepest cut and with the fleet's mean bytes"
        if "sensor_types" in preview
        else "Model": _list_model(preview["model"], preview["bytes"]),
        "Sensor types": [
            (name, _describe_sensor_type(item))
            for name, item in preview.get("sensor_types", {}).items()
        ],
        "Rounds": _list_rounds(preview),
        "Privacy": [("Budget", describe_budget(preview["privacy"]))]
        if "privacy" in preview
        else [],
        **(_describe_simulation(preview["simulation"]) if "simulation" in preview else {}),
        "Estimated costs": _list_costs(preview["costs"]),
    }
    lines = [
        f"{preview['sensor_count']:,} sensors, {preview['relay_count']:,} relays, "
        f"{preview['satellite_count']:,} satellites"
    ]
    for title, entries in sections.items():
        lines += ["", title] if entries else []
        lines += [_wrap_text(text, f"  {label:{LABEL_WIDTH}} ") for label, text in entries]
    lines += ["", "Valid cuts, for one sensor", *_format_cuts(preview["cuts"])]
    promise = preview["three_window_promise"]
    verdict = "feasible" if promise["feasible"] else "NOT feasible"
    condition = "each relay's wait is bounded by its carriers' routes"
    if promise["eligible_fraction"] is not None:
        condition = f"{promise['eligible_fraction']:.0%} of the intervals are eligible"
    lines += [
        "",
        f"The three-window promise (P4) is {verdict}: 3W = {format_duration(promise['limit_s'])}, "
        f"and {condition}.",
    ]
    lines += [_wrap_text(reason, "  - ") for reason in promise["reasons"]]
    lines += [_wrap_text(warning, "Warning: ") for warning in preview["warnings"]]
    return "\n".join(lines)


def format_duration(duration_s: float | None) -> str:
    if duration_s is None:
        return "beyond the horizon"
    if duration_s < 120:
        return f"{duration_s:.3g} s"
    return f"{duration_s / 60:.1f} min" if duration_s < 7200 else f"{duration_s / 3600:,.1f} h"


def _list_contacts(preview: dict[str, Any]) -> _Lines:
    passes, crosslinks = preview["passes"], preview["crosslinks"]
    pass_text = crosslink_text = "none"
    if passes["count"]:
        pass_text = (
            f"{passes['count']:,}, lasting {format_duration(passes['min_s'])} to "
            f"{format_duration(passes['max_s'])}"
        )
    if crosslinks["contact_count"]:
        crosslink_text = (
            f"connect all satellites {crosslinks['connected_fraction']:.0%} of the time"
        )
        if "ground" not in preview:
            crosslink_text += f"; at most {crosslinks['hop_diameter']} hops at time 0"
    return [
        ("Passes", pass_text),
        ("Pass window W", format_duration(preview["pass_window_s"])),
        ("Crosslinks", crosslink_text),
        *_list_cut_off_relays(crosslinks["cut_off"]),
    ]


def _list_cut_off_relays(cut_off: dict[str, Any]) -> _Lines:
    longest = format_duration(cut_off["longest_s"])
    return [
        (label, f"{_format_count(len(relays), 'relay')} {text}: {_format_relays(relays)}")
        for label, relays, text in (
            ("Cut off", cut_off["relays"], f"without a path to the replicas for up to {longest}"),
            ("Never connected", cut_off["never_connected_relays"], "without one in any pass"),
        )
        if relays
    ]


def _list_named(entries: list[dict[str, Any]], describe: Callable[[dict[str, Any]], str]) -> _Lines:
    lines = [
        # A control character in a name must not reach the terminal.
        (entry["name"] if entry["name"].isprintable() else repr(entry["name"]), describe(entry))
        for entry in entries[:MAX_LISTED_REGION_COUNT]
    ]
    if len(entries) > len(lines):
        lines.append(("...", f"{len(entries) - len(lines):,} more in --json"))
    return lines


def _describe_coverage(region: dict[str, Any]) -> str:
    return (
        f"{_format_count(region['relay_count'], 'relay')}, "
        f"covered {region['covered_fraction']:.0%}, "
        f"longest gap {format_duration(region['longest_gap_s'])}, "
        f"longest wait {format_duration(region['longest_wait_s'])}"
    )


def _describe_ground(ground: dict[str, Any]) -> dict[str, _Lines]:
    stations = _list_named(
        ground["stations"],
        lambda item: f"{item['pass_count']:,} passes, {format_duration(item['contact_s'])} in all",
    )
    if stations and (count := ground["satellites_without_station"]):
        stations.append(("Without a pass", _format_count(count, "satellite")))
    return {
        "Split constellation, whose satellites store and forward": _list_core(ground["split_core"]),
        "Ground stations": stations,
        "Cycles by region, from a version to its contribution's arrival": _list_named(
            ground["regions"], _describe_cycles
        ),
    }


def list_simulation_cells(simulation: dict[str, Any]) -> list[str]:
    """Return the values of SIMULATION_TITLES."""
    merges, staleness = simulation["merges_per_relay_day"], simulation["staleness"]
    peak_count = simulation["peak_buffer_byte_count"]
    return [
        f"{simulation['versions_per_day']:,.1f}",
        format_duration(simulation["longest_commit_gap_s"]),
        f"mean {merges['mean']:,.1f}, minimum {merges['min']:,.1f}",
        f"median {staleness['median']}, at most {staleness['max']}" if staleness else "-",
        f"{simulation['refused_count']:,} ({simulation['refused_fraction']:.1%})",
        "-" if peak_count is None else format_bytes(peak_count),
    ]


def _describe_simulation(simulation: dict[str, Any]) -> dict[str, _Lines]:
    lines = list(zip(SIMULATION_TITLES, list_simulation_cells(simulation), strict=True))
    if failure := simulation["failure"]:
        lines.append(("Ended early", failure))
    regions = sorted(simulation["regions"], key=lambda item: item["merges_per_relay_day"]["mean"])
    return {
        f"The protocol without training, for {format_duration(simulation['simulated_s'])}": lines,
        "Simulated merges a relay-day by region, fewest first": _list_named(
            regions, _describe_merges
        ),
    }


def _describe_merges(region: dict[str, Any]) -> str:
    merges, staleness = region["merges_per_relay_day"], region["staleness"]
    text = f"mean {merges['mean']:,.1f}, minimum {merges['min']:,.1f}"
    if staleness:
        text += f"; staleness {staleness['median']}, at most {staleness['max']}"
    return text + (f"; {region['refused_fraction']:.1%} refused" if region["refused_count"] else "")


def _list_core(core: dict[str, Any] | None) -> _Lines:
    if core is None:
        return []
    changes = _format_count(core["group_change_count"], "change")
    return [
        ("Replicas", f"first near {', '.join(core['first_group'])}; {changes} of that group"),
        ("Quorum", f"connected {core['quorum_fraction']:.0%} of the time"),
    ]


def _describe_cycles(region: dict[str, Any]) -> str:
    if region["max_staleness"] is None:
        return "none within a day"
    refused = f", {region['refused_fraction']:.0%} refused" if region["refused_fraction"] else ""
    version = region["first_merge_version"]
    first = (
        f"; first in version {version}, after {format_duration(region['first_merge_s'])}"
        if version
        else ""
    )
    return (
        f"median {format_duration(region['median_cycle_s'])}, longest "
        f"{format_duration(region['longest_cycle_s'])}; staleness {region['median_staleness']}, at "
        f"most {region['max_staleness']}; {region['merges_per_relay_day']:.0f} merges a day{refused}{first}"
    )


def _list_skew(skew: dict[str, Any]) -> _Lines:
    def format_counts(key: str) -> str:
        return "{min:,} to {max:,}, median {median:,g}".format_map(skew[key])

    return [
        (
            "Clips",
            f"{skew['held_clip_count']:,} held, {skew['distinct_clip_count']:,} distinct, "
            f"of {skew['train_clip_count']:,} in the training set",
        ),
        *_list_labelled_clips(skew),
        ("Clips per sensor", format_counts("clips_per_sensor")),
        ("Species per sensor", format_counts("species_per_sensor")),
        ("Species per relay", format_counts("species_per_relay")),
        (
            "Skew",
            f"sensors {skew['sensor_distance']:.2f}, relays {skew['relay_distance']:.2f} "
            "(total variation distance; 0 is IID)",
        ),
    ]


def _list_labelled_clips(skew: dict[str, Any]) -> _Lines:
    if "labelled_clip_count" not in skew:
        return []
    held_count = skew["held_labelled_clip_count"]
    text = f"{held_count:,} held, and {skew['labelled_clip_count']:,} in the training set"
    if held_count == skew["held_clip_count"]:
        text += f"; {skew['empty_sensor_count']:,} sensors have none, and do not train"
    return [("Labelled clips", text)]


def _list_model(model: dict[str, Any], byte_counts: dict[str, int]) -> _Lines:
    sizes = {key: format_bytes(count) for key, count in byte_counts.items()}
    input_shape, cut_shape = (
        " x ".join(map(str, model[key])) for key in ("input_shape", "activation_shape")
    )
    cut = model["cut"]
    cut = (
        format_value(cut)
        if isinstance(cut, str) or not model["child_count"]
        else f"{cut} of {model['child_count']}"
    )
    return [
        (
            "Shapes",
            f"input {input_shape}; {cut_shape} at cut {cut}; {model['class_count']} classes",
        ),
        ("Parameters", f"{model['parameter_count']:,}; {model['front_value_count']:,} on a sensor"),
        (
            "MFLOP per clip",
            f"{model['front_flops_per_clip'] / 1e6:,.2f} on the sensor, "
            f"{model['back_flops_per_clip'] / 1e6:,.2f} on the relay; kernel: {model['kernel']}",
        ),
        (
            "Compute per step",
            f"{_format_step_times(model)}, {format_duration(model['relay_step_s'])} on the relay",
        ),
        *(
            [
                (
                    "Local tensors",
                    f"{len(names):,}, of {format_bytes(model['local_byte_count'])} at each relay",
                )
            ]
            if (names := model.get("local_names"))
            else []
        ),
        ("Server optimiser", model["server_optimizer"]),
        ("BatchNorm", model["batch_norm_policy"]),
        ("Bytes per step", "{step_uplink} up, {step_downlink} down".format_map(sizes)),
        ("Bytes per relay", "{contribution} up, {version} down".format_map(sizes)),
        (
            "Bytes per version",
            "{sensor_tier_per_version} on sensor links, {relay_uplink_per_version} up to "
            "satellites, {relay_downlink_per_version} down".format_map(sizes),
        ),
    ]


def _format_step_times(model: dict[str, Any]) -> str:
    median, low, high = (
        format_duration(model[f"{prefix}sensor_step_s"]) for prefix in ("", "min_", "max_")
    )
    return (
        f"{median} on the sensor"
        if low == high
        else f"{median} on the median sensor ({low} to {high})"
    )


def _describe_sensor_type(item: dict[str, Any]) -> str:
    text = f"{_format_count(item['sensor_count'], 'sensor')} at cut {format_value(item['cut'])}"
    if not item["sensor_count"]:
        return text
    return (
        f"{text}; a step computes for {format_duration(item['step_s'])} and sends "
        f"{format_bytes(item['step_uplink_bytes'])} at {item['kbit_s']:,.6g} kbit/s; a round takes "
        f"{format_duration(item['training_s'])}, {format_bytes(item['round_bytes'])} and "
        f"{item['round_j']:.3g} J"
    )


def _format_cuts(cuts: list[dict[str, Any]]) -> list[str]:
    """Of consecutive cuts with the same costs, as a block and its last layer, show the last."""
    rows = [["model.cut", "Activations", "Memory", "MFLOP per clip", "Radio per round"]]
    for _, group in itertools.groupby(cuts, lambda cut: cut | {"cut": None}):
        *_, cut = group
        rows.append(
            [
                format_value(cut["cut"]),
                " x ".join(map(str, cut["activation_shape"])),
                format_bytes(cut["sensor_memory_bytes"]),
                f"{cut['front_flops_per_clip'] / 1e6:,.2f}",
                format_bytes(cut["round_bytes"]),
            ]
        )
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return [
        "  ".join(["", name.ljust(widths[0]), *map(str.rjust, values, widths[1:])])
        for name, *values in rows
    ]


def _list_rounds(preview: dict[str, Any]) -> _Lines:
    waits = preview["waits"]
    wait_text = f"{waits['slowest_relay']}: {format_duration(waits['longest_wait_s'])}"
    if waits["longest_wait_versions"] is not None:
        wait_text += f", or {_format_count(waits['longest_wait_versions'], 'version')}"
    round_text = format_duration(preview["round_s"])
    if preview["commit_rule"] != "timer":
        shortest = format_duration(preview["shortest_round_s"])
        round_text = f"{shortest} to {round_text}, by the commit rule {preview['commit_rule']}"
    late_relays = waits["relays_over_staleness_limit"]
    late_text = (
        f"{_format_count(len(late_relays), 'relay')} can wait longer: {_format_relays(late_relays)}"
    )
    lines = [
        ("Round", f"{round_text}; a relay trains for {format_duration(preview['training_s'])}"),
        ("Duration", _format_timeline(preview["costs"])),
    ]
    if "ground" in preview:
        return [
            *lines,
            ("Staleness limit", _format_count(waits["max_staleness_versions"], "version")),
        ]
    return [
        *lines,
        ("Longest wait", wait_text),
        ("Wait bound (F2)", _format_wait_bound(preview["wait_bound"])),
        (
            "Staleness limit",
            f"{_format_count(waits['max_staleness_versions'], 'version')}; "
            + (late_text if late_relays else "no relay waits longer"),
        ),
    ]


def _format_timeline(costs: dict[str, Any]) -> str:
    text = (
        f"{_format_count(costs['version_count'], 'version')} in about "
        f"{format_duration(costs['simulated_time_s'])} of simulated time"
    )
    if sleep_s := costs["longest_sleep_s"]:
        text += f"; none commits while all sensors sleep, for up to {format_duration(sleep_s)}"
    return text


def _format_wait_bound(bound: dict[str, Any] | None) -> str:
    if bound is None:
        return "not forecast under this admission policy, which can violate it"
    text = (
        f"{bound['turn_count']} turns, then {bound['attempt_count']} attempts of a cycle and at least "
        f"{_format_count(bound['versions_per_attempt'], 'version')}"
    )
    if bound["longest_s"] is not None:
        text += f": {format_duration(bound['longest_s'])}"
    if relays := bound["relays_beyond_horizon"]:
        text += f"; beyond the horizon for {_format_relays(relays)}"
    return text


def _list_costs(costs: dict[str, Any]) -> _Lines:
    return [
        (
            "Memory",
            f"{format_bytes(costs['memory_byte_count'])} with {costs['process_count']} processes",
        ),
        (
            "Disk",
            f"{format_bytes(costs['disk_byte_count'])} for {costs['version_count']} versions; "
            f"{format_bytes(costs['peak_disk_byte_count'])} while the job runs",
        ),
        (
            "Wall time",
            f"{format_duration(costs['wall_time_s'])} for {costs['version_count']} versions on "
            f"{_format_count(costs['core_count'], 'core')} "
            f"({format_duration(costs['wall_time_per_version_s'])} each)",
        ),
    ]


def _format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}" + ("" if count == 1 else "s")


def _format_relays(names: list[str]) -> str:
    """Return ascending relay names as ranges, such as `relay-0 to relay-59, relay-72`."""
    ranges = []
    for _, group in itertools.groupby(
        enumerate(names), lambda pair: int(pair[1].removeprefix("relay-")) - pair[0]
    ):
        first, *others = (name for _, name in group)
        ranges.append(f"{first} to {others[-1]}" if others else first)
    suffix = ", ..." if len(ranges) > MAX_LISTED_RANGE_COUNT else ""
    return ", ".join(ranges[:MAX_LISTED_RANGE_COUNT]) + suffix


def _wrap_text(text: str, prefix: str) -> str:
    return textwrap.fill(
        text,
        LINE_WIDTH,
        initial_indent=prefix,
        subsequent_indent=" " * len(prefix),
        break_long_words=False,
        break_on_hyphens=False,
    )
