"""A joined sweep that format 6 left interrupted continues from its published checkpoint."""

import json
import shutil

import pytest
from tests.experiment.releases import SCENARIO_PATH, unpack_directory
from tests.experiment.studies import write_files
from tests.experiment.transfers import send_increment

from orbitsplit import load_run
from orbitsplit.backends.instruction_sets import get_own_instruction_set
from orbitsplit.experiment.job.continuation.checkpoint_copy import count_copied_versions


@pytest.mark.parametrize("mode", ["join", "local", "store"])
def test_job_continues_from_the_checkpoint_of_format_6(study, mode):
    worker = unpack_directory(6, "interrupted", study.directory / "worker")
    unpack_directory(6, "sweep", study.output)
    shutil.rmtree(study.output / "jobs/seed-1")
    record = json.loads((path := study.output / "sweep.json").read_text())
    record["platform"] = {"instruction_set": get_own_instruction_set(), "libraries": "kernels 0"}
    path.write_text(json.dumps(record))
    directory = study.output / ".orbitsplit-leases/jobs/seed-1/000000001-a/checkpoint"
    write_files(directory, {"artifacts/1/vm/notes.txt": "kept"})
    shutil.copy(worker / "inputs.json", directory)
    send_increment(worker, directory)
    assert (version_count := count_copied_versions(directory)) > 1
    study.path.write_text(
        f'base = "{SCENARIO_PATH}"\ngrid.seed = [{load_run(worker).settings["seed"]}]\n'
    )
    if mode == "store":
        study.start_worker()
    assert study.run_sweep(
        join=mode == "join", store=study.store if mode == "store" else None
    ).verdict.passed
    run = load_run(study.output / "jobs/seed-1")
    assert run.summary["first_migrated_version"] >= version_count
    assert run.manifests[:version_count] == load_run(worker).manifests[:version_count]
    assert (run.path / "artifacts/1/vm/notes.txt").read_text() == "kept"
    assert not directory.exists()
