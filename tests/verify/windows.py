"""Judges a run in the smallest windows, so that a short one has many."""

from unittest import mock

from orbitsplit.records import spill_file
from orbitsplit.verify import contact_table, intervals, verify_run, window_plan


def verify_in_small_windows(directory):
    with (
        mock.patch.object(window_plan, "MAX_WINDOW_VERSION_COUNT", 1),
        mock.patch.object(intervals, "PERIOD_IN_PASS_WINDOWS", 1),
        mock.patch.multiple(contact_table, BLOCK_BYTE_COUNT=500, MAX_GROUP_ROW_COUNT=30),
        mock.patch.object(spill_file, "MAX_MEMORY_BYTE_COUNT", 1000),
    ):
        return verify_run(directory)


def summarize_verdict(verdict):
    """Return all but the findings' texts, whose order depends on the windows."""
    return verdict.quantities, [
        (item.result, item.violation_count, item.unconfirmed_count, item.notes, item.measures)
        for item in verdict.checks
    ]
