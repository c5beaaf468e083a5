"""The promises, judged from the clients' rows and the published versions."""

import itertools
from collections import Counter, defaultdict

from orbitsplit.protocol.consensus.record import decode_manifest
from orbitsplit.records import events


class ViolationError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise ViolationError(message)


def check_adoptions(rows, versions):
    adopted = defaultdict(int)
    for row in rows:
        if isinstance(row, events.RelayAdopted | events.SensorAdopted):
            client = (type(row), row.relay if isinstance(row, events.RelayAdopted) else row.sensor)
            require(row.version >= adopted[client], f"P1: the adopted version fell: {row}")
            require(
                row.version < len(versions)
                and versions[row.version].version.info.digest == row.digest,
                f"P1: not the committed digest: {row}",
            )
            adopted[client] = row.version


def check_merges(world, versions, payloads):
    """Recompute each version from its payloads. Return the version of each merged payload."""
    merger, merged, merged_ids = world.learner.merger, {}, set()
    for parent, published in itertools.pairwise(versions):
        info, total = published.version.info, merger.create_sum()
        manifest = decode_manifest(published.version.manifest)
        require(
            manifest and info.parent_digest == parent.version.info.digest,
            f"P1: version {info.number} is empty or not in the chain",
        )
        for entry in manifest:
            require(
                (entry.relay, entry.base_version) not in merged_ids, f"P2: merged twice: {entry}"
            )
            merged_ids.add((entry.relay, entry.base_version))
            merged[entry.relay, entry.base_version, entry.payload_digest] = info.number
            merger.add_payload(total, payloads[entry.payload_digest], entry.weight)
        weight = sum(entry.weight for entry in manifest)
        expected = merger.commit(
            parent.version.file, parent.state, total, weight, len(manifest), info.number
        )
        require(
            expected == (published.version.file, published.state),
            f"P2: version {info.number} does not follow from its payloads",
        )
    return merged


def check_outcomes(rows, merged, version_count, is_drained):
    sent, answered, outcomes = set(), set(), defaultdict(set)
    for row in rows:
        if not isinstance(row, events.ContributionRow):
            continue
        key = (row.relay, row.base_version, row.payload_digest)
        if isinstance(row, events.ContributionSent):
            sent.add(key)
        elif isinstance(row, events.ContributionAcknowledged):
            outcomes[key].add(row.version)
            is_pending = not is_drained and row.version >= version_count
            require(
                is_pending or merged.get(key) == row.version,
                f"P2: acknowledged, but merged in {merged.get(key)}: {row}",
            )
        elif isinstance(row, events.ContributionRefused):
            outcomes[key].add(row.reason)
            require(key not in merged, f"P5: refused and merged: {row}")
        if not isinstance(row, events.ContributionSent | events.UploadSent):
            answered.add(key)
            require(getattr(row, "reason", None) != "job_ended", f"P5: never answered: {row}")
        require(len(outcomes[key]) <= 1, f"P5: two outcomes: {row}")
    require(sent >= set(merged), "P2: a merged payload was never sent")
    require(not is_drained or sent <= answered, f"P5: no outcome for {sent - answered}")


def check_steps(rows, is_drained):
    sent, ended, gradients = Counter(), Counter(), set()
    for row in rows:
        if isinstance(row, events.GradientsSent):
            gradients.update(
                (sensor, row.relay, attachment, row.base_version, row.step)
                for sensor, attachment in zip(row.sensors, row.attachments, strict=True)
            )
    for row in rows:
        if isinstance(row, events.StepRow) and not isinstance(row, events.GradientRefused):
            key = (row.sensor, row.relay, row.attachment, row.base_version, row.step)
            counts = sent if isinstance(row, events.StepSent) else ended
            counts[key] += 1
            require(
                counts[key] == 1 and key in sent, f"F3: a step was repeated or never sent: {row}"
            )
            require(
                key in gradients or not isinstance(row, events.StepApplied),
                f"F3: no such gradient: {row}",
            )
    require(not is_drained or sent == ended, f"P5: steps without an outcome: {sent - ended}")


def check_history(world, files, versions, is_drained):
    rows = [row for log in files.logs.values() for row in log]
    check_adoptions(rows, versions)
    check_outcomes(rows, check_merges(world, versions, files.payloads), len(versions), is_drained)
    check_steps(rows, is_drained)
