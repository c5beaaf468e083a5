"""A pytest plug-in that keeps parallel tests from each sizing their pools to the whole machine."""

import os

CORES_PER_GROUP = 8  # the fewest on which a job's workers use SCHED_IDLE


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        # Libraries still start threads, but idle ones do not spin on the other tests' cores.
        os.environ.update(OMP_NUM_THREADS="2", OPENBLAS_NUM_THREADS="2", OMP_WAIT_POLICY="PASSIVE")
        return
    import numpy  # noqa: F401  (threadpoolctl limits only loaded libraries)
    from threadpoolctl import threadpool_limits

    threadpool_limits(1, "blas")
    cores = sorted(os.sched_getaffinity(0))
    group_count = max(min(len(cores), config.workerinput["workercount"]) // CORES_PER_GROUP, 1)
    worker_index = int(config.workerinput["workerid"].removeprefix("gw"))
    os.sched_setaffinity(0, cores[worker_index % group_count :: group_count])
