"""The journal gives each lease to one command, and refuses every entry of a former holder."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from orbitsplit import InputError
from orbitsplit.experiment.sweep.joining.journal import (
    Claimed,
    Joined,
    Journal,
    Left,
    Published,
    Released,
)


def join_sweep(directory, command_id):
    (journal := Journal(directory)).create_directory()
    entries = (Joined(command_id, "first", "host", 1, 1, 10, previous) for previous in ("", None))
    assert any(map(journal.append_entry, entries))
    return journal


def claim_job(journal, command_id, result_epoch=None):
    if journal.append_entry(Claimed(command_id, "job", result_epoch)):
        return journal.state.leases["job"].epoch
    return None


def test_each_job_has_one_holder_among_simultaneous_commands(tmp_path):
    def claim_jobs(command_id):
        journal = join_sweep(tmp_path, command_id)
        names = map(str, range(30))
        return [name for name in names if journal.append_entry(Claimed(command_id, name, None))]

    with ThreadPoolExecutor(6) as threads:
        claims = dict(zip("abcdef", threads.map(claim_jobs, "abcdef"), strict=True))
    (journal := Journal(tmp_path)).read_entries()
    assert sorted(int(name) for names in claims.values() for name in names) == list(range(30))
    assert claims == {name: journal.state.list_jobs(name) for name in claims}


def test_command_appends_nothing_to_another_journal_at_its_path(tmp_path):
    for name in ("out", "other"):
        (tmp_path / name).mkdir()
    former, other = join_sweep(tmp_path / "out", "former"), join_sweep(tmp_path / "other", "other")
    epoch, _ = claim_job(former, "former"), claim_job(other, "other")
    (tmp_path / "out").rename(tmp_path / "moved")
    (tmp_path / "other").rename(tmp_path / "out")
    assert not former.append_entry(Published("former", "job", epoch))
    assert not former.append_entry(Left("former", "failed"))
    assert former.state.list_jobs("other") == ["job"]


@pytest.mark.parametrize("entry_type", [Published, Released])
def test_holder_that_pauses_before_its_link_is_fenced(tmp_path, monkeypatch, entry_type):
    former, successor = join_sweep(tmp_path, "former"), join_sweep(tmp_path, "successor")
    epoch = claim_job(former, "former")

    def link_after_takeover(source, target):
        monkeypatch.undo()
        assert successor.append_entry(Left("former", "lost"))
        assert claim_job(successor, "successor")
        os.link(source, target)

    monkeypatch.setattr(os, "link", link_after_takeover)
    assert not former.append_entry(entry_type("former", "job", epoch))
    assert (former.state.leases["job"].command_id, former.state.results) == ("successor", {})


def test_link_whose_reply_is_lost_counts_once(tmp_path, monkeypatch):
    journal, link = join_sweep(tmp_path, "a"), os.link
    monkeypatch.setattr(os, "link", lambda *paths: (link(*paths), link(*paths)))
    assert (claim_job(journal, "a"), journal.entry_count) == (1, 2)


def test_file_system_without_hard_links_is_refused(tmp_path, monkeypatch):
    def refuse_link(*_):
        raise OSError(errno.EOPNOTSUPP, "Operation not supported")

    monkeypatch.setattr(os, "link", refuse_link)
    with pytest.raises(InputError, match="needs a file system with hard links"):
        join_sweep(tmp_path, "a")


def test_claim_must_know_the_last_result(tmp_path):
    first, second = join_sweep(tmp_path, "a"), join_sweep(tmp_path, "b")
    assert first.append_entry(Published("a", "job", epoch := claim_job(first, "a")))
    assert claim_job(second, "b") is None
    assert claim_job(second, "b", epoch)


def test_generation_changes_only_without_commands(tmp_path):
    journal, entry = join_sweep(tmp_path, "a"), Joined("b", "second", "host", 1, 1, 10, "first")
    assert not journal.append_entry(entry)
    assert journal.append_entry(Left("a", "lost")) and journal.append_entry(entry)
    assert not journal.append_entry(Joined("a", "first", "host", 1, 1, 10))


def test_damaged_entry_is_named_with_its_remedy(tmp_path):
    join_sweep(tmp_path, "a")
    next(tmp_path.glob("*/journal/*.json")).write_text("")
    with pytest.raises(InputError, match=r"000000000\.json: .* delete .*\.orbitsplit-leases"):
        Journal(tmp_path).read_entries()
