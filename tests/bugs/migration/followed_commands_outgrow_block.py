# case: B328 mended
"""A followed Redis takes eight separate SETBITs, each of which starts a bitmap of 12 MB (user 100,000,000 in eight
daily bitmaps). There is no transaction, and the cluster takes each of these commands from any client. Promise
(migrating.md): the import follows every write, and stops only if "the cluster permanently refuses a write, such as a
transaction of over 64 MiB". usage: followed_commands_outgrow_block.py ABREAST [control]   (exit 1: the bug shows; the
control waits after each SETBIT)"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, verdict, wait_for

cluster, primary = new_cluster(memory="1GiB")
redis = Redis()
importer = follow(redis)
bitmaps = [f"active:{feature}" for feature in range(8)]
writes = [("SETBIT", bitmap, 100_000_000, 1) for bitmap in bitmaps]
if IS_CONTROL:
    for write in writes:
        redis.pipe([write, ("WAIT", 1, 10_000)])
else:
    redis.pipe(writes)
wait_for(lambda: importer.has_ended() or primary("EXISTS", *bitmaps) == 8)
codes = [importer.cut_over()]
importer.show()
if codes != [0]:
    again = Import(redis.url, "--follow")
    codes.append(again.cut_over() if again.follows() else again.wait())
copied = primary("EXISTS", *bitmaps)
verdict(
    copied != 8 or codes != [0], f"the import's runs exited with {codes}, and the cluster has {copied} of 8 bitmaps"
)
