"""The keys that change a job's computed values, but no size, time or decision of its protocol."""

import msgspec

from orbitsplit.scenario.schema import Scenario

# By section. Any other key separates two jobs, which then cannot be in one cohort.
VALUE_KEYS = {
    "training": (
        "optimizer", "learning_rate", "learning_rate_schedule", "schedule_versions",
        "schedule_factor", "warmup_versions", "momentum", "weight_decay", "proximal_coefficient",
        "fixed_point_bits",
    ),
    "strategy": (
        "learning_rate", "momentum", "decay_versions", "logit_adjustment", "logit_smoothing",
    ),
}  # fmt: skip


def encode_timeline_keys(scenario: Scenario) -> bytes:
    """Return an encoding of the other keys, which is equal for the jobs of a cohort."""
    settings = msgspec.to_builtins(scenario)
    for section, names in VALUE_KEYS.items():
        settings[section] = {
            name: value for name, value in settings.get(section, {}).items() if name not in names
        }
    return msgspec.msgpack.encode(settings, order="deterministic")
