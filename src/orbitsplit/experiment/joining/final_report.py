"""The final results.csv and report, by whichever command first finds that all jobs have ended."""

from collections.abc import Callable

from orbitsplit.errors import JobError
from orbitsplit.experiment.joining.journal import REPORT_LEASE, Published, Released, SweepState
from orbitsplit.experiment.joining.membership import Membership
from orbitsplit.records.layout import RESULTS_FILE


def has_final_report(state: SweepState, needs_page: bool) -> bool:
    result = state.results[REPORT_LEASE] if REPORT_LEASE in state.ended_names else None
    return result is not None and (result.has_report or not needs_page)


def publish_final_report(
    membership: Membership, table: bytes, write_page: Callable[[], object] | None
) -> None:
    """`table` is as of the journal's last entry. If a job is claimed meanwhile, the lease stays held.

    A page that fails gets one more attempt, on any command.
    """
    journal = membership.journal
    if (lease := membership.claim_lease(REPORT_LEASE, journal.entry_count)) is None:
        return

    def is_current() -> bool:
        return journal.state.is_held(lease) and journal.state.last_epoch == lease.epoch

    membership.remove_drafts(RESULTS_FILE)
    while is_current() and not membership.publish_file(RESULTS_FILE, table):
        pass
    try:
        if write_page and is_current():
            write_page()
    except JobError as error:
        if journal.state.failures.get(REPORT_LEASE):
            raise
        journal.append_entry(Released(lease.command_id, REPORT_LEASE, lease.epoch, str(error)))
    membership.remove_superseded_files()
    entry = Published(lease.command_id, REPORT_LEASE, lease.epoch, has_report=bool(write_page))
    while is_current() and not journal.append_entry(entry, journal.entry_count):
        pass
