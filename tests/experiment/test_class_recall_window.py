"""`stop.min_class_recall` is averaged over `stop.class_recall_versions` trained versions."""

from types import SimpleNamespace

import pytest

from orbitsplit.experiment.job.stop_rule import StopRule
from orbitsplit.scenario.sections.control import Stop


def find_target_version(**settings):
    rule = StopRule(Stop(target_macro_recall=0.5, **settings), [], uses_validation=False)
    evaluation = SimpleNamespace(recalls=[0.9, 0.9], get_columns=lambda: {"macro_recall": 0.9})
    return next(version for version in range(20) if rule.is_met([evaluation] * (version + 1)))


@pytest.mark.parametrize("version_count", [3, 10])
def test_floor_needs_all_of_its_versions(version_count):
    settings = {"min_class_recall": 0.5, "class_recall_versions": version_count}
    assert find_target_version(**settings) == version_count


def test_target_without_a_floor_needs_two_versions():
    assert find_target_version() == 2
