"""Open-loop, uneven load: a few busy groups and senders, with bursts."""

import asyncio
import base64

from .record import MARK

LARGEST = 64 * 1024
BURST_EVERY_S, BURST_S, BURST_FACTOR = 7, 1.5, 3
AWKWARD_TEXT = 'a "quoted" \\ line\n\twith é, 水, \u2028, \x00 and 🌊 '.encode()


class Traffic:
    def __init__(self, record, random, nodes, groups, rate, mixed):
        self._record = record
        self._random = random
        self._nodes = nodes
        self._groups = {name: random.sample(members, len(members)) for name, members in groups.items()}
        self._rate = rate
        self._mixed = mixed

    async def flow(self):
        due = self._record.now()
        while True:
            bursting = due % BURST_EVERY_S < BURST_S
            due += self._random.expovariate(self._rate * (BURST_FACTOR if bursting else 1))
            await asyncio.sleep(max(0, due - self._record.now()))
            large = self._random.random() < 0.002
            size = LARGEST if large else int(2 ** self._random.uniform(5, 10.5))
            self.send(self._skewed(list(self._groups)), size, **self._options())

    def send(self, group, size, **options):
        if clients := self.senders(group):
            client = self._skewed(clients)
            self.send_from(client, group, size, **options, **self._mix(client.views[group]))

    def send_from(self, client, group, size, **options):
        return client.send(group, lambda ref: self._payload(ref, size), **options)

    def senders(self, group):
        attached = (client for name in self._groups[group] for client in self._nodes[name].attached())
        return [client for client in attached if group in client.joined and not client.stalled]

    def _mix(self, views):
        """A tenth of the sends name a view: mostly the latest, and sometimes the one before it."""
        if not self._mixed:
            return {}
        options = self._random.choice([{}, {}, {"priority": "urgent"}, {"priority": "normal"}, {"priority": "bulk"}])
        if self._random.random() < 0.1 and views:
            return options | {"view": self._random.choices([views[-1], views[-2:][0]], [4, 1])[0]}
        return options

    def _skewed(self, ranked):
        return self._random.choices(ranked, [1 / rank for rank in range(1, len(ranked) + 1)])[0]

    def _options(self):
        draw = self._random.random()
        if draw < 0.08:
            return {"hold_ms": 0}
        if draw < 0.12:
            return {"hold_ms": self._random.choice([20, 300, 2000])}
        if draw < 0.14:
            return {"min_members": self._random.randint(2, 14), "hold_ms": self._random.choice([0, 0, 50, 400])}
        return {}

    def _payload(self, ref, size):
        head = f"{MARK}{ref}|".encode()
        room = max(0, size - len(head))
        if self._random.random() < 0.5:
            return {"data": base64.b64encode(head + self._random.randbytes(room)).decode()}
        repeats, rest = divmod(room, len(AWKWARD_TEXT))
        return {"text": (head + AWKWARD_TEXT * repeats + b"." * rest).decode()}
