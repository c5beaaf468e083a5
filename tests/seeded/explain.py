"""Prints each missed deadline of a seed: the ideal cycle, what happened, and where the time went.

`python -m tests.seeded.explain SEED...` takes about ten lines a miss. `--messages` adds the
messages on the ground links and between gateways and the aggregator. With `--geometries`, the seeds
are those of `tests.faults.geometries`, whose messages are not recorded.
"""

import argparse
import bisect
import itertools
import multiprocessing
import re
import tempfile
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from unittest import mock

from tests.faults.geometries import draw_overrides, run_geometry
from tests.seeded.promises import ViolationError, select_rows
from tests.seeded.trial import Trial

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.relay import Relay
from orbitsplit.protocol.satellite import Satellite
from orbitsplit.records import events
from orbitsplit.records.run import load_run
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.deadlines import Deadlines
from orbitsplit.verify.run_records import RunRecords

GATEWAY_MESSAGES = m.VersionQuery | m.VersionReply | m.UploadPart | m.Replies | m.BootQuery


def format_seconds(time_us):
    return "never" if time_us >= NEVER_US else f"{round(time_us / 1e6, 1):g}"


def format_node(node_table, node):
    """Return s3 for a satellite, r0 for a relay and n7 for a sensor."""
    kind, _, index = node_table.format_name(node).partition("-")
    return {"satellite": "s", "relay": "r", "sensor": "n"}[kind] + index


def format_message(message):
    match message:
        case m.VersionPart():
            return f"Part(v{message.version})"
        case m.VersionReply():
            return f"VersionReply(v{message.info.number}{'' if message.file else ', no file'})"
        case m.DownloadRequest():
            return f"{'Prefetch' if message.is_prefetch else 'Fetch'}(v{message.minimum_version})"
        case m.OutcomeReply():
            return f"Outcome({message.outcome.reason or message.outcome.version})"
        case m.MissingBytes():
            return f"Missing({message.start}-{message.end})"
    return type(message).__name__


@contextmanager
def record_messages(node_table):
    """Yield a list that gets the time and text of each message that is delivered or reported lost."""
    entries = []

    def wrap_handler(handler, arrow, message_types):
        def record_message(machine, peer, message):
            if isinstance(message, message_types):
                node, other = (
                    format_node(node_table, item) for item in (machine._context.node, peer)
                )
                text = f"{node}{arrow}{other} {format_message(message)}"
                entries.append((machine._context.now_us, text))
            handler(machine, peer, message)

        return record_message

    with ExitStack() as stack:
        for owner, name, arrow, message_types in (
            (Relay, "handle_message", "<", m.GatewayMessage),
            (Relay, "handle_undelivered", " lost to ", m.RelayMessage),
            (Satellite, "handle_message", "<", m.RelayMessage),
            (Satellite, "handle_undelivered", " lost to ", m.GatewayMessage),
            (Satellite, "_dispatch_message", "<", GATEWAY_MESSAGES),
        ):
            handler = wrap_handler(getattr(owner, name), arrow, message_types)
            stack.enter_context(mock.patch.object(owner, name, handler))
        yield entries


def format_entries(entries, start_us, end_us, max_gap_us):
    """Join the (time_us, text) `entries` in the range. Close repeats of a text become one entry."""
    groups, latest = [], {}
    for time_us, text in sorted(entries, key=lambda entry: entry[0]):
        if start_us <= time_us <= end_us:
            if text not in latest or time_us - latest[text][-1] > max_gap_us:
                latest[text] = []
                groups.append((text, latest[text]))
            latest[text].append(time_us)
    return "; ".join(
        f"{format_seconds(times_us[0])} {text}"
        + (f" x{len(times_us)} to {format_seconds(times_us[-1])}" if times_us[1:] else "")
        for text, times_us in groups
    )


def list_fleet_entries(records):
    rows = records.get_rows
    return [
        *((row.time_us, f"{row.cause} s{row.satellite}") for row in rows(events.TermStarted)),
        *((row.time_us, "offer") for row in rows(events.HandoffStarted)),
        *((row.time_us, "cold start") for row in rows(events.ColdStarted)),
        *((to_microseconds(item.time_s), "close") for item in records.manifests.values()),
        *((time_us, f"COMMIT v{number}") for number, time_us in records.commit_times_us.items()),
    ]


def list_relay_entries(records):
    entries = defaultdict(list)
    for row_type, format_row in {
        events.RelayAdopted: lambda row: f"has v{row.version}",
        events.TrainingStarted: lambda row: f"invites {row.sensor_count}",
        events.TrainingFinished: lambda row: "trained" if row.clip_count else "no step",
        events.UploadSent: lambda row: f"uploads to s{row.satellite}",
        events.ContributionAcknowledged: lambda row: f"acknowledged v{row.version}",
        events.ContributionRefused: lambda row: row.reason,
        events.ContributionLost: lambda row: "lost",
    }.items():
        for row in select_rows(records.run.read_relay_history(), row_type):
            entries[row.relay].append((row.time_us, format_row(row)))
    return entries


def format_faults(records, start_us, end_us):
    return "; ".join(
        f"{f'slow x{fault.rate_factor:g}' if fault.rate_factor else fault.kind} "
        f"{','.join(format_node(records.node_table, node) for node in fault.nodes)} "
        f"{format_seconds(fault.time_us)}-{format_seconds(fault.end_us)}"
        for fault in records.get_rows(events.FaultFired)
        if fault.time_us <= end_us and start_us - records.pass_window_us <= fault.end_us
    )


def format_passes(records, start_us, end_us):
    contacts, relays = records.contacts.select_overlapping(start_us, end_us), defaultdict(list)
    node_table = records.node_table
    for row in node_table.is_relay(contacts.source).nonzero()[0]:
        key = contacts.start_us[row], contacts.end_us[row], contacts.destination[row]
        relays[*key, contacts.kbit_s[row]].append(
            str(node_table.get_relay_index(contacts.source[row]))
        )
    return "; ".join(
        f"s{satellite} {format_seconds(rise_us)}-{format_seconds(set_us)} "
        f"r{','.join(indices)} {kbit_s:.3g}k"
        for (rise_us, set_us, satellite, kbit_s), indices in sorted(relays.items())
    )


def compare_cycle(records, deadlines, rule, start_us, commit_us):
    """Return the best relay's ideal milestones, and how late the fleet first reached each."""
    cycles = [
        (deadlines.plan_cycle(relay, start_us, rule), relay)
        for relay in range(records.node_table.relay_count)
    ]
    cycle, relay = min(cycles, key=lambda entry: entry[0][-1])
    close_times_us = sorted(to_microseconds(item.time_s) for item in records.manifests.values())
    close_us = close_times_us[bisect.bisect_right(close_times_us, commit_us) - 1]
    history = list(records.run.read_relay_history())
    real_times_us = [
        min((row.time_us for row in rows if row.time_us >= start_us), default=NEVER_US)
        for rows in (
            select_rows(history, events.RelayAdopted),
            [row for row in select_rows(history, events.TrainingFinished) if row.clip_count],
        )
    ]
    return f"r{relay} from {format_seconds(start_us)}: " + ", ".join(
        f"{name} {format_seconds(ideal_us)} ({(real_us - ideal_us) / 1e6:+.1f})"
        if real_us <= commit_us
        else f"{name} {format_seconds(ideal_us)}"
        for name, ideal_us, real_us in zip(
            ("fetched", "trained", "uploaded", "committed"),
            cycle,
            (*real_times_us, close_us, commit_us),
            strict=True,
        )
    )


def explain_violation(records, violation, messages):
    window_us = records.pass_window_us
    times_us = [to_microseconds(float(text)) for text in re.findall(r"([\d.]+) s\b", violation)]
    times_us += map(int, re.findall(r"time_us=(\d+)", violation))
    yield violation
    if not times_us or records.contacts is None:
        return
    start_us, end_us = min(times_us), max(times_us)
    deadlines = Deadlines(records, records.contacts, (start_us - 3 * window_us, end_us))
    if match := re.match("P4: rule ([12]).*the deadline was", violation):  # without carriers
        start_us = times_us[3]
        yield f"ideal (real): {compare_cycle(records, deadlines, int(match[1]), start_us, end_us)}"
    elif "rule 4" in violation:
        start_us = records.commit_times_us[int(re.search(r"version (\d+)", violation)[1])]
    start_us -= window_us // 4
    end_us = min(end_us, times_us[-1] + 4 * window_us)
    format_range = partial(
        format_entries, start_us=start_us, end_us=end_us, max_gap_us=window_us // 4
    )
    yield f"faults: {format_faults(records, start_us, end_us)}"
    yield f"passes: {format_passes(records, start_us, end_us)}"
    yield f"fleet: {format_range(list_fleet_entries(records))}"
    if violation.startswith("P4"):
        for relay, entries in sorted(list_relay_entries(records).items()):
            if text := format_range(entries):
                yield f"r{relay}: {text}"
    if messages:
        yield f"messages: {format_range(messages)}"


def explain_run(run_directory, violations, messages):
    """Yield the lines for the first of `violations` of each promise."""
    records = RunRecords(load_run(run_directory))
    for _, texts in itertools.groupby(violations, key=lambda text: text.partition(":")[0]):
        yield from explain_violation(records, next(texts), messages)


def explain_geometry(seed):
    with tempfile.TemporaryDirectory() as temporary:
        problems = run_geometry(draw_overrides(seed), Path(temporary))["problems"]
        lines = explain_run(Path(temporary, "run"), problems, []) if problems else ["no violation"]
        return "\n".join([f"== geometry {seed}", *lines])


def explain_seed(seed, has_messages):
    trial, violations = Trial(seed), ()
    scenario, timing = trial.world.scenario, trial.world.timing
    lines = [
        f"== {seed} {trial.profile}: W {format_seconds(timing.pass_window_us)}, "
        f"round {format_seconds(timing.round_us)}, tick {format_seconds(timing.tick_us)}, "
        f"staleness {scenario.round.max_staleness_versions}, loss {scenario.links.loss_fraction}, "
        f"a record crosses a link in {trial.specification.crossing_s:.2g}"
    ]
    with (
        tempfile.TemporaryDirectory() as temporary,
        record_messages(trial.world.node_table) as messages,
    ):
        try:
            trial.run(Path(temporary, "run"))
        except ViolationError as error:
            violations = error.args
        lines += explain_run(Path(temporary, "run"), violations, messages if has_messages else [])
    return "\n".join(lines) if violations else f"== {seed}: no violation"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--messages", action="store_true")
    parser.add_argument("--geometries", action="store_true")
    parser.add_argument("--workers", type=int, default=1)
    arguments = parser.parse_args()
    explain = partial(explain_seed, has_messages=arguments.messages)
    with multiprocessing.get_context("fork").Pool(arguments.workers) as pool:
        for text in pool.imap(
            explain_geometry if arguments.geometries else explain, arguments.seeds
        ):
            print(text, flush=True)


if __name__ == "__main__":
    main()
