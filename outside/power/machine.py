"""A device with an ext4 file system of its own, on a loop device, whose power can be cut."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from recorder.disk import tampering_with_syncs
from recorder.record import Record
from recorder.session import Session

GROUP = "ops"
# The file system stops at once, and writes neither its data nor its journal. xfstests imitates a power cut so too.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, struct.pack("I", 2)
# So that nothing but a sync makes a write durable.
MOUNT = ["mount", "-t", "ext4", "-o", "loop,commit=600,noauto_da_alloc"]
PORTS = itertools.count(7400)

Process = asyncio.subprocess.Process


async def run(*command: str | Path, cwd: Path | None = None) -> str:
    process = await asyncio.create_subprocess_exec(
        *command, cwd=cwd, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    printed, complaint = await process.communicate()
    if process.returncode:
        raise OSError(f"{' '.join(map(str, command))}: {complaint.decode().strip()}")
    return printed.decode()


class Machine:
    def __init__(self, harrow: Path, home: Path, keys: Path, syncs: bool) -> None:
        """Without `syncs`, those that its programs ask for before the cut do nothing."""
        self.disk = home / "disk"
        self.keys = keys
        self.socket = home / "socket"
        self.address = f"127.0.0.1:{next(PORTS)}"
        self._harrow = harrow
        self._home = home
        self._image = home / "image"
        self._prefix = [] if syncs else [*tampering_with_syncs("retval=0"), "-f", "--seccomp-bpf"]
        self._processes: list[Process] = []
        self._numbers = itertools.count()
        self.disk.mkdir(parents=True)
        self._record = Record(home / "record.jsonl")

    async def format(self) -> None:
        await run("mkfs.ext4", "-q", self._image, "256M")
        await run(*MOUNT, self._image, self.disk)

    async def start_node(self, name: str = "ana", *options: str, at: Path | None = None) -> Session:
        """Returns a client of it. A node that is `at` another place is not on this disk."""
        place, socket = at or self.disk, at / "socket" if at else self.socket
        if not (place / name).exists():
            shutil.copytree(self.keys / name, place / name)
            await run("sync", "-f", place)
        listen = f"127.0.0.1:{next(PORTS)}" if at else self.address
        paths = "--credentials", place / name, "--state", place / "state", "--socket", socket
        node = await self.spawn("node", *paths, "--listen", listen, *options)
        session = Session(self._record, f"{name}.{next(self._numbers)}", name, "author", lambda _: None)
        while not await session.connect(socket):
            if node.returncode is not None:
                raise OSError(f"the node did not start: {(self._home / 'log').read_text()}")
            await asyncio.sleep(0.05)
        return session

    async def spawn(self, *arguments: str | Path) -> Process:
        with open(self._home / "log", "a") as log:  # noqa: ASYNC230 (the child needs a plain descriptor)
            process = await asyncio.create_subprocess_exec(
                *self._prefix, self._harrow, *arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                cwd=self._home, start_new_session=True,
            )  # fmt: skip
        self._processes.append(process)
        return process

    async def command(self, *arguments: str | Path) -> str:
        return await run(*self._prefix, self._harrow, *arguments, cwd=self.disk)

    async def before_the_last_step(self) -> None:
        """Without syncs all so far is written out, so that only the step that is under test can be lost."""
        if self._prefix:
            await run("sync", "-f", self.disk)

    async def cut_power(self) -> None:
        """Afterwards the disk is mounted again, and nothing runs."""
        descriptor = os.open(self.disk, os.O_RDONLY)
        self._kill()
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
        os.close(descriptor)
        await self._unmount()
        await run(*MOUNT, self._image, self.disk)
        self._prefix = []

    async def discard(self) -> None:
        self._kill()
        await self._unmount()
        self._record.close()
        shutil.rmtree(self._home)

    def _kill(self) -> None:
        for process in self._processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    async def _unmount(self) -> None:
        await asyncio.gather(*(each.wait() for each in self._processes))
        self._processes.clear()
        while self.disk.is_mount():
            try:
                await run("umount", self.disk)
            except OSError:
                await asyncio.sleep(0.1)  # a traced program ends a moment after its tracer
