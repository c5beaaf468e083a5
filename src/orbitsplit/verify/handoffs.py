"""F1: the round's state crosses a link to the successor before the aggregator sets.

A term that begins by handoff without a handoff transmission is always a violation. So is a handoff
that is repeated or starts no term, unless a fault hit a satellite involved. A late or
missing handoff is a violation unless `find_exemption` names a cause; then it is only counted.
A rotation, which replaces the handoff with `round.handoff = false`, is judged in the same way.
A term that begins over no region serves no relay, so it sets only at the end of a later pass.
"""

import bisect
from collections import Counter, defaultdict
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from orbitsplit.records import events
from orbitsplit.records.layout import EVENT_LOG
from orbitsplit.units import NEVER_US, to_seconds
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.intervals import Interval, merge_intervals, unite_intervals
from orbitsplit.verify.late_handoffs import (
    find_crash_us,
    find_exemption,
    has_fault_intervened,
    has_unreliable_crosslinks,
    is_disconnected,
    is_overdue,
)
from orbitsplit.verify.links import Contacts, concatenate_contacts
from orbitsplit.verify.messages import describe_earlier_contacts, format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

_PLANNED_CAUSES = ("handoff", "rotation")


def check_handoffs(records: RunRecords, check: Check) -> None:
    terms = records.get_rows(events.TermStarted)
    takeover_count = sum(term.cause == "takeover" for term in terms)
    if not terms and records.latest_version > 0:
        check.add_finding(
            "events.log records no term, although versions were committed",
            records.interruptions.has_gap(0, 0, EVENT_LOG),
        )
    if records.node_table.has_ground_core:
        check.applies = False
        check.notes.append(f"a server does not set; {takeover_count} takeovers")
        check.measures["takeover_count"] = takeover_count
        return
    _check_transmissions(records, check)
    failed_count = _check_offers(records, check)
    offers = records.get_rows(events.HandoffStarted)
    offer_times_us = np.array([offer.time_us for offer in offers], np.int64)
    margins_us: list[int] = []
    timely_counts: Counter[str] = Counter()  # by mechanism, which a fork can change
    exemption_counts: Counter[str] = Counter()
    unanchored_count = 0
    if start_us := records.facts.contacts_start_us:
        check.omissions.append(f"the terms {describe_earlier_contacts(start_us)}")
    if terms and records.has_unlogged_contact_faults(0):
        check.omissions.append(
            "the setting times before format 6, and the handoffs that a failed contact may have "
            "delayed then, because those logs lack the failed contacts"
        )
    for index, term in enumerate(terms):
        if term.time_us < start_us:
            continue
        next_term = terms[index + 1] if index + 1 < len(terms) else None
        end_us = next_term.time_us if next_term else records.end_us
        first, last = np.searchsorted(offer_times_us, [term.time_us, end_us + 1]).tolist()
        term_offers = [offer for offer in offers[first:last] if offer.satellite == term.satellite]
        held_until_us = _find_halt_us(records, term.time_us, end_us)
        # The row of the next term may have been lost, so the term is certain only until a gap.
        gap_us = records.interruptions.find_event_gap_us(term.time_us, end_us)
        certain_until_us = held_until_us if gap_us is None else min(held_until_us, gap_us)
        _check_pass_end(records, check, term, certain_until_us)
        # With carriers, relays reach an aggregator that is over no region, and P4 bounds that.
        if term.anchor_region < 0 and (
            records.node_table.has_carriers or not is_overdue(records, term, held_until_us)
        ):
            term = replace(term, pass_end_us=_find_setting_us(records, term))
            if end_us <= term.pass_end_us:
                unanchored_count += 1
                continue
        if next_term and next_term.cause in _PLANNED_CAUSES and end_us <= term.pass_end_us:
            margins_us.append(term.pass_end_us - end_us)
            timely_counts[next_term.cause] += 1
        elif end_us > term.pass_end_us and (term_offers or term.pass_end_us < records.stop_us):
            if exemption := find_exemption(records, term, term_offers, held_until_us):
                exemption_counts[exemption] += 1
            elif not _may_have_failed_crosslink(records, term, held_until_us):
                outcome = f"the next term began at {format_time(end_us)}" if next_term else None
                check.add_finding(
                    f"{_describe_setting(records, term)}; {outcome or 'no other term began'}",
                    find_exemption(records, term, term_offers, certain_until_us) is not None,
                )
    min_margin_s = to_seconds(min(margins_us)) if margins_us else None
    mechanism = "handoff" if records.scenario.round.handoff else "rotation"
    timely_counts.setdefault(mechanism, 0)
    note = " and ".join(f"{count} {name}s" for name, count in timely_counts.items()) + " in time"
    if margins_us:
        note += f" (least margin {min_margin_s:.1f} s)"
    check.notes.append(f"{note}, {takeover_count} takeovers")
    check.notes += [f"{count} late: {exemption}" for exemption, count in exemption_counts.items()]
    if unanchored_count:
        check.notes.append(
            f"{unanchored_count} terms began over no region, and ended before a setting"
        )
    if failed_count:
        check.notes.append(f"{failed_count} {mechanism}s started no term")
    check.applies = bool(offers or margins_us or exemption_counts)
    check.measures.update(
        failed_handoff_count=failed_count,
        **{f"timely_{name}_count": timely_counts[name] for name in ("handoff", *timely_counts)},
        min_margin_s=min_margin_s,
        takeover_count=takeover_count,
        late_handoff_counts=dict(exemption_counts),
    )


def _may_have_failed_crosslink(
    records: RunRecords, term: events.TermStarted, held_until_us: int
) -> bool:
    return (
        records.has_unlogged_contact_faults(term.time_us)
        and is_disconnected(records, term.pass_end_us, held_until_us)
        and not is_overdue(records, term, held_until_us)
    )


def _describe_setting(records: RunRecords, term: events.TermStarted) -> str:
    name, set_time = f"satellite-{term.satellite}", format_time(term.pass_end_us)
    if (crash_us := find_crash_us(records, term)) is None:
        return f"{name} set at {set_time} while it held the round"
    return (
        f"{name} crashed at {format_time(crash_us)} while it held the round, and no replica had "
        f"taken over when it set at {set_time}"
    )


def _has_handoff(records: RunRecords, time_us: int) -> bool:
    """Return `round.handoff` of the round that is open at `time_us`. A fork can change it."""
    scenario = records.scenario
    index = scenario.find_phase_index(records.find_latest_version(time_us))
    return scenario.list_phases()[index].round.handoff


def _check_offers(records: RunRecords, check: Check) -> int:
    """Require that each handoff starts its successor's term. Return how many did not."""
    offers, terms = records.get_rows(events.HandoffStarted), records.get_rows(events.TermStarted)
    window_us, failed_count = records.pass_window_us, 0
    for index, offer in enumerate(offers):
        term_index = bisect.bisect_right(terms, offer.time_us, key=attrgetter("time_us"))
        term = terms[term_index] if term_index < len(terms) else None
        repeat = offers[index + 1] if index + 1 < len(offers) else None
        if repeat and (term is None or repeat.time_us < term.time_us):
            end_us, outcome = repeat.time_us, "was repeated"
        elif term and (term.cause, term.satellite) == (offer.mechanism, offer.successor):
            continue
        elif term:
            end_us = term.time_us
            outcome = f"started no term: satellite-{term.satellite} began one by {term.cause}"
        elif records.end_us > max(offer.pass_end_us, offer.time_us + window_us):
            end_us, outcome = records.end_us, "had started no term"
        else:
            continue  # It was in progress when the job ended.
        failed_count += 1
        if not (
            has_fault_intervened(records, [offer], offer.time_us, end_us)
            or has_unreliable_crosslinks(records, offer.time_us, end_us)
            or records.has_unlogged_contact_faults(offer.time_us)
            or is_disconnected(records, offer.time_us, end_us)
        ):
            check.add_finding(
                f"without a fault, the handoff of {format_time(offer.time_us)} from "
                f"satellite-{offer.satellite} to satellite-{offer.successor} {outcome} "
                f"at {format_time(end_us)}",
                records.interruptions.has_gap(offer.time_us, end_us, EVENT_LOG),
            )
    return failed_count


def _check_transmissions(records: RunRecords, check: Check) -> None:
    """Require that a handoff transmission reached each successor between offer and term."""
    transmissions: defaultdict[int, list[Interval]] = defaultdict(list)  # by destination
    for row in records.iterate_rows(events.Transmission):
        transmissions[row.destination_node].append((row.time_us, row.end_us))
    offers = defaultdict(list)
    for offer in records.get_rows(events.HandoffStarted):
        offers[offer.successor].append(offer)
    terms = records.get_rows(events.TermStarted)
    for previous, term in zip([None, *terms], terms, strict=False):
        if term.cause not in _PLANNED_CAUSES or (
            not records.is_finished and term.time_us > records.end_us
        ):
            continue
        subject = (
            f"satellite-{term.satellite} took over by {term.cause} at {format_time(term.time_us)}"
        )
        if term.cause == "rotation" and _has_handoff(records, term.time_us):
            check.add_violation(f"{subject}, but round.handoff = true requires a handoff")
        earlier = [offer for offer in offers[term.satellite] if offer.time_us <= term.time_us]
        if not earlier:
            check.add_violation(f"{subject}, but no handoff to it had started")
            continue
        # A deposed aggregator may make an offer too, which its successor ignores.
        current = [offer for offer in earlier if previous and offer.satellite == previous.satellite]
        last = (current or earlier)[-1]
        offer_us = min(
            offer.time_us
            for offer in earlier
            if (offer.satellite, offer.pass_end_us) == (last.satellite, last.pass_end_us)
        )
        if not any(
            offer_us <= start_us and end_us <= term.time_us
            for start_us, end_us in transmissions[term.satellite]
        ):
            senders = list(records.node_table.routers)
            if records.contacts and records.facts.contacts_start_us <= offer_us:
                near = records.contacts.select_overlapping(offer_us, term.time_us)
                senders = near.source[near.destination == term.satellite].tolist()
            check.add_finding(
                f"{subject}, but no handoff transmission had reached it "
                f"since {format_time(offer_us)}",
                records.interruptions.has_gap(
                    offer_us, term.time_us, *records.list_link_logs(senders)
                ),
            )


def _find_halt_us(records: RunRecords, start_us: int, end_us: int) -> int:
    """Return `end_us`, or when the fleet stopped running if it was cold-started in the range."""
    cold_starts_us = records.faults.cold_starts_us
    index = bisect.bisect_right(cold_starts_us, start_us)
    if index == len(cold_starts_us) or cold_starts_us[index] > end_us:
        return end_us
    return max(start_us, records.find_halt_us(cold_starts_us[index]))


def _check_pass_end(
    records: RunRecords, check: Check, term: events.TermStarted, held_until_us: int
) -> None:
    """Require that the contacts confirm the anchor and setting time that the aggregator reports."""
    contacts = records.contacts
    if contacts is None or records.has_unlogged_contact_faults(term.time_us):
        return
    window_us, slot_us = records.pass_window_us, records.slot_us
    period = min(term.time_us, term.pass_end_us - slot_us), term.pass_end_us + window_us
    own = _select_passes(records, contacts, term.satellite, *period)
    subject = f"satellite-{term.satellite} reported that it sets at {format_time(term.pass_end_us)}"
    if term.anchor_region < 0:
        if ((own.start_us < term.pass_end_us) & (own.end_us > term.time_us + slot_us)).any():
            check.add_violation(f"{subject} over no region, but it had contact with a relay then")
        return
    regions = np.array(records.facts.relay_regions)
    relays = records.node_table.get_relay_index(own.source)
    own = own.select_rows(regions[relays] == term.anchor_region)
    if term.time_us < term.pass_end_us <= records.end_us and not len(
        own.select_overlapping(term.pass_end_us - slot_us, term.pass_end_us).source
    ):
        check.add_violation(
            f"{subject}, but it had no contact with region {term.anchor_region} then"
        )
        return
    # A successor's term starts before its pass, and may skip one that ends within W of that pass.
    passes = merge_intervals(
        zip((own.start_us - window_us).tolist(), own.end_us.tolist(), strict=True)
    )
    ends_us = [end_us for _, end_us in passes if end_us > term.time_us + window_us]
    if (
        records.is_finished
        and ends_us
        and ends_us[0] + slot_us < min(term.pass_end_us, held_until_us)
    ):
        check.add_violation(
            f"{subject}, but its pass over region {term.anchor_region} "
            f"ended at {format_time(ends_us[0])}"
        )


def _find_setting_us(records: RunRecords, term: events.TermStarted) -> int:
    """Return the end of the aggregator's first pass after the start of `term`, or NEVER_US."""
    start_us, duration_us = term.time_us + records.slot_us, 16 * records.pass_window_us + 1
    while records.contacts and start_us + duration_us < NEVER_US:
        own = _select_passes(
            records, records.contacts, term.satellite, start_us, start_us + duration_us
        )
        passes = unite_intervals(own.start_us, own.end_us)
        if passes and passes[0][1] < start_us + duration_us:
            return passes[0][1]
        duration_us *= 4
    return NEVER_US


def _select_passes(
    records: RunRecords, contacts: ContactTable, satellite: int, start_us: int, end_us: int
) -> Contacts:
    """Return the satellite's planned uplinks in the closed range. A downlink may have other times."""
    closed = records.closed_contacts.select_overlapping(start_us, end_us)
    parts = [
        part.select_rows((part.destination == satellite) & records.node_table.is_relay(part.source))
        for part in (*contacts.iterate_parts(start_us, end_us), closed)
    ]
    return concatenate_contacts(parts)
