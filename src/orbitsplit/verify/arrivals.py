"""F3: if clips arrive over time, a sensor trains only on those that it holds."""

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.layout import ARRIVALS_FILE
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import Window


def report_arrivals(records: RunIndex, check: Check) -> None:
    if records.scenario.data.has_arrivals():
        if records.arrivals:
            check.notes.append("each sensor's clips compared with their arrivals")
        else:
            check.omissions.append(
                f"the clips' arrivals, because {ARRIVALS_FILE} is absent or damaged"
            )


def check_held_clips(window: Window, check: Check) -> None:
    data = window.records.scenario.data
    if not data.has_arrivals() or (table := window.records.arrivals) is None:
        return
    held, sent = window.get_table(events.ClipsHeld), window.get_table(events.StepSent)
    sensors, times_us, firsts, counts = (
        held.get_column(name).astype(np.int64)
        for name in ("sensor", "time_us", "first_arrival", "clip_count")
    )
    is_join = sent.get_column("step") == 0
    joins = sent.get_column("sensor")[is_join] + 1j * sent.get_column("time_us")[is_join].astype(
        float
    )
    for join in joins[~np.isin(joins, sensors + 1j * times_us)].tolist():
        check.add_violation(
            f"sensor-{int(join.real)} joined a round at {format_time(int(join.imag))} without naming its clips"
        )

    def add_violations(is_violated: np.ndarray, text: str) -> None:
        for row in np.flatnonzero(is_violated).tolist():
            check.add_violation(
                f"sensor-{sensors[row]} trained at {format_time(int(times_us[row]))} on its arrivals "
                f"{firsts[row]} to {firsts[row] + counts[row] - 1}, but {text}"
            )

    offsets, ends = table.offsets, firsts + counts
    exists = (firsts >= 0) & (counts > 0) & (ends <= offsets[sensors + 1] - offsets[sensors])
    add_violations(~exists, "has no such clips")
    last_us = table.times_us.take(offsets[sensors] + ends - 1, mode="clip")
    add_violations(exists & (last_us > times_us), "the last had not arrived")
    if data.max_held_clips:
        # The clip that displaces the first must arrive after the round's start.
        successors = offsets[sensors] + firsts + data.max_held_clips
        displaced_us = table.times_us.take(successors, mode="clip")
        is_displaced = (successors < offsets[sensors + 1]) & (
            displaced_us
            <= _find_first_starts_us(window, held.get_column("base_version"), sensors, times_us)
        )
        is_displaced |= counts > data.max_held_clips
        add_violations(exists & is_displaced, f"keeps only the latest {data.max_held_clips}")


def _find_first_starts_us(
    window: Window, versions: IntArray, sensors: IntArray, times_us: IntArray
) -> IntArray:
    """Return when the relay of each join first trained on its version, or -1 if no row shows it."""
    sent = window.get_table(events.StepSent)
    is_join = sent.get_column("step") == 0
    columns = (sent.get_column(name)[is_join].tolist() for name in ("sensor", "time_us", "relay"))
    relays = {(sensor, time_us): relay for sensor, time_us, relay in zip(*columns, strict=True)}
    keys = zip(sensors.tolist(), times_us.tolist(), versions.tolist(), strict=True)
    starts_us = window.training_starts_us
    return np.array(
        [starts_us.get((relays.get(key[:2], -1), key[2]), -1) for key in keys], np.int64
    )
