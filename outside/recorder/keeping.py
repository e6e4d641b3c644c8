"""The load on the store, the register and `harrow pub`, which goes on through every fault."""

import asyncio
import itertools
import json
import subprocess
from collections.abc import Callable
from pathlib import Path
from random import Random

from .keeper import GROUP, Keeper
from .record import MARK, Record

WRITES_PER_S = 12
BUSY_KEYS = 12
ROAMERS = 3
STATUS_EVERY_S = 1
PUB_EVERY_S = 6
ABSENCE_EVERY_S = 12
PATIENCE_S = 120  # only so that a hang ends; the rules then say what is wrong


class Keeping:
    def __init__(self, record: Record, random: Random, harrow: Path, sockets: dict[str, Path]) -> None:
        self.keepers: dict[str, Keeper] = {}
        self._record = record
        self._random = random
        self._harrow = harrow
        self._sockets = sockets
        self._numbers = itertools.count()
        self._wills: dict[str, tuple[Keeper, str]] = {}  # the client and ref of each that is not discarded
        self._ending = asyncio.Event()

    async def flow(self) -> None:
        """Runs until `end` is called, and then has every node say what it holds."""
        await asyncio.gather(self._attend(), self._write(), self._go_away(), self._publish())
        await self._reconnect()
        await self._await(lambda: not any(each.unanswered for each in self.keepers.values()))
        await self._await(lambda: self._have_wills_fired() and self._agree())
        self._record.add("keeper_end", clients=[each.name for each in self.keepers.values()])

    def end(self) -> None:
        self._ending.set()

    def on_lost_disk(self, node: str) -> None:
        self._wills = {key: (keeper, ref) for key, (keeper, ref) in self._wills.items() if keeper.node != node}

    def _have_wills_fired(self) -> bool:
        due = ((key, keeper) for key, (keeper, ref) in self._wills.items() if keeper.closed and ref in keeper.stored)
        return all(key in self.keepers[keeper.node].stamps for key, keeper in due)

    def _agree(self) -> bool:
        first, *_ = keepers = list(self.keepers.values())
        together = all(each.members == set(self.keepers) and each.has_been_told_all() for each in keepers)
        return together and all(each.stamps == first.stamps for each in keepers)

    async def _await(self, done: Callable[[], bool]) -> None:
        """It must hold twice in a row, a second apart, since a will may be about to fire."""
        held = 0
        for _ in range(PATIENCE_S):
            if (held := held + 1 if done() else 0) == 2:
                return
            await asyncio.sleep(1)

    async def _rest(self, seconds: float) -> bool:
        """Returns whether to go on."""
        try:
            await asyncio.wait_for(self._ending.wait(), seconds)
        except TimeoutError:
            return True
        return False

    async def _attend(self) -> None:
        while await self._rest(STATUS_EVERY_S / len(self._sockets)):
            await self._reconnect()
            if keeper := self._anyone():
                keeper.request("status")

    async def _reconnect(self) -> None:
        for node in self._sockets:
            if node not in self.keepers or self.keepers[node].closed:
                await self._connect(node)

    async def _connect(self, node: str) -> None:
        keeper = Keeper(self._record, f"{node}.k{next(self._numbers)}", node)
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: keeper, str(self._sockets[node]))
        except (FileNotFoundError, ConnectionError):
            return  # its node is down
        self.keepers[node] = keeper

    def _anyone(self) -> Keeper | None:
        joined = [each for each in self.keepers.values() if each.joined]
        return self._random.choice(joined) if joined else None

    async def _write(self) -> None:
        acts = {self._put_new: 3, self._put_busy: 8, self._clear: 3, self._claim: 1, self._release: 0.7, self._roam: 0.5}
        while await self._rest(self._random.expovariate(WRITES_PER_S)):
            if keeper := self._anyone():
                self._random.choices(list(acts), list(acts.values()))[0](keeper)

    def _put_new(self, keeper: Keeper) -> None:
        """No later value can hide the loss of this one."""
        keeper.write("put", int(2 ** self._random.uniform(5, 11)), key=f"once/{next(self._numbers)}")

    def _put_busy(self, keeper: Keeper) -> None:
        keeper.write("put", 0, key=self._contested("busy", BUSY_KEYS))

    def _clear(self, keeper: Keeper) -> None:
        keeper.write("put", key=self._contested("busy", BUSY_KEYS), clear=True)

    def _contested(self, kind: str, count: int) -> str:
        """A few are far busier than the rest. They change every 10 s, so that each fault leaves some behind."""
        [rank] = self._random.choices(range(count), [1 / (rank + 1) for rank in range(count)])
        return f"{kind}/{int(self._record.now() // 10)}/{rank}"

    def _claim(self, keeper: Keeper) -> None:
        keeper.claims.append(name := f"will/{next(self._numbers)}")
        self._wills[name] = keeper, keeper.write("claim", 0, name=name, key=name)

    def _release(self, keeper: Keeper) -> None:
        if keeper.claims:
            name, fire = keeper.claims.pop(0), self._random.random() < 0.5
            keeper.write("release", name=name, fire=fire)
            if not fire:
                self._wills.pop(name, None)

    def _roam(self, keeper: Keeper) -> None:
        """Something connects here, while its older connections at other nodes have not ended."""
        name = self._contested("roamer", ROAMERS)
        keeper.write("claim", 0, name=name, key=name)
        keeper.write("put", 0, key=name, claim=name)

    async def _go_away(self) -> None:
        while await self._rest(self._random.expovariate(1 / ABSENCE_EVERY_S)):
            if keeper := self._anyone():
                if op := self._random.choice(["leave", "resign", None]):
                    keeper.joined = False
                    keeper.request(op)
                    await self._rest(1)
                    if op == "resign":
                        keeper.request(op)  # to hear who has noted it
                    await self._rest(2)
                keeper.close()

    async def _publish(self) -> None:
        while await self._rest(self._random.uniform(0, PUB_EVERY_S)):
            node, ref = self._random.choice(list(self._sockets)), f"pub#{next(self._numbers)}"
            least = self._random.choice([None, self._random.randint(2, len(self._sockets))])
            options = ["--socket", str(self._sockets[node]), "--hold", "4", "--json"]
            options += ["--min-members", str(least)] if least else []
            quiet, began = subprocess.DEVNULL, self._record.now()
            process = await asyncio.create_subprocess_exec(
                self._harrow, "pub", GROUP, *options, f"{MARK}{ref}|", stdin=quiet, stdout=subprocess.PIPE, stderr=quiet
            )
            printed, _ = await process.communicate()
            result = {"code": process.returncode, "view": json.loads(printed or "{}").get("view")}
            self._record.add("keeper_pub", node=node, id=ref, min_members=least, began=began, **result)
