"""Judges a job's species beside a sweep's central jobs: some species no training learns."""

import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.inputs import describe_training
from orbitsplit.records.run import Run

Inputs = Mapping[str, str]  # from `describe_inputs`

_TASK_PREFIXES = (
    "data.synthetic.",
    "sha256(data.path)",
    "sha256(data.root_path)",
    "data.factory",
    "sha256(data.factory",
    "data.arguments.",
    "sha256(data.arguments.",
    "model.",
    "sha256(model.",
)
_IGNORED_KEYS = ("model.cut", "model.local")  # Central training has neither.
# A job is compared with the central jobs that also share these, or else with all of its task.
_POOL_PREFIXES = (*_TASK_PREFIXES, "seed", "world_seed", "data.", "fleet.", "sha256(data.")


class CentralReference:
    def __init__(self, jobs: Iterable[tuple[Inputs, Mapping[str, Any]]]) -> None:
        """`jobs` has each job's inputs and summary."""
        self._recalls: dict[object, dict[str, list[list[float | None]]]] = {}  # then by formulas
        for inputs, summary in jobs:
            recalls = summary.get("final_class_recalls")
            if is_central(inputs) and recalls and summary["status"] != "failed":
                for key in _list_keys(inputs):
                    groups = self._recalls.setdefault(key, {})
                    groups.setdefault(summary.get("formulas", ""), []).append(recalls)

    def get_recalls(self, inputs: Inputs) -> list[float | None]:
        """Return the mean recall of each class over the matching central jobs; empty without one."""
        for key in _list_keys(inputs) if self._recalls else ():
            if groups := self._recalls.get(key):  # Only those with the latest formulas count.
                return average_recalls(groups[max(groups)])
        return []


def add_class_recalls(summary: Mapping[str, Any], directory: Path) -> Mapping[str, Any]:
    """Return `summary` with `class_names` and `final_class_recalls`, which earlier releases omit."""
    if "final_class_recalls" in summary or not summary.get("final_digest"):
        return summary
    try:
        run = Run(directory)
        names, (*_, row) = run.info["class_names"], run.training_metrics
    except (InputError, ValueError):  # The job's verdict names the damaged record.
        return summary
    recalls = [row.get(f"recall_{label}") for label in range(len(names))]
    recalls = [None if recall is None or math.isnan(recall) else recall for recall in recalls]
    return {**summary, "class_names": names, "final_class_recalls": recalls}


def is_central(inputs: Inputs) -> bool:
    return inputs.get("training.scheme") == '"central"'


def average_recalls(job_recalls: Sequence[Sequence[float | None]]) -> list[float | None]:
    """Return each class's mean over the jobs. None is a class without test clips."""
    columns = (
        [item for item in column if item is not None] for column in zip(*job_recalls, strict=False)
    )
    return [statistics.fmean(column) if column else None for column in columns]


def compare_species(
    names: Sequence[str], recalls: Sequence[float | None], central_recalls: Sequence[float | None]
) -> dict[str, Any]:
    """Return the worst species, and the one that is furthest below central training."""
    worst, furthest = find_weakest_classes(recalls, central_recalls)
    if worst is None:
        return {}
    columns: dict[str, Any] = {"worst_species": names[worst]}
    if furthest is not None:
        columns["worst_species_central_recall"] = central_recalls[worst]
        columns["max_deficit_species"] = names[furthest]
        columns["max_recall_deficit"] = (central_recalls[furthest] or 0) - (recalls[furthest] or 0)
    return columns


def find_weakest_classes(
    recalls: Sequence[float | None], central_recalls: Sequence[float | None]
) -> tuple[int | None, int | None]:
    """Return the class with the lowest recall, and the one furthest below central training."""
    tested = {index: recall for index, recall in enumerate(recalls) if recall is not None}
    deficits = {
        index: central - tested[index]
        for index, central in enumerate(central_recalls)
        if central is not None and index in tested
    }
    return (
        min(tested, key=tested.__getitem__, default=None),
        max(deficits, key=deficits.__getitem__, default=None),
    )


def _list_keys(inputs: Inputs) -> list[object]:
    return [
        (
            prefixes,
            frozenset(
                (key, value)
                for key, value in describe_training(inputs).items()
                if key.startswith(prefixes) and key not in _IGNORED_KEYS
            ),
        )
        for prefixes in (_POOL_PREFIXES, _TASK_PREFIXES)
    ]
