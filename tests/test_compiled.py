"""The compiled modules give the source's results, and never shadow an edited source."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from tests.seeded.scenarios import PROFILE_SHARES
from tests.seeded.test_restore import iterate_seeds

import orbitsplit
from orbitsplit.compiled import DISABLING_VARIABLE, load_library
from orbitsplit.records.log import read_rows

pytestmark = pytest.mark.skipif(load_library() is None, reason="needs `make install` after an edit")

PRINT_MODULE_SUFFIX = "import orbitsplit.protocol.network as m; print(m.__file__[-3:], end='')"


def run_python(*arguments, directory, is_interpreted=False):
    environment = os.environ | {DISABLING_VARIABLE: "1" if is_interpreted else ""}
    command = [sys.executable, *map(str, arguments)]
    return subprocess.check_output(command, cwd=directory, env=environment, text=True)


def test_variable_selects_the_source(tmp_path):
    assert run_python("-c", PRINT_MODULE_SUFFIX, directory=tmp_path) == ".so"
    assert run_python("-c", PRINT_MODULE_SUFFIX, directory=tmp_path, is_interpreted=True) == ".py"


@pytest.mark.parametrize("edited_name", ["protocol/network.py", "units.py"])
def test_source_runs_after_any_edit(edited_name, tmp_path):
    path = shutil.copytree(Path(orbitsplit.__file__).parent, tmp_path / "orbitsplit") / edited_name
    source = path.read_text()
    path.write_text(source + "IS_EDITED = True\n")
    assert run_python("-c", PRINT_MODULE_SUFFIX, directory=tmp_path) == ".py"
    path.write_text(source)
    assert run_python("-c", PRINT_MODULE_SUFFIX, directory=tmp_path) == ".so"


@pytest.mark.parametrize("profile", PROFILE_SHARES)
def test_history_equals_that_of_the_source(profile, repository_directory, tmp_path):
    """The logs hold the digest of every version and payload."""
    records = []
    for is_interpreted in (False, True):
        output_directory = tmp_path / str(is_interpreted)
        arguments = ("--replay", next(iterate_seeds(profile)), "--output", output_directory)
        options = {"directory": repository_directory, "is_interpreted": is_interpreted}
        run_python("-m", "tests.seeded", *arguments, **options)
        paths = output_directory.glob("**/*.log")
        records.append(
            {path.relative_to(output_directory): list(read_rows(path)) for path in paths}
        )
    assert records[0][Path("events.log")]
    assert records[0] == records[1]
