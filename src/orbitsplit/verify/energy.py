"""The sensors' energy until training stopped. docs/reports.md defines it."""

from collections.abc import Iterable, Mapping

import numpy as np

from orbitsplit.records.events import FramesRepeated, StepSent
from orbitsplit.records.row_tables import RowTable
from orbitsplit.records.run import Run


def estimate_energy(
    run: Run,
    steps: RowTable[StepSent],
    repeats: Iterable[FramesRepeated],
    byte_counts: Mapping[str, int],
    stop_us: int,
) -> dict[str, float]:
    """Apply `[energy]` to each sensor's steps and bytes.

    With batteries, these are the bytes that its battery paid for. Otherwise, and in a run from
    before format 4, it has the share of its steps in the sensor tier's `byte_counts`.
    """
    model, forks = run.settings["energy"], run.settings.get("before_fork", [])
    is_counted = steps.get_column("time_us") <= stop_us
    sensors, base_versions, step_indices = (
        steps.get_column(name)[is_counted] for name in ("sensor", "base_version", "step")
    )
    phases = np.searchsorted([fork["version"] for fork in forks], base_versions, side="right")

    def sum_by_sensor(
        values_by_phase: list[int], is_charged: np.ndarray | bool = True
    ) -> np.ndarray:
        values = np.array(values_by_phase, np.float64)[phases] * is_charged
        return np.bincount(sensors, values, run.names.sensor_count).astype(np.float64)

    sent, received = np.zeros((2, run.names.sensor_count))
    for row in repeats:
        if row.time_us <= stop_us:
            sent[row.sensor] += row.sent_byte_count
            received[row.sensor] += row.received_byte_count
    sizes = run.info.get("step_message_byte_counts")
    for counts, tier, step_message, round_message in (
        (sent, "sensor_uplink", "activations", "front_weights"),
        (received, "sensor_downlink", "gradient", "invitation"),
    ):
        if sizes and model.get("deplete_batteries"):
            counts += sum_by_sensor([size[step_message] for size in sizes])
            counts += sum_by_sensor([size[round_message] for size in sizes], step_indices == 0)
        else:
            shares = np.bincount(sensors, minlength=len(counts)) / max(len(sensors), 1)
            counts += (byte_counts[tier] - counts.sum()) * shares
    clip_counts = sum_by_sensor([item["training"]["batch_size"] for item in (*forks, run.settings)])
    flop_counts = clip_counts * run.info["model"]["front_flops_per_clip"]
    parts_j = {
        "transmit_j": sent * 8e-9 * model["transmit_nj_per_bit"],
        "receive_j": received * 8e-9 * model["receive_nj_per_bit"],
        "compute_j": flop_counts * 1e-9 * model["compute_nj_per_flop"],
    }
    spent_j = np.sum(list(parts_j.values()), axis=0)
    return {name: float(part_j.sum()) for name, part_j in parts_j.items()} | {
        "total_j": float(spent_j.sum()),
        "mean_sensor_j": float(spent_j.mean()),
        "max_sensor_j": float(spent_j.max()),
    }
