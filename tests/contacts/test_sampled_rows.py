"""Plan files that list a link in short adjacent rows, as a sampled export does."""

import pytest
from msgspec.structs import replace
from tests.contacts.test_formats import create_overrides, list_rows
from tests.contacts.test_plan_passes import END_S, PASSES, format_passes
from tests.seeded.contact_plans import format_ring

from orbitsplit import run_job
from orbitsplit.contacts.routing import Router
from orbitsplit.protocol.messages import Branch, Packet, measure_message
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import Delivery, Undelivered, UplinkOffer
from orbitsplit.simulation.links import SatelliteLinks
from orbitsplit.simulation.world import build_world as build_simulation_world
from orbitsplit.units import NEVER_US, SECOND_US

CROSSLINKS, GROUND_LINKS = format_ring(8, END_S, 2000), format_passes(PASSES)
SCENARIO = """
constellation = { kind = "contact_plan", format = "csv", path = "plan.csv" }
fleet = { sensors_per_relay = 2, regions = [{ name = "valley", relay_count = 12 }] }
links = { satellite_uplink_kbit_s = 100, satellite_downlink_kbit_s = 300 }
training = { sensors_per_round = 1, steps_per_round = 2, batch_size = 1, sensor_step_s = 10 }
data = { clips_per_sensor = 4, synthetic = { train_clips_per_class = 4, test_clips_per_class = 1 } }
stop = { target_macro_recall = 0, max_time_s = 1500 }
"""


def sample_rows(rows, duration_s, delays_s=(0.01,), rate_factors=(1,)):
    """Split `rows` into rows of `duration_s` that cycle through `delays_s` and `rate_factors`."""
    samples = []
    for row in rows:
        link, start_s, end_s, kbit_s = row.rsplit(",", 3)
        for index, time_s in enumerate(range(int(float(start_s)), int(float(end_s)), duration_s)):
            rate_kbit_s = float(kbit_s) * rate_factors[index % len(rate_factors)]
            until_s = min(time_s + duration_s, float(end_s))
            delay_s = delays_s[index % len(delays_s)]
            samples.append(f"{link},{time_s},{until_s},{rate_kbit_s},{delay_s}")
    return samples


def write_plan(directory, rows):
    """Return the overrides that select the written plan."""
    path = directory / "plan.csv"
    path.write_text("\n".join(["source,destination,start_s,end_s,kbit_s,delay_s", *rows]))
    return create_overrides(path, "csv") | {"fleet.regions": [{"name": "valley", "relay_count": 2}]}


def test_sampled_light_times_give_the_plan_of_long_rows(build_world, tmp_path):
    sampled, whole = (
        build_world(write_plan(tmp_path, sample_rows(CROSSLINKS + GROUND_LINKS, *arguments)))[2]
        for arguments in ((5, (0.002, 0.03, 0.0101)), (END_S, (0.03,)))
    )
    assert list_rows(sampled, END_S * SECOND_US) == list_rows(whole, END_S * SECOND_US)


def test_large_step_of_light_time_is_kept(build_world, tmp_path):
    rows = sample_rows(CROSSLINKS + GROUND_LINKS, 100, (0.01, 2))
    plan = build_world(write_plan(tmp_path, rows))[2]
    delays_us = [plan.get_contact(0, 1, time_s * SECOND_US).delay_us for time_s in (0, 100, 200)]
    assert delays_us == [10_000, 2_000_000, 10_000]


@pytest.mark.parametrize(
    ("departure_s", "byte_count", "expected_s"),
    [(0, 3000, 2.01), (0.5, 4000, 3.26), (3598, 9000, 3604.01), (3698, 3000, 3700.01)],
)
def test_route_continues_through_rate_steps(
    build_world, tmp_path, departure_s, byte_count, expected_s
):
    rows = sample_rows(["satellite-0,satellite-1,0,3700,8"], 1, rate_factors=(1, 2))
    plan = build_world(write_plan(tmp_path, rows + sample_rows(GROUND_LINKS, END_S)))[2]
    route = Router(plan, 0).find_routes(0, [1], int(departure_s * SECOND_US), byte_count).get(1)
    assert (route and route.arrival_us / SECOND_US) == expected_s


def test_queue_continues_through_rate_steps_until_a_gap(repository_directory, tmp_path):
    periods = ["satellite-0,satellite-1,0,10,8", f"satellite-0,satellite-1,11,{END_S},8"]
    others = [row for row in CROSSLINKS if not row.startswith("satellite-0,")] + GROUND_LINKS
    rows = sample_rows(periods, 1, rate_factors=(1, 2)) + sample_rows(others, END_S)
    path = repository_directory / "tests/scenarios/tiny.toml"
    world = build_simulation_world(load_scenario(path, write_plan(tmp_path, rows)))
    conditions = Conditions(world)
    conditions.states[0] = conditions.states[1] = RUNNING
    links = SatelliteLinks(world, conditions, 0, 0)
    packets = [
        Packet(0, b"", "record", 6200, Branch(1, True, ()), (), 0, index) for index in range(3)
    ]
    links.transmit_messages(0, [(1, packet, "record") for packet in packets])
    while (wake_us := links.get_wake_us()) < NEVER_US:
        links.transmit_messages(wake_us, [])
    assert [type(item) for item in links.envelopes] == [Delivery, Delivery, Undelivered]
    assert [item.message for item in links.envelopes] == packets
    byte_counts = [0] * 10
    for row in links.log:
        byte_counts[(row.end_us - 1) // SECOND_US] += row.byte_count
    assert byte_counts == pytest.approx([1000, 2000] * 5, abs=1)
    arrivals_us = [
        world.router.find_routes(0, [1], 0, count * measure_message(packets[0]))[1].arrival_us
        for count in (1, 2, 3)
    ]
    assert arrivals_us[:2] == [item.arrival_us for item in links.envelopes[:2]]
    assert arrivals_us[2] > 23 * SECOND_US  # All 18,600 bytes cross after the gap.


@pytest.mark.parametrize(
    ("time_s", "byte_count", "expected_kbit_s"),
    [(3500, 10_000, 8), (3510, 100, 24), (3590, 40_000, 16), (3685, 10**6, 280 / 15)],
)
def test_ground_pass_has_the_mean_rate_of_a_transfer(
    build_world, tmp_path, time_s, byte_count, expected_kbit_s
):
    periods = ["relay-0,satellite-0,3500,3700,8", "relay-0,satellite-0,3701,3800,8"]
    rows = sample_rows(periods, 10, rate_factors=(1, 3)) + sample_rows(CROSSLINKS, END_S)
    plan = build_world(write_plan(tmp_path, rows))[2]
    contact = plan.get_pass(8, 0, time_s * SECOND_US, byte_count)
    assert contact.get_pass_key() == (8, 0, 3500 * SECOND_US, 3700 * SECOND_US)
    assert contact.kbit_s == pytest.approx(expected_kbit_s)
    assert plan.find_next_rise_us(0, time_s * SECOND_US) == 3701 * SECOND_US


@pytest.mark.parametrize(("rate_factor", "expected_count"), [(1, 2), (0.5, 1)])
def test_uplink_continues_through_rate_steps_until_a_gap(
    repository_directory, tmp_path, rate_factor, expected_count
):
    periods = ["relay-0,satellite-0,0,10,8", f"relay-0,satellite-0,11,{END_S},8"]
    rows = sample_rows(periods, 1, rate_factors=(1, 2)) + sample_rows(CROSSLINKS, END_S)
    path = repository_directory / "tests/scenarios/tiny.toml"
    world = build_simulation_world(load_scenario(path, write_plan(tmp_path, rows)))
    links, slot_us = SatelliteLinks(world, Conditions(world), 0, 0), world.timing.slot_us
    packet = Packet(0, b"", "record", 6200, Branch(1, True, ()), (), 0, 0)
    offer = UplinkOffer(slot_us, 8, 0, 0, 0, 8, packet, "upload", rate_factor)
    offers = [replace(offer, message=replace(packet, source=index)) for index in range(3)]
    links.receive_offers(slot_us, offers)
    links.receive_offers(30 * SECOND_US, [])
    expected_types = [Delivery] * expected_count + [Undelivered] * (3 - expected_count)
    assert [type(item) for item in links.envelopes] == expected_types
    assert sum(row.byte_count for row in links.log) == pytest.approx(15_000 * rate_factor, abs=1)


@pytest.mark.parametrize(
    ("duration_s", "rate_factors"), [(10, (1,)), (10, (1, 1.1, 1.2)), (2, (0.1, 1, 2))]
)
def test_slow_ground_links_in_short_rows_keep_p4(tmp_path, duration_s, rate_factors):
    passes = []
    for index in range(8):
        times = f"{380 * index},{380 * index + 400}"
        for relay in range(12):
            passes.append(f"relay-{relay},satellite-{index},{times},4")
            passes.append(f"satellite-{index},relay-{relay},{times},16")
    rows = sample_rows(passes, duration_s, rate_factors=rate_factors)
    write_plan(tmp_path, rows + sample_rows(format_ring(8, 6000, 1000), 6000))
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    scenario = load_scenario(tmp_path / "scenario.toml")
    assert run_job(scenario, tmp_path / "run", process_limit=1, report=False).verdict.passed


def test_rate_steps_need_no_filler_contacts(build_world, tmp_path):
    rows = sample_rows(format_passes([(0, 0, 400), (1, 380, 780)]), 10, rate_factors=(1, 2))
    overrides = write_plan(tmp_path, rows + sample_rows(CROSSLINKS, END_S))
    filled, plain = (
        build_world(overrides | {"links.always_connected": value})[2] for value in (True, False)
    )
    assert list_rows(filled, 300 * SECOND_US) == list_rows(plain, 300 * SECOND_US)


def test_filler_contact_keeps_the_planned_rates(build_world, tmp_path):
    rows = sample_rows(format_passes([(0, 50, 450)]), 10, rate_factors=(1, 2))
    overrides = write_plan(tmp_path, rows + sample_rows(CROSSLINKS, END_S))
    plan = build_world(overrides | {"links.always_connected": True})[2]
    assert [plan.get_contact(8, 0, time_s * SECOND_US).kbit_s for time_s in (50, 60)] == [64, 128]


@pytest.mark.parametrize("kbit_s", [8, 64, 1000])
def test_fillers_surround_the_planned_rows_in_one_pass(build_world, tmp_path, kbit_s):
    passes = format_passes([(0, 50, 450), (1, 300, 700), (1, 3500, 3900)])
    rows = sample_rows(passes, 40, (0.01, 0.01, 2), (1, 2))
    overrides = write_plan(tmp_path, rows + sample_rows(CROSSLINKS, END_S))
    plain = build_world(overrides)[2]
    overrides |= {f"links.relay_{name}_kbit_s": kbit_s for name in ("uplink", "downlink")}
    filled = build_world(overrides | {"links.always_connected": True})[2]
    for time_us in range(0, 4500 * SECOND_US, 5 * SECOND_US):
        assert filled.list_relay_contacts(0, time_us)
        for link in ((8, 0), (0, 8), (9, 1), (1, 9)):
            actual = filled.get_contact(*link, time_us)
            if planned := plain.get_contact(*link, time_us):
                assert (actual.kbit_s, actual.delay_us) == (planned.kbit_s, planned.delay_us)
            elif actual:
                assert actual.kbit_s == kbit_s
    for time_s in (0, 100, 480):
        contact = filled.get_pass(8, 0, time_s * SECOND_US, 1)
        assert (contact.start_us, contact.end_us) == (0, 500 * SECOND_US)
