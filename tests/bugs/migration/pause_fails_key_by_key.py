# case: B541 mended
"""An import that reads its source key by key fails if it is stopped and continued while it waits for a reply.

usage: pause_fails_key_by_key.py ABREAST [control]   (the control has no pause)
"""

import signal
import time

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, tap, verdict

_, cluster = new_cluster(n=2)
redis = Redis(options=["--rename-command", "SYNC", ""])
redis("SET", "key", "value")
pauses: list[bytes] = []


def pause_once(data: bytes) -> None:
    if b"\nkey\r" in data and not pauses:
        pauses.append(data)
        for number in () if IS_CONTROL else (signal.SIGSTOP, signal.SIGCONT):
            time.sleep(0.3)
            importer.process.send_signal(number)


importer = Import(f"redis://127.0.0.1:{tap(redis.port, pause_once)}")
code = importer.wait()
importer.show()
if not pauses:
    no_scene("the key was not listed")
verdict(code or cluster("GET", "key") != b"value", f"exit {code}")
