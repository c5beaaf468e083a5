"""The settings with which a run of format 1 is verified and resumed as it was started."""

from msgspec.structs import replace

from orbitsplit.scenario.loading import reset_ignored_keys
from orbitsplit.scenario.schema import Scenario
from orbitsplit.scenario.sections.learning import BASE_FIXED_POINT_BITS


def apply_format_1_defaults(scenario: Scenario) -> Scenario:
    """Return `scenario` with the defaults and the arithmetic of format 1. It is idempotent."""
    training, strategy = scenario.training, scenario.strategy
    training = replace(
        training,
        fixed_point_bits=BASE_FIXED_POINT_BITS,
        sensor_step_s=4.0 if training.sensor_step_s is None else training.sensor_step_s,
        relay_step_s=1.0 if training.relay_step_s is None else training.relay_step_s,
    )
    strategy = replace(
        strategy,
        optimizer="fedmuon" if strategy.optimizer == "adaptive" else strategy.optimizer,
        decay_versions=strategy.decay_versions or 2.0,
        staleness_scales_step=False,
        logit_adjustment=1.0 if strategy.logit_adjustment is None else strategy.logit_adjustment,
        logit_smoothing=0.0,
    )
    return reset_ignored_keys(replace(scenario, training=training, strategy=strategy))
