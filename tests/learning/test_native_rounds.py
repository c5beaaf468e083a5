"""The native loop of a round, between two processes, against the general one in one process."""

import pickle

import pytest
from msgspec.structs import replace

from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.frames import RoundRequest
from orbitsplit.backends.workers.halves import JoinedHalves, SplitHalves
from orbitsplit.learning import kernels
from orbitsplit.learning.training.native_rounds import find_native_rounds
from orbitsplit.learning.training.plan import RoundPlan

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")

WHOLE = RoundPlan(0, 0, 0, 5, {2: 7, 0: 8, 1: 9}, [[0, 1, 2]] * 3, {0: 3, 1: 2, 2: 5}, True)
NATIVE_PLANS = [
    replace(WHOLE, front_seeds={1: 4}, steps=[[1]], clip_counts={1: 1}),
    WHOLE,  # It needs more memory.
    replace(WHOLE, has_fronts=False),
    replace(WHOLE, base_version=3),
    replace(WHOLE, steps=[[0, 1, 2], [0, 2], [2]]),  # Two sensors return their layers early.
    replace(WHOLE, steps=[[0, 1, 2], [1, 2], [1, 2]], clip_counts={2: 1}),
]
GENERAL_PLANS = [replace(WHOLE, change_scale=2.0), replace(WHOLE, flipped_sensors=(1,))]


def compute_plans(halves, learner, plans):
    results = []
    for plan in plans:
        try:
            result, payload = halves.compute_request(
                RoundRequest(0, b"", plan, True), learner.initial_version
            )
            results.append((replace(result, cpu_time_s=0), bytes(payload)))
        except Exception as error:
            results.append(str(error))
    return results


def compute_in_two_processes(learner, plans):
    def send_results(stream):
        halves = SplitHalves(lambda *_: learner, Poller())
        stream.sendall(pickle.dumps(compute_plans(halves, learner, plans)))

    pid, stream = fork_child(send_results)
    try:
        with stream, stream.makefile("rb") as reader:
            return pickle.load(reader)
    finally:
        kill_child(pid)


@pytest.mark.parametrize("cut", [1, 2, 5])
def test_native_rounds_equal_the_general_ones(create_learner, cut):
    learner = create_learner({"model.cut": cut, "training.warmup_versions": 2})
    assert all(find_native_rounds(learner, plan) for plan in NATIVE_PLANS)
    assert not any(find_native_rounds(learner, plan) for plan in GENERAL_PLANS)
    plans = [
        *NATIVE_PLANS,
        *GENERAL_PLANS,
        replace(WHOLE, has_fronts=False),
        GENERAL_PLANS[0],
        WHOLE,
    ]
    expected = compute_plans(JoinedHalves(lambda *_: learner), learner, plans)
    assert len({payload for _, payload in expected}) == len(NATIVE_PLANS + GENERAL_PLANS)
    assert compute_in_two_processes(learner, plans) == expected


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"steps": [[0, 3]]}, "sensor 3 has no buffer"),  # before the relay's first turn
        ({"steps": [[0], []]}, "step 1 has no sensor"),  # after it
        ({"front_seeds": {10**9: 1}, "steps": [[10**9]]}, "out of bounds"),  # in the sensors' half
    ],
)
def test_failed_round_leaves_no_turn_for_the_next(create_learner, changes, message):
    learner = create_learner()
    first, failure, last = compute_in_two_processes(
        learner, [WHOLE, replace(WHOLE, **changes), WHOLE]
    )
    assert message in failure
    assert [first] == [last] == compute_plans(JoinedHalves(lambda *_: learner), learner, [WHOLE])


def test_long_round_is_left_to_the_loop_that_reports_its_steps(create_learner):
    assert find_native_rounds(create_learner(), replace(WHOLE, steps=[[0, 1, 2]] * 10**5)) is None
