"""Writers of contact plans. ION and HDTN number the nodes from 1: satellites, then relays."""

import itertools
import json
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.contacts.parsers import BYTES_PER_KBIT
from orbitsplit.contacts.rows import Rows
from orbitsplit.errors import InputError
from orbitsplit.records.node_table import NodeTable
from orbitsplit.units import SECOND_US

EXPORT_FORMATS = ("csv", "ion", "hdtn")
CSV_HEADER = "source,destination,start_s,end_s,kbit_s,delay_s\n"


def write_plan(
    path: Path, format_name: str, batches: Iterable[Rows], node_table: NodeTable
) -> None:
    """Write batches of contact rows. ION and HDTN keep the whole seconds within each contact."""
    if format_name not in EXPORT_FORMATS:
        raise InputError(f"format = {format_name!r} must be one of {', '.join(EXPORT_FORMATS)}")
    if format_name == "csv":
        texts: Iterable[str] = itertools.chain(
            [CSV_HEADER], (format_csv_rows(rows, node_table) for rows in batches)
        )
    else:
        texts = _format_ion(batches) if format_name == "ion" else _format_hdtn(batches)
    with path.open("w", encoding="utf-8", newline="") as stream:
        stream.writelines(texts)


def format_csv_rows(rows: Rows, node_table: NodeTable) -> str:
    formatters = (
        (node_table.format_name,) * 2 + (_format_seconds,) * 2 + (_format_number, _format_seconds)
    )
    columns = []
    for name, format_value in zip(rows.dtype.names or (), formatters, strict=True):
        # A column has few distinct values, so each is formatted once.
        values, indices = np.unique(rows[name], return_inverse=True)
        texts: NDArray[np.object_] = np.array([format_value(v) for v in values.tolist()], object)
        columns.append(texts[indices].tolist())
    return "\n".join(map(",".join, zip(*columns, strict=True))) + "\n" if len(rows) else ""


def _format_seconds(time_us: int) -> str:
    return f"{time_us // SECOND_US}.{time_us % SECOND_US:06d}".rstrip("0").removesuffix(".")


def _format_number(value: float) -> str:
    return np.format_float_positional(value, trim="-")


def _iterate_integer_contacts(
    batches: Iterable[Rows], units_per_kbit: int
) -> Iterator[tuple[int, int, int, int, int, int]]:
    for rows in batches:
        for source, destination, start_us, end_us, kbit_s, delay_us in rows.tolist():
            start_s, end_s = -(-start_us // SECOND_US), end_us // SECOND_US
            if start_s < end_s:
                rate = max(1, round(kbit_s * units_per_kbit))
                yield source + 1, destination + 1, start_s, end_s, rate, round(delay_us / SECOND_US)


def _format_ion(batches: Iterable[Rows]) -> Iterator[str]:
    # Each direction has its own range, because ION routes over no contact without one.
    for source, destination, start_s, end_s, rate, delay_s in _iterate_integer_contacts(
        batches, BYTES_PER_KBIT
    ):
        fields = f"+{start_s} +{end_s} {source} {destination}"
        yield f"a contact {fields} {rate}\na range {fields} {delay_s}\n"


def _format_hdtn(batches: Iterable[Rows]) -> Iterator[str]:
    keys = ("contact", "source", "dest", "startTime", "endTime", "rateBitsPerSec", "owlt")
    yield '{"contacts": ['
    for number, values in enumerate(_iterate_integer_contacts(batches, 1000)):
        entry = json.dumps(dict(zip(keys, (number, *values), strict=True)))
        yield f"{',' if number else ''}\n{entry}"
    yield "\n]}\n"
