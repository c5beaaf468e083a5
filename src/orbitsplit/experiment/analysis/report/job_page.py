"""The content of a job's report."""

import itertools
import json
from typing import Any

import msgspec
import numpy as np

from orbitsplit.experiment.analysis.report.charts import HOUR_S
from orbitsplit.experiment.analysis.report.event_tables import build_event_tables
from orbitsplit.experiment.analysis.report.job_figures import save_job_figures
from orbitsplit.experiment.analysis.report.job_overview import (
    find_central_recalls,
    find_sweep_link,
    list_aggregation_facts,
    list_result_facts,
)
from orbitsplit.experiment.analysis.report.notices import list_job_notices
from orbitsplit.experiment.analysis.report.page import Cell, Page, Table, format_cost, format_number
from orbitsplit.experiment.analysis.report.region_metrics import (
    build_job_region_table,
    describe_local_tensors,
)
from orbitsplit.experiment.analysis.report.species_table import build_species_table
from orbitsplit.experiment.analysis.report.states import read_state
from orbitsplit.experiment.analysis.report.type_table import build_type_table
from orbitsplit.experiment.analysis.report.verdicts import Verdict, build_job_verdict_table
from orbitsplit.experiment.job.output_directory import write_json
from orbitsplit.experiment.job.privacy_budget import describe_budget
from orbitsplit.experiment.job.training_period import list_depletions, summarize_depletions
from orbitsplit.experiment.measures import (
    TIER_LABELS,
    get_end_time_s,
)
from orbitsplit.records.layout import MEASURES_FILE, SCENARIO_FILE
from orbitsplit.records.run import Run
from orbitsplit.scenario.keys import format_value
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.units import to_seconds
from orbitsplit.verify.energy import list_battery_wh


def build_job_page(run: Run, verdict: Verdict) -> Page:
    """Save the job's figures and `measures.json`, and return its page."""
    state, summary = read_state(run)
    measures, last_metrics, figures = save_job_figures(run, verdict)
    node_table = run.node_table
    write_json(run.path / MEASURES_FILE, measures)
    end_s, has_stopped = get_end_time_s(run), run.read_stop_time_s() is not None
    facts = list_result_facts(run, state, summary, last_metrics, verdict)
    description = (
        f"Central training, without a fleet. Server optimiser: {_describe_optimizer(run)}."
    )
    tables = []
    if "relays" in measures:
        description = (
            f"{node_table.sensor_count:,} sensors, {node_table.relay_count:,} relays and "
            f"{node_table.satellite_count:,} satellites. Server optimiser: "
            f"{_describe_optimizer(run)}."
        )
        if node_table.stations:
            facts["Ground stations"] = format_number(len(node_table.stations))
        facts |= {
            "With the drain": format_number(end_s if has_stopped else None, "{:,.2f} h", HOUR_S),
            "Pass window": format_number(run.info["pass_window_s"], "{:,.0f} s"),
            **list_aggregation_facts(summary),
            "Takeovers": format_number(len(measures["takeovers"])),
            "Mean staleness": format_number(measures["staleness"]["mean"], "{:.2f} versions"),
        }
        tables = [
            _build_region_table(measures["regions"]),
            build_type_table({"": summary}),
            _build_traffic_table(measures),
            _build_work_table(measures),
            _build_energy_table(run, measures["sensor_energy"]),
        ]
    tables.insert(0, build_job_region_table(run.info, last_metrics))
    if forks := measures.get("forks"):
        facts["Forked at version"] = Cell(", ".join(str(fork["version"]) for fork in forks))
        tables.insert(0, _build_fork_table(forks))
    if "epsilon" in summary:
        description += f" Privacy: {describe_budget(summary)}."
    description += f" Seed {run.settings['seed']}."
    if state == "failed":
        description += f" The job failed: {summary.get('reason')}"
    return Page(
        title=f"Job {run.path.name}",
        description=description,
        facts=facts,
        blocks=[
            *figures,
            build_job_verdict_table(verdict),
            build_species_table(run.info, last_metrics, verdict, find_central_recalls(run)),
            *build_event_tables(run, sorted(run.read_commit_times_s().values())),
            *(table for table in tables if table.rows),
        ],
        listings={
            "Resolved scenario": run.read_file(SCENARIO_FILE).decode(),
            "Provenance": json.dumps(run.info.get("provenance"), indent=2, ensure_ascii=False),
        },
        parent=find_sweep_link(run),
        notices=list_job_notices(run, summary) + describe_local_tensors(run.info),
    )


def _describe_optimizer(run: Run) -> str:
    """Return the server optimiser of each range of versions between the forks that changed it."""

    def describe_phase(phase: dict[str, Any]) -> str:
        return msgspec.convert(phase["strategy"], Strategy).describe_optimizer()

    phases = [*run.settings.get("before_fork", []), run.settings]
    text = describe_phase(phases[0])
    for earlier, later in itertools.pairwise(phases):
        if describe_phase(later) != describe_phase(earlier):
            text += f". After the fork at version {earlier['version']}: {describe_phase(later)}"
    return text


def _build_fork_table(forks: list[dict[str, Any]]) -> Table:
    rows = [
        {"Fork at version": format_number(fork["version"]), "Setting": Cell(key)}
        | {
            side.capitalize(): Cell("absent" if value is None else format_value(value))
            for side, value in values.items()
        }
        for fork in forks
        for key, values in fork["changes"].items()
    ]
    return Table("forks", "Forks", "The new settings produce the versions after the fork.", rows)


def _build_region_table(regions: list[dict[str, Any]]) -> Table:
    rows = [
        {
            "Region": Cell(region["region"]),
            "Relays": format_number(region["relay_count"]),
            "Inclusions per relay": format_number(region["mean_inclusion_count"], "{:,.1f}"),
            "Share of inclusions": format_number(region["inclusion_share"], "{:.1%}"),
            "Share of weight": format_number(region["weight_share"], "{:.1%}"),
            "Longest wait (versions)": format_number(region["longest_wait_versions"]),
            "Longest wait (s)": format_number(region["longest_wait_s"], "{:,.0f}"),
            "Idle time": format_number(region["idle_fraction"], "{:.1%}"),
        }
        for region in regions
    ]
    caption = "A relay is idle whenever it is not training. measures.json lists every relay."
    return Table("regions", "Regions", caption, rows)


def _build_traffic_table(measures: dict[str, Any]) -> Table:
    by_kind = measures["bytes_by_kind"]
    kinds = dict.fromkeys(kind for counts in by_kind.values() for kind in counts)
    rows = [
        {"Tier": Cell(label), "Total": format_cost(measures["bytes"][tier], 1e6)}
        | {kind.capitalize(): format_cost(by_kind[tier].get(kind), 1e6) for kind in kinds}
        for tier, label in TIER_LABELS.items()
        if tier in by_kind
    ]
    caption = "Megabytes by kind of message. Crosslinks count every hop."
    return Table("traffic", "Bytes per tier", caption, rows)


def _build_work_table(measures: dict[str, Any]) -> Table:
    contributions, steps = measures["contributions"], measures["steps"]
    values = {
        "Complete uploads": format_number(contributions["complete_upload_count"]),
        "Complete uploads accepted": format_number(
            contributions["accepted_upload_fraction"], "{:.1%}"
        ),
        "Sensor steps sent": format_number(steps["sent_count"]),
        "Sensor steps applied": format_number(steps["applied_count"]),
    }
    for label, counts in (
        ("Contributions refused", contributions["refusals_by_reason"]),
        ("Sensor steps refused", steps["refused_by_reason"]),
        ("Sensor steps abandoned", steps["abandoned_by_reason"]),
        ("Gradients refused", steps["gradients_refused_by_reason"]),
    ):
        values |= {f"{label}: {reason}": format_number(count) for reason, count in counts.items()}
    latencies_s = [row["latency_s"] for row in measures["takeovers"] if row["latency_s"]]
    if latencies_s:
        values["Longest takeover latency"] = format_number(max(latencies_s), "{:,.1f} s")
    return _build_value_table("work", "Uploads, steps and refusals", "", values)


def _build_energy_table(run: Run, energy: dict[str, Any]) -> Table:
    values = {
        label: format_cost(energy[key], unit=" J")
        for label, key in (
            ("All sensors: transmitting", "transmit_j"),
            ("All sensors: receiving", "receive_j"),
            ("All sensors: computing", "compute_j"),
            ("Mean per sensor", "mean_sensor_j"),
            ("Busiest sensor", "max_sensor_j"),
        )
    }
    values["Busiest sensor's battery use per day"] = format_number(
        energy["max_battery_fraction_per_day"], "{:.2%}"
    )
    if energy["model"].get("deplete_batteries"):
        rows = list_depletions(run.read_events())
        count = summarize_depletions(rows)["depleted_sensor_count"]
        values["Sensors with a depleted battery"] = Cell(
            f"{count:,} of {run.node_table.sensor_count:,}"
        )
        for label, selected in (("First depletion", rows[:1]), ("Last depletion", rows[-1:])):
            time_s = to_seconds(selected[0].time_us) if selected else None
            values[label] = format_number(time_s, "{:,.2f} h", HOUR_S)
    caption = (
        "Estimated for training only, with {transmit_nj_per_bit:g} nJ per bit sent, "
        "{receive_nj_per_bit:g} nJ per bit received, {compute_nj_per_flop:g} nJ per FLOP and "
    ).format_map(energy["model"])
    low_wh, high_wh = np.quantile(list_battery_wh(run), [0, 1])
    caption += (
        f"a battery of {low_wh:g} Wh."
        if low_wh == high_wh
        else f"batteries of {low_wh:g} to {high_wh:g} Wh."
    )
    return _build_value_table("energy", "Sensor energy", caption, values)


def _build_value_table(name: str, title: str, caption: str, values: dict[str, Cell]) -> Table:
    rows = [{"Measure": Cell(label), "Value": cell} for label, cell in values.items()]
    return Table(name, title, caption, rows)
