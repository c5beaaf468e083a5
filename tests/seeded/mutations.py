"""Removes one rule at a time from a copy of the source, and expects a violation.

    python -m tests.seeded.mutations [--seeds N] [NAME]...

Each mutation meets the quickest directed tests, the campaign and the other tests, until one catches it.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.seeded.__main__ import run_seed
from tests.seeded.scenarios import FIRST_GROUND_SEED

REPOSITORY = Path(__file__).resolve().parents[2]
DIRECTED_TESTS = ("tests/seeded/test_rules.py", "tests/protocol")
GROUND_TESTS = (
    "--deselect=tests/protocol/test_carriers.py::test_carriers_meet_every_deadline",
    "tests/protocol/test_carriers.py",
    "tests/protocol/test_partial_sums.py",
    "tests/protocol/test_replication.py",
    "tests/protocol/test_split_core.py",
    "tests/verify/test_carriers.py",
)

# Name: file in src/orbitsplit, text, replacement.
MUTATIONS = {
    "quorum_of_two": ("protocol/consensus/record.py", "QUORUM_SIZE = 3", "QUORUM_SIZE = 2"),
    "replica_stores_lower_record": (
        "protocol/consensus/replica.py",
        "if self._disk_record and record.get_position() <=",
        "if False and record.get_position() <=",
    ),
    "replica_trusts_stored_blobs": (
        "protocol/consensus/replica.py",
        "return self._context.has_value(format_blob_key(digest))",
        "return True",
    ),
    "corrupt_replica_keeps_running": (
        "protocol/consensus/replica.py",
        "context.emit_observation(CorruptionDetected(context.now_us, context.node))",
        "pass",
    ),
    "replica_ignores_its_promise": (
        "protocol/consensus/replica.py",
        " and self.accept_term(record.term)",
        " and self.accept_term(record.term) is not None",
    ),
    "unconfirmed_version_is_served": (
        "protocol/aggregation/aggregator.py",
        "        self._report_write(record)\n        # Commit",
        "        self._report_write(record)\n        self.round.responder.confirmed_blobs = self.round.responder.confirmed_blobs | leader.replicator.blobs\n        self.round.responder.publish_version(record)\n        # Commit",
    ),
    "joint_record_needs_one_quorum": (
        "protocol/consensus/record.py",
        "for members in (self.members, self.old_members)\n            if members",
        "for members in (self.members,)",
    ),
    "no_write_back": (
        "protocol/consensus/leader.py",
        "self.is_writing and self.replicator.has_quorum()",
        "self.is_writing and (self.confirmed is None or self.replicator.has_quorum())",
    ),
    "no_joint_change": (
        "protocol/aggregation/aggregator.py",
        "members=members, old_members=old_members",
        "members=members, old_members=()",
    ),
    "superseding_commit_skips_joint_quorum": (
        "protocol/aggregation/aggregator.py",
        "self._commit_round(leader.record.old_members)",
        "self._commit_round()",
    ),
    "candidate_ignores_witness": (
        "protocol/consensus/election.py",
        "campaign.witnessed = vote.witnessed",
        "pass",
    ),
    "witness_replaces_every_copy": (
        "protocol/consensus/replication.py",
        "if has_enough_copies(holders):",
        "if True:",
    ),
    "restarted_replica_counts": (
        "protocol/consensus/record.py",
        "sum(member in voters for member in members)",
        "sum(member[0] in {voter[0] for voter in voters} for member in members)",
    ),
    "incarnation_from_disk": (
        "protocol/context.py",
        "self.incarnation = boot_us // 1000",
        "self.incarnation = int(device.read('boots') or -1) + 1\n        device._storage.commit(node, boot_us, {'boots': b'%d' % self.incarnation}, True)",
    ),
    "node_revives_its_record": (
        "protocol/satellite.py",
        "        if installed:\n",
        "        if not installed and (old := self._replica._disk_record):\n            import msgspec\n            self._replica.record = msgspec.structs.replace(old, members=tuple(type(entry)(entry[0], context.incarnation) for entry in old.members), old_members=())\n            self._election.restart_timeout()\n        if installed:\n",
    ),
    "contribution_not_on_disk": (
        "protocol/access/contribution.py",
        ", CONTRIBUTION_KEY: prefix_digest(encode(contribution))",
        "",
    ),
    "lower_base_is_merged": (
        "protocol/aggregation/ledger.py",
        "        return outcome is not None and outcome.reason == UNKNOWN",
        "        return outcome is None or outcome.reason == UNKNOWN",
    ),
    "lower_base_is_refused": (
        "protocol/aggregation/ledger.py",
        "        return None\n    elif header.base_version >",
        "        reason = DUPLICATE\n    elif header.base_version >",
    ),
    "outcome_ignores_payload_digest": (
        "protocol/aggregation/ledger.py",
        "reason = STALE if recorded.reason == STALE else DUPLICATE",
        "return Outcome(header.relay, header.base_version, header.payload_digest, recorded.version, recorded.reason)",
    ),
    "no_boot_nonce": (
        "protocol/relay.py",
        "        self._minimum_version = 0",
        "        self._nonce_us, self._confirmed_us = None, context.now_us\n        self._minimum_version = 0",
    ),
    "nonce_needs_no_write": (
        "protocol/aggregation/round_coordinator.py",
        "        self.is_dirty = True\n        self.responder.add_request(gateway, query)",
        "        self.responder._release_replies({gateway: [self.ledger.answer_boot_query(query)]})",
    ),
    "sensor_accepts_unconfirmed_version": (
        "protocol/training/sensor.py",
        "and invitation.confirmed_us >= self._boot_us",
        "",
    ),
    "relay_confirms_for_moved_sensors": (
        "protocol/training/trainer.py",
        "if not any(mobility.has_moved(",
        "if not any(False and mobility.has_moved(",
    ),
    "hop_forwards_duplicates": ("protocol/network.py", "self._received.add(key)", "pass"),
    "stalled_aggregator_stays": (
        "protocol/aggregation/aggregator.py",
        "if leader.stall_detector.detect_stall(is_overdue):",
        "if False:",
    ),
    "campaign_timeout_is_fixed": (
        "protocol/backoff.py",
        "MAX_BACKOFF_FACTOR = 8",
        "MAX_BACKOFF_FACTOR = 1",
    ),
    "handoff_overtakes_the_record": (
        "protocol/aggregation/actions.py",
        " and state.is_successor_current",
        "",
    ),
}

# The rules of carriers, which only the seeds from FIRST_GROUND_SEED on reach.
GROUND_MUTATIONS = {
    "pending_upload_is_never_repeated": (
        "protocol/custody/handover.py",
        "while confirmed_us >= self.get_overdue_us():",
        "while False:",
    ),
    "receipt_needs_no_sync": (
        "protocol/custody/buffer.py",
        "is_summable=False))\n        )\n",
        "is_summable=False))\n        )\n        self._context.effects.needs_sync = False\n",
    ),
    "receipt_needs_no_space": (
        "protocol/custody/gateway.py",
        "if bundles and all(map(buffer.add_bundle, bundles)):",
        "if list(map(buffer.add_bundle, bundles)):",
    ),
    "returned_bundle_is_deleted": (
        "protocol/custody/forwarder.py",
        "for key in receipt.keys:",
        "for key in receipt.keys + receipt.returned_keys:",
    ),
    "buffer_has_no_limit": ("protocol/custody/buffer.py", " <= self._limit", " <= NEVER_US"),
    "grant_books_no_space": (
        "protocol/custody/gateway.py",
        "buffer.book_space(header.relay, booking.byte_count, expiry_us)",
        "pass",
    ),
    "status_refuses_merged_work": (
        "protocol/custody/status.py",
        "if closed_base < header.base_version < oldest_base:",
        "if header.base_version < oldest_base:",
    ),
    "status_refuses_fresh_work": (
        "protocol/custody/status.py",
        "header.base_version < oldest_base:",
        "header.base_version <= oldest_base:",
    ),
    "older_status_replaces_newer": (
        "protocol/custody/distributor.py",
        "status.confirmed_us > self.reader",
        "status.confirmed_us != self.reader",
    ),
    "boot_accepts_any_status": (
        "protocol/custody/relay.py",
        "if reply.confirmed_us >= self._oldest_nonce_us:",
        "if self._oldest_nonce_us != NEVER_US:",
    ),
    "status_has_time_of_confirmation": (
        "protocol/aggregation/round_coordinator.py",
        "publish_record(record, started_us, close_us",
        "publish_record(record, self._context.now_us, close_us",
    ),
    "status_needs_no_quorum": (
        "protocol/aggregation/round_coordinator.py",
        "        self.responder.prepare_replies()\n",
        "        self.responder.prepare_replies()\n        if self.status:\n            now_us = self._context.now_us\n            self.status.publish_record(replace(previous, sequence=previous.sequence + 1, round=ledger.export_state()), now_us, now_us, False)\n",
    ),
    "sum_ignores_decided_entries": (
        "protocol/aggregation/ledger.py",
        "all(map(self._is_undecided, entries))",
        "self._is_undecided(entries[0])",
    ),
    "sum_is_merged_without_a_check": (
        "protocol/aggregation/ledger.py",
        "if not self.needs_payload(header):\n            return False\n        weight,",
        "weight,",
    ),
    "sum_may_repeat_a_relay": (
        "protocol/aggregation/ledger.py",
        "len({entry.relay for entry in entries}) == len(entries)",
        "True",
    ),
    "sum_may_have_unequal_weights": (
        "protocol/aggregation/ledger.py",
        "if others or weight <= 0:",
        "if weight <= 0:",
    ),
    "sum_mixes_clip_counts": (
        "protocol/custody/partial_sums.py",
        "(header.base_version, header.clip_count), []",
        "(header.base_version, 0), []",
    ),
    "sum_mixes_base_versions": (
        "protocol/custody/partial_sums.py",
        "(header.base_version, header.clip_count), []",
        "(0, header.clip_count), []",
    ),
    "sum_includes_damaged_payloads": (
        "protocol/custody/partial_sums.py",
        " if _is_intact(environment, *item[:2])]",
        "]",
    ),
    "sent_bundle_stays_summable": (
        "protocol/custody/buffer.py",
        "self.bundles[bundle.get_key()] = replace(bundle, is_summable=False)",
        "pass",
    ),
    "core_ignores_its_hosts": (
        "contacts/plan.py",
        "self.core_schedule.list_hosts(time_us) if self.core_schedule else []",
        "[]",
    ),
    "round_ignores_quorum_gap": (
        "protocol/aggregation/closing.py",
        "return max(min(close_us, end_us - lead_us), start_us)",
        "return close_us",
    ),
    "new_group_need_not_meet_the_old": (
        "contacts/core_schedule.py",
        "pool = np.flatnonzero(_mark_quorum_side(labels[:REVIEW_STEP_COUNT], group).all(axis=0))",
        "pool = np.arange(labels.shape[1])",
    ),
    "replica_deletes_a_missing_version": (
        "protocol/consensus/replica.py",
        "        self._archive_missing_versions(record)\n",
        "",
    ),
    "replica_archives_an_unproven_version": (
        "protocol/consensus/replica.py",
        "and is_archived(previous.archive, info.number)",
        "",
    ),
    "antennas_are_unlimited": ("contacts/stations.py", ") < antenna_count", ") < 10**9"),
}
MUTATIONS |= GROUND_MUTATIONS


def find_new_violation(environment, first_seed, seed_count):
    """Return the mutated campaign's first violation of a promise that the source itself keeps."""
    command = [sys.executable, "-m", "tests.seeded", f"--seeds={seed_count}"]
    command.append(f"--first-seed={first_seed}")
    with subprocess.Popen(
        command, cwd=REPOSITORY, env=environment, stdout=subprocess.PIPE, text=True, process_group=0
    ) as process:
        line = ""
        for line in process.stdout:
            match = re.match(r"seed (\d+) \(\w+\) ([^:]+):", line)
            if match and match[2] not in run_seed(int(match[1]))[1]:
                os.killpg(process.pid, signal.SIGKILL)
                return [line.strip()[:150]]
    if not line.startswith(f"{seed_count} seeds"):
        sys.exit(f"{command} did not run to its end")
    return []


def run_tests(environment, *arguments):
    """Return the tests that fail."""
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", *arguments]
    process = subprocess.run(
        command, cwd=REPOSITORY, env=environment, capture_output=True, text=True, check=False
    )
    if process.returncode not in (0, 1) or not process.stdout:
        sys.exit(f"{command} did not run:\n{process.stdout}{process.stderr}")
    return re.findall(r"^(?:FAILED|ERROR) (.+?)(?: - .*)?$", process.stdout, re.MULTILINE)


def find_new_failure(environment, paths):
    """Return the first test that fails only with the mutation. An expected failure shows nothing."""
    arguments = ["-x", "-m", "not xfail", *paths]
    while failures := run_tests(environment, *arguments):
        if not run_tests(os.environ, failures[0]):
            return failures
        arguments += ["--deselect", failures[0]]
    return []


def run_mutation(name, seed_count):
    """Return the first test that fails, or the campaign's first violation."""
    file, text, replacement = MUTATIONS[name]
    with tempfile.TemporaryDirectory() as directory:
        package = shutil.copytree(REPOSITORY / "src/orbitsplit", Path(directory) / "orbitsplit")
        if text not in (source := (package / file).read_text()):
            sys.exit(f"{name}: {file} no longer contains {text!r}")
        (package / file).write_text(source.replace(text, replacement))
        search_path = os.pathsep.join([directory, os.environ.get("PYTHONPATH", "")])
        environment = os.environ | {"PYTHONPATH": search_path}
        if name in GROUND_MUTATIONS:  # Their seeds are slow, so all directed tests go first.
            return find_new_failure(environment, GROUND_TESTS) or find_new_violation(
                environment, FIRST_GROUND_SEED, seed_count
            )
        first_path, *other_paths = DIRECTED_TESTS
        return (
            find_new_failure(environment, [first_path])
            or find_new_violation(environment, 0, seed_count)
            or find_new_failure(environment, other_paths)
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(MUTATIONS))
    parser.add_argument("--seeds", type=int, default=1000, help="maximum for each mutation")
    arguments = parser.parse_args()
    results = []
    for name in arguments.names:
        results.append(run_mutation(name, arguments.seeds))
        print(name, *(results[-1] or ["NOT CAUGHT"]), sep="\n  ", flush=True)
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
