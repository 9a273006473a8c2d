"""Walks the groups and batches of a log segment, as docs/reference/formats.md describes them."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

BLOCK, GROUP_HEADER, BATCH_HEADER, PIECE, CHECK = 4096, 32, 88, 384, 16


class Batch(NamedTuple):
    offset: int
    size: int  # With its header, and without its trailer.
    last: int  # The position of its last record.


def trailer_size(segment: bytes, batch_size: int) -> int:
    """Segments of version 3 have no trailers."""
    pieces = -(-(batch_size - BATCH_HEADER) // PIECE)
    return CHECK * (1 + pieces) if struct.unpack_from("<I", segment, 16)[0] > 3 else 0


def groups(segment: bytes) -> Iterator[tuple[int, int, list[Batch]]]:
    """Each group's offset, the offset after its padding, and its batches."""
    for at in range(BLOCK, len(segment), BLOCK):
        offset, size = struct.unpack_from("<QQ", segment, at + 8)
        batches, place = [], at + GROUP_HEADER
        while offset == at and place < at + GROUP_HEADER + size:
            (body,) = struct.unpack_from("<I", segment, place + 4)
            (last,) = struct.unpack_from("<Q", segment, place + 30)
            batches.append(Batch(place, BATCH_HEADER + body, last))
            place += BATCH_HEADER + body + trailer_size(segment, BATCH_HEADER + body)
        if batches:
            yield at, -(-place // BLOCK) * BLOCK, batches
