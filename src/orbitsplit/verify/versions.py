"""P1: each version has one digest and one parent, and no client's adopted number falls."""

from orbitsplit.records import events
from orbitsplit.records.layout import READER_LOG
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.adoptions import describe_other_digest, format_client
from orbitsplit.verify.intervals import has_time_in_range
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_versions(records: RunRecords, check: Check) -> Check:
    """Return the findings that rest on `versions/` alone, which `check` gets too."""
    file_check = Check(check.promise, check.title)
    for message in records.manifest_errors:
        file_check.add_violation(message)
    _check_chain(records, file_check)
    check.add_findings(file_check)
    _check_reader_rows(records, check)
    adoptions = records.adoptions
    unstored_versions = _check_unstored_versions(records, check)
    check.add_findings(adoptions.check)
    adoption_count, client_count = adoptions.row_count, adoptions.count_clients()
    check.notes.append(
        f"versions 0 to {records.latest_version}, "
        f"{adoption_count:,} adoptions by {client_count:,} clients"
    )
    if unstored_versions:
        check.notes.append(f"adopted but absent from versions/: {unstored_versions}")
    check.measures.update(latest_version=records.latest_version, adoption_count=adoption_count)
    return file_check


def _check_chain(records: RunRecords, check: Check) -> None:
    manifests = records.manifests
    if records.is_finished and not manifests:
        check.add_violation("versions/ holds no manifest")
    for number, manifest in manifests.items():
        digest = manifest.version_file_digest
        if digest is None:
            check.add_violation(f"version {number} has a manifest but no safetensors file")
        elif digest != manifest.digest:
            check.add_violation(
                f"the file of version {number} has SHA-256 {digest}, "
                f"but its manifest says {manifest.digest}"
            )
        if number == 0:
            continue
        parent = manifests.get(number - 1)
        if parent is None:
            check.add_violation(f"version {number} has no parent: {number - 1} has no manifest")
        elif manifest.parent_digest != parent.digest:
            check.add_violation(
                f"version {number} has parent_digest {manifest.parent_digest}, "
                f"but version {number - 1} has digest {parent.digest}"
            )
        elif manifest.time_s < parent.time_s:
            check.add_violation(
                f"version {number} closed at {manifest.time_s} s, "
                f"before its parent at {parent.time_s} s"
            )


def _check_reader_rows(records: RunRecords, check: Check) -> None:
    """Require the reader's row of each saved version, which is the time of its commit.

    The reader saves a version before it logs that, so the last one before a kill can lack the row.
    """
    logged_versions = {row.version for row in records.get_rows(events.ReaderAdopted)}
    for number in sorted(records.manifests.keys() - logged_versions):
        close_us = to_microseconds(records.manifests[number].time_s)
        # The next round can close before this version is published, but no later one.
        later = records.manifests.get(number + 2)
        end_us = to_microseconds(later.time_s) if later else NEVER_US
        if (number == records.latest_version and not records.is_finished) or has_time_in_range(
            records.faults.cold_starts_us, close_us, end_us
        ):
            continue
        check.add_finding(
            f"version {number} is in versions/, but {READER_LOG} has no row of it",
            records.interruptions.has_gap(close_us, end_us, READER_LOG),
        )


def _check_unstored_versions(records: RunRecords, check: Check) -> list[int]:
    """Return the adopted versions that have no manifest. A live job may not have saved the last."""
    digests: dict[int, bytes] = {}
    for row in records.adoptions.unstored_rows:
        if row.version not in digests:
            digests[row.version] = row.digest
            if records.is_finished or row.version < records.latest_version:
                check.add_violation(
                    f"{format_client(row)} adopted version {row.version}, which has no manifest"
                )
        elif row.digest != digests[row.version]:
            check.add_violation(describe_other_digest(row, digests[row.version].hex()))
    return sorted(digests)
