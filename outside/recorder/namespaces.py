"""Namespaces of a run's own. When the first process of a PID namespace ends, the kernel takes the rest with it."""

import os
import subprocess
import sys
from pathlib import Path

# A tmpfs of this mount namespace alone, so that no key or socket outlives the run.
HOME = Path("/dev/shm")


def run_again_inside(harrow: Path) -> int:
    """Builds Harrow, runs this program again with `--inside`, and returns its exit code."""
    subprocess.run([harrow, "--version"], check=True)
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    unshare = ["unshare", *user, "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    environment = os.environ | {"HARROW_NO_BUILD": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    return subprocess.run([*unshare, sys.executable, *sys.argv, "--inside"], env=environment, check=False).returncode


def make_home() -> None:
    subprocess.run(["mount", "-t", "tmpfs", "outside", HOME], check=True)
