import itertools
import re
from collections import Counter

import pytest
from tests.seeded.__main__ import GROUND_BRANCHES, REQUIRED_BRANCHES, run_seed
from tests.seeded.explain import explain_seed
from tests.seeded.mutations import MUTATIONS, REPOSITORY
from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import (
    FIRST_COMMIT_RULE_SEED,
    FIRST_CONTENTION_SEED,
    FIRST_GROUND_SEED,
    get_profile,
)
from tests.seeded.test_rare_branches import DIRECTED_TRIALS
from tests.seeded.trial import Trial

from orbitsplit.protocol.relay import Relay
from orbitsplit.units import SECOND_US

# Profile: the number of tests, and the seeds of each.
BATCH_SIZES = {
    "within_budget": (2, 10),
    "disks_survive": (2, 10),
    "disks_lost": (2, 10),
    "scheduled": (4, 10),
    "fault_free": (2, 10),
    "long_routes": (1, 3),
    "orbits": (1, 4),
    "long_job": (1, 1),
}
MAX_SEARCH_SEED_COUNT = 1000  # Over 10% of the seeds reach each branch without a directed trial.


def list_seeds(profile, start, stop, first_seed=0):
    seeds = (seed for seed in itertools.count(first_seed) if get_profile(seed) == profile)
    return list(itertools.islice(seeds, start, stop))


@pytest.mark.parametrize(
    ("profile", "batch_index"),
    [(profile, index) for profile, (count, _) in BATCH_SIZES.items() for index in range(count)],
)
def test_seeds_keep_the_promises(profile, batch_index):
    size = BATCH_SIZES[profile][1]
    for seed in list_seeds(profile, batch_index * size, (batch_index + 1) * size):
        _, violations, _, _ = run_seed(seed)
        assert violations == {}, f"seed {seed}"


@pytest.mark.parametrize(
    "profile", ["within_budget", "disks_survive", "disks_lost", "scheduled", "fault_free"]
)
def test_seeds_keep_the_promises_under_buffer_and_all(profile):
    for seed in list_seeds(profile, 0, 6, FIRST_COMMIT_RULE_SEED):
        assert run_seed(seed)[1] == {}, f"seed {seed}"


@pytest.mark.parametrize("profile", ["within_budget", "disks_survive", "scheduled", "fault_free"])
def test_seeds_with_full_budgets_keep_the_promises(profile):
    for seed in list_seeds(profile, 0, 4, FIRST_CONTENTION_SEED):
        assert run_seed(seed)[1] == {}, f"seed {seed}"


@pytest.mark.parametrize("profile", BATCH_SIZES)
def test_seeds_with_carriers_keep_the_promises(profile):
    for seed in list_seeds(profile, 0, min(BATCH_SIZES[profile][1], 6), FIRST_GROUND_SEED):
        assert run_seed(seed)[1] == {}, f"seed {seed}"


@pytest.mark.parametrize("profile", GROUND_BRANCHES)
def test_seeds_with_carriers_reach_every_rare_branch(profile):
    unreached = Counter(GROUND_BRANCHES[profile])
    for seed in list_seeds(profile, 0, MAX_SEARCH_SEED_COUNT, FIRST_GROUND_SEED):
        unreached -= run_seed(seed)[2]
        if not unreached:
            break
    assert not unreached


@pytest.mark.parametrize("profile", REQUIRED_BRANCHES)
def test_seeds_reach_every_rare_branch(profile):
    # Any change of the protocol redraws the schedules, so the seeds are searched, not listed.
    unreached = Counter(set(REQUIRED_BRANCHES[profile]).difference(DIRECTED_TRIALS))
    for seed in list_seeds(profile, 0, MAX_SEARCH_SEED_COUNT):
        unreached -= run_seed(seed)[2]
        if not unreached:
            break
    assert not unreached


def test_a_stall_just_after_unbounded_delays_is_a_violation(monkeypatch):
    trial = next(
        trial
        for trial in map(Trial, list_seeds("within_budget", 0, 20))
        if not trial.specification.has_time_bounds and trial.world.scenario.links.impairments
    )
    send_request, window_us = Relay._send_request, trial.world.timing.pass_window_us

    def delay_request(relay):
        end_us = trial._judged_range_us[0] + 7 * window_us // 2 if trial._judged_range_us else 0
        if relay._context.now_us < end_us:
            relay._schedule_request(end_us)
        else:
            send_request(relay)

    monkeypatch.setattr(Relay, "_send_request", delay_request)
    with pytest.raises(ViolationError, match=r"P4: rule [12]"):
        trial.run()


def test_explanation_shows_which_step_of_the_cycle_was_late(monkeypatch):
    send_request, resume_us = Relay._send_request, 5000 * SECOND_US

    def delay_request(relay):
        if relay._context.now_us < resume_us:
            relay._schedule_request(resume_us)
        else:
            send_request(relay)

    monkeypatch.setattr(Relay, "_send_request", delay_request)
    text = explain_seed(list_seeds("orbits", 0, 1)[0], has_messages=True)
    ideal_s, delay_s = re.search(r"fetched ([\d.]+) \(\+([\d.]+)\)", text).groups()
    assert float(ideal_s) < 1000 < float(delay_s)
    assert "VersionReply(v0)" in text


def test_seed_replays():
    first, second = Trial(2), Trial(2)
    first.simulate()
    second.simulate()
    assert (first.events, first.versions) == (second.events, second.versions)


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_still_applies(name):
    file, text, _ = MUTATIONS[name]
    assert (REPOSITORY / "src/orbitsplit" / file).read_text().count(text) == 1


def test_lost_acknowledgement_is_permitted_only_with_the_jobs_own_report(tmp_path):
    trial = Trial(237)
    trial.run(tmp_path / "run")
    assert trial.world.branch_counts.pop("data_loss_reported") == 1
    violations = trial._find_violations(tmp_path / "run", is_finished=False)
    assert any(text.startswith("P2: 1 contributions were acknowledged") for text in violations)
