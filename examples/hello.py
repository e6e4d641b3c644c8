#!/usr/bin/env python3
"""Says hello to a group once someone else is in it: hello.py GROUP"""

import json
import os
import socket
import subprocess
import sys

group = sys.argv[1]
node = socket.socket(socket.AF_UNIX)
node.connect(os.environ.get("HARROW_SOCKET") or subprocess.check_output(["harrow", "status", "--socket-path"]).strip())


def request(**fields):
    node.sendall(json.dumps(fields).encode() + b"\n")


request(op="join", group=group, kept=False)  # docs/kept.md says how to take kept messages too
request(op="send", group=group, ref="1", text="hello from Python", min_members=2)

for line in node.makefile(encoding="utf-8"):
    match json.loads(line):
        case {"event": "view", "key_id": key, "members": members}:
            print("key", key, "for", *members)
        case {"event": "message", "from": sender, "proved": proved, "text": text}:
            print(f"{sender}: {text}" if proved else f"{sender} (unproved): {text}")
        case {"event": "outcome", "result": "stable" | "partial" as result}:
            print(result)
            sys.exit()
        case {"event": "outcome" | "error" | "left"} as failure:
            sys.exit(failure.get("reason", "it may or may not have arrived"))

sys.exit("the node went away")
