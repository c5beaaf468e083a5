"""P3 through time, from the satellites' disk changes and the faults in `history --fleet`."""

from collections import defaultdict

REQUIRED_COPY_COUNT = 3


def list_losses(run):
    """Return the time and satellite of each crash. A cold start stops every satellite."""
    losses = [
        (row["time_s"], node)
        for row in run.fleet_events["fault_fired"]
        if row["kind"] == "crash"
        for node in row["nodes"]
        if node in run.satellites
    ]
    cold_starts = run.fleet_events["cold_started"]
    return sorted(
        losses + [(row["time_s"], node) for row in cold_starts for node in run.satellites]
    )


def compute_repair_s(run, copy_count):
    """Return 3W, or twice the time that the slowest crosslink needs for the copies if longer."""
    kbit_s = min(span[2] for spans in run.crosslinks.values() for span in spans)
    carry_s = copy_count * run.info["version_byte_count"] / (125 * kbit_s)
    return max(3 * run.window_s, 2 * carry_s)


def check_copies_through_time(run):
    """P3: at every moment, a version's copies and the satellites under repair number three."""
    numbers = defaultdict(list)  # versions can have equal bytes
    for manifest in run.manifests:
        numbers[manifest["digest"]].append(manifest["version"])
    commit_times_s = run.get_commit_times()
    # A satellite that boots lists its disk after a loss at the same time, and before it writes.
    changes = defaultdict(list)
    for time_s, satellite in list_losses(run):
        changes[time_s].append({"event": "lost", "satellite": satellite})
    for row in run.fleet_events["disk_listed"] + run.fleet_events["disk_changed"]:
        changes[row["time_s"]].append(row)
    pending_s = {*changes, *commit_times_s.values()}
    holders, repair_ends_s, reported = defaultdict(set), {}, set()
    while pending_s and (time_s := min(pending_s)) <= run.summary["simulated_time_s"]:
        pending_s.remove(time_s)
        lost_copy_count = 0
        for row in changes[time_s]:
            satellite = row["satellite"]
            if row["event"] != "disk_changed":
                lost_copy_count += sum(satellite in holders[digest] for digest in numbers)
                for satellites in holders.values():
                    satellites.discard(satellite)
            for digest in row.get("deleted_digests", ()):
                holders[digest].discard(satellite)
            for digest in row.get("digests") or row.get("stored_digests", ()):
                holders[digest].add(satellite)
        for row in changes[time_s]:
            if row["event"] == "lost":
                repair_ends_s[row["satellite"]] = time_s + compute_repair_s(run, lost_copy_count)
                pending_s.add(repair_ends_s[row["satellite"]])
        repairing = {satellite for satellite, end_s in repair_ends_s.items() if time_s < end_s}
        run.counts["judged moments"] += 1
        for digest in numbers.keys() - reported:
            # The launcher installs version 0, which is on the disks from the first slot on.
            is_committed = (
                time_s > 0 and commit_times_s.get(numbers[digest][0], time_s + 1) <= time_s
            )
            if is_committed and len(holders[digest] | repairing) < REQUIRED_COPY_COUNT:
                reported.add(digest)
                yield (
                    f"at {time_s} s, version {numbers[digest][0]} is only on "
                    f"{sorted(holders[digest])}, with {len(repairing)} satellites under repair"
                )
