"""F1 on contacts that fail unforeseeably."""

from tests.faults.geometries import draw_overrides, run_geometry


def test_handoff_precedes_the_setting_although_contacts_fail(tmp_path):
    overrides = {"links.contact_failure_fraction": 0.2, "links.contact_early_end_fraction": 0.1}
    result = run_geometry(draw_overrides(1_000_092_148) | overrides, tmp_path)
    assert result == {"refusal": None, "problems": []}
