"""Both checkers on a pass whose rate changes, as with `links.rate_factory` or a sampled plan file."""

import importlib
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from tests.checker.test_timeliness import create_run

from orbitsplit.contacts.rows import CONTACT_DTYPE
from orbitsplit.verify.links import Contacts
from orbitsplit.verify.rate_steps import join_rate_bands, trim_passes

STEPS = [[0, 10, 8], [10, 20, 32], [20, 30, 80], [30, 40, 40], [50, 60, 40]]
LINK = ("relay-0", "satellite-0")


@pytest.fixture
def import_checker(repository_directory, monkeypatch):
    monkeypatch.syspath_prepend(repository_directory / "checker")
    return importlib.import_module


@pytest.mark.parametrize(
    ("cuts", "expected"),
    [
        ((), [(12, 20, 32), (20, 28, 80)]),
        ((10,), [(22, 28, 80)]),
    ],
)
def test_a_margin_is_taken_from_the_ends_of_a_pass(import_checker, cuts, expected):
    rows = np.array([(1, 0, *step, 0) for step in STEPS], CONTACT_DTYPE)
    assert trim_passes(rows, 12, cuts)[["start_us", "end_us", "kbit_s"]].tolist() == expected
    spans = import_checker("spans").trim_passes([(*step, "a") for step in STEPS], 12, cuts)
    assert [span[:3] for span in spans] == expected


def test_a_band_of_rates_is_one_contact_with_its_lowest_rate(import_checker):
    expected = [[0, 10, 8], [10, 40, 32], [50, 60, 40]]
    assert import_checker("spans").join_rate_bands(STEPS) == expected
    joined = join_rate_bands(Contacts(*np.zeros((2, 5), int), *np.array(STEPS).T))
    assert np.stack([joined.start_us, joined.end_us, joined.kbit_s], axis=1).tolist() == expected


def test_a_fetch_takes_the_rate_of_each_row(import_checker):
    """It has 80 kbit, and starts after a round trip of 1 s."""
    run = create_run([(0, 40)])
    run.rate_steps = run.contacts | dict.fromkeys([LINK, LINK[::-1]], STEPS[:4])
    coverage = import_checker("timeliness").Coverage(run)
    assert coverage.finish_fetch("relay-0", 0) == pytest.approx(10.25)


@pytest.mark.parametrize(("byte_count", "is_violation"), [(25_000, False), (25_100, True)])
def test_a_transmission_is_limited_by_the_rate_of_each_row(
    import_checker, byte_count, is_violation
):
    row = {"source": LINK[0], "destination": LINK[1], "start_s": 5, "end_s": 15}
    run = SimpleNamespace(
        links=[row | {"byte_count": byte_count}],
        contacts={LINK: [[0, 40, 8]]},
        rate_steps={LINK: STEPS},
        scenario={"links": {"satellite_uplink_kbit_s": 1000}},
        relays=[],
        counts=Counter(),
    )
    assert bool(list(import_checker("promise_checks").check_rates(run))) == is_violation
