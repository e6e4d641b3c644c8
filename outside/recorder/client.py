"""One connection to a node's socket, with everything that crosses it written down."""

import asyncio
import json
from collections import defaultdict, namedtuple

from .record import condense

OpenView = namedtuple("OpenView", "id names")


class Client(asyncio.Protocol):
    _transport: asyncio.Transport  # once it is connected

    def __init__(self, record, name, node, groups, positions):
        self.name = name
        self.node = node
        self.groups = groups
        self.joined = set()
        self.open_sends = set()
        self.views = defaultdict(list)
        self.open_views = {}
        self.delivered_at = {}  # the last time in each group
        self.statuses_owed = 0
        self.on_confirmed_leave = lambda group: None
        self.stalled = False
        self.closed = False
        self._record = record
        self._positions = positions  # how far its node's clients have heard each group
        self._rest = b""
        self._serial = 0

    def connection_made(self, transport):
        self._transport = transport
        self._record.add("open", client=self.name, node=self.node)
        for group in self.groups:
            self.join(group)

    def connection_lost(self, error):
        if not self.closed:
            self._end("node")

    def data_received(self, data):
        *lines, self._rest = (self._rest + data).split(b"\n")
        for line in lines:
            event = condense(json.loads(line))
            if event["event"] == "status":
                unlisted = {each["group"]: each["unlisted"] for each in event["groups"] if each["group"] in self.groups}
                held = {each["group"]: each["held_because"] for each in event["groups"] if each.get("held_because")}
                kept = {field: event.get(field) for field in ("event", "revoked", "site", "uplink")}
                event = kept | {"unlisted": unlisted, "held_because": held}
            self._record.add("in", client=self.name, body=event)
            self._react(event)

    def _react(self, event):
        if event["event"] in ("view", "message"):
            seq = event["seq"] if "seq" in event else event["next_seq"] - 1
            self._positions[event["group"]] = {"after_view": event["view"], "after_seq": seq}
        if event["event"] == "message":
            self.delivered_at[event["group"]] = self._record.now()
        if event["event"] in ("outcome", "error"):
            self.open_sends.discard(event.get("ref"))
        elif event["event"] == "view":
            self.views[event["group"]].append(event["view"])
            names = frozenset(member.partition("/")[0] for member in event["members"])
            self.open_views[event["group"]] = OpenView(event["view"], names)
        elif event["event"] in ("rekeying", "left"):
            self.open_views.pop(event["group"], None)
        elif event["event"] == "status":
            self.statuses_owed -= 1
        if event["event"] == "left" and event["confirmed"]:
            self.on_confirmed_leave(event["group"])
        if event["event"] == "left" and event["reason"] == "slow" and event["group"] in self.joined:
            self.join(event["group"])

    def request(self, op, **fields):
        if self.closed:
            return
        self.statuses_owed += op == "status"
        body = {"op": op, **fields}
        line = json.dumps(body, ensure_ascii=False).encode() + b"\n"
        self._record.add("out", client=self.name, body=condense(body) if op == "send" else body)
        self._transport.write(line)

    def join(self, group):
        self.joined.add(group)
        self.request("join", group=group, **self._positions.get(group, {}))

    def leave(self, group):
        self.joined.discard(group)
        self.request("leave", group=group)

    def send(self, group, make_payload, **options):
        self._serial += 1
        ref = f"{self.name}#{self._serial}"
        self.open_sends.add(ref)
        self.request("send", group=group, ref=ref, **make_payload(ref), **options)
        return ref

    def stall(self):
        if not self.closed:
            self.stalled = True
            self._record.add("stall", client=self.name)
            self._transport.pause_reading()

    def read_again(self):
        if self.stalled and not self.closed:
            self.stalled = False
            self._record.add("read", client=self.name)
            self._transport.resume_reading()

    def close(self):
        if not self.closed:
            self._end("client")
            self._transport.abort()

    def _end(self, by):
        self.closed = True
        self._record.add("close", client=self.name, by=by)
