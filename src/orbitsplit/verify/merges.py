"""P2: acknowledged contributions are merged exactly once, and versions follow from them.

The merge is linear. So the weighted checksums that the relays recorded must equal the checksums
of the version's stored sum, and the strategy must turn parent and sum into the version's bytes.
"""

import numpy as np

from orbitsplit.records.events import ReaderAdopted
from orbitsplit.records.layout import CLUSTER_AGENTS_FILE, NODE_DIRECTORY
from orbitsplit.verify.audit import audit_versions, check_checksums
from orbitsplit.verify.contributions import sum_checksums
from orbitsplit.verify.disk_contents import read_open_round
from orbitsplit.verify.manifests import ManifestHeader
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.short_versions import check_short_versions
from orbitsplit.verify.verdict import Check


def check_merges(records: RunRecords, check: Check, runs_code: bool) -> Check:
    """Return the findings that rest on `versions/` and `audit/` alone, which `check` gets too."""
    for number, manifest in records.manifests.items():
        if number > 0:
            _check_entry_count(records, check, manifest)
    check.add_findings(records.work.checks["P2"])
    check_short_versions(records, check)
    totals, audit = (
        records.work.merges,
        audit_versions(records, runs_code, records.find_earlier_guess),
    )
    audited_count = audit.migrated_count + sum(
        check_checksums(check, version, totals.checksums.get(version, sum_checksums([])), checksums)
        for version, checksums in audit.checksums.items()
    )
    check.add_findings(audit.check)
    counts = totals.counts
    check.notes.append(
        f"{counts['acknowledged']:,} acknowledged, {counts['merged']:,} merged, "
        f"checksums of {audited_count} versions audited, {audit.recomputed_count} recomputed"
    )
    if counts["open"] and not _check_lost_round(records, check, counts["open"]):
        check.notes.append(f"{counts['open']:,} acknowledged for a version that is not stored yet")
    check.applies = bool(counts["acknowledged"] or counts["merged"])
    check.measures.update(
        acknowledged_count=counts["acknowledged"],
        merged_count=counts["merged"],
        recomputed_version_count=audit.recomputed_count,
        uncommitted_count=counts["open"],
    )
    return audit.check


def _check_lost_round(records: RunRecords, check: Check, open_count: int) -> bool:
    """Report, and return True, if a failed job's disks lack some of the `open_count` acknowledged."""
    directory = records.run.find_record_path(NODE_DIRECTORY)
    has_local_disks = directory.exists() and not (records.run.path / CLUSTER_AGENTS_FILE).exists()
    if records.state != "failed" or not has_local_disks:
        return False
    names = map(records.node_table.format_name, records.node_table.core_nodes)
    number, stored_count = max(read_open_round(directory / name) for name in names)
    seen_numbers = [
        *records.first_relay_rows,
        *(row.version for row in records.get_rows(ReaderAdopted)),
    ]
    if max([number, *seen_numbers]) > records.latest_version:  # That version may hold them.
        return False
    lost_count = open_count - (stored_count if number == records.latest_version else 0)
    if lost_count > 0:
        check.add_violation(
            f"{lost_count:,} contributions were acknowledged after version "
            f"{records.latest_version}, but are in no manifest and in no disk's record"
        )
    return lost_count > 0


def _check_entry_count(records: RunRecords, check: Check, manifest: ManifestHeader) -> None:
    version, settings, count = manifest.version, records.scenario.round, len(manifest.relays)
    if not count:
        check.add_violation(f"version {version} holds no contribution")
    if settings.commit_rule == "buffer" and count > settings.buffer_size:
        check.add_violation(
            f"version {version} holds {count} contributions, "
            f"but round.buffer_size = {settings.buffer_size}"
        )
    if settings.commit_rule == "all" and len(np.unique(manifest.relays)) < count:
        check.add_violation(
            f'version {version} holds two contributions of one relay, but round.commit_rule = "all"'
        )
