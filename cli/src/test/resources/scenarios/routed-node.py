"""Stands in for a node: calls every address that anybody has seen, and prints whom it hears."""

import json
import os
import socket
import sys
import threading
import time

NAME = os.environ["HARROW_LAB_NODE"]
OPTIONS = list(zip(sys.argv[1::2], sys.argv[2::2], strict=True))
known = {value for option, value in OPTIONS if option == "--peer"}
heard = {NAME}
udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
udp.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
udp.bind(("0.0.0.0", 7400))


def serve_the_lab():
    # Time 0 must not come before all six are running.
    while NAME.startswith("hq") and len(heard) < 6:
        time.sleep(0.1)
    server = socket.socket(socket.AF_UNIX)
    server.bind(dict(OPTIONS)["--socket"])
    server.listen()
    lab = server.accept()[0]
    lab.sendall(b'{"event":"hello"}\n')
    me = NAME + "/1"
    view = {"view": me, "key_id": me, "me": me, "members": [me], "moved_with": [me]}
    for line in lab.makefile():
        event = "view" if json.loads(line)["op"] == "join" else "status"
        answer = json.dumps({"event": event, "group": "alone", **view})
        lab.sendall(answer.encode() + b"\n")


def call():
    while True:
        addresses = list(known)
        for address in [*addresses, "255.255.255.255:7400"]:
            host, port = address.split(":")
            way = "broadcast" if host.startswith("255") else "unicast"
            words = json.dumps([NAME, way, time.monotonic(), addresses])
            try:
                udp.sendto(words.encode(), (host, int(port)))
            except OSError:
                print("no address just now", flush=True)
        time.sleep(0.1)


threading.Thread(target=serve_the_lab, daemon=True).start()
threading.Thread(target=call, daemon=True).start()
while True:
    data, (host, port) = udp.recvfrom(2000)
    name, way, sent, addresses = json.loads(data)
    heard.add(name)
    known.update([*addresses, f"{host}:{port}"])
    took_ms = int((time.monotonic() - sent) * 1000)
    print(way, name, host, port, took_ms, flush=True)
