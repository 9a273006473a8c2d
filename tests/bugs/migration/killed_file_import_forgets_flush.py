# case: B456 mended
"""A file's import with --flush that is killed while it checks the file loses its flush, and the next run exits with 0.

usage: killed_file_import_forgets_flush.py ABREAST [control]

The manual says to run a killed import again without --flush. A server's import then asks for --flush again. A file's
keeps the rehearsal's data. In the control it is killed after the flush.
"""

from pathlib import Path

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
cluster("SET", "rehearsal", 1)
redis = Redis(options=["--enable-debug-command", "yes"])
redis.pipe([["DEBUG", "POPULATE", 1_000_000], ["SAVE"]])
importer = Import(redis.file, "--flush")
if IS_CONTROL:
    wait_for(lambda: cluster("DBSIZE") > 1)
while int(Path(f"/proc/{importer.process.pid}/io").read_text().split()[1]) < 1_000_000:
    pass
importer.kill()
if not IS_CONTROL and not cluster("EXISTS", "rehearsal"):
    no_scene("it was killed too late")
importer = Import(redis.file)
code = importer.wait()
importer.show()
is_kept = cluster("EXISTS", "rehearsal")
verdict(code == 0 and is_kept, f"exit {code}, with {is_kept} key of the rehearsal")
