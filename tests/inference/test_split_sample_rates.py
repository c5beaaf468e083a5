"""`evaluate` checks the sample rates of the split that it scores."""

import numpy as np
import pytest
import soundfile
from tests.inference.test_other_conditions import train_model  # noqa: F401

from orbitsplit import InputError, evaluate_run, import_audio


@pytest.fixture
def import_survey(tmp_path):
    def import_with_rates(train_rate_hz, test_rate_hz):
        (directory := tmp_path / f"{train_rate_hz}-{test_rate_hz}").mkdir()
        generator, lines = np.random.default_rng(0), ["file,species,split"]
        for split, rate_hz in (("train", train_rate_hz), ("test", test_rate_hz)):
            for label in range(4):
                name, samples = f"{split}-{label}.wav", generator.normal(0, 0.1, 10 * rate_hz)
                soundfile.write(directory / name, samples, rate_hz)
                lines.append(f"{name},species{label},{split}")
        (directory / "index.csv").write_text("\n".join(lines))
        import_audio(directory / "index.csv", directory / "clips.npz", worker_count=1)
        return directory / "clips.npz"

    return import_with_rates


def test_rates_of_the_evaluated_split_are_compared(import_survey, train_model):  # noqa: F811
    run = train_model(dict(np.load(import_survey(8000, 8000))))
    other_test_path, other_train_path = import_survey(8000, 48000), import_survey(48000, 8000)
    for path, accepted, refused in (
        (other_test_path, "train", "test"),
        (other_train_path, "test", "train"),
    ):
        assert evaluate_run(run, path, split=accepted)["clip_count"]
        with pytest.raises(InputError, match="sample rate of 48000 Hz"):
            evaluate_run(run, path, split=refused)


def test_split_that_the_job_has_scored_is_accepted(import_survey, train_model):  # noqa: F811
    run = train_model(dict(np.load(path := import_survey(30000, 32000))))
    assert evaluate_run(run, path) == evaluate_run(run)
