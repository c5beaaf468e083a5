"""P3: every version has intact copies on three satellites' disks, so any two can be lost."""

import contextlib
from collections.abc import Collection, Mapping
from pathlib import Path

from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.fork_time import read_fork_time_us
from orbitsplit.records.layout import (
    CLUSTER_AGENTS_FILE,
    FROZEN_PART_FILE,
    NODE_DIRECTORY,
    UNPACKED_COPY_FILE,
)
from orbitsplit.records.partial_versions import complete_version, is_partial_version
from orbitsplit.verify.disk_contents import read_disk_content
from orbitsplit.verify.faults import list_third_losses
from orbitsplit.verify.manifests import VersionEntry, compute_hex_digest
from orbitsplit.verify.repairs import REQUIRED_COPY_COUNT, check_repairs
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_copies(records: RunRecords, check: Check) -> None:
    if _is_replaying_source(records):
        check.omissions.append(
            "the copies, because the fork has no disks until its replay reaches its source's version"
        )
        return
    if _is_unpacked_checkpoint(records):
        check.omissions.append("the copies, because the disks are inside a checkpoint")
        return
    end_us, repair_us = records.end_us, 3 * records.pass_window_us
    crashes = [
        (satellite, fault)
        for fault in records.faults.faults
        if fault.kind == "crash"
        for satellite in records.faults.list_satellite_victims(fault)
    ]
    # After an unplanned crash a satellite restarts at once, so its disk shows what it has lost.
    crashed = {
        satellite
        for satellite, fault in crashes
        if fault.fault_index >= 0 and fault.end_us > end_us
    }
    entries = records.disk_entries
    holders: dict[int, set[int]] = {number: set() for number in records.manifests}
    damaged_satellites = _find_holders(records, crashed, entries, holders)
    if records.state == "unfinished":  # A disk that changed while it was copied is read again.
        scarce_entries = {
            number: entry
            for number, entry in entries.items()
            if len(holders[number]) < REQUIRED_COPY_COUNT
        }
        if scarce_entries:
            damaged_satellites = _find_holders(records, crashed, scarce_entries, holders)

    is_repair_open = not records.is_finished and any(
        fault.time_us > end_us - repair_us for _, fault in crashes
    )
    has_remote_disks = not records.is_finished and (records.run.path / CLUSTER_AGENTS_FILE).exists()
    if has_remote_disks:
        check.omissions.append("the copies, because the disks are on the cluster's machines")
    repairing_versions, violated_versions = [], set()
    for number, satellites in holders.items():
        copies = sorted(satellites)
        if len(copies) >= REQUIRED_COPY_COUNT or has_remote_disks:
            continue
        if copies and is_repair_open:
            repairing_versions.append(number)
        else:
            violated_versions.add(number)
            check.add_violation(
                f"version {number} is intact on {len(copies)} live satellites' disks "
                f"{[records.node_table.format_name(node) for node in copies]}, "
                f"expected at least {REQUIRED_COPY_COUNT}"
            )
    min_copy_count = min(map(len, holders.values()), default=0)
    if not has_remote_disks:
        check.notes.append(
            f"{len(records.manifests)} versions, each on at least {min_copy_count} disks"
        )
    if crashed:
        check.notes.append(f"{len(crashed)} crashed satellites count as lost")
    if damaged_satellites:
        check.notes.append(f"{len(damaged_satellites)} disks are damaged")
    check.notes += [
        f"{records.node_table.format_name(satellite)} cannot be read: {error}"
        for satellite, error in damaged_satellites.items()
        if error
    ]
    if repairing_versions:
        check.notes.append(f"repair after a recent crash is open for versions {repairing_versions}")
    if records.is_finished:
        _check_frozen_part(records, crashed, check)
    check_repairs(records, check, violated_versions)
    if not check.passed and list_third_losses(records.faults.list_losses(), repair_us):
        check.notes.append("three satellites were lost within 3W, which is beyond the promise")
    check.measures["min_copy_count"] = min_copy_count


def _is_replaying_source(records: RunRecords) -> bool:
    """Return whether the job is a fork whose versions are all copies of its source's files."""
    return not records.is_finished and read_fork_time_us(records.run.path) is not None


def _is_unpacked_checkpoint(records: RunRecords) -> bool:
    """Return whether the records are those of a checkpoint's copy, from which no job has continued."""
    has_disks = records.run.find_record_path(NODE_DIRECTORY).exists()
    is_marked = (records.run.path / UNPACKED_COPY_FILE).exists()
    return is_marked and records.state == "unfinished" and not has_disks


def _find_holders(
    records: RunRecords,
    crashed: Collection[int],
    entries: Mapping[int, VersionEntry],
    holders: dict[int, set[int]],
) -> dict[int, str]:
    """Add the live satellites that hold each version to `holders`.

    Return those with damaged disks, each with its read error, if it has one.
    """
    nodes = records.node_table.core_nodes
    directories = dict(zip(nodes, _list_directories(records), strict=True))
    contents = list(
        records.map_items(
            lambda node: read_disk_content(directories[node], {} if node in crashed else entries),
            nodes,
        )
    )
    for satellite, content in zip(nodes, contents, strict=True):
        for number in content.numbers:
            holders[number].add(satellite)
    return {
        satellite: content.error
        for satellite, content in zip(nodes, contents, strict=True)
        if content.is_damaged and satellite not in crashed
    }


def _check_frozen_part(records: RunRecords, crashed: Collection[int], check: Check) -> None:
    """A partial version needs the frozen parameters too, which are stored beside the disks."""
    if (manifest := records.manifests.get(0)) is None:
        return
    directories, file = _list_directories(records), b""
    for directory in directories:
        with open_disk(directory) as disk:
            if file := disk.read(f"blob/{manifest.digest}") or b"":
                break
    if not is_partial_version(file):
        return
    paths = [
        directory / FROZEN_PART_FILE
        for satellite, directory in zip(records.node_table.core_nodes, directories, strict=True)
        if satellite not in crashed
    ]
    copy_count = 0
    for path in paths:
        with contextlib.suppress(OSError):
            whole_file = complete_version(file, path.read_bytes())
            copy_count += compute_hex_digest(whole_file) == manifest.digest
    if copy_count < REQUIRED_COPY_COUNT:
        check.add_violation(
            f"{FROZEN_PART_FILE} is intact on {copy_count} live satellites' disks, "
            f"expected at least {REQUIRED_COPY_COUNT}"
        )


def _list_directories(records: RunRecords) -> list[Path]:
    directory = records.run.find_record_path(NODE_DIRECTORY)
    return [
        directory / records.node_table.format_name(node) for node in records.node_table.core_nodes
    ]
