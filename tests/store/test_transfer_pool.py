import errno
import logging
import os
import signal
import time

import pytest

from orbitsplit.experiment.job.transfer import TransferPool
from orbitsplit.experiment.store import DirectoryStore, ObjectNotFoundError


@pytest.fixture
def pool():
    yield (pool := TransferPool(2))
    pool.close()


def test_calls_run_in_one_other_process_while_it_is_idle(pool):
    pids = {pool.submit(os.getpid).result() for _ in range(3)}
    assert len(pids) == 1
    assert os.getpid() not in pids


def test_error_and_warning_reach_the_caller(pool, tmp_path, caplog):
    with pytest.raises(ObjectNotFoundError, match="has no object a/b") as caught:
        pool.submit(DirectoryStore(tmp_path).read_object, "a/b").result()
    assert caught.value.errno == errno.ENOENT
    pool.submit(logging.warning, "all of %s", "it").result()
    assert caplog.messages == ["all of it"]


def test_process_outlasts_sigterm_and_is_replaced_after_sigkill(pool):
    pid = pool.submit(os.getpid).result()
    pool.submit(os.kill, pid, signal.SIGTERM).result()
    with pytest.raises(OSError, match="has died"):
        pool.submit(os.kill, pid, signal.SIGKILL).result()
    assert pool.submit(os.getpid).result() != pid


def test_closed_pool_ends_its_calls(pool):
    futures = [pool.submit(time.sleep, 600) for _ in range(3)]
    pool.close()
    assert all(isinstance(future.exception(), OSError) for future in futures)
