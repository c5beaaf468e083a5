"""The metric that a job's target names, which the learning curves show."""

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from orbitsplit.records.run import Run
from orbitsplit.records.stop_columns import LOCAL_PREFIX, select_stop_column, stops_on_relay_models


class Target(NamedTuple):
    column: str = "macro_recall"  # of metrics.csv
    label: str = "Macro recall"
    value: float = 0.0  # 0: the job has no target

    def format_title(self, axis_name: str) -> str:
        subject = "Recall" if self.column == Target().column else self.label
        return f"{subject} against {axis_name}"


# A version alone has the untrained values of `model.local`.
_LOCAL_DEFAULT = Target("local_macro_recall", "Local macro recall")


def read_target(run: Run) -> Target:
    has_local_tensors = bool(run.info.get("model", {}).get("local_names"))
    is_validated = run.info.get("stop_split") == "validation"
    stop = run.settings["stop"]
    return select_target(stop, has_local_tensors, is_validated, stops_on_relay_models(run))


def select_target(
    stop: Mapping[str, Any], has_local_tensors: bool, is_validated: bool, uses_relay_models: bool
) -> Target:
    """Return the column on which the job stops, or the test set's macro recall if there is none."""
    metric = select_stop_column(stop.get("target_metric", "macro_recall"), uses_relay_models)
    value = stop.get("target_value", 0) if "target_metric" in stop else stop["target_macro_recall"]
    if not value:
        return _LOCAL_DEFAULT if has_local_tensors else Target()
    name, _, index = metric.rpartition("_")
    name = name if index.isdecimal() else metric
    label = name.replace("_", " ").replace("auroc", "AUROC")
    if index.isdecimal():
        label += f" of class {index}"
    if is_validated:
        metric, label = f"validation_{metric}", f"validation {label}"
    return Target(metric, label[0].upper() + label[1:], float(value))


def select_common_target(targets: Iterable[Target]) -> Target:
    """Return one of `targets` if all that have a value or a local column name one, and else a default."""
    by_column = {
        target.column: target
        for target in sorted(targets, key=lambda target: target.value)
        if target.value or target == _LOCAL_DEFAULT
    }
    if len(by_column) == 1:
        return by_column.popitem()[1]
    return _LOCAL_DEFAULT if any(LOCAL_PREFIX in column for column in by_column) else Target()
