"""A job's curves for the pages that draw no figure: its short page and its live one."""

from collections.abc import Mapping, Sequence
from typing import Any

from orbitsplit.experiment.analysis.report.charts import HOUR_S
from orbitsplit.experiment.analysis.report.page import Curve, Curves
from orbitsplit.experiment.analysis.report.targets import Target
from orbitsplit.experiment.measures import list_class_recalls


def build_job_curves(metrics: Sequence[Mapping[str, Any]], target: Target) -> Curves:
    series = {
        "Macro recall": [row["macro_recall"] for row in metrics],
        "Worst species": [min(list_class_recalls(row).values(), default=None) for row in metrics],
        target.label: [row.get(target.column) for row in metrics],
    }
    hours = [row["time_s"] / HOUR_S for row in metrics]
    curves = [Curve(label, index, hours, series[label]) for index, label in enumerate(series)]
    return Curves("recall_by_time", target.format_title("simulated time"), curves, target.value)
