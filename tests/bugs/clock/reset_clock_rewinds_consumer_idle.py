# case: B571 mended
"""After `reset-clock`, a stream consumer's idle time falls back to 0, though nobody has seen it.

time.md: idle times, also those of `XINFO CONSUMERS`, go by the log's time, "so `reset-clock` does not disturb" them.
All nodes run this build. Their clocks start 15 s ahead, a worker takes a job and dies, the clocks are put right, and
the operator runs `reset-clock`. Since B490 a consumer's time is stored without its clock offset, which is guessed. The
guess flips 5 s before the consumer is as old as the reset was large. It then seems to be active, and stays too young
by the size of the reset, while its job's idle time is right.

usage: reset_clock_rewinds_consumer_idle.py ABREAST [control]   (control: the clocks are right, and are not reset)
"""

import time

from clocks_rig import Clocked, judge, wait_until


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100, walls=[0 if is_control else 15] * 3)
    primary, ask = cluster.ready(), cluster.ask
    ask("XGROUP", "CREATE", "jobs", "workers", "$", "MKSTREAM")
    ask("XADD", "jobs", "*", "resize", "picture:7")
    assert ask("XREADGROUP", "GROUP", "workers", "dead", "STREAMS", "jobs", ">")
    if not is_control:
        for i in range(3):
            cluster.set_wall(i, 0)
        time.sleep(1)
        assert cluster.cli("reset-clock", primary)[0] == 0
        wait_until(lambda: abs(int(ask("TIME")[0]) - time.time()) < 2)
    job, worker = [], []
    for _ in range(8):
        job.append(ask("XPENDING", "jobs", "workers", "-", "+", 1)[0][2])
        worker.append(ask("XINFO", "CONSUMERS", "jobs", "workers")[0][5])
        time.sleep(2)
    print(f"idle times of the job: {job}, and of its worker: {worker}")
    return job[-1] - worker[-1] > 3000


judge(shows)
