"""The examples in examples/satellites/, against the manual's formulas in plain PyTorch."""

import math

import numpy as np
import pytest

import orbitsplit
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run

torch = pytest.importorskip("torch")

SATELLITE_COUNT, BATCH_SIZE, LEARNING_RATE = 5, 4, 0.02
STEP_COUNTS = [1, 3, 2, 4, 2]  # A satellite holds one clip many times, so its batches are equal.
CLIP_COUNTS = [BATCH_SIZE * count for count in STEP_COUNTS]
ROUNDING_NORM = 1e-5  # of the payloads' fixed point; a usual step is 1e-2
SMALL_FLEET = {
    "constellation.satellite_count": SATELLITE_COUNT,
    "data.synthetic.class_count": 4,
    "data.synthetic.image_shape": [12, 12],
    "data.synthetic.train_clips_per_class": 10,
    "data.synthetic.test_clips_per_class": 4,
    "model.conv_channels": [4, 8],
    "training.batch_size": BATCH_SIZE,
    "training.sensor_step_s": 900,
}


@pytest.fixture
def small_fleet(tmp_path):
    rows = [f"{k},{7 * k}\n" for k, count in enumerate(CLIP_COUNTS) for _ in range(count)]
    (tmp_path / "clips.csv").write_text("".join(["sensor,clip_index\n", *rows]))
    return SMALL_FLEET | {"data.partition_path": str(tmp_path / "clips.csv")}


class Reference:
    """It takes from a run only version 0, and which satellite delivered when, from which base."""

    def __init__(self, path, overrides, directory):
        scenario = orbitsplit.load_scenario(path, overrides)
        orbitsplit.run_job(scenario, directory, process_limit=1, report=False)
        assert verify_run(directory).passed
        self.run, self.dataset = orbitsplit.load_run(directory), build_world(scenario).dataset
        self.model = self.run.load_model(0)
        self.versions = [self.get_vector(self.model)]
        self.rounds = [
            [(int(item["relay"][6:]), item["base_version"]) for item in manifest["contributions"]]
            for manifest in self.run.manifests[1 : self.run.final_version + 1]
        ]

    def get_vector(self, model):
        return torch.cat([value.detach().flatten() for value in model.parameters()])

    def train_locally(self, satellite, base_version):
        model = self.model
        torch.nn.utils.vector_to_parameters(self.versions[base_version].clone(), model.parameters())
        clip = torch.tensor(np.array(self.dataset.train_images[7 * satellite][None]))
        label = torch.tensor([int(self.dataset.train_labels[7 * satellite])])
        optimizer = torch.optim.SGD(model.parameters(), LEARNING_RATE)
        for _ in range(STEP_COUNTS[satellite]):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(clip), label).backward()
            optimizer.step()
        return self.get_vector(model)

    def check_version(self, expected):
        actual = self.get_vector(self.run.load_model(len(self.versions)))
        tolerance = ROUNDING_NORM + 0.005 * (expected - self.versions[-1]).norm()
        assert (actual - expected).norm() < tolerance
        self.versions.append(expected)

    def has_stale_contribution(self):
        return any(base < index for index, items in enumerate(self.rounds) for _, base in items)


@pytest.fixture
def create_reference(repository_directory, small_fleet, tmp_path):
    def run_example(name, overrides):
        path = repository_directory / f"examples/satellites/{name}.toml"
        return Reference(path, small_fleet | overrides, tmp_path / "run")

    return run_example


def test_fedavg_is_the_weighted_mean_of_all_local_models(create_reference):
    reference = create_reference("fedavg", {"stop.max_versions": 3})
    assert reference.rounds == [[(k, base) for k in range(SATELLITE_COUNT)] for base in range(3)]
    for items in reference.rounds:
        models = [CLIP_COUNTS[k] * reference.train_locally(k, base) for k, base in items]
        reference.check_version(sum(models) / sum(CLIP_COUNTS))


def test_fedbuff_averages_discounted_changes(create_reference):
    reference = create_reference("fedbuff", {"stop.max_versions": 6, "round.buffer_size": 2})
    assert list(map(len, reference.rounds)) == [2] * 6
    assert reference.has_stale_contribution()
    for latest, items in enumerate(reference.rounds):
        changes = [
            (reference.train_locally(k, base) - reference.versions[base])
            / math.sqrt(1 + latest - base)
            for k, base in items
        ]
        reference.check_version(reference.versions[latest] + sum(changes) / 2)


def test_fedsat_is_the_weighted_mean_of_the_latest_local_models(create_reference):
    arguments = {"training.algorithm_arguments.clip_counts": CLIP_COUNTS}
    reference = create_reference("fedsat", {"stop.max_versions": 12} | arguments)
    assert len(reference.rounds) == 12
    assert reference.has_stale_contribution()
    models = [reference.versions[0]] * SATELLITE_COUNT
    own_versions = [0] * SATELLITE_COUNT
    for version, ((k, base),) in enumerate(reference.rounds, 1):
        assert base >= own_versions[k]  # A satellite leaves a pass with its own update.
        own_versions[k] = version
        models[k] = reference.train_locally(k, base)
        total = sum(count * model for count, model in zip(CLIP_COUNTS, models, strict=True))
        reference.check_version(total / sum(CLIP_COUNTS))


def test_fedspace_normalizes_the_discounts(create_reference):
    reference = create_reference("fedspace", {"stop.max_versions": 6})
    assert len(reference.rounds) == 6
    assert reference.has_stale_contribution()
    for latest, items in enumerate(reference.rounds):
        discounts = [(1 + latest - base) ** -0.5 for _, base in items]
        changes = [
            discount * (reference.train_locally(k, base) - reference.versions[base])
            for discount, (k, base) in zip(discounts, items, strict=True)
        ]
        reference.check_version(reference.versions[latest] + sum(changes) / sum(discounts))


def test_sweep_has_the_digests_of_resumed_and_forked_jobs(
    repository_directory, small_fleet, tmp_path
):
    directory = repository_directory / "examples/satellites"
    overrides = small_fleet | {"stop.max_versions": 4, "constellation.satellite_count": 10}
    del overrides["data.partition_path"]
    overrides |= {"data.clips_per_sensor": 8, "data.partition": "iid"}
    result = orbitsplit.run_sweep(
        directory / "sweep.toml", tmp_path / "sweep", overrides=overrides, process_limit=2
    )
    assert [(row["status"], row["verified"]) for row in result.rows] == [("finished", True)] * 4
    for row, job in zip(result.rows, result.jobs, strict=True):
        name = row["variant"]
        path, run_path = directory / f"{name}.toml", tmp_path / name
        options = {"process_limit": 1, "report": False}
        orbitsplit.run_job(
            path, run_path, overrides=overrides | {"stop.max_versions": 2}, **options
        )
        resumed = orbitsplit.run_job(path, run_path, overrides=overrides, resume=True, **options)
        expected = orbitsplit.load_run(job.directory).summary["final_digest"]
        assert resumed.summary["final_digest"] == expected
        fork_path, changed = tmp_path / f"{name}-fork", overrides | {"training.learning_rate": 0.01}
        forked = orbitsplit.run_job(
            path, fork_path, overrides=changed, fork=run_path, at_version=2, **options
        )
        assert forked.summary["version_count"] == 4
        manifests = orbitsplit.load_run(fork_path).manifests[3:5]
        is_affected = any(c["base_version"] >= 2 for m in manifests for c in m["contributions"])
        assert (forked.summary["final_digest"] != expected) == is_affected
        assert verify_run(run_path).passed
        assert verify_run(fork_path).passed


def test_scenario_of_the_reference_page_is_valid(repository_directory, tmp_path):
    page = (repository_directory / "docs/reference/satellite-clients.md").read_text("utf-8")
    (path := tmp_path / "page.toml").write_text(page.split("```toml\n")[1].partition("```")[0])
    assert orbitsplit.plan_job(path)["warnings"] == []
