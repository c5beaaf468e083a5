"""The sensors' bytes and energy, from their own history. docs/reference/reports.md defines them."""

from collections import Counter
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
        events.FrontReturned,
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
    if not run.info.get("step_message_byte_counts"):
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
        return _select_by_type(run, rows, list_message_sizes(run, message))

    def create_traffic(rows: RowTable[Any], byte_counts: NDArray[Any]) -> Traffic:
        return Traffic(rows.get_column("time_us"), byte_counts, rows.get_column("sensor"))

    fronts = get_table(events.FrontReturned)
    is_last = applied.get_column("step") == _count_round_steps(run, applied) - 1
    unsent_counts = get_sizes(unsent, "activations") + unsent.get_column("repeated_byte_count")
    return {
        "sensor_uplink": [
            create_traffic(sent, get_sizes(sent, "activations")),
            create_traffic(applied, get_sizes(applied, "front_weights") * is_last),
            create_traffic(repeats, repeats.get_column("sent_byte_count")),
            create_traffic(unsent, -unsent_counts),
            create_traffic(fronts, get_sizes(fronts, "front_weights")),
        ],
        "sensor_downlink": [
            create_traffic(sent, get_sizes(sent, "invitation") * (sent.get_column("step") == 0)),
            create_traffic(applied, get_sizes(applied, "gradient")),
            create_traffic(repeats, repeats.get_column("received_byte_count")),
        ],
    }


class SensorTraffic:
    """Each sensor's steps and bytes until `stop_us`, in a part of the history or in several."""

    def __init__(self, run: Run, get_table: TableLookup, stop_us: int) -> None:
        steps, sensor_count = get_table(events.StepSent), run.node_table.sensor_count
        is_counted = steps.get_column("time_us") <= stop_us
        sensors = steps.get_column("sensor")[is_counted]
        self.byte_counts: Counter[str] = Counter()  # by tier
        self._unattributed_counts: Counter[str] = Counter()  # of traffic without sensors
        # By sensor. They are integers, so their sums do not depend on the parts.
        columns = {"steps": np.bincount(sensors, minlength=sensor_count).astype(np.float64)}
        for tier, parts in list_sensor_traffic(run, get_table).items():
            self.byte_counts[tier] = sum(part.count_bytes(stop_us) for part in parts)
            columns[tier] = np.zeros(sensor_count)
            for part in parts:
                if part.sensors is None:
                    self._unattributed_counts[tier] += part.count_bytes(stop_us)
                else:
                    byte_counts = part.byte_counts * (part.times_us <= stop_us)
                    columns[tier] += np.bincount(part.sensors, byte_counts, sensor_count)
        flop_counts = count_step_flops(run, steps)[is_counted]
        columns["flops"] = np.bincount(sensors, flop_counts, sensor_count).astype(np.float64)
        self._columns = columns

    def add_traffic(self, other: "SensorTraffic") -> None:
        self.byte_counts.update(other.byte_counts)
        self._unattributed_counts.update(other._unattributed_counts)
        for name, column in other._columns.items():
            self._columns[name] += column

    def compute_energy_j(self, run: Run) -> dict[str, NDArray[np.float64]]:
        """Apply `[energy]` to each sensor. Of traffic without sensors, each has the share of its steps."""
        model, columns = run.settings["energy"], self._columns
        shares = columns["steps"] / max(columns["steps"].sum(), 1)
        sent, received = (
            columns[tier] + shares * self._unattributed_counts[tier]
            for tier in ("sensor_uplink", "sensor_downlink")
        )
        return {
            "transmit_j": sent * 8e-9 * model["transmit_nj_per_bit"],
            "receive_j": received * 8e-9 * model["receive_nj_per_bit"],
            "compute_j": columns["flops"] * 1e-9 * model["compute_nj_per_flop"],
        }

    def sum_energy_j(self, run: Run) -> NDArray[np.float64]:
        spent_j: NDArray[np.float64] = np.sum(list(self.compute_energy_j(run).values()), axis=0)
        return spent_j

    def sum_by_type(self, run: Run) -> list[dict[str, float]]:
        """Return the bytes and the energy of each sensor type."""
        columns = {
            "uplink_byte_count": self._columns["sensor_uplink"].astype(np.int64),
            "downlink_byte_count": self._columns["sensor_downlink"].astype(np.int64),
            "energy_j": self.sum_energy_j(run),
        }
        masks = (list_type_indices(run) == index for index in range(len(_list_types(run))))
        return [{key: item[mask].sum().item() for key, item in columns.items()} for mask in masks]

    def estimate_energy(self, run: Run) -> dict[str, float]:
        parts_j, spent_j = self.compute_energy_j(run), self.sum_energy_j(run)
        return {name: float(part_j.sum()) for name, part_j in parts_j.items()} | {
            "total_j": float(spent_j.sum()),
            "mean_sensor_j": float(spent_j.mean()),
            "max_sensor_j": float(spent_j.max()),
        }


def count_step_flops(run: Run, steps: RowTable[Any]) -> NDArray[np.int64]:
    return _select_by_type(run, steps, list_step_flops(run))


def list_message_sizes(run: Run, message: str) -> NDArray[np.int64]:
    """Return the bytes of `message` by sensor type and phase."""
    phases = (item["step_message_byte_counts"] for item in _list_types(run))
    return np.array([[sizes[message] for sizes in own] for own in phases], np.int64)


def list_step_flops(run: Run) -> NDArray[np.int64]:
    """Return the arithmetic of a sensor's step by its type and the phase."""
    estimates = [
        batch_size * run.info.get("model", {}).get("front_flops_per_clip", 0)
        for batch_size in _list_settings(run, "batch_size")
    ]
    counts = [item.get("sensor_step_flop_counts") or estimates for item in _list_types(run)]
    return np.array(counts, np.int64)


def list_type_indices(run: Run) -> NDArray[np.int8]:
    """Return each sensor's type."""
    if "sensor_type_indices" not in run.info:
        return np.zeros(run.node_table.sensor_count, np.int8)
    return np.array(run.info["sensor_type_indices"], np.int8)


def _list_types(run: Run) -> list[dict[str, Any]]:
    """Without sensor types, `run.json` itself has the keys of the only one."""
    return list(run.info.get("sensor_types") or [run.info])


def list_battery_wh(run: Run) -> NDArray[np.float64]:
    """Return each sensor's capacity."""
    own_wh = np.array(
        run.info.get("sensor_battery_wh", [None] * run.node_table.sensor_count), float
    )
    return np.where(np.isnan(own_wh), run.settings["energy"]["battery_wh"], own_wh)


def _count_round_steps(run: Run, rows: RowTable[Any]) -> NDArray[np.int64]:
    """Return, for each of `rows`, the steps of its sensor's whole round, or 0 if it logs its layers' return."""
    step_counts = _select_by_phase(run, rows, _list_settings(run, "steps_per_round"))
    if not any(epoch_counts := _list_settings(run, "local_epochs")):
        return step_counts
    epochs = _select_by_phase(run, rows, epoch_counts)
    clip_counts = np.array(run.info["sensor_clip_counts"])[rows.get_column("sensor")]
    if run.settings["data"].get("arrivals_path") or run.settings["data"].get("seasons"):
        clip_counts[:] = 0
    batch_sizes = _select_by_phase(run, rows, _list_settings(run, "batch_size"))
    return np.where(epochs > 0, -(-epochs * clip_counts // batch_sizes), step_counts)


def _list_settings(run: Run, key: str) -> list[int]:
    """Return `training.<key>` before each fork, and after the last. An absent one is 0."""
    return [
        phase["training"].get(key, 0)
        for phase in (*run.settings.get("before_fork", []), run.settings)
    ]


def _select_by_type(run: Run, rows: RowTable[Any], values: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return, for each of `rows`, the one of `values` for its sensor's type and its phase."""
    types = list_type_indices(run)[rows.get_column("sensor")] if len(values) > 1 else 0
    selected: NDArray[np.int64] = values[types, _find_phases(run, rows)]
    return selected


def _select_by_phase(run: Run, rows: RowTable[Any], values: list[int]) -> NDArray[np.int64]:
    """Return, for each of `rows`, the one of `values` that applies to its base version."""
    return np.array(values, np.int64)[_find_phases(run, rows)]


def _find_phases(run: Run, rows: RowTable[Any]) -> NDArray[np.int64]:
    versions = [fork["version"] for fork in run.settings.get("before_fork", [])]
    return np.searchsorted(versions, rows.get_column("base_version"), side="right")
