"""The order in which the dispatcher serves the rounds of several jobs."""

from orbitsplit.backends.workers.dispatcher import PendingRound, RoundQueue
from orbitsplit.backends.workers.frames import RoundRequest
from orbitsplit.learning.training.plan import RoundPlan


def create_round(job, base_version, relay, client="host", due_us=0):
    plan = RoundPlan(relay, 0, base_version, 0, {}, [], {}, False)
    return PendingRound(client, RoundRequest(job, b"", plan, True, due_us))


def create_queue(*rounds):
    queue = RoundQueue()
    for arguments in rounds:
        queue.add_round(create_round(*arguments))
    return queue


def pop_relays(queue):
    return [queue.pop_round().request.plan.relay for _ in range(len(queue))]


def test_interleaved_jobs_are_served_one_after_another():
    assert pop_relays(create_queue((7, 1, 0), (3, 1, 1), (7, 1, 2), (3, 1, 3))) == [0, 2, 1, 3]


def test_next_version_of_a_job_does_not_overtake_another_job():
    assert pop_relays(create_queue((7, 1, 0), (3, 1, 1), (7, 2, 2))) == [0, 1, 2]


def test_rounds_of_a_version_are_served_in_order_of_their_due_times():
    rounds = [(7, 1, relay, "host", due_us) for relay, due_us in enumerate([30, 10, 30, 20])]
    assert pop_relays(create_queue(*rounds, (3, 1, 4, "host", 5))) == [1, 3, 0, 2, 4]


def test_round_of_a_lost_worker_is_served_first():
    queue = create_queue((7, 1, 0), (3, 1, 1))
    queue.add_round(create_round(3, 1, 2), is_urgent=True)
    assert pop_relays(queue) == [2, 1, 0]


def test_rounds_of_a_closed_client_are_dropped():
    queue = create_queue((7, 1, 0, "closed"), (3, 1, 1, "closed"), (3, 1, 2))
    queue.remove_client("closed")
    assert pop_relays(queue) == [2]
