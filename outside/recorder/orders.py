"""The load of kept messages, which goes on through every fault in a group of its own."""

import asyncio
import itertools
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

from .programs import Auditor, Author, Consumer, Follower, Listener
from .record import MARK, Record

SENDS_PER_S = 6
KEEP_S = 3600
BRIEF_S = (2, 5, 12, 30)
NEWCOMER_AFTER = 20  # so many have been saved before the last device first joins
PATIENCE_S = 120  # only so that a hang ends; the rules then say what is wrong


class Post:
    """The programs of one node."""

    def __init__(self, record: Record, node: str, socket: Path, random: Random) -> None:
        self.author = Author(record, node, socket, Random(random.random()))
        self.follower = Follower(record, node, socket, Random(random.random()))
        self.consumer = Consumer(record, node, socket, Random(random.random()))
        self.auditor = Auditor(record, node, socket, random)
        self.listener = Listener(record, node, socket, random)
        self.programs = (self.author, self.listener, self.follower, self.consumer)

    def has(self, label: str) -> bool:
        return label in self.listener.told and label in self.follower.told and self.consumer.has(label)


class Orders:
    def __init__(self, record: Record, random: Random, sockets: dict[str, Path], calm_s: float | None) -> None:
        """Without `calm_s` no message expires, and the calm lasts only until all have all that they are owed."""
        self._record = record
        self._posts = {node: Post(record, node, socket, random) for node, socket in sockets.items()}
        self._random = random
        self._calm_s = calm_s
        self._owed: dict[str, set[str]] = {}  # the devices, for each label that lasts and is not replaced
        self._latest: dict[tuple[str, str], str] = {}  # the label for each author and key
        self._ending = False

    async def flow(self) -> None:
        """Runs until `end` is called, waits out the calm, and then has every node list what it holds."""
        *founders, newcomer = posts = list(self._posts.values())
        attending = [asyncio.create_task(each.attend()) for post in founders for each in post.programs]
        is_awaited = True
        for number in itertools.count():
            if is_awaited and (self._ending or sum(len(post.author.saved) for post in posts) >= NEWCOMER_AFTER):
                attending += [asyncio.create_task(each.attend()) for each in newcomer.programs]
                is_awaited = False
            if self._ending:
                break
            await asyncio.sleep(self._random.expovariate(SENDS_PER_S))
            if (author := self._random.choice(posts).author).members:
                for part in range(self._random.choice([1] * 8 + [3])):
                    self._act(author, f"order#{number}.{part}")
        self._record.add("order_calm")
        for program in (each for post in posts for each in post.programs):
            program.is_calm = True
        await (asyncio.sleep(self._calm_s) if self._calm_s else self._await(self._agree))
        attending += [asyncio.create_task(post.auditor.attend()) for post in posts]
        await self._await(lambda: all(map(self._has_been_audited, posts)))
        self._record.add("order_end")
        for task in attending:
            task.cancel()

    def end(self) -> None:
        self._ending = True

    def on_lost_disk(self, node: str) -> None:
        if post := self._posts.get(node):
            post.author.known.clear()
            post.author.saved.clear()
            post.follower.told.clear()

    @staticmethod
    async def _await(done: Callable[[], bool]) -> None:
        for _ in range(PATIENCE_S):
            await asyncio.sleep(1)
            if done():
                return

    def _act(self, author: Author, label: str) -> None:
        acts = {self._send: 5, self._send_once: 2, self._repeat: 2, self._replace: 2, self._ask_for_receipts: 1}
        acts |= {self._send_brief: 2} if self._calm_s else {}
        self._random.choices(list(acts), list(acts.values()))[0](author, label)

    def _send(self, author: Author, label: str, **options: Any) -> None:
        self._owed[label] = set(author.known)
        text = f"{MARK}{label}|".ljust(int(2 ** self._random.uniform(5, 11)), ".")
        hold = {"hold_ms": 0} if not options.get("once") and self._random.random() < 0.1 else {}
        author.send(label, **({"keep_s": KEEP_S, "text": text} | hold | options))

    def _send_once(self, author: Author, label: str) -> None:
        self._send(author, label, once=label)

    def _repeat(self, author: Author, label: str) -> None:
        """Mostly with the token's own payload."""
        if tokens := list(author.with_tokens)[-6:]:
            token = self._random.choice(tokens)
            if self._random.random() < 0.8:
                author.send(token, **author.with_tokens[token])
            else:
                self._send(author, label, once=token)

    def _replace(self, author: Author, label: str) -> None:
        """The key changes every 20 s, so that each fault leaves some behind."""
        key = f"key/{int(self._record.now() // 20)}"
        self._owed.pop(self._latest.get((author.node, key), ""), None)
        self._latest[author.node, key] = label
        self._send(author, label, key=key)

    def _send_brief(self, author: Author, label: str) -> None:
        self._send(author, label, keep_s=self._random.choice(BRIEF_S))
        del self._owed[label]

    def _ask_for_receipts(self, author: Author, label: str) -> None:
        if author.saved:
            author.request("receipts", ref=label, id=next(reversed(author.saved.values())), follow=True)

    def _agree(self) -> bool:
        posts = self._posts
        everything = {each for post in posts.values() for each in (*post.follower.told, *post.author.saved)}
        at_rest = all(post.author.members == set(posts) and not post.author.open_sends for post in posts.values())
        return at_rest and all(posts[node].has(label) for label in everything for node in self._owed.get(label, ()))

    def _has_been_audited(self, post: Post) -> bool:
        due = post.auditor.held & self._owed.keys()
        have_caught_up = bool(self._calm_s) or all(map(post.has, due))
        return post.auditor.has_read and due <= post.auditor.consumed and have_caught_up
