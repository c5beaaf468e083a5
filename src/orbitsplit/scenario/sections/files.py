"""The files that the factories' code may use."""

from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import Section

NonEmptyText = Annotated[str, Meta(min_length=1)]


class Files(Section):
    """The [snapshot](extending.md#your-files) from which a job with a factory runs. A continuation may change these keys."""

    directory: Annotated[
        str | None,
        Meta(
            description="The study: the directory whose copy is the working directory of the factories. Absent: that of the scenario's or sweep's file."
        ),
    ] = None
    exclude: Annotated[
        tuple[NonEmptyText, ...],
        Meta(
            description="Glob patterns of entries that the snapshot omits, and of `external` files that are no inputs. One without `/` matches a name at any depth, and any other a path relative to `directory`."
        ),
    ] = ()
    external: Annotated[
        tuple[NonEmptyText, ...],
        Meta(
            description="Files and directories that the factories use in place, on each machine. They are neither copied nor sent."
        ),
    ] = ()
