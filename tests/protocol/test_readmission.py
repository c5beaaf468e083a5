"""A restart stops no core, even if every planned quorum has the restarted replica."""

import itertools

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.seeded import contact_plans, promises
from tests.seeded.promises import ViolationError, select_rows
from tests.seeded.split_scenarios import format_group

from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.readmission import Readmission
from orbitsplit.protocol.stored import read_record
from orbitsplit.records import events
from orbitsplit.scenario import apply_overrides
from orbitsplit.units import SECOND_US

END_S, MEETING_S, RESTART_S = 40_000, 2 * WINDOW_S, 1500


def list_star_links(index):
    """Satellite 0 meets 1 and 2, and then 3 and 4, in turn. Those pairs never meet each other."""
    return [(0, 1), (0, 2)] if index % 2 else [(0, 3), (0, 4)]


def list_rotating_links(index):
    """Each satellite in turn meets the next two, so each one meets all the others over time."""
    return [(index % 5, (index + offset) % 5) for offset in (1, 2)]


def create_star_scenario(
    directory, faults, meeting_s=MEETING_S, list_links=list_star_links, overlap_s=0
):
    rows = []
    for index, start_s in enumerate(range(0, END_S, meeting_s)):
        for link in list_links(index):
            names = (f"satellite-{satellite}" for satellite in link)
            period_s = start_s, start_s + meeting_s + overlap_s
            rows += contact_plans.format_contact(*names, *period_s, 2000)
    for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
        for relay in range(3):
            names = f"satellite-{index % 5}", f"relay-{relay}"
            rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S, 64)
    settings = {"round.max_staleness_versions": "auto", "faults": faults}
    scenario = create_ring_scenario(directory, overrides=settings)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


def create_restart(at_s, disk="intact", satellite=0):
    return {"targets": [f"satellite-{satellite}"], "at_s": at_s, "duration_s": 20, "disk": disk}


def run_star_job(directory, faults, meeting_s=MEETING_S, **plan_options):
    """Its quorum moves at each meeting, so only the promises without a deadline are required."""
    trial = create_trial(create_star_scenario(directory, faults, meeting_s, **plan_options), 3500)
    try:
        trial.run(directory / "run")
    except ViolationError as error:
        assert not [
            text for text in error.args if not text.startswith(("P3", "P4", "F1", "F2", "takeover"))
        ]
    assert not list(promises.find_promise_violations(directory / "run", has_time_bounds=False))
    assert not select_rows(trial.events, events.ColdStarted)
    return trial


def measure_longest_gap_s(trial):
    times_us = [item.time_us for item in trial.versions]
    return max(later - earlier for earlier, later in itertools.pairwise(times_us)) / SECOND_US


@pytest.mark.parametrize("disk", ["intact", "empty", "old"])
@pytest.mark.parametrize("delay_s", [0, 130, 290])
def test_commits_continue_after_the_common_replica_restarts(tmp_path, disk, delay_s):
    trial = run_star_job(tmp_path, [create_restart(RESTART_S + delay_s, disk)])
    assert trial.world.branch_counts["readmission_completed"] == 1
    joint = next(
        row for row in select_rows(trial.events, events.VotersChanged) if row.voter_sets[1:]
    )
    assert joint.term[2] == 0 and [dict(voters)[0] > 0 for voters in joint.voter_sets] == [
        False,
        True,
    ]
    assert measure_longest_gap_s(trial) < 8 * MEETING_S


@pytest.mark.parametrize("disk", ["intact", "empty", "old"])
def test_commits_continue_if_the_meetings_are_too_brief_for_carriers(tmp_path, disk):
    trial = run_star_job(tmp_path, [create_restart(RESTART_S, disk)], WINDOW_S // 2)
    assert trial.world.plan.core_schedule is None
    assert trial.world.branch_counts["readmission_completed"] == 1
    assert any(RESTART_S + 20 < item.time_us / SECOND_US < 3000 for item in trial.versions)


@pytest.mark.parametrize("delay_s", [0, 40, 100])
@pytest.mark.parametrize("meeting_s", [WINDOW_S // 2, WINDOW_S])
def test_pre_votes_of_an_earlier_meeting_end_no_readmission(tmp_path, meeting_s, delay_s):
    trial = run_star_job(tmp_path, [create_restart(RESTART_S + delay_s)], meeting_s)
    assert trial.world.branch_counts["readmission_completed"] == 1
    assert measure_longest_gap_s(trial) < 8 * WINDOW_S


def test_readmission_and_election_never_share_a_term(tmp_path, monkeypatch):
    """Each would count the other's votes, and both could write different records at one position."""
    start_if_needed, terms = Readmission._start_if_needed, []

    def compare_terms(readmission, source, message):
        start_if_needed(readmission, source, message)
        if campaign := readmission._campaign:
            terms.append((campaign.prepare.term, readmission._election.reserve_term()))

    monkeypatch.setattr(Readmission, "_start_if_needed", compare_terms)
    run_star_job(tmp_path, [create_restart(RESTART_S)])
    assert terms and all(own < next_term for own, next_term in terms)


@pytest.mark.parametrize("delay_s", (150, 390, 510, 750))
@pytest.mark.parametrize("satellite", [0, 1])
def test_readmission_survives_a_further_restart(tmp_path, satellite, delay_s):
    faults = [
        create_restart(RESTART_S, "empty"),
        create_restart(RESTART_S + delay_s, "empty", satellite),
    ]
    run_star_job(tmp_path, faults)


@pytest.mark.parametrize("disk", ["intact", "empty"])
@pytest.mark.parametrize("meeting_s", [WINDOW_S // 2, MEETING_S])
def test_common_replica_readmits_one_replica_of_each_pair(tmp_path, meeting_s, disk):
    """Satellites 0, 2 and 4 keep their votes, but are never connected at one time."""
    faults = [create_restart(RESTART_S, disk, 1), create_restart(RESTART_S + 200, disk, 3)]
    trial = run_star_job(tmp_path, faults, meeting_s)
    (voters,) = select_rows(trial.events, events.VotersChanged)[-1].voter_sets
    assert [satellite for satellite, incarnation in voters if incarnation] == [1, 3]
    assert measure_longest_gap_s(trial) < 8 * MEETING_S


@pytest.mark.parametrize("second_restart_s", [660, 1051])
def test_voter_takes_no_term_if_a_restarted_replica_can_readmit_itself(
    tmp_path, monkeypatch, second_restart_s
):
    """All five meet a quorum over time, and each one's term would end those of the others."""
    poll_replicas, candidates = Readmission._poll_replicas, set()

    def record_candidate(readmission):
        candidates.add(readmission._context.node)
        poll_replicas(readmission)

    monkeypatch.setattr(Readmission, "_poll_replicas", record_candidate)
    faults = [create_restart(625, satellite=1), create_restart(second_restart_s, satellite=3)]
    trial = run_star_job(tmp_path, faults, list_links=list_rotating_links)
    assert candidates and candidates <= {1, 3}
    (voters,) = select_rows(trial.events, events.VotersChanged)[-1].voter_sets
    assert [satellite for satellite, incarnation in voters if incarnation] == [1, 3]


def test_replica_that_a_quorum_can_readmit_takes_no_term(tmp_path):
    trial = run_star_job(tmp_path, [create_restart(RESTART_S, satellite=1)])
    assert not trial.world.branch_counts["readmission_started"]


def test_restarted_replica_stores_nothing_before_three_others_have_voted(tmp_path, monkeypatch):
    """The pair that it meets first can lack the last commit, which it made with the other."""
    write_next_record, first_writes = Readmission._write_next_record, []

    def record_write(readmission, replicator, previous, blobs):
        if not first_writes:
            first_writes.append(
                (readmission._campaign.voters, previous, read_record(readmission._context.read))
            )
        write_next_record(readmission, replicator, previous, blobs)

    monkeypatch.setattr(Readmission, "_write_next_record", record_write)
    trial = run_star_job(tmp_path, [create_restart(RESTART_S, "empty")])
    ((voters, adopted, stored),) = first_writes
    committed = [item for item in trial.versions if item.time_us <= RESTART_S * SECOND_US]
    assert len({voter.satellite for voter in voters} - {0}) >= 3 and stored is None
    assert adopted.round.versions[-1].number >= committed[-1].version.info.number > 0


@pytest.mark.xfail(strict=True, raises=JobError, reason="only two other replicas are ever in reach")
def test_core_of_three_that_has_lost_contact_with_the_others_survives_a_restart(tmp_path):
    scenario = create_star_scenario(tmp_path, [create_restart(RESTART_S)])
    rows = format_group(range(5), 0, MEETING_S, 2000) + format_group(
        range(3), MEETING_S, 9000, 2000
    )
    for start_s, relay in itertools.product(range(0, 9000, WINDOW_S), range(3)):
        names = f"satellite-{start_s // WINDOW_S % 4 if relay else 3}", f"relay-{relay}"
        rows += contact_plans.format_contact(*names, start_s, start_s + WINDOW_S - 1, 64)
    contact_plans.write_contact_plan(tmp_path / "plan.csv", rows)
    create_trial(apply_overrides(scenario, {"stop.max_commit_gap_s": 2000}), 2000).simulate()


@pytest.mark.parametrize("restarts_s", [{2: 623, 4: 666}, {0: 600}], ids=["outer", "common"])
def test_core_survives_restarts_if_its_meetings_overlap_briefly(tmp_path, restarts_s):
    faults = [create_restart(at_s, satellite=satellite) for satellite, at_s in restarts_s.items()]
    scenario = create_star_scenario(
        tmp_path, faults, list_links=lambda index: list_star_links(index + 1), overlap_s=2
    )
    create_trial(apply_overrides(scenario, {"stop.max_commit_gap_s": 6000}), 3500).simulate()


def simulate_meetings(directory, meetings, faults, meeting_s=MEETING_S):
    """Raise JobError unless commits continue while `meetings` repeat."""

    def list_links(index):
        return itertools.combinations(meetings[index % len(meetings)], 2)

    scenario = create_star_scenario(directory, faults, meeting_s, list_links)
    trial = create_trial(apply_overrides(scenario, {"stop.max_commit_gap_s": 9000}), 1500)
    trial.simulate()
    assert trial.versions[-1].time_us > 1500 * SECOND_US


def create_loss(at_s, satellite):
    return {"targets": [f"satellite-{satellite}"], "at_s": at_s}


@pytest.mark.parametrize("create_fault", [create_restart, create_loss])
def test_readmission_stops_deferring_to_a_quorum_that_elects_nobody(tmp_path, create_fault):
    """Satellite 2 never meets 3, so it cannot learn that the meetings of 0, 3 and 4 lack a vote."""
    faults = [create_restart(625, satellite=2), create_fault(660, satellite=3)]
    simulate_meetings(tmp_path, [(0, 1, 2), (0, 3, 4), (2, 4), (0, 3, 4)], faults)


def test_voter_stops_deferring_to_a_restarted_replica_that_takes_no_term(tmp_path):
    """Satellite 1 could meet a quorum, but is paused once the voters have heard of its restart."""
    pause = {"kind": "pause", "targets": ["satellite-1"], "at_s": 1300, "duration_s": 30_000}
    faults = [create_restart(625, satellite=1), create_restart(660, satellite=3), pause]
    simulate_meetings(tmp_path, [(0, 1, 2), (0, 3, 4), (1, 4), (0, 3, 4)], faults)


@pytest.mark.xfail(strict=True, raises=JobError, reason="its elections end each readmission")
def test_core_survives_a_restart_of_which_one_voter_never_hears(tmp_path):
    """Satellite 0 never meets 4, and begins terms with the pre-votes of earlier meetings."""
    meetings = [(0, 1, 2), (0, 2, 3), (2, 4), (1, 3, 4), (0, 3)]
    faults = [create_restart(857, satellite=4), create_loss(1060, satellite=2)]
    simulate_meetings(tmp_path, meetings, faults, WINDOW_S)
