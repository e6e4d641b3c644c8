"""Rules about telling a receiver that it has missed something."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from .deadlines import HEAL_S
from .history import Client, Entry, History, Stay, Violation, name_of
from .holding import TRANSIT_S

# A fault may cost a leaver's signature for as long as a split takes.
CALM_S = 5


def gaps_told(stay: Stay) -> set[str]:
    return {each.reason for each in stay.gaps if each.view == stay.view.view}


def was_cut_short(stay: Stay) -> bool:
    """Whether the connection may have ended between the view and its gap."""
    return bool(stay.client.closed) and not stay.deliveries and stay.client.heard[-1] is stay.view


def gaps_are_told(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A receiver gets a gap when a member goes off to deliver what it does not, and when one comes from doing so."""
    revoked = {each.victim for each in history.of_kind("revoke")}
    paths: dict[tuple[str, str], dict[Client, list[Stay]]] = defaultdict(lambda: defaultdict(list))
    for stay in history.stays:
        paths[stay.view.group, stay.view.me][stay.client].append(stay)
    for stay in history.stays:
        if not stay.before or was_cut_short(stay):
            continue
        old, new = stay.before.view, stay.view
        members = [each for each in sorted({*old.members, *new.members}) if name_of(each) not in revoked]
        theirs = (path for member in members for path in paths[new.group, member].values())
        missed = [each for path in theirs for each in detour(path, old.view, new.view)]
        seen["changes of view"] += 1
        seen["that hid messages"] += bool(missed)
        if missed and not gaps_told(stay) and not is_told_next(history, stay, missed):
            text = f"{stay.client.name} was not told that it missed what {missed[0].view.me} delivered"
            yield Violation(text, [old.line, new.line, missed[0].deliveries[0].line])


def is_told_next(history: History, stay: Stay, missed: list[Stay]) -> bool:
    """A view may list members that never install it. Only the next change of view can show that they went off."""
    absent = {member for member in stay.view.members if not history.stays_of(member, stay.view.view)}
    is_told = not stay.after or was_cut_short(stay.after) or bool(gaps_told(stay.after))
    return is_told and all(each.view.me in absent for each in missed)


def detour(path: list[Stay], old: str, new: str) -> list[Stay]:
    """Where a member's client got messages after the old view and before the new one, if it was in either."""
    views = [stay.view.view for stay in path]
    if old not in views and new not in views:
        return []
    between = path[views.index(old) + 1 if old in views else 0 : views.index(new) if new in views else None]
    return [stay for stay in between if stay.deliveries and stay.view.view != old]


def arrival_is_told(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A client that joins while its node misses a device gets a gap, if it stays in that view to hear it.

    A first join has as long as a heal to meet the others. So a device that is as new as that, and that the view
    itself does not name as missing, counts as away only after that time. Until then `gaps_are_told` covers it.
    """
    missed: dict[tuple[str, str], dict[str, Entry]] = defaultdict(dict)
    for keeper, entry in history.keepers.lines:
        for roll in (entry.rolls or {}).values():
            for device in roll["missing"] or ():
                missed[keeper.node, roll["view"]].setdefault(device, entry)
    listed = {(each.view.group, name_of(member)): each.view.t for each in history.stays[::-1] for member in each.view.members}
    for stay in history.stays:
        view = stay.view
        if stay.before or not stay.deliveries:
            continue
        for device, status in missed[stay.client.node, view.view].items():
            is_new = listed.get((view.group, device), inf) > view.t - HEAL_S and device not in (view.missing or ())
            if stay.deliveries[-1].t > max(status.t, view.t) + (HEAL_S if is_new else 0) + TRANSIT_S:
                seen["joins while some were away"] += 1
                if "split" not in gaps_told(stay):
                    yield Violation(f"{stay.client.name} was not told who is away", [view.line, status.line])
                break


def rejoining_is_told(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A client that says how far it had heard gets a gap unless it goes on exactly there."""
    for stay in history.stays:
        if stay.before or was_cut_short(stay):
            continue
        view = stay.view
        said = [each for each in stay.client.said if each.op == "join" and each.group == view.group]
        lefts = sum(each.event == "left" and each.group == view.group and each.line < view.line for each in stay.client.heard)
        for join in said[lefts : lefts + 1]:
            if join.after_view:
                seen["returns"] += 1
                away = (join.after_view, join.after_seq) != (view.view, view.next_seq - 1)
                if away != ("rejoin" in gaps_told(stay)):
                    yield Violation("a return has no gap" if away else "a gap for nothing", [join.line, view.line])


def bare_returns_are_told(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A join without a position gets a gap if one like it has lost its connection, and none unless that may be so."""
    for stay in history.stays:
        view, client = stay.view, stay.client
        asked = [each for each in client.said if each.op == "join" and each.group == view.group and each.line < view.line]
        if stay.before or was_cut_short(stay) or len(asked) != 1 or asked[0].after_view:
            continue
        seen["joins without a position"] += 1
        alike = [each for each in history.clients.values() if (each.node, each.life) == (client.node, client.life)]
        ends = [(each, each.closed.t) for each in alike if each.closed and joined_bare(each, view.group)]
        if "rejoin" in gaps_told(stay):
            if client.life == 1 and not any(t < view.t + TRANSIT_S and not had_left(each, view.group) for each, t in ends):
                yield Violation("a gap for nothing", [asked[0].line, view.line])
        elif any(t + TRANSIT_S < asked[0].t and never_left(each, view.group) for each, t in ends):
            yield Violation("a return has no gap", [asked[0].line, view.line])


def joined_bare(client: Client, group: str) -> bool:
    return any(each.op == "join" and each.group == group and not each.after_view for each in client.said)


def had_left(client: Client, group: str) -> bool:
    return any(each.event == "left" and each.group == group and each.reason == "requested" for each in client.heard)


def never_left(client: Client, group: str) -> bool:
    return group in client.current and not any(each.op == "leave" and each.group == group for each in client.said)


def calm_causes_no_gap(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """No gap names a companion, nor a member whose leave was confirmed, if the receiver has all of their last view."""
    faults = [each.t for each in history.of_kind("cuts", "kill", "pause", "resume")]
    for stay in history.stays:
        if not stay.before:
            continue
        old, new = stay.before.view, stay.view
        gaps = [each for each in stay.gaps if each.view == new.view]
        for gap in gaps:
            if gap.reason == "merge" and set(gap.devices or ()) & {name_of(each) for each in new.moved_with}:
                yield Violation("a gap names a companion", [new.line, gap.line])
        others = history.by_view[old.view]
        if any(each.last_seq > stay.before.last_seq for each in others) or any(abs(t - new.t) < CALM_S for t in faults):
            continue
        for leaver in others:
            if leaver.left and leaver.left.confirmed and leaver.left.t < new.t + TRANSIT_S and leaver.view.me not in new.members:
                seen["calm leaves"] += 1
                if any(each.reason == "split" and leaver.client.node in (each.devices or ()) for each in gaps):
                    yield Violation("a gap names a member that left calmly", [leaver.left.line, new.line])
