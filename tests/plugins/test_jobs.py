"""Whole jobs with hostile plug-ins: placement, faults, resumes, forks, clusters and the audits."""

import shutil
import subprocess
import sys
from collections import defaultdict

import numpy as np
import pytest
import safetensors.numpy
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_versions,
    run_until_killed,
)

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.round_sums import decode_round_sum, encode_round_sum
from orbitsplit.verify import verify_run

RELAY_FAULTS = [
    {"kind": "crash", "at_s": 700, "every_s": 700, "targets": ["relay-0"], "duration_s": 20},
    {"kind": "crash", "at_s": 900, "trigger": "acknowledged", "targets": ["relays"], "duration_s": 5},
    {"kind": "crash", "at_s": 2500, "targets": ["relay-1"], "disk": "empty", "duration_s": 20},
    {"kind": "link_outage", "at_s": 400, "trigger": "training_started", "delay_s": 1, "targets": ["relay-2"], "duration_s": 1800},
    {"kind": "crash", "at_s": 1500, "targets": ["aggregator"], "disk": "empty", "duration_s": 300},
]  # fmt: skip


@pytest.fixture(scope="module")
def faulty_run(tmp_path_factory, repository_directory, hostile_settings):
    overrides = {"faults": RELAY_FAULTS, "strategy.optimizer": "fedavg", "links.loss_fraction": 0}
    overrides |= {"round.max_staleness_versions": 1, "strategy.weighting": "equal"}
    directory = tmp_path_factory.mktemp("plugins") / "run"
    path = repository_directory / "tests/scenarios/checker.toml"
    run = orbitsplit.run_job(
        path, directory, overrides=hostile_settings | overrides, process_limit=4, report=False
    )
    assert run.verdict.passed, run.verdict.format_text()
    return orbitsplit.load_run(directory)


def run_checker(repository_directory, directory):
    command = [sys.executable, repository_directory / "checker/check_promises.py", "--run"]
    return subprocess.run([*command, directory], capture_output=True, text=True, check=False)


def test_only_acknowledged_contributions_change_the_relay_state(faulty_run):
    counts = defaultdict(list)
    for number in range(1, len(faulty_run.list_manifest_paths())):
        for entry in faulty_run.read_manifest(number)["contributions"]:
            path = faulty_run.path / f"payloads/{entry['id']}.safetensors"
            counts[entry["relay"]].append(int(safetensors.numpy.load_file(path)["extras/count"]))
    rows = faulty_run.read_relay_history()
    assert any(isinstance(row, events.ContributionRefused) for row in rows)
    assert {fault["index"] for fault in faulty_run.summary["faults"]} == {0, 1, 2, 3, 4}
    lost = counts.pop("relay-1")
    reset_index = lost.index(0, 1)
    assert lost == [*range(reset_index), *range(len(lost) - reset_index)]
    assert all(len(item) > 2 and item == list(range(len(item))) for item in counts.values())


def test_links_carry_the_real_size_of_each_payload(faulty_run):
    sizes = set()
    for row in faulty_run.read_relay_history():
        if isinstance(row, events.UploadSent) and row.is_last_part:
            path = faulty_run.path / f"payloads/by-digest/{row.payload_digest.hex()}.safetensors"
            sizes.add(size := len(safetensors.numpy.load_file(path)["payload/encoded"]))
            assert row.offset + row.byte_count == size < faulty_run.info["update_byte_count"]
    assert len(sizes) > 5


def test_audits_cover_the_broadcast_and_the_codec(faulty_run, repository_directory, tmp_path):
    result = run_checker(repository_directory, faulty_run.path)
    assert result.returncode == 0, result.stdout + result.stderr
    directory = shutil.copytree(faulty_run.path, tmp_path / "run")
    entry = faulty_run.read_manifest(1)["contributions"][0]
    for name, key in (
        (f"payloads/{entry['id']}", "extras/count"),
        ("versions/000003", "broadcast/total"),
    ):
        tensors = safetensors.numpy.load_file(directory / f"{name}.safetensors")
        tensors[key] = np.array(tensors[key])
        tensors[key].reshape(-1)[-1] += 1
        safetensors.numpy.save_file(tensors, directory / f"{name}.safetensors")
    merged_sum = decode_round_sum((path := directory / "audit/000002.safetensors").read_bytes())
    merged_sum[-1] += 1
    path.write_bytes(encode_round_sum(merged_sum))
    output = run_checker(repository_directory, directory).stdout
    assert f"{entry['id']}: the saved payload does not match" in output
    assert "version 3: broadcast/total differs" in output
    assert "the sum of version 2 is not the weighted sum" in verify_run(directory).format_text()


def test_audit_leaves_the_global_generators_of_its_caller(faulty_run):
    np.random.seed(1)
    assert verify_run(faulty_run.path).passed
    assert np.random.random() == np.random.RandomState(1).random()


def test_model_of_a_version_omits_the_broadcast(faulty_run):
    assert faulty_run.load_model().state_dict().keys() == faulty_run.load_version(1).keys()


@pytest.fixture(scope="module")
def settings(hostile_settings):
    strategy = hostile_settings["training.algorithm_factory"].replace(":Algorithm", ":Strategy")
    return hostile_settings | {"strategy.factory": strategy}


def run_checkpointed(directory, overrides, **options):
    run = orbitsplit.run_job(SCENARIO_PATH, directory, overrides=overrides, report=False, **options)
    assert run.verdict.passed, run.verdict.format_text()
    return run


@pytest.fixture(scope="module")
def reference_directory(tmp_path_factory, settings):
    directory = tmp_path_factory.mktemp("plugins") / "reference"
    run_checkpointed(directory, settings, process_limit=1)
    return directory


def test_placement_changes_no_record(reference_directory, settings, tmp_path):
    run_checkpointed(tmp_path / "run", settings)
    assert_same_record(tmp_path / "run", reference_directory)


def test_resume_is_exact(reference_directory, settings, tmp_path):
    run_until_killed(tmp_path / "run", 1300, [1000], overrides=settings)
    run_checkpointed(tmp_path / "run", settings, process_limit=3, resume=True)
    assert_same_record(tmp_path / "run", reference_directory)


def test_fork_changes_an_argument_but_no_shape(reference_directory, settings, tmp_path):
    options = {"process_limit": 1, "fork": reference_directory, "at_version": 2}
    changed = settings | {"training.algorithm_arguments.noise_factor": 5}
    run_checkpointed(tmp_path / "fork", changed, **options)
    versions, expected = read_versions(tmp_path / "fork"), read_versions(reference_directory)
    assert versions["000002.safetensors"] == expected["000002.safetensors"]
    assert versions["000003.safetensors"] != expected["000003.safetensors"]
    for key, message in (("algorithm", "names and shapes"), ("update_codec", "must stay")):
        with pytest.raises(InputError, match=message):
            run_checkpointed(tmp_path / key, settings | {f"training.{key}_factory": ""}, **options)


def test_cluster_changes_no_version(reference_directory, settings, tmp_path):
    pytest.importorskip("distributed")
    from tests.cluster.loopback import WAIT_TIMEOUT_S, Cluster

    arguments = [f"--set={key}={value}" for key, value in settings.items()]
    cluster = Cluster(tmp_path / "workers")
    try:
        launcher = cluster.start_command(
            "run", SCENARIO_PATH, "--output", tmp_path / "run", "--processes=4", *arguments
        )
        assert launcher.wait(WAIT_TIMEOUT_S) == 0
    finally:
        cluster.close()
    assert read_versions(tmp_path / "run") == read_versions(reference_directory)


@pytest.mark.parametrize(
    ("statement", "reason"),
    [
        ("raise SystemExit('late')", "correct_gradient failed: SystemExit: late"),
        ("return gradient * np.nan", "training diverged"),
        ("return gradient + 1e30", "training diverged"),
    ],
)
def test_late_failure_ends_the_job_and_breaks_no_promise(run_tiny, write_plugin, statement, reason):
    source = f"""
        class Plugin:
            def correct_gradient(self, name, gradient, parameter, context):
                if context.base_version == 2:
                    {statement}
                return gradient
    """
    run = run_tiny("run", {"training.algorithm_factory": write_plugin(source)}, process_limit=8)
    assert (run.summary["status"], run.summary["version_count"]) == ("failed", 2)
    assert reason in run.summary["reason"]
    assert verify_run(run.path).passed


def test_plugins_work_with_frozen_parameters_and_buffers(
    run_tiny, write_plugin, hostile_settings, repository_directory, tmp_path
):
    source = """
        from torch import nn

        def Plugin(shape, class_count):
            frozen = nn.Conv2d(1, 3, 3).requires_grad_(False)
            front = nn.Sequential(frozen, nn.BatchNorm2d(3), nn.ReLU())
            return nn.Sequential(front, nn.Flatten(), nn.BatchNorm1d(300), nn.Linear(300, class_count))
    """
    overrides = hostile_settings | {"model.factory": write_plugin(source), "record.payloads": True}
    run = run_tiny("run", overrides, process_limit=8)
    assert run.info["frozen_names"] and run.summary["version_count"] == 4
    assert verify_run(run.path).passed
    output = run_checker(repository_directory, run.path).stdout
    assert "pass P2, P4, docs: every version equals" in output, output
    command = [
        sys.executable,
        "-m",
        "orbitsplit",
        "recover",
        run.path,
        "--output",
        tmp_path / "copy",
    ]
    subprocess.run(command, check=True, capture_output=True)
    recovered = next((tmp_path / "copy").rglob("000004.safetensors"))
    assert recovered.read_bytes() == run.get_version_path(4).read_bytes()


def test_central_training_uses_the_augmentation_and_the_loss(run_tiny, write_plugin):
    source = """
        class Plugin:
            def create_broadcast(self, parameters):
                return {"factor": np.array(2)}

            def augment_batch(self, clips, targets, context):
                return clips, 2 * targets

            def compute_loss(self, logits, targets, context):
                factor = float(context.broadcast["factor"])
                return -factor * (logits.log_softmax(1) * targets).sum(1).mean()
    """
    settings = {"training.scheme": "central", "strategy.optimizer": "fedavg"}
    run = run_tiny("run", settings | {"training.algorithm_factory": write_plugin(source)})
    expected = run_tiny("expected", settings | {"training.learning_rate": 4 * 0.05})
    for name, value in expected.load_version(1).items():
        np.testing.assert_allclose(run.load_version(1)[name], value, atol=1e-4)
