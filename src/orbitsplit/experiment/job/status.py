"""The fields of `status.json` that describe a job's progress and processes."""

from typing import Any

from orbitsplit.experiment.job.results import Results
from orbitsplit.records.node_table import NodeTable
from orbitsplit.simulation.backend import Backend
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.units import to_seconds


def describe_status(
    node_table: NodeTable, results: Results, simulation: Simulation | None, backend: Backend | None
) -> dict[str, Any]:
    """`simulation` is None before the start and in central training; `backend` also at the end."""
    evaluations, final_version = results.evaluations, results.final_version
    aggregator = simulation.progress.get_aggregator() if simulation else None
    replicas = simulation.progress.list_replicas() if simulation else []
    commit_s = results.versions[-1]["time_s"] if results.versions else 0.0
    return {
        "time_s": to_seconds(simulation.now_us) if simulation else commit_s,
        "version": max(len(results.versions) - 1, 0),
        "macro_recall": None if final_version is None else evaluations[final_version].macro_recall,
        "evaluated_version": final_version,
        "evaluated_time_s": None
        if final_version is None
        else results.versions[final_version]["time_s"],
        "aggregator": None if aggregator is None else node_table.format_name(aggregator),
        "replicas": [node_table.format_name(node) for node in replicas],
        "waiting_for": simulation.describe_wait() if simulation and backend else None,
        "evaluator_pid": results.evaluator.pid,
        "processes": backend.describe_processes() if backend else [],
    }
