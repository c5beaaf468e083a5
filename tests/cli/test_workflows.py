"""A researcher's own inputs and settings, each taken through a whole job on the command line."""

import csv
import io
import json
from collections import Counter

import numpy as np
import pytest
import soundfile

from orbitsplit import load_run
from orbitsplit.records.events import HandoffStarted, ReplicasChanged
from orbitsplit.records.export import write_history


@pytest.fixture
def run_tiny(start_command, tiny_scenario_path, tmp_path):
    """Return a function that runs the tiny fleet with `KEY=VALUE` overrides, in `tmp_path`."""

    def run_with_overrides(name, *overrides, exit_status=0, report=False):
        options = ["--processes=1", "--report" if report else "--no-report"]
        options += [f"--set={override}" for override in overrides]
        command = start_command(
            "run", tiny_scenario_path, "--output", name, *options, directory=tmp_path
        )
        command.expect_exit(exit_status)
        return load_run(tmp_path / name)

    return run_with_overrides


@pytest.fixture
def export_plan(start_command, tiny_scenario_path, tmp_path):
    """Return a function that exports the tiny fleet's plan, and returns overrides that load it."""

    def export_with_format(contact_format, duration_s):
        path = tmp_path / f"plan.{contact_format}"
        options = ("--format", contact_format, "--duration-s", duration_s, "--output", path)
        start_command("export-contacts", tiny_scenario_path, *options).expect_exit(0)
        values = {"kind": "contact_plan", "format": contact_format, "path": path}
        return [f"constellation.{key}={value}" for key, value in values.items()]

    return export_with_format


def read_rows(path):
    with path.open(newline="") as stream:
        return list(csv.DictReader(stream))


def sum_uplink_time_s(run, relay):
    contacts = read_rows(run.path / "contacts.csv")
    return sum(
        min(float(row["end_s"]), 1800) - min(float(row["start_s"]), 1800)
        for row in contacts
        if row["source"] == relay
    )


def test_exported_plan_trains_the_same_model(run_tiny, export_plan, reference_run):
    digests = {
        name: run_tiny(name, *export_plan(name, 7200)).summary["final_digest"]
        for name in ("csv", "ion", "hdtn")
    }
    assert digests["csv"] == load_run(reference_run[0]).summary["final_digest"]
    assert digests["ion"] == digests["hdtn"]  # Both round the light times to 0 s.


def test_job_that_outlasts_its_contact_plan_names_the_cause(run_tiny, export_plan):
    run = run_tiny("run", *export_plan("csv", 900), "stop.max_versions=50", exit_status=1)
    assert "the contact plan in constellation.path ends at" in run.summary["reason"]


def test_tle_and_omm_train_the_same_model(run_tiny, shared_directory):
    digests = {
        run_tiny(
            name,
            "constellation.kind=tle",
            "constellation.start_utc=2026-04-27T00:00:00Z",
            f"constellation.path={shared_directory / 'data/contacts/orbits' / name}",
            "stop.max_versions=2",
        ).summary["final_digest"]
        for name in ("spire.tle", "spire.omm.json")
    }
    assert len(digests) == 1


def test_contacts_follow_moving_relays(run_tiny, reference_run, tmp_path):
    (tmp_path / "trajectory.csv").write_text(
        "time_s,relay,latitude_deg,longitude_deg\n"
        "0,3,-25,-60\n1,3,-25,-60\n300,3,-89,-60\n301,3,-89,-60\n"
    )
    run = run_tiny(
        "run",
        "fleet.trajectory_path=trajectory.csv",
        "fleet.regions.0.motion=drone",
        "fleet.regions.0.flight_s=600",
    )
    fixed_run = load_run(reference_run[0])
    for relay in ("relay-0", "relay-3"):
        assert sum_uplink_time_s(run, relay) < 0.7 * sum_uplink_time_s(fixed_run, relay)
    assert sum_uplink_time_s(run, "relay-4") == sum_uplink_time_s(fixed_run, "relay-4")


def test_imported_recordings_and_their_sensors_are_learned(run_tiny, start_command, tmp_path):
    generator = np.random.default_rng(0)
    lines = ["file,species,sensor"]
    for index in range(24):
        species, frequency_hz = (("owl", 600), ("wren", 4000))[index % 2]
        tone = np.sin(2 * np.pi * frequency_hz * np.arange(32000) / 16000)
        soundfile.write(
            tmp_path / f"{index}.wav", tone / 2 + generator.normal(0, 0.01, 32000), 16000
        )
        lines.append(f"{index}.wav,{species},{2 * index}")
    (tmp_path / "index.csv").write_text("\n".join(lines))
    command = start_command("import-audio", "index.csv", "--output=calls.npz", directory=tmp_path)
    command.expect_exit(0)
    run = run_tiny("run", "data.path=calls.npz", "data.partition_path=calls.partition.csv")
    assert run.info["class_names"] == ["owl", "wren"]
    assert run.summary["final_macro_recall"] == 1


def test_floor_on_the_worst_species_postpones_the_target(run_tiny):
    settings = ("stop.target_macro_recall=0.2", "stop.max_versions=5")
    assert run_tiny("mean", *settings).summary["target_version"] == 2
    run = run_tiny("floor", *settings, "stop.min_class_recall=1", exit_status=3, report=True)
    assert run.summary["reason"] == "max_versions"
    recalls = [run.metrics[-1][f"recall_{label}"] for label in range(4)]
    assert run.summary["final_min_class_recall"] == min(recalls) < 1


def test_time_limit_ends_training(run_tiny):
    run = run_tiny("run", "stop.max_time_s=1000", "stop.max_versions=50")
    assert run.summary["reason"] == "max_time"
    assert (run.summary["version_count"], run.summary["drain_version_count"]) == (2, 1)


def test_job_continues_from_saved_weights(run_tiny, reference_run):
    earlier_run = load_run(reference_run[0])
    run = run_tiny("run", f"model.initial_weights_path={earlier_run.get_version_path(4)}")
    assert run.manifests[0]["digest"] == earlier_run.manifests[4]["digest"]
    assert "model.initial_weights_path" in run.info["provenance"]["input_sha256"]


def test_tensorboard_has_the_recall_of_every_version(run_tiny):
    module = pytest.importorskip("tensorboard.backend.event_processing.event_accumulator")
    run = run_tiny("run", "record.tensorboard=true")
    scalars = module.EventAccumulator(str(run.path / "tensorboard")).Reload()
    values = [event.value for event in scalars.Scalars("macro_recall")]
    assert values == pytest.approx([row["macro_recall"] for row in run.metrics])


def test_8_bit_links_carry_fewer_bytes(run_tiny, reference_run):
    run = run_tiny("run", "training.activation_bits=8", "training.update_bits=8", report=True)
    narrow, wide = (
        json.loads((directory / "measures.json").read_text())["bytes"]
        for directory in (run.path, reference_run[0])
    )
    for tier in ("sensor_uplink", "sensor_downlink", "relay_uplink"):
        assert narrow[tier] < 0.5 * wide[tier]


def test_no_round_is_handed_off_without_handoff(run_tiny, reference_run):
    def list_handed_off_counts(run):
        return [
            row.contribution_count for row in run.read_events() if isinstance(row, HandoffStarted)
        ]

    assert any(list_handed_off_counts(load_run(reference_run[0])))
    run = run_tiny("run", "round.handoff=false")
    assert set(list_handed_off_counts(run)) == {0}
    assert run.summary["handoff_count"] == 0 < run.summary["rotation_count"]
    for links in (False, True):
        stream = io.StringIO()
        write_history(run, stream, links=links, fleet=not links)
        assert "rotation" in stream.getvalue() and "handoff" not in stream.getvalue()


@pytest.mark.parametrize(("handoff", "kind"), [("true", "handoff"), ("false", "rotation")])
def test_bytes_of_a_change_of_aggregator_include_the_state(run_tiny, handoff, kind):
    run = run_tiny("run", f"round.handoff={handoff}", "model.hidden_units=[512]")
    received_byte_counts = Counter()
    for row in run.read_transmissions():
        if row.kind == kind:
            received_byte_counts[row.destination_node] += row.byte_count
    replicas, new_successors = None, []
    for row in run.read_events():
        if isinstance(row, ReplicasChanged):
            new_successors += set(row.satellites).difference(replicas or row.satellites)
            replicas = row.satellites
    assert new_successors
    for satellite in new_successors:
        assert received_byte_counts[satellite] > run.info["version_byte_count"]


def test_memory_levels_off_and_disk_is_near_the_plan(
    start_command, tiny_scenario_path, version_gate, tmp_path
):
    arguments = (tiny_scenario_path, "--set=stop.max_versions=200")
    costs = json.loads(start_command("plan", *arguments, "--json").expect_exit(0).stdout)["costs"]
    directory = tmp_path / "run"
    options = ("--output", directory, "--processes=1", "--no-verify", "--no-report")
    command = start_command("run", *arguments, *options, environment=version_gate.environment)
    byte_counts = []
    for version in (60, 180):
        version_gate.wait_for_version(command, directory, version)
        byte_counts.append(sum(process.memory_info().rss for process in command.list_descendants()))
    version_gate.allow_versions()
    command.expect_exit(0)
    assert byte_counts[1] < 1.1 * byte_counts[0]
    assert byte_counts[1] < costs["memory_byte_count"]
    disk_byte_count = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
    assert 0.5 < costs["disk_byte_count"] / disk_byte_count < 2


def test_always_connected_relays_miss_no_version(run_tiny):
    def count_contributions(run):
        return [row["contribution_count"] for row in run.metrics[1:5]]

    setting = "constellation.min_elevation_deg=30"
    assert min(count_contributions(run_tiny("gaps", setting))) < 6
    assert count_contributions(run_tiny("run", setting, "links.always_connected=true")) == [6] * 4
