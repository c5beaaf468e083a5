"""The arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from orbitsplit.records.locations import require_local_output


def refuse_url(path: Path | None) -> Path | None:
    """The callback of every `--output`."""
    return require_local_output(path)


def _prepare_heap(cluster: str | None) -> str | None:
    """Each arena would keep its peak of the messages that a cluster's launcher receives in threads."""
    if cluster:
        from orbitsplit.learning.memory import disable_thread_arenas

        disable_thread_arenas()
    return cluster


ScenarioPath = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario's TOML file.")]
RunPath = Annotated[Path, typer.Argument(metavar="RUN", help="A run directory.")]
RunOrSweepPath = Annotated[
    Path, typer.Argument(metavar="RUN_OR_SWEEP", help="The directory of a run or a sweep.")
]
OutputDirectory = Annotated[
    Path,
    typer.Option("--output", metavar="DIRECTORY", callback=refuse_url, help="Never overwritten."),
]
Overrides = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="A dotted key and a TOML value; repeatable."),
]
ProcessLimit = Annotated[
    int | None,
    typer.Option("--processes", metavar="N", help="Pack each job's nodes into N processes."),
]
Cluster = Annotated[
    str | None, typer.Option(metavar="ADDRESS", callback=_prepare_heap, help="A Dask scheduler.")
]
Host = Annotated[
    str | None,
    typer.Option(metavar="ADDRESS", help="Where the sweep's other workers reach this machine."),
]
InstanceCredentialsFlag = Annotated[
    bool,
    typer.Option(
        "--instance-credentials", help="Ask this machine's metadata service for the bucket's keys."
    ),
]
VerifyFlag = Annotated[bool, typer.Option(help="Check every promise when a job ends.")]
ReportFlag = Annotated[bool, typer.Option(help="Write report.html at the end.")]
JsonFlag = Annotated[bool, typer.Option("--json", help="Print one JSON object.")]
UseSnapshotFlag = Annotated[
    bool,
    typer.Option(
        "--use-snapshot", help="Continue with the factories' stored files, even if yours differ."
    ),
]
