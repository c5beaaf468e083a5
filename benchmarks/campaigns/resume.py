"""Kills a job's launcher, and so all of its processes, at random progress, and resumes the job.

The first kills fall in start-up. Each kill must end a running job. The record is verified after
each, no version that was written before a kill may change, and the final history must be that of
an uninterrupted job. Each resume draws its number of processes.
"""

import random
from functools import partial

from harness import (
    TINY_SCENARIO_PATH,
    Campaign,
    create_parser,
    list_checkpoint_settings,
    open_campaign,
    print_result,
)

START_UP_FILES = ("scenario.toml", "run.json")  # a kill follows the creation of each
PROCESS_LIMITS = (1, 2, 5, 16, 1000)
MAX_KILL_PROGRESS = 0.6  # of the job's versions, which leaves the last kill time to arrive


def run_job(campaign: Campaign, kill_count: int, version_count: int, seed: int) -> None:
    settings, generator = list_checkpoint_settings(seed), random.Random(seed)
    versions = sorted(
        generator.uniform(0, MAX_KILL_PROGRESS * version_count) for _ in range(kill_count)
    )
    with campaign.start_job(f"resume-{seed}", settings) as first_job:
        job, seen_digests, landed_count = first_job, [], 0
        for trigger in (*START_UP_FILES, *versions):
            if isinstance(trigger, str):
                has_landed = job.wait_until((job.directory / trigger).exists) and job.kill()
                campaign.expect(has_landed, f"the job had ended before {trigger} existed", job)
            else:
                has_landed = job.wait_for_own_status() and campaign.expect_kill(job, trigger)
            landed_count += has_landed
            if (job.directory / "run.json").exists():
                campaign.expect_no_violation(first_job)
                seen_digests.append(job.read_digests())
            first_job.has_failure |= job.has_failure
            options = [f"--processes={generator.choice(PROCESS_LIMITS)}"]
            job = campaign.resume_job(job, settings, options=options)
        expected_count = len(START_UP_FILES) + kill_count
        campaign.expect(landed_count == expected_count, f"{landed_count} kills landed", first_job)
        if not campaign.expect_success(job):
            first_job.has_failure = True
            return
        digest_count = len(job.read_digests())
        campaign.expect(
            job.has_kept_versions(seen_digests),
            "a version changed after a resume",
            first_job,
        )
        first_job.has_failure |= not campaign.expect_uninterrupted_result(job, settings)
        print_result(seed=seed, kill_count=landed_count, version_count=digest_count - 1)


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    parser.add_argument("--kills", type=int, default=20, help="of each job, after start-up")
    arguments = parser.parse_args()
    arguments.set += ["stop.target_macro_recall=0", f"stop.max_versions={arguments.versions}"]
    with open_campaign(arguments) as campaign:
        run_seed = partial(run_job, campaign, arguments.kills, arguments.versions)
        first_seed = arguments.first_seed
        campaign.map_jobs(run_seed, range(first_seed, first_seed + arguments.seeds))


if __name__ == "__main__":
    main()
