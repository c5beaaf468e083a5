"""Runs a campaign of seeds, and prints the first violation of each promise in each seed.

`python -m tests.seeded --replay N --output DIRECTORY` keeps the run directory of seed N.
"""

import argparse
import gc
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter
from functools import partial
from pathlib import Path

from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import FIRST_GROUND_SEED, PROFILE_SHARES, TYPE_SEED_OFFSET, get_profile
from tests.seeded.trial import Trial

# By a profile that reaches them.
REQUIRED_BRANCHES = {
    "within_budget": (
        "archive_repair", "crash_before_history", "crash_before_send", "crash_before_store",
        "crash_during_send", "crash_inside_joint_change", "gradient_stale",
        "late_acknowledgement_after_restart", "refused_duplicate", "refused_stale",
        "stale_before_upload", "upload_assembled_from_parts",
    ),
    "disks_survive": (
        "aggregator_lost_quorum", "cold_start", "non_member_stops_campaign", "resume",
        "stale_aggregator_rejected", "successor_did_not_take_over", "takeover_during_takeover",
        "takeover_fetches_blobs", "takeover_follows_new_replica_set",
        "takeover_inside_joint_change",
    ),
    "disks_lost": ("outcome_from_archive", "corrupt_blob_found"),
}  # fmt: skip

GROUND_BRANCHES = {
    "within_budget": (
        "bundle_detour", "bundle_without_space", "duplicate_bundle_dropped", "grant_lacks_volume",
        "grant_waits_for_space", "refused_stale", "routes_changed_by_status",
        "refusal_derived", "upload_assembled_from_parts", "upload_retransmitted",
    ),
    "disks_survive": ("aggregator_lost_quorum", "cold_start", "resume"),
    "disks_lost": ("outcome_from_archive",),
}  # fmt: skip


def run_seed(seed, compares_checkers=False):
    """Return the seed, its first violation of each promise, its branch counts and its CPU time."""
    started_s, violations, branch_counts = time.process_time(), {}, Counter()
    try:
        trial = Trial(seed)
        branch_counts = trial.world.branch_counts
        trial.run(None, compares_checkers)
    except ViolationError as error:
        for text in error.args:
            violations.setdefault(text.partition(":")[0], text)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        violations["exception"] = f"exception: {error!r} in {frame.name}"
    return seed, violations, branch_counts, time.process_time() - started_s


def replay_seed(seed, run_directory, compares_checkers):
    trial = Trial(seed)
    print(
        f"{trial.profile}: W = {trial.world.timing.pass_window_us / 1e6:g} s, "
        f"{trial.world.node_table}, a record crosses a link in {trial.specification.crossing_s:.3g} s"
    )
    try:
        trial.run(run_directory, compares_checkers)
    except ViolationError as error:
        sys.exit("\n".join(error.args))


def run_campaign(seeds, worker_count, compares_checkers):
    failure_count, branch_counts, promise_counts, cpu_times_s = 0, Counter(), Counter(), Counter()
    gc.freeze()
    gc.set_threshold(
        200_000
    )  # A trial keeps its rows, so frequent collections cost 10% and free little.
    with multiprocessing.get_context("fork").Pool(worker_count, maxtasksperchild=200) as pool:
        run_trial = partial(run_seed, compares_checkers=compares_checkers)
        for seed, violations, counts, cpu_s in pool.imap_unordered(run_trial, seeds):
            branch_counts += counts
            cpu_times_s[get_profile(seed)] += cpu_s
            promise_counts.update(violations.keys())
            failure_count += bool(violations)
            for text in violations.values():
                print(f"seed {seed} ({get_profile(seed)}) {text}", flush=True)
    is_on_ground = min(seeds) % TYPE_SEED_OFFSET >= FIRST_GROUND_SEED
    required = GROUND_BRANCHES if is_on_ground else REQUIRED_BRANCHES
    unreached = [
        name
        for profile in cpu_times_s
        for name in required.get(profile, ())
        if not branch_counts[name]
    ]
    print(f"branches: {dict(sorted(branch_counts.items()))}")
    print(f"CPU seconds: { {name: round(time_s) for name, time_s in cpu_times_s.items()} }")
    print(f"unreached branches: {unreached}")
    print(f"{len(seeds)} seeds, {failure_count} with a violation: {dict(promise_counts)}")
    sys.exit(1 if failure_count or unreached else 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=400)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument(
        "--profiles",
        nargs="+",
        choices=PROFILE_SHARES,
        default=PROFILE_SHARES,
        help="skip the seeds of the others",
    )
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--checker",
        action="store_true",
        help="have checker/ judge P4 and F2 too, and list each disagreement",
    )
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--output", type=Path, help="a new run directory, with --replay")
    arguments = parser.parse_args()
    if arguments.replay is not None:
        replay_seed(arguments.replay, arguments.output, arguments.checker)
        return
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    selected = [seed for seed in seeds if get_profile(seed) in arguments.profiles]
    run_campaign(selected, arguments.workers, arguments.checker)


if __name__ == "__main__":
    main()
