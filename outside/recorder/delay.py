"""Distance between sites: their packets are routed into a tun device, and a process hands them back late."""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
JITTER = 0.05
LATE_S = 0.1
LONGEST_QUEUE_S = 0.2
SOURCE_SITE = 14  # the third byte of a packet's source address


def start(sites, round_trip_ms, uplink_mbit_s):
    """Returns a function that sets the uplinks anew, in Mbit/s. The process ends with the namespace."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"far", IFF_TUN | IFF_NO_PI))
    for setting, value in (("far/accept_local", "1"), ("far/rp_filter", "0"), ("all/rp_filter", "0")):
        Path("/proc/sys/net/ipv4/conf", setting).write_text(value)
    commands = [
        "link set far up txqueuelen 20000",
        "route add default dev far table 7",
        *(f"rule add pref 10 from {site} to {site} lookup local" for site in sites),
        "rule add pref 20 iif lo to 10.0.0.0/16 lookup 7",
        "rule add pref 30 lookup local",
        "rule del pref 0",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    arguments = map(str, (tun, round_trip_ms / 2000, uplink_mbit_s))
    line = subprocess.Popen([sys.executable, __file__, *arguments], pass_fds=[tun], stdin=subprocess.PIPE, text=True)
    return lambda mbit_s: print(mbit_s, file=line.stdin, flush=True)


def carry(tun, one_way_s, mbit_s):
    if os.geteuid() == 0 and Path("/proc/self/uid_map").read_text().split()[1] == "0":
        os.nice(-10)  # a late delay line is a cut that the record does not show
    waiting: list[tuple[float, bytes]] = []
    free_at: defaultdict[int, float] = defaultdict(float)
    while True:
        now = time.monotonic()
        if waiting and now - waiting[0][0] > LATE_S:
            print(f"the delay line ran {now - waiting[0][0]:.2f} s late", file=sys.stderr)
        while waiting and waiting[0][0] <= now:
            os.write(tun, heapq.heappop(waiting)[1])
        ready = select.select([tun, sys.stdin], [], [], waiting[0][0] - now if waiting else None)[0]
        if sys.stdin in ready:
            if not (setting := sys.stdin.readline()):
                return
            mbit_s = float(setting)
        if tun in ready:
            packet, now = os.read(tun, 2048), time.monotonic()
            site = packet[SOURCE_SITE]
            if free_at[site] - now <= LONGEST_QUEUE_S:
                free_at[site] = max(free_at[site], now) + len(packet) * 8e-6 / mbit_s
                heapq.heappush(waiting, (free_at[site] + one_way_s * random.uniform(1 - JITTER, 1), packet))


if __name__ == "__main__":
    carry(int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
