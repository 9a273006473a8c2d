# case: B555 mended
"""Two followed servers have the same library. One deletes it, and the other's import exits with 0 without it.

usage: shared_library_goes_unnoticed.py ABREAST [control]

The second import finds the library already there, so it neither loads it nor notes that its copy has it. The first
source's FUNCTION FLUSH then deletes it. Neither import says a word, and both exit with 0.

In the control the two libraries have different names.
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
first, second = Redis(), Redis(port=REDIS_PORT + 1)
for server, name in (first, "other" if IS_CONTROL else "jobs"), (second, "jobs"):
    server("FUNCTION", "LOAD", f"#!lua name={name}\nredis.register_function('{name}', function() return 1 end)")
importers = [follow(first), follow(second)]
first("FUNCTION", "FLUSH")
codes = [importer.cut_over() for importer in importers]
is_named = any("jobs" in importer.output for importer in importers)
answer = cluster("FCALL", "jobs", 0)
verdict(answer != 1 and not is_named, f"exits {codes}; the library is named: {is_named}; FCALL gives {answer}")
