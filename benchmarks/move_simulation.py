"""Runs the planner of a cluster's moves against simulated workers, and prints how the sweeps end.

    python benchmarks/move_simulation.py [CASE...] [--seed-count N] [--no-moves]

The workers differ from the planner's model of them. journal/move-planner.md has the calibration.
"""

import argparse
import math
import random
import statistics
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from threadpoolctl import threadpool_limits

from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress
from orbitsplit.experiment.sweep.pooling.rebalancing import MovePlanner
from orbitsplit.scenario.sections.control import Stop

MACHINE = Resources(900, 8, 30 << 30)
MAX_JOB_COUNT = 5  # on a worker
UTILIZATIONS = (0.0, 0.66, 0.95, 0.98, 0.99, 0.99)  # by the number of jobs
VERSION_RATE = 0.98  # of a mean worker with all cores busy, a second
VERSION_DURATION_S = 480.0  # simulated
STATUS_INTERVAL_S = 2
DRIFT_TIME_S = 1000.0
THEFT_TIME_S = 1500.0  # the mean duration for which the hypervisor takes a worker's cores
STOLEN_SPEED, STOLEN_JOB_RATE = 0.7, 0.35  # The latter bounds a job, which waits for wake-ups.
VERIFICATION_FRACTION = 0.015  # of a job's work, which a new attempt repeats


@dataclass(frozen=True)
class Case:
    job_count: int = 40
    worker_count: int = 16
    version_count: int = 1260
    speed_deviation: float = 0.15  # These three are of logarithms.
    drift_deviation: float = 0.08
    cost_deviation: float = 0.05  # between settings
    seed_count: int = 5  # of each setting
    stolen_fraction: float = 0.17  # of the workers' time
    has_target: bool = False
    is_lockstep: bool = True  # A worker's jobs get equal numbers of versions, not equal times.
    # For each version that a moved job has: the copy while it runs, that afterwards, and its restore
    upload_s: float = 0.02
    transfer_s: float = 0.003
    restore_s: float = 0.015
    loss_time_s: float = math.inf  # of the first worker
    join_time_s: float = 0.0  # of the last worker


CASES = {
    "week": Case(),
    "slow-moves": Case(upload_s=0, transfer_s=0.05, restore_s=0.03),
    "equal": Case(speed_deviation=0, drift_deviation=0, stolen_fraction=0),
    "unequal": Case(speed_deviation=0.4, drift_deviation=0.15),
    "costs": Case(cost_deviation=0.5, is_lockstep=False),
    "costs-lockstep": Case(cost_deviation=0.5),
    "no-replicates": Case(cost_deviation=0.2, seed_count=1, is_lockstep=False),
    "5-on-2": Case(5, 2),
    "5-on-8": Case(5, 8),
    "16-on-16": Case(16, 16),
    "70-on-16": Case(70, 16, 600),
    "200-on-16": Case(200, 16, 300),
    "200-on-64": Case(200, 64, 600),
    "day": Case(version_count=180),
    "short": Case(version_count=20),
    "target": Case(version_count=300, has_target=True),
    "lost-worker": Case(loss_time_s=1500),
    "late-worker": Case(join_time_s=1500),
}


class Outcome(NamedTuple):
    wall_time_s: float
    tail_fraction: float  # of the wall time, after 90% of the workers have ended
    idle_fraction: float  # until then
    move_count: float
    futile_count: float  # of the moves: those followed by at most 10 versions and another move


class Job(JobProgress):
    def __init__(self, case: Case, index: int, cost: float, version_count: float) -> None:
        task = Task(
            kind="job",
            directory=f"job-{index}",
            cache_directory="",
            hang_timeout_s=60,
            size=JobSize(80, 200, 216_900, 312),
            hosts_key="sweep",
        )
        super().__init__(task)
        self.cost, self.version_count = cost, version_count
        self.version = self.start_version = self.repeated_work = 0.0
        self.attempt_count, self.start_s, self.restored_s = 0, 0.0, 0.0
        self.status: dict[str, Any] = {}
        self._stop = Stop(
            max_versions=100_000,
            max_time_s=case.version_count * VERSION_DURATION_S * (10 if case.has_target else 1),
            target_macro_recall=0.9 * case.has_target,
        )

    def read_status(self) -> dict[str, Any]:
        return self.status

    def start_attempt(self, case: Case, now_s: float, generator: random.Random) -> None:
        self.attempt_count += 1
        self.start_version = self.version
        self.start_s = now_s + 3 + case.transfer_s * self.version * generator.lognormvariate(0, 0.4)
        self.restored_s = self.start_s + 2 + case.restore_s * self.version
        self.repeated_work = VERIFICATION_FRACTION * self.version * self.cost

    def publish_status(self, now_s: float) -> None:
        version = int(self.version)
        if now_s < self.restored_s and self.status.get("coordinator_pid") == self.attempt_count:
            return
        self.status = {
            "state": "running",
            "coordinator_pid": self.attempt_count,
            "wall_time_s": now_s - self.start_s,
            "version": version,
            # Training takes most of a version's wall time, and little of its simulated time.
            "time_s": (version + (self.version - version) ** 3) * VERSION_DURATION_S,
        }


@dataclass
class Worker:
    speed: float
    drift: float
    is_stolen: bool
    jobs: list[Job] = field(default_factory=list)
    end_s: float = 0.0

    def run_second(self, case: Case, now_s: float, generator: random.Random) -> float:
        """Return the busy fraction of its cores."""
        self.drift += generator.gauss(0, case.drift_deviation * math.sqrt(2 / DRIFT_TIME_S))
        self.drift *= 1 - 1 / DRIFT_TIME_S
        odds = 1 if self.is_stolen else case.stolen_fraction / (1 - case.stolen_fraction)
        self.is_stolen ^= generator.random() < odds / THEFT_TIME_S
        rate = VERSION_RATE * self.speed * math.exp(self.drift + generator.gauss(0, 0.1))
        if not (jobs := [job for job in self.jobs if now_s >= job.restored_s]):
            return 0.0
        capacity = rate * (STOLEN_SPEED if self.is_stolen else 1)
        work = capacity * UTILIZATIONS[min(len(jobs), MAX_JOB_COUNT)]
        if self.is_stolen:
            work = min(work, STOLEN_JOB_RATE * rate * len(jobs))
        weights = [job.cost if case.is_lockstep else 1.0 for job in jobs]
        for job, weight in zip(jobs, weights, strict=True):
            share = work * weight / sum(weights)
            repeated = min(job.repeated_work, share / 4)
            job.repeated_work -= repeated
            job.version += (share - repeated) / job.cost
        self.jobs = [job for job in self.jobs if job.version < job.version_count]
        self.end_s = now_s
        return work / capacity


def simulate_sweep(case: Case, create_planner: Callable[[], Any] | None, seed: int) -> Outcome:
    """The workers' speeds depend only on `seed`, so that planners can be compared."""
    generator, move_generator = random.Random(seed), random.Random(seed)
    setting_count = math.ceil(case.job_count / case.seed_count)
    costs = [generator.lognormvariate(0, case.cost_deviation) for _ in range(setting_count)]
    pending = []
    for index in range(case.job_count):
        cost = costs[index % setting_count] * generator.lognormvariate(0, 0.03)
        version_count = case.version_count * generator.lognormvariate(0, 0.4 * case.has_target)
        pending.append(Job(case, index, cost, version_count))
        pending[-1].settings = bytes([index % setting_count])
    workers = {
        f"worker-{index}": Worker(
            generator.lognormvariate(0, case.speed_deviation),
            generator.gauss(0, case.drift_deviation),
            generator.random() < case.stolen_fraction,
        )
        for index in range(case.worker_count)
    }
    late = [workers.popitem()] if case.join_time_s else []
    planner = create_planner() if create_planner else None
    upload_ends_s: dict[Job, float] = {}
    idle_sums, move_count, futile_count, now_s = [(0.0, 0)], 0, 0, 0
    while pending or any(worker.jobs for worker in workers.values()):
        now_s += 1
        if now_s == case.join_time_s:
            workers.update(late)
        if now_s == case.loss_time_s:
            pending += workers.pop("worker-0").jobs
        while pending:
            worker = min(workers.values(), key=lambda worker: len(worker.jobs))
            if len(worker.jobs) == MAX_JOB_COUNT:
                break
            worker.jobs.append(job := pending.pop(0))
            job.start_attempt(case, now_s, move_generator)
        idle = sum(1 - worker.run_second(case, now_s, generator) for worker in workers.values())
        idle_sums.append((idle_sums[-1][0] + idle, idle_sums[-1][1] + len(workers)))
        if now_s % STATUS_INTERVAL_S or pending or not planner:
            continue
        running = {name: worker.jobs for name, worker in workers.items()}
        for jobs in running.values():
            for job in jobs:
                if now_s >= job.start_s:
                    job.publish_status(now_s)
        planner.record_progress(running, dict.fromkeys(workers, MACHINE), now_s)
        while move := planner.choose_move(lambda _: workers):
            upload_ends_s[move.job] = now_s + case.upload_s * move.job.version
        for job in [job for job, end_s in upload_ends_s.items() if end_s <= now_s]:
            del upload_ends_s[job]
            if move := planner.confirm_move(job, workers):
                running[move.source].remove(job)
                running[move.destination].append(job)
                move_count += 1
                futile_count += job.attempt_count > 1 and job.version - job.start_version <= 10
                job.start_attempt(case, now_s, move_generator)
    ends_s = sorted(worker.end_s for worker in workers.values())
    cutoff_s = int(ends_s[math.ceil(0.9 * len(ends_s)) - 1])
    idle, total = idle_sums[cutoff_s]
    return Outcome(now_s, 1 - cutoff_s / now_s, idle / total, move_count, futile_count)


def format_outcomes(name: str, outcomes: list[Outcome]) -> str:
    mean = Outcome._make(map(statistics.fmean, zip(*outcomes, strict=True)))
    worst = Outcome._make(map(max, zip(*outcomes, strict=True)))
    return (
        f"{name:15} wall {mean.wall_time_s:6.0f} s, tail {mean.tail_fraction:5.1%} "
        f"(worst {worst.tail_fraction:5.1%}), idle {mean.idle_fraction:5.1%}, "
        f"{mean.move_count:5.1f} moves, {mean.futile_count:4.1f} futile"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=", ".join(CASES))
    parser.add_argument("--seed-count", type=int, default=12)
    parser.add_argument("--no-moves", action="store_true")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(initializer=threadpool_limits, initargs=(1,)) as pool:
        for name in arguments.cases or CASES:
            simulate = partial(
                simulate_sweep, CASES[name], None if arguments.no_moves else MovePlanner
            )
            print(format_outcomes(name, list(pool.map(simulate, range(arguments.seed_count)))))


if __name__ == "__main__":
    main()
