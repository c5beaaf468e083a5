"""Decides when a joined command claims more jobs, and when it hands one over."""

import math
import time
from collections.abc import Mapping, Sequence

from orbitsplit.experiment.sweep.joining.held_job import HeldJob
from orbitsplit.experiment.sweep.joining.membership import Membership
from orbitsplit.experiment.sweep.joining.shares import count_claimable_jobs, should_hand_over
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import CHECKPOINT_REQUEST_FILE

START_DELAY_S = 1.0  # after a generation's start, in which the commands of an array arrive


class JobBalancer:
    def __init__(self, membership: Membership, handover_delay_s: float, is_first: bool) -> None:
        """`is_first` is true for the command that has begun the generation."""
        self._membership = membership
        self._handover_delay_s = handover_delay_s
        self._first_claim_s = time.monotonic() + START_DELAY_S * is_first
        self._imbalance_start_s = math.inf

    def count_claims(self, jobs: Sequence[ScheduledJob], held_jobs: Mapping[str, HeldJob]) -> int:
        """Return how many more jobs this command may claim now."""
        if time.monotonic() < self._first_claim_s:
            return 0
        open_count = sum(job.state != "ended" or job.name in held_jobs for job in jobs)
        own, others = self._membership.measure_loads(counts_starting=True)
        return count_claimable_jobs(own, others, open_count)

    def request_handover(
        self, jobs: Sequence[ScheduledJob], held_jobs: Mapping[str, HeldJob]
    ) -> None:
        """Have one job save a checkpoint and stop, if an imbalance has lasted and no job is free."""
        if not should_hand_over(*self._membership.measure_loads(counts_starting=False)):
            self._imbalance_start_s = math.inf
            return
        self._imbalance_start_s = min(self._imbalance_start_s, time.monotonic())
        if any(job.state == "pending" for job in jobs) or any(
            held.is_handed_over or held.is_stopping for held in held_jobs.values()
        ):
            return
        candidates = [
            held
            for held in held_jobs.values()
            if held.job.state == "running" and held.job.size and not held.job.size.is_central
        ]
        if candidates and time.monotonic() - self._imbalance_start_s >= self._handover_delay_s:
            (candidates[-1].job.directory / CHECKPOINT_REQUEST_FILE).touch()
            candidates[-1].is_handed_over = True
