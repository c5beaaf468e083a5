"""A relay whose gateways are carriers. It trains as any relay does, but reaches the core by delay.

It leaves a query with each carrier that can have news for it: its contribution's outcome, a later
version, or a status from after a given time. That last kind replaces the reply to a nonce, and
shows that an upload was lost. It then downloads from one of the carriers that offered a version.
"""

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.download import Download
from orbitsplit.protocol.access.gateway_selection import PROMPT_RELAY_COUNT, rank_by_hash
from orbitsplit.protocol.access.upload import Upload
from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.context import AdoptedVersion, NodeContext
from orbitsplit.protocol.custody.cycles import estimate_version_period_us
from orbitsplit.protocol.custody.handover import Handover
from orbitsplit.protocol.custody.reservations import count_region_relays
from orbitsplit.protocol.custody.status import derive_refusal
from orbitsplit.protocol.relay import Relay
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.protocol.training.trainer import TrainingResult
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

RETRAINING_TICK_COUNT = 2  # after an attempt without a completed step


class CarriedRelay(Relay):
    def __init__(self, context: NodeContext, is_provisioned: bool) -> None:
        super().__init__(context, is_provisioned)
        self._backoff: Backoff[int] = Backoff(context, context.timing.poll_us)  # of the carriers
        # By carrier, the first loss since its last reply. It is repeated without a backoff.
        self._loss_times_us: dict[int, int] = {}
        self._handover: Handover | None = None
        self._is_work_new = is_provisioned  # An earlier incarnation may have uploaded on its base.
        self._oldest_nonce_us = NEVER_US  # unanswered; later ones need a status no sooner
        self._retraining_us = 0  # when it trains on the version that it holds
        self._offered_version = -1  # with its last outcome
        self._base_end_us = 0  # no version after its last base is scheduled before this time
        self._queries: dict[int, tuple[m.StatusQuery, int]] = {}  # by satellite, with their expiry
        self._offers: dict[int, tuple[int, Contact]] = {}  # by satellite: its version and downlink
        self._source, self._download_timeout_us = -1, 0
        # P4's rule 4 needs relays that fetch each version even while they are busy.
        regions = context.environment.relays.region_index
        stride = -(-len(regions) // PROMPT_RELAY_COUNT)
        self._region_relay_count = count_region_relays(context.environment, context.node)
        self._prefetches = (regions[: self._relay] == regions[self._relay]).sum() % stride == 0

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        self._backoff.record_reply(sender)
        self._loss_times_us.pop(sender, None)
        handover = self._get_handover()
        match message:
            case m.StatusReply():
                self._receive_status(sender, message)
            case m.StatusQuery():  # The carrier has restarted, and has lost every request.
                self._queries.pop(sender, None)
                if sender == self._source:
                    self._download_timeout_us = 0
            case m.VersionPart():
                self._receive_part(sender, message)
            case m.UploadGrant() | m.PendingReceipt() | m.UploadDeferred() if not (
                handover and handover.upload.header.has_prefix(message.digest_prefix)
            ):
                return
            case m.UploadGrant() if handover and handover.upload.is_announced:
                handover.handle_grant(sender, message)
            case m.PendingReceipt() if handover and handover.upload.is_announced:
                handover.handle_receipt(sender, message)
            case m.UploadDeferred() if handover:
                handover.handle_deferral(sender, message)
        self._schedule_request(0)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        context = self._context
        if isinstance(message, m.CancelRequest):
            return
        is_first_loss = (
            self._loss_times_us.setdefault(destination, context.now_us) == context.now_us
        )
        if self._plan.get_contact(context.node, destination, context.now_us) and not is_first_loss:
            self._backoff.record_timeout(destination)
        if isinstance(message, m.StatusQuery):
            self._queries.pop(destination, None)
        elif isinstance(message, m.DownloadRequest):
            self._download_timeout_us = 0
        elif handover := self._get_handover():
            handover.handle_undelivered(destination)
        self._schedule_request(0)

    def finish_training(self, result: TrainingResult | None, lacks_sensors: bool = False) -> None:
        context = self._context
        self._retraining_us = context.now_us + RETRAINING_TICK_COUNT * context.timing.tick_us
        if result:
            # The reply to an earlier attempt's nonce would only discard a prefetched version.
            self._oldest_nonce_us = NEVER_US
        super().finish_training(result, lacks_sensors)

    def _request_reservation(self) -> None:
        """No round waits for a relay, whose request could take hours."""

    def _schedule_request(self, time_us: int) -> None:
        """`_send_request` derives its times from the relay's state."""
        self._context.set_timer(self._send_request, self._context.now_us)

    def _schedule_prefetch(self, earliest_us: int = 0) -> None:
        self._schedule_request(0)

    def _start_training(self, base: AdoptedVersion) -> None:
        if base.info.number < self._offered_version and self._context.now_us < self._retraining_us:
            self._lacks_sensors = False  # `_send_request` tries again at that time.
            self._schedule_request(0)
        else:
            self._offered_version, self._base_end_us = -1, self._next_version_us
            super()._start_training(base)

    def _get_handover(self) -> Handover | None:
        upload: Upload | None = self.upload
        if upload is None:
            self._handover = None
        elif self._handover is None or self._handover.upload is not upload:
            is_first = self._is_work_new and self._context.environment.scenario.round.partial_sums
            self._handover = Handover(self._context, upload, self._backoff, is_first)
        return self._handover

    def _receive_part(self, satellite: int, part: m.VersionPart) -> None:
        """A carrier can send a later version than it has offered."""
        if (offer := self._offers.get(satellite)) and offer[0] < part.version:
            self._offers[satellite] = (part.version, offer[1])
        super().handle_message(satellite, part)
        is_running = satellite == self._source and part.version >= self._adoptable_version
        timeout_us = self._context.now_us + 2 * self._context.timing.tick_us
        self._download_timeout_us = timeout_us if is_running else 0

    def _receive_status(self, satellite: int, reply: m.StatusReply) -> None:
        context, environment = self._context, self._context.environment
        self._queries.pop(satellite, None)
        has_new_routes = context.record_silent_stations(reply.confirmed_us, reply.silent_stations)
        if has_new_routes and (handover := self._get_handover()):
            handover.handle_route_change()
        byte_count = environment.learner.version_byte_count
        if downlink := self._plan.get_pass(satellite, context.node, context.now_us, byte_count):
            self._offers[satellite] = (reply.version, downlink)
            if satellite != self._source and not self._has_room(self._source):
                self._download_timeout_us = min(self._download_timeout_us, context.now_us)
        if reply.confirmed_us >= self._oldest_nonce_us:
            self._oldest_nonce_us, self._nonce_us = NEVER_US, reply.confirmed_us
            answer = (reply.confirmed_us, reply.latest_version, reply.closed_base_version)
            held = None if self._is_busy() else self._held
            super().handle_message(satellite, m.BootReply(self._relay, *answer))
            if held and not (self._held or self._is_busy()):
                # The later version may be a pass away. Until then, `held` keeps its confirmation.
                self._held = held
        handover = self._get_handover()
        if handover is None or self._confirmed_us is None:
            return
        upload = handover.upload
        oldest_base = reply.latest_version - environment.scenario.round.get_max_staleness()
        outcome = derive_refusal(upload.header, reply.closed_base_version, oldest_base)
        if outcome:
            context.count_branch("refusal_derived")
        outcome = outcome or reply.outcome
        if outcome and outcome.get_key() == upload.header.get_key():
            upload.announce_contribution(satellite)
            # A prefetched version serves, unless a later one arrives within W/2.
            # On board, the status has come over the link that is now carrying its version.
            # Work on `oldest_base` would be stale after one more commit.
            is_awaited = self._plan.is_onboard or reply.version <= oldest_base
            self._offered_version = reply.latest_version if is_awaited else reply.version
            self._retraining_us = context.now_us + self._plan.pass_window_us // 2
            self._is_work_new = True
            minimum_version = min(reply.latest_version, outcome.base_version + 1)
            self._receive_outcome(upload, m.OutcomeReply(outcome, minimum_version, 0))
            return
        handover.is_query |= reply.recorded_base_version > upload.header.base_version
        if reply.closed_base_version == reply.recorded_base_version == upload.header.base_version:
            # The query lacked the header, so the next one is answered.
            handover.first_arrival_us = 0
        else:
            handover.handle_status(reply.confirmed_us)

    def _send_request(self) -> None:
        context, wake_us = self._context, NEVER_US
        if self._nonce_us is not None:
            self._oldest_nonce_us = min(self._oldest_nonce_us, self._nonce_us)
        if self._held and not (self._is_busy() or self._lacks_sensors):
            if context.now_us >= self._retraining_us:
                self._start_training(self._held)
            else:
                wake_us = self._retraining_us
        if (handover := self._get_handover()) and self._confirmed_us is not None:
            wake_us = min(
                wake_us,
                handover.advance_upload(
                    self._turns.last_served_us, self._is_overdue(handover.upload)
                ),
            )
        minimum_version = NEVER_US
        # Rule 5 bounds the wait for the version after a refusal, whatever attempt follows it.
        prefetches = self._prefetches or self._get_attempt(self._adoptable_version - 1)
        if self._confirmed_us is not None and (prefetches or not self._is_busy()):
            request = self._create_download_request()
            download_us = self._request_download(request)
            wake_us = min(wake_us, download_us)
            if download_us == NEVER_US or not self._has_room(self._source):
                minimum_version = request.minimum_version
        wake_us = min(wake_us, self._send_queries(handover, minimum_version))
        context.set_timer(self._send_request, wake_us)

    def _is_overdue(self, upload: Upload) -> bool:
        """Return whether a commit may need `upload`. It needs only one, so only prompt relays hurry."""
        opened_us = self._held.info.closed_us if self._held else upload.contribution.base_closed_us
        deadline = RoundDeadline(opened_us, self._plan.pass_window_us)
        return bool(self._prefetches) and deadline.is_overdue(self._context.now_us)

    def _has_room(self, satellite: int) -> bool:
        """Return whether the pass of an offer had room for a download by each relay of the region."""
        return satellite in self._offers and self._fits_region(self._offers[satellite][1])

    def _fits_region(self, downlink: Contact) -> bool:
        context = self._context
        byte_count = context.environment.learner.version_byte_count
        kbit_s = context.environment.scenario.links.satellite_downlink_kbit_s
        duration_us = compute_transmission_us(self._region_relay_count * byte_count, kbit_s)
        duration_us += compute_transmission_us(byte_count, downlink.kbit_s)
        return context.now_us + duration_us + context.timing.tick_us // 2 < downlink.end_us

    def _find_minimum_version(self, satellite: int, version: int) -> int:
        """Return a lower one than the partial download's `version` if this pass can carry it whole."""
        context, usable = self._context, max(self._minimum_version, self._adoptable_version)
        if version <= usable or version != self._download.version:
            return version
        byte_count = context.environment.learner.version_byte_count
        downlink = self._plan.get_pass(satellite, context.node, context.now_us, byte_count)
        return usable if downlink and self._fits_region(downlink) else version

    def _request_download(self, request: m.DownloadRequest) -> int:
        """Return when to ask again, or NEVER_US if no carrier in view has offered the version."""
        context, now_us, backoff = self._context, self._context.now_us, self._backoff
        self._offers = {key: item for key, item in self._offers.items() if now_us < item[1].end_us}
        offers = [
            key
            for key, (version, _) in self._offers.items()
            if version >= self._find_minimum_version(key, request.minimum_version)
        ]
        if self._source in offers and now_us < self._download_timeout_us:
            return min(self._download_timeout_us, self._offers[self._source][1].end_us)
        if not offers:
            self._source = -1
            return NEVER_US
        source = max(
            offers,
            key=lambda satellite: (
                not backoff.is_delayed(satellite),
                self._offers[satellite][0] >= request.minimum_version,
                self._has_room(satellite),
                self._offers[satellite][0],
                rank_by_hash(context.node, satellite),
            ),
        )
        if backoff.is_delayed(source):
            self._source = -1
            return backoff.get_retry_us(source)
        if self._source in offers and self._source != source:
            context.send(self._source, m.CancelRequest())
        if self._offers[source][0] < request.minimum_version:
            context.count_branch("partial_download_abandoned")
            self._download = Download()
            request = self._create_download_request()
        context.send(source, request)
        self._source, self._download_timeout_us = source, now_us + context.timing.request_timeout_us
        return min(self._download_timeout_us, self._offers[source][1].end_us)

    def _send_queries(self, handover: Handover | None, minimum_version: int) -> int:
        """Query each carrier in view that can have news by the plan. Return when the next one can."""
        context, now_us, window_us = self._context, self._context.now_us, self._plan.pass_window_us
        confirmed_us = min(
            self._oldest_nonce_us, handover.get_overdue_us() if handover else NEVER_US
        )
        # No earlier status is of use. The plan's hops are slower than the real ones.
        news_us = self._oldest_nonce_us
        if handover and context.silent_stations:  # A later status can show that one has returned.
            confirmed_us = min(confirmed_us, context.status_us + window_us // 2)
            news_us = min(news_us, confirmed_us)
        if handover and handover.upload.header.defect:  # The next attempt needs only the refusal.
            news_us = 0
        elif handover:  # With an earlier outcome, the relay would still wait for a version.
            outcome_us = min(
                handover.first_arrival_us - window_us // 4, self._find_stale_us(handover)
            )
            news_us = min(news_us, max(outcome_us, self._base_end_us))
        if minimum_version != NEVER_US:
            news_us = min(news_us, self._next_version_us)
        if news_us > NEVER_US // 2:
            return NEVER_US
        routes, wake_us = context.environment.get_routes(), NEVER_US
        if news_us > now_us + routes.step_us:
            return news_us // routes.step_us * routes.step_us
        # Before the nonce's reply, the relay can use no outcome.
        header = handover.upload.header if handover and self._confirmed_us is not None else None
        self._queries = {key: item for key, item in self._queries.items() if now_us < item[1]}
        for uplink in routes.iterate_passes(context.node, now_us, 0):
            satellite = uplink.destination
            if uplink.start_us >= min(wake_us, now_us + routes.span_us):
                break
            end_us = min(uplink.end_us, max(uplink.start_us, now_us) + routes.span_us)
            if routes.get_status_us(satellite, end_us) < max(news_us - window_us // 8, 0):
                wake_us = min(wake_us, end_us if end_us < uplink.end_us else NEVER_US)
                continue
            version = self._find_minimum_version(satellite, minimum_version)
            is_offered = self._offers.get(satellite, (-1, None))[0] >= version
            query = m.StatusQuery(header, confirmed_us, NEVER_US if is_offered else version)
            wake_us = min(wake_us, self._send_query(uplink, query))
        return min(wake_us, round_up(now_us + routes.span_us, routes.step_us))

    def _find_stale_us(self, handover: Handover) -> int:
        """Return from when a status can refuse the contribution, which need not arrive for that."""
        upload, environment = handover.upload, self._context.environment
        if upload.is_stale:
            return 0
        period_us = estimate_version_period_us(environment)
        version_count = environment.scenario.round.get_max_staleness() + 1
        return upload.contribution.base_closed_us + version_count * period_us

    def _send_query(self, uplink: Contact, query: m.StatusQuery) -> int:
        """Return when the carrier of `uplink` needs its next query."""
        context, satellite, now_us = self._context, uplink.destination, self._context.now_us
        step_us = context.environment.get_routes().step_us
        start_us = uplink.start_us
        if self._backoff.is_delayed(satellite):
            start_us = max(start_us, self._backoff.get_retry_us(satellite))
        if start_us <= now_us and not self._plan.get_contact(satellite, context.node, now_us):
            start_us = self._plan.find_next_downlink_us(uplink, now_us)
        if start_us > now_us:
            return round_up(start_us, step_us) if start_us < uplink.end_us else NEVER_US
        sent, expiry_us = self._queries.get(satellite, (None, 0))
        if query != sent and query != m.StatusQuery(None, NEVER_US, NEVER_US):
            context.send(satellite, query)
            # A carrier that restarts has lost the query, and its notice can be lost too.
            expiry_us = min(round_up(now_us + self._plan.pass_window_us, step_us), uplink.end_us)
            self._queries[satellite] = (query, expiry_us)
        return expiry_us if now_us < expiry_us < uplink.end_us else NEVER_US
