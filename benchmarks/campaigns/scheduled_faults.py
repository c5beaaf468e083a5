"""Runs a scenario's `[[faults]]` for several seeds, beside the same jobs without faults."""

import contextlib
import statistics
import threading
from functools import partial
from typing import Any

from harness import SCENARIO_DIRECTORY, Campaign, create_parser, open_campaign, print_result

from orbitsplit.records.events import FaultFired, TermStarted
from orbitsplit.records.run import Run
from orbitsplit.units import to_seconds

VARIANTS = {
    "faults": ((), ()),
    "packed": ((), ("--processes=8",)),
    "no_faults": (("faults=[]",), ("--processes=8",)),
}
UNPACKED_JOB_LOCK = threading.Lock()  # one job at a time has a process per node


def list_takeover_times_s(run: Run) -> list[float]:
    """Return the time from each crash or pause of an aggregator to the next term's first write."""
    times_s, aggregator, loss_us = [], None, None
    for row in sorted(run.read_events(), key=lambda row: row.time_us):
        if isinstance(row, TermStarted):
            if loss_us is not None:
                times_s.append(to_seconds(row.time_us - loss_us))
            aggregator, loss_us = row.satellite, None
        elif isinstance(row, FaultFired) and aggregator in row.nodes and loss_us is None:
            loss_us = row.time_us if row.kind in ("crash", "pause") else None
    return times_s


def run_job(campaign: Campaign, key: tuple[int, str]) -> dict[str, Any] | None:
    seed, variant = key
    settings, options = VARIANTS[variant]
    with (
        contextlib.nullcontext() if options else UNPACKED_JOB_LOCK,
        campaign.start_job(f"{variant}-{seed}", (f"seed={seed}", *settings), options) as job,
    ):
        if not campaign.expect_success(job):
            return None
        summary, progress = job.read_summary(), job.read_measures("P4")
        for field in ("unfired_faults", "cold_start_count", "unplanned_faults"):
            campaign.expect(not summary[field], f"{field} = {summary[field]}", job)
        takeover_times_s = list_takeover_times_s(job.run)
        limit_s = summary["pass_window_s"] / 2
        campaign.expect(
            max(takeover_times_s, default=0) < limit_s,
            f"takeovers took {takeover_times_s} s, but W/2 = {limit_s} s",
            job,
        )
        result = print_result(
            seed=seed,
            variant=variant,
            fault_count=len(summary["faults"]),
            pass_window_s=summary["pass_window_s"],
            median_eligible_gap_s=progress["median_eligible_gap_s"],
            max_eligible_gap_s=progress["max_eligible_gap_s"],
            max_gap_s=progress["max_gap_s"],
            takeover_times_s=takeover_times_s,
            final_macro_recall=summary["final_macro_recall"],
        )
        return result | {"digests": job.read_digests()}


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "faults.toml")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--max-recall-difference", type=float, default=0.03)
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        keys = [(seed + 1, variant) for seed in range(arguments.seeds) for variant in VARIANTS]
        results = campaign.map_jobs(partial(run_job, campaign), keys)
        if len(results) < len(keys):
            return
        faulty, packed, fault_free = (results[index :: len(VARIANTS)] for index in range(3))
        for first, second in zip(faulty, packed, strict=True):
            campaign.expect(
                first["digests"] == second["digests"],
                f"seed {first['seed']} has other digests with --processes 8",
            )
        recall, fault_free_recall = (
            statistics.mean(result["final_macro_recall"] for result in group)
            for group in (faulty, fault_free)
        )
        campaign.expect(
            abs(recall - fault_free_recall) <= arguments.max_recall_difference,
            f"macro recall is {recall:.3f} with faults and {fault_free_recall:.3f} without",
        )
        times_s = [time_s for result in faulty for time_s in result["takeover_times_s"]]
        print_result(
            median_eligible_gap_s=statistics.median(r["median_eligible_gap_s"] for r in faulty),
            max_eligible_gap_s=max(result["max_eligible_gap_s"] for result in faulty),
            median_takeover_s=statistics.median(times_s) if times_s else None,
            max_takeover_s=max(times_s, default=None),
            macro_recall=recall,
            fault_free_macro_recall=fault_free_recall,
            failure_count=campaign.failure_count,
        )


if __name__ == "__main__":
    main()
