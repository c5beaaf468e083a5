"""A wider machine uses the recorded instruction set, and a narrower one says that it could not."""

import csv
import json
import os
import subprocess
import sys

import pytest
from tests.experiment.studies import TINY_SCENARIO

import orbitsplit
from orbitsplit.experiment.execution.local_executor import build_server_environment
from orbitsplit.learning import kernels
from orbitsplit.records.machine import (
    MachineIdentity,
    Platform,
    read_machine_record,
    record_machine,
    summarize_machine_record,
)

if len(kernels.list_instruction_sets()) < 2:
    pytest.skip("needs a CPU with two instruction sets", allow_module_level=True)
WIDE, NARROW = kernels.list_instruction_sets()[:2]
NARROW_CPU = f"from orbitsplit.learning import kernels\nkernels.set_instruction_set({NARROW!r})\n"
OPTIONS = {"process_limit": 1, "report": False, "verify": False}


@pytest.fixture(scope="module")
def digests(tmp_path_factory):
    """Return the final digest of seed 1, by instruction set."""
    directory = tmp_path_factory.mktemp("digests")
    result = {}
    for name in (WIDE, NARROW):
        overrides = {"runtime.instruction_set": name}
        summary = orbitsplit.run_job(
            TINY_SCENARIO, directory / name, overrides=overrides, **OPTIONS
        ).summary
        assert (summary["instruction_set"], summary["digests_may_differ"]) == (name, False)
        result[name] = summary["final_digest"]
    assert result[WIDE] != result[NARROW]
    return result


def run_on_narrow_cpu(directory, *arguments):
    (directory / "patch").mkdir()
    (directory / "patch/sitecustomize.py").write_text(NARROW_CPU)
    command = [sys.executable, "-m", "orbitsplit", *arguments, "--processes=1"]
    environment = os.environ | {"PYTHONPATH": str(directory / "patch")}
    return subprocess.check_output(command, env=environment, text=True)


def write_sweep(directory, seeds):
    (directory / "sweep.toml").write_text(f'base = "{TINY_SCENARIO}"\ngrid.seed = {seeds}\n')
    return directory / "sweep.toml"


def read_rows(directory):
    with (directory / "results.csv").open(encoding="utf-8-sig") as stream:
        return {row["job"]: row for row in csv.DictReader(stream)}


def test_wider_machine_extends_a_job_with_its_instruction_set(digests, tmp_path):
    run = tmp_path / "run"
    run_on_narrow_cpu(
        tmp_path, "run", TINY_SCENARIO, "--output", run, "--set=stop.max_versions=2", "--no-report"
    )
    with pytest.raises(orbitsplit.InputError, match=f'computed with "{NARROW}"'):
        orbitsplit.run_job(
            TINY_SCENARIO, run, resume=True, overrides={"runtime.instruction_set": WIDE}
        )
    summary = orbitsplit.run_job(TINY_SCENARIO, run, resume=True, **OPTIONS).summary
    assert (summary["final_digest"], summary["digests_may_differ"]) == (digests[NARROW], False)


def test_wider_machine_adds_a_job_with_the_instruction_set_of_the_sweep(digests, tmp_path):
    output = tmp_path / "sweep"
    run_on_narrow_cpu(
        tmp_path, "sweep", write_sweep(tmp_path, [2]), "--output", output, "--no-report"
    )
    assert json.loads((output / "sweep.json").read_text())["platform"]["instruction_set"] == NARROW
    row = orbitsplit.run_sweep(write_sweep(tmp_path, [1, 2]), output, **OPTIONS).rows[0]
    assert (row["final_digest"], row["digests_may_differ"]) == (digests[NARROW], False)


def test_job_of_a_narrower_machine_is_marked_in_every_output(tmp_path):
    orbitsplit.run_sweep(write_sweep(tmp_path, [1]), output := tmp_path / "sweep", **OPTIONS)
    run_on_narrow_cpu(tmp_path, "sweep", write_sweep(tmp_path, [1, 2]), "--output", output)
    rows, text = read_rows(output), f"instruction_set {NARROW} instead of {WIDE}"
    assert [row["digests_may_differ"].lower() for row in rows.values()] == ["false", "true"]
    assert [row["machine_differences"] for row in rows.values()] == ["", text]
    assert (
        f"seed-2 ran on a machine that may round differently ({text})"
        in (output / "report.html").read_text()
    )
    assert text in orbitsplit.write_report(output / "jobs/seed-2").read_text()


def test_sweep_refuses_two_instruction_sets(tmp_path):
    path = write_sweep(tmp_path, [1])
    path.write_text(path.read_text() + 'grid.runtime.instruction_set = ["avx2", "portable"]\n')
    with pytest.raises(orbitsplit.InputError, match="one value for all jobs"):
        orbitsplit.run_sweep(path, tmp_path / "sweep")


def test_limit_reaches_pytorch_onednn_and_numpy(monkeypatch):
    source = (
        "import numpy, torch\n"
        "torch.nn.functional.conv2d(torch.ones(16, 16, 20, 20), torch.ones(32, 16, 3, 3))\n"
        "print(numpy.lib.introspect.opt_func_info('^exp$', 'float32')['exp']['ff']['current'])\n"
        "print(torch.backends.cpu.get_cpu_capability())"
    )

    def read_dispatch(name):
        environment = build_server_environment(name) | {"ONEDNN_VERBOSE": "1"}
        lines = subprocess.check_output(
            [sys.executable, "-c", source], env=environment
        ).splitlines()
        return [next(line for line in lines if b"isa:" in line), *lines[-2:]]

    monkeypatch.setenv("ATEN_CPU_CAPABILITY", "default")  # It must not change a job.
    wide, narrow = read_dispatch(WIDE), read_dispatch(NARROW)
    assert wide[-1].decode().lower() == WIDE
    assert all(left != right for left, right in zip(wide, narrow, strict=True))


def test_record_keeps_every_machine_and_names_the_differences(tmp_path):
    first = MachineIdentity("A", "build", "step", "avx2", "numpy 2")
    record_machine(tmp_path, first, Platform("avx2", "A", "numpy 1"))
    record_machine(tmp_path, MachineIdentity("B", "build", "other", "avx2", "numpy 2"))
    assert read_machine_record(tmp_path).identity == first
    assert summarize_machine_record(tmp_path)["machine_differences"] == (
        "cpu B instead of A; libraries numpy 2 instead of numpy 1; another step_digest"
    )
