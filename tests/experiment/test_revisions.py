"""A run without `strategy.revision` keeps the merge formulas that it was made with."""

import re

import pytest

from orbitsplit import run_job
from orbitsplit.errors import InputError
from orbitsplit.verify import verify_run

OPTIONS = {"process_limit": 1, "report": False}


@pytest.fixture
def tiny_path(repository_directory):
    return repository_directory / "tests/scenarios/tiny.toml"


def remove_revision(directory):
    """Delete the key from every file that records settings, as releases before it wrote them."""
    for name in ("scenario.toml", "inputs.json"):
        for path in directory.rglob(name):
            text, count = re.subn(
                r'revision = 1\n|"strategy.revision": ?"1",',
                "",
                path.read_text(),
            )
            assert count
            path.write_text(text)


def read_version(directory, version):
    return (directory / f"versions/{version:06}.safetensors").read_bytes()


def test_run_is_verified_extended_and_forked_with_revision_1(tiny_path, tmp_path):
    directory, longer = tmp_path / "run", {"stop.max_versions": 5}
    run_job(tiny_path, tmp_path / "new", overrides=longer, **OPTIONS)
    run_job(tiny_path, tmp_path / "old", overrides=longer | {"strategy.revision": 1}, **OPTIONS)
    expected = read_version(tmp_path / "old", 5)
    assert expected != read_version(tmp_path / "new", 5)
    run_job(tiny_path, directory, overrides={"strategy.revision": 1}, **OPTIONS)
    remove_revision(directory)
    assert verify_run(directory).get_check("P2").result == "kept"

    for options in ({"resume": True}, {"fork": directory, "at_version": 2}):
        output = directory if "resume" in options else tmp_path / "fork"
        with pytest.raises(InputError, match=r"strategy.revision"):
            run_job(tiny_path, output, overrides={"strategy.revision": 2}, **options)
        assert run_job(tiny_path, output, overrides=longer, **options, **OPTIONS).verdict.passed
        assert read_version(output, 5) == expected
