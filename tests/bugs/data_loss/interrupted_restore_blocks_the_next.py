#!/usr/bin/env python3
# case: B121 mended
"""A restore is interrupted while it copies (Ctrl-C, a lost session, a power cut). Its half of a copy stays in the data folder, under
a hidden name, and every later restore says "the data folder is not empty", even after `rm -r FOLDER/*`, when `ls` shows nothing.
Should: a restore that did not finish can be run again, and leaves no half of a copy.
With `control` the first restore is never started.
usage: interrupted_restore_blocks_the_next.py ABREAST [control]   (exit 1: the bug shows)"""

from rewind import *


def shows():
    cl = Cluster(sys.argv[1], 27280, n=2)
    connection = cl.conn(cl.ready())
    for n in range(100):
        assert connection("SET", f"picture:{n}", os.urandom(1 << 20)) == "OK"
    assert cl.cli("backup", 1, f"{cl.dir}/archive", "--rate", "1GiB")[0] == 0
    stop(cl, 0, 1)
    os.mkdir(folder := f"{cl.dir}/restored")
    restore = [cl.bin, "restore", f"{cl.dir}/archive", "--dir", folder, "--coordinator", f"file://{cl.dir}/second"]
    restore += ["--members", "a=127.0.0.1:27290,b=127.0.0.1:27291"]
    if "control" not in sys.argv:
        first = subprocess.Popen(restore)
        while set(os.listdir(folder)) <= {"lock"}:
            assert first.poll() is None
        first.terminate()
        assert first.wait() != 0
    left = os.listdir(folder)
    again = subprocess.run(restore, capture_output=True, text=True)
    print("the folder held", left, "and the restore said:", again.stdout + again.stderr)
    assert "node.json" not in left
    return again.returncode != 0 or any(name.startswith(".tmp") for name in os.listdir(folder))


judge(shows)
