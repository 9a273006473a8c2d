# case: B356 mended
# nodes may exit: one is given a cluster that does not exist
"""`abreast recover` with a mistyped cluster name reports success, and its node then stops a healthy cluster.

Three nodes run on a sound etcd. Backup c is restarted with `tset` for the cluster's name `test`. It exits, and advises
`abreast recover`. The operator runs that with the same setting, which exits with 0, and starts c. The nodes a and b,
whose own metadata is untouched, then restart about ten times a second, and serve nothing for as long as c runs.
Once the name is corrected, c halts, and again nobody leads.

runbooks.md: `recover` "only reads the folder", and contract.md: "It leaves current metadata alone, unless forced."

With `control`, the name is right, and the same steps are taken.
"""

import signal
import time

from zones_rig import Cluster, main, wait_for

PATIENCE = 20


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    cluster.settle()
    time.sleep(2)
    cluster.kill("c", how=signal.SIGTERM)
    right_url = cluster.url
    cluster.url = right_url if control else right_url.replace("/test", "/tset")
    code, said = cluster.run("recover", "--coordinator", cluster.url, "--dir", f"{cluster.dir}/c")
    print(f"recover exited with {code}: {said}")
    cluster.start("c")
    time.sleep(3)
    with_typo = wait_for(cluster.primary, PATIENCE)
    restarts = cluster.log("a", 100_000).count("starting again")

    cluster.kill("c", how=signal.SIGTERM)
    cluster.url = right_url
    cluster.start("c")
    time.sleep(3)
    corrected = wait_for(cluster.primary, PATIENCE)
    print(cluster.status("a"))
    saw = f"primary while c had the typo: {with_typo}; once it was corrected: {corrected}; a restarted {restarts} times"
    return not (with_typo and corrected), saw


main(scene)
