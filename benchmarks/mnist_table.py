"""Reproduce the MNIST row of Flower's NIID-Bench FedAvg baseline with SplitFed V1.

    python benchmarks/mnist_table.py MNIST.npz --partition iid
    python benchmarks/mnist_table.py MNIST.npz --partition 3-labels

10 clients, 50 rounds of 10 epochs, batch 64, SGD 0.01, momentum 0.9, weight decay 1e-5. The clients
are spread over 5 relays so that the relays can train in parallel; the nested average is the same.
"""

import argparse
import multiprocessing
import tempfile
from pathlib import Path

import numpy as np
from ideal_fleet import IdealFleet
from torch import nn

from orbitsplit.scenario import load_scenario
from orbitsplit.tables.writer import write_table

CLIENT_COUNT = 10
RELAY_COUNT = 5
EPOCH_COUNT = 10
BATCH_SIZE = 64
PUBLISHED_ACCURACIES = {"iid": 99.09, "3-labels": 97.86}

fleet: IdealFleet  # inherited by the forked workers


def create_model(input_shape: tuple[int, int, int], class_count: int) -> nn.Sequential:
    """Return the baseline's LeNet."""
    channel_count, height, width = input_shape
    feature_count = 16 * (height // 4 - 3) * (width // 4 - 3)
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(channel_count, 6, 5), nn.MaxPool2d(2), nn.ReLU()),
        nn.Sequential(nn.Conv2d(6, 16, 5), nn.MaxPool2d(2), nn.ReLU()),
        nn.Flatten(),
        nn.Sequential(nn.Linear(feature_count, 120), nn.ReLU()),
        nn.Sequential(nn.Linear(120, 84), nn.ReLU()),
        nn.Linear(84, class_count),
    )


def assign_clients(labels: np.ndarray, partition: str, seed: int) -> np.ndarray:
    """Return each image's client. With 3 labels, client i has label i and two random others."""
    generator = np.random.default_rng(seed)
    if partition == "iid":
        return generator.permutation(len(labels)) % CLIENT_COUNT
    client_labels = [
        {client, *generator.permutation(np.delete(np.arange(10), client))[:2].tolist()}
        for client in range(CLIENT_COUNT)
    ]
    clients = np.empty(len(labels), np.int64)
    for label in range(10):
        holders = [client for client in range(CLIENT_COUNT) if label in client_labels[client]]
        indices = generator.permutation(np.flatnonzero(labels == label))
        clients[indices] = np.resize(holders, len(indices))
    return clients


def build_fleet(data_path: Path, partition: str, seed: int) -> IdealFleet:
    with np.load(data_path) as archive:
        clients = assign_clients(archive["train_labels"], partition, seed)
    with tempfile.TemporaryDirectory() as directory:
        partition_path = Path(directory) / "partition.csv"
        rows = [
            {"sensor": client, "clip_index": index} for index, client in enumerate(clients.tolist())
        ]
        write_table(partition_path, rows)
        overrides = {
            "seed": seed,
            "fleet.regions": [{"name": "lab", "relay_count": RELAY_COUNT}],
            "fleet.sensors_per_relay": CLIENT_COUNT // RELAY_COUNT,
            "data.path": str(data_path.resolve()),
            "data.partition_path": str(partition_path),
            "model.factory": f"{Path(__file__).resolve()}:create_model",
            "training.scheme": "splitfed_v1",
            "training.sensors_per_round": CLIENT_COUNT // RELAY_COUNT,
            "training.steps_per_round": round(
                EPOCH_COUNT * len(clients) / CLIENT_COUNT / BATCH_SIZE
            ),
            "training.batch_size": BATCH_SIZE,
            "training.learning_rate": 0.01,
            "training.momentum": 0.9,
            "training.weight_decay": 1e-5,
            "strategy.optimizer": "fedavg",
            "strategy.logit_adjustment": 0,
        }
        return IdealFleet(load_scenario(None, overrides))


def train_relay(relay: int) -> tuple[bytes, int]:
    base_version = len(fleet.versions) - 1
    return fleet.train_relay(relay, base_version), base_version


def main() -> None:
    global fleet
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_path", type=Path)
    parser.add_argument("--partition", choices=PUBLISHED_ACCURACIES, default="iid")
    parser.add_argument("--rounds", type=int, default=50)
    parser.add_argument("--processes", type=int, default=RELAY_COUNT)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    fleet = build_fleet(arguments.data_path, arguments.partition, arguments.seed)
    for version in range(1, arguments.rounds + 1):
        with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
            contributions = pool.map(train_relay, range(RELAY_COUNT), chunksize=1)
        accuracy = fleet.learner.evaluate(fleet.commit_version(contributions)).accuracy
        print(f"round={version} accuracy={100 * accuracy:.2f}", flush=True)
    print(f"published accuracy after 50 rounds: {PUBLISHED_ACCURACIES[arguments.partition]}")


if __name__ == "__main__":
    main()
