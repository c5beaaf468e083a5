"""`checker/` passes a job with faults, and each of its checks fails on a planted violation."""

import copy
import importlib
import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy

import orbitsplit
from orbitsplit.learning.merge.step_gains import ParameterRoles
from orbitsplit.learning.strategies import RoundSummary, build_strategy
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.verify.earlier_steps import build_earlier_strategy, estimate_convergence_state


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory, repository_directory):
    scenario_path = repository_directory / "tests/scenarios/checker.toml"
    directory = tmp_path_factory.mktemp("checker") / "run"
    run = orbitsplit.run_job(scenario_path, directory, process_limit=4, report=False)
    assert run.verdict.passed, run.verdict.format_text()
    assert {fault["index"] for fault in run.summary["faults"]} == {0, 1, 2}
    return directory


@pytest.fixture(scope="module")
def checker(repository_directory):
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(repository_directory / "checker")
        return importlib.import_module("check_promises")


@pytest.fixture(scope="module")
def records(checker, run_directory):
    return checker.RunRecords(run_directory)


def run_checker(checker, directory):
    """Return the exit status, and the headings of the checks that failed."""
    command = [sys.executable, checker.__file__, "--run", directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert not result.stderr
    lines = result.stdout.splitlines()
    assert sum(line.startswith(("pass", "FAIL")) for line in lines) == len(checker.CHECKS)
    return result.returncode, [line.partition(":")[0] for line in lines if line.startswith("FAIL")]


def test_job_with_faults_passes(checker, run_directory):
    assert run_checker(checker, run_directory) == (0, [])


def test_dropped_contribution_and_lost_disks_fail(checker, run_directory, tmp_path):
    directory = shutil.copytree(run_directory, tmp_path / "run")
    manifest = json.loads((directory / "versions/000002.json").read_text())
    del manifest["contributions"][0]
    (directory / "versions/000002.json").write_text(json.dumps(manifest))
    for path in sorted(directory.glob("nodes/satellite-*"))[2:]:
        shutil.rmtree(path)
    exit_status, failures = run_checker(checker, directory)
    assert exit_status == 1
    assert {"FAIL P2", "FAIL P2, P4, docs", "FAIL P3", "FAIL P5"} <= set(failures)


@pytest.mark.parametrize(
    "overrides", [{"strategy.learning_rate": 0.01}, {"strategy.optimizer": "fedmuon"}]
)
def test_fork_is_recomputed_with_its_settings(checker, repository_directory, tmp_path, overrides):
    path = repository_directory / "tests/scenarios/tiny.toml"
    scenario = orbitsplit.load_scenario(path, {"record.payloads": True})
    options = {"process_limit": 1, "verify": False, "report": False}
    source = orbitsplit.run_job(scenario, tmp_path / "source", **options)
    fork = orbitsplit.run_job(
        scenario, tmp_path / "fork", overrides=overrides, fork=source, at_version=2, **options
    )
    check_arithmetic = importlib.import_module("promise_checks").check_merge_arithmetic
    records = checker.RunRecords(fork.path)
    assert not list(check_arithmetic(records))
    records.scenario["before_fork"][0]["version"] = 3
    assert next(check_arithmetic(records)).startswith("version 3:")


def readopt_first_version(run):
    run.events["version_adopted"].append(run.events["version_adopted"][0])


def fork_chain(run):
    run.manifests[3]["parent_digest"] = run.manifests[1]["digest"]


def merge_twice(run):
    run.entries.append((run.entries[0][0] + 1, run.entries[0][1]))


def change_weight(run):
    run.manifests[1]["contributions"][0]["weight"] += 1


def merge_work_under_another_id(run):
    version, entry = run.entries[0]
    run.entries.append((version, entry | {"id": "relay-0.v99", "base_version": 99}))


def lose_copies_for_good(run):
    """Lose all but one of the satellites that ever stored version 1, after the last did."""
    digest = run.manifests[1]["digest"]
    rows = [row for row in run.fleet_events["disk_changed"] if digest in row["stored_digests"]]
    satellites = sorted({row["satellite"] for row in rows})
    time_s = rows[-1]["time_s"] + 1
    add_fault(run, "crash", time_s, None, satellites[1:])


def add_fault(run, kind, start_s, end_s, nodes):
    row = {"kind": kind, "time_s": start_s, "end_s": end_s, "nodes": nodes, "rate_factor": 0}
    run.fleet_events["fault_fired"].append(row)


def delay_versions(run, client_prefix=""):
    """Make the clients see every version after the first 4W late, in a job without faults."""
    delay_s = 4 * run.window_s
    for row in run.events["version_adopted"]:
        if row["version"] > 1 and row["client"].startswith(client_prefix):
            row["time_s"] += delay_s
    run.fleet_events["fault_fired"].clear()
    return run.get_commit_times()[1]


def delay_delivery(run):
    delay_versions(run, "relay")


def delay_versions_beside_an_unrelated_partition(run):
    time_s = delay_versions(run) + 2 * run.window_s
    rows = run.fleet_events["replicas_changed"]
    involved = {name for row in rows for name in row["satellites"] if row["time_s"] <= time_s}
    involved |= {
        satellite
        for (relay, satellite), spans in run.contacts.items()
        if relay in run.relays and any(start_s <= time_s <= end_s for start_s, end_s, _ in spans)
    }
    add_fault(run, "partition", time_s, time_s + 1, sorted(set(run.satellites) - involved)[:1])


def delay_versions_beside_a_brief_outage(run):
    time_s = delay_versions(run) + 2 * run.window_s
    add_fault(run, "link_outage", time_s, time_s + 1, run.relays)


def drop_outcome(run):
    run.events["contribution_acknowledged"].pop()


def refuse_merged_contribution(run):
    row = run.events["contribution_acknowledged"].pop()
    run.events["contribution_refused"].append(
        row | {"event": "contribution_refused", "reason": "stale"}
    )


def supersede_without_crash(run):
    row = run.events["contribution_acknowledged"][0]
    run.events["contribution_superseded"].append(
        row | {"event": "contribution_superseded", "reason": "superseded"}
    )


def supersede_and_refuse_across_a_crash(run):
    row = run.events["contribution_sent"][0] | {"payload_digest": "00" * 32}
    run.events["contribution_sent"].append(row)
    for name, reason, delay_s in (("superseded", "superseded", 1), ("refused", "duplicate", 3)):
        event, time_s = f"contribution_{name}", row["time_s"] + delay_s
        run.events[event].append(row | {"event": event, "reason": reason, "time_s": time_s})
    crash = {"kind": "crash", "victims": [row["client"]], "time_s": row["time_s"] + 2}
    run.summary["unplanned_faults"].append(crash)


def lose_without_crash(run):
    row = run.events["contribution_acknowledged"].pop(0)
    run.events["contribution_lost"].append(row | {"event": "contribution_lost", "reason": "crash"})


def refuse_as_false_duplicate(run):
    row = run.events["contribution_sent"][0] | {"id": "relay-0.v99", "payload_digest": "00"}
    run.events["contribution_sent"].append(row)
    run.events["contribution_refused"].append(
        row | {"event": "contribution_refused", "reason": "duplicate"}
    )


def truncate_uploads(run):
    for row in run.events["upload_sent"]:
        row["byte_count"] -= 1


def drop_sent_gradients(run):
    run.events["gradients_sent"].pop(0)


def forget_exclusive_species(run):
    run.scenario["fleet"]["regions"][0]["exclusive_species"] = [0]
    for row in run.metrics:
        row["recall_0"] = "0"


def drop_step_outcome(run):
    run.history.remove(run.events["step_applied"][-1])


def apply_gradient_twice(run):
    run.history.append(run.events["step_applied"][-1])


def apply_gradient_of_other_attachment(run):
    run.events["step_applied"][-1]["attachment"] += 1


def transmit_on_closed_link(run):
    run.links[-1]["end_s"] += 10**6


def drop_handoff_transmissions(run):
    run.links[:] = [row for row in run.links if row["kind"] != "handoff"]


def exceed_link_rate(run):
    next(row for row in run.links if row["kind"] == "upload")["byte_count"] *= 10


def misreport_digest(run):
    run.summary["final_digest"] = run.manifests[0]["digest"]


@pytest.mark.parametrize(
    ("plant_violation", "check_name", "expected"),
    [
        (readopt_first_version, "check_version_order", "decreasing version"),
        (fork_chain, "check_version_order", "parent_digest"),
        (merge_twice, "check_exactly_once", "is merged 2 times"),
        (change_weight, "check_merge_arithmetic", "differs by up to"),
        (merge_work_under_another_id, "check_exactly_once", "no training of its own"),
        (lose_copies_for_good, "check_copies_through_time", "version 1 is only on"),
        (delay_versions, "check_commit_gaps", "no commit from"),
        (delay_versions_beside_an_unrelated_partition, "check_commit_gaps", "no commit from"),
        (delay_versions_beside_a_brief_outage, "check_commit_gaps", "no commit from"),
        (delay_versions, "check_open_rounds", "version 2 was due"),
        (delay_delivery, "check_delivery", "no relay had version 2"),
        (drop_outcome, "check_contribution_outcomes", "has 0 outcomes"),
        (refuse_merged_contribution, "check_contribution_outcomes", "both refused and merged"),
        (supersede_without_crash, "check_contribution_outcomes", "has 2 outcomes"),
        (supersede_and_refuse_across_a_crash, "check_contribution_outcomes", "has 2 outcomes"),
        (lose_without_crash, "check_contribution_outcomes", "lost without a crash"),
        (refuse_as_false_duplicate, "check_contribution_outcomes", "reason is false"),
        (truncate_uploads, "check_complete_uploads", "bytes were sent before version"),
        (drop_sent_gradients, "check_gradient_origins", "no relay had sent"),
        (forget_exclusive_species, "check_exclusive_species", "has recall 0.000"),
        (drop_step_outcome, "check_sensor_steps", "has no outcome"),
        (apply_gradient_twice, "check_sensor_steps", "applied twice"),
        (apply_gradient_of_other_attachment, "check_sensor_steps", "no pending step"),
        (transmit_on_closed_link, "check_open_links", "no open contact"),
        (drop_handoff_transmissions, "check_open_links", "no transmission has kind handoff"),
        (exceed_link_rate, "check_rates", "bytes above"),
        (misreport_digest, "check_summary", "final_digest"),
    ],
)
def test_planted_violation(checker, records, plant_violation, check_name, expected):
    run = copy.deepcopy(records)
    plant_violation(run)
    assert any(expected in message for message in run_check(checker, check_name, run))


@pytest.mark.parametrize(
    ("migration_s", "close_s", "queue_end_s", "is_violation"),
    [
        (3700, 3600, 3605, False),
        (3700, 3600, 3604, True),
        (3700, 3599, 3605, True),
        (3500, 3600, 3605, True),
    ],
)
def test_earlier_release_emptied_a_crosslink_queue_after_the_full_hour(
    checker, records, migration_s, close_s, queue_end_s, is_violation
):
    run = copy.deepcopy(records)
    run.info |= {
        "initial_format_version": 4,
        "migration": {"first_version": 1, "time_us": migration_s * 10**6},
    }
    run.scenario["links"]["contact_failure_fraction"] = 0.1
    run.summary["handoff_count"] = 0
    link = {"source": "satellite-0", "destination": "satellite-1"}
    run.contacts = {tuple(link.values()): [(0, close_s, 10000)]}
    run.links = [
        link | {"kind": "control", "start_s": start_s, "end_s": end_s}
        for start_s, end_s in ((3595, queue_end_s), (3605, 3610))
    ]
    assert bool(run_check(checker, "check_open_links", run)) == is_violation


def run_check(checker, name, run):
    return list(next(check for check in checker.CHECKS if check.__name__ == name)(run))


@pytest.mark.parametrize(
    ("kind", "victims"), [("link_outage", "relays"), ("crash", "satellites"), ("partition", "half")]
)
def test_delay_that_the_promise_permits_passes(checker, records, kind, victims):
    run = copy.deepcopy(records)
    start_s = delay_versions(run)
    replicas = [row for row in run.fleet_events["replicas_changed"] if row["time_s"] <= start_s][
        -1
    ]["satellites"]
    if kind == "partition":  # The replicas stay on a side that no relay reaches.
        replicas = [
            satellite
            for satellite in run.satellites
            if not any(
                span[0] < run.get_commit_times()[2] and start_s < span[1]
                for relay in run.relays
                for span in run.contacts.get((relay, satellite), ())
            )
        ][:5]
        run.fleet_events["replicas_changed"] = [{"time_s": 0, "satellites": replicas}]
        voter_sets = [dict.fromkeys(replicas, 0)]
        run.fleet_events["voters_changed"] = [{"time_s": 0, "voter_sets": voter_sets}]
    nodes = {"relays": run.relays, "satellites": replicas[:3], "half": replicas}[victims]
    add_fault(run, kind, start_s, run.get_commit_times()[2], nodes)
    assert run_check(checker, "check_commit_gaps", run) == []


def test_equal_payloads_of_separate_trainings_pass(checker, records):
    run = copy.deepcopy(records)
    for row in (*run.events["contribution_sent"], *(entry for _, entry in run.entries)):
        row["payload_digest"] = "00"
    assert run_check(checker, "check_exactly_once", run) == []


def test_checker_imports_nothing_from_the_product(repository_directory):
    for path in repository_directory.glob("checker/*.py"):
        imports = [line for line in path.read_text().splitlines() if "import " in line]
        assert imports
        assert not [line for line in imports if "orbitsplit" in line]


@pytest.mark.usefixtures("checker")
@pytest.mark.parametrize("optimizer", ["adaptive", "fedmuon"])
@pytest.mark.parametrize("revision", [1, 2, None])
def test_server_step_is_recomputed_with_unchanged_elements_and_a_restart(optimizer, revision):
    settings = {"optimizer": optimizer, "revision": revision or 3}
    independent = importlib.import_module("server_steps").ServerOptimizer(20)
    independent.apply_settings(settings)
    generator, strategy = np.random.default_rng(0), build_strategy(Strategy(optimizer=optimizer))
    if revision:
        strategy = build_earlier_strategy(Strategy(optimizer=optimizer), revision)
    parent = {"bias": np.ones(6), "weight": np.ones((6, 8))}
    state = strategy.create_state(parent)
    for version, (scale, count) in enumerate([(1, 20)] * 12 + [(9, 7), (1, 20), (300, 20)], 1):
        changes = {
            name: scale * generator.integers(-2, 3, value.shape).astype(float)
            for name, value in parent.items()
        }
        steps = independent.compute_steps(parent, changes, count, 0.0)
        expected = {name: parent[name] + steps[name] for name in parent}
        summary = RoundSummary(version, count, count, 20)
        parent, state = strategy.update_parameters(parent, changes, state, summary)
        assert all(np.array_equal(parent[name], expected[name]) for name in parent)


@pytest.mark.usefixtures("checker")
@pytest.mark.parametrize("decay_versions", [None, 3])
@pytest.mark.parametrize("first_current_version", [1, 2, 50])
def test_server_step_is_recomputed_through_convergence_and_a_migration(
    first_current_version, decay_versions
):
    independent = importlib.import_module("server_steps").ServerOptimizer(20)
    generator, settings = np.random.default_rng(0), Strategy(decay_versions=decay_versions)
    strategy, revision = build_earlier_strategy(settings, 2), 2
    parent = {"bias": np.ones(6), "kernel": np.ones((6, 4, 3, 3)), "weight": np.ones((6, 600))}
    state, max_novelty = strategy.create_state(parent), 0
    row_scales = np.array([1, 1, 1, 1, 1e-3, 0])
    rounds = [(0.8**index * row_scales, 20) for index in range(60)]
    rounds += rounds[-1:] * 200  # The restart then shrinks the model.
    rounds += [(0, 20), (1e-5 * row_scales, 3), (1e-4 * row_scales, 33)]
    rounds += [(9, 20), (9, 11), (row_scales, 5), (1, 20)]
    for version, (scales, count) in enumerate(rounds, 1):
        if version == first_current_version:
            strategy, revision = build_strategy(settings), 3
            initial = strategy.create_state(parent)
            state = initial | estimate_convergence_state(state, initial) | state
        independent.apply_settings(
            {"optimizer": "adaptive", "revision": revision, "decay_versions": decay_versions}
        )
        changes = {
            name: (scales * generator.normal(size=value.shape).T).T
            for name, value in parent.items()
        }
        steps = independent.compute_steps(parent, changes, count, 0.25)
        expected = {name: parent[name] + steps.get(name, 0) for name in parent}
        summary = RoundSummary(version, count, count, 20, 0.25)
        parent, state = strategy.update_parameters(parent, changes, state, summary)
        assert all(np.array_equal(parent[name], expected[name]) for name in parent)
        max_novelty = max(max_novelty, np.max(state.get("row_novelty.weight", 0)))
    assert (max_novelty > 0.5) == (decay_versions is None)


@pytest.mark.usefixtures("checker")
@pytest.mark.parametrize("optimizer", ["adaptive", "fedmuon"])
@pytest.mark.parametrize("revision", [2, 3])
def test_server_step_is_recomputed_with_parameter_roles_from_format_5(optimizer, revision):
    generator, settings = np.random.default_rng(0), Strategy(optimizer=optimizer)
    upstream = {
        "large": generator.normal(0, 5, (4, 600)),
        "scale": np.ones(4),
        "stem": generator.normal(0, 0.3, (4, 1, 3, 3)),
        "zero": np.zeros((4, 200)),
    }
    roles = {"upstream_names": tuple(upstream), "output_names": ("narrow", "medium", "wide")}
    widths = {"hidden": 8, "medium": 200, "narrow": 8, "wide": 600}
    parent = upstream | {name: np.ones((3, width)) for name, width in widths.items()}
    independent = importlib.import_module("server_steps").ServerOptimizer(20)
    independent.apply_settings(
        {"optimizer": optimizer, "revision": revision, "parameter_roles": roles}
    )
    strategy = build_strategy(settings, ParameterRoles(**roles))
    if revision < 3:
        strategy = build_earlier_strategy(settings, revision)
    state = strategy.create_state(parent)
    for version in range(1, 40):
        changes = {name: generator.normal(size=value.shape) for name, value in parent.items()}
        changes["hidden"] = np.eye(3, 8)
        changes["narrow"][0] *= 1e4 if version > 35 else 1e-3  # a new class
        steps = independent.compute_steps(parent, changes, 20, 0.0)
        expected = {name: parent[name] + steps[name] for name in parent}
        summary = RoundSummary(version, 20, 20, 20)
        parent, state = strategy.update_parameters(parent, changes, state, summary)
        assert all(np.array_equal(parent[name], expected[name]) for name in parent)


BATCH_NORM_MODEL = """
from torch import nn
class Scale(nn.Module):
    def forward(self, x):
        return 300 * x
def create(shape, class_count):
    return nn.Sequential(
        nn.Conv2d(1, 4, 3), Scale(), nn.BatchNorm2d(4),
        nn.ReLU(), nn.Conv2d(4, 12, 3), nn.BatchNorm2d(12),
        nn.Flatten(), nn.Linear(768, 9, bias=False), nn.BatchNorm1d(9), nn.Linear(9, class_count),
    )
"""


def test_large_statistics_from_stale_bases_are_recomputed(checker, repository_directory, tmp_path):
    (tmp_path / "model.py").write_text(BATCH_NORM_MODEL)
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create",
        "record.payloads": True,
        "round.duration_s": 30,
        "sensors.step_time_sigma": 1.5,
        "stop.max_versions": 8,
    }
    path = repository_directory / "tests/scenarios/tiny.toml"
    run = orbitsplit.run_job(
        path, tmp_path / "run", overrides=overrides, process_limit=1, report=False
    )
    assert run.verdict.passed
    assert any(row["mean_staleness"] for row in run.metrics)
    version_path = run.get_version_path(8)
    tensors = safetensors.numpy.load_file(version_path)
    assert tensors["2.running_var"].max() > 2048
    assert len(run.info["parameter_roles"]["normalized_layers"]) == 2
    check_arithmetic = importlib.import_module("promise_checks").check_merge_arithmetic
    records = checker.RunRecords(run.path)
    assert not list(check_arithmetic(records))
    tensors["2.running_mean"] = np.nextafter(tensors["2.running_mean"], np.float32(np.inf))
    safetensors.numpy.save_file(tensors, version_path)
    assert next(check_arithmetic(records)).startswith("version 8: 2.running_mean differs")
    del tensors["2.running_mean"]
    safetensors.numpy.save_file(tensors, version_path)
    assert next(check_arithmetic(records)) == "version 8: 2.running_mean is missing"


def test_pass_window_that_is_not_the_plans_median_fails(checker, run_directory):
    run = checker.RunRecords(run_directory)
    run.window_s *= 1.5
    messages = importlib.import_module("timeliness").check_commit_gaps(run)
    assert "the median planned pass" in next(messages)


def test_job_with_stations_passes_every_check(checker, repository_directory, tmp_path):
    faults = [
        {"targets": ["aggregator", "replica"], "at_s": 1500},
        {"targets": ["satellites", "stations"], "at_s": 900, "duration_s": 60, "disk": "empty"},
    ]
    run = orbitsplit.run_job(
        repository_directory / "tests/scenarios/ground.toml",
        tmp_path / "run",
        overrides={"record.payloads": True, "faults": faults, "mobility.mobile_fraction": 0.5},
        process_limit=1,
        report=False,
    )
    records = checker.RunRecords(run.path)
    results = [checker.run_check(check, records) for check in checker.list_checks(records)]
    assert results == [("pass", [])] * (len(checker.CHECKS) + 4)
    assert records.counts["waits"] and records.counts["buffer changes"]
    records.scenario["constellation"]["buffer_bytes"] = 1
    records.info["station_antenna_counts"] = [0.5]
    messages = " ".join(checker.carriers.check_resources(records))
    assert "stored" in messages and "station-0 had contact" in messages
    for index in range(3):
        shutil.rmtree(run.path / "nodes" / f"server-{index}")
    assert any("is only on" in text for text in checker.run_check(checker.CHECKS[3], records)[1])
