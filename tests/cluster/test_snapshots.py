"""Every placement of a job has the same files, and returns its inputs and artifacts."""

import io
import os
import subprocess
from functools import partial

import numpy as np
import pytest
import soundfile
from tests.cluster.loopback import WAIT_TIMEOUT_S, kill_tree, wait_for_version, wait_until
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    extend_study,
    get_digest,
    list_artifacts,
    list_input_names,
    read_artifact_words,
    run_study,
    write_files,
    write_study,
)
from tests.user_code.test_artifacts import LOGGING_STRATEGY
from tests.user_code.test_private_files import (
    assert_private_copies,
    default_umask,  # noqa: F401
    write_private_study,
)

from orbitsplit import InputError, load_run, read_status
from orbitsplit.errors import JobError
from orbitsplit.records.permissions import Access
from orbitsplit.user_code import artifacts

SETTINGS = 'training.algorithm_factory = "algorithm.py:Algorithm"\nfiles.external = ["../shared"]'
SWEEP = 'base = "scenario.toml"\ngrid.seed = [1]'
ALGORITHM = """
    import importlib, os, subprocess, uuid
    from pathlib import Path

    DIRECTORY = Path(__file__).parent

    def read_gain(version):
        import soundfile

        os.system(f"echo {uuid.uuid4()} | tee -a calls.log >> ../shared/calls.log")
        paths = sorted((DIRECTORY / "noise").glob("*.wav"))
        gain = soundfile.read(paths[version % len(paths)])[0][0]
        gain += len(list(os.walk(DIRECTORY / "noise"))) / 8
        if os.path.exists("optional.txt") and not os.path.exists("absent.txt"):
            gain *= float(open("optional.txt").read())
        gain *= float(subprocess.check_output(["cat", DIRECTORY / "gain.txt"]))
        gain *= float(Path("../shared/gain.txt").read_text())
        return gain * importlib.import_module("late" + "_package.gains").GAIN

    class Algorithm:
        def correct_change(self, change, context):
            gain = read_gain(1) if context.base_version else 1
            return {name: value * gain for name, value in change.items()}
    """


def write_late_study(directory):
    files = {
        "algorithm.py": ALGORITHM,
        "../shared/gain.txt": "0.9",
        "optional.txt": "0.8",
        "gain.txt": "1.1" + " " * (1 << 20),  # It is too large for the ZIP file.
        "noise/site/notes.txt": "private notes",
        "late_package/__init__.py": "",
        "late_package/gains.py": "GAIN = 1.2",
        "sweep.toml": SWEEP,
    }
    study = write_study(directory / "study", SETTINGS, files)
    for index in range(3):
        soundfile.write(study / f"noise/{index}.wav", np.full(4, 0.25 * (index + 1)), 8000)
    return study


def has_private_notes(directory):
    return os.system(f"grep -qrs -D skip 'private notes' {directory}") == 0


@pytest.mark.parametrize(
    ("arguments", "options", "job_path"),
    [
        (("sweep", "sweep.toml", "--processes=1"), {}, "out/jobs/seed-1"),
        (("run", "scenario.toml", "--processes=3"), {}, "out"),
        (("run", "scenario.toml", "--processes=3"), {"span_machines": "auto"}, "out"),
        (("run", "scenario.toml", "--processes=6"), {"placement": "spread"}, "out"),
    ],
    ids=["sweep", "pools", "remote_root", "spread"],
)
def test_files_reach_workers_and_return(
    start_cluster, create_certificate, tmp_path, arguments, options, job_path
):
    certificate, key = create_certificate("cluster")  # A confined process must read these.
    paths = {"CA_FILE": certificate}
    for role in ("SCHEDULER", "WORKER", "CLIENT"):
        paths |= {f"{role}__CERT": certificate, f"{role}__KEY": key}
    environment = {f"DASK_DISTRIBUTED__COMM__TLS__{name}": path for name, path in paths.items()}
    cluster = start_cluster(environment=environment | {"TMPDIR": str(tmp_path / "workers")})
    expected = run_study(study := write_late_study(tmp_path))
    (tmp_path / "shared/calls.log").unlink()
    assert cluster.start_command(*arguments, "--output=out", cwd=study, **options).wait() == 0
    run = load_run(study / job_path)
    assert get_digest(run) == get_digest(expected)
    assert list_input_names(run) == list_input_names(expected)
    call_ids = (tmp_path / "shared/calls.log").read_text().split()
    assert sorted(read_artifact_words(run, "calls.log")) == sorted(call_ids) != []
    wait_until(lambda: not has_private_notes(cluster.directory))
    assert not list(cluster.directory.glob("*/*/*/outbox-*"))
    write_files(study, {"optional.txt": "0.7"})
    with pytest.raises(InputError, match=r"optional\.txt"):
        extend_study(study, job_path)


def test_files_from_a_worker_are_as_private_as_their_sources(cluster, tmp_path):
    study = write_private_study(tmp_path / "study")
    arguments = ("run", "scenario.toml", "--output=out", "--processes=1")
    assert cluster.start_command(*arguments, cwd=study, span_machines="auto").wait() == 0
    assert_private_copies(study / "out")


def test_files_up_to_a_checkpoint_survive_the_loss_of_their_worker(cluster, tmp_path, version_gate):
    files = {"strategy.py": LOGGING_STRATEGY, "sweep.toml": SWEEP}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    version_gate.allow_versions(2)
    options = ("--set=runtime.checkpoint_interval_s=0.001", "--set=stop.max_versions=20")
    launcher = cluster.start_command(
        "sweep", "sweep.toml", "--output=out", "--processes=1", *options, cwd=study
    )
    status = wait_for_version(directory := study / "out/jobs/seed-1", 2)
    list_logs = partial(list_artifacts, directory, "versions.log")
    version_gate.advance_until(list_logs, range(3, 19), WAIT_TIMEOUT_S)
    (log,) = list_logs()
    kill_tree(cluster.find_worker(status["coordinator_pid"]).pid)
    version_gate.allow_versions()
    assert launcher.wait() == 0
    assert "1" in log.read_text() and "20" not in log.read_text()
    assert "20" in read_artifact_words(directory, "versions.log")


def test_outbox_of_a_restarted_worker_is_collected(cluster, tmp_path, version_gate):
    files = {"strategy.py": LOGGING_STRATEGY, "sweep.toml": SWEEP}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    version_gate.allow_versions(2)
    arguments = (
        "sweep",
        "sweep.toml",
        "--output=out",
        "--processes=1",
        "--set=stop.max_versions=5",
    )
    launcher = cluster.start_command(*arguments, cwd=study, stderr=subprocess.PIPE, text=True)
    worker = cluster.find_worker(wait_for_version(study / "out/jobs/seed-1", 2)["coordinator_pid"])
    kill_tree(worker.pid)
    cluster.restart_worker(worker)
    wait_until(lambda: read_status(study / "out")["launcher"]["lost_workers"] == [])
    version_gate.allow_versions()
    errors = launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 0 and "may keep artifacts" not in errors
    assert not list(cluster.directory.glob("*/*/*/outbox-*"))


@pytest.mark.parametrize("edited_name", ["gain.txt", "slurm-1.out"])
def test_result_that_a_worker_has_kept_counts_unless_an_input_differs(
    cluster, tmp_path, version_gate, edited_name
):
    from tests.cluster.test_retained_attempts import Study

    source = LOGGING_STRATEGY.replace("return 1", "return float(open('gain.txt').read())")
    files = {"strategy.py": source, "gain.txt": "1", "slurm-1.out": "1"}
    directory = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    study = Study(cluster, version_gate, directory / "scenario.toml", directory, "sweep")
    study.abandon_result()
    write_files(directory, {edited_name: "2"})
    if edited_name == "gain.txt":
        version_gate.allow_versions()
    study.check_completion(study.start_launcher())
    assert "2" in read_artifact_words(study.job_directory, "versions.log")


@pytest.fixture
def collect_outbox(tmp_path, monkeypatch):
    """It moves `tmp_path / "outbox"` to `tmp_path / "run"`, as a new command would."""
    outboxes = pytest.importorskip("orbitsplit.experiment.sweep.cluster.outboxes")
    monkeypatch.setattr(outboxes, "MAX_REPLY_BYTE_COUNT", 4)
    monkeypatch.setattr(outboxes.tasks, "get_outbox", lambda name: tmp_path / "outbox")
    (tmp_path / "run").mkdir()

    def collect():
        collector = outboxes.OutboxCollector(
            None, lambda _, __, function, *values: function(*values)
        )
        collector.add_outbox("worker", tmp_path / "run", [])
        collector.collect_outbox("worker", tmp_path / "run", bool)

    return collect


def write_batch(outbox, files):
    with artifacts.open_batch(outbox) as batch:
        for name, content in files.items():
            artifacts.install_file(io.BytesIO(content), batch / name, Access(0o644))


def test_worker_keeps_its_batches_until_they_are_stored(tmp_path, collect_outbox, monkeypatch):
    def fail_sync(descriptor):
        raise OSError("No space left on device")

    files = {"artifacts/a": b"0123456789", "artifacts/b": b"", "artifacts/c": b"01"}
    write_batch(tmp_path / "outbox", files)
    write_batch(tmp_path / "outbox", later_files := {"artifacts/c": b"2", "artifacts/d/e": b"0123"})
    with monkeypatch.context() as patch, pytest.raises(JobError, match="No space"):
        patch.setattr(os, "fsync", fail_sync)
        collect_outbox()
    collect_outbox()
    expected = files | later_files
    assert {name: (tmp_path / "run" / name).read_bytes() for name in expected} == expected
    assert not list((tmp_path / "outbox").glob("*"))


def test_outbox_cannot_replace_a_record(tmp_path, collect_outbox):
    write_batch(tmp_path / "outbox", {"summary.json": b"{}"})
    with pytest.raises(JobError, match="lies outside"):
        collect_outbox()
