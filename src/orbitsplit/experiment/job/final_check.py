"""Repeats a job's first computations at its end, so that no deadline in wall time goes unnoticed."""

import numpy as np

from orbitsplit.experiment.job.results import Results
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.repeatability import describe_changed_result
from orbitsplit.simulation.world import World


def repeat_first_computations(world: World, results: Results) -> None:
    """Raise JobError if the trial round or the logits of version 0 have changed."""
    for learner in dict.fromkeys(phase.learner for phase in (world, *world.phases)):
        if learner.trial:
            learner.trial.repeat_round()
    learner = world.learner
    if learner.initial_logits is None:
        return
    from orbitsplit.learning.models.logit_comparison import has_same_logits  # of PyTorch

    # The first evaluation runs beside the first rounds, but may be that of an earlier attempt.
    clips, probes = (
        learner.select_probe_clips(),
        [(learner.parse_initial_tensors(), learner.initial_logits)],
    )
    if results.evaluations and (stored := results.evaluations[0].probe_logits):
        logits = np.frombuffer(stored, np.float32).reshape(len(clips), -1)
        probes.append((parse_tensors(results.read_version(0)), logits))
    for tensors, expected in probes:
        if not has_same_logits(learner.compute_logits, tensors, clips, expected):
            raise describe_changed_result("model.factory", "the evaluation of version 0")
