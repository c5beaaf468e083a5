"""The default strategy leaves a converged model intact, and still learns new classes."""

import statistics

import numpy as np
import pytest

from orbitsplit import run_job
from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.merge.step_gains import ParameterRoles
from orbitsplit.learning.strategies import RoundSummary, build_strategy
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.verify.earlier_steps import build_earlier_strategy, estimate_convergence_state

SETTINGS = Strategy(learning_rate=1)
SHAPE = (8, 32)
WITHOUT_LAST_CLASS = np.array([1] * 7 + [1e-3])[:, None]


class Server:
    """Applies a strategy to random changes of one weight, which disagree as they do at an optimum."""

    def __init__(self, strategy=None):
        self.strategy = strategy or build_strategy(SETTINGS)
        self.state = self.strategy.create_state({"weight": np.zeros(SHAPE)})
        self.generator = np.random.default_rng(0)

    def commit_versions(self, scales, count=100, staleness=0):
        """Return the root mean square of each row's last step, in multiples of the learning rate."""
        for scale in scales:
            parameters, self.state = self.strategy.update_parameters(
                {"weight": np.zeros(SHAPE)},
                {"weight": scale * self.generator.normal(size=SHAPE)},
                parse_tensors(format_tensors(self.state)),
                RoundSummary(1, count, count, 100, staleness),
            )
        return np.sqrt(np.mean(parameters["weight"] ** 2, axis=1))

    def fit_training_set(self, row_scales=1):
        return self.commit_versions([row_scales * max(0.9**index, 1e-4) for index in range(150)])


def test_first_versions_are_not_damped():
    scales = [WITHOUT_LAST_CLASS * scale for scale in (1, 0.01, 0.001)]
    expected = Server(build_earlier_strategy(SETTINGS, 2)).commit_versions(scales)
    assert np.array_equal(Server().commit_versions(scales), expected)


@pytest.mark.parametrize("unit", [1e-6, 1, 1e6])
def test_step_of_a_fitted_model_vanishes_and_a_rise_of_its_tiny_change_is_no_restart(unit):
    server = Server()
    assert server.fit_training_set(unit).max() < 0.001
    progress = float(server.state["progress"])
    assert server.commit_versions([unit * 1e-2] * 2).max() < 0.1
    assert server.state["progress"] > progress


@pytest.mark.parametrize("idle_version_count", [0, 1000])
def test_only_the_row_of_a_new_class_takes_large_steps(idle_version_count):
    server = Server()
    server.fit_training_set(WITHOUT_LAST_CLASS)
    server.commit_versions([WITHOUT_LAST_CLASS * 1e-4] * (idle_version_count + 1))
    sizes = server.commit_versions([1, 1])
    assert sizes[-1] > 2
    assert 0.1 < sizes[:-1].min() < sizes[:-1].max() < 0.3
    assert server.commit_versions([WITHOUT_LAST_CLASS])[-1] < 0.05  # Its region is absent again.
    assert server.commit_versions([1] * 30).max() < 0.2


def test_large_steps_of_a_new_class_end_sooner_with_stale_changes():
    def measure_decay(staleness):
        server = Server()
        server.fit_training_set(WITHOUT_LAST_CLASS)
        first, last = (server.commit_versions([1] * n, staleness=staleness)[-1] for n in (2, 3))
        return last / first

    assert measure_decay(0) == pytest.approx(0.8**3, rel=0.2)
    assert measure_decay(0.5) == pytest.approx(0.6**3, rel=0.2)


@pytest.mark.parametrize(
    ("progress", "has_new_class", "upstream_names", "expected"),
    [
        (40, True, (), 0.14),
        (24, True, (), 0.07),
        (12, True, (), 0),
        (40, False, (), 0),
        (40, True, ("weight",), 0),
    ],
)
def test_restart_for_a_new_class_shrinks_a_long_fitted_model(
    progress, has_new_class, upstream_names, expected
):
    server = Server(build_strategy(Strategy(), ParameterRoles(upstream_names)))
    server.fit_training_set(WITHOUT_LAST_CLASS if has_new_class else 1)
    server.state["progress"] = np.array(float(progress))
    parameters, state = server.strategy.update_parameters(
        {"weight": np.full(SHAPE, 100.0)},
        {"weight": 10 * server.generator.normal(size=SHAPE)},
        server.state,
        RoundSummary(1, 100, 100, 100),
    )
    assert state["progress"] < progress
    assert 1 - parameters["weight"].mean() / 100 == pytest.approx(expected, abs=0.01)


def test_row_of_an_absent_class_is_not_amplified():
    server = Server()
    server.commit_versions([1] * 40)
    sizes = server.commit_versions([WITHOUT_LAST_CLASS] * 5)
    assert sizes[-1] < 0.05 * sizes[:-1].min()


def test_step_is_damped_during_an_outage_until_the_smaller_fleet_is_permanent():
    server = Server()
    usual_size = server.commit_versions([1] * 40).mean()
    assert server.commit_versions([1], count=200).mean() > 0.9 * usual_size  # two of each relay
    assert server.commit_versions([1]).mean() > 0.9 * usual_size
    assert server.commit_versions([1] * 20, count=25).mean() < 0.15 * usual_size
    size = server.commit_versions([1] * 130, count=25).mean()
    assert size == pytest.approx(1 / (1 + server.state["progress"]), rel=0.1)


@pytest.mark.parametrize("scale", [0, 1e4])
def test_two_versions_of_outliers_do_not_damp_the_later_steps(scale):
    server = Server()
    size = server.commit_versions([1] * 20 + [scale] * 2 + [1] * 40).mean()
    assert size == pytest.approx(1 / (1 + server.state["progress"]), rel=0.1)


def test_recurring_outliers_of_known_classes_keep_the_step_small():
    server = Server()
    server.commit_versions([1] * 150)
    for _ in range(3):
        assert server.commit_versions([1] * 30 + [50, 50]).max() < 0.07


def test_fitted_model_of_an_earlier_release_restarts_only_for_a_new_class():
    server = Server(build_earlier_strategy(SETTINGS, 2))
    server.fit_training_set(WITHOUT_LAST_CLASS)
    server.strategy, initial = build_strategy(SETTINGS), Server().state
    server.state = initial | estimate_convergence_state(server.state, initial) | server.state
    assert server.commit_versions([WITHOUT_LAST_CLASS * 2e-3] * 2).max() < 0.1
    assert server.commit_versions([1, 1])[-1] > 2


def test_late_region_is_learned_without_a_fall_of_macro_recall(repository_directory, tmp_path):
    south = {"name": "south", "latitude_deg": -25, "longitude_deg": -60, "relay_count": 1}
    overrides = {
        "fleet.regions": [
            {"name": "north", "latitude_deg": 35, "longitude_deg": 20, "relay_count": 5},
            south | {"exclusive_species": [0]},
        ],
        "faults": [
            {"kind": "link_outage", "at_s": 0, "duration_s": 30000, "targets": ["region:south"]}
        ],
        "data.synthetic.class_count": 16,
        "data.synthetic.test_clips_per_class": 100,
        "data.species_per_relay": 6,
        "model.conv_channels": [8, 16],
        "stop.max_versions": 73,
    }
    scenario_path = repository_directory / "tests/scenarios/tiny.toml"
    run = run_job(scenario_path, tmp_path, overrides=overrides, process_limit=1, report=False)
    assert run.verdict.passed, run.verdict.format_text()
    recalls = [row["macro_recall"] for row in run.metrics]
    decreases = [
        statistics.median(recalls[version - 20 : version]) - recalls[version]
        for version in range(30, 74)
    ]
    assert max(decreases) < 0.04
    assert run.metrics[60]["recall_0"] == 0 and run.metrics[73]["recall_0"] > 0.3
