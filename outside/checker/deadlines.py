"""Rules about time. The 5 s and 10 s are applied with no allowance."""

from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from math import inf

from .history import Entry, Violation, name_of
from .holding import TRANSIT_S
from .sides import RIDDEN_OUT_S, touches

SPLIT_S = 5
HEAL_S = 10
LEAVE_S = 5
STALL_S = 2
ROUND_TRIPS = 4  # for the rekey and the confirmation that follow the end of a stall
LEAST_ROUND_TRIP_S = 0.125


def installs(history, group):
    """For each node, the views that it installed, each when its first client heard, and when it `ended`."""
    found = defaultdict(list)
    known: dict[tuple[str, str], Entry] = {}
    for stay in (stay for stay in history.stays if stay.view.group == group):
        view = known.setdefault((stay.view.me, stay.view.view), stay.view)
        if view is stay.view:
            view.ended = inf
            found[stay.client.node].append(view)
        if stay.rekeying:
            view.ended = min(view.ended, stay.rekeying.t)
    return found


def held_at(installed, side, t):
    return [next((view for view in reversed(installed[node]) if view.t <= t), None) for node in sorted(side)]


def is_exact(views):
    return all(views) and len({view.view for view in views}) == 1 and set(views[0].members) == {v.me for v in views}


def has_key(installed, side, t, open_until=0):
    views = held_at(installed, side, t)
    return is_exact(views) and all(view.ended > max(t, open_until) for view in views)


def settled_at(installed, side, start, due, stop):
    """A view that has ended is no key: one must be open when it is due, and an old one must have stayed so."""
    if has_key(installed, side, start, open_until=due):
        return start
    since = start if has_key(installed, side, due) else due
    times = sorted(view.t for node in side for view in installed[node] if since < view.t <= stop)
    return next((t for t in times if has_key(installed, side, t)), None)


def has_to_merge(installed, side, t):
    return not all(view and side <= set(map(name_of, view.members)) for view in held_at(installed, side, t))


def deadlines(history, seen):
    for group, touched in touches(history).items():
        installed = installs(history, group)
        before: frozenset[frozenset[str]] = frozenset()
        grew: dict[str, float] = {}
        for (entry, sides), (following, _) in pairwise(touched):
            for side in sides or ():
                grows = not any(side <= old for old in before)
                if grows:
                    grew |= dict.fromkeys(side, entry.t)
                unfinished = any(entry.t - grew[node] < HEAL_S for node in side)
                healing = grows or side in before or unfinished and has_to_merge(installed, side, entry.t)
                kind, limit = ("heal", HEAL_S) if healing else ("split", SPLIT_S)
                if following.t - entry.t < limit:
                    continue
                settled = settled_at(installed, side, entry.t, entry.t + limit, following.t)
                if side not in before:
                    seen[f"{kind}s"] += 1
                if settled is not None:
                    seen[f"slowest {kind}, ms"] = max(seen[f"slowest {kind}, ms"], round((settled - entry.t) * 1000))
                if settled is None or settled - entry.t > limit:
                    took = "never" if settled is None else f"{settled - entry.t:.2f} s"
                    held = filter(None, held_at(installed, side, entry.t + limit))
                    lines = {view.view: view.line for view in held}.values()
                    yield Violation(f"{kind} of {group} to {sorted(side)}: {took}", [entry.line, *lines])
            before = sides or frozenset()


def steady(history, seen):
    """From 10 s after a touch, a side keeps its one view, through cuts and pauses of 500 ms."""
    pauses = history.spans("pause", "resume", "node").values()
    blinks = [entry.t for entry in history.of_kind("fade")]
    blinks += [start for spans in pauses for start, stop in spans if stop - start <= RIDDEN_OUT_S]
    for group, touched in touches(history).items():
        installed = installs(history, group)
        for (entry, sides), (following, _) in pairwise(touched):
            start, stop = entry.t + HEAL_S, following.t
            for side in sides if sides and start < stop else ():
                seen["calm spells"] += 1
                seen["fades and brief pauses in them"] += sum(start < t < stop for t in blinks)
                late = [view.line for node in side for view in installed[node] if start < view.t < stop]
                if late or not has_key(installed, side, start, open_until=stop):
                    text = f"{group} had no one steady view for {sorted(side)} from t={start:.1f} to {stop:.1f}"
                    yield Violation(text, [entry.line, *sorted(late)[:2]])


def leaves_of(client):
    """Each leave that it asked for, and the `left` that answered it, if one did."""
    for asked in (each for each in client.said if each.op == "leave"):
        later = (event for event in client.heard if event.line > asked.line and event.group == asked.group)
        yield asked, next((event for event in later if event.event == "left"), None)


def rival_answers(history, last):
    """The answers to `last`, and to the leaves still open beside it, which its node may read in any order."""
    node = history.clients[last.client].node
    return {
        left
        for client in history.clients.values()
        if client.node == node
        for asked, left in leaves_of(client)
        if left and asked.group == last.group and asked.line <= last.line < left.line and last.t - asked.t < TRANSIT_S
    }


def leaves_end(history, seen):
    """Every leave ends in time. Of the clients that together end a lone one, exactly one hears it confirmed."""
    touched = touches(history)
    blind = history.spans("pause", "resume", "node"), history.spans("stall", "read", "client")
    for client in history.clients.values():
        for asked, left in leaves_of(client):
            stop = asked.t + LEAVE_S + TRANSIT_S
            if any(a < stop and asked.t < b for a, b in blind[0][client.node] + blind[1][client.name]):
                continue
            seen["leaves"] += 1
            if not left or left.t > stop:
                if not client.closed or client.closed.t > stop:
                    yield Violation("a leave did not end within 5 s", [asked.line])
            elif [each.entry for each in touched[asked.group] if abs(each.entry.t - asked.t) < HEAL_S] == [asked]:
                seen["lone leaves"] += 1
                confirmations = [each.line for each in rival_answers(history, asked) if each.confirmed]
                if not confirmations:
                    yield Violation("a lone leave was not confirmed", [asked.line, left.line])
                elif len(confirmations) > 1:
                    yield Violation("a lone leave was confirmed to several clients", [asked.line, *confirmations])


def stall_is_brief(history, seen):
    """While a stalled reader is the only fault, the confirmations of waiting sends never stop for long."""
    round_trip_s = max(LEAST_ROUND_TRIP_S, history.of_kind("plan")[0].round_trip_ms / 1000)
    for group, touched in touches(history).items():
        confirmed = [s for s in history.sends.values() if s.request.group == group and s.delivery and s.outcomes]
        times = sorted(send.outcomes[0].t for send in confirmed)
        for earlier, (stall, _), (following, _) in zip(touched, touched[1:], touched[2:]):
            if stall.kind != "stall" or following.kind != "read" or stall.t - earlier.entry.t < HEAL_S:
                continue
            seen["lone stalls"] += 1
            waits = [
                (times[min(bisect(times, send.request.t), len(times) - 1)] - send.request.t, send.request.line)
                for send in confirmed
                if stall.t < send.request.t < following.t and send.client.name != stall.client
                if not send.request.min_members
            ]
            longest, line = max(waits, default=(0, stall.line))
            seen["longest hold-up, ms"] = max(seen["longest hold-up, ms"], round(longest * 1000))
            if longest > STALL_S + ROUND_TRIPS * round_trip_s:
                yield Violation(f"a stalled reader held {group} up for {longest:.2f} s", [stall.line, line])
