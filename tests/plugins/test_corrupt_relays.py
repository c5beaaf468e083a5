"""Jobs with corrupt updates or flipped labels, a norm limit and robust aggregations."""

import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy
import torch
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.plugins.test_local_tensors import BATCH_NORM_MODEL, list_digests

import orbitsplit
from orbitsplit.data.datasets import load_dataset
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.learning.training.losses import decode_labels, encode_labels
from orbitsplit.records import events
from orbitsplit.records.round_sums import decode_payloads, decode_round_sum, encode_round_sum
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run
from orbitsplit.verify.audit import audit_versions
from orbitsplit.verify.run_index import RunIndex

CORRUPTION = {"kind": "corrupt_update", "scale": -64, "targets": ["relay-1"]}
MEDIAN = {"strategy.aggregation": "median"}
UNWEIGHTED_STRATEGY = """
class Plugin:
    def create_state(self, parameters):
        return {}

    def update_parameters(self, parameters, change, state, summary):
        return {name: value + change[name] for name, value in parameters.items()}, state
"""
PLAIN_SGD = {"strategy.optimizer": "fedavg", "record.payloads": True}


def load_change(run, relay, base_version):
    [path] = [
        run.path / f"payloads/{entry['id']}.safetensors"
        for manifest in run.iterate_manifests()
        for entry in manifest["contributions"]
        if (entry["relay"], entry["base_version"]) == (f"relay-{relay}", base_version)
    ]
    return safetensors.numpy.load_file(path)


def list_violations(run):
    return "" if (verdict := verify_run(run.path)).passed else verdict.format_text()


def test_corrupt_update_scales_only_its_targets_while_it_lasts(run_tiny):
    clean = run_tiny("clean", PLAIN_SGD)
    run = run_tiny("run", PLAIN_SGD | {"faults": [CORRUPTION | {"duration_s": 100}]})
    for relay, scale in ((0, 1), (1, -64)):
        for name, change in load_change(clean, relay, 0).items():
            found = load_change(run, relay, 0)[name]
            np.testing.assert_allclose(found, scale * change, atol=abs(scale) * 2**-20)
    norms = [np.linalg.norm(load_change(run, 1, base)["3.bias"]) for base in (0, 1)]
    assert norms[0] > 8 * norms[1]
    assert not list_violations(run)
    assert "corrupt update, change x -64" in write_report(run.path).read_text(encoding="utf-8")


@pytest.mark.parametrize("target", ["relays", "sensors"])
def test_flipped_labels_teach_the_reversed_classes(run_tiny, load_tiny, target):
    faults = [{"kind": "label_flip", "targets": [target]}]
    run = run_tiny("run", {"faults": faults, "stop.max_versions": 15})
    dataset = load_dataset(load_tiny({}))
    predictions = run.load_model()(torch.from_numpy(np.array(dataset.test_images[:]))).argmax(1)
    assert np.mean(predictions.numpy() == 3 - dataset.test_labels) > 0.7


def test_flipped_sensor_changes_only_its_relays_contribution(run_tiny):
    overrides = PLAIN_SGD | {"training.sensors_per_round": 8, "mobility.mobile_fraction": 0}
    clean = run_tiny("clean", overrides)
    run = run_tiny("run", overrides | {"faults": [{"kind": "label_flip", "targets": ["sensor-9"]}]})
    changes = [[load_change(job, relay, 0)["3.bias"] for job in (clean, run)] for relay in range(6)]
    assert [relay for relay in range(6) if not np.array_equal(*changes[relay])] == [1]


def test_several_labels_and_soft_targets_are_reversed(load_tiny, repository_directory):
    learner = build_world(load_tiny({})).learner
    labels = np.array([[1, 1, 0, 0], [0, 1, 0, 1]], np.uint8)
    object.__setattr__(learner.setup, "labels", encoded := encode_labels(labels, 4))
    flipped = np.frombuffer(learner.flip_labels(encoded.tobytes()), encoded.dtype)
    assert decode_labels(flipped, 4).tolist() == [[0, 0, 1, 1], [1, 0, 1, 0]]
    mixup = {"training.algorithm_factory": f"{repository_directory}/examples/mixup.py:Mixup"}
    mixup["training.algorithm_arguments.alpha"] = 0.2
    flipped = build_world(load_tiny(mixup)).learner.flip_labels(np.float32([0.75, 0.25, 0, 0]).data)
    assert np.frombuffer(flipped, np.float32).tolist() == [0, 0, 0.25, 0.75]


def test_norm_limit_refuses_with_a_reason_that_verify_judges(run_tiny):
    overrides = PLAIN_SGD | {"faults": [CORRUPTION], "strategy.max_update_norm": 1}
    run = run_tiny("run", overrides)
    rows = list(run.read_history())
    refusals = [row for row in rows if isinstance(row, events.ContributionRefused)]
    assert {(row.relay, row.reason) for row in refusals} == {(1, "norm_limit")}
    norm = next(row.norm for row in rows if isinstance(row, events.NormMeasured) and not row.relay)
    values = np.concatenate([value.ravel() for value in load_change(run, 0, 0).values()])
    assert norm == pytest.approx(np.linalg.norm(values))
    assert not list_violations(run)

    scenario = (path := run.path / "scenario.toml").read_text()
    for limit, message in (
        (1e3, "is within the limit 1000"),
        (1e-3, "exceeds strategy.max_update"),
    ):
        path.write_text(scenario.replace("max_update_norm = 1.0", f"max_update_norm = {limit}"))
        assert message in list_violations(run)


def test_limit_that_refuses_every_relay_fails_the_job_with_its_name(run_tiny):
    run = run_tiny("run", {"strategy.max_update_norm": 1e-6})
    assert run.summary["status"] == "failed"
    assert "a norm above strategy.max_update_norm = 1e-06" in run.summary["reason"]


@pytest.mark.parametrize("aggregation", ["median", "trimmed_mean", "krum"])
def test_independent_checker_recomputes_versions_through_takeovers(
    run_tiny, repository_directory, write_plugin, aggregation
):
    """With a buffer of 5, a round is often open when its aggregator loses its disk."""
    crash = {"trigger": "acknowledged", "every_s": 700, "disk": "empty", "duration_s": 200}
    overrides = {
        "strategy.aggregation": aggregation,
        "strategy.outlier_fraction": 0.2,
        "strategy.krum_count": 2,
        "model.factory": write_plugin(BATCH_NORM_MODEL),
        "record.payloads": True,
        "faults": [CORRUPTION, crash],
    }
    run = run_tiny("run", overrides)
    assert run.summary["takeover_count"] >= 2
    assert "4 recomputed" in verify_run(run.path).format_text()
    assert not list_violations(run)
    command = [
        sys.executable,
        repository_directory / "checker/check_promises.py",
        "--run",
        run.path,
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def test_verify_needs_each_payload_and_the_right_aggregate(run_tiny, monkeypatch):
    run = run_tiny("run", MEDIAN)
    content = (path := run.path / "audit/000002.safetensors").read_bytes()
    payloads = decode_payloads(content)
    for forged in ([], payloads[1:], [payloads[1], *payloads[1:]]):
        path.write_bytes(encode_round_sum(decode_round_sum(content), payloads=forged))
        assert "other payloads than its manifest" in list_violations(run)
    path.write_bytes(content)
    aggregate = Merger.aggregate_payloads
    monkeypatch.setattr(
        Merger, "aggregate_payloads", lambda self, items: aggregate(self, items[1:])
    )
    assert "does not follow" in list_violations(run)


def test_cold_start_explains_only_the_payloads_of_the_version_that_it_saves(run_tiny):
    run = run_tiny("run", MEDIAN)
    path = run.path / "audit/000002.safetensors"
    path.write_bytes(encode_round_sum(decode_round_sum(path.read_bytes())))
    records = RunIndex(run)
    saved_us = [row.time_us for row in records.get_rows(events.ReaderAdopted)]
    for cold_start_us in (saved_us[1], saved_us[2], saved_us[2] + 1, saved_us[3]):
        records.faults.cold_starts_us = [cold_start_us]
        check = audit_versions(records, True, lambda _: None).check
        assert check.passed == (cold_start_us == saved_us[2])
        assert check.passed == any("lost in a cold start" in text for text in check.omissions)


def test_replicas_and_successors_receive_every_payload(run_tiny):
    def count_bytes(run):
        rows = [row for row in run.read_transmissions() if isinstance(row, events.Transmission)]
        return sum(row.byte_count for row in rows)

    overrides = {"model.hidden_units": [96]}
    mean, median = run_tiny("mean", overrides), run_tiny("median", overrides | MEDIAN)
    payload_count = sum(len(manifest["contributions"]) for manifest in median.iterate_manifests())
    replicated_bytes = 4 * payload_count * median.info["update_byte_count"]
    assert count_bytes(median) - count_bytes(mean) > replicated_bytes


@pytest.mark.parametrize("checkpoint_times_s", [[1000], []])
def test_resume_and_fork_keep_the_payloads_and_the_faults(tmp_path, checkpoint_times_s):
    overrides = MEDIAN | {"faults": [CORRUPTION, {"kind": "label_flip", "targets": ["relay-2"]}]}

    def run_job(name, changes=None, **options):
        settings = overrides | (changes or {})
        options |= {"process_limit": 1, "report": False}
        return orbitsplit.run_job(SCENARIO_PATH, tmp_path / name, overrides=settings, **options)

    reference = run_job("reference")
    run_until_killed(tmp_path / "run", 1300, checkpoint_times_s, overrides=overrides)
    assert_same_record(run_job("run", resume=True).path, reference.path)
    changes = {"strategy.aggregation": "krum", "strategy.max_update_norm": 1}
    fork = run_job("fork", changes, fork=reference.path, at_version=2)
    assert list_digests(fork)[:3] == list_digests(reference)[:3]
    assert list_digests(fork)[3] != list_digests(reference)[3]
    assert not list_violations(fork)
    with pytest.raises(InputError, match='cannot change from or to "mean"'):
        run_job("refused", {"strategy.aggregation": "mean"}, fork=reference.path, at_version=2)


def test_sweep_with_plugins_has_the_digests_of_one_process(
    run_tiny, write_plugin, repository_directory, tmp_path
):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n'
        '[grid]\n"strategy.aggregation" = ["median"]\n'
    )
    overrides = {
        "strategy.factory": write_plugin(UNWEIGHTED_STRATEGY),
        "training.update_codec_factory": f"{repository_directory}/examples/top_k.py:TopK",
        "training.update_codec_arguments.fraction": 0.2,
        "strategy.max_update_norm": 1,
        "faults": [CORRUPTION],
    }
    orbitsplit.run_sweep(path, tmp_path / "sweep", overrides=overrides)
    [job] = map(orbitsplit.load_run, (tmp_path / "sweep/jobs").iterdir())
    assert not list_violations(job)
    for name, process_limit in (("one", 1), ("many", None)):
        assert list_digests(run_tiny(name, overrides | MEDIAN, process_limit)) == list_digests(job)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"faults": [{"kind": "corrupt_update", "targets": ["relays"]}]}, "requires scale"),
        ({"faults": [{"scale": 2}]}, 'requires kind = "corrupt_update"'),
        ({"faults": [CORRUPTION | {"targets": ["sensors"]}]}, "targets relays, not sensors"),
        ({"faults": [{"kind": "label_flip"}]}, "targets relays, not satellites"),
        ({"strategy.outlier_fraction": 0.5}, "outlier_fraction"),
        (MEDIAN | {"round.partial_sums": True}, "only their sums arrive"),
        ({"strategy.max_update_norm": 1, "round.partial_sums": True}, "only their sums arrive"),
        (MEDIAN | {"links.crosslink_kbit_s": 0.8}, "with every relay's payload for median"),
    ],
)
def test_invalid_setting_is_refused(run_tiny, overrides, message):
    with pytest.raises(InputError, match=message):
        run_tiny("run", overrides)


@pytest.mark.parametrize("aggregation", ["median", "krum"])
@pytest.mark.parametrize("optimizer", ["fedavg", "adaptive"])
def test_variance_is_near_the_values_of_stale_relays(
    run_tiny, write_plugin, repository_directory, aggregation, optimizer
):
    """`adaptive` then corrects it for its step."""
    overrides = {"model.factory": write_plugin(BATCH_NORM_MODEL), "record.payloads": True}
    overrides |= {
        "round.commit_rule": "buffer",
        "round.buffer_size": 4,
        "strategy.optimizer": optimizer,
    }
    run = run_tiny("run", overrides | {"strategy.aggregation": aggregation})
    name, base_counts = "1.1.running_var", []
    for version, manifest in enumerate(run.manifests[1:], 1):
        entries = manifest["contributions"]
        base_counts.append(len({entry["base_version"] for entry in entries}))
        values = [
            run.load_version(entry["base_version"])[name]
            + safetensors.numpy.load_file(run.path / f"payloads/{entry['id']}.safetensors")[name]
            for entry in entries
        ]
        merged = run.load_version(version)[name]
        if optimizer == "fedavg":
            candidates = [np.median(values, 0)] if aggregation == "median" else values
            assert any(np.allclose(merged, item, atol=1e-6) for item in candidates)
        assert (np.min(values, 0) / 2 < merged).all() and (merged < 2 * np.max(values, 0)).all()
    assert max(base_counts) > 1
    assert not list_violations(run)
    command = [sys.executable, repository_directory / "checker/check_promises.py", "--run"]
    result = subprocess.run([*command, run.path], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
