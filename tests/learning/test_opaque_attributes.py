"""The search for a model's hidden state runs no `__getattr__` of the objects that it holds."""

from torch import nn

from orbitsplit.learning.models.torch_state import describe_state


class Placeholder:
    """Like pydantic's validator of an incomplete class."""

    __slots__ = ("count",)

    def __getattr__(self, name):
        raise RuntimeError(name)


def test_state_behind_a_raising_getattr_is_found():
    layer = nn.Identity()
    layer.config = Placeholder()
    layer.config.count = 1
    before = describe_state(layer)
    assert describe_state(layer) == before
    layer.config.count = 2
    assert describe_state(layer) != before
