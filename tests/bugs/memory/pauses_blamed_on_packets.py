#!/usr/bin/env python3
# case: B175 mended
"""What is sent to one backup of three is limited to 2 Mbit/s, so it trails. The primary's process pauses for 0.25 s every 1.5 s, well within its lease.
No packet is lost between the primary and the other two, which refuse no read. Yet the primary gives way, and `status` blames its network.
Should: the role stays, as it does with either fault alone (`pauses`, `backup`). Needs `ip`, `tc`, `unshare` and `nsenter`.
usage: pauses_blamed_on_packets.py ABREAST [pauses|backup]   (exit 1: the bug shows)"""

from cluster import *

BASE, SIZE, WATCH = 24040, 4, 40
ENTER, connect = [], socket.create_connection
socket.create_connection = lambda to, timeout: connect((f"10.78.{to[1] - BASE}.2", to[1]), timeout)


def shell(commands):
    subprocess.run(["sh", "-ec", commands], check=True)


def build_network():
    """Each node has a namespace, with one link for peers and one for clients."""
    shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    for i in range(SIZE):
        holder = subprocess.Popen(["unshare", "--net", "sleep", "200"])
        atexit.register(holder.kill)
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        ENTER.append(enter := f"nsenter --target {holder.pid} --net")
        for name, net in ("peers", 77), ("clients", 78):
            shell(f"""ip link add {name}{i} type veth peer name {name} netns {holder.pid}
                ip address add 10.{net}.{i}.1/24 dev {name}{i}
                ip link set dev {name}{i} gso_max_segs 4 up
                {enter} ip address add 10.{net}.{i}.2/24 dev {name}
                {enter} ip link set dev {name} gso_max_segs 4 up""")
        shell(f"{enter} ip route add default via 10.77.{i}.1")


class Apart(Cluster):
    def start(s, i):
        if not s.p:
            shutil.rmtree(f"{s.dir}/coord")
            members = ",".join(f"n{j}=10.77.{j}.2:{BASE + 10 + j}" for j in range(SIZE))
            subprocess.run([s.bin, "init", "--coordinator", s.url, "--members", members], check=True, capture_output=True)
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "1", "--insecure"]
        options += ["--listen", f"10.78.{i}.2:{BASE + i}", "--peer-listen", f"0.0.0.0:{BASE + 10 + i}"]
        s.p[i] = subprocess.Popen([*ENTER[i].split(), s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))


def write(cl):
    while not cl.done:
        try:
            conn = cl.conn(0)
            while conn("SET", "key", os.urandom(20_000)) == "OK":
                time.sleep(0.05)
        except OSError:
            pass
        time.sleep(0.1)


def main():
    build_network()
    cl = Apart(sys.argv[1], BASE, n=SIZE)
    if cl.ready() != 0:
        return 2
    if "pauses" not in sys.argv:
        shell("tc qdisc add dev peers3 root tbf rate 2mbit burst 16k latency 20ms")
    for _ in range(4):
        threading.Thread(target=write, args=[cl], daemon=True).start()
    began = time.time()
    while time.time() < began + WATCH:
        if "backup" not in sys.argv:
            cl.p[0].send_signal(signal.SIGSTOP)
            time.sleep(0.25)
            cl.p[0].send_signal(signal.SIGCONT)
        time.sleep(1.25)
        if cl.conn(0)("ROLE")[0] != b"master":
            status = subprocess.run([cl.bin, "status", f"10.78.1.2:{BASE + 1}"], capture_output=True, text=True).stdout
            print(f"the role moved after {time.time() - began:.0f} s", status, sep="\n")
            return 1 if "packets" in status else 2
    print("the role stayed")
    return 0


sys.exit(main())
