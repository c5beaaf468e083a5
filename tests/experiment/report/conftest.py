"""One real sweep of tiny jobs, with markup and formulas in every name that a user chooses."""

import csv
import re
import shutil

import numpy as np
import pytest
import tomli_w
from tests.experiment.report.chromium import CHROMIUM_PATH, Browser

from orbitsplit import run_sweep
from orbitsplit.experiment.analysis.report import write_report

CLASS_NAMES = ["=1+1", r"$\owl{$", "<img src=x onerror=alert(1)>", "_鶯"]
REGION_NAMES = ["</td><script>alert(1)</script>", "_$a^$"]
VARIANTS = {
    "<b>$x_$": {"faults": [{"kind": "crash", "at_s": 600, "targets": ["aggregator"]}]},
    "unreachable": {"stop": {"target_macro_recall": 1.0, "max_versions": 2}},
    "central": {"training": {"scheme": "central"}},
}


@pytest.fixture
def browser(tmp_path):
    if CHROMIUM_PATH is None:
        pytest.skip("chromium is not on PATH")
    browser = Browser(tmp_path / "profile")
    yield browser
    browser.close()
    assert not browser.errors


@pytest.fixture(scope="session")
def user_names():
    return {"classes": CLASS_NAMES, "regions": REGION_NAMES, "variants": list(VARIANTS)}


@pytest.fixture(scope="session")
def finished_sweep(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    generator = np.random.default_rng(0)
    arrays = {"class_names": np.array(CLASS_NAMES)}
    for split in ("train", "test"):
        arrays[f"{split}_images"] = generator.normal(size=(64, 8, 8)).astype(np.float32)
        arrays[f"{split}_labels"] = np.arange(64) % len(CLASS_NAMES)
    np.savez(directory / "calls.npz", **arrays)
    regions = [
        {"name": name, "latitude_deg": 45, "longitude_deg": longitude_deg, "relay_count": 2}
        for name, longitude_deg in zip(REGION_NAMES, (10, 180), strict=True)
    ]
    settings = {
        "fleet": {"sensors_per_relay": 3, "regions": regions},
        "data": {"path": "calls.npz"},
        "model": {"conv_channels": [4, 4]},
        "training": {"sensors_per_round": 2, "steps_per_round": 2},
        "stop": {"target_macro_recall": 0.01, "max_versions": 5},
        "variants": VARIANTS,
        "grid": {"seed": [1, 2]},
    }
    (directory / "sweep.toml").write_text(tomli_w.dumps(settings), encoding="utf-8")
    return run_sweep(directory / "sweep.toml", directory / "output", process_limit=1)


@pytest.fixture(scope="session")
def copy_job(finished_sweep, tmp_path_factory):
    """Return a function that copies the first job of a variant, for a test to change."""

    def copy_variant(variant):
        job = next(job for job in finished_sweep.jobs if job.settings["variant"] == variant)
        return shutil.copytree(job.directory, tmp_path_factory.mktemp("job") / "run")

    return copy_variant


@pytest.fixture(scope="session")
def read_undated_page():
    return lambda path: re.sub("<time .*?</time>", "", path.read_text(encoding="utf-8"), count=1)


@pytest.fixture(scope="session")
def read_figure_rows():
    def read_rows(directory, name):
        with (directory / "figures" / f"{name}.csv").open(encoding="utf-8", newline="") as stream:
            return list(csv.DictReader(stream))

    return read_rows


@pytest.fixture(scope="session")
def job_report(copy_job, user_names):
    return write_report(copy_job(user_names["variants"][0]))
