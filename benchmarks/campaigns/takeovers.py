"""Measures the worst takeovers: a second satellite is lost during the recovery from the first.

Each seed runs twice. The first job loses its aggregator at a random time. The second job repeats
that, and also loses the first job's next aggregator just before its first quorum write.
"""

import random
import statistics
from functools import partial

from harness import SCENARIO_DIRECTORY, Campaign, create_parser, open_campaign, print_result

from orbitsplit.records.events import TermStarted
from orbitsplit.units import to_microseconds, to_seconds

LOSS_RANGE_S = (500, 1500)
RECOVERY_S = 500
MAX_LEAD_S = 6  # from the second loss to the write that it prevents


def measure_takeover(
    campaign: Campaign, seed: int, loss_s: int, faults: list[str]
) -> tuple[float, TermStarted] | None:
    """Return the time from `loss_s` to the next term's first quorum write, and that term."""
    settings = [
        f"seed={seed}",
        f"faults=[{', '.join(faults)}]",
        f"stop.max_time_s={loss_s + RECOVERY_S}",
        "stop.target_macro_recall=0",
    ]
    with campaign.start_job(f"takeover-{seed}-{len(faults)}", settings) as job:
        if not campaign.expect_success(job):
            return None
        terms = [row for row in job.run.read_events() if isinstance(row, TermStarted)]
        term = next(row for row in terms if row.time_us >= to_microseconds(loss_s))
        takeover_s = to_seconds(term.time_us) - loss_s
        limit_s = job.read_summary()["pass_window_s"] / 2
        campaign.expect(takeover_s < limit_s, f"takeover_s = {takeover_s}, W/2 = {limit_s}", job)
        return takeover_s, term


def run_seed(campaign: Campaign, seed: int) -> tuple[float, float] | None:
    generator = random.Random(seed)
    loss_s = generator.randint(*LOSS_RANGE_S)
    faults = [f"{{at_s = {loss_s}, targets = ['aggregator'], disk = 'empty'}}"]
    if (first := measure_takeover(campaign, seed, loss_s, faults)) is None:
        return None
    one_loss_s, term = first
    second_s = max(to_seconds(term.time_us) - generator.uniform(0.5, MAX_LEAD_S), loss_s)
    faults.append(
        f"{{at_s = {second_s}, targets = ['satellite-{term.satellite}'], disk = 'empty'}}"
    )
    if (second := measure_takeover(campaign, seed, loss_s, faults)) is None:
        return None
    print_result(seed=seed, one_loss_s=one_loss_s, two_losses_s=second[0])
    return one_loss_s, second[0]


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "faults.toml")
    parser.add_argument("--seeds", type=int, default=40)
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        if results := campaign.map_jobs(partial(run_seed, campaign), range(1, arguments.seeds + 1)):
            one_loss_s, two_losses_s = zip(*results, strict=True)
            print_result(
                median_one_loss_s=statistics.median(one_loss_s),
                max_one_loss_s=max(one_loss_s),
                median_two_losses_s=statistics.median(two_losses_s),
                max_two_losses_s=max(two_losses_s),
                failure_count=campaign.failure_count,
            )


if __name__ == "__main__":
    main()
