"""Moves half of the sensors every few minutes, and compares their steps with the fixed sensors'.

In the `unannounced` variant, the old relay is never notified of a move, and sensor links lose,
duplicate and reorder messages. The job's verdict covers stale and misrouted gradients.
"""

import itertools
from functools import partial

from harness import SCENARIO_DIRECTORY, Campaign, create_parser, open_campaign, print_result

MIN_STEP_RATIO = 0.5
VARIANTS = {
    "notified": [],
    "unannounced": [
        "mobility.unannounced_fraction=1",
        'links.impairments=[{tier = "sensor", loss_fraction = 0.01, duplicate_fraction = 0.05, '
        "late_fraction = 0.02, late_delay_s = 120}]",
    ],
}


def run_job(campaign: Campaign, settings: list[str], key: tuple[int, str]) -> None:
    seed, variant = key
    with campaign.start_job(
        f"{variant}-{seed}", [f"seed={seed}", *settings, *VARIANTS[variant]]
    ) as job:
        if not campaign.expect_success(job):
            return
        gradients, steps = job.read_measures("F3"), job.read_measures("P5")["step_counts"]
        moving_count = gradients["moving_sensor_count"]
        moving_steps = gradients["moving_sensor_applied_count"]
        fixed_count = job.run.info["sensor_count"] - moving_count
        fixed_steps = gradients["applied_count"] - moving_steps
        step_ratio = (moving_steps / moving_count) / (fixed_steps / fixed_count)
        campaign.expect(steps["open"] == 0, f"{steps['open']} steps have no outcome", job)
        campaign.expect(step_ratio >= MIN_STEP_RATIO, f"step_ratio = {step_ratio:.3f}", job)
        print_result(
            seed=seed,
            variant=variant,
            moving_sensor_count=moving_count,
            step_ratio=step_ratio,
            **{f"{outcome}_step_count": count for outcome, count in steps.items()},
            refused_gradient_count=gradients["refused_count"],
            final_macro_recall=job.read_summary()["final_macro_recall"],
        )


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "lab.toml")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--versions", type=int, default=15)
    parser.add_argument("--mean-dwell-s", type=float, default=180)
    arguments = parser.parse_args()
    settings = [
        "mobility.mobile_fraction=0.5",
        f"mobility.mean_dwell_s={arguments.mean_dwell_s}",
        "stop.target_macro_recall=0",
        f"stop.max_versions={arguments.versions}",
    ]
    with open_campaign(arguments) as campaign:
        keys = itertools.product(range(1, arguments.seeds + 1), VARIANTS)
        campaign.map_jobs(partial(run_job, campaign, settings), keys)


if __name__ == "__main__":
    main()
