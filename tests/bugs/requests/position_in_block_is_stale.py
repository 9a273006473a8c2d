#!/usr/bin/env python3
# case: B235 mended
"""`POSITION` inside a block answers with the position from before the block, though commands of the block have run before it.
redis-py's `pipeline()` is a block, so "pipeline POSITION after an ordinary command" (docs/use/clients.md) gives a position that lacks the write,
and a backup that is asked for it shows the old value.
Should: it gives the block's position, or the block is refused and writes nothing.
usage: THIS ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

from rewind import *


def shows():
    cl = Cluster(sys.argv[1], 7400)
    primary = cl.conn(cl.ready())
    # This is what redis-py sends for `primary.pipeline().incr("likes").execute_command("POSITION").execute()`.
    *_, reply, after, likes = primary.pipe([["MULTI"], ["INCR", "likes"], ["POSITION"], ["EXEC"], ["POSITION"], ["GET", "likes"]])
    print(f"the block got {reply}; then the position was {after}, and the key {likes}")
    assert not isinstance(likes, Err)
    if isinstance(reply, Err):
        assert reply.startswith("EXECABORT")
        return likes is not None
    return reply[1] < after


judge(shows)
