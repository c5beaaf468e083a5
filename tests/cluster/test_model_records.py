"""A worker needs only the initial weights' file, and returns the logits of its versions."""

from pathlib import Path

import pytest
from tests.experiment.studies import MODEL_SETTINGS, format_model, run_study, write_study
from tests.learning import module_models
from tests.learning.test_initial_weights import SPECIES, write_data

from orbitsplit import load_run
from orbitsplit.records.layout import PROBE_CLIPS_FILE, PROBE_LOGITS_FILE


@pytest.mark.parametrize(
    ("arguments", "job_path"),
    [
        (("sweep", "sweep.toml", "--processes=1"), "out/jobs/seed-1"),
        (("run", "scenario.toml", "--processes=3"), "out"),
    ],
    ids=["sweep", "pools"],
)
def test_fine_tuned_model_has_the_local_logits(cluster, tmp_path, arguments, job_path):
    settings = f'data.path = "new.npz"\n{MODEL_SETTINGS}'
    sweep = 'base = "scenario.toml"\ngrid.seed = [1]'
    study = write_study(tmp_path / "study", settings, {"model.py": format_model(gain="1")})
    run_study(study, "source", overrides=write_data(study / "old.npz", SPECIES))
    write_data(study / "new.npz", SPECIES[::-1], offset=40)
    weights = 'model.initial_weights_path = "source/versions/000001.safetensors"\n'
    expected = run_study(write_study(study, weights + settings, {"sweep.toml": sweep}))
    assert cluster.start_command(*arguments, "--output=out", cwd=study).wait() == 0
    for name in (PROBE_CLIPS_FILE, PROBE_LOGITS_FILE):
        assert (study / job_path / name).read_bytes() == (expected.path / name).read_bytes()


@pytest.mark.parametrize(
    ("arguments", "job_path"),
    [
        (("sweep", "sweep.toml", "--processes=1"), "out/jobs/seed-1"),
        (("run", "scenario.toml", "--processes=3"), "out"),
    ],
    ids=["sweep", "pools"],
)
def test_model_with_a_named_cut_has_the_local_digest(cluster, tmp_path, arguments, job_path):
    files = {
        "models.py": Path(module_models.__file__).read_text(),
        "sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]',
    }
    settings = 'model.factory = "models.py:Transformer"\nmodel.cut = "layers.0"'
    expected = run_study(study := write_study(tmp_path / "study", settings, files))
    assert cluster.start_command(*arguments, "--output=out", cwd=study).wait() == 0
    assert load_run(study / job_path).summary["final_digest"] == expected.summary["final_digest"]
