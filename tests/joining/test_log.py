"""The log gives each lease to one worker, and ignores every entry of a former holder."""

import errno
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from orbitsplit import InputError
from orbitsplit.experiment.store import DirectoryStore, MemoryStore, StoreUnavailableError
from orbitsplit.experiment.sweep.log.entries import (
    Assigned,
    Claimed,
    HelperAssigned,
    JobAdded,
    JobCancelled,
    Joined,
    Left,
    LimitChanged,
    Published,
    Released,
    ResultRejected,
    SweepClosed,
    SweepOpened,
)
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.worker.worker import Worker


def create_joined(worker_id, generation_id="first"):
    return Joined(worker_id, generation_id, "host", 1, 1, 10)


def join_sweep(store, worker_id, job_names=("job",)):
    opening = [SweepOpened("first"), *(JobAdded(name, "d", "s") for name in job_names)]
    (log := SweepLog(store)).append_entries(
        lambda state: [*([] if state.generation_id else opening), create_joined(worker_id)]
    )
    assert worker_id in log.state.workers
    return log


def claim_job(log, worker_id, name="job"):
    return log.state.leases[name].epoch if log.append_entry(Claimed(worker_id, (name,))) else None


def test_each_job_has_one_holder_among_simultaneous_workers(tmp_path):
    names = list(map(str, range(30)))

    def claim_jobs(worker_id):
        log = join_sweep(DirectoryStore(tmp_path), worker_id, names)
        return {name for name in names if claim_job(log, worker_id, name)}

    with ThreadPoolExecutor(6) as threads:
        claims = dict(zip("abcdef", threads.map(claim_jobs, "abcdef"), strict=True))
    (log := SweepLog(DirectoryStore(tmp_path))).read_entries()
    assert sorted(name for held in claims.values() for name in held) == sorted(names)
    assert claims == {key: worker.job_names for key, worker in log.state.workers.items()}


def test_worker_appends_nothing_to_another_log_at_its_path(tmp_path):
    logs = {}
    for name, worker_id in (("out", "former"), ("other", "other")):
        (tmp_path / name).mkdir()
        logs[worker_id] = join_sweep(DirectoryStore(tmp_path / name), worker_id)
        epoch = claim_job(logs[worker_id], worker_id)
    (tmp_path / "out").rename(tmp_path / "moved")
    (tmp_path / "other").rename(tmp_path / "out")
    assert not logs["former"].append_entry(Published("former", "job", epoch))
    assert not logs["former"].append_entry(Left("former", "failed"))
    assert logs["former"].state.workers["other"].job_names == {"job"}


@pytest.mark.parametrize("entry_type", [Published, Released])
def test_holder_that_pauses_before_its_link_is_fenced(tmp_path, monkeypatch, entry_type):
    store = DirectoryStore(tmp_path)
    former, successor = join_sweep(store, "former"), join_sweep(store, "successor")
    epoch = claim_job(former, "former")

    def link_after_takeover(source, target):
        monkeypatch.undo()
        assert successor.append_entry(Left("former", "lost"))
        assert claim_job(successor, "successor")
        os.link(source, target)

    monkeypatch.setattr(os, "link", link_after_takeover)
    assert not former.append_entry(entry_type("former", "job", epoch))
    assert (former.state.leases["job"].worker_id, former.state.results) == ("successor", {})


def test_create_whose_reply_is_lost_counts_once(monkeypatch):
    log = join_sweep(store := MemoryStore(), "a")
    create_object = store.create_object
    monkeypatch.setattr(store, "create_object", lambda *a: create_object(*a) and create_object(*a))
    assert (claim_job(log, "a"), log.commit_count) == (1, 2)


def test_file_system_without_hard_links_is_refused(tmp_path, monkeypatch):
    def refuse_link(*_):
        raise OSError(errno.EOPNOTSUPP, "Operation not supported")

    monkeypatch.setattr(os, "link", refuse_link)
    with pytest.raises(InputError, match="needs a file system with hard links"):
        join_sweep(DirectoryStore(tmp_path), "a")


@pytest.mark.parametrize("is_prepared", [False, True], ids=["chosen_claim", "prepared_claim"])
@pytest.mark.parametrize("has_result", [False, True])
def test_worker_claims_no_job_whose_last_result_it_has_not_read(has_result, is_prepared):
    """The state accepts the claim of an ended job, so only the worker keeps that result."""
    log, other = join_sweep(store := MemoryStore(), "a"), join_sweep(store, "b")
    log.read_entries()
    worker = Mock(log=log, _state=log.state, _worker_id="a", _stale_names={}, _held={})
    worker._free = {} if is_prepared else {"job": SimpleNamespace(name="job", is_checked=True)}
    worker._change_count, worker._machine.core_count = len(log.state.changed_names), 1
    worker.list_reserved_names, worker._count_share = set, lambda *_: 1
    worker._list_fitting_cohorts = lambda jobs, _: ([[job] for job in jobs], True)
    worker._choose_claims = partial(Worker._choose_claims, worker)
    if has_result:
        assert other.append_entry(Published("b", "job", claim_job(other, "b")))
    Worker._append_entries(worker, [Claimed("a", ("job",))] * is_prepared)
    assert ("job" in log.state.leases) != has_result


def test_generation_and_digest_change_only_without_workers():
    log = join_sweep(MemoryStore(), "a")
    entries = [JobAdded("job", "other", "s2"), SweepOpened("second")]
    assert not any(map(log.append_entry, [JobAdded("job", "d", "s2"), *entries]))
    assert log.append_entry(Left("a", "lost")) and all(map(log.append_entry, entries))
    assert not log.append_entry(create_joined("a"))


def test_cohort_is_claimed_and_moved_whole():
    log = join_sweep(store := MemoryStore(), "a", "xyz")
    other = join_sweep(store, "b")
    assert log.append_entry(Claimed("a", ("x", "y")))
    assert not other.append_entry(Claimed("b", ("y", "z"))) and "z" not in other.state.leases
    assert other.append_entry(HelperAssigned("b", "x")) and other.append_entry(
        Assigned("b", ("x", "y"))
    )
    epoch = log.state.leases["x"].epoch
    assert log.append_entries(lambda _: [Released("a", name, epoch) for name in "xy"])
    assert not (log.state.workers["b"].helped_names or claim_job(log, "a", "x"))
    assert other.append_entry(Claimed("b", ("x", "y")))


@pytest.mark.parametrize("entry", [LimitChanged("job", "s2"), JobCancelled("job")], ids=type)
def test_changed_job_takes_no_result_of_its_former_definition(entry):
    epoch = claim_job(log := join_sweep(MemoryStore(), "a"), "a")
    assert log.append_entries(lambda _: [entry, SweepClosed()])
    assert not log.append_entry(Published("a", "job", epoch))
    assert log.append_entry(Released("a", "job", epoch))
    is_cancelled = isinstance(entry, JobCancelled)
    assert log.state.is_complete() == is_cancelled == (claim_job(log, "a") is None)


def test_commit_survives_the_damage_of_any_byte():
    log = join_sweep(store := MemoryStore(), "a")
    [(key, content)] = store.objects.items()
    for index in range(len(content)):
        store.objects[key] = content[:index] + bytes([content[index] ^ 0x2A]) + content[index + 1 :]
        (reader := SweepLog(store)).read_entries()
        assert reader.state == log.state
    store.objects[key] = b""
    with pytest.raises(InputError, match=r"log/000000000 is damaged.* delete memory:"):
        SweepLog(store).read_entries()


def test_deleted_commit_is_not_written_again():
    claim_job(join_sweep(store := MemoryStore(), "a"), "a")
    store.delete_object("log/000000000")
    with pytest.raises(InputError, match="log/000000000 is absent"):
        join_sweep(store, "b")


class PausingStore:
    """Runs one thread at a time. Before each call, a seeded choice can pause it for any others."""

    def __init__(self, seed):
        self.store, self.url, self.random = MemoryStore(), "memory:", random.Random(seed)
        self._turns = {}
        self._is_paused = threading.Semaphore(0)

    def run_threads(self, functions):
        def run_function(function, turn):
            self._turns[threading.current_thread()] = turn
            try:
                self._pause()
                function()
            finally:
                del self._turns[threading.current_thread()]
                self._is_paused.release()

        with ThreadPoolExecutor(len(functions)) as pool:
            futures = []
            for function in functions:
                futures.append(pool.submit(run_function, function, threading.Semaphore(0)))
                self._is_paused.acquire()
            while self._turns:
                turn = self.random.choice(list(self._turns.values()))
                for _ in range(self.random.choice((1, 1, 1, 30))):  # The others pause for long.
                    if turn in self._turns.values():
                        turn.release()
                        self._is_paused.acquire()
        for future in futures:
            future.result()

    def create_object(self, key, content):
        self._pause()
        fault = self.random.choice(("error", "lost reply", "repeated", *[None] * 12))
        is_created = fault != "error" and self.store.create_object(key, content)
        if fault in ("error", "lost reply"):
            raise StoreUnavailableError(fault)
        return is_created and fault != "repeated"

    def read_object(self, key):
        self._pause()
        return self.store.read_object(key)

    def list_keys(self, prefix, start_after):
        self._pause()
        return self.store.list_keys(prefix, start_after)

    def _pause(self):
        if turn := self._turns.get(threading.current_thread()):  # Others only read ahead.
            self._is_paused.release()
            turn.acquire()


def choose_entries(generator, state, worker_id):
    """Return entries for `state`, which is outdated by the time at which they are written."""
    if worker_id not in state.workers:
        return [create_joined(worker_id)]
    other_id, name = generator.choice(sorted(state.workers)), generator.choice("wxyz")
    choices = [
        [Claimed(worker_id, tuple(generator.sample("wxyz", 2)))],
        [Claimed(worker_id, (name,))],
        [Left(other_id, "lost")],
        [Assigned(other_id, (name,)), HelperAssigned(other_id, generator.choice("wxyz"))],
        [generator.choice([LimitChanged(name, str(generator.random())), JobCancelled(name)])],
        [ResultRejected(name, state.results[name].epoch)] if name in state.results else [],
    ]
    for lease in (state.leases[held] for held in sorted(state.workers[worker_id].job_names)):
        kinds = (Published, Published, Released)
        choices += ([kind(worker_id, lease.job_name, lease.epoch), *choices[1]] for kind in kinds)
    return generator.choice(choices)


def run_schedule(seed, monkeypatch):
    """Assert that no lease ends twice, and that all readers agree. Return the number of ended leases."""
    store = PausingStore(seed)
    join_sweep(store.store, "first", "wxyz")
    logs = {worker_id: SweepLog(store) for worker_id in "abc"}

    def run_worker(worker_id):
        log = logs[worker_id]
        for _ in range(25):
            entries = choose_entries(store.random, log.state, worker_id)
            try:
                log.append_entries(lambda _, entries=entries: entries)
            except StoreUnavailableError:
                continue

    store.run_threads([lambda key=key: run_worker(key) for key in logs])
    holders, apply_entry, result_counts = {}, SweepState._apply_entry, [0]

    def check_entry(state, index, entry):
        match entry:
            case Claimed():
                assert holders.keys().isdisjoint(entry.job_names)
                holders.update(dict.fromkeys(entry.job_names, (entry.worker_id, index)))
            case Left():
                for name in [name for name in holders if holders[name][0] == entry.worker_id]:
                    del holders[name]
            case Published() | Released():
                assert holders.pop(entry.job_name, None) == (entry.worker_id, entry.epoch)
                result_counts[0] += 1
        apply_entry(state, index, entry)

    with monkeypatch.context() as patch:
        patch.setattr(SweepState, "_apply_entry", check_entry)
        (reader := SweepLog(store.store)).read_entries()
    for log in logs.values():
        log.read_entries()
        assert log.state == reader.state
    assert holders == {
        name: (worker_id, reader.state.leases[name].epoch)
        for worker_id, worker in reader.state.workers.items()
        for name in worker.job_names
    }
    return result_counts[0]


def test_seeded_pauses_and_lost_replies_break_no_lease(monkeypatch):
    assert sum(run_schedule(seed, monkeypatch) for seed in range(60)) > 200


def test_seeded_schedules_fail_without_the_fence(monkeypatch):
    monkeypatch.setattr(SweepState, "is_held", lambda *_: True)
    with pytest.raises(AssertionError):
        for seed in range(60):
            run_schedule(seed, monkeypatch)
