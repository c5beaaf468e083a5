"""What a slowed ground link does with a message that its sender repeats.

Senders repeat at periods that suit the planned rate, so their repeats alone could fill such a link.
"""

from msgspec.structs import replace

from orbitsplit.protocol.messages import LinkMessage, UploadPart


def remove_queued_content(message: LinkMessage, queued: list[LinkMessage]) -> LinkMessage | None:
    """Return `message` without what the link's `queued` messages carry, or None if nothing is left.

    Only the end of a part is removed, so that its rest stays one range.
    """
    if not isinstance(message, UploadPart):
        return None if message in queued else message
    parts = [
        item for item in queued if isinstance(item, UploadPart) and item.header == message.header
    ]
    end = message.offset + len(message.data)
    for part in sorted(parts, key=lambda item: -item.offset):
        if part.offset < end <= part.offset + len(part.data):
            end = part.offset
    return (
        replace(message, data=message.data[: end - message.offset])
        if end > message.offset
        else None
    )
