"""A worker gets the files that a job's code first looks for after the trial round."""

import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
import soundfile
from tests.cluster.loopback import wait_until
from tests.experiment.studies import run_study, write_files, write_study
from tests.experiment.test_late_writes import write_writing_study

from orbitsplit import InputError, load_run
from orbitsplit.errors import JobError
from orbitsplit.records.opened_files import list_opened_files, read_input_digests
from orbitsplit.user_code.file_requests import FileRequest, store_reply, wait_for_reply
from orbitsplit.user_code.mirror import Mirror

SETTINGS = 'training.algorithm_factory = "algorithm.py:Algorithm"\n'
# On a worker, the paths relative to `__file__` and to the working directory are in its mirror.
ALGORITHM = """
    import importlib, os, subprocess
    from pathlib import Path

    DIRECTORY = Path(__file__).parent

    def read_gain(version):
        import soundfile

        paths = sorted((DIRECTORY / "noise").glob("*.wav"))
        gain = soundfile.read(paths[version % len(paths)])[0][0]
        gain += len(list(os.walk(DIRECTORY / "noise"))) / 8
        if os.path.exists("optional.txt") and not os.path.exists("absent.txt"):
            gain *= float(open("optional.txt").read())
        gain *= float(subprocess.check_output(["cat", DIRECTORY / "gain.txt"]))
        gain *= float(Path("{shared}/gain.txt").read_text())
        return gain * importlib.import_module("late" + "_package.gains").GAIN

    class Algorithm:
        def correct_change(self, change, context):
            gain = read_gain(context.base_version) if context.base_version else 1
            return {{name: value * gain for name, value in change.items()}}
    """


def write_late_study(directory):
    files = {
        "algorithm.py": ALGORITHM.format(
            shared=write_files(directory / "shared", {"gain.txt": "0.9"})
        ),
        "optional.txt": "0.8",
        "gain.txt": "1.1",
        "noise/site/notes.txt": "",
        "late_package/__init__.py": "",
        "late_package/gains.py": "GAIN = 1.2",
        "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]',
    }
    study = write_study(directory / "study", SETTINGS, files)
    for index in range(3):
        soundfile.write(study / f"noise/{index}.wav", np.full(4, 0.25 * (index + 1)), 8000)
    return study


def list_recorded_names(run):
    return sorted(file.name for file in list_opened_files(read_input_digests(run.path)))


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
def test_files_of_later_rounds_reach_workers_and_are_recorded(
    cluster, tmp_path, monkeypatch, arguments, options, job_path
):
    monkeypatch.chdir(study := write_late_study(tmp_path))
    expected = run_study(study)
    assert cluster.start_command(*arguments, "--output=out", **options).wait() == 0
    run = load_run(study / job_path)
    assert run.summary["final_digest"] == expected.summary["final_digest"]
    assert list_recorded_names(run) == list_recorded_names(expected)
    write_files(study, {"optional.txt": "0.7"})
    with pytest.raises(InputError, match=r"optional\.txt"):
        run_study(study, job_path, resume=True, overrides={"stop.max_versions": 3})


def test_file_that_is_edited_before_a_worker_asks_for_it_stops_the_job(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.chdir(study := write_late_study(tmp_path))
    # The shell's write stands for the user's. It happens in the first rounds.
    edit = f"os.system('sh {tmp_path}/edit.sh') + 1"
    write_files(tmp_path, {"edit.sh": f"echo 0.7 > {study}/optional.txt"})
    source = (study / "algorithm.py").read_text()
    write_files(study, {"algorithm.py": source.replace("else 1", f"else {edit}")})
    assert cluster.start_command("sweep", "sweep.toml", "--processes=1", "--output=out").wait() == 1
    assert "optional.txt" in load_run(study / "out/jobs/seed-1").summary["reason"]


def test_only_a_new_request_needs_the_session(tmp_path):
    (directory := tmp_path / "requests").mkdir()
    request = FileRequest("listing", str(tmp_path), ["/study"], [])
    with ThreadPoolExecutor() as threads:
        reply = threads.submit(wait_for_reply, request, str(directory))
        wait_until(lambda: list(directory.glob("*.pending")))
        store_reply(next(directory.glob("*.pending")), [])
        reply.result()
    shutil.rmtree(directory)
    wait_for_reply(request, str(directory))
    with pytest.raises(JobError, match=r"/study/gain\.txt"):
        wait_for_reply(FileRequest("file", str(tmp_path), ["/study/gain.txt"], []), str(directory))


def test_code_writes_into_a_directory_that_only_the_launcher_has(tmp_path):
    (tmp_path / f"mirror{tmp_path}/home/logs").mkdir(parents=True)
    (tmp_path / f"mirror{tmp_path}/home/data").mkdir()
    mirror = Mirror("mirror", str(tmp_path), [], {}, [])
    (tmp_path / ".mirror.json").write_bytes(msgspec.json.encode(mirror))
    program = f"""if True:
        import os, pathlib
        from orbitsplit.user_code.mirror import enter_mirror
        enter_mirror(pathlib.Path("{tmp_path}"))
        os.makedirs("{tmp_path}/home/data/cache")
        assert os.path.isdir("{tmp_path}/home/logs")
        open("{tmp_path}/home/logs/calls.log", "a").close()
        """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert (tmp_path / "home/data/cache").is_dir() and (tmp_path / "home/logs/calls.log").exists()


@pytest.mark.parametrize("kind", ["database", "open_database"])
def test_rows_reach_an_existing_database_on_a_shared_file_system(cluster, tmp_path, kind):
    study = write_writing_study(tmp_path, kind)
    source = (study / "strategy.py").read_text()
    (study / "strategy.py").write_text(source.replace("Path(__file__).parent", f"Path('{study}')"))
    arguments = ("sweep", study / "sweep.toml", "--processes=1", f"--output={study}/out")
    assert cluster.start_command(*arguments).wait() == 0
    assert sqlite3.connect(study / "log.db").execute("select * from versions").fetchall()
