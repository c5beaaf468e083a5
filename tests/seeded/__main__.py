"""Runs a campaign of seeds. `python -m tests.seeded --first-seed N --seeds 1` replays seed N."""

import argparse
import multiprocessing
import os
import sys
import traceback
from collections import Counter

from tests.seeded.trial import Trial

REQUIRED_BRANCHES = (
    "aggregator_lost_quorum", "archive_repair", "cold_start", "contribution_superseded",
    "corrupt_blob_found",
    "crash_before_history", "crash_before_send", "crash_before_store", "crash_during_send",
    "crash_inside_joint_change", "gradient_stale", "late_acknowledgement_after_restart",
    "non_member_stops_campaign", "refused_duplicate", "refused_stale", "resume",
    "stale_aggregator_rejected", "stale_before_upload", "successor_did_not_take_over",
    "takeover_during_takeover", "takeover_fetches_blobs", "takeover_follows_new_replica_set",
    "takeover_inside_joint_change", "upload_assembled_from_parts",
)  # fmt: skip


def run_seed(seed):
    trial = Trial(seed)
    try:
        trial.run()
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return seed, f"{trial.mode}: {error!r} in {frame.name}", Counter()
    return seed, None, trial.world.branch_counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=300)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--fail-fast", action="store_true")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    if len(seeds) == 1:
        Trial(seeds[0]).run()
        return
    failure_count, branch_counts = 0, Counter()
    with multiprocessing.get_context("fork").Pool(arguments.workers, maxtasksperchild=200) as pool:
        for seed, failure, counts in pool.imap(run_seed, seeds):
            branch_counts += counts
            if failure:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
                if arguments.fail_fast:
                    sys.exit(1)
    unreached = [name for name in REQUIRED_BRANCHES if not branch_counts[name]]
    print(f"branches: {dict(sorted(branch_counts.items()))}")
    print(f"{len(seeds)} seeds, {failure_count} violations, unreached branches: {unreached}")
    sys.exit(1 if failure_count or unreached else 0)


if __name__ == "__main__":
    main()
