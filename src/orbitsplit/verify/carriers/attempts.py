"""Rule 5's deadline for a contribution, and its restarts."""

from functools import partial

import numpy as np

from orbitsplit.units import to_microseconds
from orbitsplit.verify.carriers.bounds import DeliveryBounds
from orbitsplit.verify.carriers.core import Core
from orbitsplit.verify.carriers.disturbances import Attempt, Disturbances
from orbitsplit.verify.carriers.remaining_links import LinkLosses, RemainingLinks
from orbitsplit.verify.carriers.route_table import create_grid
from orbitsplit.verify.links import Contacts, FloatArray
from orbitsplit.verify.run_records import RunRecords


class Attempts:
    def __init__(self, records: RunRecords, contacts: Contacts) -> None:
        step_us = create_grid(records).step_us
        links, self.core = RemainingLinks(records, contacts, 2 * step_us), Core(records)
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
        """Return the bound from `ready_us`, and its restarts until one reaches `end_us`.

        Each disturbance counts once, because the later bounds are over the links that remain.
        """
        attempts, causes = [self.create_attempt(relay, ready_us)], set[object]()
        while (attempt := attempts[-1]).deadline_us < end_us:
            times_us: dict[object, float] = {}
            for time_us, cause in (
                *self.disturbances.list_route_disturbances(attempt, is_header),
                *self.disturbances.list_core_disturbances(attempt),
            ):
                if cause not in causes:
                    times_us[cause] = min(time_us, times_us.get(cause, time_us))
            if not times_us:
                break
            causes.update(times_us)
            # A status from W/2 after the planned arrival shows that the payload has not arrived.
            issued_us = max(attempt.arrival_us, *times_us.values()) + self._window_us / 2
            (shown_us,) = self.bounds.compute_download_us(relay, np.array([issued_us]))
            attempts.append(
                self.create_attempt(relay, float(shown_us))._replace(first_ready_us=ready_us)
            )
        return attempts
