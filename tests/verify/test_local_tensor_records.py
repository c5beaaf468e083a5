"""`verify` judges the relays' local tensors in `audit/`."""

import shutil

import pytest
import safetensors.numpy
from tests.experiment.interruptions import SCENARIO_PATH

from orbitsplit import run_job
from orbitsplit.records.local_tensors import name_local_tensors
from orbitsplit.verify import verify_run


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    run = run_job(
        SCENARIO_PATH.with_name("tiny.toml"),
        tmp_path_factory.mktemp("local") / "run",
        overrides={"model.local": ["3"]},
        process_limit=1,
        report=False,
    )
    assert run.verdict.passed
    return run.path


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ("corrupt", "they differ from their SHA-256"),
        ("omitted", "differ in the relays"),
        ("swapped", "differ from those on its disk"),
    ],
)
def test_wrong_local_tensors_violate_p2(finished_run, tmp_path, fault, expected):
    path = max(shutil.copytree(finished_run, tmp_path / "run").glob("audit/*"))
    tensors = safetensors.numpy.load_file(path)
    relays = tensors["local_relays"].tolist()
    stacked = {name[6:]: value for name, value in tensors.items() if name.startswith("local/")}
    if fault == "corrupt":
        tensors["local/3.bias"][0, 0] += 1
    elif fault == "omitted":
        tensors |= name_local_tensors(relays[1:], {key: rows[1:] for key, rows in stacked.items()})
    else:
        tensors |= name_local_tensors(relays[::-1], stacked)
    safetensors.numpy.save_file(tensors, path)
    assert expected in "".join(verify_run(tmp_path / "run").get_check("P2").violations)


def test_version_above_127_with_bases_below_it_is_verified(tmp_path):
    run = run_job(
        SCENARIO_PATH.with_name("tiny.toml"),
        tmp_path / "run",
        overrides={"model.local": ["3"], "stop.max_versions": 128},
        process_limit=1,
        report=False,
    )
    assert len(run.manifests) > 128
    assert run.verdict.passed
