"""One seed for each cause of a missed deadline in journal/*deadlines.md."""

from dataclasses import replace

import pytest
from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import draw_specification
from tests.seeded.trial import Trial

from orbitsplit.scenario import apply_overrides

SEEDS = {
    "loss_repeats_a_whole_transfer": 5013505,
    "detour_to_the_assembler": 5004141,
    "upload_stays_on_one_satellite": 5021679,
    "slow_satellite_stays_in_the_path": 5028992,
    "relay_waits_for_a_lost_payload": 5010241,
    "gateway_missed_an_announcement": 5036768,
    "messages_try_dead_neighbors": 5012649,
    "takeover_tries_dead_neighbors": 5230158,
    "repair_excludes_a_live_holder": 5299280,
    "commit_during_a_download": 5006632,
    "close_before_readmission": 5002263,
    "handoff_on_a_long_lossy_route": 5294565,
    "offers_circle_a_silent_successor": 7146886,
    "two_lost_successors_in_a_short_pass": 7170073,
    "successors_that_the_predecessor_found_lost": 7132839,
    "two_losses_cut_off_a_third_replica": 7259738,
    "version_is_repeated_on_a_slow_link": 7140415,
    "version_stays_on_a_slow_aggregator": 9100045,
    "bulk_is_queued_for_a_slow_router": 9100998,
    "subscription_ends_with_the_term": 9100820,
    "first_upload_is_lost_with_its_gateway_and_the_aggregator": 7109427,
    "refusals_preempt_a_download": 7056553,
    "all_sensors_stopped_by_separate_faults": 7187973,
    "backoff_outlasts_a_gateways_return": 8066849,
    "version_crosses_a_slow_crosslink_before_its_downlink": 8075968,
    "old_version_delays_the_one_that_commits": 8099566,
    "upload_reaches_an_aggregator_that_has_stepped_down": 8090249,
    "later_version_replaces_a_download_but_misses_the_pass": 8099129,
    "one_relay_gets_the_only_prefetch": 8072200,
    "repeated_outcomes_and_headers_on_a_slow_link": 8077027,
    "prefetch_requests_preempt_a_slowed_upload": 8100253,
    "offers_to_successors_that_have_restarted": 10400894,
    "deposed_gateway_trusts_its_own_reply": 10180779,
    "boot_queries_postpone_every_tick": 10042746,
    "upload_is_repeated_to_a_slow_gateway": 11000138,
    "holder_tests_leave_no_successor": 15004618,
    "downlink_is_booked_with_an_earlier_version": 2000000267,
    "resumed_downloads_fill_the_pass": 2007100194,
    "first_upload_after_a_gap_has_the_longest_rest": 2007100342,
    "relays_that_prefetch_keep_the_uplink_full": 2008000375,
    "pause_drops_a_download": 7100299,
    "pause_drops_a_prefetch_during_an_upload": 2008002219,
    "undeliverable_grant_keeps_its_booking": 2017000124,
    "aggregator_is_slow_from_the_start_of_its_term": 10026548,
    "aggregator_is_slowed_before_the_first_upload": 16000038,
    "pause_drops_a_download_late_in_the_pass": 23000998,
    "pause_drops_a_short_download": 19003802,
    "pause_drops_an_upload": 19019534,
    "distant_replicas_count_as_near": 19008724,
    "slowed_gateway_gets_an_upload_in_one_segment": 19000255,
    "link_test_outlasts_the_resignation": 2019000786,
    "lossy_upload_through_a_slowed_gateway": 11021299,
    "returning_gateway_waits_for_a_second_copy": 19010079,
    "lost_candidates_heartbeat_restores_the_long_timeout": 19009637,
    "next_gateway_lacks_the_unfinished_version": 5_070_000_154,
    "later_version_restarts_a_download_in_a_short_pass": 5_070_000_834,
    "headers_make_the_next_pass_too_short": 5_080_001_042,
    "repeated_prefetch_request_delays_an_urgent_upload": 5_070_000_310,
    "lost_prefetch_request_is_repeated_to_every_gateway": 5_070_000_765,
    "moved_sensor_delays_the_training_after_a_restart": 5_070_000_940,
    "urgent_upload_crosses_each_crosslink_whole": 5_070_000_684,
    "urgent_uploads_interleave_on_a_crosslink": 5_070_000_149,
    "each_crosslink_part_costs_a_downlink_header": 5_070_000_067,
}


@pytest.mark.parametrize("cause", SEEDS)
def test_seed_has_no_violation(cause):
    Trial(SEEDS[cause]).run(compares_checkers=True)


@pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of rule 4: a gateway returns with 0.2 s of slack in its pass",
)
def test_gateway_that_restarts_late_in_its_pass_delivers_a_version():
    Trial(8089839).run()


@pytest.mark.xfail(
    strict=True,
    raises=ViolationError,
    reason="a known miss of rule 2: the cycle ends 3 s late, after the gateway crashes",
)
def test_upload_on_a_slow_link_precedes_its_gateways_crash():
    Trial(1_007_100_221).run()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a known miss without a fault")
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(5_080_000_838, id="requests_and_outcomes_exceed_the_cycles_bytes"),
        pytest.param(5_080_001_194, id="download_of_a_stale_version_is_finished"),
    ],
)
def test_transfers_that_take_most_of_a_pass_miss_no_deadline(seed):
    Trial(seed).run()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="each sleep costs the whole timeout")
def test_long_step_timeout_with_sleeping_sensors_misses_no_deadline():
    Trial(4_045_020_148).run()


@pytest.mark.parametrize(
    "seed", [19005294, 19004452], ids=["two_crashes_before_the_setting", "later_pass_is_reported"]
)
def test_round_leaves_its_aggregator_before_the_setting(seed):
    Trial(seed).run()


@pytest.mark.parametrize("seed", [8089839, 1_007_100_221])
def test_both_checkers_report_a_known_miss(seed):
    with pytest.raises(ViolationError, match="P4") as error:
        Trial(seed).run(compares_checkers=True)
    assert "disagreement" not in str(error.value)


def create_fault(kind, satellites, at_s, duration_s):
    targets = [f"satellite-{index}" for index in satellites]
    return {"kind": kind, "targets": targets, "at_s": at_s, "duration_s": duration_s}


def run_with_faults(seed, faults):
    """Use the seed's fleet and contacts, but no random loss or kill, whose draws any change moves."""

    def draw_fixed_trial(*arguments):
        specification = draw_specification(*arguments)
        settings = {"faults": faults, "links.impairments": []}
        settings |= {"links.loss_fraction": 0, "links.duplicate_fraction": 0}
        scenario = apply_overrides(specification.scenario, settings)
        return replace(specification, scenario=scenario, kill_fraction=0, fault_end_s=450)

    try:
        Trial(seed, draw_fixed_trial).run(compares_checkers=True)
    except ViolationError as error:
        assert "disagreement" not in str(error)
        raise


def test_gateway_that_returns_late_after_a_takeover_delivers_a_version():
    run_with_faults(19007830, [create_fault("link_outage", [2, 7, 8, 10], 50.5, 30)])


@pytest.mark.parametrize(
    ("seed", "faults"),
    [
        (46020091, [("link_outage", [4, 5, 6], 70, 300)]),
        (
            19009211,
            [("link_outage", [3, 5], 4.5, 300), ("crash", [4], 5, 0.5), ("crash", [3], 304, 60)],
        ),
    ],
    ids=["three_new_replicas_are_cut_off", "two_are_cut_off_and_a_third_restarts"],
)
def test_outage_during_a_change_of_the_replicas_is_no_violation(seed, faults):
    run_with_faults(seed, [create_fault(*fault) for fault in faults])


def test_pause_of_two_voters_beside_a_restarted_one_is_no_violation():
    """The restarted replica's new incarnation is no voter yet."""
    Trial(52009830).run(compares_checkers=True)


def test_checkers_agree_on_a_wait_that_begins_in_an_exemption():
    Trial(52000664).run(compares_checkers=True)


def test_checkers_time_a_quorum_write_alike():
    """A version's bytes take 10 s on a crosslink, and both checkers find each commit in time."""
    Trial(4740000021).run(compares_checkers=True)


@pytest.mark.parametrize(("seed", "rule"), [(3777000259, 4), (3777000059, 5)])
def test_failed_contacts_of_other_relays_extend_no_deadline(seed, rule):
    """Each seed has one known miss, which both checkers must report."""
    with pytest.raises(ViolationError) as raised:
        Trial(seed).run(compares_checkers=True)
    assert [text[: len("P4: rule 4")] for text in raised.value.args] == [f"P4: rule {rule}"]
