"""The user's code may close, in a forked process, a pipe that it opened before the fork."""

import os

from orbitsplit.backends.forking import fork_child, kill_child


def test_closing_an_inherited_pipe_closes_no_file_of_the_child():
    descriptors = os.pipe()

    def report_reuse(stream):
        opened = {os.open(os.devnull, os.O_RDONLY) for _ in range(max(descriptors) + 1)}
        stream.sendall(bytes([len(opened.intersection(descriptors))]))

    pid, stream = fork_child(report_reuse)
    try:
        assert stream.recv(1) == b"\0"
    finally:
        stream.close()
        kill_child(pid)
        for descriptor in descriptors:
            os.close(descriptor)
