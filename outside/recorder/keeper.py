"""A client of the store. It has a group and kinds of line of its own, so the rules about sends pass it by."""

import asyncio
import json
from typing import Any, cast

from . import programs
from .record import MARK, Record, condense

GROUP = "values"
ROLL = ("view", "members", "missing", "missing_complete", "passing")


class Keeper(asyncio.Protocol):
    _transport: asyncio.Transport  # once it is connected

    def __init__(self, record: Record, name: str, node: str) -> None:
        self.name = name
        self.node = node
        self.stamps: dict[str, str] = {}  # the highest of each key that its node's disk has told
        self.live: dict[str, str] = {}  # and the highest that came as a message
        self.members: set[str] = set()
        self.claims: list[str] = []
        self.unanswered: dict[str, str] = {}  # the op of each ref
        self.stored: set[str] = set()  # refs
        self.views_reported: set[str] = set()  # those of any group in which a status has named missing devices
        self.caught_up = False
        self.joined = False
        self.closed = False
        self._record = record
        self._rest = b""
        self._serial = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._note("open")
        self.joined = True
        self.request("join")
        self.request("watch")

    def connection_lost(self, error: Exception | None) -> None:
        self.close()

    def data_received(self, data: bytes) -> None:
        *lines, self._rest = (self._rest + data).split(b"\n")
        for line in lines:
            if not self.closed:
                self._hear(condense(json.loads(line)))

    def _hear(self, event: dict[str, Any]) -> None:
        event.pop("audit", None)
        if event["event"] == "status":
            rolls = {each["group"]: {field: each.get(field) for field in ROLL} for each in event["groups"]}
            rolls.pop(programs.GROUP, None)  # its joins are not among the lines that the rules about rolls read
            self.views_reported |= {each["view"] for each in rolls.values() if each["missing"]}
            event = {"event": "status", "revoked": event["revoked"], "rolls": rolls}
        self._note("in", body=event)
        match event["event"]:
            case "view":
                self.members = {member.partition("/")[0] for member in event["members"]}
                self.request("status")
            case "value":
                self.stamps[event["key"]] = event["stamp"]
            case "message" if "key" in event:
                self.live[event["key"]] = max(event["stamp"], self.live.get(event["key"], ""))
            case "caught_up":
                self.caught_up = True
            case "outcome":
                self.unanswered.pop(event["ref"], None)
            case "stored" if self.unanswered.get(event["ref"]) != "put":
                self.stored.add(event["ref"])
                self.unanswered.pop(event["ref"], None)

    def has_been_told_all(self) -> bool:
        return self.caught_up and all(self.stamps.get(key, "") >= stamp for key, stamp in self.live.items())

    def request(self, op: str, **fields: Any) -> None:
        if not self.closed:
            body = {"op": op} if op == "status" else {"op": op, "group": GROUP, **fields}
            line = json.dumps(body).encode() + b"\n"
            self._note("out", body=condense(body))
            self._transport.write(line)

    def write(self, op: str, size: int | None = None, **fields: Any) -> str:
        """Makes a put, a claim or a release, with a payload that starts with its ref if it has a size."""
        self._serial += 1
        ref = f"{self.name}#{self._serial}"
        self.unanswered[ref] = op
        self.request(op, ref=ref, **fields, **({} if size is None else {"text": f"{MARK}{ref}|".ljust(size, ".")}))
        return ref

    def close(self) -> None:
        if not self.closed:
            self._note("close")
            self.closed, self.joined = True, False
            self._transport.abort()

    def _note(self, what: str, **fields: Any) -> None:
        self._record.add(f"keeper_{what}", client=self.name, node=self.node, **fields)
