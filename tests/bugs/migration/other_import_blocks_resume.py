# case: B485 mended
"""A killed follower is refused after an unrelated import with --replace, though no client has written anything.

usage: other_import_blocks_resume.py ABREAST [control]

One Redis is followed into database 0. Another's single key is imported into database 5 with --replace. That starts a
new watch, and throws the follower's away. The follower is killed later, and run again at once. It says that "others
have written to the cluster", and advises --flush, which would delete the other copy too. Release 0.3.0 goes on.

In the control the second import has no --replace.
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
first, second = Redis(), Redis(port=REDIS_PORT + 1)
first("SET", "a", 1)
second("SET", "b", 1)
importer = follow(first)
if Import(second.url, "--database", "0:5", *([] if IS_CONTROL else ["--replace"])).wait():
    no_scene("the second server was not imported")
importer.kill()
first("SET", "later", 1)
again = Import(first.url, "--follow")
code = again.cut_over() if again.follows() else again.wait()
again.show()
later = cluster("GET", "later")
verdict(code or later != b"1", f"exit {code}; the source's later write is {later}")
