"""The Python API converts or refuses its caller's values, and ignores its caller's `autocast`."""

import dataclasses
import json

import numpy as np
import pytest
import torch

from orbitsplit import InputError, evaluate_run
from orbitsplit.data.clip_settings import ClipSettings


def test_clip_settings_convert_numpy_scalars():
    actual = ClipSettings(band_count=np.int64(16), clip_duration_s=np.float32(0.5))
    expected = ClipSettings(band_count=16, clip_duration_s=0.5)
    assert json.dumps(dataclasses.asdict(actual)) == json.dumps(dataclasses.asdict(expected))


@pytest.mark.parametrize("value", ["16", 16.5, None])
def test_clip_settings_refuse_a_count_that_is_no_integer(value):
    with pytest.raises(InputError, match="band_count"):
        ClipSettings(band_count=value)


def test_version_number_must_be_an_integer(trained_run):
    for read_version in (trained_run.load_version, trained_run.read_manifest):
        with pytest.raises(InputError, match="'1' must be an integer"):
            read_version("1")


def test_evaluation_ignores_autocast(trained_run):
    expected = evaluate_run(trained_run)["loss"]
    with torch.autocast("cpu", torch.bfloat16):
        assert evaluate_run(trained_run)["loss"] == expected
        assert torch.is_autocast_enabled("cpu")
