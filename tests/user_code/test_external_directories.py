"""A continuation notices a changed input in an external directory, and accepts the job's output."""

import os
import shutil
import sqlite3

import numpy as np
import pytest
import safetensors.numpy
import torch
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    extend_study,
    format_model,
    format_strategy,
    get_digest,
    run_study,
    sweep_study,
    write_files,
    write_study,
)

from orbitsplit import InputError
from orbitsplit.user_code import external_listing
from orbitsplit.user_code.external_changes import ExternalState
from orbitsplit.user_code.snapshot import read_snapshot

EXTERNAL_SETTINGS = 'files.external = ["../features"]\n'
CHANGE_PATTERN = r"external file .*features/gain\.\w+ has changed"
# Each call reads a file that precedes the job, and then modifies it.
CACHE_UPDATES = {
    "in_place": "PATH.write_bytes(PATH.read_bytes() + b'0')",
    "rename": "(copy := PATH.with_name(str(os.getpid()))).write_bytes(PATH.read_bytes() + b'0')"
    "; copy.replace(PATH)",
    "new_native_file": "PATH.unlink(missing_ok=True); torch.save(torch.ones(1), f'{PATH}.new')",
}


def write_strategy(directory, header, gain="1"):
    write_files(directory / "features", {"gain.txt": "1", "notes.txt": "unread"})
    files = {"strategy.py": format_strategy(header, gain)}
    return write_study(directory / "study", STRATEGY_SETTINGS + EXTERNAL_SETTINGS, files)


def test_repeated_sweep_notices_only_changed_content(tmp_path):
    study = write_strategy(tmp_path, "", "float(Path('../features/gain.txt').read_text())")
    write_files(study, {"sweep.toml": 'base = "scenario.toml"\n[grid]\nseed = [1, 2]'})
    sweep_study(study)
    write_files(tmp_path / "features", {"gain.txt": "1", ".git/HEAD": ""})
    assert sweep_study(study).verdict.passed
    write_files(tmp_path / "features", {"gain.txt": "2"})
    with pytest.raises(InputError, match=CHANGE_PATTERN):
        sweep_study(study)
    assert sweep_study(study, use_snapshot=True).verdict.passed


def test_file_that_only_a_training_pass_reads_is_noticed(tmp_path):
    path = write_files(tmp_path / "features", {"gain.txt": "1"}) / "gain.txt"
    factor = f"(float(Path('{path}').read_text()) if self.training else 1)"
    files = {"model.py": format_model(gain="1", factor=factor)}
    study = write_study(tmp_path / "study", MODEL_SETTINGS + EXTERNAL_SETTINGS, files)
    run_study(study, process_limit=3)
    status = path.stat()
    path.write_text("2")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(InputError, match=CHANGE_PATTERN):
        extend_study(study)


@pytest.mark.parametrize("name", CACHE_UPDATES)
def test_cache_that_the_job_updates_is_no_input(tmp_path, name):
    header = f"""
        import os, torch

        PATH = Path("{tmp_path}/features/cache.pt")

        def update_cache():
            {CACHE_UPDATES[name]}
            return 1
        """
    study = write_strategy(tmp_path, header, "update_cache()")
    torch.save(torch.zeros(1), path := tmp_path / "features/cache.pt")
    content = path.read_bytes()
    run_study(study)
    assert not path.exists() or path.read_bytes() != content
    assert get_digest(extend_study(study))


def test_cache_that_native_code_overwrites_is_an_input_unless_it_is_excluded(tmp_path):
    algorithm = f"""
        from pathlib import Path
        import torch

        PATH = "{tmp_path}/features/cache.pt"

        class Algorithm:
            def compute_loss(self, logits, targets, context):
                if context.base_version == 0:
                    Path(PATH).read_bytes()
                else:
                    torch.save(torch.ones(1), PATH)
                return torch.nn.functional.cross_entropy(logits, targets)
        """
    write_files(tmp_path / "features", {"cache.pt": ""})
    settings = 'training.algorithm_factory = "rule.py:Algorithm"\n' + EXTERNAL_SETTINGS
    study = write_study(tmp_path / "study", settings, {"rule.py": algorithm})
    run_study(study, process_limit=3)
    assert (tmp_path / "features/cache.pt").stat().st_size
    with pytest.raises(InputError, match=r"cache\.pt has changed .* files\.exclude"):
        extend_study(study)
    path = study / "scenario.toml"
    path.write_text('files.exclude = ["cache.pt"]\n' + path.read_text())
    assert get_digest(extend_study(study))


def test_change_after_an_accepted_one_is_noticed(tmp_path):
    study = write_strategy(tmp_path, "Path('../features/gain.txt').read_text()")
    run_study(study)
    write_files(tmp_path / "features", {"gain.txt": "2"})
    assert get_digest(extend_study(study, use_snapshot=True))
    write_files(tmp_path / "features", {"gain.txt": "3"})
    with pytest.raises(InputError, match=CHANGE_PATTERN):
        extend_study(study, max_versions=4)


def test_file_that_only_native_code_reads_is_noticed(tmp_path):
    path = tmp_path / "features/gain.safetensors"
    study = write_strategy(
        tmp_path, f"import safetensors.numpy\nsafetensors.numpy.load_file('{path}')"
    )
    safetensors.numpy.save_file({"gain": np.ones(1)}, path)
    run_study(study)
    safetensors.numpy.save_file({"gain": np.zeros(1)}, path)
    with pytest.raises(InputError, match=CHANGE_PATTERN):
        extend_study(study)


@pytest.mark.parametrize(
    "statement", ["open(PATH, 'a').close()", "open(PATH, 'r+').close()", "sqlite3.connect(PATH)"]
)
def test_file_that_is_opened_for_writing_but_not_modified_is_an_input(tmp_path, statement):
    header = f"import sqlite3\nPATH = '{tmp_path}/features/gain.txt'\n{statement}"
    study = write_strategy(tmp_path, header)
    run_study(study)
    write_files(tmp_path / "features", {"gain.txt": "2"})
    with pytest.raises(InputError, match=CHANGE_PATTERN):
        extend_study(study)


def test_database_that_the_job_writes_is_no_input(tmp_path):
    path = tmp_path / "features/cache.db"
    header = f"import sqlite3\nsqlite3.connect('{path}').execute('create table if not exists a(b)')"
    study = write_strategy(tmp_path, header)
    sqlite3.connect(path).execute("create table other(b)")
    run_study(study)
    write_files(path.parent, {"cache.db-journal": ""})  # as after a kill
    assert get_digest(extend_study(study))


@pytest.fixture
def list_changes(tmp_path):
    """Compares a job that has only tested for a file, so that no read is logged."""
    study = write_strategy(tmp_path, "Path('../features/bias.txt').exists()")
    write_files(tmp_path / "features", {"nested/.scale": "1"})
    path = run_study(study).path
    return lambda *exclude: [
        change.removeprefix(f"the external file {tmp_path}/features/").partition(" (")[0]
        for change in ExternalState().list_changes(path, read_snapshot(path), exclude)
    ]


def test_each_difference_of_the_listing_is_a_change(tmp_path, list_changes):
    directory = tmp_path / "features"
    (directory / "gain.txt").chmod(0o600)
    os.utime(directory / "gain.txt", (0, 0))
    write_files(directory, {"runs/other/.orbitsplit-lock": "", "runs/other/run.json": ""})
    assert list_changes() == []
    write_files(directory, {"bias.txt": "1", "nested/.scale": "2"})
    (directory / "notes.txt").rename(directory / "nested/notes.txt")
    assert list_changes() == [
        *("bias.txt is new", "nested/.scale has changed"),
        *("nested/notes.txt is new", "notes.txt is absent"),
    ]
    assert list_changes("b*.txt", "../features/nested") == ["notes.txt is absent"]
    shutil.rmtree(directory)
    assert list_changes() == [
        f"{name} is absent" for name in ("gain.txt", "nested/.scale", "notes.txt")
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 6 has no listing either")
def test_new_file_is_a_change_although_the_listing_is_lost(tmp_path, list_changes):
    (path,) = tmp_path.glob("study/*/snapshot/external.json")
    path.unlink()
    write_files(tmp_path / "features", {"bias.txt": "1"})
    assert list_changes()


def test_edit_between_the_samples_of_a_large_file_is_a_change(tmp_path):
    with (path := tmp_path / "features.bin").open("wb") as stream:
        stream.truncate(1 << 30)
    os.utime(path, (0, 0))
    (fingerprint,) = external_listing.create_listing(str(tmp_path), "/absent").values()
    assert external_listing.has_fingerprint(str(path), fingerprint)
    with path.open("r+b") as stream:
        os.pwrite(stream.fileno(), b"1", 1 << 20)
    assert not external_listing.has_fingerprint(str(path), fingerprint)


@pytest.mark.parametrize(("name", "change"), [("gain.txt", "has changed"), ("new.txt", "is new")])
def test_edit_by_another_program_during_the_job_is_noticed(tmp_path, name, change):
    header = f"""
        import os

        [path.read_text() for path in Path("../features").glob("*.txt")]
        os.system("echo 2 > {tmp_path}/features/{name}")
        """
    run_study(study := write_strategy(tmp_path, header))
    with pytest.raises(InputError, match=f"{name} {change}"):
        extend_study(study)


def test_cache_that_a_later_job_of_the_sweep_updates_is_no_input(tmp_path):
    header = f"""
        PATH = Path("{tmp_path}/features/gain.txt")

        def update_cache():
            if (text := PATH.read_text()) == "1" and Path("{tmp_path}/update").exists():
                PATH.write_text(text + ".0")
            return 1
        """
    study = write_strategy(tmp_path, header, "update_cache()")
    write_files(study, {"sweep.toml": 'base = "scenario.toml"\n[grid]\nseed = [1]'})
    sweep_study(study)
    write_files(tmp_path, {"update": ""})
    write_files(study, {"sweep.toml": 'base = "scenario.toml"\n[grid]\nseed = [1, 2]'})
    sweep_study(study)
    assert (tmp_path / "features/gain.txt").read_text() == "1.0"
    assert sweep_study(study).verdict.passed


@pytest.mark.parametrize(
    ("listed_path", "opened_path"),
    [("parent_link/features", "parent_link/features"), ("link", "features"), ("features", "link")],
)
def test_change_behind_a_symlink_is_noticed(tmp_path, listed_path, opened_path):
    directory = write_files(tmp_path / "features", {"gain.txt": "1"})
    (tmp_path / "parent_link").symlink_to(tmp_path)
    (tmp_path / "link").symlink_to(directory)
    settings = STRATEGY_SETTINGS + f'files.external = ["{tmp_path / listed_path}"]'
    strategy = format_strategy(f"Path('{tmp_path / opened_path}/gain.txt').read_text()", "1")
    study = write_study(tmp_path / "study", settings, {"strategy.py": strategy})
    run_study(study)
    write_files(directory, {"gain.txt": "2"})
    with pytest.raises(InputError, match=r"external file .*gain\.txt has changed"):
        extend_study(study)


@pytest.mark.xfail(strict=True, raises=InputError, reason="it looks like an edited input")
def test_cache_that_another_run_updates_is_no_input(tmp_path):
    path = tmp_path / "features/gain.txt"
    study = write_strategy(tmp_path, f"Path('{path}').read_text()")
    run_study(study)
    files = {"strategy.py": format_strategy(f"Path('{path}').write_text('1.0')", "1")}
    run_study(
        write_study(
            tmp_path / "other/study",
            STRATEGY_SETTINGS + f'files.external = ["{path.parent}"]',
            files,
        )
    )
    assert get_digest(extend_study(study))
