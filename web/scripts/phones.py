#!/usr/bin/env python3
"""Measures `harrow web`: invited phones type lines over TLS at one of two real nodes, and all read all."""

import argparse
import asyncio
import contextlib
import json
import os
import re
import ssl
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

HARROW = str(Path(__file__).resolve().parents[2] / "harrow")
Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Phone:
    def __init__(self, port: int, token: str) -> None:
        self.port = port
        self.token = token
        self.run = ""
        self.rev = 0
        self.in_touch = asyncio.Event()
        self.waits: list[float] = []

    async def connect(self) -> Streams:
        tls = ssl.create_default_context(cafile="cert.pem")
        return await asyncio.open_connection("127.0.0.1", self.port, ssl=tls, server_hostname="web")

    async def post(self, streams: Streams, verb: str, body: dict[str, Any]) -> bytes:
        """Returns the head of the answer."""
        text = json.dumps(body)
        streams[1].write(
            f"POST /api/{verb} HTTP/1.1\r\nHost: web\r\nAuthorization: Bearer {self.token}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()
        )
        return await streams[0].readuntil(b"\r\n\r\n")

    async def feed(self) -> AsyncIterator[dict[str, Any]]:
        reader, writer = await self.connect()
        await self.post((reader, writer), "feed", {"run": "", "after": 0})
        while True:
            chunk = await reader.readexactly(int(await reader.readline(), 16) + 2)
            for line in chunk.strip().split(b"\n"):
                yield json.loads(line)

    async def read(self, lines: int, typed: dict[str, float]) -> list[str]:
        """Returns the texts in the order in which the page would show them."""
        placed: dict[int, str] = {}
        async for item in self.feed():
            self.run = item.get("run", self.run)
            self.rev = item.get("rev", self.rev)
            if item["type"] == "group" and item["here"]["count"] == 2 and item["complete"]:
                self.in_touch.set()
            if item["type"] == "line" and item["n"] not in placed:
                placed[item["n"]] = item["text"]
                self.waits.append(time.monotonic() - typed[item["text"]])
            if len(placed) == lines:
                break
        return [placed[n] for n in sorted(placed)]

    async def write(self, due: dict[int, float], typed: dict[str, float]) -> None:
        streams = await self.connect()
        for number, at in due.items():
            await asyncio.sleep(at - time.monotonic())
            text = f"Line {number}: the bridge at km 14 is out, so take the ridge road."
            line = {"id": f"{number:08}", "run": self.run, "since": self.rev, "group": "ops", "text": text, "photo": ""}
            typed[text] = time.monotonic()
            while True:
                head = await self.post(streams, "say", line)
                reason = await streams[0].readline()
                if head.startswith(b"HTTP/1.1 202"):
                    break
                assert head.startswith(b"HTTP/1.1 503"), reason
                await asyncio.sleep(0.1)


async def measure(options: argparse.Namespace, tokens: list[str]) -> None:
    typed: dict[str, float] = {}
    phones = [Phone(options.port, token) for token in tokens]
    reading = asyncio.gather(*(phone.read(options.lines, typed) for phone in phones))
    await asyncio.gather(*(phone.in_touch.wait() for phone in phones))
    began = time.monotonic()
    await asyncio.gather(
        *(
            phone.write({n: began + n / options.rate for n in range(i, options.lines, len(phones))}, typed)
            for i, phone in enumerate(phones)
        )
    )
    shown = await reading
    waits = sorted(1000 * wait for phone in phones for wait in phone.waits)
    print(f"{len(phones)} phones, {options.lines} lines in {time.monotonic() - began:.0f} s")
    print(f"typed to shown: median {waits[len(waits) // 2]:.0f} ms, p99 {waits[len(waits) * 99 // 100]:.0f} ms")
    began = time.monotonic()
    shown += await asyncio.gather(*(Phone(options.port, token).read(options.lines, typed) for token in tokens))
    print(f"all reloading at once: {time.monotonic() - began:.1f} s")
    assert sorted(shown[0]) == sorted(typed), "a line was lost or repeated"
    assert all(each == shown[0] for each in shown), "two phones differ"


def run(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=50)
    parser.add_argument("--lines", type=int, default=10_000, help="in all")
    parser.add_argument("--rate", type=float, default=100, help="lines a second, in all")
    parser.add_argument("--port", type=int, default=17480, help="the first of three, on loopback")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        os.chdir(scratch)
        os.environ["XDG_STATE_HOME"] = scratch

        def start(words: str, log: str) -> int:
            output = stack.enter_context(open(log, "w"))
            process = stack.enter_context(subprocess.Popen([HARROW, *words.split()], stderr=output))
            stack.callback(process.kill)
            return process.pid

        run(HARROW, "ca", "init", "ca")
        run(HARROW, "ca", "issue", "ca", "--groups", "ops", "--out", ".", "ana", "ben")
        run("openssl", "req", "-x509", "-nodes", "-subj", "/CN=web", "-keyout", "key.pem", "-out", "cert.pem")
        for name, own, other in ("ana", 1, 2), ("ben", 2, 1):
            addresses = f"--listen 127.0.0.1:{options.port + own} --peer 127.0.0.1:{options.port + other}"
            start(f"node --credentials {name} --socket {name}.sock --group ops {addresses}", name + ".log")
        web = start(f"web --socket ana.sock --listen 127.0.0.1:{options.port} --tls-cert cert.pem --tls-key key.pem", "log")
        deadline = time.monotonic() + 60
        while "The page is at" not in (log := Path("log").read_text()):
            assert time.monotonic() < deadline, log
            time.sleep(0.1)
        tokens = [run(HARROW, "web", "invite", f"Person {i}").split("#t=")[1] for i in range(options.phones)]
        asyncio.run(asyncio.wait_for(measure(options, tokens), 120 + 2 * options.lines / options.rate))
        ticks = sum(map(int, Path(f"/proc/{web}/stat").read_text().split()[13:15]))
        peak_kb = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{web}/status").read_text())[0])
        print(f"the server: {ticks / os.sysconf('SC_CLK_TCK'):.0f} s of processor time, at most {peak_kb // 1024} MB")


if __name__ == "__main__":
    main()
