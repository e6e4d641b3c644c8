"""What the store's clients said and heard, and what became of the disks under them."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .history import Entry


@dataclass(eq=False)
class Disk:
    """A state directory, from one start without the last one's files until the next."""

    lost: bool = False


@dataclass(eq=False)
class Keeper:
    node: str
    disk: Disk
    start: "Entry"  # of its node's process
    opened: "Entry"
    heard: list["Entry"] = field(default_factory=list)
    gone: "Entry | None" = None  # the first line from which it may be out of the group


@dataclass(eq=False)
class Write:
    """A put, a claim or a release."""

    keeper: Keeper
    request: "Entry"
    stored: "Entry | None" = None
    outcome: "Entry | None" = None


class Keepers:
    def __init__(self) -> None:
        self.by_name: dict[str, Keeper] = {}
        self.writes: dict[str, Write] = {}
        self.lines: list[tuple[Keeper, Entry]] = []  # all requests and events
        self.pubs: list[Entry] = []
        self.last: list[Keeper] = []  # one for each node, after the faults and the writes have ended
        self.starts: dict[str, Entry] = {}  # each node's latest
        self._disks: dict[str, Disk] = defaultdict(Disk)

    def take(self, entry: "Entry") -> None:
        if self.last:
            return
        match entry.kind:
            case "start":
                self.starts[entry.node] = entry
                if entry.disk != "kept":
                    self._disks.pop(entry.node, Disk()).lost = True
            case "kill" | "terminate":
                for keeper in self.by_name.values():
                    if keeper.node == entry.node:
                        keeper.gone = keeper.gone or entry
            case "keeper_open":
                self.by_name[entry.client] = Keeper(entry.node, self._disks[entry.node], self.starts[entry.node], entry)
            case "keeper_pub":
                self.pubs.append(entry)
            case "keeper_end":
                self.last = [self.by_name[name] for name in entry.clients]
            case "keeper_in" | "keeper_out" | "keeper_close":
                self._take_line(self.by_name[entry.client], entry)

    def _take_line(self, keeper: Keeper, entry: "Entry") -> None:
        self.lines.append((keeper, entry))
        if entry.event:
            keeper.heard.append(entry)
        if entry.op in ("put", "claim", "release"):
            self.writes[entry.ref] = Write(keeper, entry)
        elif entry.event in ("stored", "outcome"):
            setattr(self.writes[entry.ref], entry.event, entry)
        elif entry.kind == "keeper_close" or entry.op in ("leave", "resign") or entry.event == "left":
            keeper.gone = keeper.gone or entry

    def stored(self, op: str) -> Iterator[tuple[Write, "Entry"]]:
        return ((each, each.stored) for each in self.writes.values() if each.request.op == op and each.stored)


def values_of(keeper: Keeper, before: float = float("inf")) -> dict[str, "Entry"]:
    """The last `value` that it had heard of each key."""
    return {each.key: each for each in keeper.heard if each.event == "value" and each.line < before}


def stamp_of(values: dict[str, "Entry"], key: str) -> str:
    return values[key].stamp if key in values else ""
