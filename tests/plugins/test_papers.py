"""Each example's versions against plain PyTorch that follows its paper.

A relay has one sensor, whose clips are one batch, so a round is a few steps of gradient descent on
the whole model. The manifests say which relay trained on which version.
"""

import math
import tomllib

import pytest
import torch
from torch.autograd.functional import jacobian
from torch.func import functional_call
from torch.nn.functional import cross_entropy

from orbitsplit.scenario.keys import flatten_tables, format_key
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run

RELAY_COUNT, STEP_COUNT, LEARNING_RATE = 6, 3, 0.2
SETTINGS = {
    "fleet.sensors_per_relay": 1,
    "mobility.mobile_fraction": 0,
    "data.clips_per_sensor": 6,
    "data.species_per_sensor": [2, 2],
    "training.sensors_per_round": 1,
    "training.batch_size": 6,
    "training.steps_per_round": STEP_COUNT,
    "training.learning_rate": LEARNING_RATE,
    "stop.max_versions": 5,
}


class Replay:
    """A run's versions as flat vectors, and the gradient of any loss on a relay's clips."""

    def __init__(self, run, world):
        self.run, self.world, self.model = run, world, run.load_model(0)
        self.sizes = [value.numel() for value in self.model.parameters()]

    def load_vector(self, number):
        tensors = self.run.load_version(number)
        names = dict(self.model.named_parameters())
        return torch.cat([torch.tensor(tensors[name]).flatten() for name in names])

    def get_batch(self, relay):
        dataset, indices = self.world.dataset, self.world.partition.get_clip_indices(relay)
        labels = torch.tensor(dataset.train_labels[indices], dtype=torch.int64)
        return torch.tensor(dataset.train_images[indices]), labels

    def compute_logits(self, vector, clips):
        pairs = zip(self.model.named_parameters(), vector.split(self.sizes), strict=True)
        tensors = {name: part.view_as(value) for (name, value), part in pairs}
        return functional_call(self.model, tensors, clips)

    def compute_gradient(self, vector, relay):
        clips, labels = self.get_batch(relay)
        return jacobian(lambda x: cross_entropy(self.compute_logits(x, clips), labels), vector)

    def descend(self, x, compute_gradient):
        """Return the change of `STEP_COUNT` steps from `x`."""
        y = x
        for _ in range(STEP_COUNT):
            y = y - LEARNING_RATE * compute_gradient(y)
        return y - x

    def check_versions(self, compute_step, tolerance=2e-5):
        """`compute_step(clients)` gets the (relay, base version, its weights) of one version."""
        assert verify_run(self.run.path).passed
        for number in range(1, 6):
            entries = self.run.read_manifest(number)["contributions"]
            bases = [(int(item["relay"].split("-")[1]), item["base_version"]) for item in entries]
            expected = compute_step([(*pair, self.load_vector(pair[1])) for pair in bases])
            actual = self.load_vector(number) - self.load_vector(number - 1)
            assert expected.abs().max() > 50 * tolerance
            torch.testing.assert_close(actual, expected, atol=tolerance, rtol=0)


@pytest.fixture
def run_example(repository_directory, load_tiny, run_tiny, monkeypatch):
    def run_with_overrides(name, overrides):
        monkeypatch.chdir(repository_directory / "examples")
        with open(f"{name}.toml", "rb") as stream:
            settings = {format_key(k): value for k, value in flatten_tables(tomllib.load(stream))}
        settings |= SETTINGS | overrides
        return Replay(run_tiny(name, settings), build_world(load_tiny(settings)))

    return run_with_overrides


def test_fedbuff_follows_its_paper(run_example):
    replay, stalenesses = run_example("fedbuff", {"round.buffer_size": 4}), []

    def compute_step(clients):
        assert len(clients) == 4
        version, buffer = len(stalenesses) // 4, 0
        for relay, base_version, x in clients:
            stalenesses.append(version - base_version)
            change = replay.descend(x, lambda y, relay=relay: replay.compute_gradient(y, relay))
            buffer = buffer + change / math.sqrt(1 + stalenesses[-1])
        return buffer / 4

    replay.check_versions(compute_step, tolerance=1e-4)  # Weights are multiples of 1/256.
    assert len(set(stalenesses)) > 1


@pytest.mark.parametrize(
    "overrides", [{}, {"round.commit_rule": "buffer", "round.buffer_size": 4}], ids=str
)
def test_scaffold_follows_its_paper(run_example, overrides):
    replay = run_example("scaffold", overrides)
    server_variates, client_variates = [0], [0] * RELAY_COUNT

    def compute_step(clients):
        changes, variate_changes = [], []
        for i, base_version, x in clients:
            c, c_i = server_variates[base_version], client_variates[i]
            changes.append(replay.descend(x, lambda y: replay.compute_gradient(y, i) - c_i + c))  # noqa: B023
            client_variates[i] = c_i - c - changes[-1] / (STEP_COUNT * LEARNING_RATE)
            variate_changes.append(client_variates[i] - c_i)
        server_variates.append(server_variates[-1] + sum(variate_changes) / RELAY_COUNT)
        return sum(changes) / len(clients)

    replay.check_versions(compute_step)


def test_top_k_with_error_feedback_follows_its_paper(run_example):
    replay, memories = run_example("top_k", {}), [0] * RELAY_COUNT

    def keep_largest(tensor):
        indices = tensor.abs().topk(math.ceil(0.05 * len(tensor))).indices
        return torch.zeros_like(tensor).index_put((indices,), tensor[indices])

    def compute_step(clients):
        total = 0
        for i, _, x in clients:
            change = memories[i] + replay.descend(x, lambda y, i=i: replay.compute_gradient(y, i))
            sent = torch.cat([keep_largest(part) for part in change.split(replay.sizes)])
            memories[i], total = change - sent, total + sent
        return total / len(clients)

    replay.check_versions(compute_step)
    assert replay.run.info["update_byte_count"] < 4 * sum(replay.sizes) / 5


def test_mixup_follows_its_paper(run_example, write_plugin, repository_directory):
    # The subclass fixes the order of the batch and the random draws, so that they can be repeated.
    source = f"""
        import runpy, torch

        class Plugin(runpy.run_path("{repository_directory}/examples/mixup.py")["Mixup"]):
            context = None

            def augment_batch(self, clips, targets, context):
                if context is not self.context:
                    self.context, self.step = context, 0
                order = clips.flatten(1)[:, 0].argsort()
                torch.manual_seed(100 * context.relay + 10 * context.base_version + self.step)
                self.step += 1
                return super().augment_batch(clips[order], targets[order], context)
    """
    overrides = {"training.algorithm_factory": write_plugin(source), "strategy.optimizer": "fedavg"}
    overrides["files.external"] = [repository_directory / "examples"]
    replay = run_example("mixup", overrides | {"training.algorithm_arguments.alpha": 1})

    def compute_loss(vector, relay, seed):
        clips, labels = replay.get_batch(relay)
        order = clips.flatten(1)[:, 0].argsort()
        torch.manual_seed(seed)
        weight, pairing = torch.distributions.Beta(1.0, 1.0).sample(), order[torch.randperm(6)]
        logits = replay.compute_logits(
            vector, weight * clips[order] + (1 - weight) * clips[pairing]
        )
        first, second = (cross_entropy(logits, labels[indices]) for indices in (order, pairing))
        return weight * first + (1 - weight) * second

    def compute_change(relay, base_version, x):
        seeds = iter(range(100 * relay + 10 * base_version, 10_000))
        return replay.descend(
            x, lambda y: jacobian(lambda z: compute_loss(z, relay, next(seeds)), y)
        )

    replay.check_versions(lambda clients: sum(compute_change(*c) for c in clients) / len(clients))
