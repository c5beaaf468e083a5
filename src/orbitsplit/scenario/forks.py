"""What each fork of a job changed, as its results report it."""

import itertools
from collections.abc import Mapping
from typing import Any

from orbitsplit.scenario.keys import format_key, walk_values

FORKED_TABLES = ("training", "strategy", "faults", "round", "admission")
# A fork keeps this value, and records it where its default would follow a changed learning rate.
_INHERITED_KEY = ("training", "fixed_point_bits")


def list_forks(settings: Mapping[str, Any]) -> list[dict[str, Any]]:
    """Return each fork's `version` and `changes`, given a resolved scenario's table.

    `changes` maps a dotted key to its values `before` and `after`. An absent value is None.
    """
    phases = [*settings.get("before_fork", []), settings]
    forks = []
    for earlier, later in itertools.pairwise(phases):
        before, after = (
            dict(
                walk_values(
                    {name: phase.get(name, settings.get(name, [])) for name in FORKED_TABLES}
                )
            )
            for phase in (earlier, later)
        )
        changes = {
            format_key(key): {"before": before.get(key), "after": after.get(key)}
            for key in before | after
            if before.get(key) != after.get(key) and key != _INHERITED_KEY
        }
        forks.append({"version": earlier["version"], "changes": changes})
    return forks
