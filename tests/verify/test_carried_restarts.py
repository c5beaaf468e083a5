"""With carriers, a disturbance starts a cycle or a fetch again, and excuses no longer stall."""

import contextlib
import math

import numpy as np
import pytest
from tests.protocol.harness import WINDOW_S, create_ground_scenario, create_trial
from tests.protocol.test_split_core import create_split_scenario
from tests.seeded.agreement import carried_routes, check_promises, list_checker_violations
from tests.seeded.promises import ViolationError
from tests.seeded.split_scenarios import format_crosslink
from tests.seeded.trial import Trial
from tests.verify.test_carriers import postpone_method, run_trial

from orbitsplit import load_run
from orbitsplit.protocol.custody.forwarder import Forwarder
from orbitsplit.protocol.custody.relay import CarriedRelay
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify import verify_run
from orbitsplit.verify.carriers import route_table
from orbitsplit.verify.carriers.attempts import Attempts
from orbitsplit.verify.run_records import RunRecords

SATELLITES = [f"satellite-{index}" for index in range(6)]
FAULTS = {
    "relay_crash": {"kind": "crash", "targets": ["relays"]},
    "relay_pause": {"kind": "pause", "targets": ["relays"]},
    "relay_outage": {"kind": "link_outage", "targets": ["relays"]},
    "slowed_relays": {"kind": "link_outage", "targets": ["relays"], "rate_factor": 0.5},
    "carrier_crash": {"kind": "crash", "targets": SATELLITES},
    "carrier_pause": {"kind": "pause", "targets": SATELLITES},
    "carrier_outage": {"kind": "link_outage", "targets": SATELLITES},
    "station_outage": {"kind": "link_outage", "targets": ["stations"]},
    "partition": {"kind": "partition", "targets": SATELLITES},
}
CONDITIONS = {
    name: {"faults": [fault | {"at_s": 10.9 * WINDOW_S, "duration_s": 1}]}
    for name, fault in FAULTS.items()
} | {"failed_contacts": {"links.contact_failure_fraction": 0.05}}


def list_violated_rules(directory, settings):
    directory.mkdir()
    with pytest.raises(ViolationError):
        run_trial(directory, settings, "ring")
    results = verify_run(directory / "run").get_check("P4").measures["rule_results"]
    return {int(rule) for rule, result in results.items() if result == "violated"}


@pytest.mark.parametrize("condition", CONDITIONS)
def test_disturbance_excuses_no_commit_gap_and_no_late_delivery(tmp_path, monkeypatch, condition):
    settings = CONDITIONS[condition]
    assert run_trial(tmp_path, settings, "ring").get_check("P4").result == "kept"
    with monkeypatch.context() as patch:
        postpone_method(patch, Forwarder, "_forward_bundles")
        assert list_violated_rules(tmp_path / "uploads", settings) & {1, 2}
    postpone_method(monkeypatch, CarriedRelay, "_adopt_version")
    assert 4 in list_violated_rules(tmp_path / "versions", settings)


@pytest.mark.parametrize("kind", ["pause", "link_outage"])
def test_repeated_disturbances_excuse_no_stall(tmp_path, monkeypatch, kind):
    fault = {
        "kind": kind,
        "targets": ["relays"],
        "duration_s": 1,
        "every_s": 2 * WINDOW_S,
        "at_s": 5,
    }
    postpone_method(monkeypatch, CarriedRelay, "_adopt_version")
    rules = list_violated_rules(tmp_path / "stall", {"faults": [fault]})
    assert 4 in rules and rules & {1, 2}


@pytest.mark.parametrize(("end_in_windows", "is_excused"), [(13.9, True), (17, False)])
def test_lost_payloads_start_the_cycle_again(tmp_path, monkeypatch, end_in_windows, is_excused):
    """The carriers crash with the payloads that they withhold."""
    end_us = round(end_in_windows * WINDOW_S * SECOND_US)
    postpone_method(monkeypatch, Forwarder, "_forward_bundles", end_us=end_us)
    fault = FAULTS["carrier_crash"] | {"at_s": 10.9 * WINDOW_S, "duration_s": 1, "disk": "empty"}
    if is_excused:
        assert run_trial(tmp_path, {"faults": [fault]}, "ring").get_check("P4").result == "kept"
    else:
        assert list_violated_rules(tmp_path / "stall", {"faults": [fault]}) & {1, 2}


def test_cold_start_starts_the_cycle_again():
    """No relay may adopt a version until it has a status from after the resume at 455.5 s."""
    Trial(3399000078).run(compares_checkers=True)


def test_no_status_shows_a_fault_before_it_happens():
    """Relay 0 is down from 31,552 s to 35,152 s, long after its payload could have arrived."""
    Trial(3010000015).run(compares_checkers=True)


@pytest.mark.parametrize("checker", ["checker/", "verify"])
def test_stall_is_reported_if_a_hop_barely_fits_its_contact(tmp_path, monkeypatch, checker):
    """A hop to a station is charged 7.5 s and its bytes, and each pass lasts 8 s."""
    scenario, path = create_ground_scenario(tmp_path), tmp_path / "plan.csv"
    rows = [line.split(",") for line in path.read_text().splitlines()]
    for row in rows:
        if "station" in row[0] + row[1]:
            row[2:4] = str(float(row[2]) + 0.5), str(float(row[2]) + 8.5)
    path.write_text("\n".join(map(",".join, rows)))
    postpone_method(monkeypatch, Forwarder, "_forward_bundles")
    with contextlib.suppress(ViolationError):
        create_trial(scenario, 30 * WINDOW_S).run(tmp_path / "run")
    if checker == "verify":
        findings = verify_run(tmp_path / "run").get_check("P4").violations
    else:
        findings = list_checker_violations(tmp_path / "run")
    assert any("was ready at" in text for text in findings)


@pytest.mark.parametrize("seed", [3010000041, 3500000103, 3510000155])
def test_checkers_agree_if_a_route_of_several_hops_barely_fits(seed):
    try:
        Trial(seed).run(compares_checkers=True)
    except ViolationError as error:
        assert all(text.startswith("P4: rule") for text in error.args), error


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a known miss of rule 4")
def test_version_takes_a_route_that_barely_fits():
    Trial(3510000155).run()


def test_fault_off_the_way_back_starts_no_bound_again(tmp_path):
    """The first outage closes relay 0's pass at D. The second, of relay 1, is on none of its routes."""
    faults = [
        {
            "kind": "link_outage",
            "targets": [name],
            "at_s": 0.5 * WINDOW_S,
            "duration_s": 8 * WINDOW_S,
        }
        for name in ("relay-0", "relay-1")
    ]
    run_trial(tmp_path, {"faults": faults})
    records = RunRecords(load_run(tmp_path / "run"))
    attempts = Attempts(records, records.contacts.select_all())
    found = attempts.disturbances.list_route_disturbances(attempts.create_attempt(0, 0), False)
    assert {cause for _, cause in found} == {0}


def test_satellite_that_got_no_message_holds_no_header(tmp_path):
    """Satellite 1 is over the relays in the second window, and down from just before it."""
    faults = [
        {"kind": "pause", "targets": ["satellite-1"], "at_s": WINDOW_S - 5, "duration_s": 130},
        {"kind": "crash", "targets": ["satellite-1"], "at_s": 2.1 * WINDOW_S, "duration_s": 1},
    ]
    run_trial(tmp_path, {"faults": faults})
    records = RunRecords(load_run(tmp_path / "run"))
    attempts = Attempts(records, records.contacts.select_all())
    found = attempts.disturbances.list_route_disturbances(attempts.create_attempt(0, 0), True)
    assert 1 not in {cause for _, cause in found}


def run_split_trial(directory, rows=()):
    """Satellite 2 is always a replica, and `rows` are added to the contact plan."""
    scenario = create_split_scenario(directory, "crosslinks")
    with (directory / "plan.csv").open("a") as stream:
        stream.writelines(f"\n{row}" for row in rows)
    create_trial(scenario, 4 * WINDOW_S).run(directory / "run")
    return RunRecords(load_run(directory / "run"))


def compute_first_upload_s(records, sinks=()):
    """Return U(0) of relay 1, whose first carrier is satellite 7."""
    attempts = Attempts(records, records.contacts.select_all())
    attempts.core.sinks += sinks
    return attempts.bounds.compute_upload_us(1, np.zeros(1))[0] / SECOND_US


@pytest.mark.parametrize("is_long", [False, True])
def test_upload_takes_a_second_hop_that_barely_fits(tmp_path, monkeypatch, is_long):
    """Each hop takes about 8 s, and satellite 7 meets the aggregator until 16.5 s."""
    records = run_split_trial(tmp_path, format_crosslink(0, 7, 0, 16.5, 2000))
    if is_long:  # Its steps are longer than W/64.
        monkeypatch.setattr(route_table, "MAX_CELL_COUNT", 1000)
    assert compute_first_upload_s(records) < WINDOW_S


def measure_bound_excesses(directory):
    """Return by how many seconds U and D exceed those of `checker/` at 50 times, and W/64."""
    records = RunRecords(load_run(directory))
    bounds = Attempts(records, records.contacts.select_all()).bounds
    routes = carried_routes.Routes(check_promises.RunRecords(directory), [], True)
    times_us = np.linspace(0, records.end_us / 2, 50).round()
    uploads_s = [routes.compute_upload_s("relay-0", time_s) for time_s in times_us / SECOND_US]
    downloads_s = [routes.compute_download_s("relay-0", time_s) for time_s in times_us / SECOND_US]
    return (
        (bounds.compute_upload_us(0, times_us) / SECOND_US - uploads_s).round(4),
        (bounds.compute_download_us(0, times_us) / SECOND_US - downloads_s).round(4),
        routes.step_s,
    )


def assert_exact_bounds(directory):
    uploads_s, downloads_s, _ = measure_bound_excesses(directory)
    assert not uploads_s.any() and not downloads_s.any()


@pytest.mark.parametrize("seed", [3500000008, 3500000004], ids=["whole", "parts"])
def test_bounds_agree_with_the_checkers_search(tmp_path, seed):
    Trial(seed).run(tmp_path / "run")
    assert_exact_bounds(tmp_path / "run")


def test_lossy_download_bound_is_never_later_than_the_checkers(tmp_path):
    """`checker/` charges a loss that is up to W/64 from a hop, and `verify` only one in its bins."""
    Trial(3500000005).run(tmp_path / "run")
    uploads_s, downloads_s, step_s = measure_bound_excesses(tmp_path / "run")
    assert not uploads_s.any()
    assert -step_s <= downloads_s.min() <= downloads_s.max() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not traced")
def test_bound_of_many_parts_is_never_later_than_the_checkers(tmp_path):
    with contextlib.suppress(ViolationError):
        Trial(3577100000).run(tmp_path / "run")
    uploads_s, downloads_s, _ = measure_bound_excesses(tmp_path / "run")
    assert max(uploads_s.max(), downloads_s.max()) <= 0


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_lossy_download_in_parts_gives_no_numpy_warning(tmp_path):
    Trial(3577100009).run(tmp_path / "run")
    assert verify_run(tmp_path / "run").passed


def test_bound_of_an_upload_in_parts_is_exact(tmp_path):
    with contextlib.suppress(ViolationError):  # So slow a link can miss rule 5.
        run_trial(tmp_path, {"links.satellite_uplink_kbit_s": 0.2}, "ring")
    assert_exact_bounds(tmp_path / "run")


def test_download_bound_is_exact_across_crashes_of_the_carriers(tmp_path):
    faults = [
        {"kind": "crash", "targets": [name], "at_s": (1.3 + index) * WINDOW_S, "duration_s": 5}
        for index, name in enumerate(SATELLITES)
    ]
    run_trial(tmp_path, {"faults": faults}, "ring")
    assert_exact_bounds(tmp_path / "run")


def test_upload_reaches_the_core_at_its_nearest_replica(tmp_path):
    records = run_split_trial(tmp_path, format_crosslink(2, 7, 0, 60, 2000))
    expected_s = compute_first_upload_s(records, [(2, 0, NEVER_US)])
    assert compute_first_upload_s(records) == expected_s


def test_checkers_upload_reaches_the_core_at_its_nearest_replica(tmp_path):
    run_split_trial(tmp_path, format_crosslink(2, 7, 0, 60, 2000))
    routes = carried_routes.Routes(check_promises.RunRecords(tmp_path / "run"), [], True)
    actual_s = routes.compute_upload_s("relay-1", 0)
    routes.sinks["satellite-2"] = [(0, math.inf)]
    assert actual_s == routes.compute_upload_s("relay-1", 0) < WINDOW_S
