"""Arithmetic on spans of time, each a tuple that begins with `start_s` and `end_s`."""

import math
from itertools import groupby, pairwise
from operator import itemgetter


def apply_faults(spans, faults, crosslink_kbit_s=math.inf):
    """Return the parts of the (start_s, end_s, kbit_s, satellite) `spans` that `faults` leave open.

    A slowed gateway passes its bytes on over a slowed crosslink of `crosslink_kbit_s`.
    """
    for first_s, last_s, factor in faults:
        spans = [
            (*part, satellite)
            for start_s, end_s, kbit_s, satellite in spans
            for part in (
                (start_s, min(end_s, first_s), kbit_s),
                (max(start_s, first_s), min(end_s, last_s), min(kbit_s, crosslink_kbit_s) * factor),
                (max(start_s, last_s), end_s, kbit_s),
            )
            if part[0] < part[1] and part[2]
        ]
    return spans


def group_adjacent(spans, cuts_s=()):
    """Return the runs of one link's sorted `spans` that follow without a gap or one of `cuts_s`."""
    runs = []
    for span in spans:
        if runs and runs[-1][-1][1] >= span[0] and span[0] not in cuts_s:
            runs[-1].append(span)
        else:
            runs.append([span])
    return runs


def join_adjacent(spans):
    """Return each run of `spans` as one span, with its lowest rate."""
    return [
        [run[0][0], max(span[1] for span in run), min(span[2] for span in run)]
        for run in group_adjacent(spans)
    ]


def join_rate_bands(spans):
    """Like `join_adjacent`, within the bands that descend from a run's highest rate by fourths."""
    joined = []
    for run in group_adjacent(spans):
        highest = max(span[2] for span in run)
        for _, band in groupby(run, lambda span, top=highest: math.log2(top / span[2]) // 2):
            joined += join_adjacent(band)
    return joined


def trim_passes(spans, margin_s, cuts_s):
    """Return a relay's sorted `spans` less `margin_s` at both ends of each satellite's runs."""
    trimmed = []
    for _, own in groupby(sorted(spans, key=itemgetter(3, 0)), itemgetter(3)):
        for run in group_adjacent(own, cuts_s):
            first_s, last_s = run[0][0] + margin_s, run[-1][1] - margin_s
            trimmed += [(max(a, first_s), min(b, last_s), *rest) for a, b, *rest in run]
    return sorted(span for span in trimmed if span[0] < span[1])


def select_spans(spans, select):
    """Return disjoint parts of `spans`. Of parallel ones, `select` takes one by its third field."""
    pending, open_spans, parts = sorted(spans, reverse=True), [], []
    for start_s, end_s in pairwise(sorted({edge_s for span in spans for edge_s in span[:2]})):
        while pending and pending[-1][0] <= start_s:
            open_spans.append(pending.pop())
        if open_spans := [span for span in open_spans if start_s < span[1]]:
            parts.append((start_s, end_s, *select(open_spans, key=itemgetter(2))[2:]))
    return parts


def send_bytes(spans, time_s, byte_count, idle_s):
    """Return when `byte_count` bytes have crossed the sorted `spans`, and the parts that they used.

    The spans are used one at a time, and their first `idle_s` carry nothing.
    """
    used = []
    for start_s, end_s, kbit_s, satellite in spans:
        time_s = max(time_s, start_s)
        if time_s < end_s:
            time_s, idle_s = min(time_s + idle_s, end_s), max(idle_s - (end_s - time_s), 0)
            finish_s = time_s + byte_count / (kbit_s * 125)
            used.append((time_s, min(finish_s, end_s), kbit_s, satellite))
            if finish_s <= end_s:
                return finish_s, used
            byte_count, time_s = byte_count - (end_s - time_s) * kbit_s * 125, end_s
    return math.inf, used


def count_bytes(spans, start_s, end_s):
    return sum(
        125 * kbit_s * max(min(last_s, end_s) - max(first_s, start_s), 0)
        for first_s, last_s, kbit_s, _ in spans
    )


def advance_clock(exemptions, time_s, duration_s):
    """Return when a clock that stops during the sorted `exemptions` has run for `duration_s`."""
    for first_s, last_s, _ in exemptions:
        if time_s < last_s and first_s <= time_s + duration_s:
            time_s, duration_s = last_s, duration_s - max(first_s - time_s, 0)
    return time_s + duration_s


def is_in_contact(spans, start_s, end_s):
    return any(span[0] <= end_s and start_s < span[1] for span in spans)


def list_two_way_spans(contacts, link):
    """Return the contacts of `link`. A relay's count only while the reverse direction is open too."""
    spans, reverse = contacts.get(link, []), contacts.get(link[::-1], [])
    is_symmetric = [span[:2] for span in spans] == [span[:2] for span in reverse]
    if is_symmetric or not any(node.startswith("relay") for node in link):
        return spans
    edges_s = [0, *(edge_s for span in sorted(reverse) for edge_s in span[:2]), math.inf]
    gaps = [(a, b, 0) for a, b in zip(edges_s[::2], edges_s[1::2], strict=True) if a < b]
    return [span[:3] for span in apply_faults([(*span, None) for span in spans], gaps)]
