"""The commands and their exit statuses. Each imports what it needs, so that `--help` is fast."""

import contextlib
import io
import json
import os
import signal
import sys
from collections import Counter
from collections.abc import Mapping
from enum import IntEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NoReturn

import typer

import orbitsplit
from orbitsplit.backends.termination import raise_on_termination
from orbitsplit.cli.conversions import export_contacts, import_recordings
from orbitsplit.cli.formatting import SUMMARY_WARNINGS, describe_outcome, format_status
from orbitsplit.cli.inference import export_model, print_evaluation, write_detections
from orbitsplit.cli.parameters import (
    Cluster,
    Host,
    InstanceCredentialsFlag,
    JsonFlag,
    OutputDirectory,
    Overrides,
    ProcessLimit,
    ReportFlag,
    RunOrSweepPath,
    RunPath,
    ScenarioPath,
    UseSnapshotFlag,
    VerifyFlag,
)
from orbitsplit.cli.streams import divert_standard_output
from orbitsplit.errors import ClusterTimeoutError, InputError, JobError, StorageUnavailableError
from orbitsplit.hash_seed import restart_with_job_hash_seed
from orbitsplit.system_limits import open_standard_streams

if TYPE_CHECKING:
    from orbitsplit.verify import SweepVerdict, Verdict


class ExitStatus(IntEnum):
    SUCCESS = 0
    FAILURE = 1
    INVALID_INPUT = 2
    TARGET_NOT_REACHED = 3
    CLUSTER_UNAVAILABLE = os.EX_TEMPFAIL


app = typer.Typer(
    help="Simulate hierarchical split federated learning across sensors, relays and satellites.",
    epilog="Exit status: 0 success, 1 violation or failure, 2 invalid input, 3 target not reached, "
    "75 cluster or disk unavailable, 130 interrupted.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"orbitsplit {orbitsplit.__version__}")
        raise typer.Exit


@app.callback()
def accept_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    pass


@app.command("init")
def write_starting_files(
    directory: Annotated[Path, typer.Argument(metavar="[DIRECTORY]")] = Path(),
) -> None:
    """Write a commented scenario, sweep and study."""
    from orbitsplit.scenario.templates import write_templates

    for path in write_templates(directory):
        print(f"Wrote {path}")


@app.command("plan")
def print_plan(
    path: Annotated[
        Path, typer.Argument(metavar="SCENARIO", help="The TOML file of a scenario or a sweep.")
    ],
    overrides: Overrides = None,
    job_name: Annotated[
        str | None, typer.Option("--job", metavar="NAME", help="Only this job of a sweep.")
    ] = None,
    simulate_s: Annotated[
        float | None,
        typer.Option(metavar="S", help="Also run the protocol for S simulated seconds."),
    ] = None,
    process_limit: ProcessLimit = None,
    as_json: JsonFlag = False,
) -> None:
    """Estimate coverage, skew and costs without training."""
    from orbitsplit.cli.progress import show_elapsed_time
    from orbitsplit.experiment.analysis.preview.sweep import (
        format_sweep_preview,
        load_job_scenario,
        plan_sweep,
    )
    from orbitsplit.experiment.analysis.preview.text import format_preview
    from orbitsplit.experiment.sweep.launcher import plan_job
    from orbitsplit.scenario import is_sweep_file

    format_text = format_preview
    options: dict[str, Any] = {"process_limit": process_limit, "simulate_s": simulate_s}
    with (
        divert_standard_output(as_json),
        show_elapsed_time("Computing the contact plan and the estimates"),
    ):
        if job_name is not None:
            scenario = load_job_scenario(path, job_name, overrides or ())
            preview = plan_job(scenario, **options)
        elif is_sweep_file(path):
            preview = plan_sweep(path, overrides=overrides or (), **options)
            format_text = format_sweep_preview
        else:
            preview = plan_job(path, overrides=overrides or (), **options)
    print(_format_json(preview) if as_json else format_text(preview))


@app.command("run")
def launch_job(
    scenario: ScenarioPath,
    output_directory: OutputDirectory,
    overrides: Overrides = None,
    process_limit: ProcessLimit = None,
    resume: Annotated[
        bool,
        typer.Option(
            "--resume",
            help="Continue an interrupted run, or extend one whose stop limit was raised.",
        ),
    ] = False,
    fork: Annotated[
        Path | None,
        typer.Option("--fork", metavar="RUN", help="Continue a copy of this run under SCENARIO."),
    ] = None,
    at_version: Annotated[
        int | None,
        typer.Option("--at-version", metavar="K", help="The last version that --fork copies."),
    ] = None,
    use_snapshot: UseSnapshotFlag = False,
    cluster: Cluster = None,
    verify: VerifyFlag = True,
    report: ReportFlag = True,
) -> None:
    """Run one job, then verify it and write its report."""
    from orbitsplit.cli.progress import show_progress
    from orbitsplit.experiment.sweep.launcher import run_job

    with show_progress("Repeat the command with --resume to continue.") as progress_callback:
        result = run_job(
            scenario,
            output_directory,
            overrides=overrides or (),
            process_limit=process_limit,
            resume=resume,
            fork=fork,
            at_version=at_version,
            use_snapshot=use_snapshot,
            verify=verify,
            report=report,
            cluster=cluster,
            progress_callback=progress_callback,
        )
    summary = result.summary or {}
    print(f"Job {describe_outcome(summary)}")
    if "first_migrated_version" in summary:
        print(f"Formulas: {summary['formulas']}")
    for key, consequence in SUMMARY_WARNINGS.items():
        if summary.get(key):
            print(f"Warning: summary.json lists {len(summary[key])} {key}; {consequence}")
    _exit_with_result([summary["status"]], result.verdict, result.report_path)


@app.command("sweep")
def launch_sweep(
    sweep: Annotated[Path, typer.Argument(metavar="SWEEP", help="A sweep's TOML file.")],
    output_directory: OutputDirectory,
    overrides: Overrides = None,
    process_limit: ProcessLimit = None,
    use_snapshot: UseSnapshotFlag = False,
    cluster: Cluster = None,
    join: Annotated[
        bool,
        typer.Option("--join", help="Share the jobs with equal commands on any machines."),
    ] = False,
    host: Host = None,
    store: Annotated[
        str | None,
        typer.Option(metavar="URL", help="Submit the jobs to this store, for `orbitsplit worker`."),
    ] = None,
    instance_credentials: InstanceCredentialsFlag = False,
    verify: VerifyFlag = True,
    report: ReportFlag = True,
) -> None:
    """Run a grid of jobs, skipping those that are complete."""
    from orbitsplit.cli.progress import FIRST_ACTIVITY, show_progress
    from orbitsplit.experiment.sweep.command import run_sweep

    activity = FIRST_ACTIVITY if store is None else "submitting the jobs, and waiting for a worker"
    with show_progress("Repeat the command to continue.", activity) as progress_callback:
        result = run_sweep(
            sweep,
            output_directory,
            overrides=overrides or (),
            process_limit=process_limit,
            use_snapshot=use_snapshot,
            verify=verify,
            report=report,
            cluster=cluster,
            join=join,
            host=host,
            store=store,
            instance_credentials=instance_credentials,
            progress_callback=progress_callback,
        )
    statuses = [job.get_status() for job in result.jobs]
    counts = ", ".join(f"{count} {status}" for status, count in sorted(Counter(statuses).items()))
    print(f"Jobs: {counts}\nResults: {result.path / 'results.csv'}")
    if len({row["formulas"] for row in result.rows if "formulas" in row}) > 1:
        print(
            "Warning: the jobs ran under different releases' formulas; see formulas in results.csv"
        )
    for key, consequence in SUMMARY_WARNINGS.items():
        if names := [job.name for job in result.jobs if (job.summary or {}).get(key)]:
            print(f"Warning: summary.json lists {key} in {', '.join(names)}; {consequence}")
    _exit_with_result(statuses, result.verdict, result.report_path)


@app.command("worker")
def launch_worker(
    store: Annotated[str, typer.Argument(metavar="URL", help="The store of `sweep --store`.")],
    host: Host = None,
    instance_credentials: InstanceCredentialsFlag = False,
) -> None:
    """Compute a submitted sweep's jobs until it is complete."""
    from orbitsplit.cli.progress import show_progress
    from orbitsplit.experiment.sweep.submission.store_worker import run_worker

    with show_progress("Any worker continues the jobs.", "waiting for a job") as progress_callback:
        run_worker(
            store,
            host=host,
            instance_credentials=instance_credentials,
            progress_callback=progress_callback,
        )
    print("The sweep is complete.")


@app.command("status")
def print_status(
    path: Annotated[
        str,
        typer.Argument(metavar="PATH", help="The directory of a run or a sweep, or a store's URL."),
    ],
    as_json: JsonFlag = False,
    instance_credentials: InstanceCredentialsFlag = False,
) -> None:
    """Show the state of a run or sweep, live or not."""
    from orbitsplit.experiment.sweep.status import read_status

    status = read_status(path, instance_credentials=instance_credentials)
    print(_format_json(status) if as_json else format_status(status))


@app.command("history")
def print_history(
    run: RunPath,
    links: Annotated[bool, typer.Option("--links", help="Print the transmissions.")] = False,
    fleet: Annotated[
        bool, typer.Option("--fleet", help="Print terms, handoffs, faults and disk changes.")
    ] = False,
    availability: Annotated[
        bool, typer.Option("--availability", help="Print when each relay could have trained.")
    ] = False,
    contribution: Annotated[
        str | None, typer.Option(metavar="ID", help="Only this contribution, such as relay-12.v7.")
    ] = None,
) -> None:
    """Print the clients' record as JSON Lines."""
    from orbitsplit.experiment.job.copied_records import open_records
    from orbitsplit.records.export import write_history
    from orbitsplit.records.run import load_run

    with open_records(run) as directory:
        write_history(load_run(directory), sys.stdout, links, contribution, fleet, availability)


@app.command("verify")
def print_verdict(
    path: RunOrSweepPath,
    as_json: JsonFlag = False,
    exact: Annotated[
        bool, typer.Option("--exact", hidden=True, help="No effect: the audit is always exact.")
    ] = False,
) -> None:
    """Check every promise; exit with 1 on a violation."""
    from orbitsplit.experiment.job.copied_records import open_records
    from orbitsplit.verify import verify_path

    with divert_standard_output(as_json):
        verdict = verify_path(path, open_records)
    print(_format_json(verdict.to_dict()) if as_json else verdict.format_text())
    raise typer.Exit(get_exit_status([], not verdict.passed))


@app.command("recover")
def write_recovered_versions(run: RunPath, output_directory: OutputDirectory) -> None:
    """Rebuild every version from the satellites' disks alone."""
    from orbitsplit.backends.recovery import describe_unconfirmed, recover_versions
    from orbitsplit.experiment.job.copied_records import open_records

    with open_records(run) as directory:
        version_count = recover_versions(directory, output_directory)
    summary = f"Recovered {version_count} versions in {output_directory}"
    print(summary, *describe_unconfirmed(output_directory), sep="\n")


@app.command("report")
def write_report_files(path: RunOrSweepPath) -> None:
    """Write report.html and the figures."""
    from orbitsplit.experiment.analysis.report import write_report

    print(f"Report: {write_report(path)}")


@app.command("watch")
def serve_live_page(
    path: RunOrSweepPath,
    port: Annotated[int, typer.Option(min=0, max=65535, show_default="a free one")] = 0,
) -> None:
    """Serve a live page on the loopback address."""
    from orbitsplit.experiment.analysis.watch.server import WatchServer

    with WatchServer(path, port) as server, contextlib.suppress(KeyboardInterrupt):
        print(f"Watching {path} at {server.url} until Ctrl-C", flush=True)
        server.serve_forever()


app.command("import-audio")(import_recordings)
app.command("evaluate")(print_evaluation)
app.command("predict")(write_detections)
app.command("export")(export_model)
app.command("export-contacts")(export_contacts)


def get_exit_status(statuses: list[str], has_violation: bool) -> ExitStatus:
    """Return the most severe exit status among some jobs' statuses and their verdict."""
    if has_violation or "failed" in statuses:
        return ExitStatus.FAILURE
    if "target_not_reached" in statuses:
        return ExitStatus.TARGET_NOT_REACHED
    return ExitStatus.SUCCESS


def _exit_with_result(
    statuses: list[str], verdict: "Verdict | SweepVerdict | None", report_path: Path | None
) -> NoReturn:
    if verdict is not None:
        if not verdict.passed:
            print(verdict.format_text())
        print(f"Verdict: {verdict.format_result()}")
    if report_path is not None:
        print(f"Report: {report_path}")
    raise typer.Exit(get_exit_status(statuses, verdict is not None and not verdict.passed))


def _format_json(content: Mapping[str, Any]) -> str:
    return json.dumps(content, indent=2, default=str)


def _exit_with_error(error: Exception, exit_status: ExitStatus) -> NoReturn:
    print(f"Error: {error}", file=sys.stderr)
    sys.exit(exit_status)


def main() -> None:
    if sys.argv[1:2] in (["evaluate"], ["predict"], ["export"]):  # They call `model.factory` here.
        restart_with_job_hash_seed()
    open_standard_streams()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    raise_on_termination()
    # OpenBLAS would start a thread for each core at import, and abort under a process limit.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        # In UTF-8, a path is printed as its own bytes. Another encoding may lack a name's letters.
        is_utf8 = sys.stdout.encoding.lower() == "utf-8"
        sys.stdout.reconfigure(errors="surrogateescape" if is_utf8 else "backslashreplace")
    try:
        app(prog_name="orbitsplit")
    except KeyboardInterrupt:  # Typer catches it only once it has built the commands.
        sys.exit(128 + signal.SIGINT)
    except InputError as error:
        _exit_with_error(error, ExitStatus.INVALID_INPUT)
    except (ClusterTimeoutError, StorageUnavailableError) as error:
        _exit_with_error(error, ExitStatus.CLUSTER_UNAVAILABLE)
    except (JobError, OSError) as error:
        _exit_with_error(error, ExitStatus.FAILURE)
    except Exception as error:
        # An import wraps an interruption in a class statement or in a native module.
        if isinstance(error.__cause__ or error.__context__, KeyboardInterrupt):
            sys.exit(128 + signal.SIGINT)
        raise
