"""Rule 5's deadline for a contribution, and the restarts of that and of a fetch."""

from collections.abc import Iterable
from functools import partial

import numpy as np

from orbitsplit.units import to_microseconds
from orbitsplit.verify.carriers.bounds import DeliveryBounds
from orbitsplit.verify.carriers.core import Core
from orbitsplit.verify.carriers.disturbances import Attempt, Disturbance, Disturbances
from orbitsplit.verify.carriers.remaining_links import LinkLosses, RemainingLinks
from orbitsplit.verify.carriers.route_table import create_grid
from orbitsplit.verify.ground_links import select_two_way
from orbitsplit.verify.intervals import Interval
from orbitsplit.verify.links import Contacts, FloatArray
from orbitsplit.verify.rate_steps import join_rate_bands
from orbitsplit.verify.run_records import RunRecords


class Attempts:
    def __init__(
        self, records: RunRecords, contacts: Contacts, added_exemptions: Iterable[Interval] = ()
    ) -> None:
        step_us = create_grid(records).step_us
        contacts = select_two_way(contacts, records.node_table)
        if records.scenario.links.rate_factory:  # A hop must fit one contact, with a margin.
            contacts = join_rate_bands(contacts)
        links = RemainingLinks(records, contacts, 2 * step_us)
        self.core = Core(records, added_exemptions)
        create_bounds = partial(DeliveryBounds, records, self.core, LinkLosses(records, step_us))
        self.bounds = create_bounds(links.remaining, True)
        self.disturbances = Disturbances(records, self.core, links, self.bounds, create_bounds)
        self._window_us = records.pass_window_us
        self._round_us = to_microseconds(records.facts.round_duration_s or 0)

    def compute_times_us(
        self, relay: int, ready_us: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the last three fields of each `Attempt`."""
        arrivals_us = self.bounds.compute_upload_us(relay, ready_us)
        issued_us = arrivals_us + self._round_us + self._window_us
        return arrivals_us, issued_us, self.bounds.compute_download_us(relay, issued_us)

    def create_attempt(self, relay: int, ready_us: float) -> Attempt:
        times_us = self.compute_times_us(relay, np.array([ready_us], np.float64))
        return Attempt(relay, ready_us, ready_us, *(float(item[0]) for item in times_us))

    def list_attempts(
        self, relay: int, ready_us: float, end_us: float, is_header: bool
    ) -> list[Attempt]:
        """Return the bound from `ready_us`, and its restarts until one reaches `end_us`."""
        attempts, causes = [self.create_attempt(relay, ready_us)], set[object]()
        while (attempt := attempts[-1]).deadline_us < end_us:
            found = self.disturbances.list_route_disturbances(attempt, is_header)
            found += self.disturbances.list_core_disturbances(attempt)
            if (issued_us := self._find_status_us(found, causes, attempt.arrival_us)) is None:
                break
            attempts.append(self._restart_attempt(attempt, issued_us))
        return attempts

    def find_version_deadline_us(self, relay: int, commit_us: float, end_us: float) -> float:
        """Return D(`commit_us`) after its restarts, or the first restart that reaches `end_us`."""
        deadline_us, causes = 0.0, set[object]()
        issued_us: float | None = commit_us
        while issued_us is not None and deadline_us < end_us:
            (fetched_us,) = self.bounds.compute_download_us(
                relay, np.array([issued_us], np.float64)
            )
            deadline_us = max(deadline_us, float(fetched_us))
            attempt = Attempt(relay, commit_us, commit_us, commit_us, issued_us, deadline_us)
            found = self.disturbances.list_download_disturbances(relay, commit_us, deadline_us)
            found += self.disturbances.list_core_disturbances(attempt)
            issued_us = self._find_status_us(found, causes, 0)
        return deadline_us

    def find_upload_restart_us(
        self, relay: int, ready_us: float, end_us: float, is_header: bool
    ) -> float:
        """Return the issue of the status that shows the last disturbance by `end_us`, or 0."""
        attempt, causes, last_us = self.create_attempt(relay, ready_us), set[object](), 0.0
        while attempt.ready_us <= end_us:
            found = self.disturbances.list_route_disturbances(attempt.end_at(end_us), is_header)
            if (issued_us := self._find_status_us(found, causes, attempt.arrival_us)) is None:
                break
            attempt, last_us = self._restart_attempt(attempt, issued_us), issued_us
        return last_us

    def find_fetch_restart_us(self, relay: int, start_us: float, end_us: float) -> float:
        """Return the issue of the status that shows the last disturbance in the range, or 0."""
        found = self.disturbances.list_download_disturbances(relay, start_us, end_us)
        return self._find_status_us(found, set(), 0) or 0.0

    def _find_status_us(
        self, found: Iterable[Disturbance], causes: set[object], arrival_us: float
    ) -> float | None:
        """Return when a status can show those of `found` that are not in `causes`, and add them.

        Each cause counts once, because the later bounds are over the links that remain. Only a status
        from W/2 after `arrival_us` shows that a payload has not arrived.
        """
        times_us: dict[object, float] = {}
        for time_us, cause in found:
            if cause not in causes:
                times_us[cause] = min(time_us, times_us.get(cause, time_us))
        causes.update(times_us)
        return max(arrival_us, *times_us.values()) + self._window_us / 2 if times_us else None

    def _restart_attempt(self, attempt: Attempt, issued_us: float) -> Attempt:
        (shown_us,) = self.bounds.compute_download_us(attempt.relay, np.array([issued_us]))
        restarted = self.create_attempt(attempt.relay, float(shown_us))
        return restarted._replace(first_ready_us=attempt.first_ready_us)
