"""Assigns each sensor its type, from the types' fractions and from `sensors.path`."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.fleet.columns import check_column
from orbitsplit.scenario.keys import format_suggestion
from orbitsplit.scenario.sections.sensors import SensorTraits
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.parser import Table

TypeIndices = NDArray[np.int8]  # by sensor, into `SensorTraits.list_types`
_NO_TYPE = -1
_QUOTA_DECIMAL_COUNT = 6  # so that the rounding error of a product breaks no tie


def assign_types(
    settings: SensorTraits, relay_sensor_counts: NDArray[np.int64], table: Table | None
) -> TypeIndices:
    """Each relay's sensors have the types in order. The `table` of `sensors.path` overrides that."""
    types, count = settings.list_types(), int(relay_sensor_counts.sum())
    fractions = [item.fraction for item in types if item.fraction is not None]
    indices = np.full(count, 0 if len(types) == 1 else _NO_TYPE, np.int8)
    if fractions:
        sizes, size_indices = np.unique(relay_sensor_counts, return_inverse=True)
        counts = np.array([apportion_sensors(size, fractions) for size in sizes.tolist()])
        order = np.tile(np.arange(len(types), dtype=np.int8), len(relay_sensor_counts))
        indices = np.repeat(order, counts[size_indices].ravel())
    if table is not None and "type" in table:
        own = _parse_type_column(table, [item.name for item in types])
        is_set = own != _NO_TYPE
        if fractions and is_set.sum() == count:
            raise InputError(
                f"sensors.types[0].fraction = {fractions[0]:g} has no effect, because the column "
                f"type of {settings.path} gives every sensor its type; remove the fractions"
            )
        indices[table["sensor"][is_set]] = own[is_set]
    if len(untyped := np.flatnonzero(indices == _NO_TYPE)):
        raise InputError(
            f"{settings.path}: {len(untyped):,} of {count:,} sensors have no value in the column "
            f"type, first sensor-{untyped[0]}; add those, or give each of sensors.types a fraction"
        )
    return indices


def apportion_sensors(sensor_count: int, fractions: Sequence[float]) -> list[int]:
    """Return each type's count by the largest remainder method. A tie goes to the earlier type."""
    quotas = [sensor_count * item / math.fsum(fractions) for item in fractions]
    counts = [math.floor(quota) for quota in quotas]
    order = sorted(
        range(len(quotas)), key=lambda i: round(counts[i] - quotas[i], _QUOTA_DECIMAL_COUNT)
    )
    for index in order[: sensor_count - sum(counts)]:
        counts[index] += 1
    return counts


def _parse_type_column(table: Table, names: list[str]) -> TypeIndices:
    """Return each row's type, or _NO_TYPE for a blank cell."""
    known = {normalize_name(name.strip()): index for index, name in enumerate(names)}
    labels, label_indices = np.unique(table["type"], return_inverse=True)
    label_types = [known.get(normalize_name(label), _NO_TYPE) for label in labels.tolist()]
    own: TypeIndices = np.array(label_types, np.int8)[label_indices]
    is_valid = (own != _NO_TYPE) | (table["type"] == "")
    hint = format_suggestion(str(table["type"][is_valid.argmin()]), names)
    check_column(table, "type", is_valid, f"is not a name in sensors.types; {hint}")
    return own
