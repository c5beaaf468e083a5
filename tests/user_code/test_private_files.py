"""No copy of a file is more readable than its source, whose directories count too."""

import hashlib
import os
import tempfile
from pathlib import Path

import numpy as np
import pytest
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    format_model,
    format_strategy,
    list_artifacts,
    run_study,
    sweep_study,
    write_files,
    write_study,
)
from tests.experiment.transfers import LocalSource

from orbitsplit.experiment.sweep.cluster.record_copy import RecordCopy
from orbitsplit.experiment.sweep.joining.results import fetch_job
from orbitsplit.records.layout import PROBE_CLIPS_FILE, STAGING_DIRECTORY
from orbitsplit.records.permissions import Access, copy_file, read_access
from orbitsplit.records.probes import write_probe_clips

OTHER_GROUP_ID = 65534
PRIVATE_HEADER = """
    import os
    SITES = Path("private/sites.txt").read_text()
    with open(os.open("notes.txt", os.O_WRONLY | os.O_CREAT, 0o600), "w") as stream:
        stream.write(SITES)
    Path("private/copy.txt").write_text(SITES)
    with open("log.txt", "a") as stream:
        stream.write("more")
    Path("public.txt").write_text("")
    """
DATA_FACTORY = """
    import numpy as np

    def create():
        arrays = np.load("calls.npz")
        splits = ("train", "test")
        return {key: list(zip(arrays[f"{key}_images"], arrays[f"{key}_labels"])) for key in splits}
    """


@pytest.fixture
def public_directory():
    with tempfile.TemporaryDirectory(dir="/tmp") as name:  # Only its user can enter a `tmp_path`.
        os.chmod(name, 0o755)
        yield Path(name)


@pytest.fixture(autouse=True)
def default_umask():
    previous = os.umask(0o022)
    yield
    os.umask(previous)


def write_private_study(directory):
    files = {"strategy.py": format_strategy(PRIVATE_HEADER, "1"), "log.txt": "private log"}
    study = write_study(directory, STRATEGY_SETTINGS, files | {"private/sites.txt": "nest"})
    (study / "private").chmod(0o700)
    (study / "log.txt").chmod(0o600)
    return study


def assert_private_copies(run_directory):
    store = run_directory / "snapshot/files"
    assert read_access(store / hashlib.sha256(b"nest").hexdigest()) == Access(0o600)
    modes = {"notes.txt": 0o600, "private/copy.txt": 0o600, "log.txt": 0o600, "public.txt": 0o644}
    for name, mode in modes.items():
        assert {read_access(path) for path in list_artifacts(run_directory, name)} == {Access(mode)}


def test_inputs_and_artifacts_are_as_private_as_their_sources(tmp_path):
    assert_private_copies(run_study(write_private_study(tmp_path / "study")).path)


@pytest.mark.parametrize(
    ("setting", "mode"),
    [
        ('data.path = "calls.npz"', 0o600),
        ('data.path = "calls.npz"', 0o644),
        ('data.path = "calls"', 0o600),
        ('data.path = "calls"', 0o644),
        ('data.factory = "clips.py:create"', 0o600),
    ],
)
def test_probe_clips_are_as_private_as_the_data(public_directory, setting, mode):
    images, labels = np.random.default_rng(0).random((400, 12, 12)), np.arange(400) % 4
    arrays = {"train_images": images, "train_labels": labels}
    arrays |= {"test_images": images[:8], "test_labels": labels[:8]}
    np.savez(public_directory / "calls.npz", **arrays)
    (public_directory / "calls").mkdir()
    for name, array in arrays.items():
        np.save(public_directory / f"calls/{name}.npy", array)
    for name in ("calls.npz", "calls/test_images.npy"):
        (public_directory / name).chmod(mode)
    files = {"model.py": format_model(gain="1"), "clips.py": DATA_FACTORY}
    run = run_study(write_study(public_directory, MODEL_SETTINGS + setting, files))
    assert read_access(run.path / PROBE_CLIPS_FILE) == Access(mode)


def test_probe_clips_are_private_when_they_are_written_or_received(tmp_path):
    write_probe_clips(tmp_path, np.zeros(1, np.float32))
    assert read_access(tmp_path / PROBE_CLIPS_FILE) == Access(0o600)
    (launcher := tmp_path / "launcher").mkdir()
    RecordCopy(launcher).stage_result(LocalSource(tmp_path))
    assert read_access(launcher / STAGING_DIRECTORY / PROBE_CLIPS_FILE) == Access(0o600)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_copy_keeps_the_group_that_may_read_it(tmp_path):
    (source := tmp_path / "source").write_text("nest")
    source.chmod(0o640)
    os.chown(source, -1, OTHER_GROUP_ID)
    copy_file(source, tmp_path / "copy")
    assert read_access(tmp_path / "copy") == Access(0o640, OTHER_GROUP_ID)


def test_synthetic_probe_clips_of_a_joined_job_are_as_readable_as_its_records(tmp_path):
    files = {"model.py": format_model(gain="1"), "sweep.toml": 'base = "scenario.toml"'}
    study = write_study(tmp_path, MODEL_SETTINGS, files)
    (job,) = sweep_study(study, join=True).jobs
    assert read_access(job.directory / PROBE_CLIPS_FILE) == read_access(job.directory / "run.json")


def test_joined_command_fetches_a_job_without_another_users_probe_clips(tmp_path, monkeypatch):
    source = write_files(tmp_path / "shared", {PROBE_CLIPS_FILE: "", "run.json": "{}"})
    monkeypatch.setattr(os, "access", lambda path, mode: path.name != PROBE_CLIPS_FILE)
    fetch_job(source, tmp_path / "local")
    assert os.listdir(tmp_path / "local") == ["run.json"]


@pytest.mark.parametrize(
    ("output_mode", "mask", "expected_mode"),
    [(0o2775, 0o022, 0o775), (0o2775, 0o077, 0o700), (0o755, 0o022, 0o755), (0o1777, 0o022, 0o755)],
)
def test_joined_directories_are_writable_by_the_group_of_the_output(
    tmp_path, output_mode, mask, expected_mode
):
    study = write_study(tmp_path, "", {"sweep.toml": 'base = "scenario.toml"'})
    (study / "out").mkdir()
    (study / "out").chmod(output_mode)
    former_mask = os.umask(mask)
    try:
        sweep_study(study, join=True)
    finally:
        os.umask(former_mask)
    modes = {path.stat().st_mode & 0o777 for path in study.glob("out/*/**/")}
    assert modes == {expected_mode}
    assert (study / "out/.orbitsplit-lock").stat().st_mode & 0o777 == expected_mode & 0o666
