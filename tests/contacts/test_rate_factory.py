"""`links.rate_factory`: the plan's rows, the errors, and jobs that use those rates."""

import functools
import math
import pickle
import shutil
import subprocess
import sys

import numpy as np
import pytest

import orbitsplit
from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.contacts.rows import (
    Contact,
    concatenate_contacts,
    join_adjacent,
    order_contacts,
    select_uplinks,
)
from orbitsplit.errors import InfeasibleError, InputError
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import load_scenario
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run

STATION = {"name": "site", "latitude_deg": 48.1, "longitude_deg": 11.3, "altitude_m": 600}
GROUND = {"ground.stations": [STATION], "round.aggregator_site": "ground"}
# From Skyfield 1.55: the tier, source, destination, time_s, range_km and elevation_deg.
SKYFIELD_ROWS = [
    ("crosslink", 33, 25, 10275, 6435.07, None),
    ("station_uplink", 40, 39, 8625, 1364.94, 59.281),
    ("station_downlink", 32, 40, 8025, 1595.86, 44.499),
    ("relay_uplink", 50, 17, 9225, 1297.07, 66.418),
    ("relay_downlink", 6, 49, 7305, 1997.92, 30.488),
]
RADIOS = {  # GHz, Hz, W, dB and K
    "relay_uplink": (2.0, 100e3, 2, 20, 500),
    "relay_downlink": (2.2, 400e3, 5, 20, 300),
    "station_uplink": (2.1, 250e3, 5, 26, 500),
    "station_downlink": (8.2, 3e6, 2, 44, 200),
    "crosslink": (26, 5e6, 2, 64, 600),
}
SOURCE = """import numpy as np

class Rates:
    def compute_rate_kbit_s(self, tier, range_km, elevation_deg, time_s):
        return {}
"""
BY_RANGE = "4e5 / range_km if tier.startswith('relay') else None"


@pytest.fixture
def load_tiny(repository_directory, tmp_path):
    def load_with_rates(expression, overrides=None):
        overrides = dict(overrides or {})
        if expression:
            path = tmp_path / f"study{len(list(tmp_path.iterdir()))}" / "rates.py"
            path.parent.mkdir()
            path.write_text(SOURCE.format(expression))
            overrides["links.rate_factory"] = f"{path}:Rates"
        return load_scenario(repository_directory / "tests/scenarios/tiny.toml", overrides)

    return load_with_rates


def build_plan(scenario, cache_directory=None):
    return build_contact_plan(scenario, build_relays(scenario), cache_directory)


def list_rows(plan, real=False):
    rows = concatenate_contacts(list(plan.iterate_contacts(3 * BLOCK_US, real=real)))
    rows = rows[order_contacts(rows)]
    rows = rows[rows["start_us"] < 2 * BLOCK_US]
    rows["end_us"] = rows["end_us"].clip(max=2 * BLOCK_US)
    return rows


def list_spans(rows):
    return join_adjacent(rows)[["source", "destination", "start_us", "end_us"]].tolist()


def test_the_example_follows_the_formulas_at_skyfield_ranges(load_tiny, repository_directory):
    factory = f"{repository_directory}/examples/link_budget.py:LinkBudget"
    plan = build_plan(load_tiny(None, GROUND | {"links.rate_factory": factory}))
    for tier, source, destination, time_s, range_km, elevation_deg in SKYFIELD_ROWS:
        frequency_ghz, bandwidth_hz, power_w, gain_db, temperature_k = RADIOS[tier]
        loss_db = 92.4478 + 20 * math.log10(range_km * frequency_ghz) + 3
        loss_db += 0.2 / math.sin(math.radians(elevation_deg)) if elevation_deg else 0
        noise_db = -228.5992 + 10 * math.log10(temperature_k * bandwidth_hz)
        snr = power_w * 10 ** ((gain_db - loss_db - noise_db) / 10)
        row = plan.get_contact(source, destination, time_s * SECOND_US)
        assert (row.start_us, row.end_us) == ((time_s - 15) * SECOND_US, (time_s + 15) * SECOND_US)
        assert row.kbit_s == pytest.approx(bandwidth_hz * math.log2(1 + snr) / 1000, rel=1e-4)


@pytest.mark.parametrize("expression", ["None", "256 if tier == 'relay_uplink' else None"])
def test_the_usual_rates_give_the_usual_plan(load_tiny, expression):
    plan, expected = (build_plan(load_tiny(item, GROUND)) for item in (expression, None))
    assert list_rows(plan).tolist() == list_rows(expected).tolist()
    assert plan.pass_window_us == expected.pass_window_us


def test_a_row_has_the_rate_of_its_middle_for_at_most_the_interval(load_tiny):
    expression = "np.where(np.isnan(elevation_deg), 20_000, 1) + time_s"
    plan = build_plan(load_tiny(expression, {"links.rate_interval_s": 25}))
    rows, unrated = list_rows(plan), build_plan(load_tiny(None))
    assert (rows["end_us"] - rows["start_us"]).max() == 25 * SECOND_US
    is_crosslink = plan.node_table.is_crosslink(rows["source"], rows["destination"])
    middles_s = (rows["start_us"] + rows["end_us"]) / 2 / SECOND_US
    assert (rows["kbit_s"] == np.where(is_crosslink, 20_000, 1) + middles_s).all()
    assert list_spans(rows) == list_spans(list_rows(unrated))
    assert plan.pass_window_us == unrated.pass_window_us


def test_a_pass_is_whole_in_both_of_its_blocks(load_tiny):
    plan, unrated = build_plan(load_tiny(BY_RANGE)), build_plan(load_tiny(None))
    passes = select_uplinks(list_rows(unrated), plan.node_table)
    passes = passes[passes["end_us"] < 2 * BLOCK_US]
    assert ((passes["start_us"] < BLOCK_US) & (passes["end_us"] > BLOCK_US)).any()
    for expected in (Contact(*fields) for fields in passes.tolist()):
        for time_us in (expected.end_us - 1, expected.start_us):
            joined = plan.get_pass(expected.source, expected.destination, time_us, 1)
            assert joined.get_pass_key() == expected.get_pass_key()


def test_zero_closes_the_link(load_tiny):
    plan = build_plan(load_tiny("np.where(elevation_deg < 30, 0, 10_000)"))
    steep = build_plan(
        load_tiny(None, {"constellation.min_elevation_deg": 30, "constellation.min_pass_s": 0})
    )
    assert plan.pass_window_us == pytest.approx(steep.pass_window_us, abs=30 * SECOND_US)
    assert list_rows(plan)["kbit_s"].min() == 10_000
    with pytest.raises(InfeasibleError, match=r"a rate above 0 from links\.rate_factory"):
        build_plan(load_tiny("0"))


def test_contact_faults_are_drawn_for_whole_contacts(load_tiny):
    overrides = {"links.contact_failure_fraction": 0.2, "links.contact_early_end_fraction": 0.3}
    plan, unrated = (build_plan(load_tiny(item, overrides)) for item in ("4e7 / range_km", None))
    spans = list_spans(list_rows(plan, real=True))
    assert spans == list_spans(list_rows(unrated, real=True)) != list_spans(list_rows(plan))


def test_jobs_with_other_code_share_no_cached_block(load_tiny, tmp_path):
    scenario = load_tiny("100")
    plans = [build_plan(item, tmp_path / "cache") for item in (scenario, load_tiny("200"))]
    assert [set(list_rows(plan)["kbit_s"]) for plan in plans] == [{100}, {200}]
    with pytest.raises(TypeError, match="cannot be sent to a process that jobs share"):
        pickle.dumps(plans[0])


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("np.where(time_s > 990, -1, 5)", r"time_s = 100\d.*returned -1 for range_km"),
        ("elevation_deg", "returned nan"),
        ("np.inf", "returned inf"),
        ("np.ma.masked_greater(range_km, 5000)", "returned nan"),
        ("range_km[1:]", r"values of shape \(\d+,\); expected"),
        ("range_km[:, None]", r"values of shape \(\d+, 1\)"),
        ("range_km > 0", "returned bool values"),
        ("'fast'", "returned <U4 values"),
        ("1 / 0", "raised ZeroDivisionError"),
        ("np.random.default_rng().uniform(1, 9, len(time_s))", "two different results"),
    ],
)
def test_an_invalid_result_names_the_tier_and_the_time(load_tiny, expression, message):
    with pytest.raises(InputError, match=message) as error:
        build_plan(load_tiny(expression))
    assert "with tier = 'crosslink' at time_s = " in str(error.value)


def test_too_many_rows_are_refused(load_tiny):
    overrides = {"constellation.satellite_count": 200, "links.rate_interval_s": 1}
    with pytest.raises(InputError, match="the limit is 8,000,000"):
        build_plan(load_tiny("range_km", overrides))


def test_a_plan_file_is_refused(load_tiny, tmp_path):
    (tmp_path / "plan.csv").write_text("source,destination,start_s,end_s,kbit_s\n1,2,0,9,5\n")
    overrides = {"constellation.kind": "contact_plan", "constellation.format": "csv"}
    with pytest.raises(InputError, match=r"links\.rate_factory = .* has no effect"):
        load_tiny("5", overrides | {"constellation.path": str(tmp_path / "plan.csv")})


def test_a_job_keeps_its_promises_and_its_digest_when_continued_or_forked(
    load_tiny, tmp_path, repository_directory
):
    """An upload takes several rows at these rates."""
    shells = [{"satellite_count": 24, "plane_count": 3, "altitude_km": km} for km in (1200, 1400)]
    overrides = {"constellation.shells": shells, "links.max_crosslink_count": 4}
    expression = "400 / range_km if tier == 'relay_uplink' else None"
    overrides |= {"record.payloads": True}
    scenario = load_tiny(expression, overrides)
    run_job = functools.partial(orbitsplit.run_job, scenario, process_limit=1, report=False)
    run_job(tmp_path / "whole")
    run_job(tmp_path / "parts", overrides={"stop.max_versions": 2})
    run_job(tmp_path / "parts", resume=True, process_limit=3)
    run_job(tmp_path / "fork", fork=tmp_path / "whole", at_version=2)
    runs = [orbitsplit.load_run(tmp_path / name) for name in ("whole", "parts", "fork")]
    assert runs[0].summary["version_count"] >= 4
    assert len({run.summary["final_digest"] for run in runs}) == 1
    assert all(verify_run(run.path).passed for run in runs)
    command = [
        sys.executable,
        repository_directory / "checker/check_promises.py",
        "--run",
        runs[0].path,
    ]
    subprocess.run(command, check=True, timeout=600)


def format_ripple(fraction):
    """The bounds charge each contact a margin, which is longer than a row of these rates."""
    return f"(256 if 'relay' in tier else 10_000) * (1 + {fraction} * np.sin(time_s))"


def test_a_ripple_of_the_rates_leaves_the_passes_and_the_wait_bound_of_plan(load_tiny):
    expected, preview = (preview_scenario(load_tiny(format_ripple(x))) for x in (0, 0.001))
    assert preview["passes"]["min_s"] == expected["passes"]["min_s"]
    assert preview["wait_bound"]["longest_s"] == pytest.approx(
        expected["wait_bound"]["longest_s"], rel=0.01
    )


def test_a_ripple_of_the_rates_leaves_the_bounds_of_carriers(load_tiny, tmp_path):
    fractions = []
    for ripple in (0, 0.001):
        scenario = load_tiny(format_ripple(ripple), GROUND | {"stop.max_versions": 6})
        result = orbitsplit.run_job(scenario, tmp_path / f"{ripple}", process_limit=1, report=False)
        checks = {check.promise: check for check in result.verdict.checks}
        fractions.append(checks["P4"].measures["max_bound_fraction"])
    assert fractions[1] == pytest.approx(fractions[0], rel=0.01)
    assert fractions[0] > 0.1


def test_jobs_of_a_sweep_have_their_own_rates_and_hosts(repository_directory, tmp_path):
    """Standing hosts would fail, because a `RateModel` cannot be pickled."""
    shutil.copy(repository_directory / "examples/link_budget.py", tmp_path)
    (tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n'
        '[grid]\n"links.rate_arguments.margin_db" = [0, 3]\n'
    )
    overrides = {"links.rate_factory": f"{tmp_path}/link_budget.py:LinkBudget"}
    orbitsplit.run_sweep(
        tmp_path / "sweep.toml",
        tmp_path / "sweep",
        overrides=overrides | {"stop.max_versions": 1},
        process_limit=16,
        report=False,
    )
    paths = list((tmp_path / "sweep/jobs").iterdir())
    assert [orbitsplit.load_run(path).summary["status"] for path in paths] == ["finished"] * 2
    assert len({(path / "contacts.csv").read_bytes() for path in paths}) == 2
