"""The first sentence of a sweep's report."""

import statistics
from collections.abc import Sequence
from functools import partial

from orbitsplit.experiment.analysis.report.charts import HOUR_S
from orbitsplit.experiment.analysis.report.comparisons import (
    Comparison,
    Difference,
    collect_values,
    compare_recalls,
    compare_target_times,
    has_one_target,
    select_recall_column,
)
from orbitsplit.experiment.analysis.report.page import join_names
from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup
from orbitsplit.experiment.sweep.central_reference import is_central

MAX_NUMBER_COUNT = 8


def describe_best_setting(groups: Sequence[JobGroup]) -> str:
    """Rank by the median time to a common target if a setting has one, and else by the final recall.

    Central training is a reference, so it competes only with itself. A setting whose jobs failed as
    often as they completed has results of its luckiest seeds only, so it yields to any other.
    """
    complete = [
        group for group in groups if any(job.is_complete and job.metrics for job in group.jobs)
    ]
    candidates = [group for group in complete if not is_central(group.jobs[0].inputs)] or complete
    if not candidates:
        return "No job is complete, so no setting is the best yet."
    scope = " apart from central training" * (len(candidates) < len(complete))
    unreliable = [
        group
        for group in candidates
        if group.failed_count >= sum(job.is_complete for job in group.jobs)
    ]
    omitted = [group.number for group in unreliable] if len(unreliable) < len(candidates) else []
    candidates = [group for group in candidates if group.number not in omitted]
    times_s = {group.number: group.compute_median_target_time_s() for group in candidates}
    compare: Comparison
    if any(times_s.values()) and has_one_target(*candidates):
        best = min(candidates, key=lambda group: times_s[group.number] or float("inf"))
        result = f"a median time to target of {(times_s[best.number] or 0) / HOUR_S:,.2f} h"
        rivals, compare = (
            [group for group in candidates if times_s[group.number]],
            compare_target_times,
        )
    else:
        column = select_recall_column(*candidates)

        def compute_mean_recall(group: JobGroup) -> float:
            recalls = collect_values(group, lambda job: job.get_final_metric(column)).values()
            return statistics.fmean(recalls or [0])

        best = max(candidates, key=compute_mean_recall)
        result = f"a mean final macro recall of {compute_mean_recall(best):.3f}"
        result += " on the relays' own species" * (column != "macro_recall")
        rivals, compare = candidates, partial(compare_recalls, column=column)
    if best.failed_count:
        result += f", although {best.failed_count} of its {len(best.jobs)} jobs failed"
    if len(groups) == 1:
        return f"The only setting has {result}."
    scope += " so far" * any(
        job.state in ("pending", "running", "interrupted") for group in groups for job in group.jobs
    )
    sentence = f"The best setting{scope} is no. {best.number} ({best.label}), with {result}"
    differences = {str(group.number): compare(group, best) for group in rivals if group is not best}
    if numbers := [
        key
        for key, item in differences.items()
        if isinstance(item, Difference) and not item.is_resolved()
    ]:
        sentence += (
            f"; these seeds cannot tell it apart from no. {join_names(numbers, MAX_NUMBER_COUNT)}"
        )
    if numbers := [key for key, item in differences.items() if isinstance(item, str)]:
        sentence += f"; it is not comparable with no. {join_names(numbers, MAX_NUMBER_COUNT)}"
    if omitted:
        names = join_names(list(map(str, omitted)), MAX_NUMBER_COUNT)
        sentence += f"; at least half of the ended jobs of no. {names} failed"
    return f"{sentence}."
