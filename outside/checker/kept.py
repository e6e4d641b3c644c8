"""Promise 9: rules about kept messages. A line's `id` is the ref that its payload starts with."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from .history import Entry, History, Violation, name_of

TELLINGS = ("message", "kept", "logged")


def sends_of(history: History) -> dict[str, Entry]:
    return {entry.ref: entry for entry in history.orders if entry.op == "send"}


def disk_losses(history: History) -> list[Entry]:
    return [start for start in history.of_kind("start") if start.disk != "kept"]


def has_lost_disk(losses: list[Entry], since: Entry, until: float = inf) -> bool:
    return any(start.node == since.node and since.line < start.line < until for start in losses)


def kept_is_genuine(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Each is a send that was not refused, under one id that no other has. One from a disk is proved."""
    sends = sends_of(history)
    refused = {entry.ref for entry in history.orders if entry.result == "refused"}
    ids: dict[str, str] = {}
    refs: dict[str, str] = {}
    for told in (entry for entry in history.orders if entry.event in TELLINGS):
        seen["kept messages told"] += 1
        send = sends.get(told.id)
        if not send or told.id in refused or (send.node, send.payload) != (name_of(told.sender), told.payload):
            yield Violation("nobody had this message kept", [told.line])
        elif (ids.setdefault(told.id, told.kept_id), refs.setdefault(told.kept_id, told.id)) != (told.kept_id, told.id):
            yield Violation("a kept message has two ids, or shares one", [told.line])
        elif told.event != "message" and not told.proved:
            yield Violation("a kept message is not proved", [told.line])


def kept_is_not_lost(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """In the end each is held and has been told wherever it is owed, unless every disk that had it was lost."""
    losses = disk_losses(history)
    told: dict[tuple[str, str | None], set[str]] = defaultdict(set)
    surviving = set()
    for entry in history.orders:
        if entry.event in TELLINGS:
            told[entry.node, entry.ref].add(entry.id)
        if entry.event in ("saved", "logged") and not has_lost_disk(losses, entry):
            surviving.add(entry.id or entry.ref)
    known: dict[str, set[str]] = defaultdict(set)
    for entry in sorted(history.orders + losses, key=lambda each: each.line):
        if entry.kind == "start":
            known[entry.node].clear()
        elif entry.event == "view":
            known[entry.node].update(map(name_of, entry.members))
        elif entry.op == "send" and entry.ref in surviving:
            seen["deliveries owed"] += len(known[entry.node])
            for stream, where in ((None, "joined client"), ("follow", "follower"), ("log", "log")):
                if lacking := sorted(node for node in known[entry.node] if entry.ref not in told[node, stream]):
                    yield Violation(f"a kept message never reached the {where} of {', '.join(lacking)}", [entry.line])
    seen["told late"] = sum(entry.event == "kept" for entry in history.orders)


def kept_comes_once(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A follower is told each once for each disk, and a log has each author's in order."""
    sends, losses = sends_of(history), disk_losses(history)
    first: dict[tuple[str, str, str], Entry] = {}
    latest: dict[tuple[str, str], Entry] = {}
    for told in (entry for entry in history.orders if entry.event == "logged" and entry.id in sends):
        seen["messages from disks"] += 1
        if (earlier := first.get((told.node, told.ref, told.id))) and not has_lost_disk(losses, earlier, told.line):
            yield Violation("a kept message was told twice", [earlier.line, told.line])
        first[told.node, told.ref, told.id] = told
        if told.ref == "log":
            if (before := latest.get((told.node, told.sender))) and sends[before.id].line > sends[told.id].line:
                yield Violation("a log is out of its author's order", [before.line, told.line])
            latest[told.node, told.sender] = told


def kept_is_for_members(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A device gets nothing that was saved before it first joined."""
    joined: dict[str, Entry] = {}
    saved: dict[str, Entry] = {}
    for entry in history.orders:
        if entry.op == "join" and joined.setdefault(entry.node, entry) is entry:
            seen["messages from before a newcomer"] += len(saved)
        elif entry.event == "saved":
            saved[entry.ref] = entry
        elif entry.event in ("kept", "logged") and entry.id in saved and saved[entry.id].line < joined[entry.node].line:
            yield Violation("a newcomer got an earlier message", [saved[entry.id].line, entry.line])


def receipts_are_true(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A device that is said to have a message was running at some time between its sending and the receipt."""
    sends = sends_of(history)
    by_id = {entry.kept_id: sends[entry.ref] for entry in history.orders if entry.event == "saved"}
    lives = history.of_kind("start", "exit")
    for receipts in (entry for entry in history.orders if entry.event == "receipts"):
        send = by_id[receipts.kept_id]
        last = {entry.node: entry for entry in lives if entry.line < receipts.line}
        for device in receipts.stored:
            seen["receipts"] += 1
            if last[device].kind == "exit" and last[device].line < send.line:
                yield Violation(f"{device} is said to have what was sent while it was dead", [send.line, receipts.line])
