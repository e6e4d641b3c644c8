"""What goes wrong. Lone episodes leave time to judge the deadlines; storms overlap everything."""

import asyncio
from asyncio import gather, sleep
from itertools import pairwise

from .network import between
from .traffic import LARGEST

SPLIT_S = 5.4
HEAL_S = 10.4
BEHIND_S = 0.8  # of the 1.5 s after which a reader is put out
LONGEST_FLOOD = 100
HOARDERS = 12  # at 4 MiB each, they would pass the 40 MiB that a node holds for all its clients
DISKS = ("kept", "old", "empty")
EPISODES = [
    "revoke", "storm", "crash", "pause", "split", "one_way", "bridged", "leave", "stall", "terminate", "storm", "storm",
    "full_uplinks", "faulty_disks", "wrong_clocks",
]
DISK_FAULT_S = 12
CLOCK_ERRORS_S = (-400 * 86_400, -4000, -20, 20, 4000, 3 * 86_400)


class Faults:
    def __init__(self, record, random, nodes, network, traffic, overload, revocation):
        self._record = record
        self._random = random
        self._nodes = nodes
        self._names = sorted(nodes)
        self._network = network
        self._traffic = traffic
        self._overload = overload
        self._victim, self._statement = revocation

    async def play(self, seconds, deck):
        end = self._record.now() + seconds
        while True:
            for episode in self._random.sample(deck, len(deck)):
                if self._record.now() >= end:
                    return
                self._record.add("episode", name=episode)
                await getattr(self, episode)()
                await sleep(HEAL_S)
                await self._blink()

    async def crash(self):
        await gather(*(self._crash(node, SPLIT_S, disk) for node, disk in zip(self._some(3), DISKS)))

    async def terminate(self):
        await self._terminate(self._some(1)[0], SPLIT_S)

    async def pause(self):
        await gather(*(self._pause(node, SPLIT_S) for node in self._some(self._random.randint(1, 4))))

    async def split(self):
        await self._cut(self._scattered(), SPLIT_S)

    async def one_way(self):
        await self._cut(self._one_way(), SPLIT_S)

    async def bridged(self):
        await self._cut(self._bridged(), HEAL_S)

    async def leave(self):
        node = self._some(1)[0]
        await gather(*(self._leave(node, group, HEAL_S) for group in node.groups))

    async def stall(self):
        """In the smallest group, which can bear a flood that reaches the 4 MiB bound."""
        node = self._random.choice([node for node in self._nodes.values() if "pair" in node.groups])
        await self._stall(node, 5, flood_per_s=100)

    async def hoard(self):
        """Only by name. More readers of one node stall in turn, each on other messages, and share its memory."""
        node = self._random.choice([node for node in self._nodes.values() if "pair" in node.groups])
        hoarders = []
        for _ in range(HOARDERS):
            hoarders.append(await node.attach())
            await sleep(0.2)
            hoarders[-1].stall()
            await gather(sleep(2.3), self._flood("pair", 100, 1))
        for client in hoarders:
            client.read_again()
        await sleep(SPLIT_S)
        for client in hoarders:
            client.close()

    async def away(self):
        """Only by name. A reader falls behind briefly, and reads again just as its node is paused."""
        node = self._random.choice([node for node in self._nodes.values() if "pair" in node.groups])
        client = node.attached()[0]
        client.stall()
        await gather(sleep(BEHIND_S), self._flood("pair", 400, 0.25))
        node.pause()
        client.read_again()
        await sleep(SPLIT_S)
        node.resume()

    async def farewell(self):
        """Only by name. A node leaves every group, and the instant that it hears `confirmed`, all the others speak."""
        node = self._some(1)[0]

        def speak(group):
            for sender in self._traffic.senders(group):
                self._traffic.send_from(sender, group, 100, priority="urgent")

        for client in node.attached():
            client.on_confirmed_leave = speak
        await gather(*(self._leave(node, group, HEAL_S) for group in node.groups))

    async def overload_bulk(self):
        """Only by name, as are the next two."""
        await self._overload.play("bulk")

    async def overload_normal(self):
        await self._overload.play("normal")

    async def overload_split(self):
        """The deadlines hold however much is offered. The flood outlasts the heal's deadline."""
        flood = asyncio.create_task(self._overload.flood("normal", 2 * SPLIT_S + HEAL_S))
        await sleep(SPLIT_S)
        await self.split()
        await flood

    async def full_uplinks(self):
        """The uplinks turn thin and are flooded. Meanwhile the network splits and heals, and a node crashes."""
        with self._overload.narrowed():
            flood = asyncio.create_task(self._overload.flood("normal", 3 * SPLIT_S + 2 * HEAL_S))
            await sleep(SPLIT_S)
            await self.split()
            await sleep(HEAL_S)
            await self._crash(self._some(1)[0], SPLIT_S, "kept")
            await flood

    async def faulty_disks(self):
        """One is full, one fails its syncs and one hangs in them, through a split. Then a fourth is damaged.

        If its node says that it cannot mend that, the disk is replaced, as an operator would.
        """
        full, failing, hung, damaged = self._some(4)
        await gather(
            full.fill_disk(DISK_FAULT_S),
            failing.spoil_syncs("error=EIO", DISK_FAULT_S),
            hung.spoil_syncs(f"delay_enter={DISK_FAULT_S}s", DISK_FAULT_S),
            self.split(),
        )
        await sleep(SPLIT_S)
        await self._crash(damaged, SPLIT_S, "damaged")
        await sleep(HEAL_S)
        if damaged.asks_for_a_new_store():
            await self._crash(damaged, 0, "empty")

    async def wrong_clocks(self):
        """Three restart with wrong clocks, one after a reboot. Those leap again in a split, and stay wrong."""
        rebooted, *_ = nodes = self._some(3)
        await gather(*(node.kill() for node in nodes))
        rebooted.reboot()
        for node in nodes:
            node.set_clock(self._random.choice(CLOCK_ERRORS_S))
        await gather(*(node.start() for node in nodes))
        await sleep(HEAL_S)
        split = asyncio.create_task(self.split())
        await sleep(SPLIT_S / 2)
        for node in nodes:
            node.set_clock(self._random.choice(CLOCK_ERRORS_S))
        await split

    async def revoke(self):
        """Handed to one side of a split. Then the device returns, beside nodes that have forgotten."""
        these, those = self._deal(2)
        told = self._nodes[self._random.choice([name for name in these if name != self._victim])]
        forgetful = self._random.sample([name for name in self._names if name != self._victim], 2)
        pairs = between(these, those)
        await self._network.cut(pairs)
        await sleep(SPLIT_S)
        self._record.add("revoke", node=told.name, victim=self._victim)
        for client in told.attached()[:1]:
            client.request("revoke", data=self._statement)
        await sleep(SPLIT_S)
        await self._network.heal(pairs)
        await sleep(HEAL_S)
        returning = zip([self._victim, *forgetful], ("old", "old", "empty"))
        await gather(*(self._crash(self._nodes[name], 0.5, disk) for name, disk in returning))

    async def storm(self):
        """No node is drawn twice, so that a seed gives one schedule however long each start takes."""
        random = self._random
        async with asyncio.TaskGroup() as running:
            for node in self._some(len(self._names)):
                lasting = random.choice([0.05, 0.6, 0.8, 1, 1.5, 3]) * random.uniform(0.8, 1.2)
                fault, *arguments = random.choice(
                    [
                        (self._crash, node, lasting, random.choice(DISKS)),
                        (self._terminate, node, lasting),
                        (self._pause, node, lasting),
                        (self._leave, node, random.choice(node.groups), lasting / 2),
                        (self._leave, node, node.groups[0], 0),
                        (self._swap_client, node, lasting),
                        (self._stall, node, 2 + lasting),
                        (self._cut, self._scattered(), lasting),
                        (self._cut, self._one_way(), lasting),
                        (self._cut, self._bridged(), lasting),
                        (self._cut, between([node.name], self._names), lasting),
                    ]
                )
                running.create_task(fault(*arguments))
                await sleep(random.choice([0.01, 0.1, 0.7, 0.8, 1.2]))

    async def _blink(self):
        """A fault that must be ridden out."""
        if self._random.random() < 0.7:
            await self._network.fade(self._scattered())
        else:
            await self._pause(self._some(1)[0], 0.47)
        await sleep(1.7)

    async def _crash(self, node, seconds, disk):
        await node.kill()
        await sleep(seconds)
        await node.start(disk)

    async def _terminate(self, node, seconds):
        await gather(node.terminate(), sleep(seconds))
        await node.start()

    async def _pause(self, node, seconds):
        node.pause()
        await sleep(seconds)
        node.resume()

    async def _cut(self, pairs, seconds):
        await self._network.cut(pairs)
        await sleep(seconds)
        await self._network.heal(pairs)

    async def _leave(self, node, group, seconds):
        clients = node.attached()
        for client in clients:
            client.leave(group)
        await sleep(seconds)
        for client in clients:
            client.join(group)

    async def _swap_client(self, node, seconds):
        """A client attaches in mid-view, and then an older one hangs up without a word."""
        older = node.attached()[:1]
        await node.attach()
        await sleep(seconds)
        for client in older:
            client.close()

    async def _stall(self, node, seconds, flood_per_s=14):
        """Large messages fill the reader's buffer, which ordinary traffic would take long to do."""
        for client in node.attached()[:1]:
            client.stall()
            await gather(sleep(seconds), self._flood(node.groups[-1], flood_per_s, seconds))
            client.read_again()

    async def _flood(self, group, per_s, seconds):
        for _ in range(min(LONGEST_FLOOD, int(seconds * per_s))):
            self._traffic.send(group, LARGEST)
            await sleep(1 / per_s)

    def _some(self, count):
        return [self._nodes[name] for name in self._random.sample(self._names, count)]

    def _deal(self, parts):
        names = self._random.sample(self._names, len(self._names))
        edges = [0, *sorted(self._random.sample(range(2, len(names)), parts - 1)), len(names)]
        return [names[start:end] for start, end in pairwise(edges)]

    def _scattered(self):
        parts = self._deal(self._random.randint(2, 4))
        return set().union(*(between(part, set(self._names) - set(part)) for part in parts))

    def _one_way(self):
        mute, deaf = self._deal(2)
        return {(a, b) for a in mute for b in deaf}

    def _bridged(self):
        """Two parts that reach each other only through one or two nodes."""
        these, those = self._deal(2)
        return between(these[self._random.randint(1, min(2, len(these) - 1)) :], those)
