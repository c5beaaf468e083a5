"""A metric that equals its target meets it, however its mean was rounded."""

from types import SimpleNamespace

import numpy as np
import pytest

from orbitsplit.experiment.job.stop_rule import StopRule
from orbitsplit.scenario.sections.control import Stop


def is_met(recall, **settings):
    recalls = [recall] * 3
    columns = {"macro_recall": float(np.mean(recalls))}
    evaluation = SimpleNamespace(recalls=recalls, get_columns=lambda: columns)
    return StopRule(Stop(**settings), [], uses_validation=False).is_met([evaluation] * 4)


@pytest.mark.parametrize(
    "settings",
    [
        {"target_macro_recall": 0.7},
        {"target_macro_recall": 0.1, "min_class_recall": 0.7, "class_recall_versions": 3},
    ],
)
def test_equal_value_meets_the_target_and_a_lower_one_does_not(settings):
    assert is_met(7 / 10, **settings)
    assert not is_met(699_999_999 / 10**9, **settings)
