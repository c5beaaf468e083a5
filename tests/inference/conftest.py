"""Runs that are trained once on imported recordings."""

import pytest
from tests.soundscapes import OVERLAPPING_CALLS, SEPARATE_CALLS, write_soundscapes

import orbitsplit
from orbitsplit.data.clip_settings import ClipSettings

FACTORY = """
from torch import nn

class Residual(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = nn.Conv2d(6, 6, 3, padding=1)

    def forward(self, inputs):
        return inputs + self.conv(inputs).relu().view(len(inputs), 6, 8, 8)

def create(input_shape, class_count):
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(1, 6, 3, padding=1), nn.BatchNorm2d(6), nn.ReLU(), nn.MaxPool2d(2)),
        Residual(), nn.AdaptiveMaxPool2d((8, 1)), nn.Flatten(), nn.Dropout(0.1), nn.Linear(48, class_count),
    )
"""


@pytest.fixture(scope="session", params=["builtin-single-label", "factory-multilabel"])
def trained_run(request, repository_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("trained")
    has_factory = request.param == "factory-multilabel"
    calls = OVERLAPPING_CALLS if has_factory else SEPARATE_CALLS
    orbitsplit.import_audio(
        write_soundscapes(directory / "audio", calls, "raven"),
        directory / "calls.npz",
        settings=ClipSettings(band_count=16, frame_count=16, max_frequency_hz=8000),
        no_call_class="noise",
    )
    (directory / "model.py").write_text(FACTORY)
    (directory / "scenario.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n'
        'data.path = "calls.npz"\nstop.max_versions = 12\n'
        + 'model.factory = "model.py:create"'
        * has_factory
    )
    return orbitsplit.run_job(
        directory / "scenario.toml", directory / "run", process_limit=1, report=False
    )
