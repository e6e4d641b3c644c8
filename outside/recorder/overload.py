"""More traffic than the uplinks carry, with probes of every priority sent into it."""

from asyncio import gather, sleep
from collections.abc import Iterator
from contextlib import contextmanager

FLOODED, OTHER = "ops", "all"
FLOODERS = 3
EXCESS = 2  # one copy of the flood is this many uplinks, and a message must leave its site at least once
NARROW_MBIT_S = 4
SIZE = 8 * 1024
HOLD_MS = 3000
SECONDS = 15
PROBE_EVERY_S = 0.2
PRIORITIES = ("bulk", "normal", "urgent")


class Overload:
    def __init__(self, record, traffic, uplink_mbit_s, set_uplinks):
        self._record = record
        self._traffic = traffic
        self._uplink_mbit_s = uplink_mbit_s
        self._set_uplinks = set_uplinks

    @contextmanager
    def narrowed(self) -> Iterator[None]:
        usual = self._uplink_mbit_s
        self._set(min(usual, NARROW_MBIT_S))
        yield
        self._set(usual)

    def _set(self, mbit_s: float) -> None:
        self._uplink_mbit_s = mbit_s
        self._set_uplinks(mbit_s)

    async def play(self, priority):
        await gather(self.flood(priority, SECONDS), self._probe(FLOODED), self._probe(OTHER))

    async def flood(self, priority, seconds):
        self._record.add("flood", group=FLOODED, priority=priority, seconds=seconds)
        start, per_s = self._record.now(), EXCESS * self._uplink_mbit_s * 1e6 / 8 / SIZE
        for number in range(int(seconds * per_s)):
            await sleep(max(0, start + number / per_s - self._record.now()))
            flooders = self._traffic.senders(FLOODED)[:FLOODERS]
            self._traffic.send_from(flooders[number % len(flooders)], FLOODED, SIZE, priority=priority, hold_ms=HOLD_MS)

    async def _probe(self, group):
        """Each flooding client sends three messages that differ only in priority, the lowest first."""
        for _ in range(int(SECONDS / PROBE_EVERY_S)):
            await sleep(PROBE_EVERY_S)
            for client in self._traffic.senders(FLOODED)[:FLOODERS]:
                refs = {p: self._traffic.send_from(client, group, 200, priority=p, hold_ms=HOLD_MS) for p in PRIORITIES}
                self._record.add("probe", client=client.name, group=group, refs=refs)
