"""A factory reads installed packages and libraries' caches, wherever they are stored."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from tests.experiment.studies import STRATEGY_SETTINGS, format_strategy, write_files, write_study

import orbitsplit


def run_header(tmp_path, header, variables, *options, exit_status=0):
    files = {"strategy.py": format_strategy(header, "1")}
    study = write_study(tmp_path / "study", STRATEGY_SETTINGS, files)
    environment = {name: value for name, value in os.environ.items() if name != "XDG_CACHE_HOME"}
    arguments = ["run", "scenario.toml", "--output=run", "--processes=1", "--no-report", *options]
    result = subprocess.run(
        [sys.executable, "-m", "orbitsplit", *arguments],
        cwd=study,
        env=environment | {name: str(value) for name, value in variables.items()},
        capture_output=True,
        text=True,
    )
    assert result.returncode == exit_status, result.stderr
    return result.stderr


def test_first_download_creates_its_cache(tmp_path):
    (tmp_path / "home").mkdir()
    names = ("TORCH_HOME", "HF_HOME", "HUGGINGFACE_HUB_CACHE", "TRANSFORMERS_CACHE")
    variables = {name: tmp_path / "absent" / name for name in names}
    variables |= {"HOME": tmp_path / "home", "HF_XET_CACHE": "~/xet"}
    header = f"""
import os
for cache in ("~/.cache", "~/xet", *(os.environ[name] for name in {names})):
    os.makedirs(directory := os.path.expanduser(cache + "/hub"), exist_ok=True)
    Path(directory, "weights").write_text("1")
    assert Path(directory, "weights").read_text() == "1"
"""
    run_header(tmp_path, header, variables)


@pytest.mark.parametrize("link_level", ["files", "package"])
def test_linked_package_is_imported(tmp_path, link_level):
    files = {"heads/__init__.py": "from heads.nested import gain", "heads/nested/gain.py": ""}
    store, site = write_files(tmp_path / "store", files), tmp_path / "site-packages"
    write_files(site, {"heads-1.0.dist-info/METADATA": "Name: heads\nVersion: 1.0\n"})
    if link_level == "files":
        shutil.copytree(store / "heads", site / "heads", copy_function=os.symlink)
    else:
        (site / "heads").symlink_to(store / "heads")
    run_header(
        tmp_path, "import heads", {"PYTHONPATH": f"{site}:{Path(orbitsplit.__file__).parents[1]}"}
    )


@pytest.mark.parametrize("name", [".venv", "venv"])
def test_environment_of_the_command_may_be_in_the_study(tmp_path, name):
    """A console script puts its own directory on `sys.path`."""
    directory = write_files(tmp_path / "study" / name, {"pyvenv.cfg": "", "bin/orbitsplit": ""})
    run_header(tmp_path, "", {"PYTHONPATH": directory / "bin"})


@pytest.mark.parametrize(("name", "changed_name"), [("gain.txt", "/gain.txt"), ("new.txt", "")])
def test_change_below_a_cache_variable_is_noticed(tmp_path, name, changed_name):
    directory = write_files(tmp_path / "scratch/data", {"gain.txt": "1"})
    header = f"[path.read_text() for path in Path('{directory}').iterdir()]"
    variables = {"HF_HOME": directory.parent}
    run_header(tmp_path, header, variables)
    write_files(directory, {name: "2"})
    message = run_header(tmp_path, header, variables, "--resume", exit_status=2)
    assert f"{directory}{changed_name} has changed" in message


def test_job_sees_no_gpu(tmp_path):
    """With one, autograd would fail in the workers, which are forked after the model's checks."""
    header = "import os\nassert os.environ['CUDA_VISIBLE_DEVICES'] == ''"
    run_header(tmp_path, header, {"CUDA_VISIBLE_DEVICES": "0"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no event reports a native open")
def test_change_of_a_cached_file_that_only_a_subprocess_reads_is_noticed(tmp_path):
    path = write_files(tmp_path / "cache", {"gain.txt": "1"}) / "gain.txt"
    header, variables = f"import os\nos.system('cat {path}')", {"HF_HOME": path.parent}
    run_header(tmp_path, header, variables)
    path.write_text("2")
    run_header(tmp_path, header, variables, "--resume", exit_status=2)
