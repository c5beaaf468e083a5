"""An exception in a user's code is reported with its file and line."""

import pytest

import orbitsplit

SOURCE = """\
import numpy as np
def fail(*arguments):
    return np.stack([])
class FailingPolicy:
    get_priority = fail
class Stateless:
    def create_state(self, parameters): return {}
    update_parameters = fail
class FailingWeight(Stateless):
    get_weight = fail
class FailingState(Stateless):
    create_state = fail
class MissingState(Stateless):
    def update_parameters(self, parameters, change, state, summary): return parameters
class NoneState(Stateless):
    def create_state(self, parameters): pass
def create_failing_model(input_shape, class_count):
    from torch import nn
    return nn.Sequential(nn.Flatten(), type("Layer", (nn.Module,), {"forward": fail})())
"""


@pytest.fixture
def get_failure(repository_directory, tmp_path):
    def run_factory(key, name, source=SOURCE):
        (tmp_path / "user.py").write_text(source)
        try:
            return orbitsplit.run_job(
                repository_directory / "tests/scenarios/tiny.toml",
                tmp_path / "run",
                overrides={key: f"{tmp_path / 'user.py'}:{name}"},
                process_limit=1,
                verify=False,
                report=False,
            ).summary["reason"]
        except orbitsplit.InputError as error:
            return str(error)

    return run_factory


@pytest.mark.parametrize(
    ("key", "name"),
    [
        ("model.factory", "create_failing_model"),
        ("strategy.factory", "fail"),
        ("strategy.factory", "Stateless"),
        ("strategy.factory", "FailingWeight"),
        ("strategy.factory", "FailingState"),
        ("admission.factory", "FailingPolicy"),
    ],
)
def test_failure_names_the_innermost_user_line(get_failure, key, name):
    assert "user.py, line 3, in fail)" in get_failure(key, name)


def test_import_failure_names_its_line(get_failure):
    assert "user.py, line 2, in <module>)" in get_failure("strategy.factory", "f", "\nimport nupmy")


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("MissingState", "returned a dict, expected the pair (parameters, state)"),
        ("NoneState", "expected a dictionary of state tensors, not a NoneType"),
    ],
)
def test_wrong_return_value_is_explained(get_failure, name, message):
    assert message in get_failure("strategy.factory", name)
