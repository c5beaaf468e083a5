"""The fault campaigns, on real processes. A campaign exits with 1 on any violation or timeout."""

import subprocess

import pytest


def can_mount_tmpfs():
    namespaces = ["--map-root-user", "--mount", "--pid", "--fork", "--mount-proc"]
    try:
        return subprocess.run(["unshare", *namespaces, "true"], capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


def test_promises_hold_under_signals_and_lost_disks(run_campaign):
    *jobs, total = run_campaign(
        "kills", "--signals=30", "--versions=16", "--interval-versions=0.5", "--hang-timeout-s=2"
    )
    assert total["SIGKILL"] + total["SIGSTOP"] >= 30
    assert total["aggregator_and_replica"] >= 1
    assert all(job["listed_fault_count"] and not job["missed_signal_count"] for job in jobs)


def test_promises_hold_under_signals_to_carriers_and_servers(run_campaign, repository_directory):
    scenario = f"--scenario={repository_directory / 'tests' / 'scenarios' / 'ground.toml'}"
    options = ("--signals=30", "--versions=16", "--interval-versions=0.5", "--hang-timeout-s=2")
    *_, total = run_campaign("kills", scenario, *options)
    assert total["aggregator_and_replica"] and total.get("satellite", 0) + total.get("station", 0)


def test_every_version_survives_any_two_satellites_and_repeated_losses(run_campaign):
    jobs = run_campaign("satellite_pairs", "--losses=3", "--skip-empty-disks", "--processes=4")
    assert [job["job"] for job in jobs] == ["no_faults", "archive_losses", "interrupted"]
    assert all(job["pair_count"] >= 10 and job["version_count"] >= 5 for job in jobs)


def test_job_resumes_after_its_launcher_is_killed_at_any_moment(run_campaign):
    (job,) = run_campaign("resume", "--seeds=1", "--versions=12", "--kills=3")
    assert job["version_count"] >= 12
    assert job["kill_count"] == 2 + 3  # in start-up, and afterwards


def test_faults_beyond_the_promises_end_in_a_cold_start_or_a_clear_failure(run_campaign):
    jobs = run_campaign("excess_losses", "--processes=4")
    assert {job["status"] for job in jobs} == {"finished", "failed"}


@pytest.mark.parametrize("case", ["corrupt_live", "corrupt_stopped"])
def test_corrupt_disks_are_repaired(run_campaign, case):
    jobs = run_campaign("disk_errors", f"--cases={case}", "--seeds=2", "--versions=12")
    assert len(jobs) == 2
    assert all(job["unplanned_fault_count"] for job in jobs)


def test_full_disk_gives_a_clear_error_and_the_job_resumes(run_campaign):
    if not can_mount_tmpfs():
        pytest.skip("unshare cannot create user, mount and PID namespaces here")
    assert len(run_campaign("disk_errors", "--cases=full", "--seeds=1", "--versions=12")) == 1


@pytest.mark.parametrize(
    ("fault", "placement"),
    [
        ("satellites.crash_old", "default"),
        ("relays.crash_empty", "no_lookahead"),
        ("sensors.move", "no_shared_memory"),
    ],
)
def test_faults_on_every_trigger_give_the_same_digests_in_any_placement(
    run_campaign, fault, placement
):
    (result,) = run_campaign(
        "placement", f"--faults={fault}", "--seeds=2", "--placements", "one_process", placement
    )
    assert result["version_count"] >= 10


def test_aggregator_is_replaced_within_half_a_pass_window(run_campaign):
    *jobs, total = run_campaign(
        "scheduled_faults",
        "--seeds=1",
        "--max-recall-difference=1",  # 40 test clips and one seed cannot resolve a difference
        "--set=stop.max_versions=8",
        "--set=faults=[{at_s = 600, trigger = 'handoff_started', disk = 'empty',"
        " targets = ['aggregator', 'successor']}]",
    )
    assert total["max_takeover_s"] < jobs[0]["pass_window_s"] / 2


def test_takeover_survives_the_loss_of_its_candidate_within_half_a_pass_window(run_campaign):
    *seeds, total = run_campaign("takeovers", "--seeds=2", "--processes=2")
    assert total["failure_count"] == 0
    assert all(seed["two_losses_s"] > seed["one_loss_s"] > 0 for seed in seeds)


def test_moving_sensors_participate(run_campaign):
    jobs = run_campaign("mobility", "--versions=10", "--mean-dwell-s=60", "--processes=4")
    assert [job["variant"] for job in jobs] == ["notified", "unannounced"]
    assert all(job["abandoned_step_count"] and not job["open_step_count"] for job in jobs)


def test_job_resumes_without_a_violation_after_its_unsynced_bytes_are_cut_or_zeroed(run_campaign):
    jobs = run_campaign(
        "power_loss", "--seeds=2", "--versions=20", "--losses=2", "--set=record.payloads=true"
    )
    assert [job["loss_count"] for job in jobs] == [2, 2]
    assert [job["version_count"] >= 20 for job in jobs] == [True, True]
    assert sum(job["unconfirmed_count"] for job in jobs) > 0


def test_replay_after_a_power_loss_gives_an_uninterrupted_history(run_campaign):
    jobs = run_campaign("power_loss", "--replay", "--seeds=2", "--versions=20", "--losses=2")
    assert [(job["loss_count"], job["unconfirmed_count"]) for job in jobs] == [(2, 0), (2, 0)]


@pytest.mark.parametrize(
    "roles", [("server", "launcher", "host", "parent"), ("dispatcher", "worker")], ids="-".join
)
def test_sweep_on_standing_hosts_gives_undisturbed_histories_after_signals(run_campaign, roles):
    *_, total = run_campaign(
        "sweep_kills", "--sweeps=1", "--jobs=4", "--processes=16", "--roles", *roles
    )
    assert total == {"signal_count": 4, "failure_count": 0}


def test_history_is_valid_after_kills_between_the_appends_of_a_round(run_campaign):
    *_, total = run_campaign("interrupted_rounds", "--jobs=2")
    assert total["job_accepted"] and total["job_scheduled"]


def test_relay_state_takes_effect_once_through_crashes_and_a_cold_start(run_campaign):
    if not can_mount_tmpfs():
        pytest.skip("unshare cannot create user, mount and PID namespaces here")
    *_, total = run_campaign(
        "mixed_faults", "--seed=1", "--case=crashes", "--workload=counter", "--links=fast"
    )
    assert total["relay_states"] == total["contributions"] > 0
    assert total["cold_starts"] >= 1
    assert total["nodes_relay"] >= 1
