"""A small, consistent run directory that is constructed without the runtime.

Six satellites, two relays and four sensors commit three versions, with W = 100 s. In round `n`
(from 0), which starts at 200 n s, each relay adopts version `n` at +10 s, trains one step with
its two sensors, uploads at +50 s and is acknowledged at +60 s. The round closes at +200 s.
Satellite 0 hands off to satellite 1 at 280 s and sets at 300 s. Satellites 0 to 4 are the replicas,
and satellites 1 to 3 store each version as it commits.
"""

import copy
import hashlib
import itertools
import json
import math
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from tests.verify.windows import summarize_verdict, verify_in_small_windows

from orbitsplit.learning.merge.merger import Merger
from orbitsplit.protocol.consensus.record import ManifestEntry, VersionInfo, encode
from orbitsplit.protocol.stored import StoredVersion, encode_archived_version
from orbitsplit.records import events
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.records.log import encode_frame
from orbitsplit.scenario import Scenario, format_scenario
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify import verify_run

SATELLITE_COUNT, RELAY_COUNT, SENSOR_COUNT = 6, 2, 4
END_S, LOG_END_S = 3000, 100_000


def compute_digest(data):
    return hashlib.sha256(data).digest()


def encode_manifest(manifest):
    return encode(
        [
            ManifestEntry(
                int(str(entry["relay"]).removeprefix("relay-")),
                entry["base_version"],
                entry["weight"],
                bytes.fromhex(entry["payload_digest"]),
                entry["clip_count"],
            )
            for entry in manifest["contributions"]
        ]
    )


class RunBuilder:
    """The content of a run directory as mutable attributes; `write_files` stores it."""

    def __init__(
        self,
        directory,
        round_starts_s=(0, 200, 400, 600),
        settings=None,
        upload_times_s=None,
        shape=(50,),
    ):
        """`upload_times_s` overrides the time of the uploads, by base version."""
        self._upload_times_s = upload_times_s or {}
        self.directory = directory
        self.settings = settings or {}
        self.status = "finished"
        self.history, self.transmissions, self.sums, self.manifests = [], [], {}, []
        self.disk_rows = []
        # By relay, the ranges of times at which it can start a training. None omits the log.
        self.usable_periods_s = {relay: [(0, LOG_END_S)] for relay in range(RELAY_COUNT)}
        self.fastest_training_s = None  # in that log, if it is not the planned duration
        self._value_count = math.prod(shape)
        self.version_files = [safetensors.numpy.save({"weight": np.ones(shape, np.float32)})]
        self.facts = {
            "format_version": FORMAT_VERSION,
            "satellite_count": SATELLITE_COUNT,
            "relay_count": RELAY_COUNT,
            "sensor_count": SENSOR_COUNT,
            "relay_regions": [0, 0],
            "pass_window_s": 100.0,
            "buffer_names": [],
            "training_duration_s": 30.0,
            "update_byte_count": 200,
            "version_byte_count": len(self.version_files[0]),
        }
        # (source, destination, start_s, end_s, kbit_s)
        self.contacts = [
            (f"satellite-{source}", f"satellite-{destination}", 0, END_S, 10000)
            for source, destination in itertools.permutations(range(SATELLITE_COUNT), 2)
        ]
        for relay in range(RELAY_COUNT):
            self.add_ground_contact(relay, 0, 0, 300)
            self.add_ground_contact(relay, 1, 250, END_S)
        self.events = [
            events.TermStarted(0, 0, "start", 0, to_microseconds(300)),
            events.HandoffStarted(to_microseconds(270), 0, 1, to_microseconds(300), 2),
            events.TermStarted(to_microseconds(280), 1, "handoff", 0, to_microseconds(END_S)),
            events.TrainingStopped(to_microseconds(round_starts_s[-1]), "max_versions"),
            events.ReplicasChanged(0, [0, 1, 2, 3, 4]),
        ]
        self.add_transmission(0, 1, 271, 272, 5000, "handoff")
        self._add_manifest(None, 0, [])
        scenario = msgspec.convert(self.settings, Scenario)
        self._merger = Merger(scenario, self.version_files[0], [], RELAY_COUNT)
        self._state = self._merger.initial_state
        for start_s, close_s in itertools.pairwise(round_starts_s):
            self._add_round(start_s, close_s)
        self.blobs = {satellite: list(self.version_files) for satellite in (1, 2, 3)}

    def add_ground_contact(self, relay, satellite, start_s, end_s):
        self.contacts.append((f"relay-{relay}", f"satellite-{satellite}", start_s, end_s, 256))
        self.contacts.append((f"satellite-{satellite}", f"relay-{relay}", start_s, end_s, 1000))

    def add_transmission(self, source, destination, start_s, end_s, byte_count, kind="control"):
        times_us = to_microseconds(start_s), to_microseconds(end_s)
        self.transmissions.append(
            events.Transmission(*times_us, source, destination, float(byte_count), kind)
        )

    def add_fault(self, kind, nodes, start_s, end_s=None, rate_factor=0.0):
        end_us = NEVER_US if end_s is None else to_microseconds(end_s)
        self.events.append(
            events.FaultFired(
                to_microseconds(start_s), 0, kind, nodes, "empty", end_us, rate_factor
            )
        )

    def set_training_duration(self, duration_s):
        """Give `duration_s` to the trainings that the sensors permit, and to the real ones."""
        added_us = to_microseconds(duration_s - self.facts["training_duration_s"])
        self.facts["training_duration_s"] = duration_s
        for row in self.history:
            if isinstance(row, events.TrainingStarted):
                row.time_us -= added_us

    def replace_last_version(self, file):
        self.version_files[-1] = file
        self.manifests[-1]["digest"] = compute_digest(file).hex()

    def pop_row(self, row_type):
        """Remove and return the last row of `row_type` in the history."""
        index = max(index for index, row in enumerate(self.history) if type(row) is row_type)
        return self.history.pop(index)

    def write_files(self):
        directory = self.directory
        for name in ("versions", "audit", "history", "links"):
            (directory / name).mkdir(parents=True, exist_ok=True)
        (directory / "run.json").write_text(json.dumps(self.facts))
        scenario = msgspec.convert(self.settings, Scenario)
        (directory / "scenario.toml").write_text(format_scenario(scenario))
        if self.status is not None:
            (directory / "summary.json").write_text(json.dumps({"status": self.status}))
        for number, (file, manifest) in enumerate(
            zip(self.version_files, self.manifests, strict=False)
        ):
            (directory / f"versions/{number:06d}.safetensors").write_bytes(file)
            (directory / f"versions/{number:06d}.json").write_text(json.dumps(manifest))
        for number, merged_sum in self.sums.items():
            file = safetensors.numpy.save({"sum": merged_sum})
            (directory / f"audit/{number:06d}.safetensors").write_bytes(file)
        (directory / "history/clients.log").write_bytes(encode_frame(self.history))
        (directory / "links/links.log").write_bytes(
            encode_frame(self.transmissions + self._add_manifest_digests(self.disk_rows))
        )
        if self.usable_periods_s is not None:
            (directory / AVAILABILITY_LOG).write_bytes(encode_frame([self._create_availability()]))
        (directory / "events.log").write_bytes(encode_frame(self.events))
        if self.contacts is not None:
            lines = [",".join(map(str, contact)) + "\n" for contact in self.contacts]
            header = "source,destination,start_s,end_s,kbit_s\n"
            (directory / "contacts.csv").write_text(header + "".join(lines))
        for satellite, files in self.blobs.items():
            self.write_disk(satellite, self.encode_archive(files))
        return directory

    def encode_archive(self, files):
        """Return the keys and values of a disk that archives the versions with these `files`."""
        values = {}
        for number, (file, manifest) in enumerate(
            zip(self.version_files, self.manifests, strict=False)
        ):
            if file in files:
                encoded = encode_manifest(manifest)
                info = VersionInfo(
                    number,
                    compute_digest(file),
                    bytes.fromhex(manifest["parent_digest"] or ""),
                    compute_digest(encoded),
                    to_microseconds(manifest["time_s"]),
                )
                values |= encode_archived_version(StoredVersion(info, file, encoded))
        return values

    def write_disk(self, satellite, values):
        path = self.directory / f"nodes/satellite-{satellite}/node.store"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(encode_disk(values))

    def verify_files(self):
        """Also require the same findings if each version is a window, and each W a period."""
        verdict = verify_run(self.write_files())
        assert summarize_verdict(verify_in_small_windows(self.directory)) == summarize_verdict(
            verdict
        )
        return verdict

    def assert_violation(self, promise, fragment):
        violations = self.verify_files().get_check(promise).violations
        assert any(fragment in violation for violation in violations), violations

    def assert_clean(self):
        verdict = self.verify_files()
        assert verdict.passed, verdict.format_text()
        return verdict

    def _create_availability(self):
        row = events.SensorAvailability(0, to_microseconds(LOG_END_S), [], [], [], [])
        for relay, periods_s in self.usable_periods_s.items():
            for start_s, end_s in periods_s:
                row.relays.append(relay)
                row.start_offsets_us.append(to_microseconds(start_s))
                row.end_offsets_us.append(to_microseconds(end_s))
                row.trainings_us.append(
                    to_microseconds(self.fastest_training_s or self.facts["training_duration_s"])
                )
        return row

    def _add_manifest_digests(self, rows):
        """A test lists a version by its digest, and a disk logs its manifest's too."""
        digests = {
            compute_digest(file): compute_digest(encode_manifest(manifest))
            for file, manifest in zip(self.version_files, self.manifests, strict=False)
        }
        rows = copy.deepcopy(rows)
        for row in rows:
            for name in ("digests", "stored_digests", "deleted_digests"):
                listed = getattr(row, name, [])
                listed += [digests[digest] for digest in listed if digest in digests]
        return rows

    def _add_manifest(self, parent_digest, time_s, entries):
        version, digest = len(self.manifests), compute_digest(self.version_files[-1])
        self.manifests.append(
            {
                "version": version,
                "digest": digest.hex(),
                "parent_digest": parent_digest,
                "time_s": time_s,
                "contributions": entries,
            }
        )
        self.history.append(events.ReaderAdopted(to_microseconds(time_s), version, digest))
        self.disk_rows += [
            events.DiskChanged(to_microseconds(time_s), satellite, [digest], [])
            for satellite in (1, 2, 3)
        ]

    def _add_round(self, start_s, close_s):
        def get_time(offset_s):
            return to_microseconds(start_s + offset_s)

        merger, base = self._merger, len(self.manifests) - 1
        digest = compute_digest(self.version_files[base])
        upload_s = self._upload_times_s.get(base, start_s + 50)
        merged_sum, entries = merger.create_sum(), []
        for relay in range(RELAY_COUNT):
            sensors = [2 * relay, 2 * relay + 1]
            self.history.append(events.RelayAdopted(get_time(10), relay, base, digest))
            self.history.append(events.TrainingStarted(get_time(10), relay, base, 2))
            for sensor in sensors:
                self.history += [
                    events.SensorAdopted(get_time(15), sensor, base, digest),
                    events.StepSent(get_time(15), sensor, relay, 0, base, 0),
                    events.StepApplied(get_time(25), sensor, relay, 0, base, 0),
                ]
            change = (
                np.random.default_rng([relay, base])
                .normal(0, 0.01, self._value_count)
                .astype(np.float32)
            )
            update, clip_count = merger.encode_change(change), 16 + relay
            key = (relay, base, compute_digest(update.payload))
            satellite = 0 if start_s < 240 else 1
            self.history += [
                events.GradientsSent(get_time(20), relay, base, 0, sensors, [0, 0]),
                events.ContributionSent(
                    get_time(45), *key, clip_count, satellite, update.checksums
                ),
                events.UploadSent(to_microseconds(upload_s), *key, satellite, 0, 200, True),
                events.ContributionAcknowledged(to_microseconds(upload_s + 10), *key, base + 1),
                events.TrainingFinished(get_time(40), relay, base, clip_count, 900, 900),
            ]
            node = SATELLITE_COUNT + relay
            file_size = self.facts["version_byte_count"]
            self.add_transmission(satellite, node, start_s + 9, start_s + 10, file_size, "version")
            self.add_transmission(node, satellite, upload_s, upload_s + 1, 200, "upload")
            weight = merger.get_weight(clip_count, 0)
            merger.add_payload(merged_sum, update.payload, weight)
            entries.append(
                {
                    "id": f"relay-{relay}.v{base}",
                    "relay": f"relay-{relay}",
                    "base_version": base,
                    "weight": weight,
                    "payload_digest": key[2].hex(),
                    "clip_count": clip_count,
                }
            )
        merged = [SimpleNamespace(**entry) for entry in entries]
        file, self._state = merger.commit(
            self.version_files[base], self._state, merged_sum, merged, base + 1
        )
        self.version_files.append(file)
        self.sums[base + 1] = merged_sum
        self._add_manifest(digest.hex(), close_s, entries)


@pytest.fixture
def create_builder(tmp_path):
    def create_named_builder(name="run", **arguments):
        return RunBuilder(tmp_path / name, **arguments)

    return create_named_builder


@pytest.fixture
def builder(create_builder):
    return create_builder()
