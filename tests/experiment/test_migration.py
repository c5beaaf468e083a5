"""A job of an earlier format is migrated once, and loses no version and no contribution."""

import csv
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import torch
from tests.experiment.releases import (
    SCENARIO_PATH,
    read_file_states,
    resume_run,
    resume_sweep,
    unpack_directory,
)
from tests.plugins.test_jobs import run_checker

from orbitsplit import (
    InputError,
    evaluate_run,
    load_run,
    load_scenario,
    read_status,
    verify_run,
    write_report,
)
from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.recovery import list_satellite_disks, recover_versions
from orbitsplit.experiment.analysis.report.sweep_jobs import group_jobs, load_jobs
from orbitsplit.experiment.job.formulas import describe_formulas
from orbitsplit.experiment.job.migration.disks import convert_disks
from orbitsplit.experiment.job.migration.settings import apply_kept_defaults, read_kept_defaults
from orbitsplit.experiment.sweep.central_reference import CentralReference
from orbitsplit.learning.merge.sentinels import LargeBuffer
from orbitsplit.protocol.access.contribution import read_contribution
from orbitsplit.protocol.consensus.record import decode_manifest, decode_outcomes
from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.events import ContributionLost
from orbitsplit.records.round_sums import decode_round_sum, encode_round_sum
from orbitsplit.records.watermark import read_boot_id
from orbitsplit.simulation.cold_start import find_highest_record
from orbitsplit.simulation.world import build_world
from orbitsplit.verify.earlier_merge import is_first_change

STUDY_DIRECTORY = Path(__file__).parent / "migration_study"
KILLED_JOBS = [
    *((number, "buffers") for number in (1, 2, 3, 4, 5, 6)),
    (3, "plugins"),
    (4, "plugins"),
    (5, "plugins"),
    (3, "tied"),
]
LIMIT_KEY = "stop.max_versions"


def unpack_killed_job(format_version, name, parent):
    """Unpack it as if it was killed since this machine's boot, so that `verify` excuses no absent row."""
    path = unpack_directory(format_version, name, parent / name) / "watermark.json"
    if path.exists():
        fields = {"boot_id": read_boot_id(), "length_record_id": ""}
        path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    return path.parent


def resume_study(directory, version_count=8, overrides=None):
    overrides = {LIMIT_KEY: version_count} | (overrides or {})
    run = resume_run(directory, overrides, STUDY_DIRECTORY / f"{directory.name}.toml")
    assert run.verdict.passed, run.verdict.format_text()
    assert run.final_version == version_count
    return run


def get_merge_check(verdict):
    return next(check for check in verdict.checks if check.promise == "P2")


def read_disks(directory):
    values = {}
    for path in directory.glob("nodes/*"):
        with open_disk(path) as reader:
            values[path.name] = reader.read_all()
    return values


def load_payload(directory, digest):
    return safetensors.numpy.load_file(directory / f"payloads/by-digest/{digest}.safetensors")


@pytest.mark.parametrize(("format_version", "name"), KILLED_JOBS)
def test_open_round_and_relays_payloads_are_merged(format_version, name, tmp_path):
    directory = unpack_killed_job(format_version, name, tmp_path)
    versions = read_file_states(directory, "versions/*")
    state = find_highest_record(list_satellite_disks(directory)).record.round
    decided_ids = {(item.relay, item.base_version) for item in decode_outcomes(state.outcomes)}
    stored = [read_contribution(values.get)[0] for values in read_disks(directory).values()]
    headers = [item.header for item in stored if item]
    undecided = [item for item in headers if (item.relay, item.base_version) not in decided_ids]
    open_entries, open_version = decode_manifest(state.open_manifest), state.versions[-1].number + 1
    assert open_entries and 0 < len(undecided) < len(headers)

    run = resume_study(directory)
    assert versions.items() <= read_file_states(directory).items()
    assert run.summary["first_migrated_version"] == open_version
    expected = f"format {format_version}, then format 6 from version {open_version}"
    assert run.summary["formulas"] == ("format 6" if format_version == 6 else expected)
    check = get_merge_check(run.verdict)
    assert not check.omissions
    assert check.measures["recomputed_version_count"] == len(run.manifests) - 1
    merged = {
        entry["id"]: (manifest["version"], entry["payload_digest"])
        for manifest in run.manifests
        for entry in manifest["contributions"]
    }
    for entry in open_entries:
        expected = (open_version, entry.payload_digest.hex())
        assert merged[f"relay-{entry.relay}.v{entry.base_version}"] == expected
    for header in undecided:
        _, digest = merged[f"relay-{header.relay}.v{header.base_version}"]
        actual = load_payload(directory, digest)
        for key, value in load_payload(directory, header.payload_digest.hex()).items():
            if key != "payload/encoded":  # The codec of `plugins` adds noise.
                np.testing.assert_allclose(actual[key], value, 0, 1e-4 * (name == "plugins"))


@pytest.mark.parametrize("format_version", [2, 3, 4, 5, 6])
def test_independent_checker_accepts_a_migrated_run(format_version, repository_directory, tmp_path):
    run = resume_study(unpack_killed_job(format_version, "buffers", tmp_path))
    process = run_checker(repository_directory, run.path)
    assert process.returncode == 0, process.stdout + process.stderr


def test_run_that_passed_through_two_releases_verifies_and_is_extended(
    repository_directory, tmp_path
):
    directory = unpack_directory(5, "migrated", tmp_path / "buffers")
    open_version = len(load_run(directory).manifests)
    check = get_merge_check(verify_run(directory))
    # The release that wrote the run reports this omission too.
    omissions = ["the unsynced rows that an interruption lost from 0 s to 182.5 s"]
    assert (check.violations, check.omissions) == ([], omissions)
    run = resume_study(directory, 10)
    assert run.summary["formulas"] == (
        f"format 4, then format 5 from version 3, then format 6 from version {open_version}"
    )
    [omission] = get_merge_check(run.verdict).omissions
    assert omission.startswith(omissions[0])  # The second migration follows in its list.
    process = run_checker(repository_directory, run.path)
    assert process.returncode == 0, process.stdout + process.stderr


def test_run_that_format_6_migrated_is_extended(tmp_path):
    directory = unpack_directory(6, "migrated", tmp_path / "buffers")
    open_version = len(load_run(directory).manifests)
    assert verify_run(directory).passed
    summary = resume_study(directory).summary
    assert summary["formulas"] == "format 5, then format 6 from version 3"
    assert summary["first_migrated_version"] == open_version


def test_conversion_is_repeated_after_a_kill_at_any_disk(tmp_path, monkeypatch):
    directory = unpack_killed_job(2, "buffers", tmp_path)
    scenario = load_scenario(STUDY_DIRECTORY / "buffers.toml")
    world = build_world(apply_kept_defaults(scenario, read_kept_defaults(directory), ()))
    expected = load_run(unpack_directory(2, "buffers", tmp_path / "expected"))
    convert_disks(world, expected)
    commit, run, kill_count = NodeDisk.commit, load_run(directory), 0

    def commit_and_interrupt(*arguments, **options):
        commit(*arguments, **options)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(NodeDisk, "commit", commit_and_interrupt)
        while read_disks(directory) != read_disks(expected.path):
            with pytest.raises(KeyboardInterrupt):
                convert_disks(world, run)
            assert verify_run(directory).passed
            assert (kill_count := kill_count + 1) <= len(read_disks(directory))
    assert kill_count > 3
    assert not get_merge_check(resume_study(directory).verdict).omissions


@pytest.mark.parametrize("name", ["migrated-sum.safetensors", "audit/{:06d}.safetensors"])
def test_wrong_sum_at_the_boundary_is_a_violation(name, tmp_path):
    run = resume_study(unpack_killed_job(3, "buffers", tmp_path))
    path = run.path / name.format(run.summary["first_migrated_version"])
    path.write_bytes(encode_round_sum(decode_round_sum(path.read_bytes()) + 1))
    assert "the checksums differ" in verify_run(run.path).format_text()


@pytest.mark.parametrize("offset", [-1, 1])
def test_version_is_verified_only_with_its_own_formulas(offset, tmp_path):
    run = resume_study(unpack_killed_job(2, "buffers", tmp_path))
    run.info["migration"]["first_version"] += offset
    (run.path / "run.json").write_text(json.dumps(run.info))
    assert get_merge_check(verify_run(run.path)).violations


@pytest.mark.parametrize("interval_s", [0.001, 3600])
def test_second_extension_keeps_the_boundary(interval_s, tmp_path):
    overrides = {"runtime.checkpoint_interval_s": interval_s}
    first = resume_study(unpack_killed_job(3, "buffers", tmp_path), 8, overrides)
    info, summary = first.info, first.summary
    versions = read_file_states(first.path, "versions/00000[0-8].*")
    second = resume_study(first.path, 14, overrides)
    assert (second.info, second.summary["formulas"]) == (info, summary["formulas"])
    assert versions.items() <= read_file_states(second.path).items()


@pytest.mark.parametrize("format_version", [1, 2, 3, 4, 5])
def test_reading_changes_no_file(format_version, tmp_path):
    directory = unpack_killed_job(format_version, "buffers", tmp_path)
    files, factory = read_file_states(directory), f"{STUDY_DIRECTORY}/study.py:create_model"
    assert read_status(directory)["state"] == "interrupted"
    assert get_merge_check(verify_run(directory)).measures["recomputed_version_count"] >= 2
    recover_versions(directory, tmp_path / "versions")
    assert evaluate_run(directory, version=2, factory=factory)["label_counts"] == [2, 2]
    assert read_file_states(directory) == files
    write_report(directory)
    assert files.items() <= read_file_states(directory).items()


@pytest.mark.parametrize(("format_version", "expected"), [(3, torch.float32), (4, torch.float64)])
def test_version_loads_with_the_buffer_type_that_trained_it(format_version, expected, tmp_path):
    directory = unpack_killed_job(format_version, "buffers", tmp_path)
    factory = f"{STUDY_DIRECTORY}/study.py:create_model"
    assert load_run(directory).load_model(2, factory=factory)[0][2].gain.dtype == expected
    run = resume_study(directory)
    assert run.load_model(2)[0][2].gain.dtype == expected
    assert run.load_model(8)[0][2].gain.dtype == torch.float64


def test_earlier_part_is_not_judged_by_other_contacts(tmp_path):
    """Format 3 took each row of a plan for a pass, so it had another W and filled other gaps."""
    directory = unpack_directory(3, "plan", tmp_path / "plan")
    assert verify_run(directory).passed and load_run(directory).info["pass_window_s"] == 200
    run = resume_study(directory)
    assert run.info["pass_window_s"] == 400
    assert "an earlier release may have had other contacts" in run.verdict.format_text()
    path = directory / "contacts.csv"
    rows = path.read_text().splitlines(keepends=True)
    path.write_text("".join(row for row in rows if not row.startswith("relay-0")))
    assert "outside every contact" in verify_run(directory).format_text()


def test_jobs_with_different_formulas_are_marked_and_not_pooled(tmp_path):
    directory = unpack_directory(4, "sweep", tmp_path / "sweep")
    for limit, suffix in ((4, ""), (8, ", then format 6 from version")):
        resume_sweep(directory, {LIMIT_KEY: limit}, "[grid]\nseed = [1, 2, 3]\n")
        rows = list(csv.DictReader((directory / "results.csv").read_text().splitlines()))
        formulas = f"format 4{suffix} {rows[0].get('first_migrated_version', '')}".strip()
        assert [row["formulas"] for row in rows] == [formulas, "format 6", "format 6"]
        assert {group.label: len(group.jobs) for group in group_jobs(load_jobs(directory))} == {
            f"formulas = {formulas}": 1,
            "formulas = format 6": 2,
        }
    assert "seed-1 ran wholly or partly under" in write_report(directory).read_text()


def test_jobs_of_format_6_are_pooled_with_new_ones(tmp_path):
    directory = unpack_directory(6, "sweep", tmp_path / "sweep")
    for limit in (4, 8):
        resume_sweep(directory, {LIMIT_KEY: limit}, "[grid]\nseed = [1, 2]\n")
        rows = csv.DictReader((directory / "results.csv").read_text().splitlines())
        assert [row["formulas"] for row in rows] == ["format 6"] * 2
        assert [len(group.jobs) for group in group_jobs(load_jobs(directory))] == [2]
    assert "earlier release" not in write_report(directory).read_text()


def test_panels_on_board_of_format_6_are_other_formulas(tmp_path):
    run = load_run(unpack_directory(6, "finished", tmp_path / "run"))
    run.settings["fleet"]["relay_site"] = "satellite"
    assert describe_formulas(run) == "format 6"
    run.settings["energy"] |= {"deplete_batteries": True, "solar_mw": 1000}
    assert describe_formulas(run) == "format 6 with ground daylight"
    run.info["migration"] = {"first_version": 3, "time_us": 0, "format_version": 7}
    assert describe_formulas(run) == "format 6 with ground daylight, then format 6 from version 3"


def test_commands_name_mixed_formulas(tmp_path):
    def run_command(*arguments):
        command = [sys.executable, "-m", "orbitsplit", *arguments, "--processes=1", "--no-report"]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    run = unpack_directory(4, "interrupted", tmp_path / "run")
    output = run_command("run", SCENARIO_PATH, "--output", run, "--resume")
    assert "Formulas: format 4, then format 6 from version 3" in output
    (path := tmp_path / "sweep.toml").write_text(f'base = "{SCENARIO_PATH}"\ngrid.seed = [1, 2]')
    sweep = unpack_directory(4, "sweep", tmp_path / "sweep")
    assert "different releases' formulas" in run_command("sweep", path, "--output", sweep)


def test_central_reference_has_the_jobs_of_the_latest_formulas():
    inputs = {"training.scheme": '"central"'}
    summaries = [
        {"status": "finished", "formulas": formulas, "final_class_recalls": [recall]}
        for formulas, recall in (("format 6", 0.5), ("format 4", 0.0), ("format 6", 1.0))
    ]
    assert CentralReference((inputs, item) for item in summaries).get_recalls(inputs) == [0.75]


def test_sweeps_job_without_disks_is_refused_and_unchanged(tmp_path):
    directory = unpack_directory(4, "sweep", tmp_path / "sweep")
    for path in (*directory.glob("jobs/*/nodes/*/*"), directory / "jobs/seed-1/summary.json"):
        path.unlink()
    files = read_file_states(directory, "**/[!.]*")
    with pytest.raises(InputError, match="no disk in nodes/"):
        resume_sweep(directory)
    assert read_file_states(directory, "**/[!.]*") == files


def test_payload_that_first_sets_a_sentinel_is_trained_again(tmp_path):
    directory = unpack_killed_job(3, "sentinel-unsent", tmp_path).rename(tmp_path / "sentinel")
    stored = [read_contribution(values.get)[0] for values in read_disks(directory).values()]
    relays = {item.header.relay for item in stored if item}
    run = resume_study(directory)
    for number in range(1, 9):
        assert run.load_version(number)["2.minimum"] == 0.375
    lost = [row for row in run.read_relay_history() if isinstance(row, ContributionLost)]
    assert relays and relays <= {row.relay for row in lost if row.base_version == 0}


def test_job_whose_open_round_first_sets_a_sentinel_is_refused_and_unchanged(tmp_path):
    directory = unpack_killed_job(3, "sentinel-acknowledged", tmp_path)
    directory = directory.rename(tmp_path / "sentinel")
    files = read_file_states(directory, "**/[!.]*")
    with pytest.raises(InputError, match=r"the buffer 2\.minimum"):
        resume_study(directory)
    assert read_file_states(directory, "**/[!.]*") == files


@pytest.mark.parametrize(
    ("initial", "base", "parent", "change", "is_inexact"),
    [
        (1e10, 1e10, 1e10, 0, False),
        (1e10, 1e10, 1e10, -1e10, True),
        (1e10, 1e10, 3, 0, True),  # The flags of the open round would count a stale base as set.
        (1e10, 3, 3, -1, False),
        (np.inf, np.inf, np.inf, 0, False),
        (np.nan, np.nan, 3, 0, True),
        (1e9, 1e9, 1e9, -1e9, True),
        (1e9, 1e9, 1e9, 64, False),
        (1e9, 1e8, 1e8, -1e4, False),
    ],
)
def test_first_change_of_a_large_element_is_inexact(initial, base, parent, change, is_inexact):
    buffer = LargeBuffer(np.float32([initial, 1]))
    arguments = np.float32([base, 1]), np.float32([parent, 2]), np.float64([change, 5000])
    assert is_first_change(buffer, *arguments) == is_inexact
