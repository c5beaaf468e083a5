"""Commands divide the jobs by their cores, in whichever order they claim."""

from hypothesis import given
from hypothesis import strategies as st

from orbitsplit.experiment.sweep.worker.shares import Load, count_claimable_jobs


def claim_greedily(loads, job_count):
    for index, load in enumerate(loads):
        free_count = job_count - sum(other.job_count for other in loads)
        count = count_claimable_jobs(
            load, loads[:index] + loads[index + 1 :], free_count, job_count
        )
        loads[index] = load._replace(job_count=load.job_count + count)
    return [load.job_count for load in loads]


@given(st.lists(st.integers(1, 64), min_size=1, max_size=8), st.integers(1, 200))
def test_all_jobs_are_claimed_and_no_command_exceeds_its_share(core_counts, job_count):
    counts = claim_greedily([Load(count, 0) for count in core_counts], job_count)
    assert sum(counts) == job_count
    for count, core_count in zip(counts, core_counts, strict=True):
        # Each other command may be one job short, so this is the bound of a greedy assignment.
        assert count <= max((job_count + len(counts) - 1) * core_count / sum(core_counts), 1)


def test_equal_commands_differ_by_at_most_one_job():
    for job_count in range(1, 40):
        counts = claim_greedily([Load(8, 0)] * 6, job_count)
        assert max(counts) - min(counts) <= 1


def test_share_of_a_command_without_room_is_not_reserved():
    assert count_claimable_jobs(Load(8, 0), [Load(8, 1, has_room=False)], 9, 10) == 9
