"""Tells which part of a run an earlier release computed, from `run.json`."""

import math

CURRENT_FORMAT = 5


def get_initial_format(run):
    return run.info.get("initial_format_version", run.info["format_version"])


def get_formula_format(run, version):
    """Return the format of the release whose merge and server step computed `version`."""
    first_version = run.info.get("migration", {}).get("first_version", math.inf)
    return CURRENT_FORMAT if version >= first_version else get_initial_format(run)


def get_merge_facts(run, version):
    """Return `run.json` as it was for `version`, with the `merge_revision` of its formulas."""
    if get_formula_format(run, version) == CURRENT_FORMAT:
        frozen_names = run.info.get("frozen_names", ())  # with the buffers of `model.local`
        merged = {
            key: [name for name in run.info.get(key, ()) if name not in frozen_names]
            for key in ("buffer_names", "fine_buffer_names")
        }
        return run.info | merged | {"merge_revision": 3}
    revision = run.scenario["strategy"].get("revision", 1)
    return run.info | run.info.get("earlier_release", {"merge_revision": revision})


def get_current_start_s(run):
    """Return the simulated time from which the logs have the current format."""
    if get_initial_format(run) == CURRENT_FORMAT:
        return 0.0
    return run.info.get("migration", {}).get("time_us", math.inf) / 1e6
