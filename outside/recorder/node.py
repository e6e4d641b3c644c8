"""One device: its process, its disk and its clients."""

import asyncio
import itertools
import shutil
import signal
import subprocess
from pathlib import Path

from .client import Client
from .record import MARK

STARVED_MS = 100


class Node:
    # Both are of its latest start.
    _process: asyncio.subprocess.Process
    _exit: asyncio.Task[None]

    def __init__(self, record, name, command, home, log, groups, client_count):
        self.name = name
        self.groups = groups
        self.clients = []
        self.on_lost_disk = []
        self._record = record
        self._state = home / f"{name}.state"
        self._old_state = home / f"{name}.old"
        self._spare = home / "keys" / name / "revocations"
        self.socket = home / f"{name}.sock"
        self._command = [*command, "--state", self._state, "--socket", self.socket]
        self._log = log
        self._client_count = client_count
        self._client_numbers = itertools.count()
        self._positions = {}
        self._waited_ns = {}

    async def start(self, disk="kept"):
        if disk != "kept":
            for listener in self.on_lost_disk:
                listener(self.name)
            shutil.rmtree(self._state, ignore_errors=True)
            self._spare.unlink(missing_ok=True)
        if disk == "old":
            shutil.copytree(self._old_state, self._state)
        self._record.add("start", node=self.name, disk=disk)
        with open(self._log, "a") as log:  # noqa: ASYNC230 (the child needs a plain descriptor)
            print(f"--- started at t={self._record.now():.3f} on a disk that is {disk}", file=log, flush=True)
            self._process = await asyncio.create_subprocess_exec(
                *self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self._exit = asyncio.create_task(self._watch(self._process))
        self.clients = []
        for _ in range(self._client_count):
            await self.attach()

    async def _watch(self, process):
        self._record.add("exit", node=self.name, code=await process.wait())

    async def attach(self):
        name = f"{self.name}.{next(self._client_numbers)}"
        client = Client(self._record, name, self.name, self.groups, self._positions)
        while not self._exit.done():
            try:
                await asyncio.get_running_loop().create_unix_connection(lambda: client, self.socket)
                self.clients.append(client)
                break
            except (FileNotFoundError, ConnectionRefusedError):
                await asyncio.sleep(0.05)
        return client

    def attached(self):
        return [client for client in self.clients if not client.closed]

    def note_starvation(self):
        """Writes down the longest that any of its threads has waited for a core since the last look."""
        try:
            threads = Path(f"/proc/{self._process.pid}/task").iterdir()
            waited = {each.name: int((each / "schedstat").read_text().split()[1]) for each in threads}
        except OSError:
            return  # the process, or one of its threads, has just ended
        ms = max((ns - self._waited_ns.get(thread, ns) for thread, ns in waited.items()), default=0) // 10**6
        self._waited_ns = waited
        if ms >= STARVED_MS:
            self._record.add("starved", node=self.name, ms=ms)

    def copy_disk(self):
        """The node stands still meanwhile, so that the store's files fit together."""
        self._process.send_signal(signal.SIGSTOP)
        shutil.copytree(self._state, self._old_state)
        self._process.send_signal(signal.SIGCONT)

    def search_disk(self):
        files = [self._log, *(path for path in self._state.rglob("*") if path.is_file())]
        found = [path.name for path in files if MARK.encode() in path.read_bytes()]
        accusations = self._log.read_bytes().count(b"false_receipts")
        self._record.add("disk", node=self.name, with_payloads=found, false_receipts=accusations)

    async def kill(self):
        self._signal("kill", signal.SIGKILL)
        await self._exit

    async def terminate(self):
        self._signal("terminate", signal.SIGTERM)
        await self._exit

    def pause(self):
        self._signal("pause", signal.SIGSTOP)

    def resume(self):
        self._signal("resume", signal.SIGCONT)

    def _signal(self, kind, number):
        if self._process.returncode is None:
            self._record.add(kind, node=self.name)
            self._process.send_signal(number)
