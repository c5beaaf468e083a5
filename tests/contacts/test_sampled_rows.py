"""Plan files that list a link in short adjacent rows, as a sampled export does."""

from tests.contacts.test_formats import create_overrides, list_rows
from tests.contacts.test_plan_passes import END_S, PASSES, format_passes
from tests.seeded.contact_plans import format_ring

from orbitsplit.units import SECOND_US

CROSSLINKS, GROUND_LINKS = format_ring(8, END_S, 2000), format_passes(PASSES)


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
