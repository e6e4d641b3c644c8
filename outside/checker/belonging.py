"""Rules about who a node says is missing from a group."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator

from .history import Entry, History, Violation, name_of
from .keepers import Disk, Keeper

Known = dict[str, Entry]  # the devices that belong, each with a status that showed it


def missing_is_remembered(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A device that a node has known to belong is in its view or missing, until it resigns or is revoked.

    A node whose disk was replaced owes this once it calls its list complete, for all that its view's members knew.
    """
    on_disk: dict[tuple[str, Disk], Known] = defaultdict(dict)
    by_member: dict[tuple[str, str], Known] = {}
    by_view: dict[tuple[str, str], Known] = {}
    resigned: dict[tuple[str, str], Entry] = {}
    returned: dict[tuple[str, str], set[str]] = {}  # its incarnations since it last resigned
    for keeper, entry in history.keepers.lines:
        device = entry.group, keeper.node
        if entry.op == "resign":
            resigned[device], returned[device] = entry, set()
            for (group, _), known in (*on_disk.items(), *by_member.items(), *by_view.items()):
                if group == entry.group:
                    known.pop(keeper.node, None)
        elif entry.event == "view" and device in resigned and resigned[device].line < keeper.opened.line:
            returned[device].add(entry.me)
        for group, roll in (entry.rolls or {}).items():
            if not roll["view"]:
                continue
            if (group, roll["view"]) not in by_view:
                earlier = (by_member.get((group, member), {}) for member in roll["members"])
                by_view[group, roll["view"]] = {name: shown for known in earlier for name, shown in known.items()}
            known = on_disk[group, keeper.disk]
            due = (by_view[group, roll["view"]] if roll["missing_complete"] else {}) | known
            for name in due.keys() - map(name_of, roll["members"]) - set(entry.revoked):
                seen["absences"] += 1
                seen["of them known from an earlier run or another node"] += due[name].line < keeper.start.line or name not in known
                if name not in roll["missing"]:
                    yield Violation(f"{keeper.node} forgot that {name} belongs to {group}", [due[name].line, entry.line])
            known.update({name: entry for name in roll["missing"] if (group, name) not in resigned})
            for member in roll["members"]:
                name = name_of(member)
                if name not in roll["passing"] and member in returned.get((group, name), [member]):
                    known[name] = entry
            for name in entry.revoked:
                known.pop(name, None)
            by_member.update({(group, each): dict(known) for each in roll["members"] if name_of(each) == keeper.node})


def missing_has_causes(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Nobody is missing who is present, never joined, is known to be revoked, or is known to have resigned."""
    joined = {(each.group, history.clients[each.client].node) for each in history.events if each.op == "join"}
    noted: dict[tuple[str, str], Entry] = {}
    asks: dict[Keeper, deque[Entry]] = defaultdict(deque)
    for keeper, entry in history.keepers.lines:
        if entry.op == "join":
            joined.add((entry.group, keeper.node))
            noted.pop((entry.group, keeper.node), None)
        elif entry.event == "resigned":
            noted[entry.group, keeper.node] = entry
            seen["resignations that were noted"] += bool(entry.noted_by)
        elif entry.op == "status":
            asks[keeper].append(entry)
        elif entry.event == "status":
            asked = asks[keeper].popleft()
            for group, roll in entry.rolls.items():
                for name in roll["missing"]:
                    seen["names"] += 1
                    leave = noted.get((group, name))
                    if (group, name) not in joined or name in (*entry.revoked, *map(name_of, roll["members"])):
                        yield Violation(f"{name} is missing from {group} without cause", [entry.line])
                    elif leave and keeper.node in leave.noted_by and keeper.start.line < leave.line < asked.line:
                        yield Violation(f"{keeper.node} misses {name}, whose leave it noted", [leave.line, entry.line])
