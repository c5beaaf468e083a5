"""The type check of an argument whose annotation also allows None."""

import pytest

from orbitsplit.errors import InputError
from orbitsplit.simulation.world import build_world


@pytest.mark.parametrize(
    "annotation", ["Optional[float]", "Union[None, float]", "None | float", "'Optional[float]'"]
)
def test_optional_argument_is_checked(load_tiny, write_plugin, annotation):
    source = f"""
        from typing import Optional, Union

        class Plugin:
            def __init__(self, limit: {annotation} = None):
                pass

            def correct_change(self, change, context):
                return change
    """
    overrides = {"training.algorithm_factory": write_plugin(source)}
    build_world(load_tiny(overrides | {"training.algorithm_arguments.limit": 1}))
    with pytest.raises(InputError, match=r"limit = .* expects a number"):
        build_world(load_tiny(overrides | {"training.algorithm_arguments.limit": "1e-3"}))
