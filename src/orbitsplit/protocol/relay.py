"""A relay as the satellites' client: download a version, have it trained, submit, repeat.

It has one contribution outstanding, keeps it on disk, and asks for its outcome through any
gateway until it has it. After a restart it cannot tell whether its disk is old, so it first
sends a nonce and learns the latest version from a write that began afterwards.

After a round without a completed step, it trains again on the version that it holds, unless it
learns of a later one first. Without a usable sensor, it only subscribes to the next version until one
wakes, arrives or associates again. A relay that is busy when a later version is due asks to prefetch it.
A nonce also carries its request for a reservation (`access/turns.py`).

After a refusal for a defect, no other relay may be able to cause a later version. So it trains on the
same one again after a backoff, from the relay state of its last acknowledged contribution.

If a commit may be overdue, there is no time to find a gateway slow or lost. On uncontended links, the
other gateways then get a copy of the upload, and a later one gets its last bytes during the query.
"""

from msgspec.structs import replace

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.contribution import (
    Contribution,
    create_contribution,
    delete_contribution,
    has_relay_state,
    load_relay_state,
    promote_relay_state,
    read_contribution,
    store_contribution,
)
from orbitsplit.protocol.access.download import Download
from orbitsplit.protocol.access.gateway_selection import PROMPT_RELAY_COUNT, GatewaySelector
from orbitsplit.protocol.access.turns import Turns
from orbitsplit.protocol.access.upload import Upload
from orbitsplit.protocol.aggregation.ledger import STALE, SUPERSEDED
from orbitsplit.protocol.aggregation.long_rounds import PENDING
from orbitsplit.protocol.context import AdoptedVersion, NodeContext
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.observations import LocalStateObserved, PayloadCreated, RelayObserved
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.protocol.training.trainer import TrainingResult
from orbitsplit.protocol.training.wakes import find_next_attempt_us
from orbitsplit.records import events
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

MAX_BACKOFF_TICK_COUNT = (
    4  # at most W/3, because a commit can be due 3W after a defect's cause ends
)


class Relay:
    # With a 30th attribute, every access is slower unless they are `__slots__` (journal/node-cost.md).
    def __init__(self, context: NodeContext, is_provisioned: bool) -> None:
        """`is_provisioned` is true only at the start of a new job, when no version was committed."""
        self._context = context
        self._plan = context.environment.plan
        self._relay = context.environment.node_table.get_relay_index(context.node)
        self.is_stopped = False  # the observer has ended training
        self._nonce_us = None if is_provisioned else context.now_us  # while it is unanswered
        # The last answered nonce: no version above `_adoptable_version` existed before this time.
        self._confirmed_us = context.now_us if is_provisioned else None
        self._minimum_version = 0  # to request
        self._adoptable_version = 0  # the lowest, which a running download may still deliver
        # Under the commit rule `all`, the version that holds its last contribution. It fetches an
        # earlier one, as P4's rule 4 requires, but has nothing to add to that one's round.
        self._first_trainable_version = 0
        self._reservation: m.ReservationRequest | None = None  # for the attempt in progress
        self._gateways: list[int] = []  # they hold this relay's request
        self._selector = GatewaySelector(context, self._relay)
        self._download = Download()
        self._prefetch_contacts: list[Contact] = []  # they hold this relay's prefetch request
        self._next_version_us = 0  # no version after the adopted one is scheduled before it
        self._training_base: AdoptedVersion | None = None
        self._training_started_us = 0
        self._training_us = 0  # of its last one with a result; if that was abandoned, a lower bound
        self._is_training_abandoned = False
        self.abandon_us = NEVER_US  # from then on, it ends a training that has gone stale
        self._has_failed = False  # Its last attempt completed no step.
        self.shortfall_nj = 0.0  # `BatteryReports.shortfall_nj` at the end of the last training
        self._lacks_sensors = False  # That attempt has left no usable one.
        self._held: AdoptedVersion | None = None  # it has no contribution yet
        # The base of the last refusal for a defect, the next attempt's number, and its backoff's end.
        self._next_attempt = (-1, 0, 0)
        self._result_us = 0  # of its last training
        contribution, payload = read_contribution(context.read)
        self.upload = Upload(context, contribution, payload) if contribution else None
        self._turns = Turns(context, is_provisioned, has_contribution=self.upload is not None)
        self._has_relay_state = has_relay_state(context.environment)
        if self._has_relay_state:
            self._report_local_state(None, load_relay_state(context))
        self._report_payload()  # the observer may have died before it saved the first report
        self._report_activity()
        context.set_timer(self._send_request, context.now_us)

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        context, upload = self._context, self.upload
        self._selector.backoff.record_reply(sender)
        # Before the first request, a reply is a late copy for an earlier, identical payload.
        upload = upload if upload and upload.is_announced else None
        match message:
            case m.VersionPart() if message.version >= self._adoptable_version:
                self._record_download(message.version)
                self._download.add_part(message)
                self._adopt_version()
            case m.UploadGrant() if upload and upload.header.has_prefix(message.digest_prefix):
                contact = self._selector.get_uplink(sender)
                if contact and upload.has_unsent_bytes() and not self._selector.is_avoided(sender):
                    self._upload_part(upload, contact, message)
            case m.OutcomeReply() if upload:
                self._receive_outcome(upload, message)
            case m.SlowGateway():
                self._selector.slow_until_us[sender] = message.until_us
                if self._gateways == [sender]:
                    context.count_branch("slow_gateway_reported")
                    context.set_timer(self._send_request, context.now_us)
            case m.MissingBytes() if upload and upload.header.has_prefix(message.digest_prefix):
                is_expected = sender in self._gateways and not upload.is_stale
                if is_expected and upload.add_missing_bytes(sender, message.start, message.end):
                    context.count_branch("missing_bytes_sent_again")
                    self._schedule_request(0)
            case m.OutcomeReply() if message.outcome.version is not None and context.incarnation:
                context.count_branch("late_acknowledgement_after_restart")
            case m.BootReply() if message.nonce == self._nonce_us:
                self._nonce_us, self._confirmed_us = None, message.nonce
                if (held := self._held) and held.info.number >= message.latest_version:
                    self._held = replace(held, confirmed_us=max(held.confirmed_us, message.nonce))
                self._turns.confirm_disk(message.closed_base_version)
                self._minimum_version = max(message.latest_version, message.closed_base_version + 1)
                self._adoptable_version = max(self._adoptable_version, self._minimum_version)
                self._adopt_version()
                if not self._training_base:
                    self._continue_work(0)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if isinstance(message, m.CancelRequest):
            return
        context = self._context
        if self._plan.get_contact(context.node, destination, context.now_us):
            self._selector.backoff.record_timeout(destination)
        if isinstance(message, m.DownloadRequest) and message.is_prefetch:
            others = [item for item in self._prefetch_contacts if item.destination != destination]
            self._schedule_prefetch()
            self._prefetch_contacts = others
        elif isinstance(message, m.UploadPart):
            if self.upload and message.header == self.upload.header:
                self.upload.handle_undelivered(destination, message)
                self._schedule_request(0)
        elif destination in self._gateways:
            self._schedule_request(0)

    def handle_association(self, restarted_sensors: list[int]) -> None:
        """Train again at once if the last attempt failed, and other sensors may answer now."""
        held = self._held
        is_waiting = self._nonce_us is not None or self._lacks_sensors
        if not is_waiting or self._is_busy() or held is None or self._is_backing_off():
            return
        mobility, now_us = self._context.environment.mobility, self._context.now_us
        moved = [mobility.has_moved(item, held.confirmed_us, now_us) for item in restarted_sensors]
        if any(moved) and (all(moved) or not self._is_round_overdue(held.info.closed_us)):
            self._nonce_us = now_us
            self._schedule_request(0)
        else:
            self._start_training(held)

    def finish_slot(self) -> None:
        self._context.run_timers()

    def finish_training(self, result: TrainingResult | None, lacks_sensors: bool = False) -> None:
        """Take the trainer's result, which is None if no step was completed.

        If the relay then `lacks_sensors`, another attempt would fail too.
        """
        context, base = self._context, self._training_base
        if base is None:
            return
        self._training_base, self.abandon_us = None, NEVER_US
        duration_us = context.now_us - self._training_started_us
        if self._is_training_abandoned:
            self._training_us = max(self._training_us, duration_us)
        elif result:
            self._training_us = duration_us
        self._has_failed = result is None
        if result is None:
            self._turns.finish_attempt(is_stale=self._is_training_abandoned)
            had_reservation = self._reservation is not None
            self._request_reservation()
            self._lacks_sensors = lacks_sensors and not (had_reservation or self._reservation)
            # Sensors that moved and restarted accept only a version that was confirmed since.
            self._nonce_us = None if self._lacks_sensors else context.now_us
            self._held = self._held or base
            # An attempt that found no sensor took almost no time, so the next one waits for a poll.
            is_empty = duration_us <= context.timing.link_timeout_us
            self._schedule_request(self._training_started_us + is_empty * context.timing.poll_us)
            self._schedule_wake_attempt()
        else:
            check_invariant(self.upload is None, "a relay has two outstanding contributions")
            contribution = create_contribution(self._relay, context.incarnation, base, result)
            if not result.is_stored:
                store_contribution(context, contribution, result.update.payload)
            self.upload = Upload(context, contribution, result.update.payload)
            self.upload.add_unsent_bytes(0, contribution.header.byte_count)
            self._result_us = context.now_us
            if result.update.defect:
                self._held = self._held or base
            self._report_payload()
            self._detect_staleness()
            self._schedule_request(0)
        self._report_activity()

    def _schedule_wake_attempt(self) -> None:
        """Train again when a sensor arrives or may become usable after the start of the failed attempt."""
        context, started_us = self._context, self._training_started_us
        environment, horizon_us = context.environment, context.now_us + context.timing.round_us
        wake_us = min(
            environment.mobility.find_next_arrival_us(self._relay, started_us, horizon_us),
            find_next_attempt_us(
                environment, self._relay, started_us, context.now_us, self.shortfall_nj
            ),
        )
        context.set_timer(self._handle_wake, wake_us)

    def _handle_wake(self) -> None:
        if not self._reservation:  # It holds only for the version in its reply.
            self.handle_association([])

    def _record_download(self, version: int) -> None:
        """A download that later versions keep replacing is an attempt that has gone stale."""
        is_stale = not self._is_busy() and self._turns.record_download(version)
        if is_stale and self._nonce_us is None:
            self._turns.finish_attempt(is_stale=True)
            self._request_reservation()
            if self._reservation:
                self._schedule_request(0)

    def _request_reservation(self) -> None:
        """Put a request into the next nonce, if the next attempt needs a reservation."""
        context = self._context
        timing = context.environment.get_phase(self._adoptable_version).timing
        training_us = self._training_us or timing.training_us
        self._reservation = self._turns.create_reservation_request(
            training_us, is_lower_bound=self._is_training_abandoned
        )
        if self._reservation:
            context.count_branch("reservation_requested")
            self._nonce_us = context.now_us

    def _report_payload(self) -> None:
        context, upload = self._context, self.upload
        if upload and self._has_relay_state:
            key = upload.header.base_version, upload.header.payload_digest
            self._report_local_state(key, upload.contribution.relay_state)
        if upload and context.environment.scenario.record.payloads:
            base_version = upload.header.base_version
            context.emit_observation(
                PayloadCreated(context.now_us, self._relay, base_version, upload.payload[:])
            )

    def _report_local_state(self, key: tuple[int, bytes] | None, relay_state: bytes) -> None:
        context = self._context
        if relay_state and (byte_count := context.environment.learner.local_byte_count):
            state = relay_state[-byte_count:]
            context.emit_observation(LocalStateObserved(context.now_us, self._relay, key, state))

    def _report_activity(self, refused: Contribution | None = None) -> None:
        activity = "training" if self._training_base else "submitting" if self.upload else "idle"
        observation = RelayObserved(self._context.now_us, self._relay, activity)
        if refused:
            base_version = refused.header.base_version
            observation.refused_result = base_version, refused.incarnation, refused.attempt
        if (upload := self.upload) and (loss := upload.contribution.loss) is not None:
            header = upload.header
            observation.contribution_loss = header.base_version, header.payload_digest, loss
        self._context.emit_observation(observation)

    def _schedule_request(self, time_us: int) -> None:
        """Send the next request at `time_us`. The last one has been answered, or was lost."""
        self._gateways = []
        self._context.set_timer(self._send_request, max(time_us, self._context.now_us))

    def _send_request(self) -> None:
        context = self._context
        request = self._create_request()
        if request is None:
            self._schedule_prefetch()
            return
        upload = self.upload
        needs_copies = upload is not None and self._needs_copies(upload)
        contacts, is_uncontended, retry_us = self._selector.choose_gateways(
            isinstance(request, m.DownloadRequest), is_urgent=needs_copies
        )
        held = self._held
        is_subscriber = isinstance(request, m.VersionSubscription)
        if is_subscriber and held and self._is_round_overdue(held.info.closed_us):
            # The relays of an idle fleet share their slots.
            retry_us = round_up(retry_us, context.timing.tick_us)
        if not contacts:
            is_waiting = self._lacks_sensors and self._nonce_us is None
            held = None if self._is_busy() or is_waiting or self._is_backing_off() else self._held
            if held and retry_us > context.now_us + context.timing.training_us:
                self._start_training(held)
            else:
                self._schedule_request(retry_us)
            return
        previous, self._gateways = self._gateways, [contact.destination for contact in contacts]
        for satellite in previous:
            if satellite not in self._gateways and self._plan.get_contact(
                context.node, satellite, context.now_us
            ):
                context.send(satellite, m.CancelRequest())
        kind: m.TrafficKind = "control"
        if self._nonce_us is None and upload:
            reporter = upload.reporting_gateway
            best = contacts[self._gateways.index(reporter) if reporter in self._gateways else 0]
            upload.announce_contribution(best.destination)
            if isinstance(request, m.Submission):
                # Behind the parts, so that the reply does not list those that are still crossing.
                kind = "control" if upload.is_stale or not upload.start else "upload"
            elif is_uncontended and self._selector.backoff.count_timeouts(best.destination) < 2:
                context.count_branch("upload_without_grant")
                start = upload.start
                self._upload_part(upload, best, None)
                if needs_copies:
                    self._send_copies(upload, contacts, start, NEVER_US)
                return
        for satellite in self._gateways:
            context.send(satellite, request, kind)
            if self._confirmed_us is None:  # The fetch overlaps the query.
                context.send(satellite, self._create_download_request())
        context.set_timer(self._send_request, retry_us)
        if upload and needs_copies and is_uncontended and not isinstance(request, m.UploadRequest):
            upload.announce_contribution(contacts[0].destination)
            reply_us = context.now_us + 2 * context.timing.link_timeout_us
            self._send_copies(upload, contacts, 0, reply_us)

    def _send_copies(
        self, upload: Upload, contacts: list[Contact], start: int, until_us: int
    ) -> None:
        context = self._context
        for contact in contacts:
            if not self._selector.backoff.count_timeouts(contact.destination):
                upload.send_copy(contact, start, until_us)
        # A gateway that rises during the upload is asked for the missing bytes at once.
        context.advance_timer(
            self._send_request, self._plan.find_next_rise_us(self._relay, context.now_us)
        )

    def _is_urgent(self, upload: Upload) -> bool:
        """Return whether an overdue round may be waiting for `upload`."""
        header = upload.header
        return (
            not (upload.is_stale or upload.is_pending or header.defect or self.is_stopped)
            and max(self._download.version, self._adoptable_version - 1) <= header.base_version
            and self._is_round_overdue(upload.contribution.base_closed_us)
        )

    def _needs_copies(self, upload: Upload) -> bool:
        """Return whether `upload` is urgent, and a crosslink has room for each relay's copy."""
        timing = self._context.timing
        byte_count = self._context.environment.relays.count * upload.header.byte_count
        return (
            self._is_urgent(upload)
            and compute_transmission_us(byte_count, timing.crosslink_kbit_s) <= timing.tick_us // 2
        )

    def _create_request(self) -> m.RelayMessage | None:
        if self._training_base:
            return None
        upload = self.upload
        if self.is_stopped and self._reservation and upload is None:  # No round should wait.
            self._reservation, self._nonce_us = None, self._context.now_us
        if self._nonce_us is not None:
            return m.BootQuery(self._relay, self._nonce_us, self._reservation)
        if upload is None:
            return None if self.is_stopped else self._create_download_request()
        if not upload.has_unsent_bytes():
            return m.Submission(upload.header, None)
        fresh_until_us = upload.contribution.base_closed_us
        if self._context.environment.is_close_scheduled(upload.header.base_version):
            fresh_until_us = self._estimate_stale_us(upload)
        return m.UploadRequest(
            self._turns.last_served_us, upload.header, upload.start, fresh_until_us
        )

    def _detect_staleness(self) -> None:
        """End the training or the upload if a version that the relay has seen makes it stale."""
        context, base, upload = self._context, self._training_base, self.upload
        known_version = max(self._download.version, self._held.info.number if self._held else -1)
        oldest_base = known_version - context.environment.scenario.round.get_max_staleness()
        if base and base.info.number < oldest_base and context.now_us >= self.abandon_us:
            context.count_branch("stale_training_abandoned")
            context.effects.ends_training = self._is_training_abandoned = True
        if upload and upload.header.base_version < oldest_base and not upload.is_stale:
            upload.is_stale = True
            self._schedule_request(0)

    def _estimate_stale_us(self, upload: Upload) -> int:
        """Return when `upload` becomes stale if every round has its full duration."""
        environment, closed_us = self._context.environment, upload.contribution.base_closed_us
        round_count = environment.scenario.round.get_max_staleness() + 1
        return closed_us + round_count * environment.timing.round_us

    def _is_round_overdue(self, closed_us: int) -> bool:
        """Return whether the round after a version that closed at `closed_us` would be overdue."""
        context = self._context
        return context.now_us > RoundDeadline(closed_us, context.timing.pass_window_us).overdue_us

    def _is_busy(self) -> bool:
        return bool(self._training_base or self.upload or self.is_stopped)

    def _get_attempt(self, version: int) -> int:
        refused_version, attempt, _ = self._next_attempt
        return attempt if version == refused_version else 0

    def _is_backing_off(self) -> bool:
        held, (refused_version, _, end_us) = self._held, self._next_attempt
        return bool(self._context.now_us < end_us and held and held.info.number == refused_version)

    def _schedule_next_attempt(self, upload: Upload) -> None:
        """Train on the base of `upload` again, unless a later version arrives during the backoff."""
        context, base, attempt = (
            self._context,
            upload.header.base_version,
            upload.contribution.attempt,
        )
        context.count_branch("attempt_scheduled")
        end_us = self._result_us + min(2**attempt, MAX_BACKOFF_TICK_COUNT) * context.timing.tick_us
        self._next_attempt, self._minimum_version = (base, attempt + 1, end_us), base
        if context.now_us < end_us:
            context.set_timer(self._end_backoff, end_us)

    def _end_backoff(self) -> None:
        if self._held and not self._is_busy():
            self._continue_work(0)

    def _create_download_request(self) -> m.DownloadRequest:
        download, is_subscriber = self._download, self._lacks_sensors and not self._is_busy()
        return (m.VersionSubscription if is_subscriber else m.DownloadRequest)(
            self._turns.last_served_us,
            max(self._minimum_version, self._adoptable_version, download.version),
            download.version,
            download.get_offset(),
            is_prefetch=self._is_busy(),
        )

    def _schedule_prefetch(self, earliest_us: int = 0) -> None:
        """A few relays prefetch when a version is due. The others wait for W/2, by when most are idle."""
        context, self._prefetch_contacts = self._context, []
        stride = -(-context.environment.relays.count // PROMPT_RELAY_COUNT)
        delay_us = context.timing.pass_window_us // 2 if self._relay % stride else 0
        context.set_timer(
            self._send_prefetch, max(self._next_version_us + delay_us, context.now_us, earliest_us)
        )

    def _send_prefetch(self) -> None:
        context = self._context
        if not self._is_busy() or self._confirmed_us is None:
            return
        contacts, is_uncontended, retry_us = self._selector.choose_gateways(is_download=True)
        start_us = (
            0 if is_uncontended or not contacts else self._find_prefetch_start_us(contacts[0])
        )
        if context.now_us < start_us:
            context.set_timer(self._send_prefetch, start_us)
            return
        request, upload, base = self._create_download_request(), self.upload, self._training_base
        request_us = 0
        if is_uncontended and contacts:
            request_us = compute_transmission_us(m.measure_message(request), contacts[0].kbit_s)
        # A request would preempt the upload, whose last bytes could then be late or miss the pass.
        finish_us = upload.get_finish_us() if upload else 0
        is_uploading, window_us = context.now_us < finish_us, context.timing.pass_window_us
        can_wait = all(finish_us + window_us // 2 < contact.end_us for contact in contacts)
        # An upload without a grant has saved a round trip, which a short request may take.
        # So may any request if the upload is probably stale, because the reply then ends it.
        if upload and is_uploading and request_us:
            can_wait &= request_us > context.timing.link_timeout_us
            can_wait &= context.now_us < self._estimate_stale_us(upload)
        if is_uploading and can_wait and finish_us < context.now_us + window_us // 8:
            context.set_timer(self._send_prefetch, finish_us)
            return
        # On a slowed link the upload takes longer, so no request is repeated before its outcome.
        is_sent = upload and not (upload.has_unsent_bytes() or upload.is_pending)
        # Nor is one repeated that could still be crossing when an urgent upload begins.
        is_long = request_us > context.timing.slot_us
        is_urgent = base and is_long and self._is_round_overdue(base.info.closed_us)
        requested_keys = [contact.get_pass_key() for contact in self._prefetch_contacts]
        for contact in contacts:
            is_repeat = contact.get_pass_key() in requested_keys
            if not (is_repeat and (is_uploading or is_sent or is_urgent)):
                context.send(contact.destination, request)
        self._prefetch_contacts = contacts
        if retry_us != NEVER_US:  # one slot later, so that an upload's request goes first
            context.set_timer(self._send_prefetch, retry_us + context.timing.slot_us)

    def _find_prefetch_start_us(self, uplink: Contact) -> int:
        """Return the earliest time of a prefetch request on the contended `uplink`, or 0.

        Each relay's request would preempt the pass's first upload, whose commit may be overdue.
        It waits for W/8 unless the upload is probably stale, or the version might miss the pass.
        """
        context, upload, window_us = self._context, self.upload, self._plan.pass_window_us
        downlink = self._selector.get_downlink(uplink.destination)
        if not (downlink and upload and upload.has_unsent_bytes()):
            return 0
        environment, start_us = context.environment, uplink.start_us + window_us // 8
        kbit_s = min(downlink.kbit_s, environment.scenario.links.satellite_downlink_kbit_s)
        fetch_us = compute_transmission_us(environment.learner.version_byte_count, kbit_s)
        can_wait = (
            self._is_round_overdue(upload.contribution.base_closed_us)
            and context.now_us < self._estimate_stale_us(upload)
            and start_us + fetch_us + window_us // 2 < downlink.end_us
        )
        return start_us if can_wait else 0

    def _adopt_version(self) -> None:
        """A restarted relay keeps a complete download until it knows the latest version."""
        context = self._context
        if self._confirmed_us is None:
            return
        if self._download.version >= self._adoptable_version and (
            version := self._download.take_version()
        ):
            info, file, self._next_version_us = version
            context.append_history(
                events.RelayAdopted(context.now_us, self._relay, info.number, info.digest)
            )
            self._held = AdoptedVersion(info, file, max(self._confirmed_us, info.closed_us))
            self._adoptable_version = info.number + 1
            if self._is_busy():
                self._schedule_prefetch()
            else:
                self._continue_work(0)
            if self.upload and self.upload.is_pending:  # This version may hold the contribution.
                self._schedule_request(0)
        self._detect_staleness()

    def _continue_work(self, request_us: int) -> None:
        """Train on the held version if it is recent enough. Otherwise send the next request."""
        held = self._held
        if held and held.info.number < max(self._minimum_version, self._first_trainable_version):
            held = self._held = None
        # A reservation holds only for the version in its reply, and for later ones.
        is_awaiting_reply = self._reservation and self._nonce_us is not None
        if held and not (self._is_busy() or is_awaiting_reply or self._is_backing_off()):
            self._start_training(held)
            return
        self._schedule_request(request_us)
        if self._is_busy():
            self._schedule_prefetch()
        else:
            self._context.cancel_timers(self._send_prefetch)

    def _start_training(self, base: AdoptedVersion) -> None:
        """Train, even without the reply to a nonce, which only restarted sensors need."""
        check_invariant(
            self._training_base is None and self.upload is None,
            "a relay starts a round before its previous work has an outcome",
        )
        base = replace(base, attempt=self._get_attempt(base.info.number))
        self._minimum_version = base.info.number + 1
        self._gateways, self._held, self._nonce_us = [], None, None
        self._context.cancel_timers(self._send_request)
        self._training_base, self._training_started_us = base, self._context.now_us
        self._is_training_abandoned = False
        environment = self._context.environment
        fresh_us = environment.scenario.round.get_max_staleness() * environment.timing.round_us
        self.abandon_us = max(base.info.closed_us + fresh_us, self._next_version_us)
        self._report_activity()
        # By this time, an attempt that finds no sensor has ended.
        joined_us = self._context.now_us + self._context.timing.link_timeout_us
        self._schedule_prefetch(joined_us if self._has_failed else 0)
        self._lacks_sensors = False
        if self._has_relay_state:
            base = replace(base, relay_state=load_relay_state(self._context))
        self._context.effects.training_base = base

    def _upload_part(self, upload: Upload, contact: Contact, grant: m.UploadGrant | None) -> None:
        """Send a part, and then the next one or a query for the outcome."""
        is_whole, contact = upload.start == 0, self._selector.limit_uplink(contact)
        finish_us = upload.send_part(contact, grant, self._is_urgent(upload))
        if is_whole and not upload.has_unsent_bytes():  # Only a fault can delay the outcome.
            retry_us = self._selector.choose_gateways(is_download=False).retry_us
            timeout_us = min(retry_us - self._context.now_us, contact.end_us - finish_us)
            finish_us += max(timeout_us, 0)
        self._schedule_request(finish_us)

    def _receive_outcome(self, upload: Upload, reply: m.OutcomeReply) -> None:
        context, header, outcome = self._context, upload.header, reply.outcome
        key = upload.get_row_key()
        if outcome.get_key() != header.get_key():
            return
        if outcome.reason == PENDING:
            is_scheduled = context.environment.is_close_scheduled(reply.minimum_version)
            retry_us = context.now_us + context.timing.tick_us
            upload.mark_pending()
            self._schedule_request(max(retry_us, reply.next_version_us if is_scheduled else 0))
            return
        next_request_us = 0
        if outcome.version is not None:
            context.append_history(events.ContributionAcknowledged(*key, outcome.version))
            promote_relay_state(context, upload.contribution)
            if context.environment.scenario.round.commit_rule == "all":
                self._first_trainable_version = outcome.version
            is_scheduled = context.environment.is_close_scheduled(header.base_version)
            if is_scheduled and self._confirmed_us is not None:
                next_request_us = reply.next_version_us
        elif outcome.reason == SUPERSEDED:
            context.count_branch("contribution_superseded")
            context.append_history(events.ContributionSuperseded(*key, SUPERSEDED))
        else:
            context.count_branch(f"refused_{outcome.reason}")
            context.append_history(events.ContributionRefused(*key, str(outcome.reason)))
        self.upload = None
        delete_contribution(context)
        self._turns.record_outcome(header.base_version, is_stale=outcome.reason == STALE)
        self._request_reservation()
        self._minimum_version = max(
            self._minimum_version, header.base_version + 1, reply.minimum_version
        )
        has_defect = outcome.reason in events.DEFECTS
        known_version = max(
            reply.minimum_version, self._adoptable_version - 1, self._download.version
        )
        if has_defect and known_version <= header.base_version:
            self._schedule_next_attempt(upload)
        self._report_activity(upload.contribution if has_defect else None)
        self._continue_work(next_request_us)
