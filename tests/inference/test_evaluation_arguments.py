"""`evaluate` compares sample rates as `predict` does, and the API takes NumPy integers."""

import json

import numpy as np
import pytest
from tests.inference.test_other_conditions import arrays, train_model  # noqa: F401

from orbitsplit import InputError, evaluate_run, run_job


def replace_rates(arrays, rates_hz):  # noqa: F811
    origin = json.loads(str(arrays["spectrogram_settings"]))
    origin |= {"sample_rates_hz": rates_hz, "test_sample_rates_hz": rates_hz}
    return arrays | {"spectrogram_settings": np.array(json.dumps(origin))}


@pytest.mark.parametrize(
    ("trained_rates_hz", "accepted", "refused"),
    [
        ([8000, 16000], [[8000, 8000], None], [[16000, 48000], [4000, 8000]]),
        ([48000, 48000], [[32000, 96000]], [[22050, 48000]]),
    ],
)
def test_other_frequencies_are_refused(
    trained_rates_hz,
    accepted,
    refused,
    arrays,  # noqa: F811
    train_model,  # noqa: F811
    tmp_path,
):
    run, path = train_model(replace_rates(arrays, trained_rates_hz)), tmp_path / "other.npz"
    for rates_hz in accepted:
        np.savez(path, **replace_rates(arrays, rates_hz))
        assert evaluate_run(run, path) == evaluate_run(run)
    for rates_hz in refused:
        np.savez(path, **replace_rates(arrays, rates_hz))
        with pytest.raises(InputError, match="sample rate"):
            evaluate_run(run, path)


def test_version_and_split_are_checked(repository_directory, tmp_path):
    path = repository_directory / "tests/scenarios/tiny.toml"
    options = {"overrides": {"stop.max_versions": 2}, "process_limit": 1, "report": False}
    run = run_job(path, tmp_path / "run", **options)
    assert json.dumps(evaluate_run(run, version=np.int64(1))) == json.dumps(
        evaluate_run(run, version=1)
    )
    for arguments in ({"version": 1.0}, {"version": True}, {"split": "val"}):
        with pytest.raises(InputError, match=next(iter(arguments))):
            evaluate_run(run, **arguments)
    fork = run_job(path, tmp_path / "fork", fork=run.path, at_version=np.int64(1), **options)
    assert fork.manifests[:3] == run.manifests[:3]
