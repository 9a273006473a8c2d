# case: B563 mended
"""During an import, a write of 37 MB is refused as over 64 MiB, be it a client's or the source's.

usage: owners_push_write_over_limit.py ABREAST [control]

The record of a write also lists its keys' owner, unless that is their database's first writer. The names then count
twice. A client's MSET of 180,000 keys fails in a database that the import wrote first. The source's stops the import
for good in one that the client wrote first.

In the control each writes to the database that it wrote first.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict


def pairs(prefix: str) -> list[str]:
    return [word for number in range(180_000) for word in (f"{prefix}{number:0200}", "1")]


_, cluster = new_cluster(n=2, memory="1GiB")
cluster.pipe([["SELECT", 1], ["SET", "own", 1]])
redis = Redis()
redis("SET", "copied", 1)
importer = follow(redis)
_, reply = cluster.pipe([["SELECT", int(IS_CONTROL)], ["MSET", *pairs("c")]])
redis.pipe([["SELECT", int(not IS_CONTROL)], ["MSET", *pairs("s")]])
code = importer.cut_over()
importer.show()
verdict(reply != "OK" or code, f"the client's MSET gets {reply!r}; the import exits with {code}")
