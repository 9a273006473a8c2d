#!/usr/bin/env python3
# case: B143 mended
"""A quarter of the packets that the primary sends to its peers are lost, as with a bad cable. The three backups reach each other well.
TCP backs off, so now one connection stands still for seconds, and now another. One backup is enough for the lease, so the primary
keeps its role, while the others go stale and refuse reads.
Should: a backup takes over, after which the sound nodes serve every read.
usage: lossy_primary_stays.py ABREAST [control]   (exit 1: the bug shows)
With `control` no packet is lost. Needs `ip`, `unshare` and `nsenter`."""

from cluster import *

BASE, LOSS, GRACE, WATCH = 24040, 0 if sys.argv[2:] else 0.25, 10, 20
FAR, NEAR, CLIENT = "10.77.0.2", "10.77.0.1", "10.77.0.100"
SOL_PACKET, PACKET_VNET_HDR, ETH_P_ALL = 263, 15, 3
DESTINATION = slice(40, 44)  # After the headers of the device and of Ethernet.
loss = 0


def host(i):
    return FAR if i == 0 else NEAR


def device(name, protocol):
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    end.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    end.bind((name, protocol))
    return end


def forward(source, target, is_lossy):
    source, target = device(source, ETH_P_ALL), device(target, 0)
    while True:
        frame, (_, _, kind, *_) = source.recvfrom(1 << 17)
        is_lost = is_lossy and frame[DESTINATION] == socket.inet_aton(NEAR) and random.random() < loss
        if kind != socket.PACKET_OUTGOING and not is_lost:
            target.send(frame)


def build_network():
    """Returns the command that enters n0's namespace. All that comes and goes there passes through `forward`."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "600"])
    atexit.register(holder.kill)
    while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    enter = f"nsenter --target {holder.pid} --net"
    commands = f"""ip link add near type veth peer name inward
        ip link add outward type veth peer name far netns {holder.pid}
        ip address add {NEAR}/24 dev near
        ip address add {CLIENT}/24 dev near
        ip link set dev near up
        ip link set dev inward arp off up
        ip link set dev outward arp off up
        {enter} ip address add {FAR}/24 dev far
        {enter} ip link set dev far gso_max_segs 1 up"""
    subprocess.run(["sh", "-ec", commands], check=True)
    for way in ("inward", "outward", False), ("outward", "inward", True):
        threading.Thread(target=forward, args=way, daemon=True).start()
    return enter.split()


class Apart(Cluster):
    def start(s, i):
        if not s.p:
            shutil.rmtree(f"{s.dir}/coord")
            members = ",".join(f"n{j}={host(j)}:{BASE + 10 + j}" for j in range(s.n))
            subprocess.run([s.bin, "init", "--coordinator", s.url, "--members", members], check=True, capture_output=True)
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "1"]
        options += ["--listen", f"0.0.0.0:{BASE + i}", "--peer-listen", f"0.0.0.0:{BASE + 10 + i}", "--insecure"]
        s.p[i] = subprocess.Popen([*(ENTER if i == 0 else []), s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))


def write(cl):
    while not cl.done:
        for i in range(cl.n):
            try:
                conn = cl.conn(i)
                while conn("SET", "key", os.urandom(20_000)) == "OK":
                    time.sleep(0.05)
            except OSError:
                pass
        time.sleep(0.1)


def main():
    global loss
    cl = Apart(sys.argv[1], BASE, n=4)
    if cl.ready() != 0:
        return 2
    threading.Thread(target=write, args=[cl], daemon=True).start()
    time.sleep(1)
    loss = LOSS
    time.sleep(GRACE)
    refused, end = [], time.time() + WATCH
    while time.time() < end:
        refused += [isinstance(cl.conn(i)("EXISTS", "key"), Err) for i in (1, 2, 3)]
        time.sleep(0.05)
    primary = cl.primary()
    print(f"n{primary} is primary, and the sound nodes refused {sum(refused)} reads of {len(refused)}")
    return int(primary in (0, None) and sum(refused) > len(refused) / 200)


ENTER, connect = build_network(), socket.create_connection
socket.create_connection = lambda to, timeout: connect((host(to[1] - BASE), to[1]), timeout, (CLIENT, 0))
sys.exit(main())
