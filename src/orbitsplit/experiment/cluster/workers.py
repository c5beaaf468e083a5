"""The Dask workers that can take a job: those that have answered, with the launcher's own code."""

import time
from typing import Any

import distributed

from orbitsplit.errors import JobError
from orbitsplit.experiment.capacity import Resources
from orbitsplit.experiment.cluster import tasks

WORKER_TIMEOUT_S = 600.0  # a batch system may take a while to start the first one
STRAGGLER_TIMEOUT_S = 30.0  # for the other workers, once one has answered
POLL_INTERVAL_S = 1.0
START_POLL_INTERVAL_S = 0.05


class WorkerTable:
    """Use it from one thread. Others may read `machines`, which is replaced and never changed."""

    def __init__(self, client: distributed.Client) -> None:
        self._client = client
        self.machines: dict[str, Resources] = {}  # by worker address
        self._probes: dict[str, Any] = {}  # the future of each worker that has yet to answer
        self._holders: dict[str | None, Any] = {}  # the future of `hold_worker`, by its worker
        self._polled_s = 0.0

    def update_workers(self, interval_s: float = POLL_INTERVAL_S) -> None:
        """Record which workers joined, replied or left, at most once in `interval_s`. No worker can block it."""
        if time.monotonic() - self._polled_s < interval_s:
            return
        self._polled_s = time.monotonic()
        try:
            workers = sorted(self._client.nthreads())
        except OSError as error:
            raise JobError(f"the Dask scheduler does not answer: {error}") from error
        machines, probes = {}, {}
        for worker in workers:
            probe = self._probes.get(worker)
            if worker in self.machines:
                machines[worker] = self.machines[worker]
            elif probe is None or probe.status in ("cancelled", "lost"):
                probes[worker] = self._client.submit(
                    tasks.measure_worker, workers=[worker], pure=False
                )
            elif probe.done() and (machine := _read_probe(worker, probe)):
                machines[worker] = machine
            elif not probe.done():
                probes[worker] = probe
        self.machines, self._probes = machines, probes

    def suspend_worker(self, worker: str) -> None:
        """Give `worker` no job until it has answered again."""
        self.machines = {other: size for other, size in self.machines.items() if other != worker}

    def hold_worker(self, worker: str | None) -> None:
        """Keep an adaptive cluster from retiring `worker`. With None, make it keep or start one."""
        if worker not in self._holders or self._holders[worker].done():
            self._holders[worker] = self._client.submit(
                tasks.hold_worker, workers=worker and [worker], pure=False
            )

    def wait_for_workers(self) -> list[str]:
        deadline_s = time.monotonic() + WORKER_TIMEOUT_S
        self.update_workers(0)
        while (self._probes or not self.machines) and time.monotonic() < deadline_s:
            if self.machines:
                deadline_s = min(deadline_s, time.monotonic() + STRAGGLER_TIMEOUT_S)
            elif not self._probes:
                self.hold_worker(None)
            time.sleep(START_POLL_INTERVAL_S if self._probes else POLL_INTERVAL_S)
            self.update_workers(0)
        if not self.machines:
            raise JobError(f"the Dask cluster has had no worker for {WORKER_TIMEOUT_S:g} s")
        return list(self.machines)


def _read_probe(worker: str, probe: Any) -> Resources | None:
    """Return None if `worker` was lost meanwhile."""
    try:
        source_digest, size = probe.result(timeout=STRAGGLER_TIMEOUT_S)
    except tasks.WORKER_LOSS_ERRORS:
        return None
    except Exception as error:
        raise JobError(f"worker {worker} cannot run orbitsplit: {error!r}") from error
    if source_digest != tasks.SOURCE_DIGEST:
        raise JobError(
            f"worker {worker} runs another version of orbitsplit than the launcher: "
            "install the same one, and restart the worker"
        )
    return Resources(*size)
