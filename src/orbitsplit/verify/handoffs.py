"""F1: the round's state crosses a link to the successor before the aggregator sets.

A term that begins by handoff without a handoff transmission is always a violation. A late or
missing handoff is a violation unless `_find_excuse` names a cause; then it is only counted.
A cause within the promises excuses a delay of at most 3W, the time that they allow for repair.
"""

import bisect
from collections import Counter, defaultdict

import numpy as np

from orbitsplit.records import events
from orbitsplit.units import compute_transmission_us, to_microseconds, to_seconds
from orbitsplit.verify.evidence import Evidence, format_time
from orbitsplit.verify.excuses import has_overlap, list_excused_periods, sample_partitions
from orbitsplit.verify.intervals import merge_intervals
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.verdict import Check

# Admitting the successor takes three round trips, and its takeover up to three more.
_HANDOFF_TRIP_COUNT = 12
_RECORD_TRIP_COUNT = 2  # to the successor, and from it to the replicas
_RECORD_SIZE_IN_VERSIONS = 5  # the version, two moments and an int64 sum


def check_handoffs(evidence: Evidence, check: Check) -> None:
    terms = evidence.get_rows(events.TermStarted)
    if not terms and evidence.latest_version > 0:
        check.add_finding(
            "events.log records no term, although versions were committed",
            evidence.interruptions.has_gap(0, 0),
        )
    _check_transmissions(evidence, check)
    offers = evidence.get_rows(events.HandoffStarted)
    offer_times_us = np.array([offer.time_us for offer in offers], np.int64)
    margins_us: list[int] = []
    excuse_counts: Counter[str] = Counter()
    for index, term in enumerate(terms):
        next_term = terms[index + 1] if index + 1 < len(terms) else None
        end_us = next_term.time_us if next_term else evidence.end_us
        first, last = np.searchsorted(offer_times_us, [term.time_us, end_us + 1]).tolist()
        term_offers = [offer for offer in offers[first:last] if offer.satellite == term.satellite]
        held_until_us = _find_halt_us(evidence, term.time_us, end_us)
        # The row of the next term may have been lost, so the term is certain only until a gap.
        gap_us = evidence.interruptions.find_event_gap_us(term.time_us, end_us)
        certain_until_us = held_until_us if gap_us is None else min(held_until_us, gap_us)
        _check_setting_time(evidence, check, term, certain_until_us)
        if next_term and next_term.cause == "handoff" and end_us <= term.sets_at_us:
            margins_us.append(term.sets_at_us - end_us)
        elif end_us > term.sets_at_us and (term_offers or term.sets_at_us < evidence.stop_us):
            if excuse := _find_excuse(evidence, term, term_offers, held_until_us):
                excuse_counts[excuse] += 1
            else:
                outcome = f"the next term began at {format_time(end_us)}" if next_term else None
                check.add_finding(
                    f"satellite-{term.satellite} set at {format_time(term.sets_at_us)} while it "
                    f"held the round; {outcome or 'no other term began'}",
                    _find_excuse(evidence, term, term_offers, certain_until_us) is not None,
                )
    takeover_count = sum(term.cause == "takeover" for term in terms)
    min_margin_s = to_seconds(min(margins_us)) if margins_us else None
    note = f"{len(margins_us)} handoffs in time"
    if margins_us:
        note += f" (least margin {min_margin_s:.1f} s)"
    check.notes.append(f"{note}, {takeover_count} takeovers")
    check.notes += [f"{count} late: {excuse}" for excuse, count in excuse_counts.items()]
    check.measures.update(
        timely_handoff_count=len(margins_us),
        min_margin_s=min_margin_s,
        takeover_count=takeover_count,
        late_handoff_counts=dict(excuse_counts),
    )


def _check_transmissions(evidence: Evidence, check: Check) -> None:
    """Require that a handoff transmission reached each successor between offer and term."""
    links = evidence.transmissions
    indices = np.flatnonzero(links.is_handoff)
    destinations = links.destination[indices]
    starts_us, ends_us = links.start_us[indices], links.end_us[indices]
    offers = defaultdict(list)
    for offer in evidence.get_rows(events.HandoffStarted):
        offers[offer.successor].append(offer)
    for term in evidence.get_rows(events.TermStarted):
        if term.cause != "handoff" or (not evidence.is_finished and term.time_us > evidence.end_us):
            continue
        subject = f"satellite-{term.satellite} took over by handoff at {format_time(term.time_us)}"
        earlier = [offer for offer in offers[term.satellite] if offer.time_us <= term.time_us]
        if not earlier:
            check.add_violation(f"{subject}, but no handoff to it had started")
            continue
        last = earlier[-1]
        offer_us = min(
            offer.time_us
            for offer in earlier
            if (offer.satellite, offer.sets_at_us) == (last.satellite, last.sets_at_us)
        )
        is_timely = (starts_us >= offer_us) & (ends_us <= term.time_us)
        if not (is_timely & (destinations == term.satellite)).any():
            check.add_finding(
                f"{subject}, but no handoff transmission had reached it "
                f"since {format_time(offer_us)}",
                evidence.interruptions.has_gap(offer_us, term.time_us),
            )


def _find_halt_us(evidence: Evidence, start_us: int, end_us: int) -> int:
    """Return `end_us`, or when the fleet stopped running if it was cold-started in the range."""
    cold_starts_us = evidence.faults.cold_starts_us
    index = bisect.bisect_right(cold_starts_us, start_us)
    if index == len(cold_starts_us) or cold_starts_us[index] > end_us:
        return end_us
    # The clock jumps ahead on resuming, so only the transmissions show how far it had advanced.
    times_us = evidence.transmissions.start_us
    return int(times_us[times_us < cold_starts_us[index]].max(initial=start_us))


def _check_setting_time(
    evidence: Evidence, check: Check, term: events.TermStarted, held_until_us: int
) -> None:
    """Require that the contacts confirm the anchor and setting time that the aggregator reports."""
    links, contacts = evidence.scenario.links, evidence.contacts
    if contacts is None or links.contact_failure_fraction or links.contact_early_end_fraction:
        return
    own = contacts.select_source(term.satellite)
    own = own.select_rows(own.destination >= evidence.names.satellite_count)
    subject = f"satellite-{term.satellite} reported that it sets at {format_time(term.sets_at_us)}"
    window_us, slot_us = evidence.pass_window_us, evidence.slot_us
    if term.anchor_region < 0:
        if ((own.start_us < term.sets_at_us) & (own.end_us > term.time_us + slot_us)).any():
            check.add_violation(f"{subject} over no region, but it had contact with a relay then")
        return
    regions = np.array(evidence.facts.relay_regions)
    own = own.select_rows(
        regions[own.destination - evidence.names.satellite_count] == term.anchor_region
    )
    if term.time_us < term.sets_at_us <= evidence.end_us and not len(
        own.select_overlapping(term.sets_at_us - slot_us, term.sets_at_us).source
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
        evidence.is_finished
        and ends_us
        and ends_us[0] + slot_us < min(term.sets_at_us, held_until_us)
    ):
        check.add_violation(
            f"{subject}, but its pass over region {term.anchor_region} "
            f"ended at {format_time(ends_us[0])}"
        )


def _find_excuse(
    evidence: Evidence,
    term: events.TermStarted,
    offers: list[events.HandoffStarted],
    held_until_us: int,
) -> str | None:
    """Return why the aggregator of `term` held the round after it set, or None without a cause."""
    contacts = evidence.contacts
    if held_until_us <= term.sets_at_us:
        return "the fleet was stopped for a cold start"
    if not evidence.scenario.round.handoff:
        return "round.handoff = false"
    if contacts is None:
        return "not judged without contacts.csv"
    if not _has_coming_pass(evidence, contacts, term.satellite, term.sets_at_us):
        return "no other satellite had a pass to come"
    if _is_overdue(evidence, contacts, term, held_until_us):
        return None
    if term.anchor_region < 0:
        return "the aggregator's term started over no region"
    if _has_fault_intervened(evidence, term, offers):
        return "a satellite fault intervened"
    if excuse := _find_geometry_excuse(evidence, contacts, term):
        return excuse
    links = evidence.scenario.links
    if (
        links.loss_fraction
        or links.contact_failure_fraction
        or links.contact_early_end_fraction
        or any(
            item.tier == "crosslink" and (item.loss_fraction or item.late_fraction)
            for item in links.impairments
        )
    ):
        return "the crosslinks are unreliable"
    return None


def _has_coming_pass(evidence: Evidence, contacts: Contacts, aggregator: int, time_us: int) -> bool:
    """Return whether another satellite, live at `time_us`, has contact with a relay after it."""
    is_coming = (contacts.source >= evidence.names.satellite_count) & (contacts.end_us > time_us)
    return any(
        satellite != aggregator and not evidence.faults.is_silent(satellite, time_us, time_us)
        for satellite in np.unique(contacts.destination[is_coming]).tolist()
    )


def _is_overdue(
    evidence: Evidence, contacts: Contacts, term: events.TermStarted, held_until_us: int
) -> bool:
    """Return whether the round was held for 3W after setting, free of faults beyond the promises."""
    limit_us, periods = 3 * evidence.pass_window_us, list_excused_periods(evidence)
    return any(
        not has_overlap(periods, start_us, start_us + limit_us)
        and _has_coming_pass(evidence, contacts, term.satellite, start_us + limit_us)
        and not any(sample_partitions(evidence, contacts, start_us, start_us + limit_us))
        for start_us in range(term.sets_at_us, held_until_us - limit_us, evidence.pass_window_us)
    )


def _has_fault_intervened(
    evidence: Evidence, term: events.TermStarted, offers: list[events.HandoffStarted]
) -> bool:
    faults, sets_at_us = evidence.faults, term.sets_at_us
    # A silent replica or successor is replaced within W, so an older loss is no excuse.
    since_us = sets_at_us - evidence.pass_window_us
    involved = {term.satellite, *(offer.successor for offer in offers)}
    return (
        faults.has_crashed(term.satellite, term.time_us + 1, sets_at_us)
        or any(faults.is_silent(node, since_us, sets_at_us) for node in involved)
        or any(
            fault.time_us <= sets_at_us
            and since_us <= (fault.time_us if fault.kind in ("crash", "pause") else fault.end_us)
            and faults.list_satellite_victims(fault)
            for fault in faults.faults
        )
    )


def _find_geometry_excuse(
    evidence: Evidence, contacts: Contacts, term: events.TermStarted
) -> str | None:
    satellite_count = evidence.names.satellite_count
    crosslinks = contacts.select_crosslinks(satellite_count).select_overlapping(
        min(term.time_us, term.sets_at_us), term.sets_at_us
    )
    hop_counts = crosslinks.count_hops(term.satellite, term.sets_at_us, range(satellite_count))
    if len(hop_counts) < satellite_count:
        return "the crosslinks did not connect all satellites"
    record_us = compute_transmission_us(
        _RECORD_SIZE_IN_VERSIONS * evidence.facts.version_byte_count, crosslinks.kbit_s.min()
    )
    impairments = evidence.scenario.links.impairments
    latency_s = max((item.latency_s for item in impairments if item.tier == "crosslink"), default=0)
    trip_us = evidence.slot_us + to_microseconds(latency_s)
    hop_us = _HANDOFF_TRIP_COUNT * trip_us + _RECORD_TRIP_COUNT * record_us
    if term.sets_at_us - term.time_us < max(hop_counts.values()) * hop_us:
        return "the aggregator's term started too late"
    return None
