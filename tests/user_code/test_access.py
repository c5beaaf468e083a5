"""No job silently reads a file outside its snapshot, or sees fewer files than its study has."""

import re

import pytest
from tests.experiment.studies import (
    STRATEGY_SETTINGS,
    extend_study,
    format_strategy,
    get_digest,
    get_merge_result,
    list_artifacts,
    list_input_names,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, plan_job
from orbitsplit.user_code.kernel import has_landlock

HEADER = """
import contextlib, ctypes, glob, os, sqlite3, subprocess
OUTSIDE = "{outside}"

def read_gain():
    with contextlib.suppress(Exception):
        {statement}
    return 1
"""
# The statement, and the path that the error names
ACCESSES = {
    "absolute": ("open(f'{OUTSIDE}/gain.txt')", "outside/gain.txt"),
    "absent": ("open(f'{OUTSIDE}/absent.txt')", "outside/absent.txt"),
    "live study": ("open(f'{OUTSIDE}/../study/scenario.toml')", "study/scenario.toml"),
    "relative": ("open('../outside/gain.txt')", "outside/gain.txt"),
    "glob": ("glob.glob(f'{OUTSIDE}/*')", "outside"),
    "pathlib glob": ("list(Path().glob('../outside/*'))", "outside"),
    "parent": ("os.listdir('..')", ""),
    "sqlite": ("sqlite3.connect(f'file:{OUTSIDE}/gain.txt?mode=ro', uri=True)", "outside/gain.txt"),
    "hidden file": ("open('.gain')", "study/.gain"),
    "excluded directory": ("list(Path().rglob('*.wav'))", "study/raw"),
    "excluded file": ("open('raw/1.wav')", "study/raw/1.wav"),
    "subprocess": ("subprocess.run(['cat', '.gain'])", "study/.gain"),
    "subprocess listing": ("subprocess.run(['ls', 'raw'])", "study/raw"),
    "libc": ("ctypes.CDLL(None).fopen(b'.gain', b'r')", "study/.gain"),
}


def write_reading_study(directory, statement, gain=None):
    """Without a `gain`, the statement runs at the import."""
    outside = write_files(directory / "outside", {"gain.txt": "2"})
    header = HEADER.format(outside=outside, statement=statement)
    source = format_strategy(header if gain else f"{header}read_gain()", gain or "1")
    files = {"strategy.py": source, ".gain": "2", "raw/1.wav": "2"}
    return write_study(directory / "study", f'{STRATEGY_SETTINGS}files.exclude = ["raw"]', files)


def patch_kernel(tmp_path, monkeypatch, statement):
    source = f"from orbitsplit.user_code import kernel\n{statement}"
    monkeypatch.syspath_prepend(write_files(tmp_path / "patch", {"sitecustomize.py": source}))


@pytest.mark.parametrize("kind", ACCESSES)
def test_access_is_refused_although_the_code_catches_the_error(tmp_path, kind):
    statement, name = ACCESSES[kind]
    study = write_reading_study(tmp_path, statement)
    with pytest.raises(InputError, match=rf"reads {re.escape(str(tmp_path / name))}, .*external"):
        run_study(study, "../run")
    assert not (tmp_path / "run").exists()


def test_plan_refuses_what_the_job_would(tmp_path):
    with pytest.raises(InputError, match="outside the job's snapshot"):
        plan_job(write_reading_study(tmp_path, ACCESSES["absolute"][0]) / "scenario.toml")


@pytest.mark.parametrize("kind", ["absolute", "subprocess"])
def test_late_access_publishes_no_version_and_resumes_once_it_is_permitted(tmp_path, kind):
    statement, name = ACCESSES[kind]
    study = write_reading_study(tmp_path, statement, "(summary.version < 2 or read_gain())")
    run = run_study(study, process_limit=3)
    assert run.summary["status"] == "failed" and name in run.summary["reason"]
    assert not run.get_version_path(2).exists()
    assert get_digest(extend_study(study, overrides={"files.external": [tmp_path / name]}))


@pytest.mark.skipif(not has_landlock(), reason="the kernel has no Landlock")
def test_subprocess_cannot_read_an_outside_file(tmp_path):
    study = write_reading_study(tmp_path, "os.system(f'cat {OUTSIDE}/gain.txt > copy.txt 2>&1')")
    (copy,) = list_artifacts(run_study(study), "copy.txt")
    assert "gain.txt" in copy.read_text()


def test_hook_applies_without_landlock(tmp_path, monkeypatch):
    patch_kernel(tmp_path, monkeypatch, "kernel.has_landlock = lambda: False")
    with pytest.raises(InputError, match="outside the job's snapshot"):
        run_study(write_reading_study(tmp_path, ACCESSES["absolute"][0]))


def test_all_files_are_inputs_without_inotify(tmp_path, monkeypatch):
    patch_kernel(tmp_path, monkeypatch, "kernel._libc.inotify_init1 = lambda flags: -1")
    run = run_study(write_reading_study(tmp_path, "pass"))
    assert list_input_names(run) == ["scenario.toml", "strategy.py"]


@pytest.mark.parametrize(
    ("external", "path"),
    [
        ("outside", "{OUTSIDE}/gain.txt"),
        ("outside", "../outside/gain.txt"),
        ("study/raw", "raw/1.wav"),
    ],
)
def test_external_file_is_used_in_place_and_is_no_input(tmp_path, external, path):
    gain = f"float(open(f'{path}').read()) * (1 + open(f'{path}.log', 'w').write(''))"
    study = write_reading_study(tmp_path, "pass", gain)
    run = run_study(study, overrides={"files.external": [tmp_path / external]})
    assert get_merge_result(run.verdict) == "kept"
    assert run.summary["external_files"] == [str(tmp_path / external)]
    assert list_input_names(run) == ["strategy.py"]
    assert list((tmp_path / external).glob("*.log")) and not list_artifacts(run, "*")


def test_libraries_find_their_caches_and_temporary_files(tmp_path):
    header = """
        import shutil, tempfile
        from matplotlib.figure import Figure

        if not Path("figure.png").exists():
            (figure := Figure()).suptitle("loss")
            with tempfile.TemporaryDirectory() as directory:
                figure.savefig(f"{directory}/figure.png")
                shutil.move(f"{directory}/figure.png", ".")
        """
    files = {"strategy.py": format_strategy(header, "1")}
    assert list_artifacts(run_study(write_study(tmp_path, STRATEGY_SETTINGS, files)), "figure.png")


def test_libraries_are_not_replaced(tmp_path):
    header = """
        import inspect, safetensors
        assert inspect.isclass(safetensors.safe_open) and inspect.isbuiltin(open)
        """
    files = {"strategy.py": format_strategy(header, "1")}
    assert get_digest(run_study(write_study(tmp_path, STRATEGY_SETTINGS, files)))
