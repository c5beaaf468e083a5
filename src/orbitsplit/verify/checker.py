"""Runs every check on a job, or on every job of a sweep."""

import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from operator import attrgetter
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.hash_seed import call_with_job_hash_seed, has_job_hash_seed
from orbitsplit.records.checksums import describe_changed_files
from orbitsplit.records.formats import check_directory_format
from orbitsplit.records.generation import Generation, read_consistently
from orbitsplit.records.layout import (
    AVAILABILITY_LOG,
    CHECKPOINT_COPY_DIRECTORY,
    CHECKPOINT_COPY_SUFFIX,
    EVENT_LOG,
    LINK_DIRECTORY,
    RUN_FILE,
    VERSION_DIRECTORY,
)
from orbitsplit.records.readers import collect_garbage_rarely, count_readers
from orbitsplit.records.run import (
    Run,
    is_sweep_directory,
    list_defined_job_directories,
    open_unchecked_run,
)
from orbitsplit.records.snapshot import RunSnapshot
from orbitsplit.records.watermark import find_short_logs
from orbitsplit.system_limits import count_workers, read_memory_allowance
from orbitsplit.units import NEVER_US
from orbitsplit.verify.arrivals import report_arrivals
from orbitsplit.verify.budgets import check_budgets
from orbitsplit.verify.carriers.checker import check_carriers
from orbitsplit.verify.copies import check_copies
from orbitsplit.verify.depletions import check_charges, check_depletions
from orbitsplit.verify.handoffs import check_handoffs
from orbitsplit.verify.inclusion_waits import check_inclusion_waits
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.local_tensors import check_local_tensors
from orbitsplit.verify.merges import check_merges
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.progress import check_progress
from orbitsplit.verify.quantities import compute_quantities
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check, SweepVerdict, Verdict
from orbitsplit.verify.versions import check_versions

TITLES = {
    "P1": "One ordered chain of versions",
    "P2": "Acknowledged contributions are merged once",
    "P3": "Versions survive the loss of two satellites",
    "P4": "A commit within three pass windows",
    "P5": "One true outcome for all work",
    "F1": "Rounds are handed off in time",
    "F2": "Link budgets hold, and no relay starves",
    "F3": "No stale or misrouted gradient is applied",
}
MAX_NAMED_FILE_COUNT = 5
_JOB_BYTE_COUNT = 400 * 2**20  # to verify a long job in one process
# It yields the directory that holds a job's records.
RecordOpener = Callable[[Path], AbstractContextManager[Path]]


def verify_path(
    path: str | os.PathLike[str], open_records: RecordOpener = nullcontext
) -> Verdict | SweepVerdict:
    if is_sweep_directory(Path(path)):
        return verify_sweep(path, open_records=open_records)
    return verify_run(path, open_records=open_records)


def verify_run(
    path: str | os.PathLike[str],
    *,
    runs_code: bool = True,
    open_records: RecordOpener = nullcontext,
    process_limit: int | None = None,
) -> Verdict:
    """Judge one job. Raise InputError if `path` is not a readable run directory.

    Without `runs_code`, no file that the run names is executed, and P2 omits what needs one.
    A large job is judged by up to `process_limit` processes, by default one for each core.
    """
    with open_records(Path(path)) as directory:
        verdict = _judge_with_hash_seed(str(directory.absolute()), runs_code, process_limit)
        return replace(verdict, path=os.fspath(path))


def _judge_with_hash_seed(path: str, runs_code: bool, process_limit: int | None) -> Verdict:
    judge_snapshot = partial(_judge_snapshot, path, runs_code, process_limit)
    verdict = judge_snapshot()
    if verdict.get_check("P2").passed or not runs_code or has_job_hash_seed():
        return verdict
    settings = Run(Path(path), is_checked=False).settings
    if not any(key.endswith("factory") for key in (*settings["strategy"], *settings["training"])):
        return verdict
    # A plug-in that iterates over a set repeats the job's versions only with the job's hash seed.
    return call_with_job_hash_seed(judge_snapshot)


def _judge_snapshot(path: str, runs_code: bool, process_limit: int | None) -> Verdict:
    def judge_run(_: Generation) -> Verdict:
        run = RunSnapshot(directory, is_checked=False)  # `judge_records` names the changed files.
        return judge_records(RunRecords(run, count_readers(run, process_limit)), runs_code)

    try:
        directory = open_unchecked_run(path).path
        with collect_garbage_rarely():
            return read_consistently(directory, judge_run)
    except OSError:
        raise
    except Exception as error:  # A changed value can cause any error.
        if changes := describe_changed_files(Path(path)):
            raise InputError(f"{path}: {'; '.join(changes)}: {error}") from error
        raise


def judge_records(records: RunRecords, runs_code: bool) -> Verdict:
    run = records.run
    checks = {promise: Check(promise, title) for promise, title in TITLES.items()}
    file_checks = {"P1": check_versions(records, checks["P1"])}
    quantities = {}
    if records.scenario.training.scheme == "central":
        for check in list(checks.values())[1:]:
            check.applies = False
            check.notes.append("does not apply to training.scheme = 'central', which has no fleet")
    else:
        work = records.work
        file_checks["P2"] = check_merges(records, checks["P2"], runs_code)
        check_local_tensors(records, checks["P2"])
        check_copies(records, checks["P3"])
        check_progress(records, checks["P4"])
        checks["P5"].add_findings(work.checks["P5"])
        work.outcomes.report_totals(records, records.contacts, checks["P5"])
        work.steps.report_outcomes(checks["P5"])
        link_byte_counts = check_budgets(records, checks["F2"])
        check_handoffs(records, checks["F1"])
        if records.node_table.has_carriers:
            check_carriers(records, checks)
        else:
            check_inclusion_waits(records, checks["F2"])
        check_depletions(records, checks["P4"], checks["F2"])
        checks["F3"].add_findings(work.checks["F3"])
        work.steps.report_gradients(records, checks["F3"])
        check_charges(records, checks["F3"])
        report_arrivals(records, checks["F3"])
        quantities = compute_quantities(records, link_byte_counts)
    _report_log_gaps(records, list(checks.values()))
    if records.is_finished:
        _report_short_logs(
            run.path, [check for check in checks.values() if check.applies], file_checks
        )
    if records.has_foreign_availability:
        for promise in ("P4", "F2"):
            checks[promise].omissions.append(
                f"when relays could train, because {AVAILABILITY_LOG} is not the one that the job wrote"
            )
    if changes := describe_changed_files(run.path):
        others = f", like {len(changes) - MAX_NAMED_FILE_COUNT:,} other files"
        text = "; ".join(changes[:MAX_NAMED_FILE_COUNT])
        text += others if len(changes) > MAX_NAMED_FILE_COUNT else ""
        for check in filter(attrgetter("applies"), checks.values()):
            check.omissions.append(f"the records as the job wrote them, because {text}")
    return Verdict(str(run.path), records.state, list(checks.values()), quantities)


def _report_short_logs(
    run_directory: Path, checks: list[Check], file_checks: dict[str, Check]
) -> None:
    """Name the logs that are absent, or end before their lengths in the final watermark.

    A copy that began before the job's end has the prefixes of several logs. Each absent row can look
    like a violation, so no finding that depends on such a log is confirmed. Those of `file_checks`
    depend on none.
    """
    if not (names := find_short_logs(run_directory)):
        return
    is_copy = sum((run_directory / name).exists() for name in names) > 1
    others = f" and {len(names) - 1:,} other logs" if names[1:] else ""
    promises = {promise for name in names for promise in _list_dependent_promises(name)}
    for check in checks:
        omission = f"the rows that {names[0]}{others} lost after the job's end"
        kept = file_checks.get(check.promise, Check(check.promise, check.title))
        count = check.violation_count - kept.violation_count
        if is_copy and count and (check.promise in promises or EVENT_LOG in names):
            check.withdraw_violations(kept)
            first = "".join(f", the first: {message}" for message in check.unconfirmed[:1])
            omission += f" ({count:,} findings depend on them{first})"
        advice = ". If this is an incomplete copy, copy the run again"
        check.omissions.append(omission + advice * (run_directory / names[0]).exists())


def _report_log_gaps(records: RunRecords, checks: list[Check]) -> None:
    """Name the unsynced periods, if a reboot or an absent row shows that they may have a gap.

    Also name the logs that have lost synced rows.
    """
    interruptions = records.interruptions
    periods = ", ".join(map(_describe_period, merge_intervals(interruptions.periods)))
    has_unconfirmed = any(check.unconfirmed_count for check in checks)
    has_common_gap = interruptions.has_rebooted or (has_unconfirmed and bool(periods))
    for check in checks:
        losses = [
            f"the rows that {row.log_name} lost {_describe_period((row.synced_us, row.time_us))}"
            for row in interruptions.log_gaps
            if check.unconfirmed_count or check.promise in _list_dependent_promises(row.log_name)
        ]
        losses[1:] = [f"those of {len(losses) - 1:,} other logs"] if losses[1:] else []
        if has_common_gap and (
            check.promise != "P3" or check.unconfirmed_count
        ):  # Disks are synced.
            losses.insert(0, f"the unsynced rows that an interruption lost {periods}")
        if not losses:
            continue
        omission = " and ".join(losses)
        if check.unconfirmed_count:
            omission += (
                f" ({check.unconfirmed_count:,} findings depend on them, "
                f"the first: {check.unconfirmed[0]})"
            )
        check.omissions.append(omission)


def _describe_period(period: Interval) -> str:
    start_us, end_us = period
    return f"from {format_time(start_us)}" + (
        "" if end_us == NEVER_US else f" to {format_time(end_us)}"
    )


def _list_dependent_promises(log_name: str) -> tuple[str, ...]:
    """Return those whose violations its lost rows could hide. Far fewer could refute a finding."""
    if log_name == AVAILABILITY_LOG:
        return "P4", "F2"
    is_link_log = log_name.startswith(LINK_DIRECTORY)
    return ("P3", "P4", "F1", "F2") if is_link_log else ("P1", "P2", "P4", "P5", "F2", "F3")


def verify_sweep(
    path: str | os.PathLike[str],
    process_limit: int | None = None,
    open_records: RecordOpener = nullcontext,
) -> SweepVerdict:
    """Judge every job of a sweep, by default on all cores of the CPU affinity."""
    if not is_sweep_directory(Path(path)):
        raise InputError(f"{path} is not a sweep directory: it has no jobs/")
    check_directory_format(Path(path))
    directories = list_defined_job_directories(Path(path))
    started = [directory for directory in directories if _has_records(directory)]
    if not started:
        raise InputError(
            f"{path}: no job in jobs/ has records, so there is nothing to verify; "
            "with --join, a job's records appear there when it has ended"
        )
    core_count = process_limit or count_workers()
    memory_limit = max(read_memory_allowance().amount // 2 // _JOB_BYTE_COUNT, 1)
    process_count = min(len(started), core_count, memory_limit)
    verify_job = partial(
        _verify_job, open_records=open_records, process_limit=core_count // process_count
    )
    if process_count == 1:
        results = list(map(verify_job, started))
    else:
        # Forking needs no importable `__main__`, so this also works in a script without a guard.
        with ProcessPoolExecutor(process_count, mp_context=get_context("fork")) as executor:
            results = list(executor.map(verify_job, started))
    named_results = [(job.name, result) for job, result in zip(started, results, strict=True)]
    return SweepVerdict(
        str(path),
        {name: result for name, result in named_results if isinstance(result, Verdict)},
        {name: result for name, result in named_results if isinstance(result, str)},
        sorted(directory.name for directory in set(directories).difference(started)),
    )


def _has_records(directory: Path) -> bool:
    copy_pattern = f"{CHECKPOINT_COPY_DIRECTORY}/*{CHECKPOINT_COPY_SUFFIX}"
    patterns = (RUN_FILE, f"{VERSION_DIRECTORY}/*", copy_pattern)
    return any(any(directory.glob(pattern)) for pattern in patterns)


def _verify_job(directory: Path, open_records: RecordOpener, process_limit: int) -> Verdict | str:
    try:
        return verify_run(directory, open_records=open_records, process_limit=process_limit)
    except InputError as error:
        return str(error)
