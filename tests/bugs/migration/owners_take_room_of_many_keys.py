# case: B563 mended
"""During an import, writes of nearly 64 MiB to many keys are refused, be they a client's or the source's.

usage: owners_take_room_of_many_keys.py ABREAST [control]

Each key's owner took about 30 bytes of the write's own record. The script also requires that the owners of such writes
are known, and that one which is too large by itself changes none.

In the control the values are a tenth shorter.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict, wait_for

KEYS, SIZE = 40_000, 1480 if IS_CONTROL else 1650


def mset(prefix: str, letter: str, size: int = SIZE) -> list[str]:
    return ["MSET", *(word for number in range(KEYS) for word in (f"{prefix}{number:016}", letter * size))]


def require(holds: object, complaint: str) -> None:
    if not holds:
        importer.show()
        verdict(True, complaint)


def at_source(*command: str) -> bool:
    """Says whether the import goes on after it."""
    redis(*command)
    wait_for(lambda: importer.has_ended() or redis("WAIT", 1, 100), 120)
    return not importer.has_ended()


def letter_of(prefix: str) -> object:
    return cluster("GETRANGE", f"{prefix}{7:016}", -1, -1)


_, cluster = new_cluster(n=2, memory="1GiB")
redis = Redis(options=["--client-output-buffer-limit", "replica", "0", "0", "0"])
if cluster(*mset("a", "c")) != "OK":
    no_scene("the write is too large with no import")
importer = follow(redis, "--replace")
require(at_source(*mset("a", "s")) and letter_of("a") == b"s", "the source cannot replace the client's keys")
require(at_source(*mset("b", "s")) and letter_of("b") == b"s", "the source cannot add keys")
require(cluster(*mset("b", "c", 1700)) != "OK", "a write of over 64 MiB is taken")
for prefix in "ab":
    at_source("APPEND", f"{prefix}{7:016}", "+")
    require(cluster("STRLEN", f"{prefix}{7:016}") == SIZE + 1, "the source's key is taken for a client's")
require(not importer.cut_over() and "Somebody else" not in importer.output, "a refused write has changed the copy")

importer = follow(redis)
require(cluster(*mset("b", "c")) == "OK" and letter_of("b") == b"c", "a client cannot replace the source's keys")
redis("SELECT", 1)
at_source("SET", "first", "1")
require(cluster.pipe([["SELECT", 1], mset("d", "c", SIZE - 10)])[1] == "OK", "a client cannot add keys")
require(cluster("IMPORT", "OWNER", f"127.0.0.1:{redis.port}", f"d{7:016}") == b"others", "its key is the import's")
verdict(importer.cut_over() or importer.output.count('Somebody else has written "b') != 1000, importer.lines[-1])
