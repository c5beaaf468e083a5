"""A host's files in a cohort. Each member has its own disks, syncs and logs, in its own run directory."""

from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import cast

from orbitsplit.backends.host_files import RunFiles
from orbitsplit.records.events import Row
from orbitsplit.records.member_values import (
    MemberGroup,
    get_member_encoder,
    group_members,
    list_members,
    require_agreement,
    select_member,
    stack_members,
)
from orbitsplit.records.packed_steps import pack_steps
from orbitsplit.simulation.world import World


def open_run_files(
    world: World,
    run_directory: Path,
    descriptor_limit: int,
    request_wakeup: Callable[[], None] | None = None,
) -> RunFiles:
    """Like `RunFiles`. A cohort's `run_directory` holds one for each member."""
    directories = list_members(run_directory)
    descriptor_limit //= len(directories)
    members = [RunFiles(world, path, descriptor_limit, request_wakeup) for path in directories]
    return cast(RunFiles, CohortFiles(members)) if len(members) > 1 else members[0]


class CohortFiles(MemberGroup):
    """The part of `Storage` that nodes use. Whatever reads a log or a file must select a member."""

    members: tuple[RunFiles, ...]

    def read(self, node: int, key: str) -> bytes | None:
        members = enumerate(self.members)
        return stack_members([own.read(node, select_member(key, index)) for index, own in members])

    def has_value(self, node: int, key: str) -> bool:
        members = enumerate(self.members)
        results = [own.has_value(node, select_member(key, index)) for index, own in members]
        return require_agreement(results, "whether a disk has a value")

    def scrub_index(self, node: int) -> None:
        for files in self.members:
            files.scrub_index(node)

    def list_keys(self, node: int) -> list[str]:
        return group_members([files.list_keys(node) for files in self.members])

    def commit(
        self, node: int, time_us: int, stores: Mapping[str, bytes | None], needs_sync: bool
    ) -> None:
        for index, files in enumerate(self.members):
            files.commit(node, time_us, select_member(stores, index), needs_sync)

    def poll_syncs(self) -> bool:
        return all(map(RunFiles.poll_syncs, self.members))

    def close_disk(self, node: int, time_us: int, disk: str) -> None:
        for files in self.members:
            files.close_disk(node, time_us, disk)

    def append_log(self, name: str, rows: Sequence[Row]) -> None:
        packed_rows = pack_steps(rows)
        for index, files in enumerate(self.members if rows else ()):
            files.append_encoded_rows(name, get_member_encoder(index)(packed_rows))

    def close(self) -> None:
        for files in self.members:
            files.close()

    def release_descriptors(self) -> None:
        for files in self.members:
            files.release_descriptors()
