"""A commit rule after FedSpace (So et al., 2022): a random search over schedules of commits.

Frequent commits make contributions stale, and rare ones leave satellites idle. The search replays
the planned passes under each candidate schedule, and takes the first commit of the best one.
Only that trade-off is known to be the paper's. The search and `compute_utility` are this example's.
"""

import bisect
import math
import random

from orbitsplit.protocol.aggregation.commit_plugin import OpenRound


class ScheduleSearch:
    def __init__(
        self, period_s: float = 900, trial_count: int = 20, commit_counts: tuple[int, int] = (4, 8)
    ) -> None:
        """A schedule has from the first to the second of `commit_counts` multiples of `period_s`."""
        self.period_s, self.trial_count, self.commit_counts = period_s, trial_count, commit_counts

    def get_close_time(self, open_round: OpenRound) -> float:
        # The candidates are the same throughout a round, so that the commit cannot recede.
        generator = random.Random(open_round.seed)
        end_s = max((item.end_s for item in open_round.station_passes), default=0)
        count = max(int((end_s - open_round.time_s) / self.period_s), self.commit_counts[1])
        times_s = [open_round.opened_s + (index + 1) * self.period_s for index in range(count)]
        schedules = [
            sorted(generator.sample(times_s, generator.randint(*self.commit_counts)))
            for _ in range(self.trial_count)
        ]
        best = max(schedules, key=lambda closes_s: self.replay_passes(open_round, closes_s))
        return best[0]

    def replay_passes(self, open_round: OpenRound, closes_s: list[float]) -> float:
        """Return the utility of the versions that close at `closes_s`."""
        stalenesses: list[list[int]] = [[] for _ in range(len(closes_s) + 1)]
        stalenesses[0] = [item.staleness for item in open_round.contributions]
        # By satellite: its base, and when its result is ready. It got that base at its last upload.
        trainings = {
            satellite: ((status.merged_version or 1) - 1, open_round.time_s)
            for satellite, status in enumerate(open_round.relays)
        }
        for item in open_round.contributions:
            if item.staleness == 0:
                trainings[item.relay] = (open_round.version, math.inf)  # It is idle.
        for item in open_round.station_passes:
            index = bisect.bisect(closes_s, item.start_s)
            latest, (base, ready_s) = open_round.version + index, trainings[item.satellite]
            if ready_s <= item.start_s:
                stalenesses[index].append(latest - base)
            elif ready_s < math.inf:
                continue
            ready_s = item.start_s + open_round.training_s if latest > base else math.inf
            trainings[item.satellite] = (latest, ready_s)
        return sum(map(self.compute_utility, stalenesses[:-1]))

    def compute_utility(self, stalenesses: list[int]) -> float:
        """Each further contribution to a version gains less, and so does a stale one."""
        return math.sqrt(sum(1 / (1 + staleness) for staleness in stalenesses))
