"""Decides when a job on several machines trains ahead of its clock (journal/speculation.md)."""

import contextlib
from collections.abc import Callable
from typing import NamedTuple

from orbitsplit.backends.speculation.speculator import PoolAddress, Speculator, can_speculate
from orbitsplit.protocol.observations import VersionPublished
from orbitsplit.simulation.version_files import Files
from orbitsplit.simulation.world import World
from orbitsplit.system_limits import count_core_share

# Of a sweep's job. With fewer, the dry run takes a core from the hosts or from some job's rounds.
MIN_CORE_SHARE = 8
MAX_ORIGIN_AGE = 1  # in versions. A dry run from an older state would not catch up.


class Origin(NamedTuple):
    """A state of the job from which a dry run can begin."""

    checkpoint: str  # its directory, or empty for the job's start
    version_count: int


class SpeculationControl:
    """A speculator runs while the job has cores to spare. One that ends by itself is the last."""

    def __init__(
        self,
        world: World,
        is_in_sweep: bool,
        address: PoolAddress,
        files: Files,
        get_origin: Callable[[], Origin | None],
    ) -> None:
        self._world, self._address, self._files = world, address, files
        self._is_in_sweep = is_in_sweep
        self._get_origin = get_origin
        self._speculator: Speculator | None = None

    def update_speculator(self, version_count: int) -> None:
        """Start or stop it, for a job that has `version_count` versions."""
        if self._speculator and self._speculator.has_ended:
            return
        if not self._has_spare_cores():
            self.close()
        elif self._speculator is None and (origin := self._get_origin()):
            is_recent = version_count - origin.version_count <= MAX_ORIGIN_AGE
            if is_recent and can_speculate(self._world, version_count):
                with contextlib.suppress(BlockingIOError):  # The process limit has been reached.
                    self._speculator = Speculator(
                        self._world, self._address, self._files, origin.checkpoint
                    )

    def publish_version(self, published: VersionPublished) -> None:
        self.update_speculator(published.version.info.number + 1)
        if self._speculator:
            self._speculator.publish_version(published)

    def send_backlog(self) -> None:
        if self._speculator:
            self._speculator.send_backlog()

    def close(self) -> None:
        if self._speculator:
            self._speculator.close()
            self._speculator = None

    def _has_spare_cores(self) -> bool:
        return not self._is_in_sweep or count_core_share() >= MIN_CORE_SHARE
