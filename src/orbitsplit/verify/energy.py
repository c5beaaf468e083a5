"""The sensors' bytes and energy, from their own history. docs/reports.md defines them."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.records import events
from orbitsplit.records.row_tables import RowTable
from orbitsplit.records.run import Run

TableLookup = Callable[[type[Any]], RowTable[Any]]
TRAFFIC_ROW_TYPES = frozenset(
    (
        events.StepSent,
        events.StepApplied,
        events.FramesRepeated,
        events.ActivationsUnsent,
        events.TrainingFinished,
    )
)


class Traffic(NamedTuple):
    """Bytes on the sensors' links in one direction. A negative count cancels one at its time."""

    times_us: NDArray[Any]
    byte_counts: NDArray[Any]
    sensors: NDArray[Any] | None  # None if only the relays' totals are known

    def count_bytes(self, stop_us: int) -> int:
        return int(self.byte_counts[self.times_us <= stop_us].sum(dtype=np.int64))


def list_sensor_traffic(run: Run, get_table: TableLookup) -> dict[str, list[Traffic]]:
    """Return the traffic of `sensor_uplink` and `sensor_downlink`.

    A run from before format 4 has no message sizes, so it has that of its relays' finished rounds.
    """
    sizes = run.info.get("step_message_byte_counts")
    if not sizes:
        get_column = get_table(events.TrainingFinished).get_column
        return {
            "sensor_uplink": [
                Traffic(get_column("time_us"), get_column("received_byte_count"), None)
            ],
            "sensor_downlink": [
                Traffic(get_column("time_us"), get_column("sent_byte_count"), None)
            ],
        }
    sent, applied = get_table(events.StepSent), get_table(events.StepApplied)
    repeats, unsent = get_table(events.FramesRepeated), get_table(events.ActivationsUnsent)

    def get_sizes(rows: RowTable[Any], message: str) -> NDArray[np.int64]:
        return _select_by_phase(run, rows, [size[message] for size in sizes])

    def create_traffic(rows: RowTable[Any], byte_counts: NDArray[Any]) -> Traffic:
        return Traffic(rows.get_column("time_us"), byte_counts, rows.get_column("sensor"))

    last_steps = [step_count - 1 for step_count in _list_settings(run, "steps_per_round")]
    is_last = applied.get_column("step") == _select_by_phase(run, applied, last_steps)
    unsent_counts = get_sizes(unsent, "activations") + unsent.get_column("repeated_byte_count")
    return {
        "sensor_uplink": [
            create_traffic(sent, get_sizes(sent, "activations")),
            create_traffic(applied, get_sizes(applied, "front_weights") * is_last),
            create_traffic(repeats, repeats.get_column("sent_byte_count")),
            create_traffic(unsent, -unsent_counts),
        ],
        "sensor_downlink": [
            create_traffic(sent, get_sizes(sent, "invitation") * (sent.get_column("step") == 0)),
            create_traffic(applied, get_sizes(applied, "gradient")),
            create_traffic(repeats, repeats.get_column("received_byte_count")),
        ],
    }


def estimate_energy(
    run: Run, steps: RowTable[events.StepSent], traffic: dict[str, list[Traffic]], stop_us: int
) -> dict[str, float]:
    parts_j = compute_sensor_energy_j(run, steps, traffic, stop_us)
    spent_j = np.sum(list(parts_j.values()), axis=0)
    return {name: float(part_j.sum()) for name, part_j in parts_j.items()} | {
        "total_j": float(spent_j.sum()),
        "mean_sensor_j": float(spent_j.mean()),
        "max_sensor_j": float(spent_j.max()),
    }


def compute_sensor_energy_j(
    run: Run, steps: RowTable[events.StepSent], traffic: dict[str, list[Traffic]], stop_us: int
) -> dict[str, NDArray[np.float64]]:
    """Apply `[energy]` to each sensor's steps and bytes until `stop_us`.

    Of traffic without sensors, each has the share of its steps.
    """
    model, sensor_count = run.settings["energy"], run.node_table.sensor_count
    is_counted = steps.get_column("time_us") <= stop_us
    sensors = steps.get_column("sensor")[is_counted]

    def sum_by_sensor(part: Traffic) -> NDArray[Any]:
        if part.sensors is None:
            shares = np.bincount(sensors, minlength=sensor_count) / max(len(sensors), 1)
            return shares * part.count_bytes(stop_us)
        return np.bincount(
            part.sensors, part.byte_counts * (part.times_us <= stop_us), sensor_count
        )

    sent, received = (
        np.sum([sum_by_sensor(part) for part in traffic[tier]], axis=0)
        for tier in ("sensor_uplink", "sensor_downlink")
    )
    step_flop_counts = run.info.get("sensor_step_flop_counts") or [
        batch_size * run.info["model"]["front_flops_per_clip"]
        for batch_size in _list_settings(run, "batch_size")
    ]
    flop_counts = np.bincount(
        sensors, _select_by_phase(run, steps, step_flop_counts)[is_counted], sensor_count
    )
    return {
        "transmit_j": sent * 8e-9 * model["transmit_nj_per_bit"],
        "receive_j": received * 8e-9 * model["receive_nj_per_bit"],
        "compute_j": flop_counts * 1e-9 * model["compute_nj_per_flop"],
    }


def _list_settings(run: Run, key: str) -> list[int]:
    """Return `training.<key>` before each fork, and after the last."""
    return [
        phase["training"][key] for phase in (*run.settings.get("before_fork", []), run.settings)
    ]


def _select_by_phase(run: Run, rows: RowTable[Any], values: list[int]) -> NDArray[np.int64]:
    """Return, for each of `rows`, the one of `values` that applies to its base version."""
    versions = [fork["version"] for fork in run.settings.get("before_fork", [])]
    phases = np.searchsorted(versions, rows.get_column("base_version"), side="right")
    return np.array(values, np.int64)[phases]
