# case: B484 mended
"""With --follow --replace, the source's writes to a key that a client has made are left out, and transactions torn.

usage: replace_spares_clients_key.py ABREAST [control]

The manual says of --replace: "While following, such a key is deleted when the source first names it". A client makes
`to` during the follow. The source then moves 10 from `from` to `to` in a transaction. The cluster applies the debit
and leaves out the credit, and the cut-over exits with 1.

In the control the client makes its key before the import begins.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict, wait_for

_, cluster = new_cluster(n=2)
redis = Redis()
redis("SET", "from", 10)
if IS_CONTROL:
    cluster("SET", "to", "smoke test")
importer = follow(redis, "--replace")
if not IS_CONTROL:
    cluster("SET", "to", "smoke test")
redis.pipe([["MULTI"], ["SET", "from", 0], ["SET", "to", 10], ["EXEC"]])
wait_for(lambda: cluster("GET", "from") == b"0")
code = importer.cut_over()
importer.show()
copy = cluster("MGET", "from", "to")
verdict(copy != [b"0", b"10"], f"exit {code}; from and to are {copy}")
