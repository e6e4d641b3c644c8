"""One device: its process, its disk and its clients."""

import asyncio
import itertools
import os
import signal
import subprocess
import uuid
from pathlib import Path
from random import Random

from .client import Client
from .disk import Disk, tampering_with_syncs
from .record import MARK

STARVED_MS = 100
WITH_BOOT_ID = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"']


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
        self._disk = Disk(home / f"{name}.disk", home / f"{name}.old")
        self._clock = home / f"{name}.clock"
        self._boot_id = home / f"{name}.boot"
        self._spare = home / "keys" / name / "revocations"
        self.socket = home / f"{name}.sock"
        self._command = [*command, "--state", self._disk.state, "--socket", self.socket]
        self._log = log
        self._client_count = client_count
        self._client_numbers = itertools.count()
        self._positions = {}
        self._waited_ns = {}

    async def start(self, disk="kept"):
        if disk != "kept":
            for listener in self.on_lost_disk:
                listener(self.name)
        if disk == "damaged":
            self._disk.damage(Random(self.name))
        elif disk != "kept":
            (self._disk.restore if disk == "old" else self._disk.empty)()
            self._spare.unlink(missing_ok=True)
        self._record.add("start", node=self.name, disk=disk)
        with open(self._log, "a") as log:  # noqa: ASYNC230 (the child needs a plain descriptor)
            print(f"--- started at t={self._record.now():.3f} on a disk that is {disk}", file=log, flush=True)
            machine = [*WITH_BOOT_ID, self._boot_id] if self._boot_id.exists() else []
            self._process = await asyncio.create_subprocess_exec(
                *machine, *self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment()
            )
        self._exit = asyncio.create_task(self._watch(self._process))
        self.clients = []
        for _ in range(self._client_count):
            await self.attach()

    def _environment(self) -> dict[str, str]:
        if not self._clock.exists():
            return dict(os.environ)
        return os.environ | {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(self._clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }

    def set_clock(self, ahead_s: int) -> None:
        """Its wall clock leaps within a second, if it has been set before this start, and otherwise at the next."""
        self._record.add("clock", node=self.name, ahead_s=ahead_s)
        (new := self._clock.with_suffix(".new")).write_text(f"{ahead_s:+d}\n")
        new.replace(self._clock)

    def reboot(self) -> None:
        """While it is down. It can then no longer tell for how long it was."""
        self._boot_id.unlink(missing_ok=True)
        self._boot_id.write_text(f"{uuid.uuid4()}\n")

    def asks_for_a_new_store(self) -> bool:
        return "move it away" in self._log.read_text().rpartition("--- started at")[2]

    async def fill_disk(self, seconds: float) -> None:
        self._record.add("disk_fault", node=self.name, how="full")
        await self._disk.fill(seconds)

    async def spoil_syncs(self, how: str, seconds: float) -> None:
        """Only the store's thread is traced, so that the others keep their pace."""
        self._record.add("disk_fault", node=self.name, how=how)
        threads = Path(f"/proc/{self._process.pid}/task").iterdir()
        store = next(each.name for each in threads if (each / "comm").read_text().strip() == "store")
        tracer = await asyncio.create_subprocess_exec(*tampering_with_syncs(how), "-p", store)
        await asyncio.sleep(seconds)
        tracer.terminate()  # which raises if it has ended, since it then did not trace
        await tracer.wait()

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
        self._disk.back_up()
        self._process.send_signal(signal.SIGCONT)

    def search_disk(self):
        files = [self._log, *(path for path in self._disk.state.rglob("*") if path.is_file())]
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
