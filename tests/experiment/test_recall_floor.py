"""`stop.min_class_recall` and a species whose recall cannot be measured."""

import math
from types import SimpleNamespace

import pytest
from tests.experiment.test_targets import TARGET, create_arrays, create_scenario  # noqa: F401

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.stop_rule import StopRule
from orbitsplit.scenario.sections.control import Stop
from orbitsplit.simulation.world import build_world


def test_floor_of_a_species_without_clips_is_refused(create_scenario):  # noqa: F811
    arrays = create_arrays()
    arrays["validation_labels"] %= 3
    floor = TARGET | {"stop.min_class_recall": 0.5}
    build_world(create_scenario(arrays, TARGET))
    build_world(create_scenario(arrays, floor | {"stop.exempt_classes": ["tawny pipit"]}))
    with pytest.raises(InputError, match=r"min_class_recall.*validation_labels.*'Tawny Pipit'"):
        build_world(create_scenario(arrays, floor))


def test_absent_species_satisfies_no_floor():
    evaluation = SimpleNamespace(recalls=[1, math.nan], get_columns=lambda: {"macro_recall": 1})

    def is_met(floor, exempt_labels):
        stop = Stop(target_macro_recall=0.5, min_class_recall=floor)
        return StopRule(stop, exempt_labels, False).is_met([evaluation] * 4)

    assert (is_met(0, []), is_met(0.1, [1]), is_met(0.1, [])) == (True, True, False)
