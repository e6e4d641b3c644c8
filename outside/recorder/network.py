"""Silent cuts and loss between the nodes' addresses, by nftables."""

import asyncio
import json
import subprocess

PORT = 7400
FADE_MS = 500
LARGEST_UDP_LENGTH = 1452 + 8

TABLE = """
table ip outside {{
  set cut {{ type ipv4_addr . ipv4_addr; }}
  set fade {{ type ipv4_addr . ipv4_addr; flags timeout; }}
  counter oversized {{}}
  counter other_port {{}}
  counter seen {{}}
  chain input {{
    type filter hook input priority 0;
    ip protocol icmp drop
    counter name seen
    udp length > {largest} counter name oversized
    ip protocol != udp counter name other_port
    udp sport != {port} counter name other_port
    ip saddr . ip daddr @cut drop
    ip saddr . ip daddr @fade drop
    numgen random mod 100 < {loss} drop
  }}
}}
"""


def between(these, those):
    """Both directions of every link from one set of names to another."""
    return {pair for a in these for b in those if a != b for pair in ((a, b), (b, a))}


class Network:
    def __init__(self, record, addresses, loss):
        self._record = record
        self._addresses = addresses
        self._cuts = []
        self._turn = asyncio.Lock()
        commands = ["link set lo up"] + [f"address add {ip}/32 dev lo" for ip in addresses.values()]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        table = TABLE.format(largest=LARGEST_UDP_LENGTH, port=PORT, loss=loss)
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    async def cut(self, pairs):
        self._cuts.append(pairs)
        await self._enforce()

    async def heal(self, pairs):
        self._cuts.remove(pairs)
        await self._enforce()

    async def fade(self, pairs):
        """The kernel ends a fade, so that a late recorder cannot lengthen it."""
        self._record.add("fade", pairs=sorted(pairs), ms=FADE_MS)
        await self._nft(self._add("fade", pairs, f" timeout {FADE_MS}ms"))

    def counters(self):
        listed = json.loads(subprocess.check_output(["nft", "-j", "list", "counters"]))["nftables"]
        return {each["counter"]["name"]: each["counter"]["packets"] for each in listed if "counter" in each}

    async def _enforce(self):
        async with self._turn:
            pairs = set().union(*self._cuts)
            self._record.add("cuts", pairs=sorted(pairs))
            await self._nft("flush set ip outside cut\n" + (self._add("cut", pairs) if pairs else ""))

    def _add(self, name, pairs, suffix=""):
        elements = ", ".join(f"{self._addresses[a]} . {self._addresses[b]}{suffix}" for a, b in pairs)
        return f"add element ip outside {name} {{ {elements} }}\n"

    async def _nft(self, script):
        await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=script, text=True, check=True)
