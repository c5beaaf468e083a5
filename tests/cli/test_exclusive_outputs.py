"""An output that appears while a command works is never overwritten."""

import pytest

from orbitsplit import InputError
from orbitsplit.cli.conversions import export_contacts
from orbitsplit.contacts.plan import ContactPlan


def test_contacts_do_not_replace_a_file_that_appeared(tiny_scenario_path, tmp_path, monkeypatch):
    output_path = tmp_path / "contacts.csv"

    def export_slowly(plan, path, *arguments):
        path.write_text("exported")
        output_path.write_text("the user's")

    monkeypatch.setattr(ContactPlan, "export_contacts", export_slowly)
    with pytest.raises(InputError, match="already exists"):
        export_contacts(tiny_scenario_path, output_path=output_path)
    assert output_path.read_text() == "the user's"
