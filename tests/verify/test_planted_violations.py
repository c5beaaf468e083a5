"""Each check fails when its violation is planted in a copy of a real run."""

import json
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace
from tests.protocol.harness import create_ring_scenario, create_trial

from orbitsplit.records import events
from orbitsplit.records.layout import FINAL_WATERMARK_FILE
from orbitsplit.records.log import encode_frame, read_rows
from orbitsplit.records.run import load_run
from orbitsplit.verify import verify_run

SPARSE_COVERAGE = ("constellation.min_elevation_deg=40", "constellation.min_pass_s=30")


def run_tiny_job(repository_directory, directory, *overrides):
    scenario = repository_directory / "tests/scenarios/tiny.toml"
    options = ["--output", directory, "--processes=1", "--no-verify", "--no-report"]
    options += [f"--set={override}" for override in overrides]
    subprocess.run([sys.executable, "-m", "orbitsplit", "run", scenario, *options], check=True)
    return directory


@pytest.fixture(scope="module")
def clean_run(tmp_path_factory, repository_directory):
    return run_tiny_job(repository_directory, tmp_path_factory.mktemp("clean") / "run")


@pytest.fixture
def run(clean_run, tmp_path):
    return shutil.copytree(clean_run, tmp_path / "run")


def list_violated(directory):
    return {check.promise for check in verify_run(directory).checks if not check.passed}


def test_a_version_larger_than_the_buffer_violates_p2(run):
    path = run / "scenario.toml"
    text = path.read_text().replace('commit_rule = "timer"', 'commit_rule = "buffer"')
    for size, expected in ((20, set()), (2, {"P2"})):
        path.write_text(text.replace("buffer_size = 10", f"buffer_size = {size}"))
        assert list_violated(run) == expected


def edit_rows(paths, row_type, edit_row):
    """Replace the last row of `row_type` in the first log that has one by `edit_row(row)`."""
    for path in sorted(paths):
        rows = list(read_rows(path))
        indices = [index for index, row in enumerate(rows) if type(row) is row_type]
        if indices:
            rows[indices[-1] : indices[-1] + 1] = edit_row(rows[indices[-1]])
            path.write_bytes(encode_frame(rows))
            # The log stands for one that the job wrote, so its final length must not apply.
            (path.parents[1] / FINAL_WATERMARK_FILE).unlink(missing_ok=True)
            return
    raise AssertionError(f"no log holds a {row_type.__name__}")


def edit_manifest(run, version, edit_contributions):
    path = run / f"versions/{version:06d}.json"
    manifest = json.loads(path.read_text())
    manifest["contributions"] = edit_contributions(manifest["contributions"])
    path.write_text(json.dumps(manifest))


def test_clean_run_has_no_violation(run):
    assert list_violated(run) == set()


def test_handoffs_are_in_time_across_coverage_gaps(repository_directory, tmp_path):
    overrides = (*SPARSE_COVERAGE, "stop.max_versions=10")
    check = verify_run(run_tiny_job(repository_directory, tmp_path, *overrides)).get_check("F1")
    assert check.passed, check.violations
    assert check.measures["timely_handoff_count"] >= 2


def test_work_destroyed_before_it_is_sent_is_lost(repository_directory, tmp_path):
    overrides = (*SPARSE_COVERAGE, "training.sensor_step_s=150")  # It ends after the pass.
    run = load_run(run_tiny_job(repository_directory, tmp_path / "clean", *overrides))
    rows = sorted(run.read_history(), key=lambda row: row.time_us)
    trained = next(row for row in rows if type(row) is events.TrainingFinished)
    crash_s, name = trained.time_us / 10**6 + 1, f"relay-{trained.relay}"
    fault = f'{{kind="crash", at_s={crash_s}, targets=["{name}"], duration_s=600, disk="empty"}}'
    directory = run_tiny_job(
        repository_directory, tmp_path / "crash", *overrides, f"faults=[{fault}]"
    )
    lost = [
        (row.base_version, row.payload_digest)
        for row in read_rows(directory / f"history/{name}.log")
        if type(row) is events.ContributionLost and row.reason == "crash"
    ]
    assert lost == [(trained.base_version, b"")]
    assert list_violated(directory) == set()


def test_dropped_contribution(run):
    edit_manifest(run, 2, lambda entries: entries[1:])
    assert "P2" in list_violated(run)


def test_double_merge(run):
    earlier = json.loads((run / "versions/000001.json").read_text())["contributions"][0]
    edit_manifest(run, 2, lambda entries: [*entries, earlier])
    assert "P2" in list_violated(run)


def test_merged_sum_of_another_round(run):
    shutil.copyfile(run / "audit/000001.safetensors", run / "audit/000002.safetensors")
    assert "P2" in list_violated(run)


def test_reordered_version(run):
    first = next(
        row for row in read_rows(run / "history/relay-0.log") if type(row) is events.RelayAdopted
    )
    edit_rows(
        [run / "history/relay-0.log"],
        events.RelayAdopted,
        lambda row: [row, replace(first, time_us=row.time_us + 1)],
    )
    assert "P1" in list_violated(run)


def test_two_digests_of_one_version(run):
    edit_rows(
        run.glob("history/sensors-*"),
        events.SensorAdopted,
        lambda row: [replace(row, digest=bytes(32))],
    )
    assert "P1" in list_violated(run)


def test_silent_refusal(run):
    def add_unanswered(row):
        return [row, replace(row, base_version=row.base_version + 1, payload_digest=bytes(32))]

    edit_rows(run.glob("history/relay-*"), events.ContributionSent, add_unanswered)
    assert "P5" in list_violated(run)


def test_refused_and_merged(run):
    def convert_to_refusal(row):
        return [
            events.ContributionRefused(
                row.time_us, row.relay, row.base_version, row.payload_digest, "stale"
            )
        ]

    edit_rows(run.glob("history/relay-*"), events.ContributionAcknowledged, convert_to_refusal)
    assert "P5" in list_violated(run)


def test_step_without_outcome(run):
    edit_rows(run.glob("history/sensors-*"), events.StepApplied, lambda row: [])
    assert "P5" in list_violated(run)


def test_missing_copies(run):
    for path in list(run.glob("nodes/satellite-*/node.store"))[2:]:
        path.unlink()
    assert "P3" in list_violated(run)


def test_truncated_upload(run):
    edit_rows(
        run.glob("history/relay-*"),
        events.UploadSent,
        lambda row: [replace(row, byte_count=row.byte_count - 1)],
    )
    assert "P4" in list_violated(run)


def test_commit_gap_above_three_windows(run):
    facts = json.loads((run / "run.json").read_text())
    (run / "run.json").write_text(json.dumps(facts | {"pass_window_s": 100.0}))
    assert "P4" in list_violated(run)


def test_handoff_without_transmission(run):
    for path in run.glob("links/*.log"):
        path.write_bytes(
            encode_frame([row for row in read_rows(path) if getattr(row, "kind", "") != "handoff"])
        )
    assert "F1" in list_violated(run)


def test_transmission_above_link_rate(run):
    edit_rows(
        run.glob("links/*.log"),
        events.Transmission,
        lambda row: [replace(row, byte_count=row.byte_count * 100)],
    )
    assert "F2" in list_violated(run)


def test_gradient_of_another_attachment(run):
    edit_rows(
        run.glob("history/sensors-*"),
        events.StepApplied,
        lambda row: [replace(row, attachment=row.attachment + 1)],
    )
    assert "F3" in list_violated(run)


def test_gradient_applied_twice(run):
    edit_rows(run.glob("history/sensors-*"), events.StepApplied, lambda row: [row, row])
    assert "F3" in list_violated(run)


def test_pass_window_above_every_recorded_pass_is_rejected(repository_directory, tmp_path):
    run_tiny_job(repository_directory, tmp_path, "stop.max_versions=20")
    facts = json.loads((tmp_path / "run.json").read_text())
    check = verify_run(tmp_path).get_check("P4")
    assert check.passed
    assert check.measures["median_pass_s"] == pytest.approx(facts["pass_window_s"], rel=0.1)
    facts["pass_window_s"] *= 1.5
    (tmp_path / "run.json").write_text(json.dumps(facts))
    assert "pass_window_s" in verify_run(tmp_path).get_check("P4").violations[0]


def test_pass_window_above_the_planned_one_is_rejected_without_the_plans_file(tmp_path):
    create_trial(create_ring_scenario(tmp_path), 200).run(tmp_path / "run")
    (tmp_path / "plan.csv").unlink()
    path = tmp_path / "run/run.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"pass_window_s": 125.0}))
    (violation,) = verify_run(tmp_path / "run").get_check("P4").violations
    assert violation.endswith("the plan's median pass is 120 s")
