#!/usr/bin/env python3
# case: B305 mended
"""A client has `CLIENT TRACKING ON OPTOUT`. It sends `CLIENT CACHING NO` before a command that is refused for its arity
(an MGET of an empty list), and then a plain GET, whose reply it caches. The key is then written.

The promise (docs/use/features.md): "After a client has read a key, it is told of the key's next write." As in Redis,
`CLIENT CACHING` covers one command.

usage: caching_no_outlasts_refused_command.py ABREAST [control]   (control: the MGET has a key)
"""

import sys

from clients_rig import Resp3
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300)
primary = nodes.ready()
writer, client = nodes.conn(primary), Resp3(nodes.base + primary)
writer("SET", "album", "public")
client("CLIENT", "TRACKING", "ON", "OPTOUT")
client("CLIENT", "CACHING", "NO")
client("MGET", *(["other"] if "control" in sys.argv else []))
client("GET", "album")
writer("SET", "album", "private")
client.listen(3)
print("invalidations within 3 s of the write:", client.pushes)
sys.exit(int(not client.pushes))
