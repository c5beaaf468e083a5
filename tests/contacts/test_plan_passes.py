"""Plan files whose rows, start, end or node numbers differ from those that orbits give."""

import pytest
from tests.contacts.test_formats import create_overrides, list_rows, parse_text
from tests.seeded.contact_plans import format_contact, format_ring, write_contact_plan

import orbitsplit
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.errors import InputError
from orbitsplit.scenario import apply_overrides
from orbitsplit.units import SECOND_US

END_S = 2400


def format_passes(passes, rates_kbit_s=(64,), relay_count=2):
    """Each of the (satellite, start_s, end_s) `passes` has one row for each rate."""
    rows = []
    for satellite, start_s, end_s in passes:
        step_s = (end_s - start_s) / len(rates_kbit_s)
        for index, kbit_s in enumerate(rates_kbit_s):
            times_s = start_s + index * step_s, start_s + (index + 1) * step_s
            for relay in range(relay_count):
                rows += format_contact(f"satellite-{satellite}", f"relay-{relay}", *times_s, kbit_s)
    return rows


PASSES = [(index, 400 * index, 400 * index + 400) for index in range(6)]
RING = format_ring(8, END_S + 3600, 2000)


@pytest.fixture
def write_plan(tmp_path):
    def write_rows(rows):
        write_contact_plan(tmp_path / "plan.csv", rows)
        overrides = create_overrides(tmp_path / "plan.csv", "csv")
        return overrides | {"fleet.regions": [{"name": "valley", "relay_count": 2}]}

    return write_rows


@pytest.fixture
def build_plan(build_world, write_plan):
    def build_from_rows(rows, overrides=None):
        return build_world(write_plan(rows) | (overrides or {}))[2]

    return build_from_rows


@pytest.fixture
def run_plan(repository_directory, write_plan, tmp_path):
    def run_rows(rows, overrides):
        path, overrides = (
            repository_directory / "tests/scenarios/tiny.toml",
            write_plan(rows) | overrides,
        )
        scenario = orbitsplit.load_scenario(path, overrides)
        return orbitsplit.run_job(scenario, tmp_path / "run", process_limit=1, report=False)

    return run_rows


def test_rate_steps_are_one_pass(build_plan):
    plan = build_plan(RING + format_passes(PASSES, (32, 64, 64, 32)))
    assert plan.pass_window_us == 400 * SECOND_US
    passes = plan.list_region_passes(0, END_S * SECOND_US)
    assert [(item.satellite, item.start_us / 1e6, item.end_us / 1e6) for item in passes] == PASSES
    rates_kbit_s = [plan.get_contact(8, 0, time_s * SECOND_US).kbit_s for time_s in (0, 100, 399)]
    assert rates_kbit_s == [32, 64, 32]


def test_long_pass_of_rate_steps_keeps_its_end(build_plan):
    plan = build_plan(RING + format_passes([(0, 0, 12_000)], (32, 64) * 20))
    assert [item.end_us for item in plan.list_region_passes(0, 1)] == [12_000 * SECOND_US]
    assert plan.is_coverage_continuous(0, 12_000 * SECOND_US)


def test_time_slices_give_the_plan_of_whole_contacts(build_plan):
    sliced, whole = (build_plan(RING + format_passes(PASSES, (64,) * count)) for count in (8, 1))
    assert list_rows(sliced, END_S * SECOND_US) == list_rows(whole, END_S * SECOND_US)


def test_permanent_contacts_have_a_bounded_pass_window(build_plan):
    rows = format_ring(8, 10**9, 2000) + format_passes([(0, 0, 10**9)])
    assert build_plan(rows).pass_window_us == 86_400 * SECOND_US


def test_late_start_keeps_the_hop_diameter_and_the_chains(build_plan):
    pairs = [(index, (index + 1) % 20) for index in range(20)] + [(0, 10)]

    def build_from(start_s):
        links = [
            format_contact(f"satellite-{a}", f"satellite-{b}", start_s, 9000, 99) for a, b in pairs
        ]
        return build_plan([row for rows in links for row in rows] + format_passes(PASSES))

    late, plan = build_from(1), build_from(0)
    assert late.hop_diameter == plan.hop_diameter == 10
    assert late.is_in_chain_with_two(2, [3, 4]) and plan.is_in_chain_with_two(2, [3, 4])


def test_hop_diameter_covers_a_later_topology(build_plan):
    rows = format_passes(PASSES)
    for index in range(1, 12):
        rows += format_contact("satellite-0", f"satellite-{index}", 0, 5000, 99)
        rows += format_contact(f"satellite-{index - 1}", f"satellite-{index}", 5000, 9000, 99)
    assert build_plan(rows).hop_diameter == 11


def test_shorter_downlinks_keep_f1(run_plan):
    downlinks = format_passes([(satellite, start, end - 5) for satellite, start, end in PASSES])
    rows = [row for row in format_passes(PASSES) if row.startswith("relay")]
    rows += [row for row in downlinks if row.startswith("satellite")]
    assert run_plan(RING + rows, {"stop.max_versions": 2}).verdict.passed


def test_last_short_pass_receives_the_handoff(run_plan):
    rows = RING + format_passes([*PASSES[:3], (3, 900, 1203)])
    result = run_plan(rows, {"stop.max_versions": 100, "stop.max_time_s": 1500})
    assert result.verdict.passed


@pytest.mark.parametrize(("name", "value"), [("relay_nodes", [1, 0]), ("satellite_count", 10)])
def test_numbering_of_a_named_plan_is_refused(build_world, write_plan, name, value):
    scenario, relays, _ = build_world(write_plan(RING + format_passes(PASSES)))
    with pytest.raises(InputError, match=f"constellation.{name} .* has no effect"):
        build_contact_plan(apply_overrides(scenario, {f"constellation.{name}": value}), relays)


def test_satellite_count_that_includes_a_relay_is_refused(build_plan):
    rows = RING + format_passes(PASSES)
    names = [*(f"satellite-{index}" for index in range(8)), "relay-0", "relay-1"]
    for number, name in enumerate(names, 1):
        rows = [row.replace(name, str(number)) for row in rows]
    without_last_relay = [row for row in rows if "10" not in row.split(",")[:2]]
    plan = build_plan(without_last_relay, {"constellation.satellite_count": 8})
    assert plan.node_table.satellite_count == 8
    with pytest.raises(InputError, match=r"satellite_count = 9 .* set it to 8"):
        build_plan(rows, {"constellation.satellite_count": 9})


def test_ion_nodes_can_have_an_allocator(tmp_path):
    text = "a contact +0 +9 0.1 977.2 125\na range +0 +9 1 977.2 3\nc contact +0 0.1 977.2 250\n"
    assert parse_text(tmp_path, "ion", text) == [(1, 977 * 2**32 + 2, 0, 9, 2, 3)]
