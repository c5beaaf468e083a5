"""Evaluates versions in a process of its own, beside training."""

import json
import socket
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.backends.forking import fork_child, kill_child, map_in_children
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.data.holdings import list_holdings
from orbitsplit.errors import JobError
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.learner import Evaluation
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.local_tensors import read_local_tensors
from orbitsplit.records.run import Run
from orbitsplit.simulation.world import World
from orbitsplit.system_limits import MAX_NODE_PROCESS_COUNT, count_cores

POLL_INTERVAL_S = 0.25
MAX_ATTEMPT_COUNT = 10
MIN_PART_TIME_S = 0.5  # of each process of one evaluation, so that its fork costs little
_decode = msgspec.msgpack.Decoder(Evaluation | str).decode


def count_evaluators(host_count: int, is_in_sweep: bool, spans_machines: bool) -> int:
    """Return the processes among which a long evaluation is divided. A sweep's jobs fill the cores."""
    core_count = count_cores()
    if spans_machines:
        return max(core_count // 2, 1)
    free_count = MAX_NODE_PROCESS_COUNT - host_count - 2 * core_count  # beside the pool
    return 1 if is_in_sweep else max(min(core_count, host_count, free_count), 1)


class Evaluator:
    """Evaluations arrive in the order of submission. A killed evaluator is replaced."""

    def __init__(
        self,
        world: World,
        versions_directory: Path,
        handle_result: Callable[[int, Evaluation], None],
        max_process_count: int = 1,
        kept_version_count: int = 0,
    ) -> None:
        """One evaluation is divided among up to `max_process_count` processes if it is long.

        `audit/` may have lost the local tensors of the versions that an earlier attempt has left.
        """
        self._kept_version_count = kept_version_count
        self._max_process_count = max_process_count
        self._world = world
        self._versions_directory = versions_directory
        self._handle_result = handle_result
        self._poller = Poller()
        self._pending: list[int] = []
        self._attempt_count = 0
        self._start_process()

    def submit_version(self, number: int) -> None:
        self._pending.append(number)
        self._connection.send_frame(number)

    def collect_results(self) -> None:
        self._poller.dispatch_events(0)

    def wait_for_version(self, number: int, handle_idle: Callable[[], None]) -> None:
        """Block until every submitted version up to `number` has been evaluated."""
        while self._pending and self._pending[0] <= number:
            self._poller.dispatch_events(POLL_INTERVAL_S)
            handle_idle()

    def close(self) -> None:
        self._connection.close()
        kill_child(self.pid)

    def _start_process(self) -> None:
        self.pid, stream = fork_child(self._serve_requests)
        self._connection = Connection(
            stream, self._poller, self._receive_result, self._replace_process
        )
        for number in self._pending:
            self._connection.send_frame(number)

    def _replace_process(self) -> None:
        self._attempt_count += 1
        if self._attempt_count > MAX_ATTEMPT_COUNT:
            raise JobError(f"the evaluator died {MAX_ATTEMPT_COUNT} times in a row")
        self.close()
        self._start_process()

    def _receive_result(self, header: memoryview, payload: memoryview) -> None:
        result, number = _decode(header), self._pending.pop(0)
        self._attempt_count = 0
        try:
            if isinstance(result, str):
                raise JobError(f"the evaluation of version {number} raised {result}")
            self._handle_result(number, result)
        except (JobError, OSError):  # No later result may follow the missing one.
            self._pending.clear()
            self._connection.close()
            raise

    def _serve_requests(self, stream: socket.socket) -> None:
        map_batches, world = partial(_map_in_processes, self._max_process_count), self._world
        holdings = list_holdings(world.dataset, world.partition, world.relays, world.sensors)
        local_tensors: dict[int, Tensors] = {}  # by relay, after the versions before `next_number`
        next_number, run = 1, Run(self._versions_directory.parent)

        def list_lost_relays(number: int) -> list[int] | None:
            if number >= self._kept_version_count:
                return None
            path = self._versions_directory / f"{format_version_stem(number)}.json"
            entries, nodes = json.loads(path.read_bytes())["contributions"], world.node_table
            return [nodes.relays.index(nodes.parse_name(entry["relay"])) for entry in entries]

        def evaluate_version(header: memoryview, payload: memoryview) -> None:
            nonlocal next_number
            number = msgspec.msgpack.decode(header)
            path = self._versions_directory / f"{format_version_stem(number)}.safetensors"
            try:
                if world.learner.local_names:
                    versions, next_number = range(next_number, number + 1), number + 1
                    relays = range(world.relays.count)
                    local_tensors.update(
                        read_local_tensors(run.path, versions, relays, list_lost_relays)
                    )
                file, is_known = path.read_bytes(), all(local_tensors.values())
                result = world.learner.evaluate(
                    file, map_batches, holdings, local_tensors if is_known else {}
                )
                if (
                    not is_known
                ):  # The former metrics.csv stays until its last version is evaluated.
                    rows = run.metrics[number : self._kept_version_count] or [{}]
                    result = result.restore_local_metrics(rows[0], world.relays.region_names)
                connection.send_frame(result)
            except Exception as error:
                connection.send_frame(repr(error))

        poller = Poller()
        connection = Connection(stream, poller, evaluate_version)
        while not connection.is_closed:
            poller.dispatch_events(None)


def _map_in_processes(
    max_process_count: int, function: Callable[[slice], FloatArray], batches: list[slice]
) -> list[FloatArray]:
    """Return `function` of each batch. The time of the first decides the number of processes."""
    started_s, results = time.process_time(), [function(batches[0])]
    total_s = (time.process_time() - started_s) * len(batches)
    part_count = max(min(int(total_s / MIN_PART_TIME_S), max_process_count, len(batches) - 1), 1)
    return results + map_in_children(function, batches[1:], part_count)
