"""Counting FLOPs refuses no model that PyTorch trains, and misses no product."""

import pytest

from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world

PRODUCT_COUNT = 2 * 12 * 12 * 12  # of one clip with a 12 x 12 matrix
MODELS = """
import torch
from torch import nn

class Branch(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.eye(12))
    def forward(self, x):
        operands = (x, self.weight)
        return torch.cond(x.sum() > -1e9, lambda x, w: x @ w, lambda x, w: x.cos(), operands)

class Backbone(nn.Module):
    def __init__(self):
        super().__init__()
        self.body = nn.Linear(12, 12).requires_grad_(False)
    def forward(self, x):
        with torch.inference_mode():
            features = self.body(x)
        return features.clone()

def create_model(shape, class_count, layer_name):
    return nn.Sequential(globals()[layer_name](), nn.Flatten(), nn.Linear(144, class_count))
"""


@pytest.fixture
def count_front_products(repository_directory, tmp_path):
    (tmp_path / "models.py").write_text(MODELS)

    def count_products(layer_name):
        overrides = {
            "model.factory": f"{tmp_path / 'models.py'}:create_model",
            "model.arguments.layer_name": layer_name,
        }
        scenario = load_scenario(repository_directory / "tests/scenarios/tiny.toml", overrides)
        return build_world(scenario).learner.setup.model.flop_counts[0].product_count

    return count_products


@pytest.mark.filterwarnings("ignore")  # of TorchDynamo
def test_branch_of_a_higher_order_operator_is_counted(count_front_products):
    """The backward pass of `torch.cond` repeats the product, for the weight's gradient."""
    assert count_front_products("Branch") == 3 * PRODUCT_COUNT


def test_product_under_inference_mode_is_counted(count_front_products):
    assert count_front_products("Backbone") == PRODUCT_COUNT
