#!/usr/bin/env python3
"""Times one sender through each kind of client, on three nodes, and checks that all arrives.

It prints messages a second. Run it as root: it makes a network namespace of its own.
"""

import argparse
import base64
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Semaphore

HERE = Path(__file__).resolve().parent
GROUP = "ops"
SIZES = [(256, "text"), (4096, "text"), (61440, "text"), (61440, "data")]
OPEN_BYTES = 768 << 10  # A little less than a node holds for one group.
BATCHES = 8
LINES = 500_000
PUBLICATIONS = {20: 20_000, 1000: 300_000}  # By the number in flight.


class Network:
    def __init__(self, launcher: Path, home: Path, stack: ExitStack) -> None:
        self.launcher = launcher
        self.home = home
        self.stack = stack
        self.pids: list[int] = []
        names = ["n0", "n1", "n2"]
        output(launcher, "ca", "init", home / "ca")
        output(
            launcher,
            "ca",
            "issue",
            home / "ca",
            "--groups",
            GROUP,
            "--out",
            home,
            *names,
        )
        for i, name in enumerate(names):
            self.start(
                *(launcher, "node", "--credentials", home / name, "--group", GROUP),
                *("--listen", f"127.0.0.1:{7400 + i}", "--peer", "127.0.0.1:7400"),
                *("--state", home / f"state{i}", "--socket", self.path(i)),
            )
        for i in range(len(names)):
            self.join(i).close()
        self.settle()

    def settle(self) -> None:
        """Waits until the nodes have finished warming up, and use under a fifth of a core."""
        before, ticks = -100, 0
        while ticks - before > 20:
            time.sleep(1)
            stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in self.pids]
            before, ticks = ticks, sum(int(stat[13]) + int(stat[14]) for stat in stats)

    def path(self, node: int) -> str:
        return str(self.home / f"{node}.sock")

    def start(self, *words: object) -> None:
        with (self.home / "log").open("a") as log:
            process = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        self.pids.append(process.pid)

    def join(self, node: int) -> socket.socket:
        link = dial(socket.AF_UNIX, self.path(node))
        link.sendall(json.dumps({"op": "join", "group": GROUP}).encode() + b"\n")
        for line in link.makefile("rb", buffering=0):
            if len(json.loads(line).get("members", [])) == 3:
                return link
        raise SystemExit("a node has stopped")


def output(*words: object) -> str:
    done = subprocess.run(
        list(map(str, words)), capture_output=True, text=True, check=False
    )
    if done.returncode:
        raise SystemExit(f"{words[0]} failed: {done.stderr}")
    return done.stdout.strip()


def dial(family: int, address: str | tuple[str, int]) -> socket.socket:
    for _ in range(300):
        link = socket.socket(family)
        link.settimeout(60)
        if link.connect_ex(address) == 0:
            return link
        link.close()
        time.sleep(0.1)
    raise SystemExit(f"nothing listens at {address}")


def flood(link: socket.socket, size: int, form: str, seconds: float) -> int:
    """Writes lines that are ready, and only counts the answers, so that the node is the limit."""
    body = "x" * size if form == "text" else base64.b64encode(b"x" * size).decode()
    count = max(1, OPEN_BYTES // BATCHES // (size + 128))
    line = json.dumps({"op": "send", "group": GROUP, "ref": "r", form: body}) + "\n"
    batch = line.encode() * count
    room = Semaphore(OPEN_BYTES // (count * (size + 128)))
    began = time.monotonic()

    def send() -> int:
        sent = 0
        while time.monotonic() - began < seconds and room.acquire(timeout=60):
            link.sendall(batch)
            sent += count
        link.sendall(line.replace('"r"', '"!"').replace(body, "").encode())
        return sent

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send)
        stable, rest, ended = 0, b"", False
        while not ended:
            if not (chunk := link.recv(1 << 18)):
                raise SystemExit("the node hung up")
            lines, _, rest = (rest + chunk).rpartition(b"\n")
            before, stable = stable, stable + lines.count(b'"result":"stable"')
            for _ in range(stable // count - before // count):
                room.release()
            ended = b"!" in lines
        if stable != sending.result() + 1:
            raise SystemExit("not every message was stable")
    return round(stable / (time.monotonic() - began))


def time_socket(net: Network, seconds: float) -> None:
    with net.join(1) as link:
        flood(link, *SIZES[0], seconds)
        for size, form in SIZES:
            print(f"socket, {size} bytes of {form}:", flood(link, size, form, seconds))


def time_library(net: Network, seconds: float) -> None:
    image = net.launcher.parent.parent
    java = (
        image / "runtime/bin/java",
        "-cp",
        image / "lib/harrow.jar",
        HERE / "Rate.java",
    )
    for size, form in SIZES:
        rate = output(*java, net.path(1), GROUP, size, form, seconds)
        print(f"library, {size} bytes of {form}:", rate)


def time_pub(net: Network, _: float) -> None:
    """From pub's start until sub has printed the last line."""
    text = b"".join(b"%0255d\n" % i for i in range(LINES))
    words = [
        str(net.launcher),
        "sub",
        GROUP,
        "--count",
        str(LINES),
        "--socket",
        net.path(2),
    ]
    sub = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    net.stack.callback(sub.kill)
    assert sub.stdout and sub.stderr
    sub.stderr.readline()
    (net.home / "lines").write_bytes(text)
    same = subprocess.Popen(["cmp", "-", net.home / "lines"], stdin=sub.stdout)
    began = time.monotonic()
    pipeline = 'cat "$1" | "$0" pub "$2" --socket "$3" | grep -c "stable: reached"'
    stable = output(
        "sh", "-c", pipeline, net.launcher, net.home / "lines", GROUP, net.path(1)
    )
    if same.wait(60) or int(stable) != LINES:
        raise SystemExit("not every line was delivered and stable")
    print("pub to sub:", round(LINES / (time.monotonic() - began)))


def time_bridge(net: Network, _: float) -> None:
    settings = net.home / "mosquitto.conf"
    settings.write_text(
        "listener 1880 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\nset_tcp_nodelay true\n"
    )
    net.start("mosquitto", "-c", settings)
    for node in 1, 2:
        door = ("--listen", f"127.0.0.1:{1880 + node}", "--socket", net.path(node))
        net.start(net.launcher, "mqtt", "--group", GROUP, *door)
    for port in 1880, 1881, 1882:
        dial(socket.AF_INET, ("127.0.0.1", port)).close()
    script = (sys.executable, HERE.parent.parent / "bridge/scripts/rate.py")
    output(*script, 1881, 1882)
    for window, count in PUBLICATIONS.items():
        for name, ports in ("bridge", (1881, 1882)), ("Mosquitto", (1880, 1880)):
            rate = output(
                *script, *ports, "--window", window, "--count", count
            ).split()[0]
            print(f"{name}, {window} in flight:", rate)


CLIENTS = {
    "socket": time_socket,
    "library": time_library,
    "pub": time_pub,
    "bridge": time_bridge,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "launcher", type=Path, help="such as target/images/current/bin/harrow"
    )
    parser.add_argument("--only", nargs="+", choices=CLIENTS, default=list(CLIENTS))
    parser.add_argument("--seconds", type=float, default=2, help="of each flood")
    args = parser.parse_args()
    if os.environ.get("RATES_ISOLATED") != "1":
        os.environ["RATES_ISOLATED"] = "1"
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv])
    output("ip", "link", "set", "lo", "up", "mtu", 1500)
    with tempfile.TemporaryDirectory() as home, ExitStack() as stack:
        net = Network(args.launcher.resolve(), Path(home), stack)
        for name in args.only:
            CLIENTS[name](net, args.seconds)


if __name__ == "__main__":
    main()
