"""What the programs of kept messages said and heard. A line's `id` is the label that its payload starts with."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .history import Entry

TELLINGS = ("message", "kept", "logged")
LASTING_S = 3600


@dataclass(eq=False)
class Session:
    """One connection of an author, a listener, a follower, a consumer or the auditor that comes last."""

    node: str
    role: str
    opened: "Entry"
    start: "Entry"  # of its node's process
    disk: int  # how many its node had lost by then
    lines: list["Entry"] = field(default_factory=list)


@dataclass(eq=False)
class Attempt:
    """One `send`."""

    session: Session
    request: "Entry"
    saved: "Entry | None" = None
    outcome: "Entry | None" = None

    @property
    def was_refused(self) -> bool:
        return bool(self.outcome and self.outcome.result == "refused")


@dataclass(eq=False)
class Order:
    """One payload. With a token it may have been sent several times."""

    send: "Entry"  # the first
    owed: set[str]  # those whom its author's disk had seen in a view by then
    attempts: list[Attempt] = field(default_factory=list)
    tellings: list["Entry"] = field(default_factory=list)
    successor: "Order | None" = None  # its author's next with that key

    @property
    def author(self) -> str:
        return self.send.node

    @property
    def is_brief(self) -> bool:
        return self.send.keep_s < LASTING_S

    @property
    def stands(self) -> bool:
        return not self.is_brief and not self.successor

    @property
    def saving(self) -> "tuple[Attempt, Entry] | None":
        """The attempt that made it, and its `saved`, unless there may have been another."""
        made = [each for each in self.attempts if not each.was_refused and not (each.saved and each.saved.repeat)]
        return (made[0], made[0].saved) if len(made) == 1 and made[0].saved else None

    def precedes(self, other: "Order") -> bool:
        """Whether it surely comes before another of its author's."""
        if not (mine := self.saving):
            return False
        if (theirs := other.saving) and theirs[0].session is mine[0].session:
            return mine[0].request.line < theirs[0].request.line
        return mine[1].line < other.send.line


class Orders:
    def __init__(self) -> None:
        self.sessions: dict[str, Session] = {}
        self.attempts: dict[str, Attempt] = {}  # by ref
        self.by_label: dict[str, Order] = {}
        self.lines: list[Entry] = []  # all requests and events
        self.calm: Entry | None = None
        self.logs: dict[str, dict[str, Entry]] = defaultdict(dict)  # what each node held at the end, by label
        self.misdated: set[str] = set()  # the nodes whose wall clocks have been wrong
        self._has_ended = False
        self._starts: dict[str, Entry] = {}
        self._losses: dict[str, list[Entry]] = defaultdict(list)
        self._troubles: dict[str, list[Entry]] = defaultdict(list)
        self._known: dict[str, set[str]] = defaultdict(set)
        self._latest: dict[tuple[str, str], Order] = {}

    def take(self, entry: "Entry") -> None:
        if self._has_ended:
            return
        match entry.kind:
            case "start":
                if entry.disk != "kept" and entry.node in self._starts:
                    self._losses[entry.node].append(entry)
                    self._known[entry.node].clear()
                self._starts[entry.node] = entry
            case "disk_fault":
                self._troubles[entry.node].append(entry)
            case "clock":
                self.misdated.add(entry.node)
            case "order_calm":
                self.calm = entry
            case "order_end":
                self._has_ended = True
            case "order_open":
                disk = len(self._losses[entry.node])
                self.sessions[entry.client] = Session(entry.node, entry.role, entry, self._starts[entry.node], disk)
            case "order_in" | "order_out":
                self._take_line(self.sessions[entry.client], entry)

    def _take_line(self, session: Session, entry: "Entry") -> None:
        self.lines.append(entry)
        session.lines.append(entry)
        if entry.op == "send":
            self._take_send(Attempt(session, entry))
        elif entry.event in ("saved", "outcome"):
            setattr(self.attempts[entry.ref], entry.event, entry)
        elif entry.event == "view" and session.role == "author":
            self._known[entry.node].update(member.partition("/")[0] for member in entry.members)
        elif entry.event in TELLINGS and entry.id in self.by_label:
            self.by_label[entry.id].tellings.append(entry)
            if entry.ref == "log":
                self.logs[entry.node][entry.id] = entry

    def _take_send(self, attempt: Attempt) -> None:
        send = attempt.request
        self.attempts[send.ref] = attempt
        order = self.by_label.setdefault(send.id, Order(send, set(self._known[send.node])))
        order.attempts.append(attempt)
        if send.key:
            if earlier := self._latest.get((send.node, send.key)):
                earlier.successor = order
            self._latest[send.node, send.key] = order

    def has_lost_disk(self, node: str, since: float = 0, until: float = inf) -> bool:
        """Between those lines."""
        return any(since < start.line < until for start in self._losses[node])

    def has_been_damaged(self, node: str) -> bool:
        return any(start.disk == "damaged" for start in self._losses[node])

    def had_disk_fault(self, node: str, since: float, until: float) -> bool:
        return any(since < fault.line < until for fault in self._troubles[node])

    def survives(self, order: Order) -> bool:
        """Whether it was on a disk that has not been lost since."""
        signs = [each.saved for each in order.attempts if each.saved and not each.saved.repeat]
        signs += [each for each in order.tellings if each.event == "logged"]
        return any(not self.has_lost_disk(each.node, each.line) for each in signs)

    def programs(self, role: str) -> Iterator[tuple[str, list[Session]]]:
        """Each node's sessions of one role, in order."""
        by_node = defaultdict(list)
        for session in self.sessions.values():
            if session.role == role:
                by_node[session.node].append(session)
        return iter(by_node.items())

    def followings(self) -> Iterator[tuple[str, list["Entry"]]]:
        """All that one `follow` was told over its connections: a follower from one disk, or an auditor."""
        found: dict[tuple[str, str, int], list[Entry]] = defaultdict(list)
        for session in self.sessions.values():
            told = [each for each in session.lines if each.event and each.ref == "follow"]
            found[session.node, session.role, session.disk] += told
        return ((node, told) for (node, _, _), told in found.items() if told)
