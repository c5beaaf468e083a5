"""Kills a job's launcher, and so all of its processes, at random times, and resumes the job.

The times cover start-up too. The record is verified after each kill, and no version that was
written before a kill may change.
"""

import contextlib
import random
import subprocess
from functools import partial

from harness import TINY_SCENARIO_PATH, Campaign, create_parser, open_campaign, print_result


def run_job(campaign: Campaign, max_kill_count: int, max_delay_s: float, seed: int) -> None:
    settings, generator = [f"seed={seed}"], random.Random(seed)
    with campaign.start_job(f"resume-{seed}", settings) as first_job:
        job, kill_count, seen_digests = first_job, 0, []
        while kill_count < max_kill_count:
            with contextlib.suppress(subprocess.TimeoutExpired):
                job.process.wait(generator.uniform(0, max_delay_s))
                break
            job.kill()
            kill_count += 1
            if (job.directory / "run.json").exists():
                campaign.expect_no_violation(first_job)
                seen_digests.append(job.read_digests())
            job = campaign.resume_job(job, settings)
        if not campaign.expect_success(job):
            first_job.has_failure = True
            return
        digest_count = len(job.read_digests())
        campaign.expect(
            job.has_kept_versions(seen_digests),
            "a version changed after a resume",
            first_job,
        )
        print_result(seed=seed, kill_count=kill_count, version_count=digest_count - 1)


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    parser.add_argument("--kills", type=int, default=20, help="maximum for each job")
    parser.add_argument("--max-delay-s", type=float, default=3, help="from a start to its kill")
    arguments = parser.parse_args()
    arguments.set += ["stop.target_macro_recall=0", f"stop.max_versions={arguments.versions}"]
    with open_campaign(arguments) as campaign:
        run_seed = partial(run_job, campaign, arguments.kills, arguments.max_delay_s)
        campaign.map_jobs(run_seed, range(1, arguments.seeds + 1))


if __name__ == "__main__":
    main()
