"""`plan` counts a link's adjacent rows as one pass."""

from tests.contacts.test_plan_passes import (  # noqa: F401
    END_S,
    PASSES,
    RING,
    build_plan,
    format_passes,
    write_plan,
)

from orbitsplit.experiment.analysis.preview.contacts import load_contacts, summarize_passes
from orbitsplit.units import SECOND_US


def test_rate_steps_are_one_previewed_pass(build_plan):  # noqa: F811
    plan = build_plan(RING + format_passes(PASSES, (32, 64, 128, 32)))
    summary = summarize_passes(load_contacts(plan, END_S * SECOND_US), plan)
    assert summary == {"count": 2 * len(PASSES), "min_s": 400, "median_s": 400, "max_s": 400}
