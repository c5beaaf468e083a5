"""What a reader must know before reading a page's numbers."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from orbitsplit.experiment.analysis.report.comparisons import (
    has_identical_jobs,
    is_time_a_round_count,
)
from orbitsplit.experiment.analysis.report.page import join_names
from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup, JobResult
from orbitsplit.experiment.analysis.report.verdicts import Verdict
from orbitsplit.experiment.job.formulas import CURRENT_FORMULAS, describe_formulas
from orbitsplit.experiment.job.resolved_inputs import DIGESTS_KEY
from orbitsplit.experiment.sweep.central_reference import is_central
from orbitsplit.records.events import ColdStarted
from orbitsplit.records.run import Run
from orbitsplit.units import to_seconds

MAX_NAME_COUNT = 8
ROUND_COUNT_NOTICE = (
    "Time to target only counts rounds here: in {count} of the {total} jobs that reached it, it is "
    "the number of versions times the round's fixed duration, which slower links do not lengthen. "
    'To compare systems, use round.commit_rule = "buffer" or "all", or a fixed stop.max_time_s, as '
    "the study.toml of orbitsplit init does."
)
FIXED_STEP_NOTICE = (
    "These jobs have different cuts, but sensor_step_s gives their sensors the same step times, so "
    "a deeper cut seems faster than it is. To compare cuts, give speeds: training.sensor_mflop_s, "
    "mflop_s of each type, or the column sensor_mflop_s of sensors.path."
)
_REPETITION_NOTICE = "A new run of the same settings can give other results."
_COLD_START_CAUSES = {"resume": "a resume could not replay the job", "quorum_lost": "quorum lost"}


def list_job_notices(run: Run, summary: Mapping[str, Any]) -> list[str]:
    notices = []
    if (formulas := describe_formulas(run, summary.get("version_count"))) != CURRENT_FORMULAS:
        notices.append(f"This job ran under the formulas of {formulas}. {_REPETITION_NOTICE}")
    if indices := summary.get("unfired_faults"):
        names = join_names([f"faults[{index}]" for index in indices], MAX_NAME_COUNT)
        notices.append(f"{names} never fired, so no result or verdict shows the effect.")
    if relays := summary.get("unmerged_relays"):
        notices.append(
            f"The final model has no contribution of {join_names(relays, MAX_NAME_COUNT)}."
        )
    if summary.get("digests_may_differ"):
        notices.append(_format_machine_notice("This job", [summary]))
    cold_starts = [
        f"at {to_seconds(row.time_us):,.1f} s ({_COLD_START_CAUSES.get(row.reason, row.reason)})"
        for row in run.read_events()
        if isinstance(row, ColdStarted)
    ]
    if cold_starts:
        notices.append(
            f"The simulator made a cold start {join_names(cold_starts, MAX_NAME_COUNT)}: it "
            "restarted every node from the newest stored state. That is not the protocol's recovery."
        )
    return notices


def list_sweep_notices(
    jobs: Sequence[JobResult], groups: Sequence[JobGroup], verdicts: Mapping[str, Verdict]
) -> list[str]:
    def name_jobs(is_named: Callable[[JobResult], object]) -> str:
        return join_names([job.name for job in jobs if is_named(job)], MAX_NAME_COUNT)

    notices = []
    if names := name_jobs(lambda job: job.name in verdicts and not verdicts[job.name]["passed"]):
        notices.append(f"{names} violated a promise or could not be checked; see Promises below.")
    reached_jobs = [job for job in jobs if job.target_time_s and not is_central(job.inputs)]
    count = sum(map(is_time_a_round_count, reached_jobs))
    if len(groups) > 1 and 2 * count > len(reached_jobs):
        notices.append(ROUND_COUNT_NOTICE.format(count=count, total=len(reached_jobs)))
    if _has_cuts_with_equal_step_times(jobs):
        notices.append(FIXED_STEP_NOTICE)
    if numbers := [str(group.number) for group in groups if has_identical_jobs(group)]:
        notices.append(
            f"Several seeds gave the same final model in setting {join_names(numbers, MAX_NAME_COUNT)}. "
            "The results and their differences count each such value once. Sweep seed to get replicates."
        )
    if names := name_jobs(lambda job: job.formulas != CURRENT_FORMULAS):
        notices.append(
            f"{names} ran wholly or partly under an earlier release's formulas. {_REPETITION_NOTICE} "
            "Only jobs with the same formulas count as seeds of one setting."
        )
    if names := name_jobs(lambda job: job.run and job.run.info.get("model", {}).get("local_names")):
        notices.append(
            f"The relays of {names} have local tensors (model.local). Only the local metrics and the "
            "results by region and by species use those. All others are of the shared version, in which they are untrained."
        )
    if names := name_jobs(lambda job: job.summary.get("unfired_faults")):
        notices.append(f"A fault never fired in {names}, so no result or verdict shows its effect.")
    if names := name_jobs(lambda job: job.summary.get("unmerged_relays")):
        notices.append(
            f"Some relays are in no version of {names}; see starved_relay_count in results.csv."
        )
    if names := name_jobs(lambda job: job.summary.get("digests_may_differ")):
        notices.append(_format_machine_notice(names, [job.summary for job in jobs]))
    if names := name_jobs(lambda job: job.summary.get("cold_start_count")):
        notices.append(
            f"The simulator made a cold start in {names}. That is not the protocol's recovery."
        )
    return notices


def _has_cuts_with_equal_step_times(jobs: Sequence[JobResult]) -> bool:
    """Return whether two jobs' sensors have the same times, but other cuts with other arithmetic."""
    groups = defaultdict[str, set[tuple[str, str]]](set)  # by the digest of the rates and times
    for run in (job.run for job in jobs if job.run and not is_central(job.inputs)):
        if digest := run.info.get(DIGESTS_KEY, {}).get("sensors"):
            types = run.info.get("sensor_types") or [run.info | {"cut": run.info["model"]["cut"]}]
            cuts, flops = (
                [item.get(key) for item in types] for key in ("cut", "sensor_step_flop_counts")
            )
            groups[digest].add((repr(cuts), repr(flops)))
    return any(
        all(len(set(column)) > 1 for column in zip(*group, strict=True))
        for group in groups.values()
    )


def _format_machine_notice(subject: str, summaries: Sequence[Mapping[str, Any]]) -> str:
    texts = [summary.get("machine_differences") or "" for summary in summaries]
    differences = dict.fromkeys(part for text in texts if text for part in text.split("; "))
    return (
        f"{subject} ran on a machine that may round differently "
        f"({'; '.join(differences) or 'mixed CPUs or builds'}), so digests and results may differ "
        "from those of a single machine type."
    )
