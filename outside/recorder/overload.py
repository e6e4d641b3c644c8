"""More traffic than the uplinks carry, with probes of every priority sent into it."""

from asyncio import gather, sleep

FLOODED, OTHER = "ops", "all"
FLOODERS = 3
EXCESS = 2  # one copy of the flood is this many uplinks, and a message must leave its site at least once
SIZE = 8 * 1024
HOLD_MS = 3000
SECONDS = 15
PROBE_EVERY_S = 0.2
PRIORITIES = ("bulk", "normal", "urgent")


class Overload:
    def __init__(self, record, traffic, uplink_mbit_s):
        self._record = record
        self._traffic = traffic
        self._per_s = EXCESS * uplink_mbit_s * 1e6 / 8 / SIZE

    async def play(self, priority):
        await gather(self.flood(priority, SECONDS), self._probe(FLOODED), self._probe(OTHER))

    async def flood(self, priority, seconds):
        self._record.add("flood", group=FLOODED, priority=priority, seconds=seconds)
        start = self._record.now()
        for number in range(int(seconds * self._per_s)):
            await sleep(max(0, start + number / self._per_s - self._record.now()))
            flooders = self._traffic.senders(FLOODED)[:FLOODERS]
            self._traffic.send_from(flooders[number % len(flooders)], FLOODED, SIZE, priority=priority, hold_ms=HOLD_MS)

    async def _probe(self, group):
        """Each flooding client sends three messages that differ only in priority, the lowest first."""
        for _ in range(int(SECONDS / PROBE_EVERY_S)):
            await sleep(PROBE_EVERY_S)
            for client in self._traffic.senders(FLOODED)[:FLOODERS]:
                refs = {p: self._traffic.send_from(client, group, 200, priority=p, hold_ms=HOLD_MS) for p in PRIORITIES}
                self._record.add("probe", client=client.name, group=group, refs=refs)
