"""Replicas and holders on a grid, whose satellites have only two links at high latitudes."""

import itertools

from tests.protocol.harness import create_trial
from tests.seeded.scenarios import COMMON_SETTINGS

from orbitsplit.protocol.consensus.record import QUORUM_SIZE
from orbitsplit.protocol.stored import read_record
from orbitsplit.scenario import load_scenario
from orbitsplit.units import SECOND_US

ORBIT_S = 5800


def find_reachable(neighbors, start, lost):
    reached, pending = {start}, [start]
    while pending:
        added = set(neighbors[pending.pop()]) - reached - set(lost)
        reached |= added
        pending += added
    return reached


def test_two_losses_cut_off_neither_the_last_holder_nor_the_quorum():
    region = {"name": "r0", "latitude_deg": 20, "longitude_deg": 0, "relay_count": 2}
    settings = {"fleet.regions": [region], "links.crosslink_topology": "grid"}
    settings |= {"model.conv_channels": [4, 6], "round.duration_s": 120}
    trial = create_trial(load_scenario(None, COMMON_SETTINGS | settings), 300)
    trial.simulate()
    records = filter(None, map(read_record, trial.list_disks()))
    record, plan = max(records, key=lambda item: item.get_position()), trial.world.plan
    holders = {holder.satellite for holder in record.archive.shards[0].holders}
    replicas = {member.satellite for member in record.members}
    satellites, min_degree = plan.node_table.satellites, 4
    for time_us in range(0, ORBIT_S * SECOND_US, 200 * SECOND_US):
        neighbors = [plan.list_neighbors(satellite, time_us) for satellite in satellites]
        min_degree = min(min_degree, *(len(neighbors[node]) for node in holders))
        for lost in itertools.combinations(holders, 2):
            (last,) = holders.difference(lost)
            assert len(find_reachable(neighbors, last, lost)) > plan.node_table.satellite_count // 2
        for lost in itertools.combinations(replicas, 2):
            live = replicas.difference(lost)
            assert len(find_reachable(neighbors, min(live), lost) & live) == QUORUM_SIZE
    assert min_degree == 2
