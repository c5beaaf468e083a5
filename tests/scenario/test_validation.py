import pytest

from orbitsplit.errors import InputError
from orbitsplit.scenario import load_scenario

FLEET = {"fleet.sensors_per_relay": 3, "fleet.regions": [{"name": "alps", "relay_count": 2}]}


@pytest.mark.parametrize(
    ("kind", "targets"),
    [
        ("crash", ["satellite-79", "relay-1", "sensor-5", "archive", "relays"]),
        ("partition", ["plane:7", "aggregator", "satellite-0"]),
        ("link_outage", ["region:alps", "sensors:alps", "satellites"]),
        ("move", ["sensors", "sensors:alps", "sensor-0"]),
    ],
)
def test_valid_targets(kind, targets):
    scenario = load_scenario(None, FLEET | {"faults": [{"kind": kind, "targets": targets}]})
    assert scenario.faults[0].targets == tuple(targets)


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ({"targets": ["satellite-80"]}, "satellites are numbered 0 to 79"),
        ({"targets": ["relay-2"]}, "relays are numbered 0 to 1"),
        ({"targets": ["sensor-6"]}, "sensors are numbered 0 to 5"),
        ({"targets": ["plane:8"]}, "planes are numbered 0 to 7"),
        ({"targets": ["region:alp"]}, "did you mean alps"),
        ({"targets": ["sensors:andes"]}, "unknown region"),
        ({"targets": ["agregator"]}, "did you mean aggregator"),
        ({"targets": []}, "non-empty array"),
        ({"kind": "partition", "targets": ["region:alps"]}, "targets satellites, not relays"),
        ({"kind": "move", "targets": ["aggregator"]}, "targets sensors, not satellites"),
        ({"kind": "pause", "disk": "empty"}, 'requires kind = "crash"'),
        ({"rate_factor": 0.5}, 'requires kind = "link_outage"'),
        ({"occurrence": 2}, "requires a trigger"),
        ({"count": 1, "fraction": 0.5}, "cannot be combined"),
        ({"every_s": 1e-9}, "at least one slot"),
        ({"duration_s": 0}, "expected number > 0"),
    ],
)
def test_invalid_fault(fault, expected):
    with pytest.raises(InputError, match=rf"faults\[1\].*{expected}"):
        load_scenario(None, FLEET | {"faults": [{}, fault]})


@pytest.mark.parametrize(
    ("impairment", "expected"),
    [({"region": "andes"}, "unknown region"), ({"tier": "crosslink", "region": "alps"}, "tier")],
)
def test_invalid_impairment(impairment, expected):
    with pytest.raises(InputError, match=rf"links\.impairments\[0\]\.region.*{expected}"):
        load_scenario(None, FLEET | {"links.impairments": [impairment]})


def test_targets_that_files_define_are_not_checked(write_file):
    targets = ("region:andes", "relay-5000", "satellite-5000")
    overrides = {
        "fleet.relays_path": write_file("relays.csv"),
        "constellation": {"kind": "tle", "path": write_file("orbits.tle")},
        "faults": [{"targets": targets}],
    }
    assert load_scenario(None, overrides).faults[0].targets == targets
