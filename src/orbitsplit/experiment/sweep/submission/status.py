"""The state of the sweep in a store."""

from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.store import Store, StoreDeniedError, is_prepared
from orbitsplit.experiment.sweep.log.entries import REPORT_LEASE
from orbitsplit.experiment.sweep.log.status import LogStatus
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog


def read_store_status(store: Store) -> dict[str, Any]:
    try:
        if not is_prepared(store):
            raise InputError(f"{store.url} is not the store of a sweep")
    except StoreDeniedError as error:
        raise InputError(f"the store denies access: {error}") from error
    (log := SweepLog(store)).read_entries()
    status = LogStatus(log, "worker")
    names = [name for name in log.state.jobs if name != REPORT_LEASE]
    jobs = {name: status.describe_job(name) or status.describe_wait(name) for name in names}
    state = "running" if status.is_live() else "interrupted"
    state = "finished" if log.state.is_complete() else state
    return {"state": state, "jobs": jobs, "commands": status.describe_workers()}
