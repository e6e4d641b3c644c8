"""A record, sorted by client, view and send. `line` is always a line's number in the record."""

from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from sys import intern
from typing import Any

from .keepers import Keepers
from .orders import Orders

Delivery = namedtuple("Delivery", "line t view seq sender id payload proved")
Violation = namedtuple("Violation", "text lines")

ABSENT: Any = None  # where a line has the field, it holds any JSON value


class Entry:
    """A line of the record, with its body's fields beside its own. An absent field reads as None."""

    line: int
    t: float
    kind: str
    next_seq: int  # of a view
    ended: float  # of a view, once deadlines.installs has looked at it
    client = op = event = group = view = missing = reason = confirmed = hold_ms = min_members = ABSENT
    node = protocol = audit = unlisted = priority = site = sites = held_because = ABSENT
    proved = after_view = false_receipts = id = payload = ref = result = me = members = disk = clients = ABSENT
    key = stamp = author = clear = cleared = claim = name = fire = rolls = revoked = noted_by = began = code = ABSENT
    kept_id = stored = devices = role = keep_s = once = repeat = may_repeat = conflicts = unordered = cursor = ABSENT
    clock_ms = expires_ms = fresh_ms = gaps = failure = ABSENT

    def __init__(self, number, line):
        body = line.pop("body", {})
        self.sender = body.pop("from", None)
        self.__dict__.update(line, line=number, **body)


@dataclass(eq=False)
class Client:
    name: str
    node: str
    life: int
    said: list = field(default_factory=list)  # requests other than sends
    heard: list = field(default_factory=list)  # events other than messages and outcomes
    current: dict = field(default_factory=dict)
    first_event: Entry | None = None
    closed: Entry | None = None


@dataclass(eq=False)
class Stay:
    """One client's time in one view."""

    client: Client
    view: Entry
    before: "Stay | None" = None
    after: "Stay | None" = None
    rekeying: Entry | None = None
    left: Entry | None = None
    deliveries: list = field(default_factory=list)
    gaps: list = field(default_factory=list)

    @property
    def last_seq(self):
        return self.deliveries[-1].seq if self.deliveries else self.view.next_seq - 1


@dataclass(eq=False)
class Send:
    client: Client
    request: Entry
    stay: Stay | None  # the last view that its client had heard of
    outcomes: list = field(default_factory=list)
    delivery: Delivery | None = None  # the first, anywhere


def name_of(member):
    return member.partition("/")[0]


class History:
    def __init__(self, lines):
        self.clients = {}
        self.stays = []
        self.by_view = defaultdict(list)
        self.by_member = defaultdict(list)
        self.sends = {}
        self.strays = []  # events that belong to no membership or send
        self.events = []  # everything but sends, messages, outcomes and status
        self.keepers = Keepers()
        self.orders = Orders()
        self._lives = defaultdict(int)
        for number, line in enumerate(lines, 1):
            self._take(Entry(number, line))
        self.grants = self.of_kind("plan")[0].grants
        (self.end,) = self.of_kind("end")

    def of_kind(self, *kinds):
        return [entry for entry in self.events if entry.kind in kinds]

    def stays_of(self, member, view):
        return [stay for stay in self.by_view[view] if stay.view.me == member]

    def life_at(self, entry):
        return sum(start.node == entry.node and start.line < entry.line for start in self.of_kind("start"))

    def spans(self, start, stop, key):
        """When each node was paused, or each client stalled."""
        spans = defaultdict(list)
        for entry in self.of_kind(start, stop):
            if entry.kind == start:
                spans[getattr(entry, key)].append([entry.t, self.end.t])
            else:
                spans[getattr(entry, key)][-1][1] = entry.t
        return spans

    def _take(self, entry):
        if self.events and self.events[-1].kind == "end":
            return
        self.orders.take(entry)
        if entry.kind.startswith("order_"):
            return
        self.keepers.take(entry)
        if entry.kind.startswith("keeper_"):
            return
        if entry.kind == "start":
            self._lives[entry.node] += 1
        elif entry.kind == "open":
            self.clients[entry.client] = Client(entry.client, entry.node, self._lives[entry.node])
        elif entry.kind == "close":
            self.clients[entry.client].closed = entry
        elif entry.op == "send":
            client = self.clients[entry.client]
            self.sends[entry.ref] = Send(client, entry, client.current.get(entry.group))
        elif entry.kind == "out":
            self.clients[entry.client].said.append(entry)
        elif entry.kind == "in":
            client = self.clients[entry.client]
            client.first_event = client.first_event or entry
            self._hear(client, entry)
        if (entry.op or entry.event) not in ("send", "message", "outcome", "status"):
            self.events.append(entry)

    def _hear(self, client, entry):
        stay = client.current.get(entry.group)
        if entry.event == "message" and stay:
            sender, ref, payload = map(intern, (entry.sender, entry.id, entry.payload))
            delivery = Delivery(entry.line, entry.t, intern(entry.view), entry.seq, sender, ref, payload, entry.proved)
            stay.deliveries.append(delivery)
            if send := self.sends.get(entry.id):
                send.delivery = send.delivery or delivery
        elif entry.event == "outcome" and entry.ref in self.sends and self.sends[entry.ref].client is client:
            self.sends[entry.ref].outcomes.append(entry)
        elif entry.event in ("message", "outcome"):
            self.strays.append(entry)
        else:
            client.heard.append(entry)
            if entry.event == "view":
                self._install(Stay(client, entry, before=stay))
            elif entry.event == "rekeying" and stay:
                stay.rekeying = stay.rekeying or entry
            elif entry.event == "gap" and stay:
                stay.gaps.append(entry)
            elif entry.event == "left" and stay:
                client.current.pop(entry.group).left = entry

    def _install(self, stay):
        if stay.before:
            stay.before.after = stay
        stay.client.current[stay.view.group] = stay
        self.stays.append(stay)
        self.by_view[stay.view.view].append(stay)
        self.by_member[stay.view.group, stay.view.me].append(stay)
