# case: B568 mended
"""A cut-over lists only 1,000 of the copied keys that clients have changed, hints at no more, and exits with 0.

usage: cut_over_lists_only_some_keys.py ABREAST [control]

A client deletes 1,500 keys of the copy. An operator who puts back all that the cut-over lists still lacks 500.

In the control the client deletes 900.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
names = [f"key:{number}" for number in range(900 if IS_CONTROL else 1500)]
redis.pipe([["SET", name, 1] for name in names])
importer = follow(redis)
cluster("DEL", *names)
code = importer.cut_over()
output = importer.output
unlisted = sum(f'"{name}"' not in output for name in names)
verdict(code == 0 and unlisted and "more" not in output, f"exit {code}; {unlisted} missing keys are not listed")
