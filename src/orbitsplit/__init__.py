"""Hierarchical split federated learning across sensors, relays and satellites.

The public names are imported on first use, so that `import orbitsplit` stays fast.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from orbitsplit.data.audio import import_audio
    from orbitsplit.errors import InputError, JobError
    from orbitsplit.experiment.analysis.preview.sweep import plan_sweep
    from orbitsplit.experiment.analysis.report import write_report
    from orbitsplit.experiment.job.copied_records import verify_run
    from orbitsplit.experiment.sweep.command import run_sweep
    from orbitsplit.experiment.sweep.launcher import plan_job, run_job
    from orbitsplit.experiment.sweep.status import read_status
    from orbitsplit.experiment.sweep.submission.store_worker import run_worker
    from orbitsplit.experiment.sweep.sweep_record import SweepResult
    from orbitsplit.inference.detection import predict_audio
    from orbitsplit.inference.evaluation import evaluate_run
    from orbitsplit.inference.export import export_run
    from orbitsplit.inference.run import Run, load_run
    from orbitsplit.scenario import Scenario, load_scenario, load_sweep

__all__ = [
    "InputError",
    "JobError",
    "Run",
    "Scenario",
    "SweepResult",
    "evaluate_run",
    "export_run",
    "import_audio",
    "load_run",
    "load_scenario",
    "load_sweep",
    "plan_job",
    "plan_sweep",
    "predict_audio",
    "read_status",
    "run_job",
    "run_sweep",
    "run_worker",
    "verify_run",
    "write_report",
]

_MODULE_NAMES = {
    "InputError": "errors",
    "JobError": "errors",
    "Run": "inference.run",
    "Scenario": "scenario",
    "SweepResult": "experiment.sweep.sweep_record",
    "evaluate_run": "inference.evaluation",
    "export_run": "inference.export",
    "import_audio": "data.audio",
    "load_run": "inference.run",
    "load_scenario": "scenario",
    "load_sweep": "scenario",
    "plan_job": "experiment.sweep.launcher",
    "plan_sweep": "experiment.analysis.preview.sweep",
    "predict_audio": "inference.detection",
    "read_status": "experiment.sweep.status",
    "run_job": "experiment.sweep.launcher",
    "run_sweep": "experiment.sweep.command",
    "run_worker": "experiment.sweep.submission.store_worker",
    "verify_run": "experiment.job.copied_records",
    "write_report": "experiment.analysis.report",
}


def __getattr__(name: str) -> object:
    if name == "__version__":
        return importlib.import_module("importlib.metadata").version(__name__)
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_MODULE_NAMES[name]}"), name)


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})
