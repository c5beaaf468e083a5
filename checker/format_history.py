"""Tells which part of a run an earlier release computed, from `run.json`."""

import math


def get_initial_format(run):
    return run.info.get("initial_format_version", run.info["format_version"])


def list_periods(run):
    """Return the format, the first version and the start in seconds of each release's part."""
    migrations = [*run.info.get("earlier_migrations", ()), run.info.get("migration")]
    return [(get_initial_format(run), 0, 0.0)] + [
        (entry.get("format_version", 5), entry["first_version"], entry["time_us"] / 1e6)
        for entry in migrations
        if entry
    ]


def get_formula_format(run, version):
    """Return the format of the release whose merge and server step computed `version`."""
    return max(number for number, first, _ in list_periods(run) if first <= max(version, 0))


def get_merge_facts(run, version):
    """Return `run.json` as it was for `version`, with the `merge_revision` of its formulas."""
    if get_formula_format(run, version) >= 5:
        frozen_names = run.info.get("frozen_names", ())  # with the buffers of `model.local`
        merged = {
            key: [name for name in run.info.get(key, ()) if name not in frozen_names]
            for key in ("buffer_names", "fine_buffer_names")
        }
        return run.info | merged | {"merge_revision": 3}
    revision = run.scenario["strategy"].get("revision", 1)
    return run.info | run.info.get("earlier_release", {"merge_revision": revision})


def get_start_s(run, format_version):
    """Return the simulated time from which the logs have `format_version` or a later one."""
    starts_s = (start_s for number, _, start_s in list_periods(run) if number >= format_version)
    return next(starts_s, math.inf)
