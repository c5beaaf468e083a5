"""What each relay's sensors permitted, from `history --availability`."""

import copy
import hashlib
import math
import struct
from collections import defaultdict
from operator import itemgetter

from spans import advance_clock


def list_trainings(run):
    """Return each training that ended, as its row of `training_finished` with a `start_s`."""
    rows, starts_s, trainings = run.events["training_finished"], {}, []
    for row in sorted(rows + run.events["training_started"], key=itemgetter("time_s")):
        key = row["client"], row["base_version"]
        if row["event"] == "training_started":
            starts_s[key] = row["time_s"]
        elif key in starts_s:
            trainings.append(row | {"start_s": starts_s.pop(key)})
    return trainings


def check_depletions(run):
    """P4, F2: a sensor counts as depleted only after its own history says so."""
    times_s = {row["client"]: row["time_s"] for row in reversed(run.events["battery_depleted"])}
    for row in run.fleet_events["sensors_depleted"]:
        for sensor in row["sensors"]:
            run.counts["depletions"] += 1
            if times_s.get(sensor, math.inf) > row["time_s"]:
                yield f"{sensor} counts as depleted from {row['time_s']} s without its own row"


def is_own_log(run):
    """Return whether the rows of `sensors_available` have the digest in the job's summary, if any."""
    digest = hashlib.sha256()
    for row in run.sensor_events["sensors_available"]:
        numbers = [round(row[key] * 1e6) for key in ("time_s", "end_s")] + [len(row["periods"])]
        for period in row["periods"]:
            numbers.append(int(period["relay"].removeprefix("relay-")))
            numbers += [round(period[key] * 1e6) for key in ("start_s", "end_s", "training_s")]
        digest.update(struct.pack(f"<{len(numbers)}q", *numbers))
    return run.summary.get("availability_sha256") in (None, digest.hexdigest())


def fill_unlogged_periods(run, stop_s):
    """Return a copy of `run` whose relays can train where the log has no row, or None without a gap."""
    rows, training_s = run.sensor_events["sensors_available"], run.info["training_duration_s"]
    periods, logged_s = [], 0
    for start_s, end_s in sorted([*map(itemgetter("time_s", "end_s"), rows), (stop_s, math.inf)]):
        if logged_s < start_s:
            gap = {"start_s": logged_s - training_s, "end_s": start_s, "training_s": training_s}
            periods += [gap | {"relay": relay} for relay in run.relays]
        logged_s = max(logged_s, end_s)
    if not periods:
        return None
    filled = copy.copy(run)
    filled.counts = run.counts.copy()
    filled.sensor_events = run.sensor_events | {"sensors_available": [*rows, {"periods": periods}]}
    return filled


class Sensors:
    """Where the log has no row, only a training with a result shows that its relay could train."""

    def __init__(self, run, round_trip_s):
        self.periods = defaultdict(list)  # by relay: (first start_s, last start_s, training_s)
        for row in run.sensor_events["sensors_available"]:
            for item in row["periods"]:
                own, start_s = self.periods[item["relay"]], item["start_s"]
                if own and own[-1][1:] == (start_s, item["training_s"]):
                    start_s = own.pop()[0]
                own.append((start_s, item["end_s"], item["training_s"]))
        self.delays = defaultdict(list)
        for row in run.sensor_events["step_delayed"]:
            self.delays[row["client"]].append((row["time_s"], row["end_s"], 0))
        self.trainings = defaultdict(list)
        for row in list_trainings(run):
            self.trainings[row["client"]].append(row)
        self.round_trip_s, self.planned_s = round_trip_s, run.info["training_duration_s"]

    def list_options(self, relay, time_s, delays=(), min_s=0):
        """Return the start and the end of each way to train from `time_s` on."""
        logged = [
            (
                max(start_s, time_s),
                advance_clock(delays, max(start_s, time_s), max(training_s, min_s)),
            )
            for start_s, end_s, training_s in self.periods[relay]
            if time_s < end_s
        ]
        return logged + [
            (row["start_s"], max(row["time_s"] + self.round_trip_s, row["start_s"] + min_s))
            for row in self.trainings[relay]
            if row["clip_count"] and time_s <= row["start_s"]
        ]

    def finish_training(self, relay, time_s, is_usual):
        """A usual training takes the planned time, or that of the relay's longest one if less."""
        real_s = [
            row["time_s"] - row["start_s"] for row in self.trainings[relay] if row["clip_count"]
        ]
        min_s = min(self.planned_s, max(real_s, default=math.inf)) if is_usual else 0
        options = self.list_options(relay, time_s, self.delays[relay], min_s)
        return min((end_s for _, end_s in options), default=math.inf)
