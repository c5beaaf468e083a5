"""The final results.csv and report, by whichever command first finds that all jobs have ended."""

from collections.abc import Callable, Iterator
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.joining.shared_directory import SharedDirectory
from orbitsplit.experiment.sweep.log.entries import REPORT_LEASE, Claimed, Published, Released
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.records.layout import FIGURE_DIRECTORY, REPORT_FILE, RESULTS_FILE
from orbitsplit.records.permissions import create_shared_directory


def has_final_report(state: SweepState, needs_page: bool) -> bool:
    result = state.get_result(REPORT_LEASE)
    return result is not None and (result.has_report or not needs_page)


def publish_final_report(
    shared: SharedDirectory, table: bytes, write_page: Callable[[Path], object] | None
) -> None:
    """`table` is as of the log's last commit. If a job is claimed meanwhile, the lease stays held.

    `write_page` gets the directory for its files. A page that fails gets one more attempt, on any command.
    """
    log, worker_id = shared.log, shared.worker_id
    if not log.append_entry(Claimed(worker_id, (REPORT_LEASE,)), epoch := log.commit_count):
        return
    entry = Published(worker_id, REPORT_LEASE, epoch, has_report=bool(write_page))

    def is_current() -> bool:
        return log.state.is_held(entry) and log.state.last_epoch == epoch

    shared.remove_drafts()
    while is_current() and not shared.publish_file(RESULTS_FILE, table):
        pass
    try:
        if write_page and is_current():
            write_page(shared.draft_directory)
            while is_current() and not shared.publish_drafts(_list_drafts(shared)):
                pass
    except JobError as error:
        log.read_entries()
        if is_current() and log.state.jobs[REPORT_LEASE].failures:
            raise
        log.append_entry(Released(worker_id, REPORT_LEASE, epoch, str(error)))
    shared.remove_all_superseded_files()
    log.append_entries(lambda _: [entry] if is_current() else [])


def _list_drafts(shared: SharedDirectory) -> Iterator[str]:
    """The sweep's page is last, since it links to the others. A job that is absent gets none."""
    create_shared_directory(shared.path / FIGURE_DIRECTORY)
    paths = (path for path in shared.draft_directory.rglob("*") if path.is_file())
    names = [str(path.relative_to(shared.draft_directory)) for path in paths]
    for name in sorted(names, key=lambda name: name == REPORT_FILE):
        if (shared.path / name).parent.is_dir():
            yield name
