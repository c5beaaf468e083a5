"""The table of the sensor types, in the reports of a job and of a sweep."""

from collections.abc import Mapping
from typing import Any

from orbitsplit.experiment.analysis.report.page import Cell, Table, format_cost, format_number
from orbitsplit.scenario.keys import format_value


def build_type_table(summaries: Mapping[str, Mapping[str, Any]]) -> Table:
    """`summaries` are by job name. The only job of a job's own report has an empty name."""
    rows = [
        ({"Job": Cell(job_name)} if job_name else {})
        | {
            "Type": Cell(name),
            "Cut": Cell(format_value(item["cut"])),
            "Sensors": format_number(item["sensor_count"]),
            "Trained clips": format_number(item["trained_clip_count"]),
            "Sensor to relay (MB)": format_cost(item["uplink_byte_count"], 1e6),
            "Relay to sensor (MB)": format_cost(item["downlink_byte_count"], 1e6),
            "Energy (J)": format_cost(item["energy_j"]),
            "Energy per sensor (J)": format_cost(
                item["energy_j"] / item["sensor_count"] if item["sensor_count"] else None
            ),
        }
        for job_name, summary in summaries.items()
        for name, item in summary.get("sensor_types", {}).items()
    ]
    caption = "The clips are those of merged contributions. Bytes and energy count until the stop."
    return Table("sensor-types", "Sensor types", caption, rows)
