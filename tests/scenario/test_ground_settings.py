import re

import pytest

from orbitsplit import InputError, load_scenario
from orbitsplit.records.node_table import NodeTable

GROUND = {"round.aggregator_site": "ground", "ground.stations": [{"name": "a"}]}
ONBOARD = GROUND | {"fleet.relay_site": "satellite"}


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"round.aggregator_site": "ground"}, "requires [[ground.stations]]"),
        ({"faults": [{"targets": ["station-0"]}]}, "requires [[ground.stations]]"),
        ({"faults": [{"targets": ["server-0"]}]}, 'requires round.aggregator_site = "ground"'),
        (GROUND | {"faults": [{"targets": ["server-5"]}]}, "servers are numbered 0 to 4"),
        (GROUND | {"faults": [{"targets": ["successor"]}]}, "has no handoff"),
        (GROUND | {"faults": [{"trigger": "handoff_started"}]}, "has no handoff"),
        (GROUND | {"round.handoff": False}, "has no effect"),
        (GROUND | {"ground.stations": [{"name": "a b"}, {"name": "A_B"}]}, "2 times"),
        ({"round.partial_sums": True, "round.commit_rule": "buffer"}, "a sum is merged whole"),
        ({"fleet.relay_site": "satellite"}, 'requires round.aggregator_site = "ground"'),
        (ONBOARD | {"fleet.sensors_per_relay": 3}, "has no effect with fleet.relay_site"),
        (ONBOARD | {"links.relay_uplink_kbit_s": 3}, "has no effect with fleet.relay_site"),
        (ONBOARD | {"links.impairments": [{"tier": "relay"}]}, "has no such radio links"),
        (ONBOARD | {"faults": [{"targets": ["region:pamir"]}]}, "use satellite-N or plane:N"),
        (ONBOARD | {"faults": [{"kind": "move", "targets": ["sensors"]}]}, "no sensor moves"),
    ],
)
def test_invalid_settings_name_the_cause(settings, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_scenario(None, settings)


def test_stations_and_servers_follow_the_satellites():
    table = NodeTable(3, 2, 4, station_count=2, core_mode="ground")
    names = [table.format_name(node) for node in (2, 3, 4, 5, 9, 10)]
    assert names == ["satellite-2", "station-0", "station-1", "server-0", "server-4", "relay-0"]
    assert [table.parse_name(name) for name in names] == [2, 3, 4, 5, 9, 10]
    assert (table.core_nodes, table.carriers) == (range(5, 10), range(5))
    without_stations = NodeTable(3, 2, 4)
    assert (without_stations.relays, without_stations.core_nodes) == (range(3, 5), range(3))
