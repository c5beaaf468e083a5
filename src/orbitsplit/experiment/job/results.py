"""A job's results: its versions, their metrics, and whether the target is met."""

import contextlib
import json
import math
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from orbitsplit.backends.recovery import install_frozen_part, write_version
from orbitsplit.data.targets import find_exempt_labels
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.evaluation_list import EvaluationList
from orbitsplit.experiment.job.evaluator import Evaluator
from orbitsplit.experiment.job.history_totals import list_uploaded_bytes, sum_history
from orbitsplit.experiment.job.metrics_file import MetricsFile
from orbitsplit.experiment.job.privacy_budget import compute_budget, count_releases
from orbitsplit.experiment.job.sensor_types import summarize_types
from orbitsplit.experiment.job.stop_rule import StopRule
from orbitsplit.experiment.job.tensorboard import open_metric_writer
from orbitsplit.learning.learner import Evaluation
from orbitsplit.learning.training.work import count_relay_work
from orbitsplit.protocol.consensus.record import compute_digest, decode_manifest
from orbitsplit.protocol.observations import PayloadCreated, VersionPublished
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.availability_digest import compute_availability_digest
from orbitsplit.records.checksums import (
    DAMAGED,
    RecordChecker,
    append_checksums,
    hash_bytes,
    list_version_names,
    write_record,
)
from orbitsplit.records.events import (
    BATTERIES_DEPLETED,
    ReaderAdopted,
    Row,
    TrainingStopped,
    Transmission,
)
from orbitsplit.records.files import format_version_stem, write_atomically
from orbitsplit.records.layout import (
    METRICS_FILE,
    PAYLOAD_DIGEST_DIRECTORY,
    PAYLOAD_DIRECTORY,
    PROBE_LOGITS_FILE,
    READER_LOG,
    VERSION_DIRECTORY,
)
from orbitsplit.records.local_tensors import name_local_tensors
from orbitsplit.records.log import LogWriter
from orbitsplit.records.names import format_contribution_id
from orbitsplit.records.probes import format_probe_row, write_probe_clips
from orbitsplit.records.round_sums import STATE_INTERVAL, encode_round_sum
from orbitsplit.records.run import Run, is_drain_version
from orbitsplit.records.stop_columns import stops_on_relay_models
from orbitsplit.simulation.version_files import extend_manifest_chain, format_manifest
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up, to_microseconds, to_seconds


class Results:
    def __init__(
        self,
        world: World,
        run_directory: Path,
        handle_idle: Callable[[], None],
        evaluator_count: int = 1,
        kept_version_count: int = 0,
    ) -> None:
        self._world = world
        self._directory = run_directory
        self._handle_idle = handle_idle
        self._frozen_part = world.learner.version_format.frozen_part.data
        self._earlier_records = RecordChecker(run_directory)
        self.reader_log = LogWriter(run_directory / READER_LOG)
        self._metric_writer = (
            open_metric_writer(run_directory) if world.scenario.record.tensorboard else None
        )
        self.versions: list[dict[str, Any]] = []  # the digest and the first columns of metrics.csv
        self.manifest_chain = b""
        self._first_versions: dict[str, int] = {}  # by the name of a relay that is in one
        self.evaluations = EvaluationList()
        # The results describe `final_version`. Later versions commit only to drain the fleet.
        self.final_version: int | None = None
        self.target_version: int | None = None
        self._plateau_version: int | None = None
        self._depletion_time_s = math.inf  # when training stopped because of the batteries
        run = Run(run_directory)
        # A run that began before the validation split was read continues on the test split.
        uses_validation = run.info.get("stop_split") == "validation"
        # A migration does not move the stop back to a version that the job has trained past.
        self._min_final_version = run.info.get("min_final_version", 0)
        self._first_format_6_version = run.format_history.get_first_version(6)
        stop = world.scenario.stop
        self._stop_rule = StopRule(
            stop,
            find_exempt_labels(stop, world.dataset),
            uses_validation,
            stops_on_relay_models(run),
        )
        self.evaluator = Evaluator(
            world,
            run_directory / VERSION_DIRECTORY,
            self._write_metrics,
            evaluator_count,
            kept_version_count,
        )
        self._metrics_file = MetricsFile(run_directory / METRICS_FILE, kept_version_count)
        self._logits_file = None
        if world.scenario.model.factory:
            write_probe_clips(run_directory, world.learner.select_probe_clips())
            self._logits_file = MetricsFile(run_directory / PROBE_LOGITS_FILE, kept_version_count)

    def handle_event(self, row: Row) -> None:
        """`[stop]` and the evaluations identify the drain after every stop but this one."""
        if isinstance(row, TrainingStopped) and row.reason == BATTERIES_DEPLETED:
            self._depletion_time_s = to_seconds(row.time_us)

    def load_versions(self, count: int | None, evaluations: Sequence[Evaluation]) -> None:
        """Continue after the first `count` saved versions, of which some have `evaluations`."""
        run = Run(self._directory)
        commit_times_s = run.read_commit_times_s()
        losses = {number: row.training_loss for number, row in run.read_adoptions().items()}
        while (number := len(self.versions)) in commit_times_s and number != count:
            self._add_version(number, commit_times_s[number], losses.get(number))
            if number < len(evaluations):
                self._write_metrics(number, evaluations[number])
            else:
                self.evaluator.submit_version(number)

    def publish_version(self, published: VersionPublished) -> str | None:
        """Save a committed version. Return the reason to stop training, if there is one."""
        info = published.version.info
        if self.has_conflicting_version(published.version):
            raise JobError(f"version {info.number} was committed with two different manifests")
        if info.number > len(self.versions):
            raise JobError(
                f"version {info.number} was published before version {len(self.versions)}"
            )
        if info.number == len(self.versions):
            if info.number == 0:
                self.repair_frozen_part(())
            if not self._has_intact_files(published):
                self._write_files(published)
            digest, loss = compute_digest(published.version.file), published.training_loss
            self.reader_log.write([ReaderAdopted(published.time_us, info.number, digest, loss)])
            self._add_version(info.number, to_seconds(published.time_us), loss)
            self.evaluator.submit_version(info.number)
        return self.find_stop_reason(info.number)

    def find_stop_reason(self, number: int) -> str | None:
        """Return the reason to stop training at the saved version `number`, if there is one."""
        stop = self._world.scenario.stop
        if (stop.has_target() or stop.plateau_versions) and number:
            # The clock waits for a version that could end the job, so no round is trained in vain.
            self.evaluator.wait_for_version(number - 1, self._handle_idle)
            rule, previous = self._stop_rule, self.evaluations[number - 1]
            if (
                stop.has_target() and rule.has_target_value(previous)
            ) or rule.can_complete_plateau():
                self.evaluator.wait_for_version(number, self._handle_idle)
            if self.target_version is not None and self.target_version <= number:
                return "target"
            if self._plateau_version is not None and self._plateau_version <= number:
                return "plateau"
        return "max_versions" if number >= stop.max_versions else None

    def find_past_stop(self, now_us: int) -> TrainingStopped | None:
        """Return the stop that `[stop]` requires for the saved versions, or until `now_us`."""
        slot_us, max_time_s = self._world.timing.slot_us, self._world.scenario.stop.max_time_s
        limit_us = round_up(to_microseconds(max_time_s), slot_us) if max_time_s else NEVER_US
        for number, version in enumerate(self.versions):
            commit_us = to_microseconds(version["time_s"])
            if commit_us < limit_us and (reason := self.find_stop_reason(number)):
                return TrainingStopped(commit_us + slot_us, reason)
        return TrainingStopped(limit_us, "max_time") if limit_us <= now_us else None

    def read_version(self, number: int) -> bytes:
        return self._get_path(VERSION_DIRECTORY, number).read_bytes()

    def index_whole_versions(self) -> dict[bytes, int]:
        """Return the versions' numbers by digest, unless the nodes hold only a part of each file."""
        versions = [] if self._frozen_part else self.versions
        return {bytes.fromhex(row["digest"]): row["version"] for row in versions}

    def has_conflicting_version(self, version: StoredVersion) -> bool:
        path = self._get_path(VERSION_DIRECTORY, version.info.number, ".json")
        return path.exists() and path.read_bytes() != format_manifest(version)

    def save_payload(self, created: PayloadCreated) -> None:
        path = self._directory / (name := _format_payload_name(compute_digest(created.payload)))
        if not path.exists():  # A restarted relay reports its payload again.
            content = self._world.learner.merger.format_payload(created.payload)
            write_record(self._directory, name, content)
        id_name = _format_id_name(created.relay, created.base_version)
        if not (self._directory / id_name).exists():
            write_record(self._directory, id_name, path.read_bytes())

    def get_table_checksums(self) -> dict[str, str]:
        """Return those of the CSV files, as this attempt has written them."""
        logits_checksum = self._logits_file.get_checksum() if self._logits_file else {}
        return self._metrics_file.get_checksum() | logits_checksum

    def repair_frozen_part(self, down_nodes: Iterable[int]) -> None:
        """Replace the copies that are lost or corrupt, or whose satellites are in `down_nodes`."""
        if self._frozen_part:
            down_names = set(map(self._world.node_table.format_name, down_nodes))
            install_frozen_part(self._directory, self._frozen_part, down_names)

    def sum_records(self, stop_us: int) -> dict[str, Any]:
        """Return the keys of `summary.json` that need a pass over the logs. No node is running."""
        run, scenario = Run(self._directory), self._world.scenario
        times_us = [to_microseconds(version["time_s"]) for version in self.versions]
        totals = sum_history(run, times_us, stop_us)
        has_types = scenario.sensors.types and scenario.training.scheme != "central"
        return {
            "uploaded_byte_counts": list_uploaded_bytes(totals),
            "transmission_count": totals.row_counts[Transmission],
            **({"sensor_types": summarize_types(run, totals)} if has_types else {}),
        }

    def list_unmerged_relays(self) -> list[str]:
        """Return those that are in no version up to the final one. Central training uses no relay."""
        node_table, final_version = self._world.node_table, self.final_version
        if final_version is None or self._world.scenario.training.scheme == "central":
            return []
        names = map(node_table.format_name, node_table.relays)
        return [name for name in names if self._first_versions.get(name, math.inf) > final_version]

    def compute_privacy_budget(self) -> dict[str, Any]:
        """Return nothing if a log is damaged, which a failed job must still be able to report."""
        if (privacy := self._world.scenario.privacy).clip_norm:
            with contextlib.suppress(InputError, OSError):
                return compute_budget(privacy, count_releases(Run(self._directory)))
        return {}

    def compute_availability_digest(self) -> str | None:
        """Return None if the log is damaged, which a failed job must still be able to report."""
        try:
            return compute_availability_digest(Run(self._directory).read_availability())
        except (InputError, OSError):
            return None

    def finish_evaluations(self) -> None:
        self.evaluator.wait_for_version(len(self.versions), self._handle_idle)

    def close(self) -> None:
        self.evaluator.close()
        self.reader_log.close()
        if self._metric_writer:
            self._metric_writer.close()

    def _get_path(self, directory: str, version: int, suffix: str = ".safetensors") -> Path:
        return self._directory / directory / f"{format_version_stem(version)}{suffix}"

    def _has_intact_files(self, published: VersionPublished) -> bool:
        """Return whether an earlier attempt saved this version. Only damage is written over."""
        info, hash_record = published.version.info, self._earlier_records.hash_record
        manifest_name, model_name, sum_name = list_version_names(info.number)
        names = [manifest_name, *([sum_name] if published.merged_sum else [])]
        if self._world.scenario.record.payloads:  # A fork copies none.
            names.append(_format_state_name(info.number))
        is_intact = all(hash_record(name) != DAMAGED for name in names)
        return is_intact and hash_record(model_name) == info.digest.hex()

    def _write_files(self, published: VersionPublished) -> None:
        version, number = published.version, published.version.info.number
        manifest_name, model_name, sum_name = list_version_names(number)
        contents: dict[str, bytes] = {}
        if published.merged_sum:
            merged_sum = np.frombuffer(published.merged_sum, dtype=np.int64)
            state, local_tensors = None if number % STATE_INTERVAL else published.state, {}
            if local_states := published.local_states:
                stacked = self._world.learner.local_tensors.stack_states(local_states.values())
                local_tensors = name_local_tensors(list(local_states), stacked)
            payloads = published.list_payloads()
            contents[sum_name] = encode_round_sum(merged_sum, state, local_tensors, payloads)
        if self._world.scenario.record.payloads:
            contents[_format_state_name(number)] = published.state
            for entry in decode_manifest(version.manifest):  # a restarted relay may have made two
                content = (
                    self._directory / _format_payload_name(entry.payload_digest)
                ).read_bytes()
                id_path = self._directory / (
                    name := _format_id_name(entry.relay, entry.base_version)
                )
                if not id_path.exists() or id_path.read_bytes() != content:
                    contents[name] = content
        checksums = {name: hash_bytes(content) for name, content in contents.items()}
        checksums[model_name] = version.info.digest.hex()
        checksums[manifest_name] = hash_bytes(format_manifest(version))
        append_checksums(self._directory, checksums)
        for name, content in contents.items():
            write_atomically(self._directory / name, content, sync=True)
        # Last, because its manifest marks the version as saved.
        write_version(self._directory / VERSION_DIRECTORY, version, self._frozen_part)

    def _add_version(self, number: int, commit_time_s: float, training_loss: float | None) -> None:
        manifest_file = self._get_path(VERSION_DIRECTORY, number, ".json").read_bytes()
        self.manifest_chain = extend_manifest_chain(self.manifest_chain, manifest_file)
        manifest = json.loads(manifest_file)
        contributions = manifest["contributions"]
        for entry in contributions:
            self._first_versions.setdefault(entry["relay"], number)
        stalenesses = [number - 1 - entry["base_version"] for entry in contributions]
        clip_count = sum(entry["clip_count"] for entry in contributions)
        if number and self._world.scenario.training.scheme == "central":
            clip_count = self._count_central_clips(number, commit_time_s)
        self.versions.append(
            {
                "version": number,
                "time_s": commit_time_s,
                "contribution_count": len(contributions),
                "clip_count": clip_count,
                "mean_staleness": sum(stalenesses) / max(len(stalenesses), 1),
                "training_loss": training_loss,
                "digest": manifest["digest"],
            }
        )

    def _count_central_clips(self, number: int, commit_time_s: float) -> int:
        world, partition = self._world, self._world.partition
        training, relay_count = world.scenario.training, world.relays.count
        if number < self._first_format_6_version:  # Each relay had a full batch and the mean steps.
            step_counts = training.count_steps(partition.clip_counts[partition.clip_counts > 0])
            step_count = round(int(step_counts.sum()) / len(step_counts))
            return relay_count * step_count * training.sensors_per_round * training.batch_size
        counts = partition.count_held_clips(to_microseconds(commit_time_s) - world.timing.round_us)
        work = count_relay_work(training, counts, world.sensors.home_relay, relay_count)
        return work.count_clips(training)

    def _write_metrics(self, number: int, evaluation: Evaluation) -> None:
        self.evaluations.append(evaluation)
        row = {key: value for key, value in self.versions[number].items() if key != "digest"}
        stop = self._world.scenario.stop
        is_drain = is_drain_version(row, msgspec.structs.asdict(stop), self.target_version)
        is_drain |= row["time_s"] > self._depletion_time_s or self._plateau_version is not None
        if not is_drain:
            self.final_version = number
            is_met = number >= self._min_final_version and self._stop_rule.is_met(self.evaluations)
            self.target_version = number if is_met else None
            # The settings after a fork get a whole count of their own.
            is_reset = any(number <= fork.version for fork in self._world.scenario.before_fork)
            if self._stop_rule.track_plateau(evaluation, is_reset):
                self._plateau_version = number
        row |= evaluation.get_columns(self._world.relays.region_names)
        row["is_drain"] = int(is_drain)
        if (scenario := self._world.scenario).before_fork:
            phase = scenario.list_phases()[scenario.find_phase_index(number - 1)]
            row["fork_version"] = phase.before_fork[-1].version if phase.before_fork else None
            row["server_optimizer"] = phase.strategy.factory or phase.strategy.optimizer
        if self._logits_file:
            probe_row = format_probe_row(
                number, self.versions[number]["digest"], evaluation.probe_logits
            )
            self._logits_file.append_row(number, probe_row)
        self._metrics_file.append_row(number, row)
        if self._metric_writer and not is_drain:
            self._metric_writer.write(row)


def _format_payload_name(digest: bytes) -> str:
    return f"{PAYLOAD_DIGEST_DIRECTORY}/{digest.hex()}.safetensors"


def _format_id_name(relay: int, base_version: int) -> str:
    return f"{PAYLOAD_DIRECTORY}/{format_contribution_id(relay, base_version)}.safetensors"


def _format_state_name(number: int) -> str:
    return f"{PAYLOAD_DIRECTORY}/state-{format_version_stem(number)}.safetensors"
