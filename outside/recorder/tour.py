"""One fault of each kind, in turn. Each step waits for its effect, so no clock decides what is recorded."""

import asyncio

from .network import between

PATIENCE_S = 180  # only so that a hang ends
TALK_S = 0.5
HEARING_S = 1.2  # a little more than the rules allow for a gap to be read


async def until(what, done):
    try:
        async with asyncio.timeout(PATIENCE_S):
            while not done():
                await asyncio.sleep(0.05)
    except TimeoutError:
        raise TimeoutError(f"not in {PATIENCE_S} s: {what}") from None


class Tour:
    def __init__(self, record, random, nodes, network, keeping):
        self._record = record
        self._random = random
        self._nodes = nodes
        self._network = network
        self._keeping = keeping

    async def play(self):
        everyone = set(self._nodes)
        await self._settle("start", everyone)
        for node in self._nodes.values():
            node.copy_disk()

        these = set(self._random.sample(sorted(everyone), len(everyone) // 3))
        pairs = between(these, everyone - these)
        await self._network.cut(pairs)
        await self._settle("split", these, everyone - these)
        await self._arrive(self._nodes[min((everyone - these) & self._keeping.keepers.keys())])
        await self._network.heal(pairs)
        await self._settle("heal", everyone)

        crashed, paused, leaver = self._random.sample(list(self._nodes.values()), 3)
        await crashed.kill()
        paused.pause()
        await self._settle("crash and pause", everyone - {crashed.name, paused.name})
        paused.resume()
        await crashed.start("old")
        await self._settle("restart and resume", everyone)

        for ask, step in (("leave", "leave"), ("join", "return")):
            for client in leaver.attached():
                for group in leaver.groups:
                    getattr(client, ask)(group)
            await self._settle(step, everyone)

    async def read_to_the_end(self):
        """A member delivers a message before its sender is told, so before it answers a later request."""
        clients = [client for node in self._nodes.values() for client in node.attached()]
        await until("an outcome for every send", lambda: not any(each.open_sends for each in clients))
        for client in clients:
            client.request("status")
        await until("every status", lambda: not any(each.statuses_owed for each in clients))

    async def _arrive(self, node):
        """A new client joins while some are away. It is replaced if its first view ends before it can be judged."""
        self._record.add("episode", name="arrival")
        while not await self._stays(await node.attach()):
            pass

    async def _stays(self, client):
        views = client.views["all"]
        await until("the newcomer's view", lambda: views)
        await until(
            "a status that names the absent",
            lambda: len(views) > 1 or views[0] in self._keeping.keepers[client.node].views_reported,
        )
        heard_at = self._record.now() + HEARING_S
        await until("a later delivery", lambda: len(views) > 1 or client.delivered_at.get("all", 0) > heard_at)
        return len(views) == 1

    async def _settle(self, step, *sides):
        self._record.add("episode", name=step.replace(" ", "_"))
        await until(f"one view for each side after the {step}", lambda: all(map(self._has_its_views, sides)))
        await asyncio.sleep(TALK_S)

    def _has_its_views(self, side):
        clients = [client for name in side for client in self._nodes[name].attached()]
        for group in {group for client in clients for group in client.groups}:
            members = [client for client in clients if group in client.joined]
            names = {client.node for client in members}
            views = {client.open_views.get(group) for client in members}
            if len(views) > 1 or any(view is None or view.names != names for view in views):
                return False
        return True
