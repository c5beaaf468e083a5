"""Training stops for a plateau where `metrics.csv` shows the first one, and nowhere else.

P4's rules 1 and 2 hold until training stops, so an early stop could hide a missed deadline.
"""

import math

from orbitsplit.records.events import TrainingStopped
from orbitsplit.records.layout import METRICS_FILE
from orbitsplit.records.stop_columns import select_stop_column, stops_on_relay_models
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_plateau_stop(records: RunRecords, check: Check) -> None:
    stop, stops = records.scenario.stop, records.get_rows(TrainingStopped)
    is_claimed = bool(stops) and stops[-1].reason == "plateau"
    if not records.is_finished or not (is_claimed or stop.plateau_versions):
        return
    rows, column = records.run.training_metrics, stop.plateau_metric or "macro_recall"
    column = select_stop_column(column, stops_on_relay_models(records.run))
    sign = -1 if column.endswith("loss") else 1
    prefix = "validation_" if records.run.info.get("stop_split") == "validation" else ""
    column, has_local_tensors = (
        prefix + column,
        records.run.info.get("model", {}).get("local_names"),
    )
    if not rows or not all(isinstance(row.get(column), int | float) for row in rows):
        check.omissions.append(f"the stop on a plateau, because {METRICS_FILE} lacks {column}")
        return
    # The count starts at the last improvement, a fork, or a version whose local tensors are lost.
    fork_version = max((entry.version for entry in records.scenario.before_fork), default=0)
    best, improved_version, plateau_version = -math.inf, 0, None
    for version, row in enumerate(rows):
        if sign * row[column] > best + (stop.plateau_min_improvement or 0):
            best, improved_version = sign * row[column], version
        elif has_local_tensors and math.isnan(row[column]):
            is_unknown = math.isnan(row.get(f"{prefix}local_macro_recall") or 0)
            improved_version = version if is_unknown else improved_version
        if version - max(improved_version, fork_version) >= (stop.plateau_versions or math.inf):
            plateau_version = version
            break
    if plateau_version is None and is_claimed:
        check.add_violation(
            f"training stopped for a plateau at version {len(rows) - 1}, but {column} in "
            f"{METRICS_FILE} shows none"
        )
    elif plateau_version is not None and plateau_version < len(rows) - 1:
        check.add_violation(
            f"{column} in {METRICS_FILE} completed a plateau at version {plateau_version}, but "
            f"training continued until version {len(rows) - 1}"
        )
