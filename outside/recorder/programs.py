"""The programs that use kept messages at one node. Each outlives its connections, and the node's restarts."""

import asyncio
import itertools
from pathlib import Path
from random import Random
from typing import Any

from .record import Record
from .session import Event, Session

GROUP = "orders"
MEAN_STAY_S = 15
TELLINGS = ("message", "kept", "logged")


class Program:
    role: str

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        self.node = node
        self.session: Session | None = None
        self.is_calm = False  # from then on it stays, and does all that it should
        self._record = record
        self._socket = socket
        self._random = random
        self._numbers = itertools.count()

    async def attend(self) -> None:
        while True:
            name = f"{self.node}.{self.role}{next(self._numbers)}"
            session = Session(self._record, name, self.node, self.role, self._hear)
            if await session.connect(self._socket):
                self.session = session
                await self._work(session)
                session.close()
            await asyncio.sleep(0.2)

    def request(self, op: str, **fields: Any) -> None:
        if self.session:
            self.session.request(op, group=GROUP, **fields)

    async def _stay(self, session: Session, mean_s: float | None = None) -> None:
        """Until the connection ends, or for a random time."""
        end = session.expect(lambda _: False)
        await asyncio.wait([end], timeout=mean_s and self._random.expovariate(1 / mean_s))
        if self.is_calm:
            await end

    async def _stay_away(self, session: Session) -> None:
        session.close()
        await asyncio.sleep(0 if self.is_calm else self._random.choice([0, 0, 1, 8]))

    async def _work(self, session: Session) -> None:
        raise NotImplementedError

    def _hear(self, event: Event) -> None:
        raise NotImplementedError


class Author(Program):
    """It keeps its node in the group, and after a lost connection repeats each send that has a token."""

    role = "author"

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        super().__init__(record, node, socket, random)
        self.members: set[str] = set()
        self.known: set[str] = set()  # all that it has seen in a view, on its node's present disk
        self.saved: dict[str, str] = {}  # the id of each label, on that disk
        self.open_sends: dict[str, str] = {}  # the label of each ref
        self.with_tokens: dict[str, Event] = {}  # the first request for each token, which is also its label
        self._unsaved: set[str] = set()  # tokens

    def send(self, label: str, **fields: Any) -> None:
        ref = f"{self.node}#{next(self._numbers)}"
        self.open_sends[ref] = label
        if fields.get("once") == label:
            self.with_tokens.setdefault(label, fields)
            self._unsaved.add(label)
        self.request("send", ref=ref, **fields)

    async def _work(self, session: Session) -> None:
        self.request("join", kept=False)
        for token in sorted(self._unsaved):
            self.send(token, **self.with_tokens[token])
        await self._stay(session)
        self.members, self.open_sends = set(), {}

    def _hear(self, event: Event) -> None:
        match event["event"]:
            case "view":
                self.members = {member.partition("/")[0] for member in event["members"]}
                self.known |= self.members
            case "saved":
                self.saved[label := self.open_sends[event["ref"]]] = event["kept_id"]
                self._unsaved.discard(label)
            case "outcome":
                self.open_sends.pop(event["ref"], None)


class Listener(Program):
    """It joins with no consumer, stays, and takes the late messages."""

    role = "listener"

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        super().__init__(record, node, socket, random)
        self.told: set[str] = set()  # labels

    async def _work(self, session: Session) -> None:
        self.request("join")
        await self._stay(session)

    def _hear(self, event: Event) -> None:
        if event["event"] in TELLINGS:
            self.told.add(event["id"])


class Follower(Program):
    """It comes and goes, and follows from its last cursor."""

    role = "follower"

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        super().__init__(record, node, socket, random)
        self.told: set[str] = set()  # labels, from its node's present disk
        self._cursor: dict[str, str] = {}

    async def _work(self, session: Session) -> None:
        self.request("follow", ref="follow", **self._cursor)
        await self._stay(session, MEAN_STAY_S)
        await self._stay_away(session)

    def _hear(self, event: Event) -> None:
        if "cursor" in event:
            self._cursor = {"after": event["cursor"]}
        if event["event"] == "logged":
            self.told.add(event["id"])


class Consumer(Program):
    """It comes and goes, acknowledges in any order, and now and then leaves that to its next connection."""

    role = "consumer"

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        super().__init__(record, node, socket, random)
        self._acknowledged: set[str] = set()  # labels
        self._told_here: set[str] = set()

    def has(self, label: str) -> bool:
        return label in self._acknowledged or label in self._told_here

    async def _work(self, session: Session) -> None:
        self.request("join", consumer="job")
        await self._stay(session, MEAN_STAY_S)
        if self._random.random() < 0.7:
            await session.ask("status", "status", groups=False, peers=False)  # the node has then read its acks
        if self.is_calm:
            await self._stay(session)
        self._told_here = set()
        await self._stay_away(session)

    def _hear(self, event: Event) -> None:
        if event["event"] in TELLINGS:
            self._told_here.add(event["id"])
        elif event["event"] != "gap" or "cursor" not in event:
            return
        if self._random.random() < 0.95:
            delay_s = self._random.choice([0, 0, 0.05, 1.5])
            asyncio.get_running_loop().call_later(delay_s, self._acknowledge, self.session, event)

    def _acknowledge(self, session: Session | None, event: Event) -> None:
        if not session or session.closed:
            return
        if event["event"] == "gap":
            self.request("ack", cursor=event["cursor"])
        else:
            self._acknowledged.add(event["id"])
            self.request("ack", id=event["kept_id"])


class Auditor(Program):
    """It comes last, lists what its node holds, and reads that as a new follower and as a new consumer."""

    role = "auditor"

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        super().__init__(record, node, socket, random)
        self.held: set[str] = set()  # labels
        self.consumed: set[str] = set()
        self.has_read = False

    async def _work(self, session: Session) -> None:
        await session.ask("log", "log_end", group=GROUP, ref="log")
        await session.ask("follow", "log_end", group=GROUP, ref="follow")
        self.request("join", consumer="new")
        self.has_read = True
        await self._stay(session)

    def _hear(self, event: Event) -> None:
        if event["event"] == "logged" and event["ref"] == "log":
            self.held.add(event["id"])
        elif event["event"] == "kept":
            self.consumed.add(event["id"])
