"""Kept messages, which go on through every fault in a group and kinds of line of their own."""

import asyncio
import itertools
import json
from pathlib import Path
from random import Random
from typing import Any

from .record import MARK, Record, condense

GROUP = "orders"
SENDS_PER_S = 4
KEEP_S = 3600
NEWCOMER_AFTER = 20  # so many have been saved before the last device first joins
PATIENCE_S = 120  # only so that a hang ends; the rules then say what is wrong


class Post:
    """One node's client over all its connections. It takes the late messages, and follows from its last cursor."""

    def __init__(self, record: Record, node: str, socket: Path) -> None:
        self.node = node
        self.members: set[str] = set()
        self.known: set[str] = set()  # all that it has seen in a view, on its present disk
        self.followed: set[str] = set()  # refs
        self.saved: dict[str, str] = {}  # the id of each ref
        self.open_sends: set[str] = set()
        self.has_listed = False
        self._record = record
        self._socket = socket
        self._writer: asyncio.StreamWriter | None = None
        self._cursor: dict[str, str] = {}

    async def attend(self) -> None:
        while True:
            try:
                reader, self._writer = await asyncio.open_unix_connection(self._socket, limit=1 << 20)
                self.request("join")
                self.request("follow", ref="follow", **self._cursor)
                while (line := await reader.readline()).endswith(b"\n"):
                    self._hear(json.loads(line))
            except (FileNotFoundError, ConnectionError):
                pass  # its node is down
            if self._writer:
                self._writer.close()
            self._writer, self.members, self.open_sends = None, set(), set()
            await asyncio.sleep(0.2)

    def _hear(self, event: dict[str, Any]) -> None:
        event.pop("audit", None)
        if "id" in event:
            event["kept_id"] = event.pop("id")
        self._record.add("order_in", node=self.node, body=condense(event))
        if event.get("ref") == "follow" and "cursor" in event:
            self._cursor = {"after": event["cursor"]}
        match event["event"], event.get("ref"):
            case "view", _:
                self.members = {member.partition("/")[0] for member in event["members"]}
                self.known |= self.members
            case "saved", _:
                self.saved[event["ref"]] = event["kept_id"]
            case "outcome", _:
                self.open_sends.discard(event["ref"])
            case "logged", "follow":
                self.followed.add(event["id"])
            case "log_end", "log":
                self.has_listed = True

    def request(self, op: str, **fields: Any) -> None:
        if self._writer:
            body = {"op": op, "group": GROUP, **fields}
            line = json.dumps(body).encode() + b"\n"
            self._record.add("order_out", node=self.node, body=condense(body))
            self._writer.write(line)


class Orders:
    def __init__(self, record: Record, random: Random, sockets: dict[str, Path]) -> None:
        self._posts = {node: Post(record, node, socket) for node, socket in sockets.items()}
        self._random = random
        self._owed: dict[str, set[str]] = {}  # the devices, for each ref
        self._ending = False

    async def flow(self) -> None:
        """Runs until `end` is called, and then has every node list what it holds."""
        *founders, newcomer = posts = list(self._posts.values())
        attending = [asyncio.create_task(post.attend()) for post in founders]
        for number in itertools.count():
            is_due = self._ending or sum(len(post.saved) for post in posts) >= NEWCOMER_AFTER
            if is_due and len(attending) < len(posts):
                attending.append(asyncio.create_task(newcomer.attend()))
            if self._ending:
                break
            await asyncio.sleep(self._random.expovariate(SENDS_PER_S))
            self._act(self._random.choice(posts), f"order#{number}")
        for _ in range(PATIENCE_S):
            await asyncio.sleep(1)
            if self._agree():
                break
        for post in posts:
            post.request("log", ref="log")
        for _ in range(PATIENCE_S):
            if not all(post.has_listed for post in posts):
                await asyncio.sleep(1)
        for task in attending:
            task.cancel()

    def end(self) -> None:
        self._ending = True

    def on_lost_disk(self, node: str) -> None:
        if post := self._posts.get(node):
            post.known.clear()
            post.followed.clear()
            post.saved.clear()

    def _act(self, post: Post, ref: str) -> None:
        if post.saved and self._random.random() < 0.1:
            post.request("receipts", ref=ref, id=next(reversed(post.saved.values())), follow=True)
        elif post.members:
            post.open_sends.add(ref)
            self._owed[ref] = set(post.known)
            text = f"{MARK}{ref}|".ljust(int(2 ** self._random.uniform(5, 11)), ".")
            post.request("send", ref=ref, keep_s=KEEP_S, text=text)

    def _agree(self) -> bool:
        everything = {each for post in self._posts.values() for each in (*post.followed, *post.saved)}
        at_rest = all(post.members == set(self._posts) and not post.open_sends for post in self._posts.values())
        return at_rest and all(ref in self._posts[node].followed for ref in everything for node in self._owed[ref])
