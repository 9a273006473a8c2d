# case: B604 mended
"""With TLS, a held-up pop takes a job for a worker that has closed its side in TLS, as every asyncio client does.

limits.md: a client that closes its sending side has its requests run "up to a blocking command that would have to
wait. A blocking pop counts as waiting if it, or a request before it, is held up for 0.5 s". As in B537, a slow script
holds the queue. Ten redis.asyncio workers time out in `BLPOP`, and close. asyncio sends TLS's `close_notify`, and keeps
the socket open until the node answers that. The node looks only for TCP's FIN, so seconds later it pops a job for each.

usage: tls_close_pops_job.py ABREAST [control]   (control: the same without TLS)
"""

import asyncio
import subprocess
from typing import Any

import redis.asyncio
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from cluster import Cluster
from scenes import NoScene, main, memory_folder

BASE, SECONDS, WORKERS, JOBS = 25100, 5, 10, 100
SLOW = """
redis.call('set', 'length', redis.call('llen', KEYS[1]))
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
"""


async def find_primary(options: dict[str, Any]) -> int:
    for turn in range(300):
        try:
            async with redis.asyncio.Redis(port=BASE + turn % 3, **options) as client:
                await client.delete("probe")
                return BASE + turn % 3
        except redis.RedisError:
            await asyncio.sleep(0.1)
    raise NoScene("there is no primary")


async def lost_jobs(options: dict[str, Any]) -> int:
    port = await find_primary(options)
    producer = redis.asyncio.Redis(port=port, socket_timeout=30, **options)
    workers = redis.asyncio.Redis(port=port, socket_timeout=1.5, **options)
    slow = asyncio.ensure_future(producer.eval(SLOW, 1, "jobs", SECONDS))
    await asyncio.sleep(1)
    await producer.rpush("jobs", *range(JOBS))
    await asyncio.sleep(SECONDS - 0.5)
    pops = await asyncio.gather(*(workers.blpop("jobs", 1) for _ in range(WORKERS)), return_exceptions=True)
    await asyncio.sleep(1)
    if slow.done() or not all(isinstance(it, redis.TimeoutError) for it in pops):
        raise NoScene(f"the pops were not held back for long enough: {pops}")
    await slow
    await asyncio.sleep(0.5)
    return JOBS - int(await producer.llen("jobs"))


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    folder = memory_folder()
    key, cert = f"{folder}/key", f"{folder}/cert"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=n -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", cert], check=True, capture_output=True)
    Cluster(program, BASE, extra=[] if is_control else ["--tls=clients", "--tls-cert", cert, "--tls-key", key])
    tls = {} if is_control else {"ssl": True, "ssl_ca_certs": cert}
    lost = asyncio.run(lost_jobs({"host": "127.0.0.1", "retry": Retry(NoBackoff(), 0), **tls}))
    return lost > 0, f"{lost} jobs were popped for workers that had closed"


main(scene)
