"""The columns of `metrics.csv` on which a job with local tensors stops (docs/reference/regions.md)."""

from collections.abc import Mapping
from typing import Any

from orbitsplit.records.format_history import read_format_history

LOCAL_PREFIX = "local_"


def stops_on_relay_models(info: Mapping[str, Any]) -> bool:
    """`info` is `run.json`. A job that began before format 6 keeps the columns that it names."""
    has_local_tensors = bool(info.get("model", {}).get("local_names"))
    return has_local_tensors and read_format_history(info).initial_format >= 6


def select_stop_column(metric: str, uses_relay_models: bool) -> str:
    """Return the column for a `metric` of `[stop]`, without the split's prefix."""
    return LOCAL_PREFIX + metric.removeprefix(LOCAL_PREFIX) if uses_relay_models else metric
