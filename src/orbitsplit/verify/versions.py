"""P1: each version has one digest and one parent, and no client's adopted number falls."""

from collections.abc import Iterable

from orbitsplit.records import events
from orbitsplit.records.layout import READER_LOG
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.intervals import has_time_in_range
from orbitsplit.verify.measures import Adoption
from orbitsplit.verify.run_records import RunRecords, format_time
from orbitsplit.verify.verdict import Check


def check_versions(records: RunRecords, check: Check) -> None:
    for message in records.manifest_errors:
        check.add_violation(message)
    _check_chain(records, check)
    _check_reader_rows(records, check)
    digests = {number: manifest.digest for number, manifest in records.manifests.items()}
    relay_rows = records.get_rows(events.RelayAdopted)
    sensor_rows = records.get_table(events.SensorAdopted)
    reader_rows = records.get_rows(events.ReaderAdopted)
    client_count = sum(
        _check_adoptions(records, check, digests, adoptions)
        for adoptions in (
            (("reader", row) for row in reader_rows),
            ((f"relay-{row.relay}", row) for row in relay_rows),
            ((f"sensor-{row.sensor}", row) for row in sensor_rows),
        )
    )
    adoption_count = len(relay_rows) + len(sensor_rows) + len(reader_rows)
    check.notes.append(
        f"versions 0 to {records.latest_version}, "
        f"{adoption_count:,} adoptions by {client_count:,} clients"
    )
    if unstored_versions := sorted(digests.keys() - records.manifests.keys()):
        check.notes.append(f"adopted but absent from versions/: {unstored_versions}")
    check.measures.update(latest_version=records.latest_version, adoption_count=adoption_count)


def _check_chain(records: RunRecords, check: Check) -> None:
    manifests = records.manifests
    if records.is_finished and not manifests:
        check.add_violation("versions/ holds no manifest")
    for number, manifest in manifests.items():
        digest = records.compute_version_digest(number)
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
            records.interruptions.has_gap(close_us, end_us),
        )


def _check_adoptions(
    records: RunRecords,
    check: Check,
    digests: dict[int, str],
    adoptions: Iterable[tuple[str, Adoption]],
) -> int:
    """Return the number of clients. Adds versions without a manifest to `digests`."""
    manifests = records.manifests
    close_times_us = {number: to_microseconds(item.time_s) for number, item in manifests.items()}
    last_rows: dict[str, Adoption] = {}
    for client, row in adoptions:
        digest = row.digest.hex()
        if row.version not in digests:
            digests[row.version] = digest
            if records.is_finished or row.version < records.latest_version:
                check.add_violation(
                    f"{client} adopted version {row.version}, which has no manifest"
                )
        elif digest != digests[row.version]:
            check.add_violation(
                f"{client} adopted version {row.version} with digest {digest}, "
                f"but its digest is {digests[row.version]}"
            )
        elif row.time_us < close_times_us.get(row.version, 0):
            check.add_violation(
                f"{client} adopted version {row.version} at {format_time(row.time_us)}, "
                f"before its round closed at {manifests[row.version].time_s} s"
            )
        last = last_rows.get(client, row)
        # The number must not fall in the order written, nor in the order of time.
        if row.version < last.version or (
            row.version > last.version and row.time_us < last.time_us
        ):
            lower, higher = sorted((row, last), key=lambda item: item.version)
            check.add_violation(
                f"{client} adopted version {lower.version} at {format_time(lower.time_us)}, "
                f"after version {higher.version} at {format_time(higher.time_us)}"
            )
        last_rows[client] = row
    return len(last_rows)
