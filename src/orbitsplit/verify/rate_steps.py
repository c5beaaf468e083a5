"""Passes that consist of adjacent rows, for the bounds that charge a margin for each contact."""

from collections.abc import Collection

import numpy as np

from orbitsplit.contacts.rows import Rows, mark_adjacent, order_contacts, select_rows
from orbitsplit.verify.links import Contacts

BAND_RATIO = 4  # of the highest and the lowest rate that `join_rate_bands` joins


def trim_passes(contacts: Rows, margin_us: int, cuts_us: Collection[int] = ()) -> Rows:
    """Return `contacts` less `margin_us` at both ends of each pass. One also ends at `cuts_us`."""
    if not len(contacts):
        return contacts
    rows = select_rows(contacts, order_contacts(contacts))
    is_joined = mark_adjacent(rows) & ~np.isin(rows["start_us"][1:], list(cuts_us))
    is_first = np.append(True, ~is_joined)
    passes = np.cumsum(is_first) - 1
    starts_us = rows["start_us"][is_first] + margin_us
    ends_us = rows["end_us"][np.roll(is_first, -1)] - margin_us
    rows["start_us"] = np.maximum(rows["start_us"], starts_us[passes])
    rows["end_us"] = np.minimum(rows["end_us"], ends_us[passes])
    return select_rows(rows, rows["start_us"] < rows["end_us"])


def join_rate_bands(contacts: Contacts) -> Contacts:
    """Join the adjacent rows of one band of rates into a contact with their lowest rate.

    A pass's bands descend from its highest rate by `BAND_RATIO`.
    """
    if not len(contacts.source):
        return contacts
    rows = contacts.select_rows(
        np.lexsort((contacts.start_us, contacts.destination, contacts.source))
    )
    is_first = np.ones(len(rows.source), bool)
    is_first[1:] = (np.diff(rows.source) != 0) | (np.diff(rows.destination) != 0)
    is_first[1:] |= rows.start_us[1:] != rows.end_us[:-1]
    highest = np.maximum.reduceat(rows.kbit_s, np.flatnonzero(is_first))[np.cumsum(is_first) - 1]
    bands = np.log2(highest / rows.kbit_s) // np.log2(BAND_RATIO)
    is_first[1:] |= np.diff(bands) != 0
    first = np.flatnonzero(is_first)
    joined = rows.select_rows(first)
    joined.end_us[:] = rows.end_us[np.roll(is_first, -1)]
    joined.kbit_s[:] = np.minimum.reduceat(rows.kbit_s, first)
    return joined
