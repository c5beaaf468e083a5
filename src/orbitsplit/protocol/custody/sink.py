"""A carrier as the aggregator's client: it submits its bundles, and fetches the status's version.

The stations of a ground core are always sinks. A satellite is one while the plan connects it to a
split core, or while it is the aggregator.
"""

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.buffer import Buffer
from orbitsplit.protocol.custody.distributor import Distributor

# Of a bundle to a core that has confirmed a write since the last one. The core then has the bundle
# in memory, and waits for the other parts of its payload or for a later round.
MAX_SUBMISSION_COUNT = 4


class Sink:
    def __init__(
        self, context: NodeContext, submitter: Submitter, buffer: Buffer, distributor: Distributor
    ) -> None:
        self._context = context
        self._submitter = submitter
        self._buffer = buffer
        self._distributor = distributor
        self._submissions: dict[m.BundleKey, tuple[int, int]] = {}  # the count, and the last's time
        if context.now_us:
            self.schedule_submission()

    def handle_status(self, status: m.RoundStatus) -> None:
        self._distributor.add_status(status)
        self.query_version()

    def query_version(self) -> None:
        context, reader = self._context, self._distributor.reader
        if reader and reader.status.latest.number > self._distributor.version:
            reply_us = context.now_us + context.timing.failure_timeout_us
            query = m.VersionQuery(self._distributor.version, is_for_subscribers=True)
            self._submitter.send_message(query, "control", reply_us)

    def handle_version(self, reply: m.VersionReply) -> None:
        self._submitter.cancel_search()
        if (file := reply.file) is not None:
            info, byte_count = reply.info, reply.offset + len(file) + reply.rest_byte_count
            part = m.VersionPart(info.number, info, byte_count, reply.offset, file, 0)
            self._distributor.add_part(part)

    def handle_replies(self, replies: m.Replies) -> None:
        for reply in replies.replies:
            self._submitter.handle_reply(reply)
        decided = {
            (item.relay, item.outcome.base_version, item.outcome.payload_digest)
            for item in replies.replies
            if isinstance(item, m.OutcomeReply)
        }
        for key, bundle in list(self._buffer.bundles.items()):
            header = bundle.header
            if (header.relay, header.base_version, header.payload_digest) in decided:
                self._buffer.remove_bundle(key)

    def schedule_submission(self) -> None:
        self._context.set_timer(self.submit_bundles, self._context.now_us)

    def submit_bundles(self) -> None:
        """Submit each new bundle, and each that a status from W/4 after its submission lacks."""
        context, reader, previous = self._context, self._distributor.reader, self._submissions
        if self._buffer.bundles and not self._reaches_core(context.now_us):
            routes = context.environment.get_routes()
            arrival_us = routes.get_arrival_us(context.node, context.now_us + 1)
            context.set_timer(self.submit_bundles, min(arrival_us, context.now_us + routes.span_us))
            return
        overdue_us = (
            reader.status.confirmed_us - context.timing.pass_window_us // 4 if reader else -1
        )
        if not context.environment.node_table.has_ground_core:  # Terrestrial links need no sums.
            self._buffer.sum_bundles()
        self._submissions = {}
        delivery_us = context.now_us + max(context.timing.tick_us, context.timing.write_us)
        for key, bundle in list(self._buffer.bundles.items()):
            count, submitted_us = self._submissions[key] = previous.get(key, (0, 0))
            if count and submitted_us > overdue_us:
                continue
            if count == MAX_SUBMISSION_COUNT:
                self._buffer.remove_bundle(key)
                continue
            self._submissions[key] = (count + 1, context.now_us)
            self._buffer.record_copy(bundle)
            if self._reaches_core(delivery_us):  # The outcome may await another part or round.
                self._buffer.allow_eviction(key, delivery_us)
            if bundle.data:
                self._submitter.submit_part(m.UploadPart(bundle.header, bundle.offset, bundle.data))
            else:
                self._submitter.submit_request(m.Submission(bundle.header))

    def _reaches_core(self, time_us: int) -> bool:
        context = self._context
        return (
            context.environment.node_table.has_ground_core
            or self._submitter.get_aggregator() == context.node
            or context.environment.get_routes().is_sink(context.node, time_us)
        )
