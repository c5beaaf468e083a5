"""Everything that the checks of deadlines know of a run: its index, contacts and judged work."""

import functools
from collections.abc import Iterable
from functools import cached_property

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.availability_digest import (
    AVAILABILITY_DIGEST_KEY,
    compute_availability_digest,
)
from orbitsplit.records.layout import (
    CONTACTS_FILE,
    HISTORY_DIRECTORY,
    LINK_DIRECTORY,
    LINK_LOG_PATTERN,
    READER_LOG,
)
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.audit import Guess
from orbitsplit.verify.availability import Availability
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.cycle import compute_round_trip_us
from orbitsplit.verify.faults import Loss
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.links import Contacts, count_hops
from orbitsplit.verify.measures import compute_inclusion_waits
from orbitsplit.verify.roles import Roles
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.window import Window
from orbitsplit.verify.work import Work, judge_work


class RunRecords(RunIndex):
    @cached_property
    def work(self) -> Work:
        return judge_work(self, self.judge_window)

    def judge_window(self, index: int, manifest_numbers: list[int]) -> Work:
        return Work(Window(self, index, manifest_numbers))

    def find_earlier_guess(self, numbers: list[int]) -> Guess | None:
        """Return the audit of the versions `numbers` that was made while the job ran, if any."""
        return None

    def list_relay_logs(self, relays: Iterable[int]) -> list[str]:
        nodes = map(self.node_table.get_relay_node, relays)
        return [f"{HISTORY_DIRECTORY}/{self.node_table.format_name(node)}.log" for node in nodes]

    def list_link_logs(self, nodes: Iterable[int]) -> list[str]:
        """Each has what its router sends and stores, and its transmissions with the relays."""
        return [f"{LINK_DIRECTORY}/{self.node_table.format_name(node)}.log" for node in nodes]

    def list_refuting_logs(self, rule: int, start_us: int, deadline_us: int) -> list[str]:
        """Return the clients' logs whose lost rows could refute a miss of P4's rules 1 to 4.

        A relay needs a downlink to adopt a version in time, or to learn of a refusal that left it
        no cycle. Its row follows that within W. The reader's rows have the times of the commits,
        but no version is committed before its round closes.
        """
        gaps = sorted(self.interruptions.log_gaps, key=lambda row: -row.synced_us)
        gaps_us = {row.log_name: row.synced_us for row in gaps}  # the earliest start of each log's
        may_have_commit = rule != 4 and any(
            self.commit_times_us[version] > start_us
            and to_microseconds(manifest.time_s) <= deadline_us
            for version, manifest in self.manifests.items()
        )
        reader_logs = [READER_LOG] if may_have_commit else []
        if rule == 3 or not (gaps_us and self.contacts):
            return reader_logs
        end_us = deadline_us if rule == 4 else self.end_us
        near = self.contacts.select_overlapping(start_us - self.pass_window_us, end_us)
        near = near.select_rows(self.node_table.is_relay(near.destination))
        names = self.list_relay_logs(self.node_table.get_relay_index(near.destination).tolist())
        ends_us = zip(names, near.end_us + self.pass_window_us, strict=True)
        return reader_logs + list(
            {name for name, last_us in ends_us if gaps_us.get(name, np.inf) <= last_us}
        )

    @cached_property
    def exempt_periods(self) -> list[Interval]:
        """The periods of faults beyond the promises that the logs do not show. A test adds some."""
        return [(0, self.facts.contacts_start_us)] if self.facts.contacts_start_us else []

    @cached_property
    def contacts(self) -> ContactTable | None:
        """The contacts that really opened, or None if `contacts.csv` is absent."""
        path = self.run.path / CONTACTS_FILE
        # A job that was interrupted while it wrote the file has left only a part of it.
        is_partial = self.interruptions.has_gap(NEVER_US - 1, NEVER_US)
        if is_partial or not path.exists():
            return None
        return ContactTable(path, self.node_table, self.process_limit)

    @cached_property
    def closed_contacts(self) -> Contacts:
        """The parts of planned uplinks and crosslinks that failed, unsorted."""
        rows = self.get_rows(events.ContactFaultDrawn)
        fields = [(row.source_node, row.destination_node, row.start_us, row.end_us) for row in rows]
        source, destination, starts_us, ends_us = np.array(fields, np.int64).reshape(-1, 4).T
        rates_kbit_s = np.array([row.kbit_s for row in rows])
        return Contacts(source, destination, starts_us, ends_us, rates_kbit_s)

    def has_unlogged_contact_faults(self, time_us: int) -> bool:
        """Return whether `closed_contacts` can lack rows at `time_us`, as before format 6."""
        is_earlier = time_us < self.format_history.get_start_us(6)
        return is_earlier and self.scenario.links.has_contact_faults()

    @cached_property
    def unknown_quorum_periods(self) -> list[Interval]:
        """The merged periods that may be exempt, because no log before format 6 has the voters."""
        window_us, last_us = self.pass_window_us, self.format_history.get_start_us(6)
        return merge_intervals(
            (start_us, min(end_us, last_us) + window_us // 2)
            for start_us, end_us in self.faults.list_quorum_threats(3 * window_us)
            if start_us < last_us
        )

    @cached_property
    def crosslink_kbit_s(self) -> float:
        """The median rate of the real crosslinks. A contact plan can override the scenario's."""
        contacts, node_table = self.contacts, self.node_table
        if node_table.has_ground_core:
            return self.scenario.links.terrestrial_kbit_s
        kbit_s = contacts.compute_median_crosslink_kbit_s() if contacts else None
        return kbit_s or self.scenario.links.crosslink_kbit_s

    @cached_property
    def hop_count(self) -> int:
        """Of the longest route from the best connected satellite at the job's start."""
        assert self.contacts is not None
        crosslinks = self.contacts.select_overlapping(0, 0).select_crosslinks(self.node_table)
        neighbors = crosslinks.list_neighbors(0, self.node_table.packet_routers)
        origin = max(neighbors, key=lambda satellite: len(neighbors[satellite]))
        return max(1, *count_hops(neighbors, origin).values())

    @cached_property
    def roles(self) -> Roles:
        read_transmissions = functools.lru_cache(2)(self.read_transmissions)
        return Roles(
            self.get_rows(events.TermStarted),
            self.get_rows(events.ReplicasChanged),
            self.get_rows(events.VotersChanged),
            lambda *period: map(read_transmissions, self.plan.list_windows(*period)),
            lambda *period: self.interruptions.has_log_gap(*period, LINK_LOG_PATTERN),
            self.contacts,
            self.node_table,
            self.pass_window_us,
        )

    @cached_property
    def has_foreign_availability(self) -> bool:
        """Whether the log differs from the one with which the job ended."""
        digest = (self.run.summary or {}).get(AVAILABILITY_DIGEST_KEY)
        return bool(digest) and digest != compute_availability_digest(self.run.read_availability())

    @cached_property
    def availability(self) -> Availability:
        """A real training counts, as the log's do, from one round trip after its sensors were there."""
        round_trip_us = compute_round_trip_us(self.scenario, "sensor")
        return Availability(
            () if self.has_foreign_availability else self.run.read_availability(),
            self.work.trainings.iterate_results(round_trip_us),
            self.work.trainings.delay_table,
            to_microseconds(self.facts.training_duration_s),
            self.stop_us,
        )

    def prepare_deadlines(self) -> None:
        """Compute what the deadlines of all periods use, so that forked processes share it."""
        for name in (
            "availability",
            "involved_losses",
            "usual_trainings_us",
            "hop_count",
            "crosslink_kbit_s",
        ):
            getattr(self, name)

    @cached_property
    def involved_losses(self) -> list[Loss]:
        """The losses of satellites that were involved then, or within the W/2 of recovery."""
        return [
            loss
            for loss in self.faults.list_losses()
            if self.roles.is_involved(
                loss.satellite, loss.time_us, loss.time_us + self.pass_window_us // 2
            )
        ]

    @property
    def max_payload_byte_count(self) -> int:
        """Of the merged payloads. A codec's declared bound can be far above every real size."""
        return max(self.work.merges.max_payload_byte_counts, default=self.facts.update_byte_count)

    @cached_property
    def longest_waits(self) -> list[int]:
        """By relay, in versions. They end at the final version: no relay starts work in the drain."""
        inclusions = (entry[:2] for entry in self.iterate_inclusions(self.final_version))
        return compute_inclusion_waits(inclusions, self.node_table.relay_count, self.final_version)

    @cached_property
    def starved_relay_count(self) -> int:
        return int((self.count_inclusions(self.final_version) == 0).sum())

    @cached_property
    def usual_trainings_us(self) -> list[int]:
        """By relay, the planned training with the median sensor, or its longest real one if shorter.

        A relay draws its sensors, so rule 2 does not expect it to fit a pass with only the fastest.
        """
        longest_us = self.work.trainings.longest_durations_us
        planned_us = to_microseconds(self.facts.training_duration_s)
        relays = range(self.node_table.relay_count)
        return [min(planned_us, longest_us.get(relay, planned_us)) for relay in relays]
