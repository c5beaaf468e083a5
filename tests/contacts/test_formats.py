"""Contact plan files: round trips, each format's quirks, node mapping and published arrivals."""

import datetime
import json

import numpy as np
import pytest

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.readers import read_plan
from orbitsplit.contacts.routing import Router
from orbitsplit.errors import InputError
from orbitsplit.units import SECOND_US

START_UTC = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)
CSV_HEADER = "source,destination,start_s,end_s,kbit_s\n"


def read_contacts(path, format_name):
    """Return (source, destination, start_s, end_s, kbit_s, delay_s) with the file's numbers."""
    plan = read_plan(path, format_name, START_UTC)
    return [
        (plan.nodes[a].number, plan.nodes[b].number, start / 1e6, end / 1e6, rate, delay / 1e6)
        for a, b, start, end, rate, delay in plan.contacts.tolist()
    ]


def parse_text(tmp_path, format_name, text):
    (tmp_path / "plan.txt").write_text(text)
    return read_contacts(tmp_path / "plan.txt", format_name)


def create_overrides(path, format_name):
    keys = {"kind": "contact_plan", "path": str(path), "format": format_name}
    return {f"constellation.{key}": value for key, value in keys.items()}


def list_rows(plan, until_us, real=False):
    return sorted(np.concatenate(list(plan.iterate_contacts(until_us, real=real))).tolist())


@pytest.mark.parametrize("format_name", ["csv", "ion", "hdtn"])
def test_exported_plan_loads_unchanged(build_world, tmp_path, format_name):
    plan, path, until_us = build_world()[2], tmp_path / "plan", 8000 * SECOND_US
    plan.export_contacts(path, format_name, until_us)
    loaded = build_world(create_overrides(path, format_name))[2]
    expected = list_rows(plan, until_us)
    if format_name != "csv":
        expected = [(*row[:5], 0) for row in expected]
    assert list_rows(loaded, until_us) == expected
    assert loaded.pass_window_us == pytest.approx(plan.pass_window_us, rel=0.1)
    assert loaded.list_neighbors(0, 9 * BLOCK_US) == []
    assert loaded.find_next_rise_us(0, 9 * BLOCK_US) > 9 * BLOCK_US


def test_contacts_csv_of_a_run_with_failed_contacts_loads(build_world, tmp_path):
    overrides = {"links.contact_failure_fraction": 0.3, "links.contact_early_end_fraction": 0.3}
    plan, path, until_us = build_world(overrides)[2], tmp_path / "contacts.csv", 3 * BLOCK_US
    plan.write_contacts_csv(path, until_us)
    loaded = build_world(create_overrides(path, "csv"))[2]
    assert list_rows(loaded, until_us) == list_rows(plan, until_us, real=True)
    for time_us in range(0, until_us, 97 * SECOND_US):
        for neighbor in plan.list_neighbors(3, time_us):
            close_us = plan.find_close_us(plan.get_contact(3, neighbor, time_us), time_us)
            contact = loaded.get_contact(3, neighbor, time_us)
            assert contact.end_us >= close_us if close_us > time_us else contact is None


def test_ion_special_cases(tmp_path, caplog):
    text = """# A comment.
        1 1 ''
        m horizon +0
        a contact -1 -1 1 1 0
        a contact 0 0 1 2 100
        a contact +0 +10 1 1 100
        a range +0 +9000 1 2 3
        a range +0 +9000 4 3 1
        a contact +0 +0000060 1 2 01000 0.5
        a contact +0 +10 3 4 125
        a contact +0 +10 4 3 125
        @ +100
        @ +100
        a contact +0 +10 2 1 125
        a contact 2027/01/01-01:00:00 2027/01/01-01:00:30 2 1 250
        """
    assert parse_text(tmp_path, "ion", text) == [
        (1, 2, 0, 48, 4.096, 3),
        (2, 1, 200, 210, 1, 3),
        (2, 1, 3600, 3630, 2, 3),
        (4, 3, 0, 10, 1, 1),
    ]
    assert "1 of 6 contacts, the first on line 10" in caplog.text


def test_pycgr_reads_decimals_and_a_light_time(tmp_path):
    text = "a contact +0000000 +0000060 01 02 01000 4\n"
    assert parse_text(tmp_path, "pycgr", text) == [(1, 2, 0, 60, 8, 4)]


def test_hdtn_rates_and_missing_fields(tmp_path):
    entries = [{"rateBitsPerSec": 8000, "owlt": 2}, {"rate": 3}, {"rateBitsPerSec": 0}]
    entries.append({"rateBitsPerSec": 0, "rate": 3})
    contacts = [{"source": 1, "dest": 2 + i, "endTime": 9, **e} for i, e in enumerate(entries)]
    assert parse_text(tmp_path, "hdtn", json.dumps({"contacts": contacts})) == [
        (1, 2, 0, 9, 8, 2),
        (1, 3, 0, 9, 3000, 0),
        (1, 4, 0, 9, 1e6, 0),
        (1, 5, 0, 9, 1e6, 0),
    ]


def test_overlapping_contacts_of_equal_rate_are_merged(tmp_path):
    text = CSV_HEADER + "1,2,0,50,8\n1,2,10,20,8\n1,2,40,60,8\n1,2,60,70,9\n1,2,-9,-1,8\n"
    assert parse_text(tmp_path, "csv", text) == [(1, 2, 0, 60, 8, 0), (1, 2, 60, 70, 9, 0)]


@pytest.mark.parametrize(
    ("format_name", "text", "expected"),
    [
        ("csv", CSV_HEADER + "1,2,5,5,8", "line 2: the start, 5 s, is not before"),
        ("csv", CSV_HEADER + "1,2,0,5,0", "line 2: the rate, 0 kbit/s"),
        ("csv", CSV_HEADER + "1,2,0,1e30,1", "line 2: the times"),
        ("csv", CSV_HEADER + "1,sensor-2,0,5,1", "line 2: destination = 'sensor-2'"),
        ("csv", CSV_HEADER + "1,2,0,5,1\n1,2,4,9,2", r"line 3: .*overlaps.*\(line 2\)"),
        ("csv", CSV_HEADER, "no contacts"),
        ("ion", "a contact +0 +60 1 2 100 4", "line 1: CONFIDENCE = 4.*pycgr"),
        ("ion", "a contact +0 +0090 1 2 100", "line 1: .*octal"),
        ("ion", "\na contact +0 +60 1 2", "line 2: expected 'a contact START"),
        ("ion", "a contact +0 +60 1 2 100", "no 'a range' command"),
        ("ion", "d contact +0 1 2", r"line 1: no earlier contact from 1 to 2 has START = \+0"),
        ("ion", "a plan 1 ltp/1", "line 1: .*not an ionadmin command"),
        ("csv", CSV_HEADER.replace("\n", ",OWLT\n"), "line 1: .*did you mean delay_s"),
        ("pycgr", "a contact +0 +60 1 2 100", "line 1: expected"),
        ("hdtn", '{"contacts": [{"source": 1, "endTime": 4}]}', r"contacts\[0\]: dest is missing"),
        ("hdtn", '{"contacts": [', "invalid JSON.*line 1"),
        ("hdtn", "[]", '"contacts" array'),
    ],
)
def test_invalid_plan_names_its_location(tmp_path, format_name, text, expected):
    with pytest.raises(InputError, match=f"plan.txt.*{expected}"):
        parse_text(tmp_path, format_name, text)


def test_relay_nodes_map_plan_numbers(build_world, tmp_path):
    path = tmp_path / "plan.csv"
    path.write_text(CSV_HEADER + "900,20,0,60,5\n7,50,0,80,6\n10,30,0,9,1\n40,10,0,9,1\n")
    overrides = create_overrides(path, "csv") | {"fleet.regions": [{"relay_count": 2}]}
    plan = build_world(overrides | {"constellation.relay_nodes": [900, 7]})[2]
    assert (plan.node_table.satellite_count, plan.pass_window_us) == (5, 70 * SECOND_US)
    assert [plan.list_relay_contacts(relay, 0)[0].destination for relay in (0, 1)] == [1, 4]
    with pytest.raises(InputError, match=r"line 5: node 40 is neither.*relay_nodes"):
        build_world(overrides)
    with pytest.raises(InputError, match="relay_nodes has 8, which has no contact"):
        build_world(overrides | {"constellation.relay_nodes": [900, 8]})


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("relay-7,satellite-9,0,5,1", "line 2: relay-7 does not exist"),
        ("relay-0,satellite-3,0,5,1", "has 4 satellites"),
        ("satellite-9,relay-0,0,5,1", "no relay ever sees a satellite"),
        ("relay-0,9,0,5,1", "line 2: node 9 is a bare number"),
    ],
)
def test_plan_that_does_not_fit_the_fleet_is_refused(build_world, tmp_path, rows, expected):
    (tmp_path / "plan.csv").write_text(CSV_HEADER + rows)
    with pytest.raises(InputError, match=expected):
        build_world(create_overrides(tmp_path / "plan.csv", "csv"))


@pytest.mark.parametrize(
    ("name", "format_name", "source", "destination", "expected_s"),
    [
        ("hdtn/cgrTutorial.json", "hdtn", 1, 5, 3),
        ("hdtn/contactPlan_RoutingTest.json", "hdtn", 1, 4, 12),
        ("hdtn/contactPlan_RoutingTest.json", "hdtn", 4, 1, None),
        ("hdtn/10nodes.json", "hdtn", 20, 40, 2),
        ("hdtn/50nodes.json", "hdtn", 20, 40, 2),
        ("asabr/dijkstra_accuracy_1.cp", "asabr", 0, 3, 30),
        ("asabr/dijkstra_accuracy_2.cp", "asabr", 0, 4, 50),
        ("asabr/ion_format.cp", "ion", 1, 6, 160),
        ("ion/asymmetric-range.ionrc", "ion", 5, 9, 5),
        ("ion/asymmetric-range.ionrc", "ion", 9, 5, 1),
        ("ion/asymmetric-range.ionrc", "ion", 6, 5, 20),
    ],
)
def test_published_arrivals(
    shared_directory, build_crosslink_plan, name, format_name, source, destination, expected_s
):
    plan = read_plan(shared_directory / "data/contacts" / name, format_name, START_UTC)
    numbers = [node.number for node in plan.nodes]
    router = Router(build_crosslink_plan(plan.contacts, len(numbers)), slot_us=0)
    routes = router.find_routes(numbers.index(source), [numbers.index(destination)], 0, 0)
    arrivals_s = [route.arrival_us / SECOND_US for route in routes.values()]
    assert arrivals_s == ([] if expected_s is None else [expected_s])


def test_published_ion_plan_with_reference_times(shared_directory, caplog):
    path = shared_directory / "data/contacts/ion/cgr-test.ionrc"
    # The ranges end at 36,000 s, and the accumulating reference time takes most contacts beyond.
    assert len(read_contacts(path, "ion")) == 146
    assert "532 of 678 contacts" in caplog.text


def test_ion_briefing_listing_and_combined_file(tmp_path):
    text = """## begin ionadmin
^ 1
a contact  2038/01/19-03:14:07  2038/01/19-03:14:07 1 1 0 1.000000
a contact  1970/01/01-00:00:00  2038/01/19-03:14:07 1 2 0 0.000000
a contact  2027/01/01-00:00:00  2027/01/01-00:00:30 1 2 0x7D 1.000000
a range +0 0 1 2 3
b contact
## end ionadmin
## begin bpadmin
a scheme ipn 'ipnfw' 'ipnadminep'
## end bpadmin
From  2027/01/01-00:01:00 to  2027/01/01-00:02:00 the xmit rate from node 3 to node 1 is        250 bytes/sec, confidence 1.000000.
From  2027/01/01-00:01:00 to  2027/01/01-00:02:00 the OWLT from node 3 to node 1 is          2 seconds.
"""
    assert parse_text(tmp_path, "ion", text) == [(1, 2, 0, 30, 1, 3), (3, 1, 60, 120, 2, 2)]


def test_ion_changes_and_deletions_apply(tmp_path):
    text = """a range +0 +99 1 2 5
        d range * 1 2
        a range +0 +99 1 2 1
        a contact +0 +10 1 2 125
        a contact +20 +30 1 2 125
        a contact +40 +50 1 2 125
        a contact +0 +10 2 1 125
        c contact +20 1 2 500
        d contact +40 1 2
        d contact * 2 1
        """
    assert parse_text(tmp_path, "ion", text) == [(1, 2, 0, 10, 1, 1), (1, 2, 20, 30, 4, 1)]


def test_hdtn_key_matches_in_any_case_and_a_misspelt_one_is_an_error(tmp_path):
    contact = {"Source": 1, "dest": 2, "start_time": 4, "EndTime": 9}
    assert parse_text(tmp_path, "hdtn", json.dumps({"contacts": [contact | {"RATE": 1}]})) == [
        (1, 2, 4, 9, 1000, 0)
    ]
    with pytest.raises(InputError, match="'rate_bps'; did you mean rateBitsPerSec"):
        parse_text(tmp_path, "hdtn", json.dumps({"contacts": [contact | {"rate_bps": 1}]}))
