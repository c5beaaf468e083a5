"""The final results.csv and report, by whichever command first finds that all jobs have ended."""

from collections.abc import Callable, Iterator
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.joining.journal import (
    REPORT_LEASE,
    Journal,
    Published,
    Released,
    SweepState,
)
from orbitsplit.experiment.sweep.joining.membership import Membership
from orbitsplit.records.layout import FIGURE_DIRECTORY, REPORT_FILE, RESULTS_FILE
from orbitsplit.records.permissions import create_shared_directory


def has_final_report(state: SweepState, needs_page: bool) -> bool:
    result = state.results[REPORT_LEASE] if REPORT_LEASE in state.ended_names else None
    return result is not None and (result.has_report or not needs_page)


def publish_final_report(
    membership: Membership, table: bytes, write_page: Callable[[Path], object] | None
) -> None:
    """`table` is as of the journal's last entry. If a job is claimed meanwhile, the lease stays held.

    `write_page` gets the directory for its files. A page that fails gets one more attempt, on any command.
    """
    journal = membership.journal
    if (lease := membership.claim_lease(REPORT_LEASE, journal.entry_count)) is None:
        return

    def is_current() -> bool:
        return journal.state.is_held(lease) and journal.state.last_epoch == lease.epoch

    membership.remove_drafts()
    while is_current() and not membership.publish_file(RESULTS_FILE, table):
        pass
    try:
        if write_page and is_current():
            write_page(directory := membership.get_draft_directory())
            while is_current() and not membership.publish_drafts(_list_drafts(directory, journal)):
                pass
    except JobError as error:
        journal.read_entries()
        if is_current() and journal.state.failures.get(REPORT_LEASE):
            raise
        journal.append_entry(Released(lease.command_id, REPORT_LEASE, lease.epoch, str(error)))
    membership.remove_superseded_files()
    entry = Published(lease.command_id, REPORT_LEASE, lease.epoch, has_report=bool(write_page))
    while is_current() and not journal.append_entry(entry, journal.entry_count):
        pass


def _list_drafts(directory: Path, journal: Journal) -> Iterator[str]:
    """The sweep's page is last, since it links to the others. A job that is absent gets none."""
    sweep_directory = journal.sweep_directory
    create_shared_directory(sweep_directory / FIGURE_DIRECTORY)
    paths = (path for path in directory.rglob("*") if path.is_file())
    names = [str(path.relative_to(directory)) for path in paths]
    for name in sorted(names, key=lambda name: name == REPORT_FILE):
        if (sweep_directory / name).parent.is_dir():
            yield name
