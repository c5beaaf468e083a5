"""Loses more satellites at once than the promises cover.

The job may finish, or fail with a reason. It may not hang, or violate a promise other than P3.
The one exception is a failure that names lost acknowledged contributions: P2 must report exactly those.
"""

import itertools
import re
from functools import partial

from harness import TINY_SCENARIO_PATH, Campaign, create_parser, open_campaign, print_result

import orbitsplit

REPLICAS = "'aggregator', 'replica', 'replica'"
FAULTS = {
    "three_replicas_intact": f"targets = [{REPLICAS}], duration_s = 600",
    "three_replicas_empty": f"targets = [{REPLICAS}], disk = 'empty', duration_s = 600",
    "five_replicas_old": f"targets = [{REPLICAS}, 'replica', 'replica'], disk = 'old', duration_s = 60",
    "three_archive_holders_empty": "targets = ['archive', 'archive', 'archive'], disk = 'empty'",
    "all_satellites_intact": "targets = ['satellites'], duration_s = 600",
    "all_satellites_empty": "targets = ['satellites'], disk = 'empty', duration_s = 600",
    "all_satellites_forever": "targets = ['satellites']",
}
MERGE_PROMISE = "P2"
DURABILITY_PROMISE = "P3"


def run_job(campaign: Campaign, key: tuple[str, int]) -> None:
    name, seed = key
    fault = f"faults=[{{at_s = 1500, trigger = 'acknowledged', {FAULTS[name]}}}]"
    with campaign.start_job(
        f"{name}-{seed}", [f"seed={seed}", "stop.max_versions=6", fault]
    ) as job:
        exit_status, summary = job.wait_for_exit(), job.read_summary()
        if not campaign.expect(exit_status in (0, 1) and bool(summary), job.read_log_tail(), job):
            return
        verdict = orbitsplit.verify_run(job.directory)
        violated = [check.promise for check in verdict.checks if not check.passed]
        # Unless the satellites return with their disks, a version may lose its last copy.
        allowed = [] if name.endswith("_intact") else [DURABILITY_PROMISE]
        if loss := re.search(r"with (\d+) acknowledged contribution", summary["reason"]):
            allowed += [MERGE_PROMISE] if allowed else []
            (check,) = (check for check in verdict.checks if check.promise == MERGE_PROMISE)
            is_reported = check.violation_count == 1 and re.fullmatch(
                rf"{loss[1]} contribution.* in no disk's record", check.violations[0]
            )
            campaign.expect(bool(is_reported), verdict.format_text(), job)
        campaign.expect(set(violated) <= set(allowed), verdict.format_text(), job)
        is_success = summary["status"] == "finished" and not violated
        campaign.expect((exit_status == 0) == is_success, f"exit status {exit_status}", job)
        campaign.expect(bool(summary["faults"] and summary["reason"]), str(summary), job)
        print_result(
            fault=name,
            seed=seed,
            exit_status=exit_status,
            violated=violated,
            **{field: summary[field] for field in ("status", "reason", "cold_start_count")},
        )


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--seeds", type=int, default=1)
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        keys = itertools.product(FAULTS, range(1, arguments.seeds + 1))
        campaign.map_jobs(partial(run_job, campaign), keys)


if __name__ == "__main__":
    main()
