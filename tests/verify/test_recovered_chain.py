"""`recover` presents only the job's committed versions as such, whatever else the disks hold."""

import errno
import os

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from orbitsplit.backends.discarded_versions import delete_discarded_versions
from orbitsplit.backends.recovery import (
    list_satellite_disks,
    read_discarded_digests,
    recover_versions,
    write_discarded_digests,
)
from orbitsplit.cli.main import app
from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import (
    NO_ARCHIVE,
    NO_ROUND,
    Member,
    Record,
    Term,
    VersionInfo,
    compute_digest,
    encode,
    prefix_digest,
)
from orbitsplit.protocol.stored import StoredVersion, encode_archived_version, format_version_key
from orbitsplit.records import disk_format
from orbitsplit.records.events import ReaderAdopted
from orbitsplit.records.log import encode_frame
from orbitsplit.simulation.cold_start import find_highest_record

SUM = b"sum"


def create_versions(names, parents=()):
    """Return `parents`, and a descendant for each of `names`, which is its file."""
    versions = list(parents)
    for name in names:
        file, parent = str(name).encode(), versions[-1].info.digest if versions else b""
        digests = compute_digest(file), parent, compute_digest(encode([]))
        versions.append(StoredVersion(VersionInfo(len(versions), *digests, 0), file, encode([])))
    return versions


CURRENT = create_versions("abcde")
DISCARDED = create_versions("WXYZ", CURRENT[:3])


def write_disk(run, satellite, archived=(), recorded=(), term=1):
    values = {}
    for version in (*recorded, *archived):
        values |= encode_archived_version(version)
        if version not in archived:
            del values[format_version_key(version.info.number)]
    if recorded:
        infos, digest = tuple(version.info for version in recorded), compute_digest(SUM)
        state = replace(NO_ROUND, versions=infos, merged_sum_digest=digest)
        members = tuple(Member(node, 0) for node in range(5))
        record = Record(Term(0, term, 0, 0), 0, members, (), 0, state, NO_ARCHIVE)
        values |= {"record": prefix_digest(encode(record)), f"blob/{digest.hex()}": SUM}
    (directory := run / f"nodes/satellite-{satellite}").mkdir(parents=True, exist_ok=True)
    (directory / "node.store").write_bytes(disk_format.encode_disk(values))


def write_reader_log(run, versions):
    rows = [ReaderAdopted(0, item.info.number, item.info.digest, None) for item in versions]
    (run / "history").mkdir()
    (run / "history/reader.log").write_bytes(encode_frame(rows))


def read_names(directory):
    return "".join(path.read_text() for path in sorted(directory.glob("*.safetensors")))


def recover_names(run):
    """Return the committed and the unconfirmed."""
    count = recover_versions(run, run / "out")
    assert count == len(read_names(run / "out"))
    return read_names(run / "out"), read_names(run / "out/unconfirmed")


def find_adopted_file(run):
    write = find_highest_record(list_satellite_disks(run))
    return write.blobs[write.record.round.versions[-1].digest]


@pytest.mark.parametrize(
    ("terms", "expected"),
    [
        ([1], ("abcd", "e")),
        ([1, 1], ("abcd", "e")),
        ([1, 1, 3], ("abcd", "e")),  # A candidate with term 2 could still replace it.
        ([1, 1, 1], ("abcde", "")),
    ],
)
def test_latest_version_needs_a_quorum_of_one_term_but_is_never_dropped(tmp_path, terms, expected):
    write_disk(tmp_path, 9, archived=CURRENT[:3])
    for satellite, term in enumerate(terms):
        write_disk(tmp_path, satellite, recorded=CURRENT[3:], term=term)
    assert recover_names(tmp_path) == expected
    assert find_adopted_file(tmp_path) == b"e"


def test_command_names_the_unconfirmed_version(tmp_path):
    write_disk(tmp_path, 0, archived=CURRENT[:4], recorded=CURRENT[4:])
    result = CliRunner().invoke(app, ["recover", str(tmp_path), f"--output={tmp_path}/out"])
    assert result.exit_code == 0
    assert "Recovered 4 versions" in result.output
    assert f"Versions [4] are in {tmp_path}/out/unconfirmed" in result.output


def test_version_that_the_reader_saw_is_committed_on_one_disk(tmp_path):
    write_disk(tmp_path, 0, archived=CURRENT[:4], recorded=CURRENT[4:])
    write_reader_log(tmp_path, CURRENT)
    assert recover_names(tmp_path) == ("abcde", "")


@pytest.mark.parametrize("content", [b"", b"damaged" * 9, encode_frame([])])
def test_damaged_reader_log_disproves_nothing(tmp_path, content):
    write_disk(tmp_path, 0, archived=CURRENT)
    write_reader_log(tmp_path, [])
    (tmp_path / "history/reader.log").write_bytes(content)
    assert recover_names(tmp_path) == ("abcde", "")


@pytest.mark.parametrize(("latest", "expected"), [(3, ("abcd", "")), (4, ("abcd", "e"))])
def test_deposed_aggregators_version_is_no_copy(tmp_path, latest, expected):
    write_disk(tmp_path, 0, CURRENT[:4], [CURRENT[latest]], term=2)
    for satellite in (1, 2):
        write_disk(tmp_path, satellite, recorded=create_versions("X", CURRENT[:4])[4:])
    assert recover_names(tmp_path) == expected


def test_former_replicas_record_is_a_copy(tmp_path):
    write_disk(tmp_path, 0, recorded=CURRENT[:1])
    write_disk(tmp_path, 1, CURRENT[1:], CURRENT[4:], term=5)
    assert recover_names(tmp_path) == ("abcde", "")


@pytest.mark.parametrize("old_satellites", [(0,), (0, 1), (1, 4)])
@pytest.mark.parametrize("old_term", [0, 9])
def test_two_disks_with_a_longer_discarded_drain_change_nothing(tmp_path, old_satellites, old_term):
    for satellite in range(5):
        if satellite in old_satellites:
            write_disk(tmp_path, satellite, DISCARDED, DISCARDED[-1:], old_term)
        else:
            write_disk(tmp_path, satellite, CURRENT if satellite < 3 else (), CURRENT[-1:])
    assert recover_names(tmp_path) == ("abcde", "")
    assert find_adopted_file(tmp_path) == b"e"


@pytest.mark.parametrize("has_drain_files", [True, False])
def test_drain_that_an_interrupted_extension_has_not_replaced(tmp_path, has_drain_files):
    write_disk(tmp_path, 0, DISCARDED[:4])
    for satellite in range(1, 5):
        write_disk(tmp_path, satellite, CURRENT[:3], CURRENT[2:3])
    if has_drain_files:
        (directory := tmp_path / "before-rewind/drain/versions").mkdir(parents=True)
        (directory / "000003.json").touch()
    else:
        write_discarded_digests(tmp_path, {DISCARDED[3].info.digest})
        (tmp_path / "nodes/satellite-0/discarded-digests").unlink()
    assert recover_names(tmp_path) == ("abc", "W")


@pytest.mark.parametrize("damage", [lambda text: text[:0], lambda text: text[1:], None])
@pytest.mark.parametrize("count", [4, 5])
def test_damaged_lists_of_discarded_digests_confirm_nothing(tmp_path, damage, count):
    """Without a `damage`, a digit changes."""
    write_disk(tmp_path, 0, DISCARDED[:4])
    for satellite in range(1, 5):
        write_disk(tmp_path, satellite, CURRENT[:3], CURRENT[2:3])
    write_discarded_digests(tmp_path, {DISCARDED[3].info.digest})
    for path in sorted(tmp_path.glob("nodes/*/discarded-digests"))[:count]:
        text = path.read_text()
        path.write_text(damage(text) if damage else "01"[text[0] == "0"] + text[1:])
    write_discarded_digests(tmp_path, read_discarded_digests(tmp_path))  # as a replay does
    assert recover_names(tmp_path) == ("abc", "W")


@pytest.mark.parametrize("discarded", [CURRENT, DISCARDED])
def test_list_of_discarded_digests_costs_no_version_after_two_losses(tmp_path, discarded):
    """An extension can compute its drain's weights again."""
    for satellite in range(3):
        write_disk(tmp_path, satellite, CURRENT if satellite == 0 else (), CURRENT[-1:])
    write_discarded_digests(tmp_path, {item.info.digest for item in discarded[3:]})
    assert recover_names(tmp_path) == ("abcde", "")


@pytest.mark.parametrize(("has_log", "expected"), [(True, [3, 3]), (False, [7, 7])])
def test_only_a_committed_rival_deletes_a_branch(tmp_path, has_log, expected):
    for satellite, versions in enumerate((DISCARDED, DISCARDED, CURRENT[:4])):
        write_disk(tmp_path, satellite, versions)
    write_reader_log(tmp_path, CURRENT[:4] if has_log else [])
    delete_discarded_versions(tmp_path, [f"satellite-{index}" for index in range(3)], None)
    counts = [
        sum(bool(disk(format_version_key(number))) for number in range(7))
        for disk in list_satellite_disks(tmp_path)
    ]
    assert counts == [*expected, 4]


def test_discarded_version_does_not_replace_one_without_a_copy(tmp_path):
    write_disk(tmp_path, 0, DISCARDED)
    for satellite in (1, 2, 3):
        write_disk(tmp_path, satellite, recorded=CURRENT[4:])
    with pytest.raises(JobError, match=r"versions \[3\]"):
        recover_versions(tmp_path, tmp_path / "out")
    assert read_names(tmp_path / "out") == "abce"


@pytest.mark.parametrize("has_log", [False, True])
def test_one_disk_against_two_is_decided_only_by_the_reader(tmp_path, has_log):
    for satellite, versions in enumerate((CURRENT, DISCARDED, DISCARDED)):
        write_disk(tmp_path, satellite, versions)
    write_reader_log(tmp_path, CURRENT if has_log else [])
    assert recover_names(tmp_path) == (("abcde", "") if has_log else ("abc", "WXYZ"))


def test_outdated_reader_log_and_disk_replace_no_version_of_three_disks(tmp_path):
    for satellite, versions in enumerate((DISCARDED[:4], CURRENT, CURRENT, CURRENT)):
        write_disk(tmp_path, satellite, versions)
    write_reader_log(tmp_path, DISCARDED[:4])
    assert recover_names(tmp_path) == ("abc", "de")


def test_last_versions_that_the_reader_saw_are_not_omitted_silently(tmp_path):
    write_disk(tmp_path, 0, CURRENT[:3])
    write_reader_log(tmp_path, CURRENT)
    with pytest.raises(JobError, match=r"versions \[3, 4\]"):
        recover_versions(tmp_path, tmp_path / "out")
    assert read_names(tmp_path / "out") == "abc"


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EISDIR])
def test_unreadable_disk_is_lost_and_named_if_it_was_the_last(tmp_path, error_number):
    write_disk(tmp_path, 1, CURRENT[1:])
    (path := tmp_path / "nodes/satellite-0/node.store").parent.mkdir()
    if error_number == errno.EIO:
        path.symlink_to("/proc/self/mem")  # Its first page is never mapped.
    else:
        path.mkdir()
    with pytest.raises(JobError, match=rf"versions \[0\]; {path}: {os.strerror(error_number)}"):
        recover_versions(tmp_path, tmp_path / "partial")
    write_disk(tmp_path, 2, CURRENT[:1])
    assert recover_names(tmp_path) == ("abcde", "")


def test_index_is_decoded_once_for_all_versions(tmp_path, monkeypatch):
    write_disk(tmp_path, 0, create_versions(range(20)))
    sizes, decode = [], disk_format._decode_index
    monkeypatch.setattr(
        disk_format, "_decode_index", lambda data: sizes.append(len(data)) or decode(data)
    )
    assert recover_versions(tmp_path, tmp_path / "out") == 20
    assert len(sizes) == 1
