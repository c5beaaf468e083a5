"""The distributions are complete, and usable outside the checkout."""

import os
import shutil
import subprocess
import sys
import sysconfig
import zipfile

import pytest

EXTENSION_NAME = "orbitsplit/learning/kernels/_native.abi3.so"


def run_python(*arguments, directory, **variables):
    completed = subprocess.run(
        [sys.executable, *map(str, arguments)],
        cwd=directory,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        check=False,
    )
    assert completed.returncode == 0, completed.stdout + completed.stderr
    return completed.stdout


def build_wheel(source_directory, **variables):
    """Build the source distribution, and the wheel from it."""
    run_python("-m", "build", "--no-isolation", directory=source_directory, **variables)
    (wheel_path,) = (source_directory / "dist").glob("*.whl")
    return wheel_path


@pytest.fixture
def source_directory(repository_directory, tmp_path):
    directory = tmp_path / "source"
    ignored = shutil.ignore_patterns("__pycache__", "*.so", "*.egg-info")
    shutil.copytree(repository_directory / "src", directory / "src", ignore=ignored)
    for path in repository_directory.iterdir():
        if path.is_file():
            shutil.copy(path, directory)
    return directory


def test_wheel_holds_the_extension_and_all_package_data(source_directory):
    if shutil.which(sysconfig.get_config_var("CC").split()[0]) is None:
        pytest.skip("no C compiler is installed")
    expected_names = {
        path.relative_to(source_directory / "src").as_posix()
        for path in (source_directory / "src").rglob("*")
        if path.is_file()
    }
    wheel_path = build_wheel(source_directory)
    with zipfile.ZipFile(wheel_path) as wheel:
        assert (expected_names | {EXTENSION_NAME}) - set(wheel.namelist()) == set()
    assert "-cp311-abi3-" in wheel_path.name


def test_installation_works_without_a_compiler(source_directory, tmp_path):
    wheel_path = build_wheel(source_directory, CC=str(tmp_path / "absent-compiler"))
    target = tmp_path / "installed"
    pip_arguments = ("install", "--no-index", "--no-deps", "--no-compile", "--target", target)
    run_python("-m", "pip", *pip_arguments, wheel_path, directory=tmp_path)
    assert not (target / EXTENSION_NAME).exists()

    options = {"directory": tmp_path, "PYTHONPATH": str(target)}
    output = run_python(
        "-c", "import orbitsplit.learning.kernels as k; print(k.__file__)", **options
    )
    assert output.startswith(str(target))
    run_python(target / "bin/orbitsplit", "init", "study", **options)
    assert (tmp_path / "study/sweep.toml").is_file()
