"""F2's bound on a relay's wait for inclusion, shared by the checker and the forecast of `plan`.

The bound is `TURN_COUNT` turns and then `ATTEMPT_COUNT` attempts. A turn is the time for one
transfer at an equal share of the satellites' budgets. An attempt is a fetch, a training and an
upload and a commit, and lasts at least `count_attempt_versions` commits. docs/reference/guarantees.md gives the reasons.
"""

import bisect
import math
from collections.abc import Callable, Collection, Sequence

import numpy as np

from orbitsplit.contacts.capacity import GroundLinks
from orbitsplit.contacts.rows import Rows
from orbitsplit.scenario import Scenario
from orbitsplit.units import SECOND_US, to_seconds
from orbitsplit.verify.cycle import CycleCosts
from orbitsplit.verify.intervals import Interval
from orbitsplit.verify.links import FloatArray
from orbitsplit.verify.rate_steps import trim_passes

TURN_COUNT = 2
ATTEMPT_COUNT = 4  # the one in progress, two that go stale, and one with a reservation
LONG_ATTEMPT_COUNT = 2 * ATTEMPT_COUNT  # if those that P4 can make stale count too
# An attempt has time for each transfer this many times, because a new version can restart it.
TRANSFER_COUNT = 2
# W over this is the longest tick. Each contact and each reply is charged one.
TICKS_PER_PASS_WINDOW = 12
REPLY_COUNT = 2  # of the aggregator in an attempt: to the reservation, and to the upload
MAX_ATTEMPT_WINDOW_COUNT = 12
SAMPLES_PER_PASS_WINDOW = 16


def has_inclusion_bound(scenario: Scenario) -> bool:
    """Return whether the admission policy is the default one. Any other may violate the bound."""
    return scenario.admission.policy == "longest_unserved" and not scenario.admission.factory


def count_attempt_versions(scenario: Scenario, relay_count: int) -> int:
    """Return the fewest commits of an attempt.

    Under `buffer`, a reservation can take `max_staleness_versions` + 2 versions, and only
    `buffer_size` relays' reservations are met in one of them.
    """
    settings = scenario.round
    if settings.commit_rule != "buffer":
        return 1
    group_count = math.ceil(relay_count / (settings.buffer_size * ATTEMPT_COUNT))
    return group_count * (settings.get_max_staleness() + 2)


class InclusionBound:
    """The deadlines on `contacts`, which must be the usable ones until `horizon_us`."""

    def __init__(
        self,
        scenario: Scenario,
        contacts: Rows,
        relay_nodes: range,
        costs: CycleCosts,
        pass_window_us: int,
        horizon_us: int,
        period: Interval | None = None,
        round_us: int = 0,
        commits_us: Sequence[int] = (),
        cuts_us: Collection[int] = (),
    ) -> None:
        """With `period`, only the attempts that start in it count. `round_us` is a round's duration.

        An attempt starts on a grid, at one of the sorted `commits_us`, or when its turns end.
        `cuts_us` are the times at which a fault divides a pass.
        """
        tick_us, links = pass_window_us // TICKS_PER_PASS_WINDOW, scenario.links
        contacts = trim_passes(contacts, tick_us // 2, cuts_us)
        self._uplinks = GroundLinks(
            contacts, "source", relay_nodes, links.satellite_uplink_kbit_s, horizon_us
        )
        self._downlinks = GroundLinks(
            contacts, "destination", relay_nodes, links.satellite_downlink_kbit_s, horizon_us
        )
        self._costs = costs
        self._version_count = count_attempt_versions(scenario, len(relay_nodes))
        self._reply_s = to_seconds(
            REPLY_COUNT * (tick_us + costs.round_trip_us + costs.quorum_write_us)
        )
        # P4 lets every round last W. It may force the commits that make a longer attempt stale.
        round_count = min(scenario.round.get_max_staleness() + 1, MAX_ATTEMPT_WINDOW_COUNT)
        self.max_attempt_s = to_seconds(round_count * pass_window_us)
        self._max_real_attempt_s = to_seconds(round_count * max(pass_window_us, round_us))
        step_us = pass_window_us // SAMPLES_PER_PASS_WINDOW + 1
        first_us, last_us = period or (0, horizon_us)
        near = slice(*(bisect.bisect_left(commits_us, edge_us) for edge_us in (first_us, last_us)))
        grid_us = np.arange(first_us - first_us % step_us, last_us, step_us)
        self._samples_s = np.union1d(grid_us, commits_us[near]) / SECOND_US
        self._last_s = to_seconds(last_us)

    def compute_deadlines_s(
        self,
        relay: int,
        starts_s: FloatArray,
        add_training: Callable[[FloatArray], FloatArray],
        loss_factor: float,
        add_commits: Callable[[FloatArray, int], FloatArray],
        excluded: Sequence[Interval] = (),
        lost_turn_counts: float | FloatArray = 0,
        add_real_training: Callable[[FloatArray], FloatArray] | None = None,
    ) -> FloatArray:
        """Return the deadline of a wait from each of `starts_s`, or infinity after the horizon.

        `add_training` maps ascending times to the ends of the trainings that may start then.
        `add_commits` maps times to those of the given number of commits later. An attempt does not
        count if it overlaps one of the merged periods in `excluded`. Each of
        a wait's `lost_turn_counts` adds the turns again. `add_real_training`, with the sensors
        that the relay chose, can prolong an attempt up to a limit, but not keep it from counting.
        With it, the wait also ends after `LONG_ATTEMPT_COUNT` attempts of any length. A forecast
        omits those, because the protocol cannot ensure that one of them is merged.
        """
        fetch_count = loss_factor * self._costs.fetch_byte_count
        upload_count = loss_factor * self._costs.upload_byte_count
        shared_downlink = self._downlinks.build_capacity(relay, is_shared=True)
        shared_uplink = self._uplinks.build_capacity(relay, is_shared=True)
        # The two directions queue concurrently, so the slower one determines a turn.
        turn_counts = TURN_COUNT * (1 + lost_turn_counts)
        times_s = np.maximum(
            shared_downlink.compute_end_s(starts_s, turn_counts * fetch_count),
            shared_uplink.compute_end_s(starts_s, turn_counts * upload_count),
        )
        samples_s = np.union1d(self._samples_s, times_s[times_s < self._last_s])
        downlink = self._downlinks.build_capacity(relay)
        fetched_s = downlink.compute_end_s(samples_s, TRANSFER_COUNT * fetch_count)
        uplink = self._uplinks.build_capacity(relay)

        def add_upload(trained_s: FloatArray) -> FloatArray:
            return uplink.compute_end_s(trained_s + self._reply_s, TRANSFER_COUNT * upload_count)

        ends_s = add_upload(add_training(fetched_s))
        is_long = ends_s - samples_s > self.max_attempt_s
        if add_real_training:
            real_ends_s = add_upload(add_real_training(fetched_s))
            ends_s = np.maximum(ends_s, real_ends_s.clip(max=samples_s + self._max_real_attempt_s))
        for first_us, last_us in excluded:
            ends_s[(samples_s < to_seconds(last_us)) & (to_seconds(first_us) < ends_s)] = np.inf

        def add_attempts(times_s: FloatArray, ends_s: FloatArray, count: int) -> FloatArray:
            next_ends_s = np.append(np.minimum.accumulate(ends_s[::-1])[::-1], np.inf)
            for _ in range(count):
                uploaded_s = next_ends_s[np.searchsorted(samples_s, times_s)]
                times_s = np.maximum(
                    add_commits(uploaded_s, 1), add_commits(times_s, self._version_count)
                )
            return times_s

        deadlines_s = add_attempts(times_s, np.where(is_long, np.inf, ends_s), ATTEMPT_COUNT)
        if add_real_training:
            deadlines_s = np.minimum(deadlines_s, add_attempts(times_s, ends_s, LONG_ATTEMPT_COUNT))
        return deadlines_s
