#!/usr/bin/env python3
"""Times QoS 1 publications on one topic, through brokers on loopback, and checks that all arrive."""

import argparse
import socket
import time
from concurrent.futures import ThreadPoolExecutor

TOPIC = b"\0\x08ops/rate"
CONNECT = bytes.fromhex("100c00044d515454040200000000")
PUBACK_BYTES = 4


def packet(kind: int, body: bytes) -> bytes:
    return bytes([kind, len(body)]) + body


def publication(number: int) -> bytes:
    packet_id = (number % 65535 + 1).to_bytes(2, "big")
    return packet(0x32, TOPIC + packet_id + b"%08d" % number)


def connect(port: int) -> socket.socket:
    client = socket.create_connection(("127.0.0.1", port), timeout=60)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.sendall(CONNECT)
    client.recv(4)
    return client


def publish(client: socket.socket, count: int, window: int) -> None:
    sent = answered_bytes = 0
    while answered_bytes < count * PUBACK_BYTES:
        allowed = min(count, answered_bytes // PUBACK_BYTES + window)
        client.sendall(b"".join(map(publication, range(sent, allowed))))
        sent = allowed
        answers = client.recv(65536)
        if not answers:
            raise SystemExit("the publisher was dropped")
        answered_bytes += len(answers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("publisher_port", type=int)
    parser.add_argument("subscriber_port", type=int)
    parser.add_argument("--count", type=int, default=40000)
    parser.add_argument("--window", type=int, default=1000, help="publications in flight")
    args = parser.parse_args()

    expected = b"".join(packet(0x30, TOPIC + b"%08d" % i) for i in range(args.count))
    subscriber = connect(args.subscriber_port)
    subscriber.sendall(packet(0x82, b"\0\1" + TOPIC + b"\0"))
    subscriber.recv(5)
    with ThreadPoolExecutor() as pool:
        heard = pool.submit(subscriber.makefile("rb").read, len(expected))
        started = time.monotonic()
        publish(connect(args.publisher_port), args.count, args.window)
        if heard.result() != expected:
            raise SystemExit("the subscriber did not get each once and in order")
    print(round(args.count / (time.monotonic() - started)), "a second")


if __name__ == "__main__":
    main()
