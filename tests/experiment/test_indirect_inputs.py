"""Code that is loaded by other means than `import`, and files whose names alone are read."""

import json
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest
from tests.experiment.studies import (
    MODEL_SETTINGS,
    STRATEGY_SETTINGS,
    extend_study,
    format_model,
    format_strategy,
    get_digest,
    get_loss,
    get_merge_result,
    run_study,
    write_files,
    write_study,
)

from orbitsplit import InputError, load_run, run_sweep
from orbitsplit.verify import verify_run

# The recipe of the documentation of `importlib`
REGISTRATION = """
    import importlib.util, sys
    if "settings" not in sys.modules:
        path = Path(__file__).with_name("other") / "settings.py"
        specification = importlib.util.spec_from_file_location("settings", path)
        module = sys.modules["settings"] = importlib.util.module_from_spec(specification)
        specification.loader.exec_module(module)
    from settings import Settings
    """
SETTINGS = """
    from __future__ import annotations
    import dataclasses

    @dataclasses.dataclass
    class Settings:
        gain: int = {}
    """
PROBES = {
    "listing": "len(list(Path(__file__).parent.glob('*.txt')))",
    "existence": "Path(__file__).with_name('second.txt').exists() + 1",
}


def get_gain(run):
    return run.load_model()[0][0].gain


def test_module_that_a_factory_registers_is_its_own(tmp_path):
    source = format_model(REGISTRATION, "Settings().gain")
    for gain in (2, 3):
        files = {"model.py": source, "other/settings.py": SETTINGS.format(gain)}
        run = run_study(write_study(tmp_path / str(gain), MODEL_SETTINGS, files))
        assert get_gain(run) == gain
    assert "settings" not in sys.modules


def test_zip_archive_on_the_search_path_is_an_input(tmp_path):
    def write_archive(gain):
        with zipfile.ZipFile(tmp_path / "vendored.zip", "w") as archive:
            archive.writestr("library/__init__.py", "from .gains import GAIN")
            archive.writestr("library/gains.py", f"GAIN = {gain}")

    header = """
        import sys
        sys.path.insert(0, str(Path(__file__).with_name("vendored.zip")))
        from library import GAIN
        """
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": format_model(header)})
    write_archive(2)
    run = run_study(tmp_path)
    assert get_gain(run) == 2
    write_archive(30)
    with pytest.raises(InputError, match=r"vendored\.zip"):
        extend_study(tmp_path)
    assert get_gain(run) == 2
    assert get_gain(run_study(tmp_path, "second")) == 30


def test_shared_library_is_an_input(tmp_path):
    header = "import ctypes\nGAIN = ctypes.CDLL(str(Path(__file__).with_name('gain.so'))).labs(2)"
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": format_model(header)})
    maps = Path("/proc/self/maps").read_text().split()
    library = Path(next(word for word in maps if "/libm.so" in word or "/libm-" in word))
    (tmp_path / "gain.so").write_bytes(library.read_bytes())
    run = run_study(tmp_path)
    (tmp_path / "gain.so").write_bytes(library.read_bytes() + b"\0")
    with pytest.raises(InputError, match=r"gain\.so"):
        extend_study(tmp_path)
    assert get_gain(run) == 2


@pytest.mark.parametrize("kind", PROBES)
def test_equal_factories_that_find_different_files_are_different_jobs(tmp_path, kind):
    files = {"sweep.toml": 'base = "scenario.toml"\n', "b/second.txt": ""}
    for name in "ab":
        files |= {f"{name}/strategy.py": format_strategy(gain=f"({PROBES[kind]})")}
        files |= {f"{name}/first.txt": ""}
        files["sweep.toml"] += f'variants.{name}.strategy.factory = "{name}/strategy.py:Strategy"\n'
    write_study(tmp_path, "", files)
    for _ in range(2):
        result = run_sweep(tmp_path / "sweep.toml", tmp_path / "out", process_limit=1, report=False)
        first, second = (job.summary["final_digest"] for job in result.jobs)
        assert first != second


def test_moved_external_file_that_a_strategy_names_by_its_former_path_gives_no_violation(tmp_path):
    source = format_strategy(gain=f"float(open('{tmp_path}/old/gain.txt').read())")
    files = {"strategy.py": source, "gain.txt": "2"}
    study = write_study(tmp_path / "old", STRATEGY_SETTINGS, files)
    assert get_digest(run_study(study, overrides={"files.external": [study / "gain.txt"]}))
    study = study.rename(tmp_path / "new")
    assert get_merge_result(verify_run(load_run(study / "run"))) == "partial"


def test_new_file_that_a_model_would_count_changes_no_evaluation(tmp_path):
    files = {"model.py": format_model(gain=PROBES["listing"]), "first.txt": ""}
    run = run_study(write_study(tmp_path, MODEL_SETTINGS, files))
    write_files(tmp_path, {"second.txt": ""})
    command = [sys.executable, "-m", "orbitsplit", "evaluate", run.path, "--json"]
    loss = json.loads(subprocess.check_output(command))["loss"]
    assert loss == pytest.approx(get_loss(run), abs=1e-5)
    assert get_gain(run) == 1


@pytest.mark.parametrize("gain", [PROBES["listing"], "float(os.popen('sh read.sh').read())"])
def test_job_is_not_extended_with_another_model(tmp_path, gain):
    files = {"model.py": format_model("import os", gain), "first.txt": "1"}
    run_study(write_study(tmp_path, MODEL_SETTINGS, files | {"read.sh": "cat *.txt"}))
    expected = get_digest(run_study(tmp_path, "reference", overrides={"stop.max_versions": 3}))
    write_files(tmp_path, {"second.txt": "0"})
    if is_listed_by_python := "glob" in gain:
        with pytest.raises(InputError, match=r"second\.txt"):
            extend_study(tmp_path)
    assert get_digest(extend_study(tmp_path, use_snapshot=is_listed_by_python)) == expected
