"""The sensors' reported costs do not depend on whether their batteries can deplete."""

import pytest

from orbitsplit import run_job
from orbitsplit.experiment.measures import compute_measures


@pytest.mark.xfail(strict=True, reason="without batteries, only a finished round's bytes count")
@pytest.mark.parametrize(
    ("name", "overrides"),
    [
        ("transmit_j", {"stop.max_time_s": 12}),
        ("max_sensor_j", {"stop.max_versions": 2, "links.loss_fraction": 0.2}),
    ],
    ids=["open round", "own retransmissions"],
)
def test_energy_equals_that_with_batteries(repository_directory, tmp_path, name, overrides):
    def measure_energy_j(has_batteries):
        run = run_job(
            repository_directory / "tests/scenarios/tiny.toml",
            tmp_path / str(has_batteries),
            overrides=overrides | {"energy.deplete_batteries": has_batteries},
            process_limit=1,
            report=False,
        )
        return compute_measures(run)["sensor_energy"][name]

    assert measure_energy_j(False) == pytest.approx(measure_energy_j(True))
