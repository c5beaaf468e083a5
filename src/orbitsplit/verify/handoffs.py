"""F1: the round's state crosses a link to the successor before the aggregator sets.

A term that begins by handoff without a handoff transmission is always a violation. A late or
missing handoff is a violation unless `_find_excuse` names a cause; then it is only counted.
"""

from collections import Counter, defaultdict

import numpy as np

from orbitsplit.records import events
from orbitsplit.units import compute_transmission_us, to_seconds
from orbitsplit.verify.evidence import Evidence, format_time
from orbitsplit.verify.verdict import Check

# Admitting the successor takes three round trips, and its takeover up to three more.
_HANDOFF_TRIP_COUNT = 12
_RECORD_TRIP_COUNT = 2  # to the successor, and from it to the replicas
_RECORD_SIZE_IN_VERSIONS = 5  # the version, two moments and an int64 sum


def check_handoffs(evidence: Evidence, check: Check) -> None:
    terms = evidence.get_rows(events.TermStarted)
    if not terms and evidence.latest_version > 0:
        check.add_violation("events.log records no term, although versions were committed")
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
        _check_setting_time(evidence, check, term)
        if next_term and next_term.cause == "handoff" and end_us <= term.sets_at_us:
            margins_us.append(term.sets_at_us - end_us)
        elif end_us > term.sets_at_us and (term_offers or term.sets_at_us < evidence.stop_us):
            if next_term and next_term.cause == "start":  # the clock jumps ahead on resuming
                excuse_counts["the fleet was stopped for a cold start"] += 1
            elif excuse := _find_excuse(evidence, term, term_offers):
                excuse_counts[excuse] += 1
            else:
                outcome = f"the next term began at {format_time(end_us)}" if next_term else None
                check.add_violation(
                    f"satellite-{term.satellite} set at {format_time(term.sets_at_us)} while it "
                    f"held the round; {outcome or 'no other term began'}"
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
            check.add_violation(
                f"{subject}, but no handoff transmission had reached it "
                f"since {format_time(offer_us)}"
            )


def _check_setting_time(evidence: Evidence, check: Check, term: events.TermStarted) -> None:
    """Require that the contacts confirm the setting time, which the aggregator itself reports."""
    links, contacts = evidence.scenario.links, evidence.contacts
    if (
        contacts is None
        or term.anchor_region < 0
        or not term.time_us < term.sets_at_us <= evidence.end_us
        or links.contact_failure_fraction
        or links.contact_early_end_fraction
    ):
        return
    own = contacts.select_source(term.satellite).select_overlapping(
        term.sets_at_us - evidence.slot_us, term.sets_at_us
    )
    relays = (own.destination - evidence.names.satellite_count).tolist()
    regions = {evidence.facts.relay_regions[relay] for relay in relays if relay >= 0}
    if term.anchor_region not in regions:
        check.add_violation(
            f"satellite-{term.satellite} reported that it sets at {format_time(term.sets_at_us)}, "
            f"but it had no contact with region {term.anchor_region} then"
        )


def _find_excuse(
    evidence: Evidence, term: events.TermStarted, offers: list[events.HandoffStarted]
) -> str | None:
    """Return why the aggregator of `term` could not hand off in time, or None if it could."""
    faults, links = evidence.faults, evidence.scenario.links
    if not evidence.scenario.round.handoff:
        return "round.handoff = false"
    if term.anchor_region < 0:
        return "the aggregator took office over no region"
    # A silent replica is detected and replaced within W, so an older loss is no excuse.
    since_us = term.time_us - evidence.pass_window_us
    involved = {term.satellite, *(offer.successor for offer in offers)}
    if (
        faults.has_crashed(term.satellite, term.time_us, term.sets_at_us)
        or any(faults.is_silent(node, term.time_us, term.sets_at_us) for node in involved)
        or any(
            fault.time_us <= term.sets_at_us
            and since_us <= (fault.time_us if fault.kind in ("crash", "pause") else fault.end_us)
            and faults.list_satellite_victims(fault)
            for fault in faults.faults
        )
    ):
        return "a satellite fault intervened"
    if excuse := _find_geometry_excuse(evidence, term):
        return excuse
    if (
        links.loss_fraction
        or links.contact_failure_fraction
        or links.contact_early_end_fraction
        or any(
            item.tier == "crosslink"
            and (item.loss_fraction or item.late_fraction or item.latency_s)
            for item in links.impairments
        )
    ):
        return "the crosslinks are unreliable"
    return None


def _find_geometry_excuse(evidence: Evidence, term: events.TermStarted) -> str | None:
    contacts, satellite_count = evidence.contacts, evidence.names.satellite_count
    if contacts is None:
        return "not judged without contacts.csv"
    crosslinks = contacts.select_rows(
        (contacts.source < satellite_count) & (contacts.destination < satellite_count)
    ).select_overlapping(min(term.time_us, term.sets_at_us), term.sets_at_us)
    hop_counts = crosslinks.count_hops(term.satellite, term.sets_at_us, range(satellite_count))
    if len(hop_counts) < satellite_count:
        return "the crosslinks did not connect all satellites"
    record_us = compute_transmission_us(
        _RECORD_SIZE_IN_VERSIONS * evidence.facts.version_byte_count, crosslinks.kbit_s.min()
    )
    hop_us = _HANDOFF_TRIP_COUNT * evidence.slot_us + _RECORD_TRIP_COUNT * record_us
    if term.sets_at_us - term.time_us < max(hop_counts.values()) * hop_us:
        return "the aggregator took office too late"
    return None
