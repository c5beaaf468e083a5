"""One generator per promise. Each yields violation messages and updates `run.counts`."""

import hashlib
from collections import Counter, defaultdict
from itertools import islice, pairwise

import numpy as np
from durability import check_copies_through_time
from format_history import get_formula_format, get_merge_facts, get_start_s, list_periods
from inclusion import check_inclusion_waits
from merge_formulas import (
    FLAG_PREFIX,
    compute_buffer,
    correct_statistics,
    encode_entry,
    list_payload_formats,
)
from robust_merges import aggregate_buffers, aggregate_payloads
from safetensors.numpy import load_file
from sensors import check_depletions
from server_steps import ServerOptimizer
from timeliness import check_commit_gaps, check_delivery, check_open_rounds, check_voter_changes
from user_code import EXTRAS_PREFIX, compute_broadcast

MIN_LEARNING_VERSION_COUNT = 6
CONTRIBUTION_OUTCOMES = [
    f"contribution_{name}" for name in ("acknowledged", "refused", "lost", "superseded")
]


def compute_digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else None


def has_failed(run):
    """A job that failed has not drained, so its last work may have no outcome."""
    return run.summary["status"] == "failed"


def check_version_order(run):
    """P1: one digest per number, one parent chain, and no client's version decreases."""
    for number, manifest in enumerate(run.manifests):
        digest = compute_digest(run.directory / f"versions/{number:06d}.safetensors")
        if (manifest["version"], manifest["digest"]) != (number, digest):
            yield f"version {number}: the manifest does not match the file"
        if number and manifest["parent_digest"] != run.manifests[number - 1]["digest"]:
            yield f"version {number}: parent_digest is not the previous version's digest"
        if number and not manifest["contributions"]:
            yield f"version {number} has no contribution"
    digests, latest = {item["version"]: item["digest"] for item in run.manifests}, {}
    for row in run.events["version_adopted"]:
        if digests.get(row["version"]) != row["digest"] or row["version"] < latest.get(
            row["client"], 0
        ):
            yield f"unknown digest or decreasing version: {row}"
        latest[row["client"]] = row["version"]
        run.counts["adoptions"] += 1


def check_exactly_once(run):
    """P2: an acknowledged contribution is in exactly one version; every entry was sent."""
    sent = {(row["id"], row["payload_digest"]): row for row in run.events["contribution_sent"]}
    versions = defaultdict(list)
    for version, entry in run.entries:
        versions[entry["id"]].append(version)
        row = sent.get((entry["id"], entry["payload_digest"]))
        if not row or (row["client"], row["base_version"]) != (
            entry["relay"],
            entry["base_version"],
        ):
            yield f"version {version}: {entry['id']} was not sent"
        elif run.get_strategy(version)["weighting"] == "equal" or "clip_norm" in run.scenario.get(
            "privacy", ()
        ):
            if entry["weight"] != 1:
                yield f"{entry['id']}: weight {entry['weight']} is not 1"
        elif not 0 < entry["weight"] == row["clip_count"]:
            yield f"{entry['id']}: weight {entry['weight']} is not clip_count {row['clip_count']}"
    counts = Counter(entry["id"] for _, entry in run.entries)
    yield from (f"{key} is merged {count} times" for key, count in counts.items() if count > 1)
    # Separate trainings can give equal bytes, but each merged id needs a training of its own.
    trained = {(row["client"], row["base_version"]) for row in run.events["training_finished"]}
    for version, entry in run.entries:
        if (entry["relay"], entry["base_version"]) not in trained:
            yield f"version {version}: {entry['id']} has no training of its own"
    for row in run.events["contribution_acknowledged"]:
        run.counts["acknowledgements"] += 1
        if versions[row["id"]] != [row["version"]]:
            yield f"{row['id']}: acknowledged for {row['version']}, merged in {versions[row['id']]}"


def check_merge_arithmetic(run):
    """P2, P4, docs: every version equals, bit for bit, the server step on its complete payloads."""
    optimizer = ServerOptimizer(len(run.relays))
    versions = {0: load_file(run.directory / "versions/000000.safetensors")}
    for manifest in run.manifests[1:]:
        number, entries, sums = manifest["version"], manifest["contributions"], {}
        facts, strategy = get_merge_facts(run, number), run.get_strategy(number)
        is_robust = strategy.get("aggregation", "mean") != "mean"
        formats = list_payload_formats(run, versions[0], number)
        payload_format, payloads = formats[0], []
        for entry in entries:
            payload = load_file(run.directory / f"payloads/{entry['id']}.safetensors")
            words = payload_format.compute_words(payload)
            payloads += [words] if is_robust else []
            if (
                hashlib.sha256(encode_entry(formats, entry, payload)).hexdigest()
                != entry["payload_digest"]
            ):
                yield f"{entry['id']}: the saved payload does not match payload_digest"
            sums = {key: sums.get(key, 0) + entry["weight"] * value for key, value in words.items()}
        total_weight = sum(entry["weight"] for entry in entries)
        staleness = sum(entry["weight"] * (number - 1 - entry["base_version"]) for entry in entries)
        changes = payload_format.compute_changes(sums, total_weight)
        if is_robust:
            changes = aggregate_payloads(payload_format, payloads, strategy, facts)
        buffer_names = facts["buffer_names"]
        weights = [entry["weight"] for entry in entries]
        buffers = {
            name: (changes.pop(name), changes.pop(FLAG_PREFIX + name, None), weights)
            for name in buffer_names
        }
        if is_robust and get_formula_format(run, number) >= 6:
            buffers = aggregate_buffers(
                payload_format, payloads, strategy, facts, versions, entries
            )
        extras = {
            name: changes.pop(name) for name in list(changes) if name.startswith(EXTRAS_PREFIX)
        }
        parent = versions[max(versions)]
        optimizer.apply_settings(
            run.get_strategy(number)
            | {
                "revision": facts["merge_revision"],
                "parameter_roles": facts.get("parameter_roles", {}),
            }
        )
        finite_parent = {name: np.nan_to_num(parent[name], True, 0, 0, 0) for name in changes}
        steps = optimizer.compute_steps(
            finite_parent, changes, len(entries), staleness / total_weight
        )
        expected = parent | compute_broadcast(
            run.get_settings(number)["training"],
            parent,
            extras,
            version=number,
            contribution_count=len(entries),
            total_weight=total_weight,
            relay_count=len(run.relays),
            mean_staleness=staleness / total_weight,
        )
        for name, step in steps.items():
            expected[name] = (parent[name].astype(np.float64) + step).astype(np.float32)
        for name, terms in buffers.items():
            expected[name] = compute_buffer(name, versions, entries, optimizer, *terms)
        buffer_weights = {name: terms[2] for name, terms in buffers.items()}
        first_version = min((first for n, first, _ in list_periods(run) if n >= 5), default=1)
        first_version = max(first_version - 1, 0)
        for layer in optimizer.normalized_layers if optimizer.name != "fedavg" else ():
            if set(layer.values()) <= {*changes, *buffers, None}:
                expected |= correct_statistics(
                    layer, versions, entries, expected, optimizer, first_version, buffer_weights
                )
        versions[number] = load_file(run.directory / f"versions/{number:06d}.safetensors")
        for name in sorted(expected.keys() - versions[number].keys()):
            yield f"version {number}: {name} is missing"
        for name, actual in sorted(versions[number].items()):
            is_kept_nan = np.isnan(versions[0][name]) & np.isnan(expected[name])
            is_equal = actual.shape == expected[name].shape and np.all(
                np.where(is_kept_nan, np.isnan(actual), expected[name] == actual)
            )
            if not is_equal:
                error = np.abs(np.subtract(expected[name], actual, dtype=np.float64)).max()
                yield f"version {number}: {name} differs by up to {error:.3g}"
        run.counts["recomputed versions"] += 1


def check_durability(run):
    """P3: `recover` finds each version on 3 separate disks, and without the likeliest pairs."""
    satellites = sorted(
        name for name in run.satellites if (run.directory / "nodes" / name).exists()
    )
    recovered = dict(
        zip(satellites, run.recover_versions([[name] for name in satellites]), strict=True)
    )
    numbers = set(range(len(run.manifests)))
    holders = {
        number: [name for name in satellites if number in recovered[name]] for number in numbers
    }
    run.counts["minimum copies"] = min(map(len, holders.values()))
    yield from (
        f"version {number} is only on {names}"
        for number, names in holders.items()
        if len(names) < 3
    )
    pairs = sorted({tuple(names[:2]) for names in holders.values()})
    remaining = [[name for name in satellites if name not in pair] for pair in pairs]
    for pair, found in zip(pairs, run.recover_versions(remaining), strict=True):
        run.counts["removed pairs"] += 1
        if numbers - found:
            yield f"without {pair}, versions {sorted(numbers - found)} are not recovered"


def has_crashed(run, node, start_s, end_s):
    """Return whether `node` was down in the interval. A fault without victims is a resume."""
    return any(
        (node in fault["victims"] if fault.get("victims") else True)
        and fault["kind"] in ("crash", "resume")
        and fault["time_s"] <= end_s
        and (fault.get("end_s") or fault["time_s"]) >= start_s
        for fault in run.summary["faults"] + run.summary["unplanned_faults"]
    )


def find_conflicting_outcomes(run, key, rows, is_merged):
    """Allow a further outcome only after a crash of the relay, and never a different decision."""
    rows = sorted(rows, key=lambda row: row["time_s"])
    decisions = {
        (row.get("version"), row.get("reason"))
        for row in rows
        if row["event"] != "contribution_lost"
    }
    run.counts["outcomes repeated after a crash"] += len(rows) > 1
    if (
        not rows
        or len(decisions) > 1
        or (is_merged and any(row["event"] == "contribution_superseded" for row in rows))
        or not all(
            has_crashed(run, first["client"], first["time_s"], second["time_s"])
            for first, second in pairwise(rows)
        )
    ):
        yield f"{key} has {len(rows)} outcomes: {[row['event'] for row in rows]}"


def check_contribution_outcomes(run):
    """P5: one outcome per contribution; reasons are true; nothing is refused and merged."""
    merged = {(entry["id"], entry["payload_digest"]) for _, entry in run.entries}
    sent = {(row["id"], row["payload_digest"]): row for row in run.events["contribution_sent"]}
    limit, times = run.scenario["round"]["max_staleness_versions"], run.get_commit_times()
    outcomes = defaultdict(list)
    for row in (row for event in CONTRIBUTION_OUTCOMES for row in run.events[event]):
        key = (row["id"], row["payload_digest"])
        outcomes[key].append(row)
        run.counts[f"{row['event']} {row.get('reason', '')}".strip()] += 1
        if row["event"] == "contribution_acknowledged":
            if key not in merged:
                yield f"acknowledged payload is not merged: {row}"
        elif not row.get("reason") or (row["event"] == "contribution_refused" and key in merged):
            yield f"no reason, or both refused and merged: {row}"
        elif row["event"] == "contribution_lost":
            if not has_crashed(run, row["client"], 0, row["time_s"]):
                yield f"lost without a crash: {row}"
        elif row["reason"] == "duplicate":
            if not any(other[0] == key[0] and other != key for other in sent):
                yield f"reason is false: {row}"
        elif row["reason"] == "stale" and key in sent:
            # The round that refuses can follow a version that no client has received yet.
            newest = 1 + max(number for number, time_s in times.items() if time_s <= row["time_s"])
            if min(newest, len(run.manifests) - 1) - sent[key]["base_version"] <= limit:
                yield f"reason is false: {row}"
    for key in sent:
        if outcomes[key] or not has_failed(run):
            yield from find_conflicting_outcomes(run, key, outcomes[key], key in merged)
    for version, entry in run.entries:
        if not 0 <= version - 1 - entry["base_version"] <= limit:
            yield f"{entry['id']} in version {version} is outside max_staleness_versions={limit}"


def check_complete_uploads(run):
    """P4: the relay sent every byte of a payload before it was merged."""
    parts = defaultdict(list)
    for row in run.events["upload_sent"]:
        parts[row["id"], row["payload_digest"]].append(row)
    tensors = load_file(run.directory / "versions/000000.safetensors")
    formats = [list_payload_formats(run, tensors, item["version"]) for item in run.manifests]
    for version, entry in run.entries:
        payload = load_file(run.directory / f"payloads/{entry['id']}.safetensors")
        byte_count = len(encode_entry(formats[version], entry, payload))
        rows, end = parts[entry["id"], entry["payload_digest"]], 0
        for row in sorted(rows, key=lambda row: row["offset"]):
            if row["offset"] <= end and row["time_s"] <= run.manifests[version]["time_s"]:
                end = max(end, row["offset"] + row["byte_count"])
        run.counts["uploads in several parts"] += len(rows) > 1
        if end != byte_count:
            yield f"{entry['id']}: {end} of {byte_count} bytes were sent before version {version}"


def check_gradient_origins(run):
    """F3: the tagged relay sent each applied gradient, for that attachment, version and step."""
    times = {}
    for row in run.events["gradients_sent"]:
        for pair in zip(row["sensors"], row["attachments"], strict=True):
            times.setdefault(
                (*pair, row["client"], row["base_version"], row["step"]), row["time_s"]
            )
    for row in run.events["step_applied"]:
        tag = (row["client"], row["attachment"], row["relay"], row["base_version"], row["step"])
        run.counts["matched gradients"] += 1
        if times.get(tag, np.inf) > row["time_s"]:
            yield f"no relay had sent this gradient: {row}"


def check_exclusive_species(run):
    """F2: in the last three versions, each region's exclusive species is recalled above chance."""
    rows = run.metrics[-3:]
    class_count = sum(name.startswith("recall_") for name in rows[0])
    relays = iter(run.relays)
    for region in run.scenario["fleet"]["regions"]:
        names = set(islice(relays, region["relay_count"]))
        versions = {version for version, entry in run.entries if entry["relay"] in names}
        if len(versions) < MIN_LEARNING_VERSION_COUNT:
            run.counts["species not judged"] += len(region["exclusive_species"])
            continue
        for species in region["exclusive_species"]:
            recall = np.mean([float(row[f"recall_{species}"]) for row in rows])
            run.counts[f"recall of species {species}"] = round(recall, 2)
            if recall <= 1 / class_count:
                yield f"species {species} of {region['name']} has recall {recall:.3f}"


def check_sensor_steps(run):
    """P5, F3: one outcome per step; a gradient is applied once, at the current attachment."""
    pending, applied, attachments, versions = set(), set(), {}, {}
    moved = {row["client"] for row in run.events["sensor_moved"]}
    for row in run.history:
        client, event = row["client"], row["event"]
        if event == "sensor_moved":
            attachments[client] = (row["relay"], row["attachment"])
        elif event == "version_adopted":
            versions[client] = row["version"]
        elif event.startswith("step_"):
            tag = (client, row["relay"], row["attachment"], row["base_version"], row["step"])
            run.counts[event] += 1
            if event == "step_sent" and tag[2] > attachments.get(client, (None, 0))[1]:
                # A restarted sensor can attach again without a sensor_moved event.
                attachments[client] = tag[1:3]
                run.counts["attachments without sensor_moved"] += 1
            if (tag in pending) == (event == "step_sent"):
                yield f"step is already pending, or outcome has no pending step: {row}"
            (pending.add if event == "step_sent" else pending.discard)(tag)
            if event == "step_applied":
                if tag in applied:
                    yield f"tag is applied twice: {row}"
                if attachments.get(client, tag[1:3]) != tag[1:3] or versions.get(client) != tag[3]:
                    yield f"gradient for an old attachment or version: {row}"
                applied.add(tag)
                run.counts["applied by mobile sensors"] += client in moved
            elif event != "step_sent" and not row.get("reason"):
                yield f"no reason: {row}"
    if not has_failed(run):
        yield from (f"step {tag} has no outcome" for tag in sorted(pending))
    if moved and not run.counts["applied by mobile sensors"]:
        yield "no mobile sensor applied a gradient"


def check_open_links(run):
    """F1: handoffs use crosslinks, and every transmission lies within an open contact."""
    settings = run.scenario["links"]
    has_faults = settings["contact_failure_fraction"] or settings["contact_early_end_fraction"]
    earlier_end_s = get_start_s(run, 5) if has_faults else 0
    for row in run.links:
        run.counts["handoff transmissions"] += row["kind"] == "handoff"
        spans = run.contacts.get((row["source"], row["destination"]), [])
        if not any(
            start_s <= row["start_s"] and row["end_s"] <= end_s + 1e-5
            for start_s, end_s, _ in spans
        ) and not (row["start_s"] < earlier_end_s and was_queued_at_hour(run, row, spans)):
            yield f"no open contact: {row}"
    if run.summary["handoff_count"] and not run.counts["handoff transmissions"]:
        yield "handoff_count is positive, but no transmission has kind handoff"


def was_queued_at_hour(run, row, spans):
    """Before format 5, a crosslink that failed at a full hour still sent the messages in its queue."""
    hour_s = min(row["end_s"], row["start_s"] + 3600) // 3600 * 3600
    is_crosslink = all(row[key].startswith("satellite") for key in ("source", "destination"))
    idle_s = (row["start_s"] - hour_s) - sum(
        max(min(other["end_s"], row["start_s"]) - max(other["start_s"], hour_s), 0)
        for other in run.links
        if (other["source"], other["destination"]) == (row["source"], row["destination"])
    )
    was_open = any(start_s < hour_s <= end_s for start_s, end_s, _ in spans)
    return is_crosslink and was_open and idle_s <= run.scenario["links"]["slot_ms"] / 1000


def check_rates(run):
    """F2: no interval exceeds a link's or a satellite's rate; every relay is included."""
    groups = defaultdict(list)
    for row in run.links:
        link, item = (
            (row["source"], row["destination"]),
            (row["end_s"], row["start_s"], row["byte_count"]),
        )
        if link in run.contacts:
            groups[link, max(span[2] for span in run.rate_steps[link])].append(item)
        for relay, satellite, direction in ((*link, "uplink"), (*link[::-1], "downlink")):
            if relay.startswith("relay"):
                groups[
                    (satellite, direction), run.scenario["links"][f"satellite_{direction}_kbit_s"]
                ].append(item)
    for (name, kbit_s), items in groups.items():
        ends, starts, sizes = np.array(sorted(items)).T
        # A row's rate holds until the next row. Another check finds a transmission in a gap.
        steps = run.rate_steps.get(name, [(0, 0, kbit_s)])
        edges_s = [0, *(step[0] for step in steps[1:]), max(ends[-1], steps[-1][0]) + 1]
        totals_kbit = np.cumsum([0, *(np.diff(edges_s) * [step[2] for step in steps])])
        for start_s in np.unique(starts):
            inside = starts >= start_s
            # The tolerance of 0.1 ms covers the rounding of times to microseconds.
            kbit = np.diff(np.interp([start_s, *ends[inside]], edges_s, totals_kbit)).cumsum()
            excess = (np.cumsum(sizes[inside]) - (kbit + 1e-4 * kbit_s) * 125).max()
            if excess > 1:
                yield f"{name}: {excess:.0f} bytes above at most {kbit_s} kbit/s from {start_s} s"
                break
    for relay in run.relays:
        versions = [version for version, entry in run.entries if entry["relay"] == relay]
        wait = max(np.diff([0, *versions, len(run.manifests)]))
        run.counts["longest wait (versions)"] = max(run.counts["longest wait (versions)"], wait)
        if not versions and not run.has_carriers:  # A first cycle can then outlast the job.
            yield f"{relay} is in no version"


def check_summary(run):
    """Docs: the job finished, and summary.json agrees with the clients' record."""
    clips = {  # Converged trainings of different clips give equal payloads.
        (row["id"], row["payload_digest"]): row["clip_count"]
        for row in run.events["contribution_sent"]
    }
    final_version = len(run.manifests) - 1 - run.summary.get("drain_version_count", 0)
    expected = {
        "status": "finished",
        "version_count": final_version,
        "final_digest": run.manifests[final_version]["digest"],
        "trained_clip_count": sum(
            clips.get((entry["id"], entry["payload_digest"]), 0) for _, entry in run.entries
        ),
    }
    yield from (
        f"{key} is {run.summary[key]}, expected {value}"
        for key, value in expected.items()
        if run.summary[key] != value
    )
    run.counts.update({key: len(run.summary[key]) for key in ("faults", "unplanned_faults")})


CHECKS = [
    check_version_order,
    check_exactly_once,
    check_merge_arithmetic,
    check_durability,
    check_copies_through_time,
    check_commit_gaps,
    check_open_rounds,
    check_voter_changes,
    check_delivery,
    check_contribution_outcomes,
    check_complete_uploads,
    check_sensor_steps,
    check_gradient_origins,
    check_open_links,
    check_rates,
    check_inclusion_waits,
    check_depletions,
    check_exclusive_species,
    check_summary,
]
