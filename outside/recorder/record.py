"""The record: a JSON object to a line, on one clock.

A request is written down before it is sent and an event after it is read. So if an event's line
precedes a request's, the event really came first, and most rules need no clock.
"""

import base64
import hashlib
import json
import time

MARK = "outside:"


def condense(body):
    """Replaces a payload by its form, its digest and the id that it starts with."""
    for form in ("text", "data"):
        if form in body:
            value = body.pop(form)
            raw = value.encode() if form == "text" else base64.b64decode(value)
            body["id"] = raw[len(MARK) : 80].partition(b"|")[0].decode(errors="replace")
            body["payload"] = f"{form}:{len(raw)}:{hashlib.sha256(raw).hexdigest()[:16]}"
    return body


class Record:
    def __init__(self, path):
        self._file = open(path, "w", encoding="utf-8")  # noqa: SIM115 (it stays open until close)
        self._start = time.monotonic()

    def now(self):
        return time.monotonic() - self._start

    def add(self, kind, **fields):
        line = {"t": round(self.now(), 4), "kind": kind, **fields}
        self._file.write(json.dumps(line, separators=(",", ":")) + "\n")

    def close(self):
        self._file.close()
