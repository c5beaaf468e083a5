"""P1: a client adopts only real versions, and its adopted number never falls."""

from collections.abc import Iterable, Mapping
from operator import attrgetter

from orbitsplit.records.events import ReaderAdopted, RelayAdopted, SensorAdopted
from orbitsplit.units import to_microseconds
from orbitsplit.verify.manifests import ManifestHeader
from orbitsplit.verify.measures import Adoption
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.verdict import Check

ADOPTION_TYPES = (ReaderAdopted, RelayAdopted, SensorAdopted)
_Client = tuple[str, int]


class AdoptionLog:
    """Judges the adoptions of one log, or of several in turn, in the order written."""

    def __init__(self) -> None:
        self.check = Check("P1", "")
        self.row_count = 0
        self.unstored_rows: list[Adoption] = []  # whose versions have no manifest
        self._first_relay_rows: dict[int, RelayAdopted] = {}  # the earliest, by version
        self._first_rows: dict[_Client, Adoption] = {}
        self._last_rows: dict[_Client, Adoption] = {}

    def count_clients(self) -> int:
        return len(self._last_rows)

    def add_rows(self, rows: list[Adoption], manifests: Mapping[int, ManifestHeader]) -> None:
        """`rows` have one type."""
        self.row_count += len(rows)
        self._check_versions(rows, manifests)
        clients: Iterable[_Client]
        if isinstance(rows[0], ReaderAdopted):
            clients = [("reader", 0)] * len(rows)
        else:
            tier = "relay" if isinstance(rows[0], RelayAdopted) else "sensor"
            clients = [(tier, index) for index in map(attrgetter(tier), rows)]
        self._check_order(zip(clients, rows, strict=True))
        relay_rows = (row for row in rows if type(row) is RelayAdopted)
        _record_first_rows(self._first_relay_rows, relay_rows)

    def add_log(self, later: "AdoptionLog") -> None:
        self.check.add_findings(later.check)
        self.row_count += later.row_count
        self.unstored_rows += later.unstored_rows
        self._check_order(later._first_rows.items())
        self._last_rows |= later._last_rows

    def move_first_relay_rows(self, first_rows: dict[int, RelayAdopted]) -> None:
        """Merge them into those of all logs. Otherwise each relay's log keeps one for each version."""
        _record_first_rows(first_rows, self._first_relay_rows.values())
        self._first_relay_rows = {}

    def _check_versions(
        self, rows: list[Adoption], manifests: Mapping[int, ManifestHeader]
    ) -> None:
        earliest_us: dict[tuple[int, bytes], int] = {}  # of the valid pairs
        for version, digest in set(map(attrgetter("version", "digest"), rows)):
            if version in manifests and manifests[version].digest == digest.hex():
                earliest_us[version, digest] = to_microseconds(manifests[version].time_s)
        for row in rows:
            if row.time_us >= earliest_us.get((row.version, row.digest), row.time_us + 1):
                continue
            if (manifest := manifests.get(row.version)) is None:
                self.unstored_rows.append(row)
            elif row.digest.hex() != manifest.digest:
                self.check.add_violation(describe_other_digest(row, manifest.digest))
            else:
                self.check.add_violation(
                    f"{format_client(row)} adopted version {row.version} at "
                    f"{format_time(row.time_us)}, before its round closed at {manifest.time_s} s"
                )

    def _check_order(self, adoptions: Iterable[tuple[_Client, Adoption]]) -> None:
        """The number must not fall in the order written, nor in the order of time."""
        last_rows = self._last_rows
        for client, row in adoptions:
            if (last := last_rows.get(client)) is None:
                self._first_rows[client] = row
            elif row.version < last.version or (
                row.time_us < last.time_us and row.version > last.version
            ):
                lower, higher = sorted((row, last), key=attrgetter("version"))
                self.check.add_violation(
                    f"{format_client(row)} adopted version {lower.version} at "
                    f"{format_time(lower.time_us)}, after version {higher.version} at "
                    f"{format_time(higher.time_us)}"
                )
            last_rows[client] = row


def _record_first_rows(first_rows: dict[int, RelayAdopted], rows: Iterable[RelayAdopted]) -> None:
    for row in rows:
        if row.time_us <= first_rows.get(row.version, row).time_us:
            first_rows[row.version] = row


def format_client(row: Adoption) -> str:
    if isinstance(row, ReaderAdopted):
        return "reader"
    return f"relay-{row.relay}" if isinstance(row, RelayAdopted) else f"sensor-{row.sensor}"


def describe_other_digest(row: Adoption, digest: str) -> str:
    return (
        f"{format_client(row)} adopted version {row.version} with digest {row.digest.hex()}, "
        f"but its digest is {digest}"
    )
