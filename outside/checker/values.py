"""Rules about the store's values and wills. A clearing is a value, so they also keep a cleared key cleared."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import Entry, History, Violation
from .keepers import Disk, Keeper, Write, stamp_of, values_of


def values_are_genuine(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Each value is a put that was not refused, or a will. A watcher's values of a key never go back."""
    keepers = history.keepers
    by_stamp = {stored.stamp: put for put, stored in keepers.stored("put")}
    cleared = {(each.keeper.node, each.request.key) for each in keepers.writes.values() if each.request.clear}
    for keeper in keepers.by_name.values():
        told: dict[str, Entry] = {}
        for value in (each for each in keeper.heard if each.event in ("value", "message") and each.key):
            seen["values"] += 1
            if write := by_stamp.get(value.stamp) or keepers.writes.get(value.id):
                if not is_as_written(value, write):
                    yield Violation("a value is not what was put", [write.request.line, value.line])
            elif not (value.cleared and (value.author, value.key) in cleared):
                yield Violation("nobody put this value", [value.line])
            if value.event == "value":
                if value.stamp < stamp_of(told, value.key):
                    yield Violation("a key went back to an older value", [told[value.key].line, value.line])
                told[value.key] = value


def is_as_written(value: Entry, write: Write) -> bool:
    asked = write.request.key, write.request.payload, bool(write.request.clear), write.keeper.node
    refused = write.outcome and write.outcome.result == "refused"
    return not refused and asked == (value.key, None if value.cleared else value.payload, value.cleared, value.author)


def values_converge(history: History, seen: Counter[str]) -> Iterator[Violation]:
    finals = {keeper: values_of(keeper) for keeper in history.keepers.last}
    for key in set().union(*finals.values()):
        seen["keys"] += 1
        winner = max((values[key] for values in finals.values() if key in values), key=lambda each: each.stamp)
        seen["of them cleared"] += winner.cleared
        if behind := [keeper.node for keeper, values in finals.items() if stamp_of(values, key) != winner.stamp]:
            yield Violation(f"in the end {', '.join(behind)} lacked the winning value", [winner.line])


def stored_survives(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """What a disk has held is in each later snapshot from it, and in the end, unless that disk was lost."""
    keepers = history.keepers
    held: dict[Disk, dict[str, Entry]] = defaultdict(dict)
    owed: dict[Keeper, dict[str, Entry]] = {}
    for keeper, entry in keepers.lines:
        if entry.op == "watch":
            owed[keeper] = dict(held[keeper.disk])
        elif entry.event == "snapshot_end":
            seen["values owed to snapshots"] += len(owed[keeper])
            yield from lacking(owed[keeper], values_of(keeper, entry.line), f"a later snapshot at {keeper.node}")
        elif (key := key_saved(history, entry)) and entry.stamp > stamp_of(held[keeper.disk], key):
            held[keeper.disk][key] = entry
    for keeper in keepers.last:
        live = {each.key: each for each in keeper.heard if each.event == "message" and each.key}
        seen["values owed in the end"] += len(held[keeper.disk])
        for due in (held[keeper.disk], live):
            yield from lacking(due, values_of(keeper), f"in the end {keeper.node}")


def key_saved(history: History, entry: Entry) -> str | None:
    if entry.event == "stored" and (request := history.keepers.writes[entry.ref].request).op == "put":
        return request.key
    return entry.key if entry.event == "value" else None


def lacking(due: dict[str, Entry], values: dict[str, Entry], where: str) -> Iterator[Violation]:
    for key, entry in due.items():
        if stamp_of(values, key) < entry.stamp:
            yield Violation(f"{where} lacks this value of {key}", [entry.line])


def later_put_wins(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A put is stamped above every value of its key that its client had heard of, or had put before."""
    highest: dict[Keeper, dict[str, Entry]] = defaultdict(dict)
    for keeper, entry in history.keepers.lines:
        known = highest[keeper]
        if entry.op == "put" and (stored := history.keepers.writes[entry.ref].stored):
            seen["puts over a known value"] += entry.key in known
            if stored.stamp <= stamp_of(known, entry.key):
                yield Violation("a put loses to a value that came before it", [known[entry.key].line, stored.line])
            known[entry.key] = stored
        elif entry.event in ("value", "message") and entry.key and entry.stamp > stamp_of(known, entry.key):
            known[entry.key] = entry


def caught_up_is_true(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """By then a new member has told all that was held, when it joined, by the members that it has had all along."""
    first_of: dict[str, Keeper] = {}
    for keeper, entry in history.keepers.lines:
        if entry.event == "view":
            first_of.setdefault(entry.me, keeper)
    for keeper in first_of.values():
        if not (caught_up := next((each for each in keeper.heard if each.event == "caught_up"), None)):
            continue
        views = [each for each in keeper.heard if each.event == "view" and each.line < caught_up.line]
        if not views:
            yield Violation("a node caught up before it had a view", [caught_up.line])
        elif not is_visited(history, keeper.node, keeper.opened, views[0]):
            for member in set(first_of).intersection(*(view.members for view in views)):
                due = values_of(first_of[member], keeper.opened.line)
                seen["values owed"] += len(due)
                yield from lacking(due, values_of(keeper, caught_up.line), f"{keeper.node}, caught up at {caught_up.line},")


def is_visited(history: History, node: str, since: Entry, until: Entry) -> bool:
    """Whether a `pub` may have held the membership already, whose first view the record then lacks."""
    return any(pub.node == node and pub.began < until.t and since.t < pub.t for pub in history.keepers.pubs)


def wills_fire(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A will fires if its claim ends without a plain release, and only then, and never over a later connection."""
    keepers = history.keepers
    releases = {(each.keeper, each.request.name): each for each in keepers.writes.values() if each.request.op == "release"}
    contested = {each.request.claim for each in keepers.writes.values()}  # a later claim may void their wills
    fired: dict[str, Entry] = {}
    for _, entry in keepers.lines:
        if entry.event in ("value", "message"):
            fired.setdefault(entry.id, entry)
    for claim, stored in keepers.stored("claim"):
        release, will = releases.get((claim.keeper, claim.request.name)), fired.get(claim.request.ref)
        discarded = release and not release.request.fire
        ends = claim.keeper.gone, release.request if release and not discarded else None
        end = min(filter(None, ends), key=lambda each: each.line, default=None)
        seen["claims"] += 1
        seen["fired"] += bool(will)
        if will and (not end or will.line < end.line):
            yield Violation("a will fired while its claim stood", [stored.line, will.line])
        elif will and discarded and release and release.stored:
            if claim.keeper.disk.lost:  # perhaps before any other node had heard of the release
                seen["discarded, but fired from an old disk"] += 1
            else:
                yield Violation("a discarded will fired", [release.stored.line, will.line])
        elif not will and end and not discarded and claim.request.name not in contested and not claim.keeper.disk.lost:
            yield Violation("a will never fired", [claim.request.line, end.line])
    yield from wills_over_later_connections(history, seen)


def wills_over_later_connections(history: History, seen: Counter[str]) -> Iterator[Violation]:
    keepers = history.keepers
    final = values_of(keepers.last[0]) if keepers.last else {}
    claimed: dict[tuple[Keeper, str], str] = {}
    for write in keepers.writes.values():
        if write.stored and write.request.op == "claim":
            claimed[write.keeper, write.request.name] = write.stored.stamp
        elif write.stored and write.request.claim and not write.keeper.disk.lost and write.request.key in final:
            seen["puts under a claim"] += 1
            value, under = final[write.request.key], claimed.get((write.keeper, write.request.claim), "")
            winner = keepers.writes.get(value.id)
            if winner and winner.request.op == "claim" and winner.stored and winner.stored.stamp < under:
                yield Violation("a will went over a later connection", [write.request.line, value.line])
