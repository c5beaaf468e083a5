"""Computes a round's two halves, in one process or with the sensors' half in a second one."""

import contextlib
import mmap
import os
import socket
import struct
import time
from collections.abc import Callable, Iterator

import msgspec

from orbitsplit.backends.forking import fork_child, send_descriptors
from orbitsplit.backends.processes import get_cpu_clock
from orbitsplit.backends.step_progress import record_step
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.frames import RoundRequest, RoundResult, decode_request
from orbitsplit.errors import create_job_error, describe_failure, is_caused_by_full_disk
from orbitsplit.learning.learner import Learner, Update
from orbitsplit.learning.training.native_rounds import NativeRounds, find_native_rounds
from orbitsplit.learning.training.rounds import (
    SensorBuffers,
    compute_round,
    divide_memory,
    iterate_fronts,
    measure_memory,
)
from orbitsplit.records.member_values import list_members
from orbitsplit.records.memory_files import create_memory_file
from orbitsplit.records.shared_blobs import compute_digest, create_blob

LearnerSource = Callable[[int, int], Learner]  # takes the job and the base version
_EMPTY_TURN, _FILLED_TURN = b"\0", b"\1"  # the first byte of a turn
_LENGTHS = struct.Struct("<QQ")  # of a filled turn's message and content
_encode_request = msgspec.msgpack.Encoder().encode


class JoinedHalves:
    """Both halves run in this process."""

    def __init__(self, get_learner: LearnerSource) -> None:
        self._get_learner = get_learner
        self._memory = memoryview(b"")

    def compute_request(self, request: RoundRequest, file: bytes) -> tuple[RoundResult, bytes]:
        """Return the result and its payload."""
        started_s = self._read_cpu_time()
        update = self._compute_update(request, file)
        payload = create_blob(update.payload)
        digest, cpu_time_s = compute_digest(payload), self._read_cpu_time() - started_s
        result = RoundResult(
            request.key,
            digest,
            update.defect,
            update.checksums,
            cpu_time_s,
            relay_state=update.relay_state,
            loss=update.loss,
        )
        return result, payload

    def _compute_update(self, request: RoundRequest, file: bytes) -> Update:
        learner, plan = self._select_learner(request), request.plan
        byte_count = measure_memory(learner, plan)
        if len(self._memory) < byte_count:
            self._memory = _allocate_aligned(byte_count)
        buffers = divide_memory(self._memory, learner, plan)
        fronts = _record_steps(iterate_fronts(learner, plan, buffers))
        return compute_round(learner, file, plan, buffers, fronts)

    def _select_learner(self, request: RoundRequest) -> Learner:
        return list_members(self._get_learner(request.job, request.plan.base_version))[
            request.member
        ]

    def _read_cpu_time(self) -> float:
        return time.process_time()


class SplitHalves(JoinedHalves):
    """A child runs the sensors' half, so activations and gradients cross a process boundary.

    The two processes take turns. If the child dies, this process exits, also while it waits in
    `poller`: its next round would otherwise lose an attempt.
    """

    def __init__(self, get_learner: LearnerSource, poller: Poller) -> None:
        super().__init__(get_learner)
        self._descriptor = create_memory_file("activations")
        child_pid, self._stream = fork_child(self._serve_fronts)
        self._child_clock = get_cpu_clock(child_pid)
        (child_reader, writer), (reader, child_writer) = os.pipe(), os.pipe()
        send_descriptors(self._stream, b"\0", [child_reader, child_writer])
        os.close(child_reader)
        os.close(child_writer)
        self._pipes = _Pipes(reader, writer)
        poller.add_descriptor(self._stream.fileno(), lambda _: os._exit(1))

    def _compute_update(self, request: RoundRequest, file: bytes) -> Update:
        learner = self._select_learner(request)
        if rounds := _find_native_rounds(learner, request):
            return self._compute_natively(rounds, learner, request, file)
        copied, buffers = self._open_round(learner, request)
        fronts = self._iterate_remote_fronts(request, copied)
        return compute_round(learner, file, request.plan, buffers, fronts)

    def _compute_natively(
        self, rounds: NativeRounds, learner: Learner, request: RoundRequest, file: bytes
    ) -> Update:
        plan, pipes = request.plan, self._pipes
        memory = self._reserve_shared_memory(rounds.measure_memory(plan))
        turn = _begin_filled_turn(_encode_request(request), 0)
        record_step()
        try:
            if update := rounds.compute_round(learner, file, plan, memory, pipes.descriptors, turn):
                return update
            failure, _ = pipes.read_filled_turn()
        except OSError:
            os._exit(1)
        raise create_job_error(*msgspec.msgpack.decode(failure))

    def _read_cpu_time(self) -> float:
        return time.process_time() + time.clock_gettime(self._child_clock)

    def _open_round(
        self, learner: Learner, request: RoundRequest
    ) -> tuple[memoryview, SensorBuffers]:
        """Return the memory that crosses the pipes, and the sensors' buffers."""
        plan = request.plan
        byte_count = measure_memory(learner, plan)
        if not request.uses_shared_memory:
            memory = _allocate_aligned(byte_count)
            return memory, divide_memory(memory, learner, plan)
        memory = self._reserve_shared_memory(byte_count)
        return memoryview(b""), divide_memory(memory, learner, plan)

    def _reserve_shared_memory(self, byte_count: int) -> memoryview:
        if len(self._memory) < byte_count:
            if os.fstat(self._descriptor).st_size < byte_count:
                os.ftruncate(self._descriptor, byte_count)
            self._memory = memoryview(mmap.mmap(self._descriptor, byte_count))
        return self._memory

    def _iterate_remote_fronts(self, request: RoundRequest, copied: memoryview) -> Iterator[None]:
        """`copied` is the memory that crosses the pipes, which is empty if it is shared."""
        pipes, message = self._pipes, _encode_request(request)
        while True:
            try:
                failure, content = pipes.exchange_turns(message, copied)
            except OSError:
                os._exit(1)
            if failure:
                raise create_job_error(*msgspec.msgpack.decode(failure))
            if content:
                copied[:] = content
            message = b""
            record_step()
            yield

    def _serve_fronts(self, stream: socket.socket) -> None:
        copied, fronts = memoryview(b""), iter([None])
        pipes = _Pipes(*socket.recv_fds(stream, 1, 2)[1])
        with contextlib.suppress(ConnectionError):
            message, content = pipes.receive_turn()
            while True:
                failure = b""
                try:
                    if message:
                        request = decode_request(message)
                        learner, plan = self._select_learner(request), request.plan
                        if rounds := _find_native_rounds(learner, request):
                            copied = memoryview(b"")
                            memory = self._reserve_shared_memory(rounds.measure_memory(plan))
                            rounds.serve_fronts(learner, plan, memory, pipes.descriptors)
                            message, content = pipes.read_filled_turn()
                            continue
                        copied, buffers = self._open_round(learner, request)
                        fronts = iterate_fronts(learner, plan, buffers)
                    if content:
                        copied[:] = content
                    next(fronts)
                except (Exception, SystemExit) as error:
                    failure = msgspec.msgpack.encode(
                        (describe_failure(error), is_caused_by_full_disk(error))
                    )
                message, content = pipes.exchange_turns(failure, copied)


class _Pipes:
    """Passes the turn between the halves. A socket would also wake its writer at every read."""

    def __init__(self, read_descriptor: int, write_descriptor: int) -> None:
        self._read_descriptor, self._write_descriptor = read_descriptor, write_descriptor
        self.descriptors = read_descriptor, write_descriptor
        self._reader = os.fdopen(read_descriptor, "rb")
        self._writer = os.fdopen(write_descriptor, "wb")

    def exchange_turns(self, message: bytes, content: memoryview) -> tuple[bytes, bytes]:
        """Send a turn, and return the next one. Most are empty, and bypass the buffered streams."""
        if message or content:
            self._writer.write(_begin_filled_turn(message, len(content)))
            self._writer.write(content)
            self._writer.flush()
        else:
            os.write(self._write_descriptor, _EMPTY_TURN)
        return self.receive_turn()

    def receive_turn(self) -> tuple[bytes, bytes]:
        """Return its message and content. `_reader` holds no bytes, since the halves alternate."""
        if os.read(self._read_descriptor, 1) == _EMPTY_TURN:
            return b"", b""
        return self.read_filled_turn()

    def read_filled_turn(self) -> tuple[bytes, bytes]:
        """Its first byte has been read."""
        message_length, content_length = _LENGTHS.unpack(self._read_exactly(_LENGTHS.size))
        return self._read_exactly(message_length), self._read_exactly(content_length)

    def _read_exactly(self, byte_count: int) -> bytes:
        if len(data := self._reader.read(byte_count)) < byte_count:
            raise ConnectionError("the other half's process has exited")
        return data


def _begin_filled_turn(message: bytes, content_byte_count: int) -> bytes:
    return _FILLED_TURN + _LENGTHS.pack(len(message), content_byte_count) + message


def _find_native_rounds(learner: Learner, request: RoundRequest) -> NativeRounds | None:
    return find_native_rounds(learner, request.plan) if request.uses_shared_memory else None


def _record_steps(fronts: Iterator[None]) -> Iterator[None]:
    for _ in fronts:
        record_step()
        yield


def _allocate_aligned(byte_count: int) -> memoryview:
    return memoryview(mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE))
