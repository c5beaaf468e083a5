"""Publishes the checkpoints, results and failures of held jobs, and ends their leases."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.experiment.job.saved_verdict import read_intact_verdict
from orbitsplit.experiment.sweep.joining.generation import Generation, require_pinned_files
from orbitsplit.experiment.sweep.joining.held_job import HeldJob
from orbitsplit.experiment.sweep.joining.journal import Published, Released
from orbitsplit.experiment.sweep.joining.membership import Membership
from orbitsplit.experiment.sweep.joining.replacement import has_entry
from orbitsplit.records.run import COMPLETE_STATUSES


@dataclass
class JobPublisher:
    membership: Membership
    generation: Generation
    # Called after the journal has the entry that ends a lease. The result is None for a release.
    end_lease: Callable[[HeldJob, Published | None], None]

    def publish_job(self, held: HeldJob, has_task: bool) -> None:
        """Start the job's next transfer, or end its lease. No transfer may be in progress."""
        job = held.job
        has_ended = not has_task and (job.state == "ended" or held.is_stopping)
        if has_ended and is_complete(job.summary) and not held.defect:
            self._publish_result(held)
        elif job.state != "verifying" and held.has_new_checkpoint():
            require_pinned_files(self.generation, job)
            held.start_checkpoint_transfer()
        elif has_ended and held.has_new_artifacts():
            held.start_artifact_transfer()
        elif has_ended and is_complete(job.summary):
            self._publish_failure(held, f"its result {held.defect}")
        elif has_ended and job.summary and job.state == "ended":
            self._publish_failure(held, str(job.summary.get("reason")))
        elif has_ended:
            self._release_lease(held)

    def renew_expired_lease(self, held: HeldJob) -> bool:
        """Return whether the job was claimed again: it must be free and have no later result."""
        state, name = self.membership.journal.state, held.job.name
        result = state.results.get(name)
        if name in state.leases or (result and result.epoch >= held.lease.epoch):
            return False
        if lease := self.membership.claim_lease(name):
            held.assign_lease(lease)
            if held.is_local:
                held.inherit_checkpoint()
        return lease is not None

    def _publish_result(self, held: HeldJob) -> None:
        job = held.job
        if held.is_local and not held.is_staged:
            require_pinned_files(self.generation, job)
            held.start_result_transfer()
            return
        self._append_result(held, has_verdict=job.verdict is not None)

    def _publish_failure(self, held: HeldJob, reason: str) -> None:
        """No failure replaces a job's directory."""
        job = held.job
        if not self.membership.is_failure_final(job.name):
            job.restart_reasons.append(f"it failed: {reason}")
            self._release_lease(held, reason)
        elif not (held.defect or held.is_staged or has_entry(held.shared_directory)):
            held.start_result_transfer()
        else:
            self._append_result(held, held.is_staged and job.verdict is not None, reason)

    def _append_result(self, held: HeldJob, has_verdict: bool, failure: str = "") -> None:
        job, lease = held.job, held.lease
        digest = hash_verdict(held.get_result_directory()) if has_verdict else ""
        result = Published(lease.command_id, job.name, lease.epoch, digest, failure)
        if self.membership.journal.append_entry(result):
            self.end_lease(held, result)

    def _release_lease(self, held: HeldJob, failure: str = "") -> None:
        lease = held.lease
        entry = Released(lease.command_id, lease.job_name, lease.epoch, failure)
        self.membership.journal.append_entry(entry)
        self.end_lease(held, None)


def is_complete(summary: dict[str, object] | None) -> bool:
    return summary is not None and summary.get("status") in COMPLETE_STATUSES


def hash_verdict(directory: Path) -> str:
    """Return no text if the job has no intact one. Another build may judge it differently."""
    verdict = read_intact_verdict(directory)
    return hashlib.sha256(f"{SOURCE_DIGEST}{verdict}".encode()).hexdigest() if verdict else ""
