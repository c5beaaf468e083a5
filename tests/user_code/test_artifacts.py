"""The files that a factory's code writes reach `artifacts/`, and never the study."""

import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from textwrap import dedent

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, kill_tree, wait_for_version
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    extend_study,
    format_model,
    format_strategy,
    get_digest,
    list_artifacts,
    read_artifact_words,
    run_study,
    write_study,
)

from orbitsplit import InputError, load_run
from orbitsplit.errors import JobError
from orbitsplit.records.private_directory import remove_orphans
from orbitsplit.user_code import artifacts

LOGGING_STRATEGY = format_strategy(
    """
    def log_version(version):
        with open("versions.log", "a") as stream:
            print(version, file=stream)
        return 1
    """,
    "log_version(summary.version)",
)
SCRIPT = """
    cp -p table.txt copy.txt; sed -i s/1/2/ edited.txt; mv moved.txt .moved; touch table.txt
    mkdir -p a/b; echo 3 > a/b/c; echo 4 > ../parent.txt; echo 5 > .cache/new; ln -s copy.txt link
    """


def test_new_and_changed_files_are_artifacts(tmp_path):
    header = """
        import os
        if not os.path.exists("copy.txt"):
            os.system("sh write.sh")
            Path(".state").write_text("6")
        """
    names = ("table.txt", "edited.txt", "moved.txt", ".cache/old", ".state")
    files = {"strategy.py": format_strategy(header, "1"), "write.sh": SCRIPT}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files | dict.fromkeys(names, "1"))

    def read_files(directory):
        paths = (path for path in directory.rglob("*") if not path.is_dir())
        return {str(path.relative_to(directory)): path.read_text().strip() for path in paths}

    study_files = read_files(study)
    (directory,) = run_study(study, "../run").path.glob("artifacts/1/*")
    assert read_files(directory) == {
        **{"copy.txt": "1", "edited.txt": "2", ".moved": "1", "a/b/c": "3", ".cache/new": "5"},
        **{f"_outside{tmp_path}/parent.txt": "4", "link.symlink": "copy.txt", ".state": "6"},
    }
    assert read_files(study) == study_files


def test_each_attempt_keeps_its_own_files(tmp_path):
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": LOGGING_STRATEGY}))
    first_text = list_artifacts(run, "versions.log")[0].read_text()
    first, second = list_artifacts(extend_study(tmp_path, max_versions=5), "versions.log")
    assert [path.parents[1].name for path in (first, second)] == ["1", "2"]
    assert first.read_text() == first_text and "5" in second.read_text()


@pytest.mark.parametrize("failure", ["1 / 0", "__import__('os').killpg(0, 9)"])
def test_files_of_a_failed_or_killed_attempt_are_kept(tmp_path, failure):
    source = LOGGING_STRATEGY.replace("return 1", f"return version < 2 or {failure}")
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source}), verify=False)
    assert run.summary["status"] == "failed"
    assert {path.read_text().split()[-1] for path in list_artifacts(run, "versions.log")} == {"2"}


@pytest.mark.parametrize("name", ["run", "moved"])
def test_checkpoint_saves_files_and_the_next_command_the_rest(
    tmp_path, version_gate, monkeypatch, name
):
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, {"strategy.py": LOGGING_STRATEGY})
    (temporary_directory := tmp_path / "tmp").mkdir()
    for key, value in (version_gate.environment | {"TMPDIR": temporary_directory}).items():
        monkeypatch.setenv(key, str(value))
    command = [sys.executable, "-m", "orbitsplit", "run", "scenario.toml", "--output=run"]
    command += ["--processes=1", "--no-report", "--set=stop.max_versions=20"]
    version_gate.allow_versions(3)
    with subprocess.Popen(
        [*command, "--set=runtime.checkpoint_interval_s=0.001"], cwd=study
    ) as job:
        try:
            list_logs = partial(list_artifacts, study / "run", "versions.log")
            version_gate.advance_until(list_logs, range(3, 19), WAIT_TIMEOUT_S)
            kill_tree(job.pid, signal.SIGSTOP)
            (log,) = temporary_directory.glob(f"*/root{study}/versions.log")
            log.with_name("late.log").write_text("late")
        finally:
            kill_tree(job.pid)
    version_gate.allow_versions()
    if name != "run":  # Another run takes the former path.
        (study / "run").rename(study / name)
        subprocess.run(command, cwd=study, check=True)
        assert not list_artifacts(study / "run", "late.log")
    subprocess.run([*command, "--resume", f"--output={name}"], cwd=study, check=True)
    assert read_artifact_words(study / name, "late.log") == ["late"]
    assert not list(temporary_directory.glob("orbitsplit-*"))


def test_artifacts_are_stored_before_the_summary(tmp_path):
    header = """
        import os
        from orbitsplit.user_code.workspace import Workspace

        Workspace.close = lambda self: os.system(f"rm -r {self.directory}")  # as if TMPDIR were lost
        """
    source = LOGGING_STRATEGY.replace("def log_version", f"{dedent(header)}\ndef log_version")
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": source}))
    assert run.summary["status"] == "finished"
    assert "2" in read_artifact_words(run, "versions.log")


def run_during_traversals(tmp_path, version_gate, monkeypatch, strategy, command):
    """Run a job, and `command` on its TMPDIR at versions 1 and 3. Return its summary and exit status."""
    files = {"strategy.py": strategy, ".git/HEAD": "", ".env": "1"}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    (temporary_directory := tmp_path / "tmp").mkdir()
    for key, value in (version_gate.environment | {"TMPDIR": temporary_directory}).items():
        monkeypatch.setenv(key, str(value))
    version_gate.allow_versions(1)
    arguments = ["run", "scenario.toml", "--output=run", "--processes=1", "--no-report"]
    arguments.append("--set=stop.max_versions=5")
    with subprocess.Popen([sys.executable, "-m", "orbitsplit", *arguments], cwd=study) as job:
        try:
            for version in (1, 3):
                version_gate.allow_versions(version)
                wait_for_version(study / "run", version)
                subprocess.run(command.format(temporary_directory), shell=True, check=False)
        finally:
            version_gate.allow_versions()
    return load_run(study / "run").summary, job.returncode


@pytest.mark.parametrize(
    "command", ["du -s {}", "tar -cf - {} | cksum", "find {}/orbitsplit-workspace-*/root/*"]
)
def test_other_program_may_open_the_placeholders(tmp_path, version_gate, monkeypatch, command):
    summary, status = run_during_traversals(
        tmp_path, version_gate, monkeypatch, LOGGING_STRATEGY, command
    )
    assert status == 0 and not summary["unplanned_faults"]
    assert (
        get_digest(run_study(tmp_path / "study", "plain", overrides=["stop.max_versions=5"]))
        == summary["final_digest"]
    )


def test_other_program_hides_no_read_of_a_placeholder(tmp_path, version_gate, monkeypatch):
    read = "return version < 5 or 1 + __import__('os').system('cat .en[v]')"
    strategy = LOGGING_STRATEGY.replace("return 1", read)
    summary, status = run_during_traversals(
        tmp_path, version_gate, monkeypatch, strategy, "du -s {}"
    )
    assert status == 1 and f"reads {tmp_path}/study/.env" in summary["reason"]


@pytest.mark.xfail(strict=True, raises=InputError, reason="no event has the reader's process id")
def test_other_program_may_search_a_workspace_while_the_model_is_built(tmp_path):
    (tmp_path / "requests").mkdir()
    header = f"""
        import os, time

        with open("{tmp_path}/requests/next", "w") as stream:
            stream.write(os.getcwd())
        os.rename("{tmp_path}/requests/next", "{tmp_path}/requests/directory")
        while os.listdir("{tmp_path}/requests") == ["directory"]:
            time.sleep(0.05)
        """
    source = LOGGING_STRATEGY.replace("def log_version", f"{dedent(header)}\ndef log_version")
    settings = f'{STRATEGY_SETTINGS}\n[files]\nexternal = ["{tmp_path}/requests"]\n'
    study = write_study(tmp_path / "study", settings, {"strategy.py": source, ".git/HEAD": ""})
    script = 'until [ -e directory ]; do sleep 0.05; done; find "$(cat directory)"; touch searched'
    with subprocess.Popen(script, shell=True, cwd=tmp_path / "requests") as search:
        try:
            assert run_study(study).summary["status"] == "finished"
        finally:
            search.kill()


def test_files_are_kept_if_the_identity_file_gets_another_inode(tmp_path):
    path = tmp_path / "run/.orbitsplit-id"
    replacement = f"return version != 2 or 1 + __import__('os').system('cp {path} {path}2; mv {path}2 {path}')"
    source = LOGGING_STRATEGY.replace("return 1", replacement)
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, {"strategy.py": source})
    assert "2" in read_artifact_words(run_study(study, "../run", verify=False), "versions.log")


@pytest.mark.parametrize("is_locked", [False, True])
def test_run_that_is_moved_during_its_job_gets_its_files_at_the_resume(
    tmp_path, monkeypatch, is_locked
):
    """With `is_locked`, another command's clean-up holds the workspace at the first attempt."""
    move = f"return version != 2 or 1 + 0 * __import__('os').system('cd {tmp_path}; test -e moved || mv run moved')"
    source = LOGGING_STRATEGY.replace("return 1", move)
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, {"strategy.py": source})
    with pytest.raises((JobError, OSError)):
        run_study(study, "../run")
    if is_locked:
        is_holding, is_waiting, sleep = threading.Event(), threading.Event(), time.sleep
        overlaps, save_artifacts = [], artifacts.save_artifacts

        def hold_workspace(path):
            if (state := artifacts.read_state(path)) and state.destination == f"{tmp_path}/run":
                is_holding.set()
                is_waiting.wait()
                is_holding.clear()
            raise FileNotFoundError(path)

        def record_overlap(*arguments):
            overlaps.append(is_holding.is_set())
            return save_artifacts(*arguments)

        with ThreadPoolExecutor() as threads:
            threads.submit(remove_orphans, artifacts.WORKSPACE_KIND, hold_workspace)
            is_holding.wait()
            monkeypatch.setattr(time, "sleep", lambda delay_s: is_waiting.set() or sleep(delay_s))
            monkeypatch.setattr(artifacts, "save_artifacts", record_overlap)
            artifacts.remove_orphaned_workspaces(tmp_path / "moved")
            is_waiting.set()
        assert overlaps and not any(overlaps)
        assert list_artifacts(tmp_path / "moved", "versions.log")
    run = run_study(study, "../moved", resume=True)
    assert [path.parents[1].name for path in list_artifacts(run, "versions.log")] == ["1", "2"]


def test_files_of_an_evaluation_are_kept(tmp_path):
    factor = "(1 + Path(__import__('os').getenv('LOG_NAME', 'job.log')).write_text(''))"
    files = {"model.py": format_model(gain="1", factor=factor)}
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, files))
    command = ["env", "LOG_NAME=scores.log", sys.executable, "-m", "orbitsplit", "evaluate", "run"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert list(tmp_path.rglob("scores.log")) == list_artifacts(run, "scores.log") != []


KILLED_COPY = """
import os, pathlib, sys, types
from orbitsplit.user_code.artifacts import Access, install_file

stream = types.SimpleNamespace(read=lambda _: os._exit(0))
install_file(stream, pathlib.Path(sys.argv[1]), Access(0o644))
"""


def test_resume_removes_the_temporary_file_of_a_killed_copy(tmp_path):
    run = run_study(write_study(tmp_path, STRATEGY_SETTINGS, {"strategy.py": LOGGING_STRATEGY}))
    (path,) = list_artifacts(run.path, "versions.log")
    subprocess.run([sys.executable, "-c", KILLED_COPY, path], check=True)
    assert not list_artifacts(extend_study(tmp_path).path, ".*.tmp")
