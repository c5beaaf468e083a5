"""A relay as the satellites' client: download a version, have it trained, submit, repeat.

It has one contribution outstanding, keeps it on disk, and asks for its outcome through any
gateway until it has it. After a restart it cannot tell whether its disk is old, so it first
sends a nonce and learns the latest version from a write that began afterwards.

After a round without a completed step, it trains again on the version that it holds, unless it
learns of a later one first. A relay that is busy when a later version is due asks to prefetch it.
"""

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.contribution import (
    create_contribution,
    delete_contribution,
    load_contribution,
    store_contribution,
)
from orbitsplit.protocol.access.direct_upload import DirectUpload
from orbitsplit.protocol.access.download import Download
from orbitsplit.protocol.access.gateway_selection import GatewaySelector
from orbitsplit.protocol.aggregation.ledger import SUPERSEDED, UNKNOWN
from orbitsplit.protocol.aggregation.long_rounds import PENDING
from orbitsplit.protocol.context import NodeContext, TrainingJob
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.observations import PayloadCreated, RelayObserved
from orbitsplit.protocol.training.trainer import TrainingResult
from orbitsplit.records import events
from orbitsplit.units import NEVER_US, SECOND_US, compute_transmission_us

# This many relays, spread over the fleet, prefetch as soon as a version is due. The others wait
# for half a pass window, by when most have finished their work.
PROMPT_RELAY_COUNT = 16
PREFETCH_PERIOD_FACTOR = 200  # times a request's airtime, so that repeats barely slow an upload


class Relay:
    def __init__(self, context: NodeContext, is_provisioned: bool) -> None:
        """`is_provisioned` is true only at the start of a new job, when no version was committed."""
        self._context = context
        self._plan = context.environment.plan
        self._relay = context.node - self._plan.satellite_count
        self.is_stopped = False  # the observer has ended training
        self._is_confirmed = is_provisioned
        # The nonce. Once it is answered, no version above the minimum existed before this time.
        self._confirmed_us = context.now_us
        self._minimum_version = 0
        # Under the commit rule `all`, the version that holds its last contribution. It fetches an
        # earlier one, as P4's rule 4 requires, but has nothing to add to that one's round.
        self._first_trainable_version = 0
        self._last_served_us = -SECOND_US
        self._gateway: int | None = None  # holds this relay's request
        self._selector = GatewaySelector(context, self._relay)
        self._download = Download()
        self._direct_upload = DirectUpload(context)
        self._next_version_us = 0  # no version after the adopted one is scheduled before it
        self._job: TrainingJob | None = None
        self._job_started_us = 0
        self._held: TrainingJob | None = None  # an adopted version without a contribution
        self.contribution, self._payload = load_contribution(context)
        self._is_sent_recorded = False
        self._assembler: int | None = None
        self._upload_expiry_us = 0  # until then, the payload may be on its way to the aggregator
        # After a restart the upload may have been complete, so ask before sending it again.
        self._offset = len(self._payload)
        self._report_payload()  # the observer may have died before it saved the first report
        self._report_activity()
        context.set_timer(self._send_request, context.now_us)

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        self._selector.record_reply(sender)
        match message:
            case m.VersionPart():
                self._receive_version(message)
            case m.VersionTail() if part := self._download.convert_tail(message):
                self._receive_version(part)
            case m.UploadGrant():
                self._upload_part(sender, message)
            case m.OutcomeReply():
                self._receive_outcome(sender, message)
            case m.BootReply() if not self._is_confirmed and message.nonce == self._confirmed_us:
                self._is_confirmed = True
                self._minimum_version = max(
                    message.latest_version, message.recorded_base_version + 1
                )
                self._continue_work(0)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if isinstance(message, m.CancelRequest | m.CancelUpload):
            return
        self._selector.record_undelivered(destination)
        if isinstance(message, m.DownloadRequest) and message.is_prefetch:
            self._schedule_prefetch()
        elif isinstance(message, m.UploadPart):
            self._direct_upload.cancel_part(destination)
            if self.contribution is None or message.header != self.contribution.header:
                return
            # An assembler that took under half of its bytes may be slow, so the next replaces it.
            is_slow = destination == self._assembler and message.offset < len(message.data)
            self._offset = 0 if is_slow else min(self._offset, message.offset)
            self._schedule_request(0)
        elif destination == self._gateway:
            self._schedule_request(0)

    def finish_slot(self) -> None:
        self._context.run_timers()

    def finish_training(self, result: TrainingResult | None) -> None:
        """Take the trainer's result, which is None if no step was completed."""
        context, job = self._context, self._job
        if job is None:
            return
        self._job = None
        if result is None:
            # Sensors that restarted accept only a version that was confirmed since.
            self._is_confirmed, self._confirmed_us = False, context.now_us
            self._held = self._held or job
            # An attempt that found no sensor took no time, so the next one waits for a poll.
            is_empty = context.now_us - self._job_started_us <= context.timing.slot_us
            self._schedule_request(self._job_started_us + is_empty * context.timing.poll_us)
        else:
            check_invariant(self.contribution is None, "a relay has two outstanding contributions")
            self._payload = result.update.payload
            self.contribution = create_contribution(self._relay, job, result)
            store_contribution(context, self.contribution, self._payload)
            self._report_payload()
            self._is_sent_recorded, self._assembler, self._offset = False, None, 0
            self._schedule_request(0)
        self._report_activity()

    def _report_payload(self) -> None:
        context = self._context
        if self.contribution and context.environment.scenario.record.payloads:
            base_version = self.contribution.header.base_version
            context.emit_observation(
                PayloadCreated(context.now_us, self._relay, base_version, self._payload)
            )

    def _report_activity(self) -> None:
        activity = "training" if self._job else "submitting" if self.contribution else "idle"
        self._context.emit_observation(RelayObserved(self._context.now_us, self._relay, activity))

    def _schedule_request(self, time_us: int) -> None:
        """Send the next request at `time_us`. The last one has been answered, or was lost."""
        self._gateway = None
        self._context.set_timer(self._send_request, max(time_us, self._context.now_us))

    def _send_request(self) -> None:
        context = self._context
        request = self._create_request()
        if request is None:
            self._schedule_prefetch()
            return
        contact, retry_us = self._selector.choose_gateway()
        if contact is None:
            held = None if self._is_busy() else self._held
            if (
                held
                and self._is_trainable(held)
                and retry_us > context.now_us + context.timing.training_us
            ):
                self._is_confirmed, self._confirmed_us = True, held.confirmed_us
                self._start_job(held)
            else:
                self._schedule_request(retry_us)
            return
        satellite = contact.destination
        previous, self._gateway = self._gateway, satellite
        if (
            previous is not None
            and previous != satellite
            and self._plan.get_contact(context.node, previous, context.now_us)
        ):
            context.send(previous, m.CancelRequest())
        if self._is_confirmed and self.contribution and not self._is_sent_recorded:
            self._is_sent_recorded = True
            header = self.contribution.header
            context.append_history(
                events.ContributionSent(
                    context.now_us,
                    self._relay,
                    header.base_version,
                    header.payload_digest,
                    header.clip_count,
                    satellite,
                    self.contribution.checksums,
                )
            )
        if isinstance(request, m.UploadRequest) and (grant := self._grant_upload(contact, request)):
            context.count_branch("upload_without_grant")
            self._upload_part(satellite, grant)
            return
        context.send(satellite, request)
        context.set_timer(
            self._send_request,
            min(contact.end_us, context.now_us + context.timing.request_timeout_us),
        )

    def _grant_upload(self, contact: Contact, request: m.UploadRequest) -> m.UploadGrant | None:
        """Return a grant of the relay's own, if the upload needs none from the gateway."""
        context = self._context
        max_staleness = context.environment.scenario.round.max_staleness_versions
        # The base was the latest version when the job started.
        fresh_until_us = max(
            request.fresh_until_us, self._job_started_us + max_staleness * context.timing.round_us
        )
        if not self._direct_upload.is_allowed(contact, request, fresh_until_us):
            return None
        known_version = max(self._download.version, self._held.info.number if self._held else -1)
        if known_version - request.header.base_version > max_staleness:
            return None
        prefetch_byte_count = m.measure_message(self._create_download_request())
        is_version_due = self._next_version_us < contact.end_us
        return self._direct_upload.create_grant(
            contact, request, prefetch_byte_count * is_version_due
        )

    def _create_request(self) -> m.RelayMessage | None:
        if self._job:
            return None
        if not self._is_confirmed:
            return m.BootQuery(self._relay, self._confirmed_us)
        if self.contribution is None:
            return None if self.is_stopped else self._create_download_request()
        header = self.contribution.header
        if header.defect or self._offset >= header.byte_count:
            return m.Submission(header, None)
        max_staleness = self._context.environment.scenario.round.max_staleness_versions
        fresh_until_us = self._estimate_close_us(
            header.base_version, self.contribution.base_closed_us, max_staleness + 1
        )
        return m.UploadRequest(self._last_served_us, header, self._offset, fresh_until_us)

    def _estimate_close_us(self, version: int, closed_us: int, round_count: int) -> int:
        """Return the close of the round that is `round_count` full rounds after `closed_us`."""
        if not self._context.environment.is_close_scheduled(version):
            return closed_us
        return closed_us + round_count * self._context.timing.round_us

    def _is_trainable(self, job: TrainingJob) -> bool:
        return job.info.number >= self._first_trainable_version

    def _is_busy(self) -> bool:
        return bool(self._job or self.contribution or self.is_stopped)

    def _create_download_request(self) -> m.DownloadRequest:
        download, held_version = self._download, self._held.info.number if self._held else -1
        return m.DownloadRequest(
            self._last_served_us,
            max(self._minimum_version, held_version + 1),
            download.version,
            len(download.data),
            is_prefetch=self._is_busy(),
        )

    def _schedule_prefetch(self) -> None:
        context = self._context
        stride = -(-context.environment.relays.count // PROMPT_RELAY_COUNT)
        delay_us = context.timing.pass_window_us // 2 if self._relay % stride else 0
        context.set_timer(
            self._send_prefetch, max(self._next_version_us + delay_us, context.now_us)
        )

    def _send_prefetch(self) -> None:
        context = self._context
        if not (self._is_busy() and self._is_confirmed):
            return
        contact, retry_us = self._selector.choose_gateway()
        if contact:
            request = self._create_download_request()
            byte_count = m.measure_message(request)
            retry_us = self._direct_upload.book_request(byte_count)
            if retry_us == context.now_us:
                context.send(contact.destination, request)
                period_us = max(
                    context.timing.request_timeout_us,
                    compute_transmission_us(byte_count, contact.kbit_s) * PREFETCH_PERIOD_FACTOR,
                )
                retry_us = min(contact.end_us, context.now_us + period_us)
        if retry_us != NEVER_US:  # one slot later, so that an upload's request goes first
            context.set_timer(self._send_prefetch, retry_us + context.timing.slot_us)

    def _receive_version(self, part: m.VersionPart) -> None:
        context, info = self._context, part.info
        if not self._is_confirmed or info.number < self._create_download_request().minimum_version:
            return
        if file := self._download.add_part(part):
            context.append_history(
                events.RelayAdopted(context.now_us, self._relay, info.number, info.digest)
            )
            self._held = TrainingJob(info, file, max(self._confirmed_us, info.closed_us))
            self._next_version_us = part.next_version_us
        if self._is_busy():
            self._schedule_prefetch()
        elif file and self._held and self._is_trainable(self._held):
            self._start_job(self._held)
        else:
            self._schedule_request(0)

    def _continue_work(self, request_us: int) -> None:
        """Train on the held version if it is recent enough. Otherwise send the next request."""
        held = self._held
        if (
            held
            and held.info.number >= self._minimum_version
            and self._is_trainable(held)
            and not self._is_busy()
        ):
            self._start_job(held._replace(confirmed_us=max(held.confirmed_us, self._confirmed_us)))
            return
        if held and held.info.number < self._minimum_version:
            self._held = None
        self._schedule_request(request_us)
        if self._is_busy():
            self._schedule_prefetch()
        else:
            self._context.cancel_timers(self._send_prefetch)

    def _start_job(self, job: TrainingJob) -> None:
        check_invariant(
            self._job is None and self.contribution is None,
            "a relay starts a round before its previous work has an outcome",
        )
        self._minimum_version = job.info.number + 1
        self._gateway = self._held = None
        self._context.cancel_timers(self._send_request)
        self._job, self._job_started_us = job, self._context.now_us
        self._report_activity()
        self._schedule_prefetch()
        self._context.effects.training_job = job

    def _upload_part(self, satellite: int, grant: m.UploadGrant) -> None:
        context, request = self._context, self._create_request()
        # Before the first request, a grant is a late copy for an earlier, identical payload.
        if not isinstance(request, m.UploadRequest) or not self._is_sent_recorded:
            return
        header = request.header
        if grant.offset != self._offset or not header.payload_digest.startswith(
            grant.digest_prefix
        ):
            return
        if self._assembler is None or grant.offset == 0:
            self._assembler = satellite
        # The tail may not fit the pass, so it is a part of its own.
        for byte_count in filter(None, (grant.byte_count, grant.tail_byte_count)):
            data = self._payload[self._offset : self._offset + byte_count]
            self._send_part(satellite, m.UploadPart(header, self._assembler, self._offset, data))
        if self._offset < header.byte_count:
            self._schedule_request(grant.finish_us)
        else:
            self._upload_expiry_us = grant.finish_us + context.timing.outcome_timeout_us
            self._schedule_outcome_query(grant.finish_us)

    def _schedule_outcome_query(self, since_us: int) -> None:
        """On slow crosslinks, the gateway that gets the outcome may set long before the expiry."""
        query_us = since_us + self._context.timing.request_timeout_us
        self._schedule_request(min(query_us, self._upload_expiry_us))

    def _send_part(self, satellite: int, part: m.UploadPart) -> None:
        context, header = self._context, part.header
        self._offset = part.offset + len(part.data)
        context.append_history(
            events.UploadSent(
                context.now_us,
                self._relay,
                header.base_version,
                header.payload_digest,
                satellite,
                part.offset,
                len(part.data),
                self._offset == header.byte_count,
            )
        )
        context.send(satellite, part, "upload")

    def _receive_outcome(self, satellite: int, reply: m.OutcomeReply) -> None:
        context, contribution, outcome = self._context, self.contribution, reply.outcome
        if contribution is None or not self._is_sent_recorded:
            if outcome.version is not None and context.incarnation:
                context.count_branch("late_acknowledgement_after_restart")
            return
        header = contribution.header
        key = (context.now_us, self._relay, header.base_version, header.payload_digest)
        if (outcome.base_version, outcome.payload_digest) != key[2:]:
            return
        if outcome.reason == PENDING:
            is_scheduled = context.environment.is_close_scheduled(reply.minimum_version)
            retry_us = context.now_us + context.timing.tick_us
            self._offset = header.byte_count
            self._schedule_request(max(retry_us, reply.next_version_us if is_scheduled else 0))
            return
        if outcome.reason == UNKNOWN:
            if self._gateway is None or self._offset < header.byte_count:
                return
            if context.now_us < self._upload_expiry_us:
                self._schedule_outcome_query(context.now_us)
            else:
                self._offset = 0
                self._schedule_request(0)
            return
        next_request_us = 0
        if outcome.version is not None:
            context.append_history(events.ContributionAcknowledged(*key, outcome.version))
            self._last_served_us = context.now_us
            if context.environment.scenario.round.commit_rule == "all":
                self._first_trainable_version = outcome.version
            if context.environment.is_close_scheduled(header.base_version):
                next_request_us = reply.next_version_us
        elif outcome.reason == SUPERSEDED:
            context.count_branch("contribution_superseded")
            context.append_history(events.ContributionSuperseded(*key, SUPERSEDED))
        else:
            context.count_branch(f"refused_{outcome.reason}")
            context.append_history(events.ContributionRefused(*key, str(outcome.reason)))
        if self._assembler is not None and outcome.version is None:
            context.send(satellite, m.CancelUpload(header, self._assembler))
        self.contribution, self._payload = None, b""
        delete_contribution(context)
        self._minimum_version = max(
            self._minimum_version, header.base_version + 1, reply.minimum_version
        )
        self._report_activity()
        self._continue_work(next_request_us)
