"""P3 throughout a constructed run with W = 100 s. Satellites 1 to 3 hold every version."""

import pytest

from orbitsplit.records import events
from orbitsplit.units import SECOND_US


@pytest.fixture
def builder(create_builder):
    return create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))


def get_digest(builder, version):
    return bytes.fromhex(builder.manifests[version]["digest"])


def lose_copy(builder, repair_s):
    """Satellite 3 loses versions 0 and 1 at 250 s. It regains version 1 only at `repair_s`."""
    builder.add_fault("crash", [3], 250, 260)
    builder.disk_rows += [
        events.DiskListed(260 * SECOND_US, 3, [get_digest(builder, 0)]),
        events.DiskChanged(round(repair_s * SECOND_US), 3, [get_digest(builder, 1)], []),
    ]


def test_repair_within_three_windows(builder):
    lose_copy(builder, 550)
    assert builder.assert_clean().get_check("P3").measures["max_repair_s"] == 300


def test_late_repair_is_a_violation_although_the_final_disks_are_complete(builder):
    lose_copy(builder, 550.5)
    builder.assert_violation(
        "P3", "version 1 was on 2 live satellites' disks from 250 s to 550.5 s"
    )


@pytest.mark.parametrize(("migration_s", "expected_result"), [(200, "violated"), (700, "partial")])
def test_late_repair_before_a_change_of_contacts_is_not_kept(builder, migration_s, expected_result):
    lose_copy(builder, 600)
    builder.facts["contacts_start_us"] = migration_s * SECOND_US
    assert builder.verify_files().get_check("P3").result == expected_result


@pytest.mark.parametrize(("repair_s", "is_kept"), [(640, True), (660, False)])
def test_slow_crosslinks_allow_twice_their_time(builder, repair_s, is_kept):
    kbit_s = 2 * builder.facts["version_byte_count"] * 8 / 1000 / 200  # two copies in 200 s
    builder.contacts = [(*row[:4], kbit_s) if row[4] == 10000 else row for row in builder.contacts]
    lose_copy(builder, repair_s)
    assert builder.verify_files().get_check("P3").passed == is_kept


def test_loss_of_a_satellite_without_the_version_exempts_nothing(builder):
    lose_copy(builder, 600)
    builder.add_fault("crash", [5], 500, 510)
    builder.add_fault("partition", [4], 300, 500)
    builder.assert_violation("P3", "was due by 550 s")


@pytest.mark.parametrize(("nodes", "is_kept"), [([1, 2], True), ([2], False)])
def test_repair_waits_while_no_holder_can_be_read(builder, nodes, is_kept):
    lose_copy(builder, 600)
    builder.add_fault("pause", nodes, 560 - 100, 560)
    assert builder.verify_files().get_check("P3").passed == is_kept


def test_version_committed_from_two_disks(builder):
    row = next(row for row in builder.disk_rows if row.time_us == 400 * SECOND_US)
    row.time_us += SECOND_US
    builder.assert_violation("P3", "from 400 s to 401 s, and only 0 satellites had lost it")
    builder.events.append(events.FaultFired(400_500_000, -1, "crash", [0], "empty", 401_000_000, 0))
    builder.assert_violation("P3", "from 400 s to 401 s, and only 0 satellites had lost it")
    builder.facts["initial_format_version"] = 3
    builder.assert_clean()  # A host of that format could die before it logged its copy.


def test_copy_deleted_before_its_replacement_is_stored(builder):
    digests = [get_digest(builder, 1)]
    builder.disk_rows += [
        events.DiskChanged(300 * SECOND_US, 3, [], digests),
        events.DiskChanged(310 * SECOND_US, 3, digests, []),
    ]
    builder.assert_violation("P3", "version 1 was on 2 live satellites' disks from 300 s to 310 s")
    builder.disk_rows.append(events.DiskChanged(300 * SECOND_US, 4, digests, []))
    builder.assert_clean()


def test_rolled_back_disk_counts_as_lost_although_it_held_the_version_again(builder):
    digests = [get_digest(builder, 0)]
    lose_copy(builder, 300)
    builder.disk_rows += [
        events.DiskChanged(265 * SECOND_US, 3, [], digests),
        events.DiskChanged(550 * SECOND_US, 4, digests, []),
    ]
    builder.assert_clean()
    builder.disk_rows[-1].time_us += 1
    builder.assert_violation("P3", "the copy lost at 250 s was due by 550 s")


def test_run_without_the_disks_log_is_only_partly_checked(create_builder):
    builder = create_builder(settings={"strategy": {"optimizer": "fedmuon"}})
    builder.facts["format_version"], builder.disk_rows = 1, []
    assert builder.assert_clean().get_check("P3").result == "partial"
