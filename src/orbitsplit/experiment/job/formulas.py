"""Names the formulas under which a job was trained, so that only equal ones are pooled."""

import contextlib
from collections.abc import Mapping
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.records.files import LAST_RULE_FORMAT
from orbitsplit.records.run import Run

CURRENT_FORMULAS = f"format {LAST_RULE_FORMAT}"  # Format 7 learns and merges like format 6.


def describe_formulas(run: Run, final_version: int | None = None) -> str:
    """Describe the versions up to `final_version`, or all. A migration in the drain changes no result."""
    history = run.format_history
    text = name = _name_formulas(run, history.initial_format)
    with contextlib.suppress(InputError):  # The job's verdict names a damaged file.
        if release := run.earlier_release:
            text = f"format {release.format_version}"
            if release.merge_revision == 1 and release.format_version > 2:
                text += " with revision 1"
    for period in history.periods[1:]:
        previous_name, name = name, _name_formulas(run, period.format_version)
        if name != previous_name and (
            final_version is None or period.first_version <= final_version
        ):
            text += f", then {name} from version {period.first_version}"
    return text


def _name_formulas(run: Run, format_version: int) -> str:
    """Format 6 differs from today's only in the sunlight of a panel on board."""
    if format_version == LAST_RULE_FORMAT:
        with contextlib.suppress(InputError):  # The job's verdict names a damaged file.
            fleet, energy = (run.settings.get(name, {}) for name in ("fleet", "energy"))
            has_panels = energy.get("solar_mw") and energy.get("deplete_batteries")
            if has_panels and fleet.get("relay_site") == "satellite":
                return f"{CURRENT_FORMULAS} with ground daylight"
    return f"format {min(format_version, LAST_RULE_FORMAT)}"


def summarize_formulas(run: Run, summary: Mapping[str, Any]) -> dict[str, Any]:
    """Return the fields of `summary.json` that tell which releases trained the job."""
    fields: dict[str, Any] = {"formulas": describe_formulas(run, summary.get("version_count"))}
    if (history := run.format_history).has_earlier_part():
        fields["initial_format_version"] = history.initial_format
        if len(history.periods) > 1:
            fields["first_migrated_version"] = history.periods[-1].first_version
    return fields
