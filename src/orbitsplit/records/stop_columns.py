"""The columns of `metrics.csv` on which a job with local tensors stops (docs/reference/regions.md)."""

from orbitsplit.records.run import Run

LOCAL_PREFIX = "local_"


def stops_on_relay_models(run: Run) -> bool:
    """Before format 6, a job stopped on the columns that it named."""
    return bool(run.info.get("model", {}).get("local_names")) and run.learning_format >= 6


def select_stop_column(metric: str, uses_relay_models: bool) -> str:
    """Return the column for a `metric` of `[stop]`, without the split's prefix."""
    return LOCAL_PREFIX + metric.removeprefix(LOCAL_PREFIX) if uses_relay_models else metric
