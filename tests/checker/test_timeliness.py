"""P4 in `checker/`, on a constructed record with W = 640 s and one relay.

A transfer takes 10 s on a ground link, with its round trip's 256 bytes, and the training takes 20 s.
"""

import importlib
from collections import Counter, defaultdict
from itertools import permutations
from types import SimpleNamespace

import pytest

SATELLITES = [f"satellite-{index}" for index in range(7)]
END_S = 20_000


@pytest.fixture(scope="module")
def timeliness(repository_directory):
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(repository_directory / "checker")
        return importlib.import_module("timeliness")


def create_run(passes_s, crosslink_kbit_s=10_000):
    crosslinks = {link: [[0, END_S, crosslink_kbit_s]] for link in permutations(SATELLITES, 2)}
    spans = [[*period_s, 8] for period_s in passes_s]
    links = {"slot_ms": 500, "loss_fraction": 0}
    links |= {"satellite_uplink_kbit_s": 100, "satellite_downlink_kbit_s": 100}
    fleet_events = defaultdict(list)
    fleet_events["replicas_changed"].append({"time_s": 0, "satellites": SATELLITES[:5]})
    run = SimpleNamespace(
        window_s=640,
        has_carriers=False,
        satellites=SATELLITES,
        relays=["relay-0"],
        crosslinks=crosslinks,
        contacts=crosslinks | dict.fromkeys(permutations(["relay-0", "satellite-0"]), spans),
        scenario={"links": links},
        info={
            "version_byte_count": 10_000 - 256,
            "update_byte_count": 10_000 - 256,
            "training_duration_s": 20,
            "region_names": ["region"],
            "relay_regions": [0],
        },
        fleet_events=fleet_events,
        events=defaultdict(list),
        links=[],
        exempt_periods=[],
        manifests=[],
        entries=[],
        summary={"simulated_time_s": END_S},
        counts=Counter(),
        get_commit_times=lambda: {1: 0},
    )
    set_usable_periods(run, [(0, END_S)])
    run.rate_steps = run.contacts
    return run


def set_usable_periods(run, periods_s, training_s=20):
    periods = [
        {"relay": "relay-0", "start_s": start_s, "end_s": end_s, "training_s": training_s}
        for start_s, end_s in periods_s
    ]
    run.sensor_events = defaultdict(list, sensors_available=[{"periods": periods}])


def add_losses(run, count, kind="version"):
    row = {"time_s": 0, "end_s": 30, "source": "satellite-0", "destination": "relay-0"}
    run.fleet_events["transmission_lost"] += [row | {"kind": kind}] * count


def add_fault(run, kind, nodes, start_s, end_s, rate_factor=0):
    row = {"kind": kind, "time_s": start_s, "end_s": end_s, "nodes": nodes}
    run.fleet_events["fault_fired"].append(row | {"rate_factor": rate_factor})


@pytest.mark.parametrize(
    ("loss_fraction", "loss_count", "expected_s"),
    [(0, 0, 11), (0.2, 0, 13.5), (0.2, 1, 21), (0.75, 1, 41), (0, 2, 31)],
)
def test_fetch_is_charged_the_greater_loss(timeliness, loss_fraction, loss_count, expected_s):
    run = create_run([(0, 640)])
    run.scenario["links"]["loss_fraction"] = loss_fraction
    add_losses(run, loss_count)
    assert timeliness.Coverage(run).finish_fetch("relay-0", 0) == pytest.approx(expected_s)


@pytest.mark.parametrize(("kind", "expected_s"), [("control", 21), ("upload", 11)])
def test_fetch_is_not_charged_the_losses_of_an_upload(timeliness, kind, expected_s):
    run = create_run([(0, 640)])
    add_losses(run, 1, kind)
    assert timeliness.Coverage(run).finish_fetch("relay-0", 0) == pytest.approx(expected_s)


@pytest.mark.parametrize(("rise_s", "expected_s"), [(0, 21), (15, 31)])
def test_losses_add_up_over_successive_links_but_not_parallel_ones(timeliness, rise_s, expected_s):
    run = create_run([(0, rise_s or 640)])
    run.contacts |= {link: [[rise_s, 640, 8]] for link in permutations(["relay-0", "satellite-1"])}
    add_losses(run, 1)
    rows = run.fleet_events["transmission_lost"]
    rows.append(rows[0] | {"source": "satellite-1", "time_s": rise_s})
    assert timeliness.Coverage(run).finish_fetch("relay-0", 0) == pytest.approx(expected_s)


@pytest.mark.parametrize(("pass_end_s", "is_eligible"), [(1919, False), (1920, True)])
def test_rule_1_is_charged_no_loss(timeliness, pass_end_s, is_eligible):
    run = create_run([(0, pass_end_s)])
    add_losses(run, 200)
    assert timeliness.Coverage(run).is_eligible(0) == is_eligible


@pytest.mark.parametrize(("fault_s", "is_eligible"), [(51, False), (53, True)])
def test_upload_repeats_unforwarded_bytes(timeliness, fault_s, is_eligible):
    """The upload is from 32 s to 42 s, and a crosslink can have forwarded it at 52 s."""
    run = create_run([(0, 45)], crosslink_kbit_s=4)
    add_fault(run, "link_outage", ["satellite-0"], fault_s, 100, rate_factor=0.1)
    assert timeliness.Coverage(run).is_eligible(0) == is_eligible


@pytest.mark.parametrize(("commit_s", "is_kept"), [(1920 + 321, True), (1920 + 322, False)])
def test_partition_stops_the_clock_for_its_duration_and_half_a_window(
    timeliness, commit_s, is_kept
):
    run = create_run([(0, END_S)])
    run.get_commit_times = lambda: {1: 0, 2: commit_s}
    run.events["contribution_acknowledged"].append({"time_s": 50, "version": 2})
    add_fault(run, "partition", ["satellite-0"], 100, 101)
    assert (list(timeliness.check_open_rounds(run)) == []) == is_kept


@pytest.mark.parametrize(
    ("victim", "adoption_s", "is_kept"), [(4, 972, True), (4, 973, False), (6, 653, False)]
)
def test_delivery_gets_half_a_window_once_for_an_involved_loss(
    timeliness, victim, adoption_s, is_kept
):
    run = create_run([(0, END_S)])
    run.events["version_adopted"].append({"client": "relay-0", "version": 1, "time_s": adoption_s})
    add_fault(run, "crash", [SATELLITES[victim]], 0, 10)
    assert (list(timeliness.check_delivery(run)) == []) == is_kept


@pytest.mark.parametrize("kind", ["pause", "link_outage"])
def test_only_a_crash_adds_half_a_window(timeliness, kind):
    run = create_run([(0, END_S)])
    run.events["version_adopted"].append({"client": "relay-0", "version": 1, "time_s": 653})
    add_fault(run, kind, [SATELLITES[4]], 0, 10)
    assert list(timeliness.check_delivery(run))


@pytest.mark.parametrize(("loss_s", "is_kept"), [(5, True), (600, False)])
def test_loss_after_a_pass_does_not_move_the_fetch_to_the_next_pass(timeliness, loss_s, is_kept):
    run = create_run([(0, 100), (5000, END_S)])
    run.events["version_adopted"].append({"client": "relay-0", "version": 1, "time_s": 5011})
    add_fault(run, "crash", [SATELLITES[4]], loss_s, loss_s + 10)
    assert (list(timeliness.check_delivery(run)) == []) == is_kept


@pytest.mark.parametrize(("duration_s", "is_exempt"), [(10, False), (21, True)])
def test_pause_counts_as_a_loss_only_while_it_lasts(timeliness, duration_s, is_exempt):
    run = create_run([(0, END_S)])
    for index, start_s in enumerate((100, 110, 120)):
        add_fault(run, "pause", [SATELLITES[index]], start_s, start_s + duration_s)
    assert bool(timeliness.list_exemptions(run)) == is_exempt


@pytest.mark.parametrize(("reason", "is_exempt"), [("resume", True), ("quorum_lost", False)])
def test_cold_start_without_a_loss_exempts_only_a_resume(timeliness, reason, is_exempt):
    run = create_run([(0, END_S)])
    run.fleet_events["cold_started"].append({"time_s": 100, "reason": reason})
    assert bool(timeliness.list_exemptions(run)) == is_exempt


@pytest.mark.parametrize(("third_victim", "expected"), [(4, [(100, 519, 0)]), (6, [])])
def test_third_involved_loss_exempts_until_the_repair(timeliness, third_victim, expected):
    run = create_run([(0, END_S)])
    run.manifests, run.get_commit_times = [{"version": 2, "time_s": 199}], lambda: {2: 200}
    add_fault(run, "crash", [SATELLITES[index] for index in (2, 3, third_victim)], 100, 110)
    assert timeliness.list_exemptions(run) == expected


@pytest.mark.parametrize(
    ("crash_s", "restart_s", "victims", "is_exempt"),
    [
        (100, 101, [2, 3, 5], False),  # Satellite 4 could have been admitted again.
        (100, END_S, [2, 3, 5], False),  # Satellite 6 could have replaced it.
        (100, END_S, [2, 3, 5, 6], True),
        (100, 101, [2, 3, 5, 6], False),
        (100, 101, [1, 2, 3], True),
        (4000, 4001, [2, 3, 5], True),  # Its replacement is not yet due.
    ],
)
def test_overdue_replica_counts_if_a_live_satellite_could_replace_it(
    timeliness, crash_s, restart_s, victims, is_exempt
):
    """No term has admitted satellite 4 since its crash, and under five satellites are live."""
    run = create_run([(0, END_S)])
    voter_sets = [dict.fromkeys(SATELLITES[:5], 0)]
    run.fleet_events["voters_changed"].append({"time_s": 0, "voter_sets": voter_sets})
    add_fault(run, "crash", [SATELLITES[4]], crash_s, restart_s)
    add_fault(run, "pause", [SATELLITES[index] for index in victims], 5000, 5100)
    assert bool(timeliness.list_exemptions(run)) == is_exempt


@pytest.mark.parametrize(
    ("pause_start_s", "is_split", "count"), [(5000, False, 1), (1000, False, 0), (5000, True, 0)]
)
def test_change_of_the_voters_that_stays_open_despite_both_quorums_is_reported(
    timeliness, pause_start_s, is_split, count
):
    run = create_run([(0, END_S)])
    old, new = (dict.fromkeys(names, 0) for names in (SATELLITES[:5], SATELLITES[1:6]))
    for time_s, voter_sets in {0: [old], 1: [old, new], 9100: [new]}.items():
        run.fleet_events["voters_changed"].append({"time_s": time_s, "voter_sets": voter_sets})
    add_fault(run, "pause", SATELLITES[3:6], pause_start_s, 9000)
    if is_split:
        run.crosslinks = {link: [[9000, END_S, 10_000]] for link in run.crosslinks}
    assert len(list(timeliness.check_voter_changes(run))) == count
