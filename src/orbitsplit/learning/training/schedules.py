"""The learning rate of each version's rounds, with the formulas of `torch.optim.lr_scheduler`."""

import math

from orbitsplit.scenario.sections.learning import Training

DEFAULT_STEP_FACTOR = 0.1


def compute_learning_rate(settings: Training, base_version: int) -> float:
    """Return the rate of a scheduler that has been stepped `base_version` times."""
    warmup_count, period = settings.warmup_versions or 0, settings.schedule_versions or 1
    if base_version < warmup_count:
        return settings.learning_rate * (base_version + 1) / (warmup_count + 1)
    count, factor = base_version - warmup_count, settings.schedule_factor
    progress = min(count / period, 1)
    match settings.learning_rate_schedule:
        case "step":
            return settings.learning_rate * (factor or DEFAULT_STEP_FACTOR) ** (count // period)
        case "cosine":
            remainder = (1 + math.cos(math.pi * progress)) / 2
        case "linear":
            remainder = 1 - progress
        case _:
            return settings.learning_rate
    return settings.learning_rate * (remainder + (1 - remainder) * (factor or 0))
