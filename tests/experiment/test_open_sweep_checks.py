"""A sweep checks every seed, and an ambiguous stored setting is refused by name."""

import pytest
from tests.experiment.releases import resume_sweep

from orbitsplit import InputError
from orbitsplit.experiment.sweep import command as sweep
from orbitsplit.experiment.sweep.sweep_checks import SweepChecks


@pytest.mark.parametrize("is_local", [True, False])
def test_invalid_seed_refuses_the_sweep_before_any_training(is_local, tmp_path, monkeypatch):
    monkeypatch.setattr(
        sweep, "SweepChecks", lambda *values: SweepChecks(*values[:3], is_local, values[4])
    )
    tables = "data.replacement = false\nstop.max_versions = 1\n[grid]\nseed = [3, 4]\n"
    with pytest.raises(InputError, match=r"job seed-4: data\.replacement"):
        resume_sweep(tmp_path / "sweep", tables=tables)
