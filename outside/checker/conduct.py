"""Rules about how a node behaves towards its clients, its disk and the network."""

from itertools import product

from .deadlines import HEAL_S, LEAVE_S
from .history import Violation
from .holding import TRANSIT_S

BRIEF_STALL_S = 1.0  # leaves half a second of the 1.5 s to catch up in


def socket_manners(history, seen):
    for stray in history.strays:
        yield Violation("an event outside any membership, or for no send", [stray.line])
    for client in history.clients.values():
        seen["connections"] += 1
        hello = client.first_event
        if hello and (hello.event, hello.node, hello.protocol) != ("hello", client.node, 1):
            yield Violation("a connection did not start with its node's hello", [hello.line])
        ungranted = {e.group for e in client.said if e.op == "join"} - set(history.grants[client.node])
        errors = [event for event in client.heard if event.event == "error"]
        seen["errors"] += len(errors)
        for error in errors:
            if error.group not in ungranted:
                yield Violation("an error answered a sound request", [error.line])
        if ungranted - {error.group for error in errors}:
            yield Violation("a join without a grant got no error", [client.said[0].line])


def ends_have_causes(history, seen):
    """No membership, connection or process ends unless the recorder brought it about."""
    stopping, stalled, leaving = {}, set(), []
    for entry in history.events:
        client = history.clients.get(entry.client)
        if entry.kind in ("kill", "terminate"):
            stopping[entry.node, history.life_at(entry)] = entry
        elif entry.kind == "stall":
            stalled.add(client)
        elif entry.op == "leave":
            leaving.append((client, entry.group))
        elif entry.kind == "exit":
            cause = stopping.get((entry.node, history.life_at(entry)))
            seen["exits"] += 1
            if not cause:
                yield Violation("a node died by itself", [entry.line])
            elif cause.kind == "terminate" and (entry.code != 0 or entry.t - cause.t > LEAVE_S + TRANSIT_S):
                yield Violation("SIGTERM did not end a node with 0 within 5 s", [cause.line, entry.line])
        elif client and (client.node, client.life) not in stopping:
            if entry.kind == "close" and entry.by == "node":
                yield Violation("a node hung up on a client", [entry.line])
            elif entry.event == "left" and entry.reason == "slow" and client in stalled:
                seen["left for being slow"] += 1
            elif entry.event == "left" and (client, entry.group) in leaving:
                leaving.remove((client, entry.group))
            elif entry.event == "left":
                yield Violation("a client was put out without cause", [entry.line])


def away_is_not_slow(history, seen):
    """A client that stalled only briefly, and read while its node was paused, is not put out for that pause."""
    pauses = history.spans("pause", "resume", "node")
    for name, stalls in history.spans("stall", "read", "client").items():
        client = history.clients[name]
        stays = [stay for stay in history.stays if stay.client is client]
        for (stalled, read), (paused, resumed) in product(stalls, pauses[client.node]):
            if not stalled < paused <= read < min(resumed, stalled + BRIEF_STALL_S):
                continue
            seen["pauses with a reader behind"] += 1
            behind = (each for stay in stays if stay.view.t < paused for each in stay.deliveries)
            seen["deliveries left over from them"] += sum(each.t > resumed for each in behind)
            for left in (stay.left for stay in stays if stay.left):
                if left.reason == "slow" and stalled < left.t < resumed + HEAL_S:
                    yield Violation("a client was put out for the time that its node was away", [left.line])


def leaves_no_trace(history, seen):
    for disk in history.of_kind("disk"):
        seen["disks and logs"] += 1
        if disk.with_payloads:
            yield Violation("a payload is on a disk or in a log", [disk.line])
    seen["packets"] = history.end.seen
    if history.end.oversized or history.end.other_port:
        yield Violation("packets over 1,452 bytes, or not from the listening port", [history.end.line])
