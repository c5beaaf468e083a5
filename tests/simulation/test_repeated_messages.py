"""A slowed ground link carries no second copy of what is in its queue."""

import pytest
from tests.protocol.harness import create_header

from orbitsplit.protocol import messages as m
from orbitsplit.simulation.repeated_messages import remove_queued_content

PAYLOAD = bytes(range(100))
HEADER = create_header(0, PAYLOAD)


def create_part(start, end, header=HEADER):
    return m.UploadPart(header, start, PAYLOAD[start:end])


@pytest.mark.parametrize(
    ("queued", "expected"),
    [
        ([create_part(40, 70), create_part(70, 100)], create_part(20, 40)),
        ([create_part(0, 100)], None),
        ([create_part(40, 70)], create_part(20, 100)),
        ([create_part(0, 100, create_header(0, PAYLOAD, 1))], create_part(20, 100)),
    ],
)
def test_part_loses_only_its_queued_end(queued, expected):
    assert remove_queued_content(create_part(20, 100), queued) == expected


def test_queued_request_is_not_queued_again():
    request = m.Submission(HEADER)
    assert remove_queued_content(request, [create_part(0, 100), m.Submission(HEADER)]) is None
    assert remove_queued_content(request, [create_part(0, 100)]) == request
