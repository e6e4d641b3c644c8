"""A node's own file system, and what can go wrong with it."""

import asyncio
import os
import shutil
import subprocess
from pathlib import Path
from random import Random

ROOMY = "1g"
PAGE = 4096


class Disk:
    def __init__(self, mount: Path, backup: Path) -> None:
        self.state = mount / "state"
        self._mount = mount
        self._backup = backup
        mount.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOMY},mode=700", "disk", mount], check=True)

    def back_up(self) -> None:
        shutil.copytree(self.state, self._backup)

    def empty(self) -> None:
        shutil.rmtree(self.state, ignore_errors=True)

    def restore(self) -> None:
        self.empty()
        shutil.copytree(self._backup, self.state)

    def damage(self, random: Random) -> None:
        """Overwrites 64 bytes of the store while the node is down."""
        (path,) = self.state.glob("store/*.db")
        with open(path, "r+b") as file:
            file.seek(int(random.random() * (path.stat().st_size - 64)))
            file.write(random.randbytes(64))

    async def fill(self, seconds: float) -> None:
        """Another program takes all the room, and whatever the node frees."""
        await self._resize(str(shutil.disk_usage(self._mount).used + 256 * PAGE))
        filler = self._mount / "filler"
        descriptor = os.open(filler, os.O_WRONLY | os.O_CREAT)
        for _ in range(int(seconds * 10)):
            try:
                while True:
                    os.write(descriptor, bytes(PAGE))
            except OSError:
                await asyncio.sleep(0.1)
        os.close(descriptor)
        filler.unlink()
        await self._resize(ROOMY)

    async def _resize(self, size: str) -> None:
        command = ["mount", "-o", f"remount,size={size}", str(self._mount)]
        await asyncio.to_thread(subprocess.run, command, check=True)


def tampering_with_syncs(how: str) -> list[str]:
    """The start of a command by which strace makes every sync fail, hang or do nothing."""
    return ["strace", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:{how}"]
