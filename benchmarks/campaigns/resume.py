"""Kills a job's launcher, and so all of its processes, at random progress, and resumes the job.

The first kills fall in start-up and the last in the drain. Each must end a running job. The record
is verified after each, no version that was written before a kill may change, and the final history
must be that of an uninterrupted job. Each resume draws its number of processes.
"""

import random
from collections.abc import Sequence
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
MAX_JOB_COUNT = 8  # of each seed, until all of its kills have arrived


def run_job(
    campaign: Campaign, name: str, seed: int, triggers: Sequence[str | float]
) -> tuple[int, int]:
    """Kill and resume a job at each of `triggers`. Return the kill count and the last version."""
    settings, generator = list_checkpoint_settings(seed), random.Random(name)
    with campaign.start_job(name, settings) as first_job:
        job, seen_digests, kill_count = first_job, [], 0
        for trigger in triggers:
            if isinstance(trigger, str):
                is_due = job.wait_until((job.directory / trigger).exists)
            else:
                is_due = job.wait_for_own_status() and job.wait_for_progress(trigger)
            if not (is_due and job.is_running()):
                break
            has_landed = job.kill()
            kill_count += has_landed
            if (job.directory / "run.json").exists():
                campaign.expect_no_violation(first_job)
                seen_digests.append(job.read_digests())
            options = [f"--processes={generator.choice(PROCESS_LIMITS)}"]
            job = campaign.resume_job(job, settings, options=options)
            if not has_landed:
                break
        if not campaign.expect_success(job):
            first_job.has_failure = True
            return kill_count, 0
        campaign.expect(
            job.has_kept_versions(seen_digests), "a version changed after a resume", first_job
        )
        first_job.has_failure |= not campaign.expect_uninterrupted_result(job, settings)
        return kill_count, len(job.read_digests()) - 1


def run_kills(campaign: Campaign, kill_count: int, version_count: int, seed: int) -> None:
    generator = random.Random(seed)
    versions = sorted(generator.uniform(0, version_count) for _ in range(kill_count - 1))
    triggers, landed_count = [*START_UP_FILES, *versions, version_count], 0
    # A job can end before a late kill arrives. Another job then takes the remaining ones.
    for attempt in range(MAX_JOB_COUNT):
        name = f"resume-{seed}-{attempt}"
        job_kill_count, last_version = run_job(campaign, name, seed, triggers[landed_count:])
        landed_count += job_kill_count
        if landed_count == len(triggers):
            break
    campaign.expect(landed_count == len(triggers), f"seed {seed}: {landed_count} kills landed")
    print_result(
        seed=seed, job_count=attempt + 1, kill_count=landed_count, version_count=last_version
    )


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    parser.add_argument("--kills", type=int, default=20, help="of each job, after start-up")
    arguments = parser.parse_args()
    arguments.set += ["stop.target_macro_recall=0", f"stop.max_versions={arguments.versions}"]
    with open_campaign(arguments) as campaign:
        run_seed = partial(run_kills, campaign, arguments.kills, arguments.versions)
        first_seed = arguments.first_seed
        campaign.map_jobs(run_seed, range(first_seed, first_seed + arguments.seeds))


if __name__ == "__main__":
    main()
