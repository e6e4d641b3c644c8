#!/usr/bin/env python3
"""Sends each line of its input as a kept order, exactly once: orders.py GROUP BATCH <FILE

It keeps no state. If it or its node is killed, run it again with the same BATCH and FILE.
"""

import json
import os
import socket
import subprocess
import sys

group, batch = sys.argv[1:]
node = socket.socket(socket.AF_UNIX)
node.connect(os.environ.get("HARROW_SOCKET") or subprocess.check_output(["harrow", "status", "--socket-path"]).strip())
events = map(json.loads, node.makefile(encoding="utf-8"))


def request(**fields):
    node.sendall(json.dumps(fields).encode() + b"\n")


def keep(token, text):
    request(op="send", group=group, ref=token, text=text, keep_s=24 * 3600, once=token)
    for event in events:
        if event["event"] == "saved":
            return event
        if event["event"] in ("error", "left") or event.get("ref") == token:
            sys.exit(event["reason"])
    sys.exit("the node went away")


if "once" not in next(events).get("supports", {}).get("send", ()):
    sys.exit("this node is too old")
request(op="join", group=group, kept=False)
for number, line in enumerate(sys.stdin, 1):
    if not line.endswith("\n") and not sys.stdin.seekable():
        sys.exit(f"line {number} has no newline, and may have been cut short")
    saved = keep(f"{batch}:{number}", line.removesuffix("\n"))
    if saved.get("may_have_lapsed"):
        sys.exit(f"line {number} was not sent: its token was used long ago")
    print(saved["id"], "saved before" if saved.get("repeat") else "saved", flush=True)
