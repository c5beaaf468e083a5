"""Memory and disk space that a job uses, and that its estimates must cover.

Most tests compare two jobs that differ in one size. The estimate must grow with that size, unless
the usage does not.
"""

import bisect
import gc
import json
import pickle
import subprocess
import sys
import tracemalloc
import weakref
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace
from tests.experiment.releases import OPTIONS
from tests.experiment.studies import TINY_SCENARIO
from tests.experiment.test_estimate_limits import count_file_bytes

from orbitsplit import InputError, load_scenario, plan_job, run_job
from orbitsplit.data import clip_array, datasets
from orbitsplit.data.datasets import load_dataset
from orbitsplit.experiment.analysis.preview.costs import estimate_costs, measure_job_size
from orbitsplit.experiment.analysis.preview.forecast import forecast_job
from orbitsplit.experiment.execution import capacity
from orbitsplit.experiment.execution.capacity import (
    USABLE_MEMORY_FRACTION,
    Resources,
    can_fit_jobs,
    count_stored_bytes,
    estimate_sweep_bytes,
)
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.execution.size_prediction import predict_job_size
from orbitsplit.experiment.job.output_directory import write_scenario
from orbitsplit.experiment.tasks import preload_inputs
from orbitsplit.simulation.world import build_world
from orbitsplit.system_limits import Allowance

MIB = 1 << 20
RSS_TOLERANCE_BYTE_COUNT = 40 * MIB
REGION_CENTERS_DEG = [(35, 20), (-25, -60), (10, 100), (40, -100)]
NO_CHECKPOINTS = {"runtime.checkpoint_interval_s": 100_000}
STATIONS = [
    {"name": "north", "latitude_deg": 38.67, "longitude_deg": -4.16},
    {"name": "south", "latitude_deg": -52.94, "longitude_deg": -70.87},
]
RINGS = {"ground.stations": STATIONS, "links.crosslink_topology": "intra_plane"}
SEASON = {
    "start_utc": datetime(2026, 12, 1, tzinfo=UTC),
    "end_utc": datetime(2027, 4, 1, tzinfo=UTC),
}
ONE_STEP = {"training.sensors_per_round": 1, "training.steps_per_round": 1}
FAST_LINKS = {
    "links.relay_uplink_kbit_s": 1e6,
    "links.relay_downlink_kbit_s": 1e6,
    "links.satellite_uplink_kbit_s": 1e7,
    "links.satellite_downlink_kbit_s": 1e7,
    "links.crosslink_kbit_s": 1e8,
}
# It runs in a new interpreter, because RUSAGE_CHILDREN includes all earlier children.
RSS_PROGRAM = """
import json, pickle, resource, sys
from orbitsplit import InputError, run_job
from orbitsplit.experiment.execution import capacity
from orbitsplit.system_limits import Allowance

path, directory, overrides, limit = pickle.load(sys.stdin.buffer)
capacity.read_memory_allowance = lambda: Allowance(limit, "memory.max")
try:
    run = run_job(path, directory, overrides=overrides, process_limit=1, verify=False, report=False)
    outcome = run.summary["status"]
except InputError as error:
    outcome = str(error)
print(json.dumps([outcome, 1024 * resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss]))
"""


def create_fleet_overrides(relays_per_region, region_count=1):
    regions = [
        {"name": f"region_{index}", "latitude_deg": latitude, "longitude_deg": longitude}
        | {"radius_km": 50, "relay_count": relays_per_region}
        for index, (latitude, longitude) in enumerate(REGION_CENTERS_DEG[:region_count])
    ]
    return {"fleet.regions": regions, "fleet.sensors_per_relay": 2}


def estimate_job_costs(overrides):
    return plan_job(TINY_SCENARIO, overrides=overrides, process_limit=1)["costs"]


def measure_peak_rss(directory, overrides, expected_outcome="finished", limit_byte_count=1 << 36):
    """Return the largest resident set, in bytes, of any process of a job in one node process."""
    arguments = pickle.dumps((TINY_SCENARIO, directory, overrides, limit_byte_count))
    output = subprocess.check_output([sys.executable, "-c", RSS_PROGRAM], input=arguments)
    outcome, byte_count = json.loads(output.splitlines()[-1])
    if expected_outcome not in outcome:
        pytest.fail(f"expected the outcome {expected_outcome!r}, got {outcome!r}")
    return byte_count


def run_unverified_job(directory, overrides, **options):
    run = run_job(TINY_SCENARIO, directory, overrides=overrides, verify=False, **OPTIONS, **options)
    if run.summary["status"] != "finished":
        pytest.fail(f"the job did not finish: {run.summary['reason']}")


def build_dataset_world(directory, seed, clip_count):
    generator, arrays = np.random.default_rng(seed), {}
    for split, count in (("train", clip_count), ("test", 40)):
        arrays[f"{split}_images"] = generator.random((count, 32, 32), np.float32)
        arrays[f"{split}_labels"] = np.arange(count) % 4
    path = directory / f"calls-{seed}-{clip_count}.npz"
    np.savez(path, **arrays)
    scenario_path = path.with_suffix(".toml")
    scenario_path.write_text(f'base = "{TINY_SCENARIO}"\ndata.path = "{path.name}"\n')
    return build_world(load_scenario(scenario_path), directory)


def find_admission_threshold(worlds):
    """Return the least memory, in bytes, in which the scheduler runs all `worlds` at once."""
    jobs = tuple(
        Task(
            kind="job",
            directory=f"job-{index}",
            cache_directory="cache",
            hang_timeout_s=60,
            process_limit=1,
            size=measure_job_size(world),
        )
        for index, world in enumerate(worlds)
    )
    return bisect.bisect_left(
        range(1 << 36), True, key=lambda count: can_fit_jobs(jobs, Resources(998, 32, count))
    )


def test_default_process_count_fits_the_memory_limit(tmp_path):
    limit_byte_count = 2048 * MIB
    overrides = create_fleet_overrides(200) | {"stop.max_versions": 200}
    world = build_world(load_scenario(TINY_SCENARIO, overrides), tmp_path)
    machine = Resources(998, 4, int(USABLE_MEMORY_FRACTION * limit_byte_count))
    assert (
        estimate_costs(world, forecast_job(world), None, machine)["memory_byte_count"]
        <= limit_byte_count
    )


@pytest.mark.parametrize("job_count", [1, 3], ids=["job", "sweep_of_datasets"])
def test_admission_reserves_memory_for_each_dataset(tmp_path, job_count):
    small, large = (
        [build_dataset_world(tmp_path, seed, clip_count) for seed in range(job_count)]
        for clip_count in (160, 5000)
    )
    small_byte_count, large_byte_count = (
        sum(world.dataset.count_private_bytes() for world in worlds) for worlds in (small, large)
    )
    reserved_byte_count = find_admission_threshold(large) - find_admission_threshold(small)
    assert reserved_byte_count >= 0.8 * (large_byte_count - small_byte_count)


def test_admission_reserves_the_data_of_a_factory_for_each_job():
    size = JobSize(40, 6, 4000, 52, dataset_byte_count=200 * MIB)
    shared, own = (
        estimate_sweep_bytes([replace(size, dataset_key=key)] * 3, 4, Resources(998, 32, 1 << 36))
        for key in ("calls.npz", "")
    )
    assert own - shared == 2 * size.dataset_byte_count


def test_fork_server_holds_one_channels_last_copy_for_all_workers(tmp_path):
    arrays = {}
    for split in ("train", "test"):
        arrays[f"{split}_images"] = np.random.default_rng(0).random((40, 3, 8, 8), np.float32)
        arrays[f"{split}_labels"] = np.arange(40) % 4
    np.savez(tmp_path / "calls.npz", **arrays)
    scenario = load_scenario(TINY_SCENARIO, {"data.path": str(tmp_path / "calls.npz")})
    write_scenario(tmp_path, scenario)
    task = Task(kind="inputs", directory=str(tmp_path), cache_directory="", hang_timeout_s=60)
    assert preload_inputs(task, Resources(998, 32, 1 << 36)) is None
    dataset = load_dataset(scenario)
    assert "channels_last_train_images" in vars(dataset)
    assert dataset.count_private_bytes() == 3 * arrays["train_images"].nbytes


@pytest.mark.parametrize("next_step", ["dataset", "report"])
def test_large_dataset_leaves_the_cache_before_the_next_step(monkeypatch, tmp_path, next_step):
    monkeypatch.setattr(datasets, "read_memory_allowance", lambda: Allowance(MIB, "memory.max"))
    first = weakref.ref(build_dataset_world(tmp_path, 0, 160).dataset)
    gc.collect()
    assert first() is not None
    if next_step == "dataset":
        build_dataset_world(tmp_path, 1, 160)
    else:
        task = Task(kind="report", directory="", cache_directory="", hang_timeout_s=60)
        preload_inputs(task, Resources(998, 32, 1 << 36))
    gc.collect()
    assert first() is None


def test_oversized_model_is_refused_within_the_memory_limit(tmp_path):
    limit_byte_count = 350 * MIB
    small_byte_count, large_byte_count = (
        measure_peak_rss(
            tmp_path / f"run-{unit_count}",
            FAST_LINKS | {"model.hidden_units": [unit_count, unit_count]},
            "of memory",
            limit_byte_count,
        )
        for unit_count in (1600, 4200)
    )
    assert large_byte_count - small_byte_count <= limit_byte_count


@pytest.mark.parametrize(
    ("common", "small", "large"),
    [
        pytest.param(
            {"data.synthetic.image_shape": [8, 8], "data.synthetic.train_clips_per_class": 10},
            {"data.synthetic.class_count": 10, "data.synthetic.test_clips_per_class": 2000},
            {"data.synthetic.class_count": 500, "data.synthetic.test_clips_per_class": 40},
            id="evaluation",
        ),
        pytest.param(
            {"mobility.mobile_fraction": 0},
            {"fleet.sensors_per_relay": 8},
            {"fleet.sensors_per_relay": 40_000},
            id="sensors",
        ),
        pytest.param(
            {
                "fleet.sensors_per_relay": 600,
                "data.max_held_clips": 16,
                "data.seasons": [SEASON],
            },
            {"data.clips_per_sensor": 32},
            {"data.clips_per_sensor": 2000},
            id="held_clips",
        ),
        pytest.param(
            {
                "mobility.mobile_fraction": 0,
                "fleet.sensors_per_relay": 10_000,
                "data.synthetic.class_count": 200,
                "data.synthetic.train_clips_per_class": 10,
            },
            {"data.partition": "iid"},
            {"data.partition": "dirichlet", "data.dirichlet_level": "sensor"},
            id="class_proportions",
        ),
        pytest.param(
            create_fleet_overrides(60) | FAST_LINKS | {"model.hidden_units": [550, 550]},
            {"strategy.aggregation": "mean"},
            {"strategy.aggregation": "median"},
            id="robust_aggregation",
        ),
    ],
)
def test_memory_estimate_grows_with_the_peak_rss(monkeypatch, tmp_path, common, small, large):
    monkeypatch.setattr(capacity, "count_cores", lambda: 1)  # A report's processes set no floor.
    small, large = (ONE_STEP | {"stop.max_versions": 1} | common | own for own in (small, large))
    used_byte_count = measure_peak_rss(tmp_path / "large", large)
    used_byte_count -= measure_peak_rss(tmp_path / "small", small)
    planned_byte_count = estimate_job_costs(large)["memory_byte_count"]
    planned_byte_count -= estimate_job_costs(small)["memory_byte_count"]
    assert used_byte_count <= 1.5 * max(planned_byte_count, 0) + RSS_TOLERANCE_BYTE_COUNT


def test_memory_estimate_grows_with_the_carrier_forecast(tmp_path):
    peak_byte_counts, reserved_byte_counts = [], []
    for relay_count in (20, 400):
        scenario = load_scenario(TINY_SCENARIO, RINGS | create_fleet_overrides(relay_count))
        world = build_world(scenario, tmp_path)
        forecast_job(world)  # It fills the cache of contact blocks.
        tracemalloc.start()
        try:
            forecast_job(world)
            peak_byte_counts.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
        reserved_byte_counts.append(find_admission_threshold([world]))
    used_byte_count = peak_byte_counts[1] - peak_byte_counts[0]
    reserved_byte_count = reserved_byte_counts[1] - reserved_byte_counts[0]
    assert used_byte_count <= 1.5 * reserved_byte_count + 10 * MIB


def test_disk_estimate_grows_with_the_payloads_of_a_median(tmp_path):
    common = create_fleet_overrides(60) | ONE_STEP | NO_CHECKPOINTS
    common |= {
        "constellation.satellite_count": 80,
        "constellation.plane_count": 8,
        "constellation.altitude_km": 550,
        "model.hidden_units": [64, 64],
        "stop.max_versions": 12,
    }
    used, planned = {}, {}
    for name in ("mean", "median"):
        overrides = common | {"strategy.aggregation": name}
        run_unverified_job(tmp_path / name, overrides)
        used[name] = count_stored_bytes(tmp_path / name)
        planned[name] = estimate_job_costs(overrides)["disk_byte_count"]
    assert used["median"] - used["mean"] <= 1.25 * (planned["median"] - planned["mean"])


def test_peak_disk_estimate_covers_the_payloads_on_carriers(tmp_path):
    overrides = create_fleet_overrides(25, 4) | RINGS | FAST_LINKS | ONE_STEP | NO_CHECKPOINTS
    overrides |= {
        "model.hidden_units": [128, 128],
        "round.max_staleness_versions": "auto",
        "stop.max_versions": 10,
    }
    directory, byte_counts = tmp_path / "run", []
    run_unverified_job(
        directory,
        overrides,
        progress_callback=lambda jobs: byte_counts.append(count_file_bytes(directory)),
    )
    assert max(byte_counts) <= 1.25 * estimate_job_costs(overrides)["peak_disk_byte_count"]


@pytest.mark.parametrize(
    ("dtype", "order", "channel_count", "max_copy_count"),
    [
        ("float32", "C", 1, 1),
        ("float32", "F", 1, 2),
        ("float32", "C", 3, 2),
        ("float64", "C", 1, 3),
        ("float64", "C", 3, 3),
        ("uint8", "C", 1, 1.25),
    ],
)
def test_predicted_size_is_the_peak_of_the_load(
    monkeypatch, tmp_path, dtype, order, channel_count, max_copy_count
):
    monkeypatch.setattr(clip_array, "_CHUNK_VALUE_COUNT", 4096)  # The threads' buffers are small.
    arrays = {}
    for split, count in (("train", 4096 // channel_count), ("test", 40)):
        images = np.random.default_rng(0).integers(0, 255, (count, channel_count, 32, 32))
        arrays[f"{split}_images"] = images.astype(dtype, order)
        arrays[f"{split}_labels"] = np.arange(count) % 4
    np.savez(tmp_path / "calls.npz", **arrays)
    scenario = load_scenario(TINY_SCENARIO, {"data.path": str(tmp_path / "calls.npz")})
    size = predict_job_size(scenario)
    tracemalloc.start()
    try:
        dataset = load_dataset(scenario)
        _ = dataset.channels_last_train_images
        peak_byte_count = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_byte_count < (max_copy_count * 16 + 3) * MIB
    assert size.dataset_byte_count == dataset.count_private_bytes()
    assert abs(size.dataset_byte_count + size.loading_byte_count - peak_byte_count) < 2 * MIB


@pytest.mark.parametrize(("dataset_mib", "loading_mib"), [(2000, 0), (250, 500)])
def test_dataset_whose_load_exceeds_the_memory_is_refused(dataset_mib, loading_mib):
    size = JobSize(40, 6, 4000, 52, dataset_key="calls", dataset_byte_count=dataset_mib * MIB)
    if loading_mib:
        size = replace(size, loading_byte_count=loading_mib * MIB)

    def check_load(added_mib):
        byte_count = USABLE_MEMORY_FRACTION * (dataset_mib + loading_mib + added_mib) * MIB
        capacity.check_memory(size, Resources(998, 4, int(byte_count)), is_built_only=True)

    check_load(170)
    with pytest.raises(InputError, match="the data set needs"):
        check_load(50)  # The fork server alone needs 60 MiB.
